//! The fleet's databases, their contents, and the checked statements that scenarios run.
//!
//! Each database has an indexed table whose keys follow from the database's index, so a row from
//! the wrong page or database is noticed. One counter takes every write, so a lost or repeated
//! write is noticed too.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_postgres::Config;
use tokio_postgres::types::Type;

use super::nodes::{LocalCluster, create_file_error};
use crate::connection::{Connection, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::{Error, Statements, Target};

/// With its index entry.
pub const ROW_SIZE_BYTES: f64 = 128.0;
const NOTE_LENGTH: i64 = 100;
const ROWS_PER_INSERT: usize = 20_000;
/// Odd, so that distinct rows get distinct, scattered customers.
const KEY_MULTIPLIER: i64 = 2_654_435_761;

#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    password: String,
    /// Zero for a database that was never filled.
    pub row_count: i64,
    /// The counter's last acknowledged value, and the writes sent since then.
    write_count: AtomicI64,
    unacknowledged_count: AtomicI64,
    /// Whether this run has connected to the database.
    #[serde(skip)]
    is_woken: AtomicBool,
}

impl Member {
    pub fn new(name: String, password: String, row_count: i64) -> Self {
        let (write_count, unacknowledged_count, is_woken) = Default::default();
        Self {
            name,
            password,
            row_count,
            write_count,
            unacknowledged_count,
            is_woken,
        }
    }
}

pub struct Population {
    pub members: Vec<Member>,
    gateways: Vec<(String, u16)>,
    /// The count and first message for each label.
    failures: Mutex<BTreeMap<String, (u64, String)>>,
}

pub fn get_population_path(cluster: &LocalCluster) -> PathBuf {
    cluster.data_dir.join("fleet.json")
}

impl Population {
    pub fn new(cluster: &LocalCluster, members: Vec<Member>) -> Self {
        let Target::Tenure { gateways, .. } = &cluster.target else {
            unreachable!("a local cluster is a Tenure cluster");
        };
        Self {
            members,
            gateways: gateways.clone(),
            failures: Mutex::default(),
        }
    }

    pub fn read(cluster: &LocalCluster) -> Result<Self, Error> {
        let path = get_population_path(cluster);
        let parse_file = || Ok::<_, std::io::Error>(serde_json::from_slice(&fs::read(&path)?)?);
        let members = parse_file().map_err(|error| {
            create_file_error(
                &path,
                format_args!("{error}; run `tenure-bench fleet create` first"),
            )
        })?;
        Ok(Self::new(cluster, members))
    }

    pub fn save(&self, cluster: &LocalCluster) -> Result<(), Error> {
        let path = get_population_path(cluster);
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let write_file = || {
            options
                .open(&path)?
                .write_all(&serde_json::to_vec(&self.members)?)
        };
        write_file().map_err(|error| create_file_error(&path, error))
    }

    /// Scenarios use the first databases, which are the filled ones.
    pub fn check_filled_count(&self, required_count: usize) -> Result<(), Error> {
        match self.members.iter().filter(|it| it.row_count > 0).count() {
            count if count >= required_count => Ok(()),
            count => Err(Error::InvalidOptions(format!(
                "the scenario needs {required_count} filled databases, and the fleet has {count}"
            ))),
        }
    }

    pub fn list_woken_names(&self) -> Vec<&str> {
        let members = self.members.iter().filter(|it| it.is_woken.load(Relaxed));
        members.map(|member| member.name.as_str()).collect()
    }

    /// Counts `result` if it is a failure.
    pub fn record_result<T>(&self, result: Result<T, Failure>) -> Result<T, Failure> {
        result.inspect_err(|failure| {
            let mut failures = self.failures.lock().expect("no holder panics");
            let entry = failures.entry(failure.get_label().to_owned());
            entry.or_insert_with(|| (0, failure.to_string())).0 += 1;
        })
    }

    pub fn take_failures(&self) -> BTreeMap<String, (u64, String)> {
        std::mem::take(&mut self.failures.lock().expect("no holder panics"))
    }

    pub fn convert_failure(&self, action: &'static str, index: usize, failure: Failure) -> Error {
        let database = self.members[index].name.clone();
        Error::Sql {
            action,
            database,
            failure,
        }
    }

