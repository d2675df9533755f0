//! Certificates for a cluster's listeners, and a session that verifies one.

use std::sync::Arc;

use rcgen::{CertificateParams, CertifiedKey, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, NoTls};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::{TestCluster, TestDatabase};

const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

/// A self-signed certificate for 127.0.0.1.
pub struct TestCertificate {
    certified: CertifiedKey<KeyPair>,
    pub path: String,
    pub key_path: String,
}

impl TestCertificate {
    pub fn create(cluster: &TestCluster, name: &str) -> Self {
        Self::create_with_key(cluster, name, KeyPair::generate().unwrap())
    }

    pub fn create_with_key(cluster: &TestCluster, name: &str, signing_key: KeyPair) -> Self {
        let parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let cert = parameters.self_signed(&signing_key).unwrap();
        let certified = CertifiedKey { cert, signing_key };
        let write_file = |extension: &str, pem: String| {
            let path = cluster.get_data_path().join(format!("{name}.{extension}"));
            // As an editor on Windows saves it.
            std::fs::write(&path, format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
            path.display().to_string()
        };
        Self {
            path: write_file("crt", certified.cert.pem()),
            key_path: write_file("key", certified.signing_key.serialize_pem()),
            certified,
        }
    }

    pub fn get_flags(&self) -> [(&str, &str); 2] {
        [
            ("--tls-certificate", &self.path),
            ("--tls-key", &self.key_path),
        ]
    }
}

impl TestCluster {
    pub async fn connect_over_tls(
        &self,
        database: &TestDatabase,
        certificate: &TestCertificate,
    ) -> Client {
        let mut roots = RootCertStore::empty();
        roots.add(certificate.certified.cert.der().clone()).unwrap();
        let config =
            ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
        let socket = TcpStream::connect(&self.manifest.gateways[0]).await;
        let mut socket = socket.unwrap();
        socket.write_all(&SSL_REQUEST).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'S');
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect("127.0.0.1".try_into().unwrap(), socket);
        let config = self.get_connection_config(database, 0);
        let connection = config.connect_raw(stream.await.unwrap(), NoTls).await;
        let (client, connection) = connection.unwrap();
        tokio::spawn(connection);
        client
    }
}
