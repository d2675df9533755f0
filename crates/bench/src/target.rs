//! The system under test, and the databases that a run creates on it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use reqwest::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tenure_protocol::SessionStatePolicy;
use tokio::time::{Instant, sleep};
use tokio_postgres::Config;

use crate::connection::{self, Connection};
use crate::error::Failure;
use crate::{AdminClient, Error, LoadOptions, Statements, Workload};

/// How long a deletion waits for the leases of closed sessions to end.
const DELETE_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway whose machine is off or cut off refuses nothing, so only a timeout leads to the next.
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub enum Target {
    Tenure {
        admin: AdminClient,
        gateways: Vec<(String, u16)>,
        /// The data directory of `tenure up`, if that runs the cluster on this machine.
        data_dir: Option<PathBuf>,
    },
    /// A PostgreSQL server, as a user who may create databases.
    Postgres(Box<Config>),
}

/// A server process on this machine.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Process {
    pub role: String,
    pub pid: u32,
    pub data_dir: Option<PathBuf>,
    pub monitoring_url: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Database {
    pub name: String,
    /// How to connect through each gateway.
    pub endpoints: Vec<Config>,
}

#[derive(Deserialize)]
pub(crate) struct ClusterFile<Node> {
    admin_urls: Vec<String>,
    admin_token: String,
    gateways: Vec<String>,
    pub nodes: Vec<Node>,
}

impl<Node: DeserializeOwned> ClusterFile<Node> {
    pub fn read_from(data_dir: &Path) -> Result<Self, Error> {
        let path = data_dir.join("cluster.json");
        let parse_file =
            || Ok::<Self, std::io::Error>(serde_json::from_slice(&std::fs::read(&path)?)?);
        parse_file().map_err(|error| Error::ClusterFile {
            path: path.clone(),
            reason: error.to_string(),
        })
    }
}

impl Target {
    /// Finds the cluster that `tenure up` runs on `data_dir`.
    pub fn from_data_dir(data_dir: &Path) -> Result<Self, Error> {
        let file = ClusterFile::<Process>::read_from(data_dir)?;
        Self::from_addresses(
            AdminClient::new(file.admin_urls, file.admin_token)?,
            &file.gateways,
            Some(data_dir.to_owned()),
        )
    }

    pub fn from_addresses(
        admin: AdminClient,
        gateways: &[String],
        data_dir: Option<PathBuf>,
    ) -> Result<Self, Error> {
        let parse_address = |address: &String| {
            let (host, port) = address.rsplit_once(':')?;
            Some((host.trim_matches(['[', ']']).to_owned(), port.parse().ok()?))
        };
        match gateways
            .iter()
            .map(parse_address)
            .collect::<Option<Vec<_>>>()
        {
            Some(gateways) if !gateways.is_empty() => Ok(Self::Tenure {
                admin,
                gateways,
                data_dir,
            }),
            _ => Err(Error::InvalidOptions(format!(
                "expected gateways as HOST:PORT, got {gateways:?}"
            ))),
        }
    }

    pub fn from_postgres_url(url: &str) -> Result<Self, Error> {
        let config = url
            .parse()
            .map_err(|error| Error::InvalidOptions(format!("--url: {}", Failure::Driver(error))))?;
        Ok(Self::Postgres(Box::new(config)))
    }

    pub fn get_admin(&self) -> Result<&AdminClient, Error> {
        match self {
            Self::Tenure { admin, .. } => Ok(admin),
            Self::Postgres(_) => Err(Error::InvalidOptions(
                "handoffs need a Tenure cluster, not --url".into(),
            )),
        }
    }

    /// Returns the current processes in `cluster.json`, or none while that file is missing.
    pub fn list_processes(&self) -> Vec<Process> {
        match self {
            Self::Tenure {
                data_dir: Some(data_dir),
                ..
            } => ClusterFile::read_from(data_dir).map_or(Vec::new(), |file| file.nodes),
            _ => Vec::new(),
        }
    }

    pub(crate) async fn create_database(
        &self,
        name: String,
        options: &LoadOptions,
    ) -> Result<Database, Error> {
        let mut endpoints: Vec<Config> = match self {
            Self::Tenure {
                admin, gateways, ..
            } => {
                let session_state = match options.statements {
                    Statements::Unnamed | Statements::Literal => SessionStatePolicy::Pin,
                    Statements::Named => SessionStatePolicy::Migrate,
                };
                let mut body = json!({
                    "name": name,
                    "size": options.size,
                    "session_state": session_state,
                    "autoscale": false,
                    // A session that reconnects may still hold its previous lease.
                    "max_sessions": (2 * options.session_count).max(1000),
                });
                if let Some(mode) = &options.concurrency_control {
                    body["concurrency_control"] = json!(mode);
                }
                admin.select_controller().await?;
                let created = admin
                    .call_api(Method::POST, "/v1/databases", Some(&body))
                    .await?;
                let get_field = |field: &str| created[field].as_str().unwrap_or_default();
                let mut config = Config::new();
                config
                    .dbname(&name)
                    .user(get_field("user"))
                    .password(get_field("password"))
                    .connect_timeout(TCP_CONNECT_TIMEOUT);
                gateways
                    .iter()
                    .map(|(host, port)| config.clone().host(host).port(*port).clone())
                    .collect()
            }
            Self::Postgres(config) => {
                execute_on_postgres(config, "create", &name, &format!("CREATE DATABASE {name}"))
                    .await?;
                // The other workloads are serializable at READ COMMITTED, where PostgreSQL is faster.
                if matches!(
                    options.workload,
                    Workload::Application | Workload::ListAppend
                ) {
                    let sql = format!(
                        "ALTER DATABASE {name} SET default_transaction_isolation = serializable"
                    );
                    execute_on_postgres(config, "configure", &name, &sql).await?;
                }
                vec![config.clone().dbname(&name).clone()]
            }
        };
        if let Some(isolation) = options.isolation {
            let level = isolation.get_sql_name().replace(' ', "\\ ");
            for config in &mut endpoints {
                let previous = config.get_options().unwrap_or_default();
                config.options(format!(
                    "{previous} -c default_transaction_isolation={level}"
                ));
            }
        }
        Ok(Database { name, endpoints })
    }

    pub async fn delete_database(&self, Database { name, .. }: &Database) -> Result<(), Error> {
        let admin = match self {
            Self::Tenure { admin, .. } => admin,
            Self::Postgres(config) => {
                let sql = format!(
                    "DROP DATABASE \"{}\" WITH (FORCE)",
                    name.replace('"', "\"\"")
                );
                return execute_on_postgres(config, "delete", name, &sql).await;
            }
        };
        admin.select_controller().await?;
        let deadline = Instant::now() + DELETE_TIMEOUT;
        loop {
            match admin
                .call_api(Method::DELETE, &format!("/v1/databases/{name}"), None)
                .await
            {
                Err(Error::AdminRefused { status: 409, .. }) if Instant::now() < deadline => {
                    sleep(connection::RECONNECT_INTERVAL).await;
                }
                result => return result.map(drop),
            }
        }
    }
}

async fn execute_on_postgres(
    config: &Config,
    action: &'static str,
    name: &str,
    sql: &str,
) -> Result<(), Error> {
    let execute = async {
        Connection::open(config, Statements::Unnamed)
            .await?
            .execute_script(sql)
            .await
    };
    execute.await.map_err(|failure| Error::Sql {
        action,
        database: name.to_owned(),
        failure,
    })
}
