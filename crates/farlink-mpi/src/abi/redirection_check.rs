//! Decides whether the program may hold the address of a native function, because a redirection failed or was late, and
//! whether a call of a private stub may have reached the real MPI.

use std::ffi::{CStr, CString};
use std::io;
use std::sync::{Mutex, MutexGuard, OnceLock};

use super::image::{Image, ImageList};
use super::lazy_binding::TRAMPOLINE_COUNT;
use super::loader::{find_path, list_caller_paths};
use super::private_stubs::StubReference;
use super::scopes::{list_dependencies, visit_scope};

const LOADER_FUNCTIONS: [&CStr; 4] = [c"dlopen", c"dlmopen", c"dlsym", c"dlvsym"];

/// The cause and the remedy of the first failure.
static FAILURE: OnceLock<String> = OnceLock::new();

/// The refusal for the first lazy reference that has got no trampoline.
static LAZY_LIMIT_REFUSAL: OnceLock<String> = OnceLock::new();

/// A change that the load hook has made to the objects of a `dlopen`.
#[derive(PartialEq)]
enum Adjustment {
    Redirection { library_path: CString },
    StubBinding { refusal: String },
}

/// A `dlopen` that may have returned before `adjustment`.
#[derive(PartialEq)]
struct UnconfirmedLoad {
    adjustment: Adjustment,
    /// Those of all objects that it has loaded.
    group_paths: Vec<CString>,
}

fn lock_unconfirmed_loads() -> MutexGuard<'static, Vec<UnconfirmedLoad>> {
    static LOADS: Mutex<Vec<UnconfirmedLoad>> = Mutex::new(Vec::new());
    LOADS.lock().expect("no holder panics")
}

pub(super) fn record_write_error(error: io::Error) {
    FAILURE.get_or_init(|| {
        format!(
            "the MPI library's symbol table is not writable ({error}); allow this process to write /proc/self/mem, or \
             to make the library's pages writable with mprotect"
        )
    });
}

pub(super) fn record_late_redirection(library_path: &CStr) {
    FAILURE.get_or_init(|| {
        format!(
            "{} was not redirected as it loaded, which needs an _init function that calls __gmon_start__; link the \
             executable with that library, or append it to LD_PRELOAD in a script that `farlink exec` starts",
            library_path.to_string_lossy()
        )
    });
}

pub(super) fn record_hidden_hook() {
    FAILURE.get_or_init(|| {
        "constructors ran before the MPI library was redirected, which needs a call of Farlink's __gmon_start__ or \
         __monstartup; remove the program's own definition, or put the tool that has one last in LD_PRELOAD in a script \
         that `farlink exec` starts"
            .into()
    });
}

pub(super) fn describe_misbinding(stub_reference: &StubReference) -> String {
    format!(
        "{} may call the real {} instead of its private stub, because no object of its dlopen has an _init \
         function that calls __gmon_start__; link it without -nostartfiles",
        stub_reference.caller_path.to_string_lossy(),
        stub_reference.reference.name.to_string_lossy()
    )
}

pub(super) fn record_excess_lazy_reference(stub_reference: &StubReference) {
    LAZY_LIMIT_REFUSAL.get_or_init(|| {
        format!(
            "{} may call the real {} instead of its private stub, because this process has loaded over \
             {TRAMPOLINE_COUNT} RTLD_LAZY references to private stubs; set LD_BIND_NOW=1",
            stub_reference.caller_path.to_string_lossy(),
            stub_reference.reference.name.to_string_lossy()
        )
    });
}

pub(super) fn record_misbinding(list: &ImageList, stub_reference: &StubReference) {
    record_adjustment(
        list,
        stub_reference.caller,
        Adjustment::StubBinding { refusal: describe_misbinding(stub_reference) },
    );
}

pub(super) fn record_redirection(list: &ImageList, library: Image) {
    record_adjustment(list, library, Adjustment::Redirection { library_path: library.get_path().into() });
}

/// Records a refusal outside the load hook. It is withdrawn if the `dlopen` of the reference's object still calls the hook.
pub(super) fn record_missed_stub(list: &ImageList, stub_reference: &StubReference) {
    let load = UnconfirmedLoad {
        adjustment: Adjustment::StubBinding { refusal: describe_misbinding(stub_reference) },
        group_paths: find_load_group(list, stub_reference.caller).0,
    };
    let mut loads = lock_unconfirmed_loads();
    if !loads.contains(&load) {
        loads.push(load);
    }
}

