//! Rebuilds a datatype from the constructor arguments that the native library reports (MPI 4.0, section 5.1.13).

use farlink_codec::{Layout, LayoutError};
use rustc_hash::FxHashMap;

use super::shape::{SequenceBuilder, Shape};
use super::stride::measure_stride;
use crate::abi::error::{Error, Result};
use crate::abi::{Combiner, Datatype, ErrorClass, NAMED_TYPES, Primitive, fortran, get_abi, native};
use crate::state::formats::TypeSet;

/// One element of a datatype. It is independent of the native handle, which the program may free at any time.
#[derive(Clone, Debug)]
pub struct TypeMap {
    pub shape: Shape,
    /// The unit of displacements, and the distance between consecutive elements in a derived datatype.
    pub extent: i64,
    /// The distance between consecutive elements of a buffer. Only `measure_stride` makes it differ from `extent`.
    pub stride: i64,
    /// Whether a datatype of size 0 is among the parts, at any level.
    pub has_empty_member: bool,
    /// The primitive widths. Only conversion between byte orders requires them.
    pub layout: std::result::Result<Layout, LayoutError>,
    /// The predefined datatypes of the values.
    pub types: TypeSet,
    /// Whether `shape` converts a Fortran `LOGICAL`.
    pub has_logical: bool,
}

/// A datatype's combiner, extent, numeric arguments, and children as indexes into `Decoder::maps`.
type Definition = (Combiner, i64, Vec<i64>, Vec<usize>);

/// Decodes each distinct part of a datatype once. Open MPI returns a new handle for each occurrence of a part.
#[derive(Default)]
struct Decoder {
    maps: Vec<TypeMap>,
    definitions: FxHashMap<Definition, usize>,
    predefined: FxHashMap<Datatype, usize>,
}

/// A datatype whose children are being decoded.
struct Frame {
    datatype: Datatype,
    definition: Definition,
    /// The children's handles, which the frame releases. `definition` has the maps of those that are decoded.
    child_types: Vec<Datatype>,
    /// The map of each distinct decoded child.
    child_maps: FxHashMap<Datatype, usize>,
}

impl Frame {
    fn new(datatype: Datatype) -> Result<Self> {
        let (extent, contents) = (native::get_type_extent(datatype)?.1, native::get_type_contents(datatype)?);
        let definition = (contents.combiner, extent, contents.numbers, Vec::new());
        Ok(Self { datatype, definition, child_types: contents.datatypes, child_maps: FxHashMap::default() })
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        // The native library has already passed any error to the error handler.
        self.child_types.iter().for_each(|child| _ = native::release_type(*child));
    }
}

impl Decoder {
    /// Returns the index of the datatype's map. A datatype can be nested to any depth, so this does not recurse.
    fn decode_type(&mut self, datatype: Datatype) -> Result<usize> {
        let (mut frame, mut parents) = (Frame::new(datatype)?, Vec::new());
        loop {
            if let Some(child) = frame.child_types.get(frame.definition.3.len()).copied() {
                match self.predefined.get(&child).or_else(|| frame.child_maps.get(&child)) {
                    Some(index) => frame.definition.3.push(*index),
                    None => parents.push(std::mem::replace(&mut frame, Frame::new(child)?)),
                }
                continue;
            }
            let index = self.add_definition(&mut frame)?;
            let Some(mut parent) = parents.pop() else { return Ok(index) };
            parent.child_maps.insert(frame.datatype, index);
            frame = parent;
        }
    }

    /// Returns the index of the map of `frame`, whose children are decoded.
    fn add_definition(&mut self, frame: &mut Frame) -> Result<usize> {
        if let Some(index) = self.definitions.get(&frame.definition) {
            return Ok(*index);
        }
        let (index, map) = (self.maps.len(), TypeMap::construct_map(frame.datatype, &frame.definition, &self.maps)?);
        self.maps.push(map);
        match &mut frame.definition {
            (Combiner::Named, ..) => self.predefined.insert(frame.datatype, index),
            (combiner, extent, numbers, children) => {
                self.definitions.insert((*combiner, *extent, std::mem::take(numbers), std::mem::take(children)), index)
            }
        };
        Ok(index)
    }
}

impl TypeMap {
    pub(super) fn decode(datatype: Datatype) -> Result<Self> {
        let mut decoder = Decoder::default();
        let map = decoder.decode_type(datatype).map(|index| decoder.maps.swap_remove(index))?;
        Ok(Self { stride: measure_stride(datatype, &map)?, ..map })
    }

