//! Records in a data directory which node it belongs to, and whether it has ever caught up.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use tenure_node::{Node, remove_file_durably};
use tenure_protocol::NodeId;

use crate::Error;

const NODE_FILE_NAME: &str = "node.id";
/// One line for each id that a directory without `node.id` has taken over from another address.
const MOVED_FILE_NAME: &str = "moved.ids";
/// An empty file. It exists from the directory's first use until all of the node's logs count.
const INCOMPLETE_FILE_NAME: &str = "logs.incomplete";
/// An empty file. It exists from a replay that drops a torn tail, or misses other entries, until all of the node's logs count.
const TORN_FILE_NAME: &str = "logs.torn";

/// Fails if `directory` has the logs of another node. Under `id` they would count for nobody.
pub fn claim_directory(directory: &Path, id: &NodeId, has_logs: bool) -> Result<(), Error> {
    if !has_logs {
        record_node_id(directory, id);
    } else if let Some(stored_id) = read_node_id(directory).filter(|stored_id| stored_id != id) {
        let directory = directory.to_owned();
        return Err(Error::OtherNode {
            directory,
            stored_id,
        });
    }
    Ok(())
}

fn format_node_id(id: &NodeId) -> String {
    format!("{:08x} {id}\n", crc32fast::hash(id.as_str().as_bytes()))
}

/// Returns `None` if the file is missing or damaged.
fn read_node_id(directory: &Path) -> Option<NodeId> {
    let text = fs::read_to_string(directory.join(NODE_FILE_NAME)).ok()?;
    let id = NodeId::from(text.strip_suffix('\n')?.split_once(' ')?.1);
    (text == format_node_id(&id)).then_some(id)
}

/// Without the file the next start only skips its check, so a full disk may go on.
fn record_node_id(directory: &Path, id: &NodeId) {
    if read_node_id(directory).as_ref() != Some(id)
        && let Err(error) = write_text_file(directory, NODE_FILE_NAME, &format_node_id(id))
    {
        tracing::warn!(%error, "cannot write {NODE_FILE_NAME}");
    }
}

fn read_moved_ids(directory: &Path) -> String {
    fs::read_to_string(directory.join(MOVED_FILE_NAME)).unwrap_or_default()
}

/// The catalog has `id` at another address, so it may be a peer's. The registration erases that evidence.
pub fn record_moved_id(directory: &Path, id: &NodeId) {
    let (ids, line) = (read_moved_ids(directory), format_node_id(id));
    if read_node_id(directory).is_none()
        && !ids.contains(&line)
        && let Err(error) = write_text_file(directory, MOVED_FILE_NAME, &(ids + &line))
    {
        tracing::warn!(%error, "cannot write {MOVED_FILE_NAME}");
    }
}

pub fn mark_incomplete(directory: &Path) -> io::Result<()> {
    write_text_file(directory, INCOMPLETE_FILE_NAME, "")
}

/// Names a directory that an earlier release wrote, unless it has taken the id from another address.
pub async fn record_confirmed_id(node: &Node, directory: &Path) {
    if read_moved_ids(directory).contains(&format_node_id(&node.get_peer().id)) {
        return;
    }
    let (directory, id) = (directory.to_owned(), node.get_peer().id.clone());
    let _ = tokio::task::spawn_blocking(move || record_node_id(&directory, &id)).await;
}

pub fn mark_torn_tail(directory: &Path) -> io::Result<()> {
    write_text_file(directory, TORN_FILE_NAME, "")
}

pub fn mark_complete(directory: &Path) {
    for name in [TORN_FILE_NAME, INCOMPLETE_FILE_NAME] {
        // If the removal fails, the next start only refuses `trust-disk`.
        if let Err(error) = remove_file_durably(&directory.join(name))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot remove {name}");
        }
    }
}

/// Returns whether nothing suggests that `directory` lacks an acknowledged entry.
pub fn is_trustable(directory: &Path) -> bool {
    is_complete(directory) && !has_torn_marker(directory)
}

pub fn has_torn_marker(directory: &Path) -> bool {
    !matches!(directory.join(TORN_FILE_NAME).try_exists(), Ok(false))
}

pub fn is_complete(directory: &Path) -> bool {
    matches!(directory.join(INCOMPLETE_FILE_NAME).try_exists(), Ok(false))
}

pub fn write_text_file(directory: &Path, name: &str, text: &str) -> io::Result<()> {
    let staged_path = directory.join(format!("{name}.tmp"));
    tenure_node::replace_file(&directory.join(name), &staged_path, |file| {
        file.write_all(text.as_bytes())
    })
    .map(drop)
}
