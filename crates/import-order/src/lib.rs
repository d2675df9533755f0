//! Checks that each top-level module of a crate imports only from the modules below it.

mod scanner;

use std::collections::BTreeSet;
use std::path::Path;

use crate::scanner::scan_crate;

/// Panics unless the imports in `src/` of the tested crate follow `layers`.
///
/// `layers` names every top-level module, from the bottom up. Each of `exceptions` is a file, relative to `src/`, and
/// a higher module that it still imports. An exception that is no longer needed also fails, so that the list only
/// shrinks. Modules named `tests` may import anything.
pub fn assert_import_order(layers: &[&str], exceptions: &[(&str, &str)]) {
    let violations = find_violations(Path::new("src"), layers, exceptions);
    assert!(violations.is_empty(), "\n{}\n", violations.join("\n"));
}

fn find_violations(
    source_directory: &Path,
    layers: &[&str],
    exceptions: &[(&str, &str)],
) -> Vec<String> {
    let graph = scan_crate(source_directory);
    let find_layer = |module: &str| layers.iter().position(|layer| *layer == module);
    let mut violations: Vec<_> = (graph.modules.iter())
        .filter(|module| find_layer(module).is_none())
        .map(|module| format!("module `{module}` is not among the layers"))
        .collect();
    violations.extend(
        (layers.iter())
            .filter(|layer| !graph.modules.contains(**layer))
            .map(|layer| format!("layer `{layer}` is not a module")),
    );
    let upward_imports: BTreeSet<_> = (graph.imports.iter())
        .filter(|import| find_layer(&import.target_module) > find_layer(&import.source_module))
        .map(|import| (import.file.as_str(), import.target_module.as_str()))
        .collect();
    let exceptions: BTreeSet<_> = exceptions.iter().copied().collect();
    violations.extend(
        (upward_imports.difference(&exceptions))
            .map(|import| format!("import from a higher module: {import:?}")),
    );
    violations.extend(
        (exceptions.difference(&upward_imports))
            .map(|exception| format!("remove the unused exception: {exception:?}")),
    );
    violations
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Checks a crate whose module `low/inner.rs` has `source`.
    fn check_source(source: &str, layers: &[&str], exceptions: &[(&str, &str)]) -> Vec<String> {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("low")).unwrap();
        for (file, text) in [
            ("lib.rs", "mod high; mod low; pub use high::{Item, Other};"),
            ("high.rs", "use crate::low::Thing;"),
            ("low/mod.rs", "mod inner;"),
            ("low/inner.rs", source),
        ] {
            fs::write(directory.path().join(file), text).unwrap();
        }
        find_violations(directory.path(), layers, exceptions)
    }

    #[test]
    fn each_form_of_an_upward_import_needs_an_exception() {
        for source in [
            "use crate::high::Item;",
            "use crate::{low::Thing, high};",
            "use crate::Other;",
            "use super::super::high::Item;",
            "fn run() { assert!(crate::high::is_valid()); }",
            "mod nested { use super::super::super::high; }",
        ] {
            let expected = r#"import from a higher module: ("low/inner.rs", "high")"#;
            assert_eq!(check_source(source, &["low", "high"], &[]), [expected]);
            let exceptions = [("low/inner.rs", "high")];
            assert!(check_source(source, &["low", "high"], &exceptions).is_empty());
        }
    }

    #[test]
    fn comments_tests_and_relative_paths_are_not_upward_imports() {
        for source in [
            "/// See [`crate::high`].\nstruct Thing;",
            "mod tests { use crate::high; }",
            "use super::high;",
            "use crate::{low::high};",
            "mod nested { use super::super::high; }",
        ] {
            assert_eq!(check_source(source, &["low", "high"], &[]), [""; 0]);
        }
    }

    #[test]
    fn outdated_lists_are_reported() {
        assert_eq!(
            check_source("", &["low", "high", "gone"], &[("low/inner.rs", "high")]),
            [
                "layer `gone` is not a module",
                r#"remove the unused exception: ("low/inner.rs", "high")"#
            ]
        );
        let violations = check_source("", &["high"], &[]);
        assert_eq!(violations, ["module `low` is not among the layers"]);
    }
}
