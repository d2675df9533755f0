//! The tables, statements and final check of each interactive workload.

use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Serialize;
use tenure_checker::Isolation;
use tokio_postgres::Row;
use tokio_postgres::types::{ToSql, Type};

use super::orm;
use crate::connection::Connection;
use crate::delay::Delay;
use crate::error::Failure;

const ACCOUNTS_PER_BRANCH: u64 = 100_000;
const TELLERS_PER_BRANCH: i64 = 10;
const LINES_PER_ORDER: i64 = 3;
pub const INSERT_EVENT: &str = "INSERT INTO event (account, amount) VALUES ($1, $2)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Script {
    /// One INSERT
    Insert,
    /// An INSERT with RETURNING id, and three rows that refer to it
    Order,
    /// pgbench's tpcb-like
    Tpcb,
    /// A SELECT of one row, the same for all sessions, and an UPDATE to the value plus one
    HotRow,
    /// Like hot-row, with SELECT ... FOR UPDATE
    LockedRow,
    /// Like insert, while one more session repeats it and idles for a second before each COMMIT
    Idle,
    /// An ORM's requests to a shop: joins, prefetches and aggregates, and in half of them a purchase
    Orm,
}

/// A session whose every statement costs a round trip.
pub struct RemoteSession {
    pub connection: Connection,
    pub delay: Delay,
}

impl RemoteSession {
    pub async fn execute_script(&self, sql: &str) -> Result<(), Failure> {
        self.delay.wait_for_delay().await;
        self.connection.execute_script(sql).await
    }

    pub async fn query_rows(&mut self, sql: &str, values: &[i64]) -> Result<Vec<Row>, Failure> {
        let parameters = values
            .iter()
            .map(|value| (value as &(dyn ToSql + Sync), Type::INT8));
        let parameters: Vec<_> = parameters.collect();
        self.delay.wait_for_delay().await;
        self.connection.query_rows(sql, &parameters).await
    }

    pub async fn query_integer(&mut self, sql: &str, values: &[i64]) -> Result<i64, Failure> {
        match &*self.query_rows(sql, values).await? {
            [row] => Ok(row.try_get(0)?),
            rows => Err(Failure::WrongAnswer(format!(
                "{sql} returned {} rows",
                rows.len()
            ))),
        }
    }
}

pub fn get_account_count(scale: u32) -> u64 {
    ACCOUNTS_PER_BRANCH * u64::from(scale)
}

impl Script {
    pub fn list_setup_statements(self, scale: u32) -> Vec<String> {
        let create_balances = |table: &str, row_count: u64| {
            [
                format!(
                    "CREATE TABLE {table} (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL, filler TEXT)"
                ),
                format!(
                    "INSERT INTO {table} SELECT i, 0, '{:84}' FROM generate_series(1, {row_count}) AS i",
                    ""
                ),
            ]
        };
        let mut statements = vec![
            "CREATE TABLE event (id BIGSERIAL PRIMARY KEY, account BIGINT, amount BIGINT, \
             created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP)"
                .to_owned(),
        ];
        match self {
            Self::Insert | Self::Idle => {}
            Self::Order => statements.extend([
                "CREATE TABLE line (id BIGSERIAL PRIMARY KEY, event BIGINT REFERENCES event, amount BIGINT)".into(),
                "CREATE INDEX line_event ON line (event)".into(),
            ]),
            Self::Tpcb => {
                statements.extend(create_balances("account", get_account_count(scale)));
                statements.extend(create_balances("teller", TELLERS_PER_BRANCH as u64 * u64::from(scale)));
                statements.extend(create_balances("branch", scale.into()));
            }
            Self::HotRow | Self::LockedRow => statements.extend(create_balances("account", 1)),
            Self::Orm => statements.extend(orm::list_setup_statements(scale)),
        }
        statements
    }

    /// Runs the statements between `BEGIN` and `COMMIT`.
    pub async fn run_statements(
        self,
        session: &mut RemoteSession,
        account: i64,
        scale: u32,
        random: &mut SmallRng,
    ) -> Result<(), Failure> {
        const SELECT_BALANCE: &str = "SELECT balance FROM account WHERE id = $1";
        let amount = random.random_range(-5000..=5000);
        match self {
            Self::Insert | Self::Idle => {
                drop(session.query_rows(INSERT_EVENT, &[account, amount]).await?)
            }
            Self::Order => {
                let sql = "INSERT INTO event (account, amount) VALUES ($1, $2) RETURNING id";
                let id = session.query_integer(sql, &[account, amount]).await?;
                for _ in 0..LINES_PER_ORDER {
                    let sql = "INSERT INTO line (event, amount) VALUES ($1, $2)";
                    session.query_rows(sql, &[id, amount]).await?;
                }
            }
            Self::Tpcb => {
                let teller = random.random_range(1..=TELLERS_PER_BRANCH * i64::from(scale));
                let branch = random.random_range(1..=i64::from(scale));
                let sql = "UPDATE account SET balance = balance + $1 WHERE id = $2";
                session.query_rows(sql, &[amount, account]).await?;
                session.query_integer(SELECT_BALANCE, &[account]).await?;
                let sql = "UPDATE teller SET balance = balance + $1 WHERE id = $2";
                session.query_rows(sql, &[amount, teller]).await?;
                let sql = "UPDATE branch SET balance = balance + $1 WHERE id = $2";
                session.query_rows(sql, &[amount, branch]).await?;
                session.query_rows(INSERT_EVENT, &[account, amount]).await?;
            }
            Self::HotRow | Self::LockedRow => {
                let sql = match self {
                    Self::LockedRow => "SELECT balance FROM account WHERE id = $1 FOR UPDATE",
                    _ => SELECT_BALANCE,
                };
                let balance = session.query_integer(sql, &[1]).await?;
                let sql = "UPDATE account SET balance = $1 WHERE id = 1";
                session.query_rows(sql, &[balance + 1]).await?;
            }
            Self::Orm => orm::run_request(session, account, scale, random).await?,
        }
        Ok(())
    }

    /// Returns each query of the final check with its result after `commit_count` commits.
    pub fn list_invariants(
        self,
        commit_count: i64,
        isolation: Option<Isolation>,
    ) -> Vec<(String, i64)> {
        let event_count = ("SELECT count(*) FROM event".into(), commit_count);
        match self {
            Self::Insert | Self::Idle => vec![event_count],
            Self::Order => vec![
                event_count,
                (
                    "SELECT count(*) FROM line JOIN event ON event.id = line.event AND event.amount = line.amount".into(),
                    LINES_PER_ORDER * commit_count,
                ),
            ],
            Self::Tpcb => vec![
                event_count,
                (
                    "SELECT count(*) FROM (SELECT sum(amount) FROM event UNION SELECT sum(balance) FROM account \
                     UNION SELECT sum(balance) FROM teller UNION SELECT sum(balance) FROM branch) AS sums".into(),
                    1,
                ),
            ],
            Self::Orm => vec![event_count, (orm::COUNT_DISTINCT_TOTALS.into(), 1)],
            // This level allows lost updates.
            Self::HotRow if isolation == Some(Isolation::ReadCommitted) => {
                let range = format!("{} AND {commit_count}", commit_count.min(1));
                vec![(format!("SELECT count(*) FROM account WHERE balance BETWEEN {range}"), 1)]
            }
            Self::HotRow | Self::LockedRow => vec![("SELECT balance FROM account".into(), commit_count)],
        }
    }
}
