//! Distinguishes two builds of a library, without reading its file.
#![allow(unsafe_code)]

use std::ffi::c_void;

struct Search {
    load_offset: usize,
    identity: Vec<u8>,
}

/// Returns the segment sizes and the notes of the object at `load_offset`. The notes have its build id, if it has one.
pub(super) fn read_build_identity(load_offset: usize) -> Vec<u8> {
    unsafe extern "C" fn inspect_object(object: *mut libc::dl_phdr_info, _size: usize, search: *mut c_void) -> i32 {
        // SAFETY: `dl_iterate_phdr` passes a valid description and the pointer from `read_build_identity`.
        let (object, search) = unsafe { (&*object, &mut *search.cast::<Search>()) };
        if object.dlpi_addr as usize != search.load_offset {
            return 0;
        }
        // SAFETY: the description points to `dlpi_phnum` program headers.
        let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        let segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        search.identity.extend(segments.clone().flat_map(|segment| segment.p_memsz.to_le_bytes()));
        for note in headers.iter().filter(|header| header.p_type == libc::PT_NOTE) {
            let is_readable = segments.clone().any(|segment| {
                segment.p_flags & libc::PF_R != 0
                    && segment.p_vaddr <= note.p_vaddr
                    && note.p_vaddr + note.p_memsz <= segment.p_vaddr + segment.p_memsz
            });
            if is_readable {
                let start = search.load_offset.wrapping_add(note.p_vaddr as usize) as *const u8;
                // SAFETY: the note is within a readable segment, which stays mapped during the iteration.
                search.identity.extend(unsafe { std::slice::from_raw_parts(start, note.p_memsz as usize) });
            }
        }
        1
    }
    let mut search = Search { load_offset, identity: Vec::new() };
    // SAFETY: the callback receives `search`, which outlives the iteration.
    unsafe { libc::dl_iterate_phdr(Some(inspect_object), (&raw mut search).cast()) };
    search.identity
}
