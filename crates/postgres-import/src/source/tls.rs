//! Verifies the source's certificate as libpq does for each `sslmode`.

use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls_platform_verifier::ConfigVerifierExt;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

/// `root_path` is the value of `sslrootcert`.
pub fn create_tls_config(ssl_mode: &str, root_path: Option<&str>) -> anyhow::Result<ClientConfig> {
    let roots = match root_path {
        Some("system") => return Ok(ClientConfig::with_platform_verifier()?),
        None if ssl_mode.starts_with("verify-") => {
            return Ok(ClientConfig::with_platform_verifier()?);
        }
        None => Vec::new(),
        Some(path) => {
            read_certificates(path).with_context(|| format!("cannot read sslrootcert {path}"))?
        }
    };
    let verifier = Verifier {
        roots,
        checks_name: ssl_mode == "verify-full",
        algorithms: default_provider().signature_verification_algorithms,
    };
    Ok(
        ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth(),
    )
}

fn read_certificates(path: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let text = std::fs::read_to_string(path)?;
    let certificates =
        CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
    let certificates = certificates.collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "it has no PEM certificate");
    Ok(certificates)
}

#[derive(Debug)]
struct Verifier {
    /// If it is empty, any certificate is accepted.
    roots: Vec<CertificateDer<'static>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // A self-signed certificate is often marked as an authority, which cannot end a chain.
        if !self.roots.is_empty() && !self.roots.contains(certificate) {
            let mut store = RootCertStore::empty();
            store.add_parsable_certificates(self.roots.iter().cloned());
            let certificate = ParsedCertificate::try_from(certificate)?;
            verify_server_cert_signed_by_trust_anchor(
                &certificate,
                &store,
                intermediates,
                now,
                self.algorithms.all,
            )?;
        }
        if self.checks_name {
            verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
