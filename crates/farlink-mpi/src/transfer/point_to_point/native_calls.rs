//! The native non-blocking sends and receives, for calls that also use the endpoint.

use super::Data;
use crate::abi::error::Result;
use crate::abi::native::declare_functions;
use crate::abi::{Address, Comm, Datatype, Request, Status, get_abi};
use crate::transfer::progress::record_native_use;

macro_rules! declare_transfers {
    ($($name:ident = $native:ident,)*) => {
        declare_functions! {$(
            fn $name = $native(address: Address, count: i64, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
        )*}
    };
}

declare_transfers! {
    send_standard = Isend,
    send_buffered = Ibsend,
    send_synchronous = Issend,
    receive = Irecv,
    send_large_standard = Isend_c,
    send_large_buffered = Ibsend_c,
    send_large_synchronous = Issend_c,
    receive_large = Irecv_c,
}

declare_functions! {
    fn wait_for_message = Recv(address: Address, count: i64, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (status: Status);
    fn wait_for_large_message = Recv_c(address: Address, count: i64, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (status: Status);
}

/// Only the large-count functions can pass such a count, so the native library has them.
fn is_large(data: Data) -> bool {
    i32::try_from(data.count).is_err()
}

pub fn start_send(mode: usize, data: Data, rank: i32, tag: i32, comm: Comm) -> Result<Request> {
    record_native_use();
    let functions = if is_large(data) {
        [send_large_standard, send_large_buffered, send_large_synchronous, send_large_standard]
    } else {
        [send_standard, send_buffered, send_synchronous, send_standard]
    };
    functions[mode](data.address, data.count, data.datatype, rank, tag, comm)
}

/// Has the native library check the buffer arguments of a receive.
pub fn check_receive(data: Data, comm: Comm) -> Result<()> {
    let receive = if is_large(data) { wait_for_large_message } else { wait_for_message };
    receive(data.address, data.count, data.datatype, get_abi().proc_null, 0, comm).map(drop)
}

pub fn start_receive(data: Data, rank: i32, tag: i32, comm: Comm) -> Result<Request> {
    record_native_use();
    (if is_large(data) { receive_large } else { receive })(data.address, data.count, data.datatype, rank, tag, comm)
}
