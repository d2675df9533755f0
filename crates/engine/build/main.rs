//! Compiles the source that `libsqlite3-sys` bundles again, with Tenure's options and [`patches`].
//!
//! The linker takes every symbol from this copy, because the engine precedes `libsqlite3-sys` on its
//! command line. Only this copy has the preupdate hook, so the engine cannot link with the other.

mod hook_patches;
mod patches;
mod progress_patches;

use std::path::Path;
use std::{env, fs};

const OPTIONS: &[(&str, &str)] = &[
    // Row locks need this.
    ("SQLITE_ENABLE_PREUPDATE_HOOK", "1"),
    // The options of `libsqlite3-sys` that Tenure relies on.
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
    println!("cargo::rerun-if-changed=build");
    let source_directory = env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys bundles SQLite");
    let mut source = fs::read_to_string(Path::new(&source_directory).join("sqlite3.c"))
        .expect("the bundled source is readable");
    for (original, replacement) in [
        patches::PATCHES,
        progress_patches::PATCHES,
        hook_patches::PATCHES,
    ]
    .concat()
    {
        let match_count = source.matches(original).count();
        assert_eq!(match_count, 1, "sqlite3.c must have {original:?} once");
        source = source.replacen(original, &replacement.replace("$0", original), 1);
    }
    let path = Path::new(&env::var("OUT_DIR").expect("Cargo sets OUT_DIR")).join("sqlite3.c");
    fs::write(&path, source).expect("OUT_DIR is writable");
    let mut build = cc::Build::new();
    for (name, value) in OPTIONS {
        build.define(name, *value);
    }
    build.file(path).warnings(false).compile("sqlite3_patched");
}
