//! Copies equally spaced runs of bytes. A call of `memcpy` for each run would cost more than a short run's copy.
#![allow(unsafe_code)]

/// One side of a copy: the first run, and the distance between the starts of two runs.
pub type Side = (*mut u8, isize);

/// Copies `count` runs of `length` bytes, in ascending order of their indexes.
///
/// # Safety
///
/// Each run of `source` must be readable, each of `destination` writable, and no run of one may overlap one of the other.
#[inline]
pub unsafe fn copy_runs(source: Side, destination: Side, length: usize, count: usize) {
    /// Copies each run as its first and its last `N` bytes, so `length` must be in `N..=2 * N`.
    unsafe fn copy_ends<const N: usize>(source: Side, destination: Side, length: usize, count: usize) {
        visit_pairs(source, destination, count, |from, to| {
            // SAFETY: both ranges are part of the run.
            unsafe {
                from.copy_to_nonoverlapping(to, N);
                if length > N {
                    from.add(length - N).copy_to_nonoverlapping(to.add(length - N), N);
                }
            }
        });
    }
    // SAFETY: guaranteed by the caller.
    unsafe {
        match length {
            4..8 => copy_ends::<4>(source, destination, length, count),
            8..16 => copy_ends::<8>(source, destination, length, count),
            16..32 => copy_ends::<16>(source, destination, length, count),
            32..=64 => copy_ends::<32>(source, destination, length, count),
            _ => visit_pairs(source, destination, count, |from, to| from.copy_to_nonoverlapping(to, length)),
        }
    }
}

#[inline(always)]
fn visit_pairs(source: Side, destination: Side, count: usize, visit: impl Fn(*mut u8, *mut u8)) {
    let locate_run = |(first, stride): Side, index: isize| first.wrapping_offset(index.wrapping_mul(stride));
    (0..count as isize).for_each(|index| visit(locate_run(source, index), locate_run(destination, index)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_every_length_are_copied_and_gaps_are_not() {
        for (length, gap, is_reversed) in
            (1..80).flat_map(|length| [(length, 0, false), (length, 3, false), (length, 5, true)])
        {
            let (mut packed, stride) = (Vec::from_iter(1..=3 * length as u8), length + gap);
            let (mut actual, mut expected) = (vec![0; 3 * stride], vec![0; 3 * stride]);
            for (index, run) in packed.chunks(length).enumerate() {
                expected[if is_reversed { 2 - index } else { index } * stride..][..length].copy_from_slice(run);
            }
            let destination = match is_reversed {
                true => (actual.as_mut_ptr().wrapping_add(2 * stride), -(stride as isize)),
                false => (actual.as_mut_ptr(), stride as isize),
            };
            // SAFETY: each vector holds its three runs.
            unsafe { copy_runs((packed.as_mut_ptr(), length as isize), destination, length, 3) };
            assert_eq!(actual, expected, "length {length}, gap {gap}");
        }
    }
}
