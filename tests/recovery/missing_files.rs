//! A node whose directory has lost any one file rejoins by itself.

use std::fs;
use std::path::{Path, PathBuf};

use crate::ledger::Ledger;
use crate::start_cluster;

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| list_files(&entry.unwrap().path()))
            .collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[tokio::test]
async fn each_role_rejoins_without_any_one_of_its_files() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    for id in ["controller-2", "acceptor-1", "page-server-1"] {
        let paths = list_files(&cluster.get_node(id).data_dir.unwrap());
        assert!(!paths.is_empty());
        for path in paths {
            cluster.kill_node(id).await;
            cluster.wait_for_node_state(id, "down").await;
            // An earlier restart may have renamed a segment.
            if path.exists() {
                fs::remove_file(path).unwrap();
            }
            cluster.start_node(id);
            cluster.wait_for_node_state(id, "up").await;
            ledger.assert_complete(&cluster).await;
        }
    }
}
