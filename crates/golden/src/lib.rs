//! Compares what a cluster version fixes with the file `golden/NAME-VERSION.txt` of the tested crate.

mod schema;

use std::path::PathBuf;
use std::{env, fs};

use tenure_protocol::{ClusterVersion, VersionRange};

pub use schema::Schema;

/// The path is relative to the crate, which is the working directory of its tests.
pub fn get_golden_path(name: &str, version: ClusterVersion) -> PathBuf {
    format!("golden/{name}-{version}.txt").into()
}

/// Panics unless `describe_version` returns the golden text of each supported version. If
/// `UPDATE_GOLDEN` is set, it first writes the files that are missing or of an unreleased version.
pub fn assert_golden(name: &str, describe_version: impl Fn(ClusterVersion) -> String) {
    assert_golden_range(name, VersionRange::SUPPORTED, describe_version);
}

/// Like [`assert_golden`], and also for the unsupported versions that a stored catalog can have.
pub fn assert_stored_golden(name: &str, describe_version: impl Fn(ClusterVersion) -> String) {
    let versions = VersionRange {
        oldest: ClusterVersion::FIRST_NEGOTIATED,
        ..VersionRange::SUPPORTED
    };
    assert_golden_range(name, versions, describe_version);
}

fn assert_golden_range(
    name: &str,
    versions: VersionRange,
    describe_version: impl Fn(ClusterVersion) -> String,
) {
    for version in versions.iter() {
        let (path, actual) = (get_golden_path(name, version), describe_version(version));
        let is_released = version <= ClusterVersion::LAST_RELEASED;
        if env::var_os("UPDATE_GOLDEN").is_some() && !(is_released && path.exists()) {
            fs::write(&path, &actual).expect("the directory `golden` is writable");
        }
        let expected = fs::read_to_string(&path).unwrap_or_default();
        let remedy = match is_released {
            true => "That version is released, so the change needs a new one: see CONTRIBUTING.md",
            false => {
                "That version is not released. If the change is intended, run scripts/update-golden"
            }
        };
        assert!(
            actual == expected,
            "cluster version {version} differs from {}:\n{}{}{remedy}",
            path.display(),
            list_missing_lines('-', &expected, &actual),
            list_missing_lines('+', &actual, &expected),
        );
    }
}

/// Returns the first few lines of `text` that `other` lacks, each after `prefix`.
fn list_missing_lines(prefix: char, text: &str, other: &str) -> String {
    let lines = (text.lines()).filter(|line| !other.lines().any(|other_line| other_line == *line));
    lines
        .take(5)
        .map(|line| format!("{prefix} {line}\n"))
        .collect()
}
