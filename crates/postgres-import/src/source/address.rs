//! The source's URI, and the sessions that it opens.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::create_tls_config;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// Makes the text of values and definitions independent of the server's settings. Older servers lack some parameters.
pub const SESSION_SETUP: &str = "SELECT pg_catalog.set_config(name, value, false) FROM pg_catalog.pg_settings JOIN (VALUES
    ('search_path', ''), ('DateStyle', 'ISO'), ('IntervalStyle', 'postgres'), ('TimeZone', 'UTC'), ('bytea_output', 'hex'),
    ('extra_float_digits', '3'), ('standard_conforming_strings', 'on'), ('quote_all_identifiers', 'off'), ('row_security', 'off'),
    ('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('idle_session_timeout', '0'), ('jit', 'off'),
    ('idle_in_transaction_session_timeout', '0'), ('default_transaction_isolation', 'read committed'), ('synchronous_commit', 'local'),
    ('tcp_keepalives_idle', '20'), ('tcp_keepalives_interval', '5'), ('client_connection_check_interval', '500')
) AS required (name, value) USING (name)";

pub fn is_postgres_uri(text: &str) -> bool {
    text.starts_with("postgresql://") || text.starts_with("postgres://")
}

pub struct Address {
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

impl Address {
    /// No error contains `uri`, which can have a password.
    pub fn parse(uri: &str) -> anyhow::Result<Self> {
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let (mut ssl_mode, mut root_path) =
            (read_variable("PGSSLMODE"), read_variable("PGSSLROOTCERT"));
        let (base, query) = uri.split_once('?').unwrap_or((uri, ""));
        // The driver knows neither `sslrootcert` nor the modes that verify.
        let mut driver_parameters = Vec::new();
        for parameter in query.split('&') {
            match parameter.split_once('=') {
                Some(("sslmode", value)) => ssl_mode = Some(value.into()),
                Some(("sslrootcert", value)) => {
                    root_path = Some(percent_decode_str(value).decode_utf8()?.into())
                }
                _ => driver_parameters.push(parameter),
            }
        }
        let mut config: Config = format!("{base}?{}", driver_parameters.join("&")).parse()?;
        ensure!(
            config.get_hosts().len() == 1,
            "it must name exactly one host"
        );
        let default_mode = if root_path.as_deref() == Some("system") {
            "verify-full"
        } else {
            "prefer"
        };
        let ssl_mode = ssl_mode.as_deref().unwrap_or(default_mode);
        config.ssl_mode(match ssl_mode {
            "disable" => SslMode::Disable,
            "allow" | "prefer" => SslMode::Prefer,
            "require" | "verify-ca" | "verify-full" => SslMode::Require,
            _ => bail!("sslmode {ssl_mode:?} is unknown"),
        });
        if config.get_user().is_none() {
            config
                .user(read_variable("PGUSER").context("it names no user, and PGUSER is not set")?);
        }
        if let (None, Some(password)) = (config.get_password(), read_variable("PGPASSWORD")) {
            config.password(password);
        }
        config
            .application_name(crate::APPLICATION_NAME)
            .keepalives_idle(CONNECT_TIMEOUT);
        let mut tls_config = create_tls_config(ssl_mode, root_path.as_deref())?;
        tls_config.alpn_protocols = vec![b"postgresql".to_vec()];
        Ok(Self {
            config,
            tls: MakeRustlsConnect::new(tls_config),
        })
    }

    pub async fn connect(&self) -> anyhow::Result<Client> {
        let attempt = async {
            let connecting = self.config.connect(self.tls.clone());
            let (client, connection) = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
            tokio::spawn(connection);
            client.batch_execute(SESSION_SETUP).await?;
            anyhow::Ok(client)
        };
        attempt.await.context("cannot connect to the source")
    }
}
