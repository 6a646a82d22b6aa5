//! The types that messages carry, and their packed form.

use std::thread;

use farlink_codec::{Layout, LayoutError};

/// A type that messages can carry. Values arrive bit-exact at a rank of either byte order.
///
/// It is implemented for the fixed-width integers, `f32`, `f64`, `bool` and arrays, and can be derived for structs.
/// Padding is never sent.
///
/// ```
/// use farlink::Element;
///
/// #[derive(Clone, Copy, Element)]
/// struct Cell {
///     is_land: bool,
///     index: u32,
///     velocity: [f64; 3],
/// }
///
/// assert_eq!(Cell::PACKED_SIZE, 1 + 4 + 24);
/// ```
///
/// A field whose meaning or width is local to a process, such as a reference or a `usize`, does not compile:
///
/// ```compile_fail,E0277
/// #[derive(Clone, Copy, farlink::Element)]
/// struct Cell {
///     index: usize,
/// }
/// ```
///
/// A panic of these methods inside a send, a receive or a collective may abort the process.
pub trait Element: Copy + Send + Sync + 'static {
    /// The size of the packed form in bytes. It is not zero.
    const PACKED_SIZE: usize;

    /// Returns the widths of the primitives in the packed form.
    fn get_layout() -> Result<Layout, LayoutError>;

    /// Writes the packed form, in native byte order, to `destination`, which has `PACKED_SIZE` bytes.
    fn pack_element(self, destination: &mut [u8]);

    /// Reads the packed form from `source`, which has `PACKED_SIZE` bytes.
    fn unpack_element(source: &[u8]) -> Self;

    /// Does the work of `pack_element` on the library's threads, whose stacks are small. For a type of more than 64 KiB
    /// the default starts a thread with a larger stack, so an override that does not copy the value is faster.
    #[inline]
    fn pack_in_place(&self, destination: &mut [u8]) {
        run_with_stack_for::<Self>(|| self.pack_element(destination));
    }

    /// Replaces the value with the result of `unpack_element`. The default is like that of `pack_in_place`.
    #[inline]
    fn unpack_in_place(&mut self, source: &[u8]) {
        run_with_stack_for::<Self>(|| *self = Self::unpack_element(source));
    }
}