    fn construct_map(datatype: Datatype, definition: &Definition, maps: &[Self]) -> Result<Self> {
        let &(combiner, extent, ref numbers, ref children) = definition;
        let child = || &maps[children[0]];
        let list_numbers = |start: usize| &numbers[start..][..numbers[0] as usize];
        let after_first_list = || 1 + numbers[0] as usize;
        let concatenate_blocks = |get_length: &dyn Fn(usize) -> i64, displacements: &[i64], unit: i64| {
            Self::concatenate(displacements.iter().enumerate().map(|(index, displacement)| {
                let child = children.get(index).map_or_else(child, |child| &maps[*child]);
                child.repeat(get_length(index), child.extent).shift(displacement * unit)
            }))
        };
        let map = match combiner {
            Combiner::Named => {
                let index = get_abi().type_indexes.get(&datatype).copied();
                let map = Self::decode_primitive(datatype, index.map_or(Primitive::Opaque, |row| NAMED_TYPES[row].2))?;
                let types = index.map_or(TypeSet::LIBRARY_SPECIFIC, TypeSet::from_index);
                Self { types: types.repeat(map.shape.get_size()), ..map }
            }
            Combiner::FortranInteger => Self::decode_primitive(datatype, Primitive::Signed)?,
            Combiner::FortranReal | Combiner::FortranComplex => {
                let is_complex = combiner == Combiner::FortranComplex;
                let map =
                    Self::decode_primitive(datatype, if is_complex { Primitive::Complex } else { Primitive::Float })?;
                Self {
                    types: TypeSet::from_real_kind(map.shape.get_size() >> u32::from(is_complex), numbers[0]),
                    ..map
                }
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
            let cause = format!("a {combiner:?} datatype of {size} bytes decodes to {}", map.shape.get_size());
            return Err(Error::new(ErrorClass::UnsupportedType, cause));
        }
        let has_empty_member = size == 0 || children.iter().any(|child| maps[*child].has_empty_member);
        Ok(Self { extent, stride: extent, has_empty_member, ..map })
    }

    fn decode_primitive(datatype: Datatype, primitive: Primitive) -> Result<Self> {
        use Primitive::*;
        let size = native::get_type_size(datatype)?;
        let create_number = |width: i64| {
            let layout = match width {
                1 | 2 | 4 | 8 | 16 => Ok(Layout::primitive(width as usize)),
                _ => Layout::BYTES.repeat(width as u64),
            };
            Self {
                shape: Shape::create_contiguous(width as u64),
                extent: width,
                stride: width,
                has_empty_member: false,
                layout,
                types: TypeSet::default(),
                has_logical: false,
            }
        };
        Ok(match primitive {
            Logical if let Some(true_value) = fortran::find_true_value() => {
                Self { shape: Shape::create_logical(size as u64, true_value), has_logical: true, ..create_number(size) }
            }
            Signed | Unsigned | Boolean | Logical | Byte | Opaque | Float | LongFloat => create_number(size),
            Complex | SignedPair | FloatPair | LongComplex => create_number(size / 2).repeat(2, size / 2),
            ComplexPair => create_number(size / 4).repeat(4, size / 4),
            IndexedSigned | IndexedFloat | IndexedLongFloat => {
                Self::concatenate([create_number(size - 4), create_number(4).shift((size - 4).max(4))])
            }
        })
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
                true if argument > 0 && argument != i64::from(get_abi().distribute_default_argument) => argument,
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
            types: self.types.repeat(count as u64),
            ..*self
        }
    }

    fn shift(self, displacement: i64) -> Self {
        Self { shape: self.shape.shift(displacement), ..self }
    }

    /// An indexed datatype can have millions of `parts`, so they are not collected.
    fn concatenate(parts: impl IntoIterator<Item = Self>) -> Self {
        let (mut types, mut has_logical, mut shapes, mut error) =
            (TypeSet::default(), false, SequenceBuilder::default(), None);
        let mut layouts = parts.into_iter().filter_map(|part| {
            types = types.unite(part.types);
            has_logical |= part.has_logical;
            shapes.append_part(part.shape);
            part.layout.map_err(|cause| error = Some(cause)).ok()
        });
        let layout = Layout::sequence(&mut layouts);
        // The shape needs the parts that follow an error in the layout.
        layouts.for_each(drop);
        Self {
            shape: shapes.build_shape(),
            extent: 0,
            stride: 0,
            has_empty_member: false,
            layout: error.map_or(layout, Err),
            types,
            has_logical,
        }
    }
}
