//! Reads the ELF tables of a loaded object without the dynamic linker, so that no lock is taken and no constructor runs.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_void};

use object::NativeEndian;
use object::elf::{self, Dyn64, DynamicTag, Rela64, Sym64, SymbolBind, SymbolType, Versym};

type Symbol = Sym64<NativeEndian>;

/// No table is further than this from its object's dynamic section.
const MAX_OBJECT_SIZE: usize = 1 << 40;
const INITIAL_LIST_CAPACITY: usize = 256;

/// The public part of `struct link_map`. The object must stay loaded while this, or a result of its methods, is in use.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
pub(super) struct Image {
    load_offset: usize,
    path: usize,
    /// The address of the dynamic section's entries, which end with `DT_NULL`.
    dynamic: usize,
}

/// A function in a symbol table.
#[derive(Clone, Copy)]
pub(super) struct Definition {
    pub name: &'static CStr,
    pub address: usize,
    /// The address of the symbol table's entry, which `write_words` may change.
    entry: usize,
}

impl Definition {
    /// Returns the address of the word that has `address` less the object's load offset.
    pub fn get_location(self) -> usize {
        self.entry + std::mem::offset_of!(Symbol, st_value)
    }

    /// Returns the argument of `write_words` that gives the symbol `binding` and `symbol_type`.
    pub fn create_kind_word(self, binding: SymbolBind, symbol_type: SymbolType) -> (usize, usize) {
        // SAFETY: `entry` is part of the symbol table of a loaded object.
        let symbol = Symbol { st_info: binding | symbol_type, ..unsafe { *(self.entry as *const Symbol) } };
        let first_word = object::bytes_of(&symbol).first_chunk().expect("a symbol has three words");
        (self.entry, usize::from_ne_bytes(*first_word))
    }
}

/// A word that the dynamic linker sets to the address of a symbol.
pub(super) struct Reference {
    pub name: &'static CStr,
    pub location: usize,
    pub is_weak: bool,
}

impl Reference {
    pub fn read_target(&self) -> usize {
        // SAFETY: a relocation applies to a loaded segment, and that of a function's symbol to a word.
        unsafe { (self.location as *const usize).read_unaligned() }
    }
}

fn read_hash_word(table: usize, index: usize) -> usize {
    // SAFETY: the callers pass indexes within a hash table, which is part of a loaded segment.
    unsafe { *(table as *const u32).add(index) as usize }
}

/// Four words precede a Bloom filter of 64-bit words, the buckets, and one word for each symbol from `first_index`.
struct GnuHashTable {
    address: usize,
    bucket_count: usize,
    first_index: usize,
    bucket_start: usize,
}

impl GnuHashTable {
    fn new(address: usize) -> Self {
        let [bucket_count, first_index, filter_length] = [0, 1, 2].map(|index| read_hash_word(address, index));
        Self { address, bucket_count, first_index, bucket_start: 4 + 2 * filter_length }
    }

    /// Returns the indexes of the symbols in `bucket`.
    fn get_chain(&self, bucket: usize) -> std::ops::Range<usize> {
        let start = read_hash_word(self.address, self.bucket_start + bucket);
        let chain_start = self.bucket_start + self.bucket_count;
        let is_last = |index: &usize| read_hash_word(self.address, chain_start + index - self.first_index) & 1 != 0;
        start..if start == 0 { 0 } else { (start..).find(is_last).expect("the range is unbounded") + 1 }
    }
}

impl Image {
    pub fn get_load_offset(self) -> usize {
        self.load_offset
    }

