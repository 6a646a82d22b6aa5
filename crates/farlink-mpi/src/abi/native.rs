//! Typed calls of the native library's functions.
//!
//! Handles and buffer addresses come from the program or from the native library. Like any MPI binding, this module
//! relies on the program to keep them valid.
#![allow(unsafe_code)]

use super::error::{Error, Result, check_code};
use crate::abi::*;
use crate::loader::{Symbol, find_symbol};
use farlink_runtime::deferral::allow_signals;

/// An argument of a native function.
pub trait Word {
    fn into_word(self) -> usize;
}

macro_rules! define_words {
    ($($type:ty = |$value:ident| $word:expr;)*) => {$(
        impl Word for $type {
            #[inline]
            fn into_word(self) -> usize {
                let $value = self;
                $word as usize
            }
        }
    )*};
}

define_words! {
    i32 = |value| value;
    i64 = |value| value;
    Address = |value| value.to_word();

    AttributeCallback = |value| value;
    CopyCallback = |value| value;
    ErrorCallback = |value| value;
    RequestCallback = |value| value;
}

impl<T: Value> Word for Slot<'_, T> {
    fn into_word(self) -> usize {
        self.get_address()
    }
}

/// `MPI_Comm_copy_attr_function`.
type CopyCallback = extern "C" fn(usize, usize, usize, usize, usize, &mut i32) -> i32;

/// `MPI_Comm_delete_attr_function`, without the arguments, which Farlink ignores.
pub type AttributeCallback = extern "C-unwind" fn() -> i32;

/// `MPI_Comm_errhandler_function`.
pub type ErrorCallback = unsafe extern "C-unwind" fn(*const u8, *const i32);

/// The callbacks of a generalized request.
pub type RequestCallback = extern "C" fn(usize) -> i32;

/// `MPI_COMM_NULL_COPY_FN`.
pub extern "C" fn copy_nothing(_: usize, _: usize, _: usize, _: usize, _: usize, is_copied: &mut i32) -> i32 {
    *is_copied = 0;
    0
}

/// Storage for one value that a native function reads or writes through a pointer.
pub struct Variable<T>([u64; 4], std::marker::PhantomData<T>);

impl<T: Value> Variable<T> {
    #[inline]
    pub fn create_zeroed() -> Self {
        const { assert!(size_of::<T>() <= 32) };
        Self([0; 4], std::marker::PhantomData)
    }

    #[inline]
    pub fn new(value: T) -> Self {
        let mut variable = Self::create_zeroed();
        // SAFETY: the storage is as large as any value.
        unsafe { value.store(variable.0.as_mut_ptr().cast()) };
        variable
    }

    #[inline]
    pub fn get(&self) -> T {
        // SAFETY: the storage is as large as any value, and every bit pattern is valid.
        unsafe { T::load(self.0.as_ptr().cast()) }
    }
}

impl<T: Value> Word for &mut Variable<T> {
    #[inline]
    fn into_word(self) -> usize {
        self.0.as_mut_ptr() as usize
    }
}

/// # Safety
///
/// `words` must be valid arguments of `symbol`.
#[inline]
pub unsafe fn call_symbol(symbol: &Symbol, name: &str, words: &[usize]) -> Result<()> {
    // SAFETY: guaranteed by the caller.
    match allow_signals(|| unsafe { symbol.call_function(words) }) {
        Some(code) => check_code(code),
        None => Err(Error::new(ErrorClass::Unsupported, format!("the native MPI library does not have {name}"))),
    }
}

