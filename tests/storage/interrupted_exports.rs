//! A signal ends an export and leaves no file.

use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use super::*;
use crate::support::send_signal;

async fn assert_signal_leaves_no_file(sent_signal: Signal) {
    // A child inherits an ignored signal, but gets the default action for a handled one.
    let _handler = signal(SignalKind::hangup()).unwrap();
    let (cluster, _, _) = start_shop(&[], json!({})).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.db");
    let failpoint = cluster.arm_failpoint("database-named");
    let command = cluster.create_command(&["db", "export", "shop", path.to_str().unwrap()]);
    let mut command = tokio::process::Command::from(command);
    let mut export = command.kill_on_drop(true).spawn().unwrap();
    failpoint.wait_until_reached().await;
    assert_eq!(count_entries(directory.path()), 1);
    send_signal(export.id().unwrap(), sent_signal);
    assert!(!export.wait().await.unwrap().success());
    let entry_count = count_entries(directory.path());
    assert_eq!(entry_count, 0, "the work directory remains");
}

#[tokio::test]
async fn terminated_export_leaves_no_file() {
    assert_signal_leaves_no_file(Signal::TERM).await;
}

#[tokio::test]
async fn export_leaves_no_file_after_a_hangup() {
    assert_signal_leaves_no_file(Signal::HUP).await;
}

#[tokio::test]
async fn export_under_nohup_survives_a_hangup() {
    let (cluster, _, _) = start_shop(&[], json!({})).await;
    let path = cluster.get_data_path().join("export.db");
    let failpoint = cluster.arm_failpoint("database-named");
    let export = cluster.create_command(&["db", "export", "shop", path.to_str().unwrap()]);
    let mut command = tokio::process::Command::new("nohup");
    command.arg(export.get_program()).args(export.get_args());
    command.envs(
        export
            .get_envs()
            .filter_map(|(name, value)| Some((name, value?))),
    );
    let command = command
        .current_dir(cluster.get_data_path())
        .kill_on_drop(true);
    let mut export = command.spawn().unwrap();
    failpoint.wait_until_reached().await;
    send_signal(export.id().unwrap(), Signal::HUP);
    drop(failpoint);
    assert!(export.wait().await.unwrap().success());
}
