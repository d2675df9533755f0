//! Runs the self-test of the audit's checker, and a short audit. A full one takes minutes.

use std::path::Path;
use std::process::Command;

use tenure_test_support::PortRange;

fn run_python(arguments: &[&str]) {
    let output = Command::new("target/test-clients/venv/bin/python")
        .arg("-B")
        .args(arguments)
        .output()
        .expect("run scripts/install-test-clients");
    let stdout = String::from_utf8_lossy(&output.stdout);
    let stderr = String::from_utf8_lossy(&output.stderr);
    println!("{stdout}\n{stderr}");
    assert!(output.status.success(), "python {arguments:?} failed");
}

#[test]
fn the_audit_reports_each_planted_violation() {
    run_python(&["-m", "pytest", "-p", "no:cacheprovider", "tests/audit"]);
}

/// A failure keeps the record and the nodes' logs.
#[test]
fn short_audit_with_faults_finds_no_violation() {
    let ports = PortRange::reserve();
    let parent_directory = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let directory = tempfile::tempdir_in(parent_directory).unwrap().keep();
    run_python(&[
        "tests/audit/audit.py",
        "local",
        "--short",
        "--overloaded",
        concat!("--binary=", env!("CARGO_BIN_EXE_tenure")),
        &format!("--base-port={}", ports.base_port),
        directory.join("audit").to_str().unwrap(),
    ]);
    std::fs::remove_dir_all(directory).unwrap();
}