/// Runs `copy_value`, which may have several copies of a `T` on its stack.
#[inline]
fn run_with_stack_for<T>(copy_value: impl FnOnce() + Send) {
    const MAX_DIRECT_SIZE: usize = 64 << 10;
    /// A default stack of 2 MiB has room for as many values of `MAX_DIRECT_SIZE`.
    const COPY_COUNT: usize = 32;
    if size_of::<T>() <= MAX_DIRECT_SIZE {
        return copy_value();
    }
    thread::scope(|scope| {
        let builder = thread::Builder::new().name("farlink-element".into()).stack_size(COPY_COUNT * size_of::<T>());
        let thread = builder.spawn_scoped(scope, copy_value).expect("cannot start a thread for a large Element");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}

macro_rules! implement_for_numbers {
    ($($number:ty),*) => {$(
        impl Element for $number {
            const PACKED_SIZE: usize = size_of::<Self>();

            fn get_layout() -> Result<Layout, LayoutError> {
                Ok(Layout::primitive(Self::PACKED_SIZE))
            }

            #[inline]
            fn pack_element(self, destination: &mut [u8]) {
                destination.copy_from_slice(&self.to_ne_bytes());
            }

            #[inline]
            fn unpack_element(source: &[u8]) -> Self {
                Self::from_ne_bytes(source.try_into().expect("source has PACKED_SIZE bytes"))
            }
        }
    )*};
}

implement_for_numbers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64);

impl Element for bool {
    const PACKED_SIZE: usize = 1;

    fn get_layout() -> Result<Layout, LayoutError> {
        Ok(Layout::BYTES)
    }

    #[inline]
    fn pack_element(self, destination: &mut [u8]) {
        destination[0] = u8::from(self);
    }

    #[inline]
    fn unpack_element(source: &[u8]) -> Self {
        source[0] != 0
    }
}

impl<T: Element, const N: usize> Element for [T; N] {
    const PACKED_SIZE: usize = {
        assert!(N > 0, "an array element type must not be empty");
        N * T::PACKED_SIZE
    };

    fn get_layout() -> Result<Layout, LayoutError> {
        T::get_layout()?.repeat(N as u64)
    }

    #[inline]
    fn pack_element(self, destination: &mut [u8]) {
        pack_range(&self, 0, destination);
    }

    #[inline]
    fn unpack_element(source: &[u8]) -> Self {
        std::array::from_fn(|index| T::unpack_element(&source[index * T::PACKED_SIZE..][..T::PACKED_SIZE]))
    }

    #[inline]
    fn pack_in_place(&self, destination: &mut [u8]) {
        pack_range(self, 0, destination);
    }

    #[inline]
    fn unpack_in_place(&mut self, source: &[u8]) {
        store_elements(self, source);
    }
}

/// Returns the packed form of `elements`.
pub(crate) fn pack_elements<T: Element>(elements: &[T]) -> Vec<u8> {
    let mut packed = farlink_collective::request_huge_pages(vec![0; elements.len() * T::PACKED_SIZE]);
    pack_range(elements, 0, &mut packed);
    packed
}

/// Returns the whole elements in `packed`.
pub(crate) fn unpack_elements<T: Element>(packed: &[u8]) -> impl Iterator<Item = T> {
    packed.chunks_exact(T::PACKED_SIZE).map(T::unpack_element)
}

/// Stores the whole elements in `packed` at the start of `elements`.
#[inline]
pub(crate) fn store_elements<T: Element>(elements: &mut [T], packed: &[u8]) {
    for (element, packed) in elements.iter_mut().zip(packed.chunks_exact(T::PACKED_SIZE)) {
        element.unpack_in_place(packed);
    }
}

/// Fills `destination` with the packed form of `elements` from `offset`, which may be inside an element.
#[inline]
pub(crate) fn pack_range<T: Element>(elements: &[T], offset: usize, destination: &mut [u8]) {
    let (head, rest) = destination.split_at_mut(count_head_bytes::<T>(offset, destination.len()));
    let (first_index, whole_count) = (offset.div_ceil(T::PACKED_SIZE), rest.len() / T::PACKED_SIZE);
    let (body, tail) = rest.split_at_mut(whole_count * T::PACKED_SIZE);
    for (element, packed) in elements[first_index..][..whole_count].iter().zip(body.chunks_exact_mut(T::PACKED_SIZE)) {
        element.pack_in_place(packed);
    }
    for (part, offset) in [(head, offset), (tail, (first_index + whole_count) * T::PACKED_SIZE)] {
        if !part.is_empty() {
            let packed = pack_one(&elements[offset / T::PACKED_SIZE]);
            part.copy_from_slice(&packed[offset % T::PACKED_SIZE..][..part.len()]);
        }
    }
}

/// Returns how many of the `length` bytes from `offset` precede the next element boundary.
pub(crate) fn count_head_bytes<T: Element>(offset: usize, length: usize) -> usize {
    (offset.next_multiple_of(T::PACKED_SIZE) - offset).min(length)
}

pub(crate) fn pack_one<T: Element>(element: &T) -> Vec<u8> {
    let mut packed = vec![0; T::PACKED_SIZE];
    element.pack_in_place(&mut packed);
    packed
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::assembler::Assembler;

    #[derive(Clone, Copy, Debug, Default, PartialEq, crate::Element)]
    struct Pair<T>(u8, T);

    #[derive(Clone, Copy, Debug, Default, PartialEq, crate::Element)]
    struct Cell {
        is_land: bool,
        pairs: [Pair<u16>; 2],
        depth: f64,
    }

    fn generate_cells() -> Vec<Cell> {
        let create_cell = |index: u8| Cell {
            is_land: index.is_multiple_of(2),
            pairs: [Pair(index, 0x1234), Pair(!index, 0x5678)],
            depth: f64::from(index).sqrt() + 0.1,
        };
        (0..4).map(create_cell).collect()
    }

    #[test]
    fn derived_layout_converts_each_field() {
        let mut packed = pack_elements(&generate_cells()[..1]);
        if cfg!(target_endian = "little") {
            Cell::get_layout().unwrap().swap_bytes(0, &mut packed);
        }
        assert_eq!(packed, [&[1, 0, 0x12, 0x34, 0xff, 0x56, 0x78][..], &0.1f64.to_be_bytes()].concat());
    }

    #[test]
    fn every_split_into_three_ranges_round_trips_in_reverse_order() {
        let (cells, packed) = (generate_cells(), pack_elements(&generate_cells()));
        for first_end in 0..=packed.len() {
            for second_end in first_end..=packed.len() {
                let mut received = vec![Cell::default(); cells.len()];
                let mut assembler = Assembler::new(packed.len());
                for range in [second_end..packed.len(), first_end..second_end, 0..first_end] {
                    let mut part = vec![0; range.len()];
                    pack_range(&cells, range.start, &mut part);
                    assert_eq!(part, packed[range.clone()]);
                    assembler.unpack_range(&mut received, range.start, &part);
                }
                assert_eq!(received, cells);
            }
        }
    }
}
