//! Gives a privately loaded library, such as sequential MUMPS, its own stubs of MPI functions.
//!
//! Farlink's exports are in the global scope, which precedes the library's own dependencies.

use std::ffi::CString;

use super::global_libraries::is_newly_global;
use super::identity::VERSION_FUNCTION;
use super::image::{Definition, Image, ImageList, Reference};
use super::lazy_binding::{LazySlot, allocate_trampoline, is_bound_globally};
use super::library::is_library_identified;
use super::loader::{find_global_symbol, find_next_global_symbol, find_path};
use super::redirection::is_mpi_name;
use super::redirection_check::record_excess_lazy_reference;
use super::scopes::{list_dependencies, visit_scope};

fn iter_mpi_references(image: Image) -> impl Iterator<Item = Reference> {
    image.iter_references().filter(|reference| is_mpi_name(reference.name))
}

/// A reference that is not bound to the stub in its scope. The fields stay valid if `caller` is unloaded.
pub(super) struct StubReference {
    pub caller: Image,
    pub caller_path: CString,
    pub reference: Reference,
    /// The value of `reference` when it was listed.
    pub target: usize,
    export: usize,
    stub: usize,
}

impl StubReference {
    fn new(list: &ImageList, scope: &[Image], caller: Image, reference: Reference) -> Option<Self> {
        let Definition { name, address: export, .. } = list.get_own_image().find_definition(reference.name)?;
        let stub = scope.iter().find_map(|image| image.find_definition(name))?.address;
        let (target, reference) = (reference.read_target(), Reference { name, ..reference });
        (target != stub).then(|| Self {
            caller,
            caller_path: caller.get_path().into(),
            reference,
            target,
            export,
            stub,
        })
    }

    /// Returns whether the dynamic linker has chosen Farlink's function. It binds a lazy reference at its first call.
    pub fn is_bound_to_export(&self) -> bool {
        self.target == self.export
    }

    /// Returns whether the reference may have been bound either before or after MPI entered the global scope. Natively,
    /// that order decides between the stub and the real function.
    pub fn is_ambiguous(&self) -> bool {
        self.is_bound_to_export() && is_newly_global(self.reference.name) && !is_bound_globally(self.reference.location)
    }

    /// Until the library is identified, no call has reached it, but the program may have copied an address.
    pub fn may_have_reached_export(&self) -> bool {
        self.is_bound_to_export() && (is_library_identified() || !self.reference.is_call)
    }

    /// Returns whether Farlink's function is the only one in the global scope.
    fn is_hidden_by_export(&self) -> bool {
        let name = self.reference.name;
        find_global_symbol(name) == Some(self.export) && find_next_global_symbol(name).is_none()
    }

    fn is_unbound(&self) -> bool {
        self.reference.is_call && find_path(self.target).as_ref() == Some(&self.caller_path)
    }

    /// Returns the argument of `write_words` with which the reference reaches the stub, if it would natively.
    /// Records a refusal if it is lazy, and no trampoline is left.
    pub fn create_binding(&self) -> Option<(usize, usize)> {
        let Self { reference: Reference { name, location, .. }, target, export, stub, .. } = *self;
        if !self.is_hidden_by_export() {
            return None;
        }
        if self.is_bound_to_export() {
            return Some((location, stub));
        }
        let slot = self.is_unbound().then_some(LazySlot { name, location, resolver: target, export, stub })?;
        let trampoline = allocate_trampoline(slot);
        if trampoline.is_none() {
            record_excess_lazy_reference(self);
        }
        Some((location, trampoline?))
    }
}

/// Returns the references of the images from `first_index` on. It takes no lock of the dynamic linker.
pub(super) fn list_stub_references(list: &ImageList, first_index: usize) -> Vec<StubReference> {
    let images = &list.images;
    let is_new_caller = |index: &usize| {
        *index >= first_index && *index != list.own_index && iter_mpi_references(images[*index]).next().is_some()
    };
    if !(0..images.len()).any(|index| is_new_caller(&index)) {
        return Vec::new();
    }
    let (dependencies, mut is_visited, mut stub_references) =
        (list_dependencies(images), vec![false; images.len()], vec![]);
    // An object that the program has opened precedes the dependencies that load with it, and they all use its scope.
    for root in 0..images.len() {
        if is_visited[root] {
            continue;
        }
        let mut callers = visit_scope(&dependencies, root, &mut is_visited);
        callers.retain(is_new_caller);
        if callers.is_empty() {
            continue;
        }
        let scope = visit_scope(&dependencies, root, &mut vec![false; images.len()]);
        let scope = Vec::from_iter(scope.into_iter().map(|index| images[index]));
        // If the scope has an MPI library too, the real functions apply.
        if scope.iter().any(|image| image.find_definition(VERSION_FUNCTION).is_some()) {
            continue;
        }
        for image in callers.into_iter().map(|index| images[index]) {
            let references = iter_mpi_references(image);
            stub_references
                .extend(references.filter_map(|reference| StubReference::new(list, &scope, image, reference)));
        }
    }
    stub_references
}
