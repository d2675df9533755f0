//! Runs unmodified ORM applications on PostgreSQL 15 and on a cluster, and compares what they print.

use std::cell::Cell;

use reqwest::Url;
use serde_json::json;
use support::{PostgresServer, TestCluster, TestDatabase, run_client};
use tenure_test_support as support;

/// Shell scripts, which run in the application's directory.
struct Application {
    directory_name: &'static str,
    /// `migrate` if the driver names its statements.
    session_state: &'static str,
    /// Applies the first migration, adds rows, and applies the migration that alters their columns.
    migrate: &'static str,
    /// Runs `$HANDOFF_COMMAND` inside its transactions. `$LABEL` makes the rows of each run unique.
    run: &'static str,
    /// Compares the schema with the models and with the list of migrations.
    inspect: &'static str,
}

/// A database on each server.
struct DatabasePair<'a> {
    cluster: &'a TestCluster,
    directory_name: &'static str,
    reference: TestDatabase,
    tenure: TestDatabase,
}

impl DatabasePair<'_> {
    async fn run_script(&self, database: &TestDatabase, script: &str) -> String {
        let url = Url::parse(&database.uri).unwrap();
        let handoff_command = match database.uri == self.tenure.uri {
            true => format!("tenure db move {}", database.name),
            false => "true".to_owned(),
        };
        let mut command = self.cluster.create_shell_command(script);
        command
            .current_dir(format!("tests/applications/{}", self.directory_name))
            .envs([
                ("DATABASE_URL", &*database.uri),
                ("PGHOST", url.host_str().unwrap()),
                ("PGPORT", &url.port().unwrap().to_string()),
                ("PGDATABASE", &database.name),
                ("PGUSER", &database.user),
                ("PGPASSWORD", &database.password),
                ("HANDOFF_COMMAND", &handoff_command),
                ("LABEL", &self.tenure.name),
                ("DJANGO_SETTINGS_MODULE", "settings"),
            ]);
        run_client(&mut command).await
    }

    async fn compare_outputs(&self, script: &str) {
        let (expected, actual) = tokio::join!(
            self.run_script(&self.reference, script),
            self.run_script(&self.tenure, script)
        );
        assert!(!expected.is_empty(), "no output from {script}");
        for (actual_line, expected_line) in actual.lines().zip(expected.lines()) {
            assert_eq!(actual_line, expected_line, "in the output of {script}");
        }
        assert_eq!(actual, expected);
    }

    async fn compare_outputs_during_handoffs(&self, script: &str) {
        let is_done = Cell::new(false);
        // The session's lease keeps the writer running.
        let _session = self.cluster.connect(&self.tenure).await;
        let compare_outputs = async {
            self.compare_outputs(script).await;
            is_done.set(true);
        };
        let repeat_handoffs = async {
            while !is_done.get() {
                let path = self
                    .cluster
                    .request_handoff(&self.tenure.name, json!({}))
                    .await;
                self.cluster
                    .wait_for_handoff_state(&path, "completed")
                    .await;
            }
        };
        tokio::join!(compare_outputs, repeat_handoffs);
    }

    async fn load_reference_dump(&self) {
        let path = self.cluster.get_data_path().join("dump.sql");
        let [pg_dump, psql] = ["pg_dump", "psql"].map(PostgresServer::find_program);
        self.run_script(&self.reference, &format!("{pg_dump:?} -f {path:?}"))
            .await;
        self.run_script(
            &self.tenure,
            &format!("{psql:?} -Xq -v ON_ERROR_STOP=1 -f {path:?}"),
        )
        .await;
    }
}

async fn start_servers() -> (TestCluster, PostgresServer) {
    let flags = ["--controllers", "1", "--compute", "small=2"];
    tokio::join!(TestCluster::start(&flags), PostgresServer::start())
}

async fn check_application(application: Application) {
    let (cluster, server) = start_servers().await;
    let options = json!({ "session_state": application.session_state, "autoscale": false });
    let mut databases = DatabasePair {
        cluster: &cluster,
        directory_name: application.directory_name,
        reference: server.create_database("migrated").await.1,
        tenure: cluster.create_database("migrated", options.clone()).await,
    };
    databases
        .compare_outputs_during_handoffs(application.migrate)
        .await;
    databases.compare_outputs(application.run).await;
    databases.compare_outputs(application.inspect).await;

    databases.tenure = cluster.create_database("restored", options).await;
    databases.load_reference_dump().await;
    databases.compare_outputs(application.run).await;
    databases.compare_outputs(application.inspect).await;
}

#[tokio::test]
async fn django_matches() {
    check_application(Application {
        directory_name: "django",
        session_state: "pin",
        migrate: "python -m django migrate shop 0001; psql -Xf seed.sql; python -m django migrate
            python -m django loaddata tags",
        run: "python application.py $LABEL",
        inspect: "python -m django migrate; python -m django inspectdb; python -m django dumpdata shop",
    })
    .await;
}

#[tokio::test]
async fn sqlalchemy_with_alembic_matches() {
    check_application(Application {
        directory_name: "sqlalchemy",
        session_state: "migrate",
        migrate: "alembic upgrade first; psql -Xf seed.sql; alembic upgrade head",
        run: "python application.py $LABEL",
        inspect: "alembic check",
    })
    .await;
}

#[tokio::test]
async fn knex_matches() {
    check_application(Application {
        directory_name: "knex",
        session_state: "pin",
        migrate: "knex migrate:up; psql -Xf seed.sql; knex migrate:latest",
        run: "node application.js $LABEL",
        inspect: "knex migrate:latest",
    })
    .await;
}

#[tokio::test]
async fn drizzle_matches() {
    check_application(Application {
        directory_name: "drizzle",
        session_state: "pin",
        // Its output is an animation.
        migrate: "drizzle-kit migrate >&2; psql -Xc 'TABLE posts'",
        run: "node application.js $LABEL",
        inspect: "drizzle-kit migrate >&2; psql -Xc 'TABLE drizzle.__drizzle_migrations ORDER BY id'",
    })
    .await;
}

#[tokio::test]
async fn active_record_sequelize_and_typeorm_create_and_read_a_table() {
    let (cluster, server) = start_servers().await;
    let databases = DatabasePair {
        cluster: &cluster,
        directory_name: "connections",
        reference: server.create_database("notes").await.1,
        tenure: cluster.create_database("notes", json!({})).await,
    };
    for script in [
        "ruby active_record.rb",
        "node sequelize.js",
        "node typeorm.js",
    ] {
        databases.compare_outputs(script).await;
    }
}
