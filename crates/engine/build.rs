//! Provides SQLite's preupdate hook in a build that does not read `.cargo/config.toml`, such as
//! `cargo install --git`. The feature of `libsqlite3-sys` for that hook would need libclang.
//!
//! It compiles the same source again. The linker takes every symbol from this copy, because the
//! engine precedes `libsqlite3-sys` on its command line.

use std::env;
use std::path::Path;

/// The hook, and those options of `libsqlite3-sys` that Tenure relies on.
const OPTIONS: [&str; 13] = [
    "SQLITE_ENABLE_PREUPDATE_HOOK",
    "HAVE_ISNAN",
    "HAVE_LOCALTIME_R",
    "HAVE_USLEEP",
    "SQLITE_DEFAULT_FOREIGN_KEYS",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_ENABLE_STAT4",
    "SQLITE_SOUNDEX",
    "SQLITE_USE_URI",
];

fn main() {
    println!("cargo::rerun-if-env-changed=LIBSQLITE3_FLAGS");
    if env::var("LIBSQLITE3_FLAGS").is_ok_and(|flags| flags.contains(OPTIONS[0])) {
        return;
    }
    let source_directory = env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys bundles SQLite");
    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.define(option, "1");
    }
    (build.file(Path::new(&source_directory).join("sqlite3.c")))
        .warnings(false)
        .compile("sqlite3_with_preupdate_hook");
}
