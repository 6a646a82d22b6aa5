//! Decides whether the program may have reached a native function, or missed a private stub, because Farlink has not
//! changed a symbol table in time.

use std::ffi::CStr;
use std::io;
use std::sync::OnceLock;

use super::image::{Image, ImageList};
use super::scopes::{list_dependencies, visit_scope};

const LOADER_FUNCTIONS: [&CStr; 4] = [c"dlopen", c"dlmopen", c"dlsym", c"dlvsym"];

/// The cause and the remedy of the first failure.
static FAILURE: OnceLock<String> = OnceLock::new();

pub(super) fn describe_write_error(error: &io::Error) -> String {
    format!(
        "the MPI library's symbol table is not writable ({error}); allow this process to write /proc/self/mem, or to make \
         the library's pages writable with mprotect"
    )
}

pub(super) fn record_write_error(error: io::Error) {
    FAILURE.get_or_init(|| describe_write_error(&error));
}

pub(super) fn record_late_redirection(library_path: &CStr) {
    FAILURE.get_or_init(|| {
        format!(
            "{} was not redirected as it loaded; link the executable with that library, or append it to LD_PRELOAD in \
             a script that `farlink exec` starts",
            library_path.to_string_lossy()
        )
    });
}

pub(super) fn record_late_start() {
    FAILURE.get_or_init(|| {
        "constructors ran before the MPI library was redirected, which needs a call of Farlink's __gmon_start__ or \
         __monstartup; remove the program's own definition, or put the tool that has one last in LD_PRELOAD in a script \
         that `farlink exec` starts"
            .into()
    });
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
    match FAILURE.get().filter(|_| may_skip_preload(list, library)) {
        Some(cause) => {
            Err(format!("an MPI function from dlsym or RTLD_DEEPBIND would see only this site, because {cause}"))
        }
        None => Ok(()),
    }
}
