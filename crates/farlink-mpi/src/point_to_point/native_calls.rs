//! The native non-blocking sends and receives, for calls that also use the wide area.

use super::Data;
use crate::abi::{Address, Comm, Datatype, Request};
use crate::error::Result;
use crate::native::declare_functions;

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
    send_ready = Irsend,
    receive = Irecv,
    send_large_standard = Isend_c,
    send_large_buffered = Ibsend_c,
    send_large_synchronous = Issend_c,
    send_large_ready = Irsend_c,
    receive_large = Irecv_c,
}

/// Only the large-count functions can pass such a count, so the native library has them.
fn is_large(data: Data) -> bool {
    i32::try_from(data.count).is_err()
}

pub fn start_send(mode: usize, data: Data, rank: i32, tag: i32, comm: Comm) -> Result<Request> {
    let functions = if is_large(data) {
        [send_large_standard, send_large_buffered, send_large_synchronous, send_large_ready]
    } else {
        [send_standard, send_buffered, send_synchronous, send_ready]
    };
    functions[mode](data.address, data.count, data.datatype, rank, tag, comm)
}

pub fn start_receive(data: Data, rank: i32, tag: i32, comm: Comm) -> Result<Request> {
    (if is_large(data) { receive_large } else { receive })(data.address, data.count, data.datatype, rank, tag, comm)
}
