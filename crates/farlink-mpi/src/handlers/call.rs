//! One call of an exported function: decoding its arguments, forwarding it, and reporting its error.
#![allow(unsafe_code)]

use std::cell::Cell;

use farlink_runtime::calls::Function;

use crate::abi::error::{Error, Result, check_code};
use crate::abi::{
    Address, Comm, Count, Counts, Datatype, ErrorClass, ErrorHandler, GroupHandle, Info, Message, Op, Request, Slot,
    Statuses, Value, get_abi,
};
use crate::failure::{abort, call_activity, error_handler};
use crate::loader::Symbol;
use crate::objects::communicator::{AnyCommunicator, Spanning, find_communicator};
use crate::objects::group;
use crate::transfer::progress;
use farlink_runtime::deferral::{allow_signals, defer_signals};

/// An exported function.
pub struct Export {
    pub function: Function,
    pub native: Symbol,
    /// Whether it acts on requests or a message, and has no communicator argument.
    pub takes_request: bool,
}

/// The call that a handler serves.
pub struct Call<'a> {
    /// The function's name, such as `MPI_Send`.
    pub name: &'static str,
    export: &'static Export,
    /// Whether the call concerns a communicator that spans sites, and so counts in the function's totals.
    is_spanning: Cell<bool>,
    /// Whether this is the large-count (`_c`) variant.
    is_large: bool,
    words: &'a [usize],
    /// The communicator whose error handler applies, if the call has one.
    error_target: Cell<Option<Comm>>,
}

impl<'a> Call<'a> {
    /// # Safety
    ///
    /// `words` must be valid arguments of `export`, as the MPI standard defines them.
    #[inline(always)]
    pub unsafe fn new(export: &'static Export, is_large: bool, words: &'a [usize]) -> Self {
        let (name, is_spanning) = (export.function.name, Cell::new(export.takes_request));
        Self { name, export, is_spanning, is_large, words, error_target: Cell::new(None) }
    }

    /// Runs `handler`, and returns the call's error code.
    #[inline(always)]
    pub fn run_handler(&self, handler: impl FnOnce(&Self) -> Result<()>) -> i32 {
        defer_signals(
            #[inline(always)]
            || {
                let result = handler(self);
                call_activity::count_call(self.is_spanning.get().then_some(&self.export.function));
                result.map_or_else(|error| self.report_error(error), |()| 0)
            },
        )
    }

    /// Invokes the error handler unless that has happened, and returns the error code.
    #[cold]
    pub fn report_error(&self, error: Error) -> i32 {
        error_handler::raise_error(self.name, self.error_target.get(), error)
    }

    /// Returns the code of `error`, for the error field of a status.
    pub fn get_error_code(&self, error: &Error) -> i32 {
        error_handler::get_error_code(self.name, error)
    }

    pub fn set_error_target(&self, comm: Comm) {
        self.error_target.set(Some(comm));
    }