/// Declares a Rust function for each native one. The types after `->` are its trailing output parameters.
macro_rules! declare_functions {
    ($($visibility:vis fn $name:ident = $native:ident($($parameter:ident: $type:ty),*) $(-> ($($output:ident: $output_type:ty),*))?;)*) => {$(
        #[inline]
        #[allow(unsafe_code, unused_parens, clippy::too_many_arguments, clippy::unused_unit)]
        $visibility fn $name($($parameter: $type),*) -> $crate::abi::error::Result<($($($output_type),*)?)> {
            const NAME: &str = concat!("PMPI_", stringify!($native), "\0");
            static SYMBOL: $crate::loader::Symbol = $crate::loader::Symbol::new(match std::ffi::CStr::from_bytes_with_nul(NAME.as_bytes()) {
                Ok(name) => name,
                Err(_) => panic!("an identifier contains no NUL"),
            });
            $($(let mut $output = $crate::abi::native::Variable::<$output_type>::create_zeroed();)*)?
            let words = [$($crate::abi::native::Word::into_word($parameter),)* $($($crate::abi::native::Word::into_word(&mut $output),)*)?];
            // SAFETY: the declaration repeats the C prototype.
            unsafe { $crate::abi::native::call_symbol(&SYMBOL, &NAME[1..NAME.len() - 1], &words) }?;
            Ok(($($($output.get()),*)?))
        }
    )*};
}

declare_functions! {
    pub fn get_version = Get_version() -> (major: i32, minor: i32);
    pub fn abort_site = Abort(comm: Comm, code: i32);
    pub fn get_thread_level = Query_thread() -> (level: i32);
    pub fn get_parent = Comm_get_parent() -> (parent: Comm);
    pub fn get_comm_size = Comm_size(comm: Comm) -> (size: i32);
    pub fn get_comm_rank = Comm_rank(comm: Comm) -> (rank: i32);
    pub fn get_comm_group = Comm_group(comm: Comm) -> (group: GroupHandle);
    pub fn get_remote_group = Comm_remote_group(comm: Comm) -> (group: GroupHandle);
    pub fn test_inter = Comm_test_inter(comm: Comm) -> (flag: i32);
    pub fn duplicate_comm = Comm_dup(comm: Comm) -> (duplicate: Comm);
    pub fn create_comm = Comm_create_group(comm: Comm, group: GroupHandle, tag: i32) -> (created: Comm);
    pub fn split_comm = Comm_split(comm: Comm, color: i32, key: i32) -> (created: Comm);
    pub fn create_intercomm = Intercomm_create(local: Comm, leader: i32, peer: Comm, remote_leader: i32, tag: i32) -> (created: Comm);
    pub fn free_comm = Comm_free(comm: &mut Variable<Comm>);
    pub fn start_broadcast = Ibcast(buffer: Address, count: i32, datatype: Datatype, root: i32, comm: Comm) -> (request: Request);

    pub fn get_group_size = Group_size(group: GroupHandle) -> (size: i32);
    pub fn include_ranks = Group_incl(group: GroupHandle, count: i32, ranks: &mut Array<i32>) -> (created: GroupHandle);
    pub fn translate_ranks = Group_translate_ranks(from: GroupHandle, count: i32, ranks: &mut Array<i32>, to: GroupHandle, translated: &mut Array<i32>);
    pub fn free_group = Group_free(group: &mut Variable<GroupHandle>);

    pub fn create_key = Comm_create_keyval(copy: CopyCallback, delete: AttributeCallback, key: &mut Variable<i32>, state: Address);
    pub fn set_attribute = Comm_set_attr(comm: Comm, key: i32, value: Address);
    fn get_attribute = Comm_get_attr(comm: Comm, key: i32) -> (value: Address, flag: i32);

    pub fn create_error_handler = Comm_create_errhandler(callback: ErrorCallback) -> (handler: ErrorHandler);
    pub fn get_error_handler = Comm_get_errhandler(comm: Comm) -> (handler: ErrorHandler);
    pub fn set_error_handler = Comm_set_errhandler(comm: Comm, handler: ErrorHandler);
    pub fn free_error_handler = Errhandler_free(handler: &mut Variable<ErrorHandler>);
    pub fn call_error_handler = Comm_call_errhandler(comm: Comm, code: i32);
    pub fn add_error_code = Add_error_code(class: i32) -> (code: i32);
    pub fn get_error_class = Error_class(code: i32) -> (class: i32);

    fn read_error_string = Error_string(code: i32, text: Address) -> (length: i32);
    fn read_library_version = Get_library_version(text: Address) -> (length: i32);

    pub fn probe_message = Iprobe(source: i32, tag: i32, comm: Comm) -> (flag: i32, status: Status);
    pub fn claim_message = Improbe(source: i32, tag: i32, comm: Comm) -> (flag: i32, message: Message, status: Status);
    pub fn exchange_messages = Sendrecv(input: Address, input_count: i32, input_type: Datatype, destination: i32, send_tag: i32, output: Address, output_count: i32, output_type: Datatype, source: i32, receive_tag: i32, comm: Comm) -> (status: Status);
    pub fn receive_claimed = Mrecv(buffer: Address, count: i32, datatype: Datatype, message: &mut Variable<Message>) -> (status: Status);

    pub fn start_request = Start(request: &mut Variable<Request>);
    pub fn cancel_request = Cancel(request: &mut Variable<Request>);
    pub fn free_request = Request_free(request: &mut Variable<Request>);
    pub fn test_request = Test(request: &mut Variable<Request>, flag: &mut Variable<i32>, status: &mut Variable<Status>);
    pub fn start_generalized_request = Grequest_start(query: RequestCallback, free: RequestCallback, cancel: RequestCallback, state: Address) -> (request: Request);
    pub fn complete_generalized_request = Grequest_complete(request: Request);

    pub fn get_type_size = Type_size_x(datatype: Datatype) -> (size: i64);
    pub fn get_type_extent = Type_get_extent_x(datatype: Datatype) -> (lower_bound: i64, extent: i64);
    pub fn create_indexed_type = Type_create_hindexed(count: i32, lengths: &mut Array<i32>, starts: &mut Array<i64>, element: Datatype) -> (created: Datatype);
    pub fn commit_type = Type_commit(datatype: &mut Variable<Datatype>);
    fn free_type = Type_free(datatype: &mut Variable<Datatype>);
    fn get_small_envelope = Type_get_envelope(datatype: Datatype) -> (integers: i32, addresses: i32, datatypes: i32, combiner: i32);
    fn get_large_envelope = Type_get_envelope_c(datatype: Datatype) -> (integers: i64, addresses: i64, counts: i64, datatypes: i64, combiner: i32);
    fn get_small_contents = Type_get_contents(datatype: Datatype, integer_count: i64, address_count: i64, datatype_count: i64, integers: &mut Array<i32>, addresses: &mut Array<i64>, datatypes: &mut Array<Datatype>);
    fn get_large_contents = Type_get_contents_c(datatype: Datatype, integer_count: i64, address_count: i64, count_count: i64, datatype_count: i64, integers: &mut Array<i32>, addresses: &mut Array<i64>, counts: &mut Array<i64>, datatypes: &mut Array<Datatype>);
}

