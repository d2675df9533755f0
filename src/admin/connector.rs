//! Connects to any database with an operator login.

use std::cell::Cell;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustls_platform_verifier::ConfigVerifierExt;
use serde_json::{Value, json};
use tenure_node::read_text_file;
use tokio::sync::Mutex;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, Error as TlsError, RootCertStore};

use crate::admin::{AdminClient, get_list, get_text};

/// A login also lists the gateways that are up.
const LOGIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The errors of a conflict, a full database, and a lost writer or gateway.
const TRANSIENT_STATES: [&str; 7] = [
    "08007", "40001", "40P01", "53300", "57P01", "57P02", "57P03",
];

#[derive(Debug, clap::Args)]
pub struct ConnectionOptions {
    /// A PEM file with the certificates to trust for the gateways [default: the system's]
    #[arg(long, value_name = "FILE")]
    gateway_ca_file: Option<PathBuf>,
    /// Connect to the gateways without TLS. That is the default only for a loopback address
    #[arg(long, conflicts_with = "gateway_ca_file")]
    no_tls: bool,
}

pub struct Connector<'a> {
    admin: &'a AdminClient,
    options: &'a ConnectionOptions,
    application_name: &'a str,
    tls: MakeRustlsConnect,
    login: Mutex<(Value, Instant)>,
    connection_count: Cell<usize>,
}

async fn create_login(admin: &AdminClient) -> anyhow::Result<(Value, Instant)> {
    Ok((
        admin.post(&["operator-logins"], &json!({})).await?,
        Instant::now(),
    ))
}

fn load_tls_config(options: &ConnectionOptions) -> anyhow::Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    if let Some(path) = &options.gateway_ca_file {
        for certificate in CertificateDer::pem_slice_iter(read_text_file(path)?.as_bytes()) {
            roots.add(certificate?)?;
        }
        ensure!(
            !roots.is_empty(),
            "{} has no PEM certificate",
            path.display()
        );
    } else if let Ok(config) = ClientConfig::with_platform_verifier() {
        return Ok(config);
    }
    Ok(
        ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth(),
    )
}

pub fn is_certificate_error(error: &anyhow::Error) -> bool {
    (error.chain())
        .filter_map(|cause| {
            cause
                .downcast_ref::<std::io::Error>()?
                .get_ref()?
                .downcast_ref()
        })
        .any(|cause| matches!(cause, TlsError::InvalidCertificate(_)))
}

/// Returns whether another attempt in a new session can avoid `error`.
pub fn is_transient_error(error: &anyhow::Error) -> bool {
    match error.downcast_ref().and_then(tokio_postgres::Error::code) {
        Some(state) => TRANSIENT_STATES.contains(&state.code()),
        None => !is_certificate_error(error) && is_connection_failure(error),
    }
}

/// Returns whether another attempt can avoid `error`, which has no SQLSTATE. That is not so if the
/// driver cannot encode or decode a message, or the gateway refuses TLS.
fn is_connection_failure(error: &anyhow::Error) -> bool {
    let Some(driver_error) = error.downcast_ref::<tokio_postgres::Error>() else {
        // The gateway or the admin API has not answered.
        return true;
    };
    let mut io_errors = error
        .chain()
        .filter_map(|it| it.downcast_ref::<std::io::Error>());
    driver_error.is_closed()
        || io_errors
            .any(|it| !matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::InvalidData))
}

impl<'a> Connector<'a> {
    pub async fn new(
        admin: &'a AdminClient,
        options: &'a ConnectionOptions,
        application_name: &'a str,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            admin,
            options,
            application_name,
            tls: MakeRustlsConnect::new(
                load_tls_config(options).context("cannot read --gateway-ca-file")?,
            ),
            login: Mutex::new(create_login(admin).await?),
            connection_count: Cell::new(0),
        })
    }

    /// Each call uses the next gateway.
    pub async fn connect(&self, database_name: &str) -> anyhow::Result<Client> {
        let mut config = self.build_config().await?;
        let connecting = config.dbname(database_name).connect(self.tls.clone());
        let result = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await;
        let (client, connection) = result.context("the gateway does not answer")??;
        tokio::spawn(connection);
        Ok(client)
    }

    async fn build_config(&self) -> anyhow::Result<Config> {
        let (login, created_at) = &mut *self.login.lock().await;
        if created_at.elapsed() > LOGIN_RENEWAL_INTERVAL {
            (*login, *created_at) = create_login(self.admin).await?;
        }
        self.connection_count.update(|count| count + 1);
        let gateways = get_list(login, "gateways");
        let index = self.connection_count.get().checked_rem(gateways.len());
        let address = index.and_then(|index| gateways[index].as_str()?.rsplit_once(':'));
        let (host, port) = address.context("no gateway is up")?;
        let host = host.trim_matches(['[', ']']);
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
        let is_plaintext =
            self.options.no_tls || is_loopback && self.options.gateway_ca_file.is_none();
        let mut config = Config::new();
        (config.host(host).port(port.parse()?))
            .ssl_mode(if is_plaintext {
                SslMode::Disable
            } else {
                SslMode::Require
            })
            .user(get_text(login, "user")?)
            .password(get_text(login, "password")?)
            .application_name(self.application_name)
            .keepalives_idle(CONNECT_TIMEOUT);
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_postgres::NoTls;

    use super::*;

    /// `AuthenticationOk` and `ReadyForQuery`.
    const LOGIN_REPLY: &[u8] = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";

    #[tokio::test]
    async fn only_a_failed_connection_is_retried() {
        for (ssl_mode, reply, sql, expected) in [
            (SslMode::Require, &b"N"[..], "", false),
            (SslMode::Disable, LOGIN_REPLY, "SELECT '\0'", false),
            (SslMode::Require, b"", "", true),
            (SslMode::Disable, b"", "", true),
            (SslMode::Disable, LOGIN_REPLY, "SELECT 1", true),
        ] {
            let (socket, mut server) = tokio::io::duplex(1024);
            tokio::spawn(async move {
                server.read_u8().await.unwrap();
                server.write_all(reply).await.unwrap();
            });
            let attempt = async {
                let mut config = Config::new();
                let connecting = config
                    .user("a")
                    .ssl_mode(ssl_mode)
                    .connect_raw(socket, NoTls);
                let (client, connection) = connecting.await?;
                tokio::spawn(connection);
                client.batch_execute(sql).await
            };
            let error = anyhow::Error::from(attempt.await.unwrap_err());
            assert_eq!(is_connection_failure(&error), expected, "{error:#}");
        }
    }
}