    pub fn get_path(self) -> &'static CStr {
        // SAFETY: the path is a C string that lives as long as the object.
        unsafe { CStr::from_ptr(self.path as *const c_char) }
    }

    /// Returns the values of the dynamic section's entries with `tag`.
    fn iter_values(self, tag: DynamicTag) -> impl Iterator<Item = usize> {
        // SAFETY: the iteration stops at the section's last entry.
        let entries = (0..).map(move |index| unsafe { *(self.dynamic as *const Dyn64<NativeEndian>).add(index) });
        let entries = entries.map(|entry| (entry.d_tag.get(NativeEndian), entry.d_val.get(NativeEndian) as usize));
        entries.take_while(|entry| entry.0 != elf::DT_NULL).filter(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    /// Returns the address of the table that the dynamic section's entry with `tag` points to.
    fn find_table(self, tag: DynamicTag) -> Option<usize> {
        let address = self.iter_values(tag).next()?;
        // The dynamic linker relocates the section only if it is writable. An object that is linked at a high address, as
        // the vDSO of an old kernel is, can have a negative offset, or link addresses above its offset.
        let is_link_address =
            (address as isize) < (self.load_offset as isize) || address.abs_diff(self.dynamic) > MAX_OBJECT_SIZE;
        Some(if is_link_address { address.wrapping_add(self.load_offset) } else { address })
    }

    /// # Safety
    ///
    /// The table with `tag` must consist of `T`s, and the entry with `size_tag` must have its size.
    unsafe fn get_slice<T>(self, tag: DynamicTag, size_tag: DynamicTag) -> &'static [T] {
        let size = self.iter_values(size_tag).next().filter(|size| *size > 0);
        // SAFETY: guaranteed by the caller. The table is part of a loaded segment.
        let create_slice = |(table, size)| unsafe { std::slice::from_raw_parts(table as _, size / size_of::<T>()) };
        self.find_table(tag).zip(size).map_or(&[], create_slice)
    }

    fn get_string_table(self) -> &'static [u8] {
        // SAFETY: these are the tags of the string table.
        unsafe { self.get_slice(elf::DT_STRTAB, elf::DT_STRSZ) }
    }

    /// Returns a function from an offset in the string table to that string.
    fn create_string_reader(self) -> impl Fn(usize) -> &'static CStr + Copy {
        let strings = self.get_string_table();
        move |offset| CStr::from_bytes_until_nul(strings.get(offset..).unwrap_or_default()).unwrap_or_default()
    }

    /// Returns a function from an index in the symbol table to that symbol.
    fn create_symbol_reader(self) -> impl Fn(usize) -> &'static Symbol + Copy {
        let table = self.find_table(elf::DT_SYMTAB).unwrap_or_default() as *const Symbol;
        // SAFETY: the callers take the index from a hash table or a relocation, either of which requires the table.
        move |index| unsafe { &*table.add(index) }
    }

    /// Returns the symbols with `indexes` that are default versions of the object's own functions.
    fn iter_definitions_at(self, indexes: std::ops::Range<usize>) -> impl Iterator<Item = Definition> {
        let read_symbol = self.create_symbol_reader();
        let versions = self.find_table(elf::DT_VERSYM);
        // SAFETY: the version table has an entry for each symbol.
        let read_version = |table, index| unsafe { *(table as *const Versym<NativeEndian>).add(index) };
        self.iter_symbols_at(indexes.filter(move |index| {
            read_symbol(*index).st_type() == elf::STT_FUNC
                && !versions.is_some_and(|table| read_version(table, *index).0.get(NativeEndian).is_hidden())
        }))
    }

    /// Returns the object's own symbols with `indexes`, of any type and version.
    fn iter_symbols_at(self, indexes: impl Iterator<Item = usize>) -> impl Iterator<Item = Definition> {
        let read_string = self.create_string_reader();
        let is_defined = |symbol: &&Symbol| symbol.st_shndx.get(NativeEndian) != elf::SHN_UNDEF;
        indexes.map(self.create_symbol_reader()).filter(is_defined).map(move |symbol| Definition {
            name: read_string(symbol.st_name.get(NativeEndian) as usize),
            address: self.load_offset.wrapping_add(symbol.st_value.get(NativeEndian) as usize),
            entry: std::ptr::from_ref(symbol) as usize,
        })
    }

    /// Returns the length of the symbol table, which only the hash tables have.
    fn count_symbols(self) -> usize {
        let Some(table) = self.find_table(elf::DT_GNU_HASH).map(GnuHashTable::new) else {
            // It is the second entry, and those of s390x have 64 bits.
            let index = if cfg!(target_arch = "s390x") { 3 } else { 1 };
            return self.find_table(elf::DT_HASH).map_or(0, |table| read_hash_word(table, index));
        };
        (0..table.bucket_count).map(|bucket| table.get_chain(bucket).end).max().unwrap_or(0)
    }

    pub fn iter_definitions(self) -> impl Iterator<Item = Definition> {
        self.iter_definitions_at(0..self.count_symbols())
    }

    /// Returns the indexes of the symbols that may have `name`.
    fn get_candidate_indexes(self, name: &CStr) -> std::ops::Range<usize> {
        let hash = elf::gnu_hash(name.to_bytes());
        match self.find_table(elf::DT_GNU_HASH).map(GnuHashTable::new) {
            Some(table) => {
                (hash as usize).checked_rem(table.bucket_count).map_or(0..0, |bucket| table.get_chain(bucket))
            }
            None => 0..self.count_symbols(),
        }
    }

    pub fn find_definition(self, name: &CStr) -> Option<Definition> {
        self.iter_definitions_at(self.get_candidate_indexes(name)).find(|definition| definition.name == name)
    }

    /// Returns the object's own symbols, of any type and version.
    pub fn iter_symbols(self) -> impl Iterator<Item = Definition> {
        self.iter_symbols_at(0..self.count_symbols())
    }

    /// Returns whether the object has its own symbol with `name`, of any type and version.
    pub fn defines_symbol(self, name: &CStr) -> bool {
        self.iter_symbols_at(self.get_candidate_indexes(name)).any(|definition| definition.name == name)
    }

    /// Returns whether the object may define or import `name`. A name can share the end of another in the table.
    pub fn mentions_symbol(self, name: &CStr) -> bool {
        self.get_string_table().split(|byte| *byte == 0).any(|string| string.ends_with(name.to_bytes()))
    }

    /// Returns the argument of `write_words` with which the object's `definition` resolves to `address`.
    pub fn create_address_word(self, definition: Definition, address: usize) -> (usize, usize) {
        (definition.get_location(), address.wrapping_sub(self.load_offset))
    }

    pub fn iter_references(self) -> impl Iterator<Item = Reference> {
        let (read_symbol, read_string) = (self.create_symbol_reader(), self.create_string_reader());
        let tables = [(elf::DT_RELA, elf::DT_RELASZ), (elf::DT_JMPREL, elf::DT_PLTRELSZ)];
        tables.into_iter().flat_map(move |(tag, size_tag)| {
            // SAFETY: every 64-bit ABI of Linux has relocations with addends.
            let relocations = unsafe { self.get_slice::<Rela64<NativeEndian>>(tag, size_tag) };
            relocations.iter().filter_map(move |relocation| {
                let index = relocation.r_sym(NativeEndian, false) as usize;
                let symbol = (index != 0).then(|| read_symbol(index))?;
                Some(Reference {
                    name: read_string(symbol.st_name.get(NativeEndian) as usize),
                    location: self.load_offset.wrapping_add(relocation.r_offset.get(NativeEndian) as usize),
                    is_weak: symbol.st_bind() == elf::STB_WEAK,
                })
            })
        })
    }

    /// Returns the names by which the object links others.
    pub fn iter_needed_names(self) -> impl Iterator<Item = &'static CStr> {
        self.iter_values(elf::DT_NEEDED).map(self.create_string_reader())
    }

    pub fn find_soname(self) -> Option<&'static CStr> {
        self.iter_values(elf::DT_SONAME).next().map(self.create_string_reader())
    }
}