/// Removes the settings with which `farlink exec` keeps the native library from initializing without Farlink.
pub fn remove_initialization_guard() {
    static REMOVAL: std::sync::Once = std::sync::Once::new();
    REMOVAL.call_once(|| {
        for (name, value) in farlink_config::preload::list_unguarded_variables() {
            // SAFETY: the program must already allow for the native initialization, which changes the environment too.
            unsafe { if value.is_empty() { std::env::remove_var(name) } else { std::env::set_var(name, value) } }
        }
    });
}

/// Returns the value of a predefined attribute of `MPI_COMM_WORLD`.
pub fn find_world_attribute(key: i32) -> Result<Option<i32>> {
    let (address, flag) = get_attribute(get_abi().comm_world, key)?;
    // SAFETY: the value of a predefined attribute is a pointer to an `int`.
    (flag != 0).then(|| unsafe { Slot::<i32>::new(address.to_word()) }.read()).transpose()
}

pub fn get_error_string(code: i32) -> Result<String> {
    // MPI_MAX_ERROR_STRING is 256 or 512.
    let mut text = vec![0u8; 1024];
    let length = read_error_string(code, Address::from_mutable(&mut text[..]))?;
    Ok(String::from_utf8_lossy(&text[..length as usize]).into_owned())
}

/// Returns whether the library is MPICH itself, in version 5 or later. Its derivatives can report MPI 5 for older code.
pub fn is_mpich_5_or_later() -> Result<bool> {
    // MPI_MAX_LIBRARY_VERSION_STRING is at most 8192.
    let mut text = vec![0u8; 8192];
    read_library_version(Address::from_mutable(&mut text[..]))?;
    Ok(text.starts_with(b"MPICH") && get_version()?.0 >= 5)
}

