//! Values and arrays in the native library's memory layout.
#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::Range;

use super::constants::{ErrorClass, get_abi};
use super::error::{Error, Result};

/// A value that is stored in the program's memory or passed as an argument.
pub trait Value: Copy {
    /// Returns the size in bytes.
    #[inline]
    fn get_size() -> usize {
        size_of::<Self>()
    }

    /// # Safety
    ///
    /// `pointer` must be readable for `get_size()` bytes.
    #[inline]
    unsafe fn load(pointer: *const u8) -> Self {
        // SAFETY: guaranteed by the caller.
        unsafe { pointer.cast::<Self>().read_unaligned() }
    }

    /// # Safety
    ///
    /// `pointer` must be writable for `get_size()` bytes.
    #[inline]
    unsafe fn store(self, pointer: *mut u8) {
        // SAFETY: guaranteed by the caller.
        unsafe { pointer.cast::<Self>().write_unaligned(self) }
    }
}

impl Value for u8 {}

impl Value for i32 {}

impl Value for i64 {}

impl Value for isize {}

impl Value for Address {}

/// The address of a message buffer in the program. It may be `MPI_BOTTOM`, so only sums with it are pointers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct Address(usize);

impl Address {
    pub const NULL: Self = Self(0);

    /// # Safety
    ///
    /// `word` must be valid for each native call and buffer that it is passed to.
    #[inline(always)]
    pub unsafe fn from_word(word: usize) -> Self {
        Self(word)
    }

    /// Returns the address of Farlink's own memory, which the caller keeps alive while the address is in use.
    pub fn from_reference<T: ?Sized>(value: &T) -> Self {
        Self(std::ptr::from_ref(value).cast::<u8>() as usize)
    }

    /// Like `from_reference`, for memory that is written through the address.
    pub fn from_mutable<T: ?Sized>(value: &mut T) -> Self {
        Self(std::ptr::from_mut(value).cast::<u8>() as usize)
    }

    pub fn add_offset(self, offset: isize) -> Self {
        Self(self.0.wrapping_add_signed(offset))
    }

    #[inline(always)]
    pub fn to_word(self) -> usize {
        self.0
    }
}

macro_rules! define_handles {
    ($($(#[$attribute:meta])* $name:ident,)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub struct $name(pub usize);

        impl $name {
            /// Returns the handle that is passed as the argument `word`.
            #[inline(always)]
            pub fn from_word(word: usize) -> Self {
                Self(if get_abi().has_pointer_handles() { word } else { word as u32 as usize })
            }
        }

        impl Value for $name {
            #[inline]
            fn get_size() -> usize {
                if get_abi().has_pointer_handles() { size_of::<usize>() } else { size_of::<i32>() }
            }

            #[inline]
            unsafe fn load(pointer: *const u8) -> Self {
                // SAFETY: guaranteed by the caller.
                Self(unsafe { if get_abi().has_pointer_handles() { isize::load(pointer) as usize } else { i32::load(pointer) as u32 as usize } })
            }

            #[inline]
            unsafe fn store(self, pointer: *mut u8) {
                // SAFETY: guaranteed by the caller.
                unsafe { if get_abi().has_pointer_handles() { (self.0 as isize).store(pointer) } else { (self.0 as i32).store(pointer) } }
            }
        }

        impl super::native::Word for $name {
            #[inline]
            fn into_word(self) -> usize {
                // Big-endian calling conventions require an `int` to be sign-extended.
                if get_abi().has_pointer_handles() { self.0 } else { self.0 as i32 as usize }
            }
        }
    )*};
}

define_handles! {
    /// `MPI_Comm`.
    Comm,
    /// `MPI_Datatype`.
    Datatype,
    /// `MPI_Errhandler`.
    ErrorHandler,
    /// `MPI_Group`.
    GroupHandle,
    /// `MPI_Info`.
    Info,
    /// `MPI_Message`.
    Message,
    /// `MPI_Op`.
    Op,
    /// `MPI_Request`.
    Request,
}

/// A pointer to one value or to an array, whose length follows from the other arguments of the call. It may be null.
#[derive(Clone, Copy)]
pub struct Slot<'a, T> {
    pointer: *mut u8,
    marker: PhantomData<&'a std::cell::Cell<T>>,
}

