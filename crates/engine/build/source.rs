//! Finds the SQLite source in the package `libsqlite3-sys`, which reports that path only if it compiles it.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

/// The patches are for the SQLite of exactly this version, which the workspace also pins.
const PACKAGE_VERSION: &str = "0.41.0";

/// Queries Cargo with a manifest that has only this dependency. The workspace's own manifest would
/// need the development dependencies, which `cargo install` does not download.
pub fn find_amalgamation(output_directory: &Path) -> PathBuf {
    let manifest_path = output_directory.join("Cargo.toml");
    let manifest = format!(
        r#"workspace = {{}}
package = {{ name = "sqlite-source", edition = "2024" }}
lib.path = "lib.rs"
dependencies.libsqlite3-sys = {{ version = "={PACKAGE_VERSION}", default-features = false }}
"#
    );
    fs::write(&manifest_path, manifest).expect("OUT_DIR is writable");
    let output = Command::new(env::var_os("CARGO").expect("Cargo sets CARGO"))
        .args([
            "metadata",
            "--format-version=1",
            "--offline",
            "--manifest-path",
        ])
        .arg(&manifest_path)
        .stderr(Stdio::inherit())
        .output()
        .expect("Cargo is executable");
    assert!(output.status.success(), "cargo metadata: {}", output.status);
    let metadata: serde_json::Value =
        serde_json::from_slice(&output.stdout).expect("cargo metadata prints JSON");
    let package_manifest = (metadata["packages"].as_array().into_iter().flatten())
        .find(|package| package["name"] == "libsqlite3-sys")
        .and_then(|package| package["manifest_path"].as_str())
        .expect("cargo metadata lists libsqlite3-sys");
    Path::new(package_manifest).with_file_name("sqlite3/sqlite3.c")
}