    /// Opens a session to database `index`. Consecutive values of `gateway_index` take turns.
    pub async fn connect_to_database(
        &self,
        index: usize,
        gateway_index: usize,
    ) -> Result<Connection, Failure> {
        let member = &self.members[index];
        member.is_woken.store(true, Relaxed);
        let (host, port) = &self.gateways[gateway_index % self.gateways.len()];
        let mut config = Config::new();
        config
            .host(host)
            .port(*port)
            .dbname(&member.name)
            .user(&member.name)
            .password(&member.password);
        Connection::open(&config, Statements::Unnamed).await
    }

    pub async fn fill_database(&self, index: usize) -> Result<(), Failure> {
        let (row_count, blob_size) = (self.members[index].row_count, NOTE_LENGTH / 2);
        let connection = self.connect_to_database(index, index).await?;
        let script = "CREATE TABLE orders (id BIGINT PRIMARY KEY, customer BIGINT, note TEXT);
             CREATE TABLE counter (write_count BIGINT);
             INSERT INTO counter VALUES (0)";
        connection.execute_script(script).await?;
        for first_id in (1..=row_count).step_by(ROWS_PER_INSERT) {
            let last_id = row_count.min(first_id + ROWS_PER_INSERT as i64 - 1);
            let script = format!(
                "WITH RECURSIVE ids(id) AS (SELECT {first_id} UNION ALL SELECT id + 1 FROM ids WHERE id < {last_id})
                 INSERT INTO orders
                 SELECT id, (id * {KEY_MULTIPLIER} + {index}) % 4294967296, hex(randomblob({blob_size})) FROM ids"
            );
            connection.execute_script(&script).await?;
        }
        let script = "CREATE UNIQUE INDEX orders_by_customer ON orders (customer)";
        connection.execute_script(script).await?;
        connection.close_session().await;
        Ok(())
    }

    pub fn choose_order(&self, index: usize) -> i64 {
        rand::random_range(1..=self.members[index].row_count)
    }

    /// Reads row `id` through the index.
    pub async fn read_order(
        &self,
        index: usize,
        id: i64,
        connection: &mut Connection,
    ) -> Result<(), Failure> {
        let customer = (id * KEY_MULTIPLIER + index as i64) % (1 << 32);
        let sql = "SELECT id, note FROM orders WHERE customer = $1";
        let rows = timeout(
            REQUEST_TIMEOUT,
            connection.query_rows(sql, &[(&customer, Type::INT8)]),
        )
        .await??;
        let decode_row = |row: &tokio_postgres::Row| {
            Some((
                row.try_get::<_, i64>(0).ok()?,
                row.try_get::<_, &str>(1).ok()?.len() as i64,
            ))
        };
        match &rows.iter().map(decode_row).collect::<Vec<_>>()[..] {
            [Some(answer)] if *answer == (id, NOTE_LENGTH) => Ok(()),
            answers => Err(Failure::WrongAnswer(format!(
                "database {index} returned {answers:?} for the customer of order {id}"
            ))),
        }
    }

    /// Increments the counter. Only one call may run at a time for each database.
    pub async fn write_counter(
        &self,
        index: usize,
        connection: &mut Connection,
    ) -> Result<(), Failure> {
        let member = &self.members[index];
        let previous = member.write_count.load(Relaxed);
        let expected =
            previous + 1..=previous + member.unacknowledged_count.fetch_add(1, Relaxed) + 1;
        let sql = "UPDATE counter SET write_count = write_count + 1 RETURNING write_count";
        let rows = timeout(REQUEST_TIMEOUT, connection.query_rows(sql, &[])).await??;
        match &rows
            .iter()
            .map(|row| row.try_get(0).ok())
            .collect::<Vec<_>>()[..]
        {
            [Some(write_count)] if expected.contains(write_count) => {
                member.write_count.store(*write_count, Relaxed);
                member.unacknowledged_count.store(0, Relaxed);
                Ok(())
            }
            answers => Err(Failure::WrongAnswer(format!(
                "database {index} returned the write count {answers:?}, expected one in {expected:?}"
            ))),
        }
    }
}
