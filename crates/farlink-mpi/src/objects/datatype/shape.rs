//! The memory layout of a datatype, as a tree that maps any range of packed bytes to runs of memory.

use std::sync::Arc;

use smallvec::SmallVec;

/// The bytes that a datatype selects, in packing order. Displacements are relative to the buffer address.
#[derive(Clone, Debug)]
pub struct Shape {
    displacement: i64,
    /// The packed size in bytes.
    size: u64,
    /// `None` for one run of bytes.
    node: Option<Arc<Node>>,
}

#[derive(Debug)]
enum Node {
    /// One Fortran `LOGICAL`, with this process's value of `.true.`.
    Logical(i8),
    /// `element`, repeated every `stride` bytes until `size` is reached.
    Strided { stride: i64, element: Shape },
    /// Nonempty parts, each with its packed offset.
    Sequence(Box<[(u64, Shape)]>),
}

/// Sequences can be nested to any depth, so neither this nor a visit recurses into them. Each `Strided` level at least
/// doubles the size, which bounds the other recursion.
impl Drop for Node {
    fn drop(&mut self) {
        let Self::Sequence(parts) = self else { return };
        let mut remaining = std::mem::take(parts).into_vec();
        while let Some((_, part)) = remaining.pop() {
            if let Some(Self::Sequence(parts)) = &mut part.node.and_then(Arc::into_inner) {
                remaining.extend(std::mem::take(parts));
            }
        }
    }
}

/// Runs of the same length at equal distances, which are consecutive in packed form.
#[derive(Clone, Copy, Debug)]
pub struct Runs {
    /// The displacement of the first run.
    pub start: i64,
    pub length: usize,
    pub count: usize,
    pub stride: i64,
}

impl Runs {
    fn create_single(start: i64, length: u64) -> Self {
        Self { start, length: length as usize, count: 1, stride: 0 }
    }

    pub fn get_size(self) -> usize {
        self.length * self.count
    }
}

/// Concatenates shapes.
#[derive(Default)]
pub struct SequenceBuilder {
    parts: Vec<(u64, Shape)>,
    size: u64,
}

impl SequenceBuilder {
    pub fn append_part(&mut self, part: Shape) {
        let offset = self.size;
        self.size += part.size;
        match (self.parts.last_mut(), part.find_contiguous_start()) {
            _ if part.size == 0 => {}
            (Some((_, last)), Some(start))
                if last.find_contiguous_start() == Some(start.wrapping_sub(last.size as i64)) =>
            {
                last.size += part.size
            }
            _ => self.parts.push((offset, part)),
        }
    }

    pub fn build_shape(mut self) -> Shape {
        match self.parts.len() {
            0 => Shape::create_contiguous(0),
            1 => self.parts.swap_remove(0).1,
            _ => Shape::create_node(self.size, Node::Sequence(self.parts.into())),
        }
    }
}

impl Shape {
    pub fn create_contiguous(size: u64) -> Self {
        Self { displacement: 0, size, node: None }
    }

    /// Creates a `LOGICAL` of at most 16 bytes, in which `visit_stores` stores only 0 or `true_value`.
    pub fn create_logical(size: u64, true_value: i8) -> Self {
        Self::create_node(size, Node::Logical(true_value))
    }

    fn create_node(size: u64, node: Node) -> Self {
        Self { displacement: 0, size, node: Some(Arc::new(node)) }
    }

    /// Returns `count` copies of this shape, `stride` bytes apart.
    pub fn repeat(&self, count: u64, stride: i64) -> Self {
        let size = self.size.saturating_mul(count);
        match self.node {
            _ if size == 0 => Self::create_contiguous(0),
            _ if count == 1 => self.clone(),
            None if stride == self.size as i64 => Self { size, ..self.clone() },
            _ => Self::create_node(size, Node::Strided { stride, element: self.clone() }),
        }
    }