/// Returns the paths of the objects that have loaded with `library`, and whether others have loaded since.
fn find_load_group(list: &ImageList, library: Image) -> (Vec<CString>, bool) {
    let (dependencies, mut is_visited) = (list_dependencies(&list.images), vec![false; list.images.len()]);
    let mut group = Vec::new();
    while !group.contains(&library) {
        let root = is_visited.iter().position(|is_visited| !is_visited).expect("the list contains the library");
        group = visit_scope(&dependencies, root, &mut is_visited).into_iter().map(|index| list.images[index]).collect();
    }
    (group.iter().map(|image| image.get_path().into()).collect(), is_visited.contains(&false))
}

/// Records the load hook's `adjustment` of `library`. If another `dlopen` has called the hook, that of `library` has either
/// returned without doing so, or is still running a constructor.
fn record_adjustment(list: &ImageList, library: Image, adjustment: Adjustment) {
    let (group_paths, has_later_group) = find_load_group(list, library);
    // After a constructor's `dlopen`, the next caller of the hook is an earlier object.
    if has_later_group || is_called_from_other_group(&group_paths) {
        lock_unconfirmed_loads().push(UnconfirmedLoad { adjustment, group_paths });
        // An object that is no dependency, such as a filtee, may be part of the same `dlopen`.
        confirm_current_load();
    }
}

/// Returns whether a backtrace is available, and has no object with one of `group_paths`.
fn is_called_from_other_group(group_paths: &[CString]) -> bool {
    let caller_paths = list_caller_paths();
    !caller_paths.is_empty() && !caller_paths.iter().any(|path| group_paths.contains(path))
}

/// Records that the `dlopen` of the object whose `_init` is calling the load hook has not returned.
pub(super) fn confirm_current_load() {
    if lock_unconfirmed_loads().is_empty() {
        return;
    }
    let paths = list_caller_paths();
    let own_path = find_path(confirm_current_load as *const () as usize);
    if let Some(caller) =
        paths.iter().skip_while(|path| Some(*path) != own_path.as_ref()).find(|path| Some(*path) != own_path.as_ref())
    {
        lock_unconfirmed_loads().retain(|load| !load.group_paths.contains(caller));
    }
}

/// Returns whether the program has a way to skip `LD_PRELOAD`. The look-ups of `library`, of its dependencies and of its
/// Fortran bindings do not count.
fn may_skip_preload(list: &ImageList, library: Image) -> bool {
    let dependencies = list_dependencies(&list.images);
    let list_scope = |root| visit_scope(&dependencies, root, &mut vec![false; list.images.len()]);
    let linked_indexes = list_scope(0);
    let Some(library_index) = linked_indexes.iter().find(|index| list.images[**index] == library) else { return true };
    let library_scope = list_scope(*library_index);
    linked_indexes.iter().filter(|index| !library_scope.contains(index)).map(|index| list.images[*index]).any(|image| {
        image.find_definition(c"pmpi_init_").is_none()
            && image.iter_references().any(|reference| LOADER_FUNCTIONS.contains(&reference.name))
    })
}

/// Returns the reason for a refusal if the program may call a native function of `library`.
pub(super) fn check_redirection(list: &ImageList, library: Image) -> Result<(), String> {
    for load in lock_unconfirmed_loads().iter() {
        if let Adjustment::Redirection { library_path } = &load.adjustment {
            record_late_redirection(library_path);
        }
    }
    match FAILURE.get().filter(|_| may_skip_preload(list, library)) {
        Some(cause) => {
            Err(format!("an MPI function from dlsym or RTLD_DEEPBIND would see only this site, because {cause}"))
        }
        None => Ok(()),
    }
}

/// Returns the reason for a refusal if the load hook has corrected a reference to a stub only during a later `dlopen`,
/// or has had no trampoline for one.
pub(super) fn check_late_stub_bindings() -> Result<(), String> {
    if let Some(refusal) = LAZY_LIMIT_REFUSAL.get() {
        return Err(refusal.clone());
    }
    lock_unconfirmed_loads().iter().try_for_each(|load| match &load.adjustment {
        Adjustment::StubBinding { refusal } => Err(refusal.clone()),
        Adjustment::Redirection { .. } => Ok(()),
    })
}
