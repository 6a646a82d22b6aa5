//! Explanations of mistakes in the table layout, which the TOML parser reports only as type or key errors.

use super::JobTable;
use crate::ConfigError;

/// Each table name as people type it, and its correct header.
const TABLE_HEADERS: [(&str, &str); 5] = [
    ("site", "[[site]]"),
    ("site.relay", "[[site.relay]]"),
    ("relay", "[[site.relay]]"),
    ("link", "[[link]]"),
    ("sensor", "[[sensor]]"),
];

/// Returns a more specific error than the parser's `error` if `text` has a wrong header or a misplaced key.
pub(super) fn explain_error(text: &str, mut error: ConfigError) -> ConfigError {
    for (index, line) in text.lines().enumerate().take(error.line.unwrap_or(0)) {
        let header: String = line.chars().take_while(|next| *next != '#').filter(char::is_ascii_graphic).collect();
        let is_wrong = |(name, expected): &&(&str, &str)| {
            header.starts_with('[') && header.trim_matches(['[', ']']) == *name && header != *expected
        };
        if let Some((_, expected)) = TABLE_HEADERS.iter().find(is_wrong) {
            let message = format!("invalid table header {header}: expected {expected}");
            return ConfigError { line: Some(index + 1), message, ..error };
        }
    }
    if let Some(key) = find_unknown_key(&error.message).filter(|key| is_top_level_setting(key)) {
        error.message = format!("`{key}` is a top-level key: move it above the first table");
    }
    error
}

fn find_unknown_key(message: &str) -> Option<&str> {
    message.strip_prefix("unknown field `")?.split('`').next()
}

fn is_top_level_setting(key: &str) -> bool {
    let is_table_key = key == "name" || TABLE_HEADERS.iter().any(|(name, _)| *name == key);
    let table = toml::Table::from_iter([(key.to_owned(), 0.into())]);
    !is_table_key && table.try_into::<JobTable>().is_err_and(|error| find_unknown_key(error.message()).is_none())
}
