//! Embeds the shared library of a dependency, because `cargo install` installs only executables.
//!
//! Cargo's artifact dependencies would replace this crate, but they need a nightly Cargo. See
//! `journal/exec-packaging.md`.

use std::path::PathBuf;

use proc_macro::TokenStream;

/// Expands to the bytes of the shared library of the named dependency, whose `crate-type` is `["cdylib", "rlib"]`.
///
/// Cargo passes the rlib to the compiler as `--extern NAME=PATH`, and the shared library is beside it. A command that
/// generates no code, such as `cargo check`, builds no shared library, and gets an empty slice.
#[proc_macro]
pub fn include_shared_library(crate_name: TokenStream) -> TokenStream {
    let arguments: Vec<_> = std::env::args_os().map(|argument| argument.to_string_lossy().into_owned()).collect();
    let code = match find_shared_library(&arguments, &crate_name.to_string()) {
        Some(path) => format!("include_bytes!({:?})", path.display().to_string()),
        None if is_analysis_only(&arguments) => "&[]".to_owned(),
        None => format!("compile_error!(\"the compiler has no argument `--extern {crate_name}=PATH.rlib`\")"),
    };
    code.parse().expect("the expansion is a valid expression")
}

fn find_shared_library(arguments: &[String], crate_name: &str) -> Option<PathBuf> {
    let paths = arguments.iter().filter_map(|argument| argument.strip_prefix(crate_name)?.strip_prefix('='));
    let rlib_path = paths.into_iter().find(|path| path.ends_with(".rlib"))?;
    // `include_bytes!` resolves a relative path against the source file, not the working directory.
    Some(std::path::absolute(rlib_path).ok()?.with_extension("so"))
}

/// Cargo always names the outputs with `--emit`. An argument file (`@PATH`) may hide that option.
fn is_analysis_only(arguments: &[String]) -> bool {
    let may_link =
        |argument: &String| argument.starts_with('@') || argument.starts_with("--emit") && argument.contains("link");
    !arguments.iter().any(may_link)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_command_that_links_needs_the_library() {
        let split_words = |command: &str| command.split(' ').map(String::from).collect::<Vec<_>>();
        let build = split_words("rustc --emit=dep-info,link --extern ab=/t/libab.rlib --extern a=/t/liba-1f.rlib");
        assert_eq!(find_shared_library(&build, "a"), Some("/t/liba-1f.so".into()));
        assert_eq!(find_shared_library(&build, "b"), None);
        assert!(!is_analysis_only(&build) && !is_analysis_only(&split_words("rustc @/tmp/arguments")));
        let check = split_words("rustc --emit=dep-info,metadata --extern a=/t/liba-1f.rmeta");
        assert!(find_shared_library(&check, "a").is_none() && is_analysis_only(&check));
    }
}
