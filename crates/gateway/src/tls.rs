//! The certificate that the gateway presents to clients, and the threads that run their handshakes.

use std::io;
use std::sync::Arc;

use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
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
    pub certificate_hash: Option<Vec<u8>>,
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
        let handshake_runtime = Builder::new_multi_thread()
            .worker_threads(options.threads.into())
            .thread_name("tls-handshake")
            .build()
            .map_err(NodeError::Runtime)?;
        Ok(Some(Self {
            wire_acceptor: create_acceptor("postgresql"),
            http_acceptor: create_acceptor("http/1.1"),
            certificate_hash: compute_certificate_hash(&pem),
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

/// Returns the `tls-server-end-point` of RFC 5929, which has the hash function of the certificate's signature.
/// An algorithm such as Ed25519 defines none.
fn compute_certificate_hash(pem: &str) -> Option<Vec<u8>> {
    let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
    let certificate = Certificate::from_der(&der).ok()?;
    let algorithm = certificate.signature_algorithm();
    let oid = match algorithm.oid {
        rfc5912::ID_RSASSA_PSS => find_pss_hash(algorithm)?,
        oid => oid,
    };
    Some(match oid {
        rfc5912::ID_SHA_224
        | rfc5912::SHA_224_WITH_RSA_ENCRYPTION
        | rfc5912::ECDSA_WITH_SHA_224 => Sha224::digest(&der).to_vec(),
        rfc5912::SHA_1_WITH_RSA_ENCRYPTION
        | rfc5912::ID_SHA_256
        | rfc5912::SHA_256_WITH_RSA_ENCRYPTION
        | rfc5912::ECDSA_WITH_SHA_256 => Sha256::digest(&der).to_vec(),
        rfc5912::ID_SHA_384
        | rfc5912::SHA_384_WITH_RSA_ENCRYPTION
        | rfc5912::ECDSA_WITH_SHA_384 => Sha384::digest(&der).to_vec(),
        rfc5912::ID_SHA_512
        | rfc5912::SHA_512_WITH_RSA_ENCRYPTION
        | rfc5912::ECDSA_WITH_SHA_512 => Sha512::digest(&der).to_vec(),
        _ => return None,
    })
}

/// Returns `hashAlgorithm`, the field `[0]` of RFC 4055's `RSASSA-PSS-params`, unless it is omitted.
fn find_pss_hash(algorithm: &AlgorithmIdentifierOwned) -> Option<ObjectIdentifier> {
    let mut fields = SliceReader::new(algorithm.parameters.as_ref()?.value()).ok()?;
    let field =
        ContextSpecific::<AlgorithmIdentifierOwned>::decode_explicit(&mut fields, TagNumber(0));
    Some(field.ok()??.value.oid)
}
