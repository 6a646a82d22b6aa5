//! Identifies the native library by its symbols and its version. Vendors rename the file, so its name means nothing.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::fmt;

use super::library::call_address;
use super::shared_object::{Object, find_definition_of_caller, find_next_definition, find_next_global_symbol};

/// A binary interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    OpenMpi,
    /// Also that of Intel MPI, MVAPICH and Cray MPICH.
    Mpich,
    /// That of MPI 5.0.
    Standard,
}

impl Family {
    #[inline(always)]
    pub fn select_value<T>(self, open_mpi: T, mpich: T, standard: T) -> T {
        match self {
            Self::OpenMpi => open_mpi,
            Self::Mpich => mpich,
            Self::Standard => standard,
        }
    }
}

/// Every MPI library defines this function, which may be called before `MPI_Init`. Farlink does not export it.
pub(super) const VERSION_FUNCTION: &CStr = c"PMPI_Get_version";
/// The first version with non-blocking collectives and matched probes.
const MIN_MPI_VERSION: i32 = 3;
/// The major version of the standard ABI that `Family::Standard` describes.
const STANDARD_ABI_VERSION: i32 = 1;

pub struct Library {
    pub object: Object,
    pub family: Family,
}

pub enum Refusal {
    NotLoaded,
    Unsupported(Object, String),
}

/// Calls a function that stores a major and a minor version, if the library has it.
fn find_version(object: Object, function: &CStr) -> Option<[i32; 2]> {
    let mut version = [0; 2];
    // SAFETY: the function takes two pointers to `int`.
    let code =
        unsafe { call_address(object.find_symbol(function)?, &version.each_mut().map(|part| &raw mut *part as usize)) };
    (code == 0).then_some(version)
}

/// Returns the start of the library's description of itself, such as "Open MPI v4.1.4", and its path.
fn describe_object(object: Object) -> String {
    // MPI_MAX_LIBRARY_VERSION_STRING is at most 8192.
    let (mut text, mut length) = (vec![0u8; 8193], 0);
    if let Some(function) = object.find_symbol(c"PMPI_Get_library_version") {
        // SAFETY: the function takes a buffer of that size and a pointer to `int`.
        unsafe { call_address(function, &[text.as_mut_ptr() as usize, &raw mut length as usize]) };
    }
    let text = String::from_utf8_lossy(&text);
    let words =
        text.split(['\0', '\n', ',']).take(1).flat_map(str::split_whitespace).filter(|word| *word != "Version:");
    let name = words.collect::<Vec<_>>().join(" ");
    format!("{} ({})", if name.is_empty() { "the MPI library" } else { &name }, object.get_path())
}

pub fn identify_library() -> Result<Library, Refusal> {
    // The process may have loaded several libraries privately.
    let searches = [find_next_global_symbol, find_definition_of_caller, find_next_definition];
    let address = searches.iter().find_map(|search| search(VERSION_FUNCTION));
    let object = address.and_then(Object::find_containing).ok_or(Refusal::NotLoaded)?;
    let refuse_library = |cause: String| Err(Refusal::Unsupported(object, cause));
    let [major, minor] = find_version(object, VERSION_FUNCTION).unwrap_or_default();
    if major < MIN_MPI_VERSION {
        return refuse_library(format!("it implements MPI {major}.{minor}, but Farlink needs {MIN_MPI_VERSION}.0"));
    }
    // A library that has the function but not the standard ABI reports -1. The other two symbols are the definitions of
    // `MPI_COMM_WORLD` and `MPI_DUP_FN` in the headers of their ABIs.
    let family = match find_version(object, c"PMPI_Abi_get_version") {
        Some([STANDARD_ABI_VERSION, _]) => Family::Standard,
        Some([major @ 0..=i32::MAX, minor]) => {
            return refuse_library(format!(
                "it has version {major}.{minor} of the standard ABI, not {STANDARD_ABI_VERSION}"
            ));
        }
        _ if object.find_symbol(c"ompi_mpi_comm_world").is_some() => Family::OpenMpi,
        _ if object.find_symbol(c"MPIR_Dup_fn").is_some() => Family::Mpich,
        _ => return refuse_library("its ABI is not that of Open MPI, MPICH or the MPI 5 standard".into()),
    };
    Ok(Library { object, family })
}

impl fmt::Display for Library {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let family = self.family.select_value("Open MPI", "MPICH", "standard");
        write!(formatter, "{}, with the {family} ABI", describe_object(self.object))
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::NotLoaded => {
                write!(formatter, "the program has loaded no shared library that defines {VERSION_FUNCTION:?}")
            }
            Self::Unsupported(object, cause) => {
                write!(formatter, "{} is not supported: {cause}", describe_object(*object))
            }
        }
    }
}

/// Serves `farlink check --program`. Stores a C string that describes the loaded MPI library or its refusal, and returns
/// 0 if it is supported, 1 if it is not, and 2 if none is loaded.
///
/// # Safety
///
/// `buffer` must be writable for `capacity` bytes, which must not be 0.
#[unsafe(no_mangle)]
unsafe extern "C" fn farlink_describe_library(buffer: *mut u8, capacity: usize) -> i32 {
    let (code, mut text) = match identify_library() {
        Ok(library) => (0, library.to_string()),
        Err(refusal) => (if matches!(refusal, Refusal::NotLoaded) { 2 } else { 1 }, refusal.to_string()),
    };
    text.truncate(text.floor_char_boundary(capacity - 1));
    text.push('\0');
    // SAFETY: guaranteed by the caller.
    unsafe { buffer.copy_from_nonoverlapping(text.as_ptr(), text.len()) };
    code
}
