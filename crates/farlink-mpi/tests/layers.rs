//! Each directory of the library imports only from the layers that `src/lib.rs` lists above it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

fn list_source_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_source_files(&path) } else { vec![path] }).collect()
}

/// Returns the first segment of each path in `source` that starts at the crate's root. `depth` is the length of the
/// module's own path. The segment of a glob or a group is empty, so it is no layer.
fn find_imported_layers(source: &str, depth: usize) -> BTreeSet<&str> {
    let relative_root = "super::".repeat(depth);
    let mut layers = BTreeSet::new();
    let mut root = relative_root.clone();
    for line in source.lines().map(|line| line.split("//").next().unwrap()) {
        if line.starts_with("mod ") && line.ends_with('{') {
            root = format!("{relative_root}super::");
        }
        for remainder in line.split("crate::").skip(1).chain(line.split(&root).skip(1)) {
            layers.extend(remainder.split(|character: char| !character.is_alphanumeric() && character != '_').next());
        }
    }
    layers
}

#[test]
fn each_layer_imports_only_earlier_layers() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root_source = fs::read_to_string(source_directory.join("lib.rs")).unwrap();
    let layers = Vec::from_iter(root_source.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()));
    let modules = root_source.lines().filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';'));
    assert_eq!(BTreeSet::from_iter(modules), BTreeSet::from_iter(layers.iter().copied()));
    for (index, layer) in layers.iter().enumerate() {
        for path in list_source_files(&source_directory.join(layer)) {
            let depth =
                path.strip_prefix(&source_directory).unwrap().iter().count() - usize::from(path.ends_with("mod.rs"));
            for imported in find_imported_layers(&fs::read_to_string(&path).unwrap(), depth) {
                assert!(layers[..=index].contains(&imported), "{} imports from {imported:?}", path.display());
            }
        }
    }
}

#[test]
fn absolute_relative_and_grouped_imports_are_found() {
    let source =
        "use crate::abi::Comm;\nuse super::super::handlers::call; // crate::state\nuse crate::{loader, objects};";
    assert_eq!(find_imported_layers(source, 2), BTreeSet::from(["", "abi", "handlers"]));
}
