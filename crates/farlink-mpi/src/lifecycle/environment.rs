//! The native library's description of the program's environment.

use std::ffi::{CStr, CString};

use crate::abi::error::Result;
use crate::abi::native::declare_functions;
use crate::abi::{Address, Info};
use crate::state::session::find_session;

declare_functions! {
    fn read_processor_name = Get_processor_name(name: Address) -> (length: i32);
    fn read_info_value = Info_get(info: Info, key: Address, capacity: i32, value: Address) -> (flag: i32);
    fn write_info_value = Info_set(info: Info, key: Address, value: Address);
}

/// The longest value that fits `MPI_MAX_INFO_VAL` in every ABI.
const MAX_VALUE_LENGTH: usize = 255;

pub fn get_native_name() -> Result<Vec<u8>> {
    // MPI_MAX_PROCESSOR_NAME is 128 or 256.
    let mut name = vec![0u8; 1024];
    let length = read_processor_name(Address::from_mutable(&mut name[..]))?;
    name.truncate(length as usize);
    Ok(name)
}

/// Replaces the value of `key`, if `info` has one.
pub fn update_info_value(info: Info, key: &CStr, update: impl FnOnce(&str) -> String) -> Result<()> {
    let (key, mut value) = (Address::from_reference(key), [0u8; MAX_VALUE_LENGTH + 1]);
    if read_info_value(info, key, MAX_VALUE_LENGTH as i32, Address::from_mutable(&mut value[..]))? == 0 {
        return Ok(());
    }
    let value = CStr::from_bytes_until_nul(&value).unwrap_or_default().to_string_lossy();
    let value = CString::new(update(&value)).expect("the new value has no NUL");
    write_info_value(info, key, Address::from_reference(value.as_c_str()))
}

/// Gives `MPI_INFO_ENV`, or a copy of it, the job's process count.
pub fn correct_process_count(info: Info) -> Result<()> {
    let Some(session) = find_session() else { return Ok(()) };
    let count = session.endpoint.get_job().get_world_size();
    [c"maxprocs", c"soft"].into_iter().try_for_each(|key| update_info_value(info, key, |_| count.to_string()))
}
