//! Distinguishes two builds of a library, without reading its file.
#![allow(unsafe_code)]

use super::image::{Image, visit_images};

/// Returns a checksum of the segment sizes and the notes of `library`. The notes have its build id, if it has one.
pub(super) fn compute_build_checksum(library: Image) -> u32 {
    let mut checksum = 0u32;
    let mut add_bytes = |bytes: &[u8]| {
        checksum = bytes.iter().fold(checksum, |sum, byte| sum.wrapping_mul(257) ^ u32::from(*byte));
    };
    visit_images(&mut |image, headers| {
        let headers = if image.get_load_offset() == library.get_load_offset() { headers } else { &[] };
        let segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        segments.clone().for_each(|segment| add_bytes(&segment.p_memsz.to_le_bytes()));
        for note in headers.iter().filter(|header| header.p_type == libc::PT_NOTE) {
            let is_readable = segments.clone().any(|segment| {
                segment.p_flags & libc::PF_R != 0
                    && segment.p_vaddr <= note.p_vaddr
                    && note.p_vaddr + note.p_memsz <= segment.p_vaddr + segment.p_memsz
            });
            if is_readable {
                let start = image.get_load_offset().wrapping_add(note.p_vaddr as usize) as *const u8;
                // SAFETY: the note is within a readable segment, which stays mapped during the visit.
                add_bytes(unsafe { std::slice::from_raw_parts(start, note.p_memsz as usize) });
            }
        }
    });
    checksum
}
