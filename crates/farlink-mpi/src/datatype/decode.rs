//! Rebuilds a datatype from the constructor arguments that the native library reports (MPI 4.0, section 5.1.13).

use farlink_codec::{Layout, LayoutError};

use super::Shape;
use crate::abi::{Combiner, Datatype, ErrorClass, Primitive, get_abi};
use crate::error::{Error, Result};
use crate::native;

/// One element of a datatype. It is independent of the native handle, which the program may free at any time.
#[derive(Clone, Debug)]
pub struct TypeMap {
    pub shape: Shape,
    /// The distance between consecutive elements.
    pub extent: i64,
    /// The primitive widths, which only conversion between byte orders needs.
    pub layout: std::result::Result<Layout, LayoutError>,
    pub has_long_double: bool,
}

impl TypeMap {
    pub(super) fn decode(datatype: Datatype) -> Result<Self> {
        let contents = native::get_type_contents(datatype)?;
        let children = contents.datatypes.iter().map(|child| Self::decode(*child)).collect::<Result<Vec<_>>>();
        contents.datatypes.iter().try_for_each(|child| native::release_type(*child))?;
        let (children, (_, extent)) = (children?, native::get_type_extent(datatype)?);
        let numbers = &contents.numbers[..];
        let child = || &children[0];
        let list_numbers = |start: usize| &numbers[start..][..numbers[0] as usize];
        let after_first_list = || 1 + numbers[0] as usize;
        let concatenate_blocks = |get_length: &dyn Fn(usize) -> i64, displacements: &[i64], unit: i64| {
            Self::concatenate(displacements.iter().enumerate().map(|(index, displacement)| {
                let child = children.get(index).unwrap_or_else(child);
                child.repeat(get_length(index), child.extent).shift(displacement * unit)
            }))
        };
        let map = match contents.combiner {
            Combiner::Named => Self::decode_primitive(datatype, get_abi().primitives.get(&datatype).copied())?,
            Combiner::FortranInteger => Self::decode_primitive(datatype, None)?,
            Combiner::FortranReal | Combiner::FortranComplex => {
                let is_complex = contents.combiner == Combiner::FortranComplex;
                let map = Self::decode_primitive(datatype, is_complex.then_some(Primitive::Pair))?;
                Self { has_long_double: map.shape.get_size() >> u32::from(is_complex) > 8, ..map }
            }
            Combiner::Duplicate | Combiner::Resized => child().clone(),
            Combiner::Contiguous => child().repeat(numbers[0], child().extent),
            Combiner::Vector => {
                child().repeat(numbers[1], child().extent).repeat(numbers[0], numbers[2] * child().extent)
            }
            Combiner::ByteVector => child().repeat(numbers[1], child().extent).repeat(numbers[0], numbers[2]),
            Combiner::Indexed => {
                concatenate_blocks(&|index| numbers[1 + index], list_numbers(after_first_list()), child().extent)
            }
            Combiner::ByteIndexed | Combiner::Struct => {
                concatenate_blocks(&|index| numbers[1 + index], list_numbers(after_first_list()), 1)
            }
            Combiner::IndexedBlock => concatenate_blocks(&|_| numbers[1], list_numbers(2), child().extent),
            Combiner::ByteIndexedBlock => concatenate_blocks(&|_| numbers[1], list_numbers(2), 1),
            Combiner::Subarray => child().select_subarray(numbers),
            Combiner::DistributedArray => child().select_distributed_array(numbers),
        };
        let size = native::get_type_size(datatype)?;
        if map.shape.get_size() != size as u64 {
            let cause =
                format!("a {:?} datatype of {size} bytes decodes to {}", contents.combiner, map.shape.get_size());
            return Err(Error::new(ErrorClass::Type, cause));
        }
        Ok(Self { extent, ..map })
    }