    pub fn shift(mut self, displacement: i64) -> Self {
        self.displacement = self.displacement.wrapping_add(displacement);
        self
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the displacement of the first byte if all bytes form one run.
    pub fn find_contiguous_start(&self) -> Option<i64> {
        self.node.is_none().then_some(self.displacement)
    }

    /// Calls `visit` with the runs of the `length` packed bytes from `offset`.
    ///
    /// # Panics
    ///
    /// If the range exceeds the packed size.
    pub fn visit_runs(&self, offset: u64, length: u64, visit: &mut impl FnMut(Runs)) {
        self.visit_leaves(offset, length, &mut |_, _, runs| visit(runs));
    }

    /// Calls `store` with runs and the bytes that belong there, given the packed bytes from `offset`.
    ///
    /// If `converts_logicals`, a `LOGICAL` is stored whole, with the range that has its least significant byte.
    pub fn visit_stores(
        &self,
        offset: u64,
        mut packed: &[u8],
        converts_logicals: bool,
        store: &mut impl FnMut(Runs, &[u8]),
    ) {
        self.visit_leaves(offset, packed.len() as u64, &mut |leaf, offset, runs| {
            let bytes = packed.split_off(..runs.get_size()).expect("the runs have the length of the range");
            let Some(Node::Logical(true_value)) = leaf.node.as_deref().filter(|_| converts_logicals) else {
                return store(runs, bytes);
            };
            let size = leaf.size as usize;
            let (low_index, range) = if cfg!(target_endian = "big") { (size - 1, 16 - size..16) } else { (0, 0..size) };
            if let Some(byte) = low_index.checked_sub(offset as usize).and_then(|index| bytes.get(index)) {
                // A compiler whose `.true.` is -1 negates bitwise, so its `.not.` of 1 is -2.
                let value = if matches!(*byte as i8, 0 | -2) { 0 } else { i128::from(*true_value) };
                store(
                    Runs::create_single(runs.start.wrapping_sub(offset as i64), leaf.size),
                    &value.to_ne_bytes()[range],
                );
            }
        });
    }

    /// Calls `visit` with each leaf in the range, the offset of the range within it, and its runs in the range. A
    /// `LOGICAL` has one run.
    fn visit_leaves(&self, offset: u64, length: u64, visit: &mut impl FnMut(&Self, u64, Runs)) {
        assert!(offset + length <= self.size, "{length} bytes from {offset} exceed the packed size {}", self.size);
        if length > 0 {
            self.visit_from(0, offset, length, visit);
        }
    }

    /// Visits up to `length` bytes from `offset`, and returns their number.
    #[inline(always)]
    fn visit_part(&self, origin: i64, offset: u64, length: u64, visit: &mut impl FnMut(&Self, u64, Runs)) -> u64 {
        let length = length.min(self.size - offset);
        match self.find_contiguous_start() {
            Some(start) => {
                visit(self, offset, Runs::create_single(origin.wrapping_add(start).wrapping_add(offset as i64), length))
            }
            None => self.visit_from(origin, offset, length, visit),
        }
        length
    }

    fn visit_from(&self, origin: i64, offset: u64, mut length: u64, visit: &mut impl FnMut(&Self, u64, Runs)) {
        let origin = origin.wrapping_add(self.displacement);
        match self.node.as_deref() {
            None | Some(Node::Logical(_)) => {
                visit(self, offset, Runs::create_single(origin.wrapping_add(offset as i64), length))
            }
            Some(&Node::Strided { stride, ref element }) => {
                let (mut index, mut offset) = (offset / element.size, offset % element.size);
                while length > 0 {
                    let origin = origin.wrapping_add((index as i64).wrapping_mul(stride));
                    if let Some(start) =
                        element.find_contiguous_start().filter(|_| offset == 0 && length >= element.size)
                    {
                        let (count, first) = (length / element.size, origin.wrapping_add(start));
                        visit(
                            element,
                            0,
                            Runs { count: count as usize, stride, ..Runs::create_single(first, element.size) },
                        );
                        (index, length) = (index + count, length % element.size);
                    } else {
                        length -= element.visit_part(origin, offset, length, visit);
                        (index, offset) = (index + 1, 0);
                    }
                }
            }
            Some(Node::Sequence(parts)) => Self::visit_sequence(parts, origin, offset, length, visit),
        }
    }

    fn visit_sequence(
        mut parts: &[(u64, Self)],
        mut origin: i64,
        mut offset: u64,
        mut length: u64,
        visit: &mut impl FnMut(&Self, u64, Runs),
    ) {
        // The origin and the remaining parts of each enclosing sequence.
        let mut enclosing = SmallVec::<[_; 4]>::new();
        while length > 0 {
            if offset > 0 {
                parts = &parts[parts.partition_point(|(start, _)| *start <= offset) - 1..];
                offset -= parts[0].0;
            }
            let Some((_, part)) = parts.split_off_first() else {
                (origin, parts) = enclosing.pop().expect("the range is within the packed size");
                continue;
            };
            if let Some(Node::Sequence(inner_parts)) = part.node.as_deref() {
                enclosing.push((origin, parts));
                (origin, parts) = (origin.wrapping_add(part.displacement), inner_parts);
            } else {
                length -= part.visit_part(origin, std::mem::take(&mut offset), length, visit);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Generates a shape together with the displacement of each of its packed bytes.
    fn generate_shape() -> impl Strategy<Value = (Shape, Vec<i64>)> {
        let leaf = (0..6u64).prop_map(|size| (Shape::create_contiguous(size), (0..size as i64).collect::<Vec<_>>()));
        leaf.prop_recursive(4, 24, 4, |inner| {
            let repeated = (inner.clone(), 0..4i64, -8..9i64).prop_map(|((shape, bytes), count, stride)| {
                let copies = (0..count).flat_map(|index| bytes.iter().map(move |byte| byte + index * stride));
                (shape.repeat(count as u64, stride), copies.collect())
            });
            let sequence = prop::collection::vec((inner, -6..7i64), 0..4).prop_map(|parts| {
                let bytes = parts.iter().flat_map(|((_, bytes), shift)| bytes.iter().map(move |byte| byte + shift));
                let mut builder = SequenceBuilder::default();
                parts.iter().for_each(|((shape, _), shift)| builder.append_part(shape.clone().shift(*shift)));
                (builder.build_shape(), bytes.collect())
            });
            prop_oneof![repeated, sequence]
        })
    }

    #[test]
    fn logicals_are_converted_wherever_the_range_is_split() {
        let packed = [-1, 0, 1, -2].map(i32::to_ne_bytes).concat();
        for (true_value, split) in [1, -1].into_iter().flat_map(|value| (0..16).map(move |split| (value, split))) {
            let (shape, mut memory) = (Shape::create_logical(4, true_value).repeat(4, 4), [7; 16]);
            for (offset, part) in [(split, &packed[split..]), (0, &packed[..split])] {
                shape.visit_stores(offset as u64, part, true, &mut |runs, bytes| {
                    memory[runs.start as usize..][..bytes.len()].copy_from_slice(bytes);
                });
            }
            assert_eq!(memory[..], [true_value, 0, true_value, 0].map(|value| i32::from(value).to_ne_bytes()).concat());
        }
    }

    #[test]
    fn deeply_nested_sequences_are_visited_and_dropped_without_recursion() {
        const LEVEL_COUNT: i64 = 200_000;
        let shape = (1..LEVEL_COUNT).fold(Shape::create_contiguous(1), |inner, level| {
            let mut builder = SequenceBuilder::default();
            builder.append_part(inner);
            builder.append_part(Shape::create_contiguous(1).shift(2 * level));
            builder.build_shape()
        });
        let mut starts = Vec::new();
        shape.visit_runs(1, shape.get_size() - 1, &mut |runs| starts.push(runs.start));
        assert!(starts.into_iter().eq((1..LEVEL_COUNT).map(|level| 2 * level)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]
        #[test]
        fn runs_of_any_range_match_the_byte_map((shape, bytes) in generate_shape(), first: usize, second: usize) {
            prop_assert_eq!(shape.get_size(), bytes.len() as u64);
            let offset = first % (bytes.len() + 1);
            let length = second % (bytes.len() - offset + 1);
            let mut visited = Vec::new();
            shape.visit_runs(offset as u64, length as u64, &mut |runs| {
                let starts = (0..runs.count as i64).map(|index| runs.start + index * runs.stride);
                visited.extend(starts.flat_map(|start| start..start + runs.length as i64));
            });
            prop_assert_eq!(visited, &bytes[offset..offset + length]);
        }
    }
}
