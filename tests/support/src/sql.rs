//! Connects with a stock driver.

use tokio_postgres::{Client, Config, Error, NoTls};

use super::{TestCluster, TestDatabase};

impl TestCluster {
    pub fn get_connection_config(&self, database: &TestDatabase, gateway_index: usize) -> Config {
        let (host, port) = self.manifest.gateways[gateway_index]
            .rsplit_once(':')
            .unwrap();
        let mut config = Config::new();
        config.host(host).port(port.parse().unwrap());
        config
            .dbname(&database.name)
            .user(&database.user)
            .password(&database.password);
        config
    }

    /// Opens a session, which closes when the client is dropped.
    pub async fn try_connect(
        &self,
        database: &TestDatabase,
        gateway_index: usize,
    ) -> Result<Client, Error> {
        let config = self.get_connection_config(database, gateway_index);
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Opens a session through the first gateway.
    pub async fn connect(&self, database: &TestDatabase) -> Client {
        self.try_connect(database, 0).await.unwrap()
    }
}

/// Returns the only value of a query, an `int4` or an `int8`.
/// It uses the unnamed statement, so the session does not pin.
pub async fn query_integer(client: &Client, sql: &str) -> Result<i64, Error> {
    let rows = client.query_typed(sql, &[]).await?;
    assert_eq!(rows.len(), 1, "{sql}");
    let narrow_value = rows[0].try_get::<_, i32>(0).map(i64::from);
    narrow_value.or_else(|_| rows[0].try_get(0))
}

/// Returns `None` for success, and for an error that did not come from the server.
pub fn get_sqlstate<T>(result: &Result<T, Error>) -> Option<&str> {
    Some(result.as_ref().err()?.code()?.code())
}
