//! The known issues and the tests that are expected to show them must name each other.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const PREFIX: &str = "known_issue_";

/// Returns the identifier at the start of `text`, if it is longer than `PREFIX` and begins with it.
fn parse_test_name(text: &str) -> Option<String> {
    let name = text.split(|character: char| !character.is_alphanumeric() && character != '_').next()?;
    (name.starts_with(PREFIX) && name != PREFIX).then(|| name.to_owned())
}

/// Adds the tests below `directory`: functions, and the lines of a macro call that declares one test for each name.
fn collect_test_names(directory: &Path, names: &mut BTreeSet<String>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            collect_test_names(&path, names);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(&path).unwrap();
            let items = source.lines().flat_map(|line| line.split("//").next().unwrap().split([',', '(']));
            names.extend(items.filter_map(|item| parse_test_name(item.trim_start().trim_start_matches("fn "))));
        }
    }
}

#[test]
fn known_issues_name_exactly_their_tests() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let page = fs::read_to_string(repository.join("docs/known-issues.md")).unwrap();
    let listed_names: BTreeSet<_> = page.split('`').filter_map(parse_test_name).collect();
    let mut test_names = BTreeSet::new();
    for directory in ["crates", "tests/system"] {
        collect_test_names(&repository.join(directory), &mut test_names);
    }
    for entry in fs::read_dir(repository.join("tests/batch_systems")).unwrap() {
        let source = fs::read_to_string(entry.unwrap().path()).unwrap();
        test_names.extend(source.lines().filter_map(|line| parse_test_name(line.strip_prefix("test_")?)));
    }
    let without_test = Vec::from_iter(listed_names.difference(&test_names));
    let without_row = Vec::from_iter(test_names.difference(&listed_names));
    assert!(without_test.is_empty(), "known-issues.md names tests that do not exist: {without_test:?}");
    assert!(without_row.is_empty(), "known-issues.md does not name these tests: {without_row:?}");
}
