//! Payloads from raw model output.
//!
//! The payloads of a plan form one sequence of values, which is covered with tiles. A tile is one field at the step of
//! the exchange, multiplied by a scale factor that no other tile has and that stays the same in every exchange. A
//! codec therefore finds neither a repeated tile nor a repeated step.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use memmap2::Mmap;

use super::payload::WEYL_INCREMENT;
use super::{VALUE_BYTES, WorkloadError};

/// The files that a directory entry stands for, in site order, with their dimensions.
const DEFAULT_FILES: [(&str, &str); 2] = [("ocean_1800s.f64", "3x144x180"), ("atmosphere_600s.f64", "6x96x192")];

#[derive(Debug)]
struct Dimensions {
    step_bytes: u64,
    values_per_field: u64,
    /// The selected fields, or `None` for all.
    field_indexes: Option<Vec<u64>>,
    field_count: u64,
}

impl Dimensions {
    /// Parses `FIELDSxROWSxCOLUMNS` and an optional list of field indexes.
    fn parse(sizes: &str, indexes: Option<&str>) -> Option<Self> {
        let parse_list =
            |text: &str, separator| text.split(separator).map(|item| item.parse().ok()).collect::<Option<Vec<u64>>>();
        let [field_count, row_count, column_count] = parse_list(sizes, 'x')?[..] else { return None };
        let values_per_field = row_count.checked_mul(column_count)?;
        let step_bytes = values_per_field.checked_mul(field_count)?.checked_mul(VALUE_BYTES)?;
        let field_indexes = match indexes {
            Some(text) => Some(parse_list(text, ',')?),
            None => None,
        };
        let is_valid = step_bytes > 0 && field_indexes.iter().flatten().all(|&index| index < field_count);
        is_valid.then_some(Self { step_bytes, values_per_field, field_indexes, field_count })
    }

    fn get_field_of_tile(&self, tile_index: u64) -> u64 {
        match &self.field_indexes {
            Some(indexes) => indexes[(tile_index % indexes.len() as u64) as usize],
            None => tile_index % self.field_count,
        }
    }
}

/// Splits `FILE:SIZES[:INDEXES]` from the right, so that `FILE` may contain colons.
fn parse_description(entry: &str) -> Option<(&str, Dimensions)> {
    let (rest, last) = entry.rsplit_once(':')?;
    if let Some(dimensions) = Dimensions::parse(last, None) {
        return Some((rest, dimensions));
    }
    let (path, sizes) = rest.rsplit_once(':')?;
    Some((path, Dimensions::parse(sizes, Some(last))?))
}

/// Maps a file, so that hundreds of ranks on one machine share one copy.
#[allow(unsafe_code)]
fn map_file(path: &Path) -> std::io::Result<Mmap> {
    let file = File::open(path)?;
    // SAFETY: the mapping is read-only, and benchmark input is not modified during a run.
    unsafe { Mmap::map(&file) }
}

/// A raw little-endian `f64` array `[step][field][row][column]`.
#[derive(Debug)]
pub(super) struct FieldFile {
    path: PathBuf,
    contents: Mmap,
    dimensions: Dimensions,
}

impl FieldFile {
    /// Opens the files of one entry of `Workload::fields`.
    pub(super) fn open_entry(entry: &str, exchanges: u32) -> Result<Vec<Self>, WorkloadError> {
        let create_error = || WorkloadError::InvalidFieldDescription(entry.to_owned());
        let directory = Path::new(entry);
        if DEFAULT_FILES.iter().all(|(name, _)| directory.join(name).is_file()) {
            let open_default = |&(name, sizes)| {
                Self::open_file(
                    directory.join(name),
                    Dimensions::parse(sizes, None).ok_or_else(create_error)?,
                    exchanges,
                )
            };
            return DEFAULT_FILES.iter().map(open_default).collect();
        }
        let (path, dimensions) = parse_description(entry).ok_or_else(create_error)?;
        Ok(vec![Self::open_file(path.into(), dimensions, exchanges)?])
    }

    fn open_file(path: PathBuf, dimensions: Dimensions, exchanges: u32) -> Result<Self, WorkloadError> {
        let contents = match map_file(&path) {
            Ok(contents) => contents,
            Err(error) => return Err(WorkloadError::UnreadableFieldFile { path, error }),
        };
        let (file_bytes, step_bytes) = (contents.len() as u64, dimensions.step_bytes);
        if !file_bytes.is_multiple_of(step_bytes) {
            return Err(WorkloadError::FieldSizeMismatch { path, file_bytes, step_bytes });
        }
        let step_count = file_bytes / step_bytes;
        if step_count < u64::from(exchanges) {
            return Err(WorkloadError::TooFewSteps { path, step_count, exchanges });
        }
        Ok(Self { path, contents, dimensions })
    }

    /// Writes the sizes, the field of each tile of one period, and the absolute path.
    pub(super) fn write_description(&self, output: &mut impl Write) -> std::io::Result<()> {
        let Dimensions { step_bytes, values_per_field, ref field_indexes, field_count } = self.dimensions;
        let period = field_indexes.as_ref().map_or(field_count, |indexes| indexes.len() as u64);
        write!(output, "field_file {step_bytes} {values_per_field} {period} ")?;
        for tile_index in 0..period {
            write!(output, "{} ", self.dimensions.get_field_of_tile(tile_index))?;
        }
        output.write_all(std::path::absolute(&self.path)?.as_os_str().as_encoded_bytes())?;
        writeln!(output)
    }

    /// Writes the values from `first_index` of the tiled sequence at `step`.
    pub(super) fn fill_tiles(&self, key: u64, step: u32, mut first_index: u64, mut values: &mut [u64]) {
        let Dimensions { step_bytes, values_per_field, .. } = self.dimensions;
        while !values.is_empty() {
            let (tile_index, index_in_tile) = (first_index / values_per_field, first_index % values_per_field);
            let index_in_step = self.dimensions.get_field_of_tile(tile_index) * values_per_field + index_in_tile;
            let source = &self.contents[(u64::from(step) * step_bytes + index_in_step * VALUE_BYTES) as usize..];
            // The mantissas form a Weyl sequence, so the factors, all in [1, 2), are distinct and well separated.
            let mantissa = key.wrapping_add(tile_index.wrapping_mul(WEYL_INCREMENT)) >> 12;
            let scale = f64::from_bits(1.0_f64.to_bits() | mantissa);
            let value_count = values.len().min((values_per_field - index_in_tile) as usize);
            let (tile_values, remaining_values) = values.split_at_mut(value_count);
            for (value, bytes) in tile_values.iter_mut().zip(source.as_chunks().0) {
                let original = f64::from_le_bytes(*bytes);
                // The payload of a NaN product depends on the platform, so fill values are copied.
                *value = if original.is_nan() { original } else { original * scale }.to_bits();
            }
            first_index += value_count as u64;
            values = remaining_values;
        }
    }
}
