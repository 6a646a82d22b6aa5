//! The dependencies among the loaded objects.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::OnceLock;

use super::image::{Image, ImageList};

fn get_file_name(path: &CStr) -> &[u8] {
    path.to_bytes().rsplit(|byte| *byte == b'/').next().unwrap_or_default()
}

/// Returns the indexes of the direct dependencies of each image.
pub(super) fn list_dependencies(images: &[Image]) -> Vec<Vec<usize>> {
    let mut indexes = BTreeMap::new();
    for (index, image) in images.iter().enumerate() {
        for name in image.find_soname().into_iter().chain([image.get_path()]) {
            indexes.entry(get_file_name(name)).or_insert(index);
        }
    }
    let find_index = |name| indexes.get(get_file_name(name)).copied();
    images.iter().map(|image| image.iter_needed_names().filter_map(find_index).collect()).collect()
}

/// Returns `root` and its dependencies in the dynamic linker's search order, and sets their entries of `is_visited`. It
/// omits the dependencies whose entry is already set.
pub(super) fn visit_scope(dependencies: &[Vec<usize>], root: usize, is_visited: &mut [bool]) -> Vec<usize> {
    let (mut scope, mut position) = (vec![root], 0);
    is_visited[root] = true;
    while let Some(index) = scope.get(position).copied() {
        scope.extend(dependencies[index].iter().filter(|index| !std::mem::replace(&mut is_visited[**index], true)));
        position += 1;
    }
    scope
}

/// The executable, the preloaded objects and their dependencies, none of which can be unloaded.
static STARTUP_LIST: OnceLock<ImageList> = OnceLock::new();

/// Returns `None` before `prepare_process`. It takes no lock.
pub(super) fn get_startup_list() -> Option<&'static ImageList> {
    STARTUP_LIST.get()
}

pub(super) fn record_startup_list(list: &ImageList) -> &'static ImageList {
    let (dependencies, mut is_visited) = (list_dependencies(&list.images), vec![false; list.images.len()]);
    // The preloaded objects precede Farlink's dependencies, and the objects of a `dlopen` follow them.
    let last_root = visit_scope(&dependencies, list.own_index, &mut is_visited).into_iter().max().unwrap_or_default();
    for root in 0..=last_root {
        visit_scope(&dependencies, root, &mut is_visited);
    }
    let images = list.images.iter().zip(is_visited).filter_map(|(image, is_visited)| is_visited.then_some(*image));
    STARTUP_LIST.get_or_init(|| ImageList { images: images.collect(), own_index: list.own_index })
}
