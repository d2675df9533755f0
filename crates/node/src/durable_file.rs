//! Replaces a file so that a crash or a power loss leaves either its old or its new contents.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Creates `staged_path`, passes it to `write_contents`, and renames it to `path`. Returns the file
/// once its contents and name are durable.
pub fn replace_file(
    path: &Path,
    staged_path: &Path,
    write_contents: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let mut file = File::create(staged_path)?;
    write_contents(&mut file)
        .and_then(|()| file.sync_all())
        .and_then(|()| rename_durably(staged_path, path, sync_parent_directory))
        .inspect_err(|_| _ = fs::remove_file(staged_path))?;
    Ok(file)
}

pub fn remove_file_durably(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_parent_directory(path)
}

pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn rename_durably(
    source_path: &Path,
    path: &Path,
    sync_parent: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    // ext4 with `data=writeback` frees a replaced file's blocks before the rename is durable, unless
    // the file is open.
    let _replaced_file = path.exists().then(|| File::open(path)).transpose()?;
    fs::rename(source_path, path)?;
    sync_parent(path)
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    #[test]
    fn failed_write_keeps_the_file_and_leaves_no_other() {
        let directory = TempDir::new().unwrap();
        let [path, staged_path] = ["file", "file.tmp"].map(|name| directory.path().join(name));
        fs::write(&path, "old").unwrap();
        replace_file(&path, &staged_path, |_| {
            Err(io::ErrorKind::StorageFull.into())
        })
        .unwrap_err();
        assert_eq!(fs::read(path).unwrap(), b"old");
        assert!(!staged_path.exists());
    }

    /// A file system frees the blocks of a file that has neither a name nor a descriptor.
    #[test]
    #[cfg(target_os = "linux")]
    fn replaced_file_stays_open_until_its_rename_is_durable() {
        let directory = TempDir::new().unwrap();
        let [source_path, path] = ["snapshot.tmp", "snapshot"].map(|name| {
            let path = directory.path().canonicalize().unwrap().join(name);
            std::fs::write(&path, name).unwrap();
            path
        });
        let mut open_paths = Vec::new();
        let list_open_paths = |_: &_| {
            let descriptors = std::fs::read_dir("/proc/self/fd")?.flatten();
            open_paths.extend(descriptors.flat_map(|entry| entry.path().read_link()));
            Ok(())
        };
        rename_durably(&source_path, &path, list_open_paths).unwrap();
        assert!(open_paths.contains(&path.with_file_name("snapshot (deleted)")));
    }
}