/// The loaded objects.
pub(super) struct ImageList {
    /// In load order.
    pub images: Vec<Image>,
    /// The index of Farlink's library.
    pub own_index: usize,
}

/// Calls `visit_image` with each loaded object and its program headers, while no thread can add or unmap one.
///
/// It must not allocate: a heap profiler's `malloc` can wait for a thread that waits for the lock of `dl_iterate_phdr`.
pub(super) fn visit_images(mut visit_image: &mut dyn FnMut(Image, &[libc::Elf64_Phdr])) {
    unsafe extern "C" fn call_visitor(object: *mut libc::dl_phdr_info, _size: usize, visitor: *mut c_void) -> i32 {
        // SAFETY: `dl_iterate_phdr` passes a valid description and the pointer from `visit_images`.
        let (object, visitor) =
            unsafe { (&*object, &mut *visitor.cast::<&mut dyn FnMut(Image, &[libc::Elf64_Phdr])>()) };
        // SAFETY: the description points to `dlpi_phnum` program headers.
        let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        let load_offset = object.dlpi_addr as usize;
        if let Some(header) = headers.iter().find(|header| header.p_type == libc::PT_DYNAMIC) {
            let dynamic = load_offset.wrapping_add(header.p_vaddr as usize);
            visitor(Image { load_offset, path: object.dlpi_name as usize, dynamic }, headers);
        }
        0
    }
    // SAFETY: the callback receives `visit_image`, which outlives the iteration.
    unsafe { libc::dl_iterate_phdr(Some(call_visitor), (&raw mut visit_image).cast()) };
}

/// Returns whether the object is Farlink's library.
fn is_own_image(image: Image, headers: &[libc::Elf64_Phdr]) -> bool {
    let own_offset = (is_own_image as *const () as usize).wrapping_sub(image.load_offset) as u64;
    headers.iter().any(|header| (header.p_vaddr..header.p_vaddr + header.p_memsz).contains(&own_offset))
}

impl ImageList {
    pub fn read() -> Self {
        let mut list = Self { images: Vec::with_capacity(INITIAL_LIST_CAPACITY), own_index: 0 };
        list.update_images();
        list
    }

    /// Allocates only if the objects exceed the capacity of `images`.
    fn update_images(&mut self) {
        loop {
            let (capacity, mut count) = (self.images.capacity(), 0);
            self.images.clear();
            visit_images(&mut |image, headers| {
                if is_own_image(image, headers) {
                    self.own_index = count;
                }
                if count < capacity {
                    self.images.push(image);
                }
                count += 1;
            });
            if count <= capacity {
                return;
            }
            self.images.reserve(2 * count);
        }
    }

    pub fn get_own_image(&self) -> Image {
        self.images[self.own_index]
    }
}

/// Returns how many objects the process has ever loaded.
pub(super) fn count_loads() -> usize {
    unsafe extern "C" fn store_count(object: *mut libc::dl_phdr_info, _size: usize, count: *mut c_void) -> i32 {
        // SAFETY: `dl_iterate_phdr` passes a valid description and the pointer from `count_loads`.
        unsafe { *count.cast::<usize>() = (*object).dlpi_adds as usize };
        1
    }
    let mut count = 0usize;
    // SAFETY: the callback receives `count`, which outlives the iteration.
    unsafe { libc::dl_iterate_phdr(Some(store_count), (&raw mut count).cast()) };
    count
}