    fn decode_primitive(datatype: Datatype, primitive: Option<Primitive>) -> Result<Self> {
        use Primitive::*;
        let size = native::get_type_size(datatype)?;
        let create_number = |width: i64| {
            // Wider than any number: Open MPI's pairs of complex numbers, which have four parts.
            let part_width = if width > 16 { width / 4 } else { width };
            let layout = match part_width {
                1 | 2 | 4 | 8 | 16 => Layout::primitive(part_width as usize).repeat((width / part_width) as u64),
                _ => Layout::BYTES.repeat(width as u64),
            };
            Self { shape: Shape::create_contiguous(width as u64), extent: width, layout, has_long_double: false }
        };
        let primitive = primitive.unwrap_or(Scalar);
        let map = match primitive {
            Scalar | LongScalar => create_number(size),
            Pair | LongPair => create_number(size / 2).repeat(2, size / 2),
            Indexed | LongIndexed => {
                Self::concatenate([create_number(size - 4), create_number(4).shift((size - 4).max(4))])
            }
        };
        Ok(Self { has_long_double: matches!(primitive, LongScalar | LongPair | LongIndexed), ..map })
    }

    /// `numbers`: the dimension count, the sizes, the subarray's sizes, its starts, and the order.
    fn select_subarray(&self, numbers: &[i64]) -> Self {
        let dimension_count = numbers[0] as usize;
        let get_number = |list: usize, dimension: usize| numbers[1 + list * dimension_count + dimension];
        self.select_dimensions(&numbers[1..=dimension_count], get_number(3, 0), |dimension, element, stride| {
            element.repeat(get_number(1, dimension), stride).shift(get_number(2, dimension) * stride)
        })
    }

    /// `numbers`: the process count, the rank, the dimension count, the sizes, the distributions, their block lengths,
    /// the process grid, and the order.
    fn select_distributed_array(&self, numbers: &[i64]) -> Self {
        let (rank, dimension_count) = (numbers[1], numbers[2] as usize);
        let get_number = |list: usize, dimension: usize| numbers[3 + list * dimension_count + dimension];
        self.select_dimensions(&numbers[3..][..dimension_count], get_number(4, 0), |dimension, element, stride| {
            let [size, distribution, argument, process_count] = [0, 1, 2, 3].map(|list| get_number(list, dimension));
            // The process grid is always row-major.
            let later_process_count: i64 = (dimension + 1..dimension_count).map(|later| get_number(3, later)).product();
            let coordinate = rank / later_process_count % process_count;
            let is_block = distribution == i64::from(get_abi().distribute_block);
            let block_length = match is_block || distribution == i64::from(get_abi().distribute_cyclic) {
                true if argument > 0 => argument,
                true if !is_block => 1,
                _ => (size + process_count - 1) / process_count,
            };
            let (start, period) = (coordinate * block_length, process_count * block_length);
            let full_block_count = (size - start - block_length + period).max(0) / period;
            let last_start = start + full_block_count * period;
            Self::concatenate([
                element.repeat(block_length, stride).repeat(full_block_count, period * stride).shift(start * stride),
                element.repeat((size - last_start).max(0), stride).shift(last_start * stride),
            ])
        })
    }

    /// Applies `select` to each dimension with its element and stride, from the fastest-varying one.
    fn select_dimensions(&self, sizes: &[i64], order: i64, select: impl Fn(usize, &Self, i64) -> Self) -> Self {
        let mut dimensions: Vec<usize> = (0..sizes.len()).collect();
        if order == i64::from(get_abi().order_c) {
            dimensions.reverse();
        }
        let select_next = |(element, stride): (Self, i64), dimension: usize| {
            (select(dimension, &element, stride), stride * sizes[dimension])
        };
        dimensions.into_iter().fold((self.clone(), self.extent), select_next).0
    }

    fn repeat(&self, count: i64, stride: i64) -> Self {
        Self {
            shape: self.shape.repeat(count as u64, stride),
            layout: self.layout.clone().and_then(|layout| layout.repeat(count as u64)),
            ..*self
        }
    }

    fn shift(self, displacement: i64) -> Self {
        Self { shape: self.shape.shift(displacement), ..self }
    }

    fn concatenate(parts: impl IntoIterator<Item = Self>) -> Self {
        let parts: Vec<Self> = parts.into_iter().collect();
        let layouts = parts.iter().map(|part| part.layout.clone()).collect::<std::result::Result<Vec<_>, _>>();
        Self {
            layout: layouts.and_then(Layout::sequence),
            has_long_double: parts.iter().any(|part| part.has_long_double),
            extent: 0,
            shape: Shape::create_sequence(parts.into_iter().map(|part| part.shape)),
        }
    }
}
