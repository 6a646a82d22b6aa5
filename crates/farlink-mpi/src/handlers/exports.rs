//! The exported symbols, generated from `functions.txt`.
//!
//! Every argument of an MPI function is an integer or a pointer, and occupies one machine word in the 64-bit calling
//! conventions. One signature therefore serves every ABI.
#![allow(unsafe_code, non_snake_case, non_upper_case_globals, clippy::undocumented_unsafe_blocks)]

use farlink_runtime::calls::{Function, MAX_FUNCTION_COUNT};

use super::call::{Call, Export};
use super::collective::{distribution, neighborhood, operator, reduction};
use super::communicator::{self, attribute, constructors, intercommunicator};
use super::fortran::{Binding, NativeBinding, Parameter};
use super::point_to_point::{self, probe};
use super::request::{self, completion};
use super::topology::{self, cartesian, graph};
use super::{datatype, environment, error_handler, fortran_wait, group, lifecycle, shortcut};
use crate::failure::{call_activity, checkpoint_deadline};
use crate::loader::{Symbol, ToolHook, call_address};
use crate::transfer::point_to_point::{BUFFERED, READY, STANDARD, SYNCHRONOUS};

/// Decodes an argument as the handler's parameter type. If the argument is none of Farlink's, forwards the call.
macro_rules! decode {
    ($call:ident, $index:literal) => {
        match $call.decode_argument($index) {
            Some(argument) => argument,
            None => return $call.forward_natively(),
        }
    };
}

include!(concat!(env!("OUT_DIR"), "/exports.rs"));
