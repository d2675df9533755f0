//! Runs PostgreSQL with the `C.UTF-8` locale: version 15, which is the reference, or 18.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use super::{PortRange, TestDatabase, run_client, wait_until};

/// Where `scripts/install-test-clients` finds or installs the programs.
const PROGRAM_DIRECTORIES: [&str; 3] = [
    "/usr/lib/postgresql/15/bin",
    "/opt/tenure-test-postgresql/bin",
    concat!(
        env!("WORKSPACE_DIRECTORY"),
        "/target/test-clients/postgresql/bin"
    ),
];
const NEWEST_PROGRAM_DIRECTORIES: [&str; 2] = [
    "/opt/tenure-test-postgresql-18/bin",
    concat!(
        env!("WORKSPACE_DIRECTORY"),
        "/target/test-clients/postgresql-18/bin"
    ),
];
/// PostgreSQL refuses to run as root, which runs it as `nobody` instead.
const NOBODY_ID: u32 = 65534;
const USER: &str = "postgres";

#[derive(Clone, Copy, Debug)]
pub enum PostgresVersion {
    V15,
    V18,
}

impl PostgresVersion {
    pub fn find_program(self, program: &str) -> PathBuf {
        let directories: &[&str] = match self {
            Self::V15 => &PROGRAM_DIRECTORIES,
            Self::V18 => &NEWEST_PROGRAM_DIRECTORIES,
        };
        let mut paths = directories.iter().map(|it| Path::new(it).join(program));
        let path = paths.find(|path| path.exists());
        path.unwrap_or_else(|| {
            panic!("PostgreSQL {self:?} is missing: run scripts/install-test-clients")
        })
    }
}

pub struct PostgresServer {
    process: Child,
    password: String,
    ports: PortRange,
    _directory: TempDir,
}

impl PostgresServer {
    pub async fn start() -> Self {
        Self::start_with(PostgresVersion::V15, &[], &[]).await
    }

    /// `arguments` are for `postgres`. `files` has the name and the text of files for its data directory.
    pub async fn start_with(
        version: PostgresVersion,
        arguments: &[&str],
        files: &[(&str, &str)],
    ) -> Self {
        let directory = TempDir::with_prefix("tenure-postgres-").unwrap();
        let path = directory.path().to_owned();
        assign_to_server(&path);
        let password = format!("{:x}", rand::random::<u128>());
        fs::write(path.join("password"), &password).unwrap();
        let output = create_command(version, "initdb", &path)
            .args([
                "--locale=C.UTF-8",
                "--encoding=UTF8",
                "--no-sync",
                "--username",
                USER,
            ])
            .args(["--auth=scram-sha-256", "--pwfile=password"])
            .output()
            .unwrap();
        assert!(output.status.success(), "initdb failed: {output:?}");
        for (name, text) in files {
            let path = path.join("data").join(name);
            fs::write(&path, text).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
            assign_to_server(&path);
        }

        let ports = PortRange::reserve();
        let process = create_command(version, "postgres", &path)
            .arg(format!("--port={}", ports.base_port))
            .args(["--listen_addresses=127.0.0.1", "--unix_socket_directories="])
            .args([
                "--fsync=off",
                "--jit=off",
                "--timezone=UTC",
                "--log_min_messages=log",
            ])
            .args(arguments)
            .stderr(File::create(path.join("log")).unwrap())
            .spawn()
            .unwrap();
        let mut server = Self {
            process,
            password,
            ports,
            _directory: directory,
        };
        wait_until("PostgreSQL takes connections", async || {
            let log = fs::read_to_string(path.join("log")).unwrap();
            assert!(
                server.process.try_wait().unwrap().is_none(),
                "PostgreSQL exited: {log}"
            );
            log.contains("ready to accept connections")
        })
        .await;
        server
    }

    /// Creates an empty database, and returns its address and its credentials.
    pub async fn create_database(&self, name: &str) -> (String, TestDatabase) {
        let (address, password) = (
            format!("127.0.0.1:{}", self.ports.base_port),
            self.password.clone(),
        );
        let [own_uri, uri] = ["postgres", name]
            .map(|name| format!("postgresql://{USER}:{password}@{address}/{name}"));
        let mut command = tokio::process::Command::new(Self::find_program("psql"));
        run_client(command.args(["-Xc", &format!("CREATE DATABASE {name}"), &own_uri])).await;
        (
            address,
            TestDatabase {
                name: name.to_owned(),
                user: USER.to_owned(),
                password,
                uri,
            },
        )
    }

    pub fn find_program(program: &str) -> PathBuf {
        PostgresVersion::V15.find_program(program)
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        // SIGQUIT is PostgreSQL's immediate shutdown, which also ends its other processes.
        if self.process.try_wait().is_ok_and(|status| status.is_none()) {
            let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
            let _ = self.process.wait();
        }
    }
}

fn assign_to_server(path: &Path) {
    if geteuid().is_root() {
        std::os::unix::fs::chown(path, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
    }
}

fn create_command(version: PostgresVersion, program: &str, directory: &Path) -> Command {
    let mut command = Command::new(version.find_program(program));
    command
        .current_dir(directory)
        .env_clear()
        .args(["-D", "data"]);
    if geteuid().is_root() {
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    command
}
