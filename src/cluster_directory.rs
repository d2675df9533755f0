//! The data directory of a local cluster, which `tenure up` writes and the admin commands read.
//!
//! ```text
//! cluster.json      addresses, token and processes; exists only while the cluster is up
//! settings.json     what later starts must remember
//! cluster-secret    admin-token
//! passwords/NAME    of each database that this CLI created; the catalog has only a verifier
//! nodes/ID/         logs/ID.log         object-store/
//! ```

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_protocol::Role;

pub const DEFAULT_PATH: &str = "./.tenure";

/// The contents of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterManifest {
    pub admin_urls: Vec<String>,
    pub admin_token: String,
    pub gateways: Vec<String>,
    #[serde(default)]
    pub http_urls: Vec<String>,
    pub nodes: Vec<NodeManifest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeManifest {
    pub id: String,
    pub role: Role,
    pub failure_domain: Option<String>,
    pub pid: u32,
    pub data_dir: Option<PathBuf>,
    pub argv: Vec<String>,
    pub monitoring_url: Option<String>,
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: &Path) -> anyhow::Result<Self> {
        let path = std::path::absolute(path).context("invalid --data-dir")?;
        anyhow::ensure!(path.to_str().is_some(), "--data-dir is not valid UTF-8");
        Ok(Self(path))
    }

    /// Returns the default directory of the working directory or of its nearest parent that has one.
    pub fn find_nearest() -> anyhow::Result<Self> {
        let working_directory = std::env::current_dir()?;
        let mut paths = working_directory
            .ancestors()
            .map(|parent| parent.join(DEFAULT_PATH));
        // Another user's cluster, such as one in /tmp, must not receive this user's commands.
        let user_id = rustix::process::geteuid().as_raw();
        let nearest =
            paths.find(|path| fs::metadata(path).is_ok_and(|metadata| metadata.uid() == user_id));
        Self::new(nearest.as_deref().unwrap_or(Path::new(DEFAULT_PATH)))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    pub fn get_settings_path(&self) -> PathBuf {
        self.0.join("settings.json")
    }

    pub fn get_secret_path(&self) -> PathBuf {
        self.0.join("cluster-secret")
    }

    pub fn get_admin_token_path(&self) -> PathBuf {
        self.0.join("admin-token")
    }

    pub fn get_object_store_path(&self) -> PathBuf {
        self.0.join("object-store")
    }

    pub fn get_node_path(&self, node_id: &str) -> PathBuf {
        self.0.join("nodes").join(node_id)
    }

    pub fn get_log_path(&self, node_id: &str) -> PathBuf {
        self.0.join("logs").join(format!("{node_id}.log"))
    }

    /// `database_name` must be one that the controller accepted, and so is a plain file name.
    pub fn get_password_path(&self, database_name: &str) -> PathBuf {
        self.0.join("passwords").join(database_name)
    }

    /// The password of the last deleted database with that name, which an undeletion brings back.
    pub fn get_deleted_password_path(&self, database_name: &str) -> PathBuf {
        (self.get_password_path(database_name)).with_extension("deleted")
    }
}

/// Returns `None` if the file does not exist.
pub fn read_text(path: &Path) -> anyhow::Result<Option<String>> {
    match tenure_node::read_text_file(path) {
        Ok(text) => Ok(Some(text)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let value = read_text(path)?.map(|text| serde_json::from_str(&text));
    value
        .transpose()
        .with_context(|| format!("cannot parse {}", path.display()))
}

/// Creates the absolute `path` and its missing ancestors, and syncs the parent of each.
pub fn create_durable_directory(path: &Path, builder: &DirBuilder) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_durable_directory(parent, builder)?;
    match builder.create(path) {
        Err(error) if !path.is_dir() => Err(error),
        _ => File::open(parent)?.sync_all(),
    }
}

/// Replaces the file atomically and durably. It has mode 0600.
pub fn write_text(path: &Path, text: &str) -> anyhow::Result<()> {
    let write_file = || {
        let parent = path.parent().unwrap_or(path);
        create_durable_directory(parent, &DirBuilder::new())?;
        let mut file = tempfile::NamedTempFile::new_in(parent)?;
        writeln!(file, "{text}")?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(parent)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_text(path, &serde_json::to_string_pretty(value)?)
}

/// Removes `destination` if `source` does not exist.
pub fn move_file(source: &Path, destination: &Path) -> anyhow::Result<()> {
    match fs::rename(source, destination) {
        Err(error) if error.kind() == ErrorKind::NotFound => remove_file(destination),
        result => result.with_context(|| format!("cannot move {}", source.display())),
    }
}

pub fn remove_file(path: &Path) -> anyhow::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