/// The arguments with which a datatype was constructed.
pub struct TypeContents {
    pub combiner: Combiner,
    /// The numeric arguments, in the order of the constructor's parameters.
    pub numbers: Vec<i64>,
    /// Pass each to `release_type`.
    pub datatypes: Vec<Datatype>,
}

/// Returns the numbers of integers, addresses, large counts and datatypes, and the combiner.
pub fn get_envelope(datatype: Datatype) -> Result<([i64; 4], Combiner)> {
    static LARGE_ENVELOPE: std::sync::LazyLock<Option<usize>> =
        std::sync::LazyLock::new(|| find_symbol(c"PMPI_Type_get_envelope_c"));
    let (integers, addresses, counts, datatypes, code) = if LARGE_ENVELOPE.is_some() {
        get_large_envelope(datatype)?
    } else {
        let (integers, addresses, datatypes, code) = get_small_envelope(datatype)?;
        (integers.into(), addresses.into(), 0, datatypes.into(), code)
    };
    let combiner = Combiner::from_code(code).ok_or_else(|| {
        Error::new(ErrorClass::UnsupportedType, format!("a datatype with combiner {code} cannot cross sites"))
    })?;
    Ok(([integers, addresses, counts, datatypes], combiner))
}

pub fn get_type_contents(datatype: Datatype) -> Result<TypeContents> {
    let (lengths @ [integer_count, address_count, count_count, datatype_count], combiner) = get_envelope(datatype)?;
    let [mut addresses, mut counts] = [lengths[1], lengths[2]].map(|length| Array::new(length as usize));
    let (mut integers, mut datatypes) = (Array::new(integer_count as usize), Array::new(datatype_count as usize));
    if count_count > 0 {
        let arrays = (&mut integers, &mut addresses, &mut counts, &mut datatypes);
        get_large_contents(
            datatype,
            integer_count,
            address_count,
            count_count,
            datatype_count,
            arrays.0,
            arrays.1,
            arrays.2,
            arrays.3,
        )?;
    } else if combiner != Combiner::Named {
        get_small_contents(
            datatype,
            integer_count,
            address_count,
            datatype_count,
            &mut integers,
            &mut addresses,
            &mut datatypes,
        )?;
    }
    let mut numbers: Vec<i64> = integers.iter_values().map(i64::from).chain(addresses.iter_values()).collect();
    let count_index = match combiner {
        Combiner::Subarray => 1,
        Combiner::DistributedArray => 3,
        _ => 0,
    };
    numbers.splice(count_index..count_index, counts.iter_values());
    Ok(TypeContents { combiner, numbers, datatypes: datatypes.iter_values().collect() })
}

/// Frees a datatype from `get_type_contents`, unless it is predefined.
pub fn release_type(datatype: Datatype) -> Result<()> {
    match get_envelope(datatype)?.1 {
        Combiner::Named | Combiner::FortranReal | Combiner::FortranComplex | Combiner::FortranInteger => Ok(()),
        _ => free_type(&mut Variable::new(datatype)),
    }
}

/// Gives `comm` an attribute whose deletion calls `callback`, and which a duplicate does not inherit.
pub fn add_delete_callback(comm: Comm, callback: AttributeCallback) -> Result<()> {
    let mut key = Variable::create_zeroed();
    create_key(copy_nothing, callback, &mut key, Address::NULL)?;
    set_attribute(comm, key.get(), Address::NULL)
}
pub(crate) use declare_functions;
