//! Passes on the paths that Cargo gives only to the root package's own tests.

use std::env;
use std::path::PathBuf;

fn export_ancestor(name: &str, source_variable: &str, level_count: usize) {
    let path = PathBuf::from(env::var_os(source_variable).expect("Cargo sets the variable"));
    let ancestor = path
        .ancestors()
        .nth(level_count)
        .expect("the path has that ancestor");
    println!("cargo::rustc-env={name}={}", ancestor.display());
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // OUT_DIR is PROFILE_DIRECTORY/build/PACKAGE/out.
    export_ancestor("PROFILE_DIRECTORY", "OUT_DIR", 3);
    export_ancestor("WORKSPACE_DIRECTORY", "CARGO_MANIFEST_DIR", 2);
}
