//! One SQL session, with named, unnamed or literal statements.

use std::collections::HashMap;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, NoTls, Row, Statement};

use crate::error::Failure;
use crate::{Database, Statements};

/// Twice the longest delay that Tenure promises, which is that of a wake.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

pub type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

pub struct Connection {
    client: Client,
    /// The one task that owns the socket. A `JoinSet` aborts it on drop, even in mid-request.
    driver: JoinSet<Result<(), tokio_postgres::Error>>,
    statements: Statements,
    prepared: HashMap<String, Statement>,
}

impl Connection {
    pub async fn open(config: &Config, statements: Statements) -> Result<Self, Failure> {
        let (client, driver) = timeout(REQUEST_TIMEOUT, config.connect(NoTls)).await??;
        Ok(Self {
            client,
            driver: JoinSet::from_iter([driver]),
            statements,
            prepared: HashMap::new(),
        })
    }

    /// Runs `sql` through the simple protocol.
    pub async fn execute_script(&self, sql: &str) -> Result<(), Failure> {
        Ok(timeout(REQUEST_TIMEOUT, self.client.batch_execute(sql)).await??)
    }

    /// Prepares the named statements that [`Self::query_rows`] would prepare at their first use.
    pub async fn prepare_statements(&mut self, texts: Vec<String>) -> Result<(), Failure> {
        for sql in texts {
            let statement = timeout(REQUEST_TIMEOUT, self.client.prepare(&sql)).await??;
            self.prepared.insert(sql, statement);
        }
        Ok(())
    }

    /// The caller sets the timeout, once for a whole transaction.
    pub async fn query_rows(
        &mut self,
        sql: &str,
        parameters: &[Parameter<'_>],
    ) -> Result<Vec<Row>, Failure> {
        let prepared = match self.statements {
            Statements::Named => &mut self.prepared,
            Statements::Unnamed => return Ok(self.client.query_typed(sql, parameters).await?),
            Statements::Literal => {
                let sql = inline_parameters(sql, parameters);
                return Ok(self.client.query_typed(&sql, &[]).await?);
            }
        };
        let statement = match prepared.get(sql) {
            Some(statement) => statement,
            // Like most drivers, leave the parameter types to the server.
            None => {
                let statement = self.client.prepare(sql).await?;
                prepared.entry(sql.to_owned()).or_insert(statement)
            }
        };
        let values: Vec<_> = parameters.iter().map(|(value, _)| *value).collect();
        Ok(self.client.query(statement, &values).await?)
    }

    /// Waits until the server closes the idle connection, and returns why.
    pub async fn wait_for_close(&mut self) -> Option<Failure> {
        self.driver
            .join_next()
            .await?
            .ok()?
            .err()
            .map(Failure::Driver)
    }

    /// Ends the session with a Terminate message. Dropping it instead just closes the socket.
    pub async fn close_session(self) {
        let Self {
            client,
            mut driver,
            prepared,
            ..
        } = self;
        drop((client, prepared));
        let _ = timeout(RECONNECT_INTERVAL, driver.join_next()).await;
    }
}

/// The workloads pass only integers, and text without quotes or escapes.
fn inline_parameters(sql: &str, parameters: &[Parameter<'_>]) -> String {
    let values = parameters.iter().enumerate().rev();
    values.fold(sql.to_owned(), |sql, (index, (value, _))| {
        let literal = format!("{value:?}").replace('"', "'");
        sql.replace(&format!("${}", index + 1), &literal)
    })
}

/// Repeats `attempt` through one gateway after another, starting at `first_endpoint`, until it
/// succeeds, gets a wrong answer, or has failed for [`REQUEST_TIMEOUT`] and on every gateway.
pub async fn retry_on_endpoints<'a, T, F: Future<Output = Result<T, Failure>>>(
    database: &'a Database,
    first_endpoint: usize,
    attempt: impl Fn(&'a Config) -> F,
) -> Result<T, Failure> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let mut endpoint = first_endpoint;
    loop {
        // One silent gateway takes the whole timeout.
        let has_untried_endpoint = endpoint + 1 < first_endpoint + database.endpoints.len();
        match attempt(&database.endpoints[endpoint % database.endpoints.len()]).await {
            Err(Failure::Driver(_) | Failure::Timeout(_))
                if has_untried_endpoint || Instant::now() < deadline =>
            {
                sleep(RECONNECT_INTERVAL).await;
            }
            result => return result,
        }
        endpoint += 1;
    }
}
