//! The certificate that the gateway presents to clients, and the threads that run their handshakes.

use std::io;
use std::sync::Arc;

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use tenure_node::{NodeError, TlsError, read_text_file};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::server::TlsStream;
use x509_cert::Certificate;
use x509_cert::der::asn1::{ContextSpecific, ObjectIdentifier};
use x509_cert::der::oid::db::rfc5912;
use x509_cert::der::{Decode, SliceReader, TagNumber};
use x509_cert::spki::AlgorithmIdentifierOwned;

use crate::{Error, Options};

pub(crate) struct Tls {
    pub wire_acceptor: TlsAcceptor,
    pub http_acceptor: TlsAcceptor,
    /// Binds a SCRAM exchange to the certificate, for `SCRAM-SHA-256-PLUS`.
    pub scram: Option<ScramServerAuth>,
    /// A handshake takes as much CPU as 50 requests, so on a shard a burst of connections would
    /// delay every session. `None` only during the drop.
    handshake_runtime: Option<Runtime>,
}

impl Tls {
    pub fn load(options: &Options) -> Result<Option<Self>, Error> {
        let (Some(config), Some(path)) = (options.tls.load_config()?, &options.tls.tls_certificate)
        else {
            return Ok(None);
        };
        let create_acceptor = |protocol: &str| {
            let mut config = config.clone();
            config.alpn_protocols = vec![protocol.into()];
            TlsAcceptor::from(Arc::new(config))
        };
        let pem = read_text_file(path).map_err(TlsError::convert_from(path))?;
        let mut scram = ScramServerAuth::new();
        scram
            .configure_certificate(pem.as_bytes())
            .map_err(TlsError::convert_from(path))?;
        let handshake_runtime = Builder::new_multi_thread()
            .worker_threads(options.threads.into())
            .thread_name("tls-handshake")
            .build()
            .map_err(NodeError::Runtime)?;
        Ok(Some(Self {
            wire_acceptor: create_acceptor("postgresql"),
            http_acceptor: create_acceptor("http/1.1"),
            scram: supports_channel_binding(&pem).then_some(scram),
            handshake_runtime: Some(handshake_runtime),
        }))
    }

    /// `socket` stays registered with its shard. Cancellation ends the handshake and closes it.
    pub async fn run_handshake<S>(
        &self,
        acceptor: &TlsAcceptor,
        socket: S,
    ) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let runtime = self
            .handshake_runtime
            .as_ref()
            .expect("only the drop takes it");
        let mut handshake = JoinSet::new();
        handshake.spawn_on(acceptor.accept(socket), runtime.handle());
        handshake.join_next().await.expect("the set has one task")?
    }
}

impl Drop for Tls {
    /// Dropping a runtime would block, which another runtime's thread must not do.
    fn drop(&mut self) {
        if let Some(runtime) = self.handshake_runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// A client binds to the hash that the certificate's signature uses. pgwire chooses the same one only for these algorithms.
fn supports_channel_binding(pem: &str) -> bool {
    let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
    let Some(certificate) = der.and_then(|der| Certificate::from_der(&der).ok()) else {
        return false;
    };
    let algorithm = certificate.signature_algorithm();
    match algorithm.oid {
        rfc5912::SHA_1_WITH_RSA_ENCRYPTION
        | rfc5912::SHA_256_WITH_RSA_ENCRYPTION
        | rfc5912::SHA_384_WITH_RSA_ENCRYPTION
        | rfc5912::SHA_512_WITH_RSA_ENCRYPTION
        | rfc5912::ECDSA_WITH_SHA_256
        | rfc5912::ECDSA_WITH_SHA_384
        | rfc5912::ECDSA_WITH_SHA_512 => true,
        rfc5912::ID_RSASSA_PSS => find_pss_hash(algorithm) == Some(rfc5912::ID_SHA_256),
        _ => false,
    }
}

/// Returns `hashAlgorithm`, the field `[0]` of RFC 4055's `RSASSA-PSS-params`, unless it is omitted.
fn find_pss_hash(algorithm: &AlgorithmIdentifierOwned) -> Option<ObjectIdentifier> {
    let mut fields = SliceReader::new(algorithm.parameters.as_ref()?.value()).ok()?;
    let field =
        ContextSpecific::<AlgorithmIdentifierOwned>::decode_explicit(&mut fields, TagNumber(0));
    Some(field.ok()??.value.oid)
}
