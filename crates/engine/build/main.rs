//! Compiles the SQLite source of `libsqlite3-sys` with Tenure's options and the files in `patches/`.
//!
//! That crate's feature `in_gecko` makes it provide only the bindings, so this is the process's only SQLite.

mod source;

use std::path::{Path, PathBuf};
use std::{env, fs};

const PATCH_DIRECTORY: &str = "patches";
/// If set, enables SQLite's assertions, as `scripts/check-assertions` does. They make it several times slower.
const DEBUG_VARIABLE: &str = "TENURE_SQLITE_DEBUG";
const OPTIONS: &[(&str, &str)] = &[
    // Row locks need this.
    ("SQLITE_ENABLE_PREUPDATE_HOOK", "1"),
    // Features that the dialect offers.
    ("HAVE_ISNAN", "1"),
    ("HAVE_LOCALTIME_R", "1"),
    ("HAVE_USLEEP", "1"),
    ("SQLITE_DEFAULT_FOREIGN_KEYS", "1"),
    ("SQLITE_ENABLE_COLUMN_METADATA", "1"),
    ("SQLITE_ENABLE_DBSTAT_VTAB", "1"),
    ("SQLITE_ENABLE_FTS3", "1"),
    ("SQLITE_ENABLE_FTS5", "1"),
    ("SQLITE_ENABLE_RTREE", "1"),
    ("SQLITE_ENABLE_STAT4", "1"),
    ("SQLITE_SOUNDEX", "1"),
    ("SQLITE_USE_URI", "1"),
    // These only make SQLite faster.
    ("SQLITE_DEFAULT_MEMSTATUS", "0"),
    ("SQLITE_OMIT_SHARED_CACHE", "1"),
    ("SQLITE_THREADSAFE", "2"),
    ("SQLITE_USE_ALLOCA", "1"),
];

fn main() {
    println!("cargo::rerun-if-changed={PATCH_DIRECTORY}");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let original = fs::read_to_string(source::find_amalgamation(&output_directory))
        .expect("the SQLite source is readable");
    let patched = (list_patches().iter()).fold(original, |text, path| apply_patch(&text, path));
    let path = output_directory.join("sqlite3.c");
    fs::write(&path, patched).expect("OUT_DIR is writable");
    let mut build = cc::Build::new();
    for (name, value) in OPTIONS {
        build.define(name, *value);
    }
    println!("cargo::rerun-if-env-changed={DEBUG_VARIABLE}");
    if env::var_os(DEBUG_VARIABLE).is_some() {
        build.define("SQLITE_DEBUG", "1");
    }
    build.include(PATCH_DIRECTORY).file(path);
    build.warnings(false).compile("sqlite3_patched");
}

/// Returns the patch files in the order of their names, which is the order in which they apply.
fn list_patches() -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(PATCH_DIRECTORY)
        .expect("the patch directory is readable")
        .map(|entry| entry.expect("the patch directory is readable").path())
        .filter(|path| path.extension().is_some_and(|suffix| suffix == "patch"))
        .collect();
    paths.sort();
    paths
}

fn apply_patch(text: &str, path: &Path) -> String {
    let name = path.display();
    let diff = fs::read_to_string(path).unwrap_or_else(|error| panic!("{name}: {error}"));
    let patch = diffy::Patch::from_str(&diff).unwrap_or_else(|error| panic!("{name}: {error}"));
    assert!(!patch.hunks().is_empty(), "{name} has no hunk");
    diffy::apply(text, &patch).unwrap_or_else(|error| panic!("{name}: {error}"))
}
