//! A source, a cluster, and the `tenure db import` between them.

use std::fs::File;
use std::path::PathBuf;

use rustix::process::Signal;
use tokio::process::{Child, Command};
use tokio_postgres::Client;

use crate::support::{
    PostgresServer, PostgresVersion, TestCluster, run_client, send_signal, wait_for_value,
};
use crate::{connect_to, query_lines};

pub const NAME: &str = "shop";

pub struct Fixture {
    pub cluster: TestCluster,
    pub source: Client,
    pub source_uri: String,
    _server: PostgresServer,
}

pub struct RunningImport {
    process: Child,
    output_path: PathBuf,
}

impl Fixture {
    pub async fn start(version: PostgresVersion, schema: &str) -> Self {
        Self::start_with(
            PostgresServer::start_with(version, &["--wal_level=logical"], &[]).await,
            schema,
        )
        .await
    }

    pub async fn start_with(server: PostgresServer, schema: &str) -> Self {
        let cluster = TestCluster::start(&["--gateways", "2", "--no-restart"]).await;
        let source_uri = server.create_database("source").await.1.uri;
        let source = connect_to(&source_uri).await;
        source.batch_execute(schema).await.unwrap();
        Self {
            cluster,
            source,
            source_uri,
            _server: server,
        }
    }

    pub fn start_import(&self, flags: &[&str]) -> RunningImport {
        self.start_import_of(&self.source_uri, flags, &[])
    }

    pub fn start_import_of(
        &self,
        uri: &str,
        flags: &[&str],
        environment: &[(&str, &str)],
    ) -> RunningImport {
        let output_path = self
            .cluster
            .get_data_path()
            .join(format!("import-{:x}.log", rand::random::<u64>()));
        let output = File::create(&output_path).unwrap();
        let mut command = Command::from(self.cluster.create_command(&["db", "import", NAME, uri]));
        command
            .args(flags)
            .envs(environment.iter().copied())
            .stdout(output.try_clone().unwrap())
            .stderr(output);
        RunningImport {
            process: command.kill_on_drop(true).spawn().unwrap(),
            output_path,
        }
    }

    pub async fn start_following(&self) -> RunningImport {
        let mut import = self.start_import(&["--follow"]);
        import.wait_for_text("following").await;
        import
    }

    pub async fn get_target_uri(&self) -> String {
        let mut command = Command::from(self.cluster.create_command(&["db", "url", NAME]));
        run_client(&mut command).await.trim().to_owned()
    }

    pub async fn connect_to_target(&self) -> Client {
        connect_to(&self.get_target_uri().await).await
    }

    /// Returns the number of slots and publications.
    pub async fn count_replication_objects(&self) -> usize {
        query_lines(&self.source, "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication").await.len()
    }

    pub async fn assert_nothing_remains(&self) {
        assert_eq!(self.count_replication_objects().await, 0);
        let list = self.cluster.get("/v1/databases").await.expect_status(200);
        let names = Vec::from_iter(
            list["databases"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| &it["name"]),
        );
        assert_eq!(names, ["demo"]);
    }

    /// Compares all rows, and the next value of each sequence.
    pub async fn assert_equal(&self) {
        let target = self.connect_to_target().await;
        let list = "SELECT CASE relkind WHEN 'S' THEN format('SELECT nextval(%L)', oid::regclass) ELSE 'TABLE ' || oid::regclass END
            FROM pg_class WHERE relkind IN ('r', 'S', 'v', 'm') AND oid >= 16384";
        let queries = query_lines(&self.source, list).await;
        assert!(!queries.is_empty());
        for query in queries {
            let (mut expected, mut actual) = tokio::join!(
                query_lines(&self.source, &query),
                query_lines(&target, &query)
            );
            expected.sort();
            actual.sort();
            assert_eq!(actual.len(), expected.len(), "{query}");
            for (actual, expected) in actual.iter().zip(&expected) {
                assert!(
                    actual == expected,
                    "{query}: {actual:.300} instead of {expected:.300}"
                );
            }
        }
        assert_eq!(self.count_replication_objects().await, 0);
    }
}

impl RunningImport {
    fn read_output(&self) -> String {
        std::fs::read_to_string(&self.output_path).unwrap()
    }

    pub fn assert_running(&mut self) {
        assert_eq!(
            self.process.try_wait().unwrap(),
            None,
            "{}",
            self.read_output()
        );
    }

    pub async fn wait_for_text(&mut self, text: &str) {
        let find_text = async || {
            self.assert_running();
            self.read_output().contains(text).then_some(())
        };
        wait_for_value(&format!("the import prints {text:?}"), find_text).await;
    }

    pub async fn kill(mut self) {
        self.assert_running();
        self.process.kill().await.unwrap();
    }

    pub fn interrupt(self) -> Self {
        send_signal(self.process.id().unwrap(), Signal::INT);
        self
    }

    async fn wait_for_exit(mut self, is_success_expected: bool) -> String {
        let status = wait_for_value("the import has ended", async || {
            self.process.try_wait().unwrap()
        })
        .await;
        let output = self.read_output();
        assert_eq!(
            status.code(),
            Some(i32::from(!is_success_expected)),
            "{output}"
        );
        output
    }

    pub async fn expect_success(self) -> String {
        self.wait_for_exit(true).await
    }

    pub async fn expect_error(self, expected_texts: &[&str]) -> String {
        let output = self.wait_for_exit(false).await;
        for text in expected_texts {
            assert!(output.contains(text), "{text:?} is not in:\n{output}");
        }
        output
    }
}