impl<T: Value> Slot<'_, T> {
    /// # Safety
    ///
    /// `address` must be null, or valid for every index that is accessed during the slot's lifetime.
    pub unsafe fn new(address: usize) -> Self {
        Self { pointer: address as *mut u8, marker: PhantomData }
    }

    pub fn get_address(self) -> usize {
        self.pointer as usize
    }

    #[inline]
    pub(super) fn locate_element(self, index: usize) -> Result<*mut u8> {
        if self.pointer.is_null() {
            return Err(Error::new(ErrorClass::Argument, "a pointer argument is null"));
        }
        Ok(self.pointer.wrapping_add(index * T::get_size()))
    }

    #[inline]
    pub fn read_at(self, index: usize) -> Result<T> {
        // SAFETY: guaranteed by the caller of `new`.
        Ok(unsafe { T::load(self.locate_element(index)?) })
    }

    #[inline]
    pub fn write_at(self, index: usize, value: T) -> Result<()> {
        // SAFETY: guaranteed by the caller of `new`.
        unsafe { value.store(self.locate_element(index)?) };
        Ok(())
    }

    #[inline]
    pub fn read(self) -> Result<T> {
        self.read_at(0)
    }

    #[inline]
    pub fn write(self, value: T) -> Result<()> {
        self.write_at(0, value)
    }

    pub fn read_all(self, count: usize) -> Result<Vec<T>> {
        (0..count).map(|index| self.read_at(index)).collect()
    }
}

impl Slot<'_, Request> {
    /// Returns the first of `indexes` whose handle `is_selected`. Unlike `read_at`, it looks up the handles' size once.
    #[inline(always)]
    pub fn find_index(
        self,
        mut indexes: Range<usize>,
        mut is_selected: impl FnMut(Request) -> bool,
    ) -> Result<Option<usize>> {
        let base = self.locate_element(0)?;
        // SAFETY: guaranteed by the caller of `new`.
        Ok(unsafe {
            if get_abi().has_pointer_handles() {
                indexes.find(|index| is_selected(Request(base.cast::<usize>().add(*index).read_unaligned())))
            } else {
                indexes.find(|index| is_selected(Request(base.cast::<u32>().add(*index).read_unaligned() as usize)))
            }
        })
    }
}

impl<'a> Slot<'a, i64> {
    /// Returns the slot for an argument that turns out to point to 4-byte integers.
    pub fn narrow_elements(self) -> Slot<'a, i32> {
        Slot { pointer: self.pointer, marker: PhantomData }
    }
}

/// An owned array that the native library can read and write.
pub struct Array<T> {
    storage: Vec<u64>,
    length: usize,
    marker: PhantomData<T>,
}

impl<T: Value> Array<T> {
    /// Creates `length` zeroed elements.
    pub fn new(length: usize) -> Self {
        Self { storage: vec![0; (length * T::get_size()).div_ceil(8).max(1)], length, marker: PhantomData }
    }

    pub fn from_values(values: impl ExactSizeIterator<Item = T>) -> Self {
        let mut array = Self::new(values.len());
        values.enumerate().for_each(|(index, value)| array.set(index, value));
        array
    }

    pub fn get(&self, index: usize) -> T {
        assert!(index < self.length, "index {index} is outside an array of {}", self.length);
        // SAFETY: the storage holds `length` elements, and every bit pattern is a valid value.
        unsafe { T::load(self.storage.as_ptr().cast::<u8>().add(index * T::get_size())) }
    }

    pub fn set(&mut self, index: usize, value: T) {
        assert!(index < self.length, "index {index} is outside an array of {}", self.length);
        // SAFETY: the storage holds `length` elements.
        unsafe { value.store(self.storage.as_mut_ptr().cast::<u8>().add(index * T::get_size())) }
    }

    pub fn iter_values(&self) -> impl ExactSizeIterator<Item = T> + '_ {
        (0..self.length).map(|index| self.get(index))
    }
}

impl<T: Value> super::native::Word for &mut Array<T> {
    fn into_word(self) -> usize {
        self.storage.as_mut_ptr() as usize
    }
}
