//! The memory layout of a datatype, as a tree that maps any range of packed bytes to runs of memory.

use std::sync::Arc;

/// The bytes that a datatype selects, in packing order. Displacements are relative to the buffer address.
#[derive(Clone, Debug)]
pub struct Shape {
    displacement: i64,
    /// The packed size in bytes.
    size: u64,
    kind: Kind,
}

#[derive(Clone, Debug)]
enum Kind {
    Contiguous,
    /// `element`, repeated every `stride` bytes until `size` is reached.
    Strided {
        stride: i64,
        element: Arc<Shape>,
    },
    /// Nonempty parts, each with its packed offset.
    Sequence(Arc<[(u64, Shape)]>),
}

impl Shape {
    pub fn create_contiguous(size: u64) -> Self {
        Self { displacement: 0, size, kind: Kind::Contiguous }
    }

    /// Returns the concatenation of `parts`.
    pub fn create_sequence(parts: impl IntoIterator<Item = Shape>) -> Self {
        let mut merged: Vec<(u64, Shape)> = Vec::new();
        let mut size = 0;
        for part in parts.into_iter().filter(|part| part.size > 0) {
            let offset = size;
            size += part.size;
            match (merged.last_mut(), part.find_contiguous_start()) {
                (Some((_, last)), Some(start))
                    if last.find_contiguous_start() == Some(start.wrapping_sub(last.size as i64)) =>
                {
                    last.size += part.size
                }
                _ => merged.push((offset, part)),
            }
        }
        match merged.len() {
            0 => Self::create_contiguous(0),
            1 => merged.swap_remove(0).1,
            _ => Self { displacement: 0, size, kind: Kind::Sequence(merged.into()) },
        }
    }

    /// Returns `count` copies of this shape, `stride` bytes apart.
    pub fn repeat(&self, count: u64, stride: i64) -> Self {
        let size = self.size.saturating_mul(count);
        match self.kind {
            _ if size == 0 => Self::create_contiguous(0),
            _ if count == 1 => self.clone(),
            Kind::Contiguous if stride == self.size as i64 => Self { size, ..self.clone() },
            _ => Self { displacement: 0, size, kind: Kind::Strided { stride, element: Arc::new(self.clone()) } },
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
        matches!(self.kind, Kind::Contiguous).then_some(self.displacement)
    }

    /// Calls `visit` with the displacement and length of each run of the `length` packed bytes from `offset`.
    ///
    /// # Panics
    ///
    /// If the range exceeds the packed size.
    pub fn visit_runs(&self, offset: u64, length: u64, visit: &mut impl FnMut(i64, usize)) {
        assert!(offset + length <= self.size, "{length} bytes from {offset} exceed the packed size {}", self.size);
        if length > 0 {
            self.visit_from(0, offset, length, visit);
        }
    }

    fn visit_from(&self, origin: i64, offset: u64, mut length: u64, visit: &mut impl FnMut(i64, usize)) {
        let origin = origin.wrapping_add(self.displacement);
        let mut visit_part = |part: &Shape, origin: i64, offset: u64| {
            let part_length = length.min(part.size - offset);
            match part.find_contiguous_start() {
                Some(start) => visit(origin.wrapping_add(start).wrapping_add(offset as i64), part_length as usize),
                None => part.visit_from(origin, offset, part_length, visit),
            }
            length -= part_length;
            length > 0
        };
        match &self.kind {
            Kind::Contiguous => visit(origin.wrapping_add(offset as i64), length as usize),
            Kind::Strided { stride, element } => {
                let (mut index, mut offset) = ((offset / element.size) as i64, offset % element.size);
                while visit_part(element, origin.wrapping_add(index.wrapping_mul(*stride)), offset) {
                    (index, offset) = (index + 1, 0);
                }
            }
            Kind::Sequence(parts) => {
                let mut index = parts.partition_point(|(start, _)| *start <= offset) - 1;
                while visit_part(&parts[index].1, origin, offset.saturating_sub(parts[index].0)) {
                    index += 1;
                }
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
                let shapes = parts.iter().map(|((shape, _), shift)| shape.clone().shift(*shift));
                (Shape::create_sequence(shapes), bytes.collect())
            });
            prop_oneof![repeated, sequence]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]
        #[test]
        fn runs_of_any_range_match_the_byte_map((shape, bytes) in generate_shape(), first: usize, second: usize) {
            prop_assert_eq!(shape.get_size(), bytes.len() as u64);
            let offset = first % (bytes.len() + 1);
            let length = second % (bytes.len() - offset + 1);
            let mut visited = Vec::new();
            shape.visit_runs(offset as u64, length as u64, &mut |start, length| visited.extend(start..start + length as i64));
            prop_assert_eq!(visited, &bytes[offset..offset + length]);
        }
    }
}
