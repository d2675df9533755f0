//! Runs clients that are not written in Rust. `scripts/install-test-clients` installs them, and
//! `clients/` has their version lists and the code through which their suites operate the cluster.

use std::path::Path;
use std::process::{Output, Stdio};

use tokio::process::Command;

use super::{TENURE, TIMEOUT, TestCluster};

const INSTALL_DIRECTORY: &str = concat!(env!("WORKSPACE_DIRECTORY"), "/target/test-clients");
const SUPPORT_DIRECTORY: &str = concat!(env!("WORKSPACE_DIRECTORY"), "/tests/support/clients");
const JAR_NAMES: [&str; 4] = ["postgresql", "HikariCP", "slf4j-api", "slf4j-nop"];

pub async fn run_command(command: &mut Command) -> Output {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(3 * TIMEOUT, output).await;
    output
        .unwrap_or_else(|_| panic!("{command:?} did not end"))
        .unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/install-test-clients"))
}

/// Returns the standard output of a command that must succeed.
pub async fn run_client(command: &mut Command) -> String {
    let output = run_command(command).await;
    let stdout = String::from_utf8_lossy(&output.stdout);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout.into_owned()
}

impl TestCluster {
    fn create_suite_command(&self, program: &str) -> Command {
        let binary_directory = Path::new(TENURE).parent().unwrap().display();
        let path = format!("{binary_directory}:{}", std::env::var("PATH").unwrap());
        let mut command = Command::new(program);
        command
            .env("PATH", path)
            .env("TENURE_DATA_DIR", self.get_data_path())
            .env_remove("TENURE_ADMIN_URL")
            // An offset from UTC exposes conversions that would otherwise cancel out.
            .env("TZ", "Asia/Kolkata");
        command
    }

    /// Returns a shell command that finds the installed packages and their programs.
    pub fn create_shell_command(&self, script: &str) -> Command {
        let mut command = self.create_suite_command("sh");
        let script = format!(r#"PATH="$0/venv/bin:$NODE_PATH/.bin:$PATH"; {script}"#);
        command
            .args(["-ec", &script, INSTALL_DIRECTORY])
            .env("NODE_PATH", format!("{INSTALL_DIRECTORY}/node_modules"))
            .env("PYTHONDONTWRITEBYTECODE", "1");
        command
    }

    pub async fn run_python_suite(&self, path: &str) {
        let mut command =
            self.create_suite_command(&format!("{INSTALL_DIRECTORY}/venv/bin/python"));
        command
            .args([
                "-B",
                "-m",
                "pytest",
                "-p",
                "no:cacheprovider",
                "--tb=short",
                path,
            ])
            .env("PYTHONPATH", SUPPORT_DIRECTORY);
        run_client(&mut command).await;
    }

    pub async fn run_node_suite(&self, path: &str) {
        let module_path = format!("{INSTALL_DIRECTORY}/node_modules:{SUPPORT_DIRECTORY}");
        let mut command = self.create_suite_command("node");
        run_client(command.args(["--test", path]).env("NODE_PATH", module_path)).await;
    }

    /// Compiles the class at `path`, and runs its `main`.
    pub async fn run_java_suite(&self, path: &str) {
        let output_directory = self.get_data_path().join("classes");
        let jars = JAR_NAMES.map(|name| format!("/usr/share/java/{name}.jar"));
        let class_path = format!("{}:{}", jars.join(":"), output_directory.display());
        let mut compiler = Command::new("javac");
        compiler.args(["-cp", &class_path, "-sourcepath", SUPPORT_DIRECTORY, path]);
        run_client(compiler.arg("-d").arg(&output_directory)).await;
        let mut command = self.create_suite_command("java");
        let class_name = Path::new(path).file_stem().unwrap();
        run_client(command.args(["-cp", &class_path]).arg(class_name)).await;
    }
}