    /// # Safety
    ///
    /// `T` must correspond to the C type of the argument at `index`.
    #[inline(always)]
    pub unsafe fn decode_argument<T: Argument<'a>>(&self, index: usize) -> Option<T> {
        // SAFETY: guaranteed by the caller and by the caller of `new`.
        unsafe { T::decode(self.words[index], self) }
    }

    /// Calls the native function with the original arguments.
    #[inline(always)]
    pub fn forward_natively(&self) -> Result<()> {
        progress::record_native_use();
        self.is_spanning.set(self.is_spanning.get() && !self.export.takes_request);
        // SAFETY: guaranteed by the caller of `new`.
        match allow_signals(|| unsafe { self.export.native.call_function(self.words) }) {
            Some(code) => check_code(code),
            None => Err(Error::new(ErrorClass::Unsupported, "the native MPI library does not have this function")),
        }
    }

    /// # Safety
    ///
    /// The arguments at `indexes` must be communicators.
    pub unsafe fn refuse_comm(&self, indexes: &[usize]) -> Result<()> {
        // SAFETY: guaranteed by the caller.
        let is_spanning = indexes.iter().any(|index| unsafe { self.decode_argument::<Spanning>(*index) }.is_some());
        self.refuse_if(is_spanning, "a communicator that spans sites")
    }

    /// The other end of a connection waits in a native call that nothing can interrupt, so this refusal is always fatal.
    ///
    /// # Safety
    ///
    /// The arguments at `indexes` must be communicators.
    pub unsafe fn refuse_connection(&self, indexes: &[usize]) -> Result<()> {
        // SAFETY: guaranteed by the caller.
        match unsafe { self.refuse_comm(indexes) } {
            Err(error @ Error::Invalid { .. }) => abort::abort_with_error(self.name, &error),
            result => result,
        }
    }

    /// # Safety
    ///
    /// The arguments at `indexes` must be groups.
    pub unsafe fn refuse_group(&self, indexes: &[usize]) -> Result<()> {
        // SAFETY: guaranteed by the caller.
        let mut handles = indexes.iter().filter_map(|index| unsafe { self.decode_argument::<GroupHandle>(*index) });
        self.refuse_if(handles.any(group::has_remote_member), "a group with members at another site")
    }

    fn refuse_if(&self, is_refused: bool, object: &str) -> Result<()> {
        if is_refused {
            Err(Error::new(ErrorClass::Unsupported, format!("not supported on {object}")))
        } else {
            self.forward_natively()
        }
    }
}

#[inline(always)]
pub fn decode_count(word: usize, is_large: bool) -> i64 {
    if is_large { word as i64 } else { (word as i32).into() }
}

/// A parameter type of a handler.
pub trait Argument<'a>: Sized {
    /// Returns `None` if the native library is to serve the call instead.
    ///
    /// # Safety
    ///
    /// `word` must be a valid argument of the corresponding C type, for the duration of the call.
    unsafe fn decode(word: usize, call: &Call<'a>) -> Option<Self>;
}

macro_rules! define_arguments {
    ($($type:ty = |$word:ident, $call:pat_param| $value:expr;)*) => {$(
        impl<'a> Argument<'a> for $type {
            #[inline(always)]
            #[allow(unused_unsafe)]
            unsafe fn decode($word: usize, $call: &Call<'a>) -> Option<Self> {
                // SAFETY: the caller guarantees that pointers are valid for the call.
                Some(unsafe { $value })
            }
        }
    )*};
}

define_arguments! {
    i32 = |word, _| word as i32;
    Address = |word, _| Address::from_word(word);
    Comm = |word, _| Comm::from_word(word);
    Datatype = |word, _| Datatype::from_word(word);
    ErrorHandler = |word, _| ErrorHandler::from_word(word);
    GroupHandle = |word, _| GroupHandle::from_word(word);
    Info = |word, _| Info::from_word(word);
    Message = |word, _| Message::from_word(word);
    Op = |word, _| Op::from_word(word);
    Request = |word, _| Request::from_word(word);
    Count = |word, call| Count(decode_count(word, call.is_large));
    Counts<'a> = |word, call| if call.is_large { Counts::Large(Slot::new(word)) } else { Counts::Small(Slot::new(word)) };
    Statuses<'a> = |word, _| Statuses::from_word(word);
    Spanning = |word, call| AnyCommunicator::decode(word, call)?.spanning?;
    AnyCommunicator = |word, call| {
        let handle = Comm::decode(word, call)?;
        if call.error_target.get().is_none() && handle != get_abi().comm_null {
            call.set_error_target(handle);
        }
        let spanning = find_communicator(handle);
        call.is_spanning.set(call.is_spanning.get() || spanning.is_some());
        AnyCommunicator { handle, spanning }
    };
}

impl<'a, T: Value> Argument<'a> for Slot<'a, T> {
    #[inline(always)]
    unsafe fn decode(word: usize, _call: &Call<'a>) -> Option<Self> {
        // SAFETY: guaranteed by the caller.
        Some(unsafe { Slot::new(word) })
    }
}
