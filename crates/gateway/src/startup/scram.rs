//! The server's messages of SCRAM-SHA-256 (RFC 5802 and 7677), without I/O.
//!
//! pgwire's implementation chooses the certificate's hash itself, and differs from clients for some algorithms.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use tenure_protocol::messages::controller::ScramVerifier;

/// An exchange that awaits the client's final message.
pub(super) struct ScramExchange {
    verifier: ScramVerifier,
    /// The client's first message without its GS2 header.
    client_first_bare: String,
    pub server_first: String,
    /// The attributes `c` and `r`, with which the client's final message must start.
    expected_attributes: [String; 2],
}

impl ScramExchange {
    /// `certificate_hash` is present if the server has offered channel binding, and `is_bound` if the client has chosen it.
    pub fn start(
        client_first: &[u8],
        verifier: ScramVerifier,
        (certificate_hash, is_bound): (Option<&[u8]>, bool),
        server_nonce: &str,
    ) -> Result<Self, &'static str> {
        const MALFORMED: &str = "the client's first SCRAM message is malformed";
        let client_first = str::from_utf8(client_first).or(Err(MALFORMED))?;
        let client_first_bare = client_first.splitn(3, ',').nth(2).ok_or(MALFORMED)?;
        let header = &client_first[..client_first.len() - client_first_bare.len()];
        let binding_data = match (header.split(',').next(), certificate_hash, is_bound) {
            (Some("p=tls-server-end-point"), Some(hash), true) => hash,
            // `y` says that the client saw no offer, so someone has removed any that was sent.
            (Some("n"), _, false) | (Some("y"), None, false) => &[],
            _ => {
                return Err(
                    "the client's SCRAM channel binding does not match the offered and chosen mechanisms",
                );
            }
        };
        // The startup message has named the user.
        let mut attributes = client_first_bare.split(',');
        let client_nonce = (attributes.next().filter(|it| it.starts_with("n=")))
            .and_then(|_| attributes.next()?.strip_prefix("r="))
            .filter(|it| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_graphic()))
            .ok_or(MALFORMED)?;
        let nonce = format!("r={client_nonce}{server_nonce}");
        let binding = STANDARD.encode([header.as_bytes(), binding_data].concat());
        Ok(Self {
            client_first_bare: client_first_bare.into(),
            server_first: format!(
                "{nonce},s={},i={}",
                STANDARD.encode(verifier.salt),
                verifier.iteration_count
            ),
            expected_attributes: [format!("c={binding}"), nonce],
            verifier,
        })
    }

    /// Returns the server's final message if `client_final` proves the password.
    pub fn finish(&self, client_final: &[u8]) -> Option<String> {
        let (without_proof, proof) = str::from_utf8(client_final).ok()?.rsplit_once(",p=")?;
        let proof: [u8; 32] = STANDARD.decode(proof).ok()?.try_into().ok()?;
        if without_proof
            .split(',')
            .take(2)
            .ne(&self.expected_attributes)
        {
            return None;
        }
        let transcript = [&self.client_first_bare, &self.server_first, without_proof].join(",");
        let sign_transcript = |key: &[u8]| {
            let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
            mac.chain_update(&transcript)
        };
        let client_signature = sign_transcript(&self.verifier.stored_key)
            .finalize()
            .into_bytes();
        let client_key: [u8; 32] =
            std::array::from_fn(|index| proof[index] ^ client_signature[index]);
        // This compares the key's hash with the stored key, in constant time.
        sign_transcript(&Sha256::digest(client_key))
            .verify(&client_signature)
            .ok()?;
        let server_signature = sign_transcript(&self.verifier.server_key)
            .finalize()
            .into_bytes();
        Some(format!("v={}", STANDARD.encode(server_signature)))
    }
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
    use tenure_node::derive_verifier;

    use super::*;

    fn start_exchange(
        client: &ScramSha256,
        binding: (Option<&[u8]>, bool),
    ) -> Option<ScramExchange> {
        ScramExchange::start(
            client.message(),
            derive_verifier("password", [1; 16], 2),
            binding,
            "nonce",
        )
        .ok()
    }

    #[test]
    fn only_the_password_with_the_offered_binding_is_accepted() {
        let hash = &b"hash"[..];
        let create_binding = |name| match name {
            "y" => ChannelBinding::unrequested(),
            "n" => ChannelBinding::unsupported(),
            _ => ChannelBinding::tls_server_end_point(str::as_bytes(name).into()),
        };
        for name in ["n", "y", "hash", "other hash"] {
            for binding in [(None, false), (Some(hash), false), (Some(hash), true)] {
                for password in ["password", "other password"] {
                    let mut client = ScramSha256::new(password.as_bytes(), create_binding(name));
                    let flag = client.message()[0];
                    let is_accepted = start_exchange(&client, binding).is_some_and(|exchange| {
                        client.update(exchange.server_first.as_bytes()).unwrap();
                        let server_final = exchange.finish(client.message());
                        server_final
                            .inspect(|it| client.finish(it.as_bytes()).unwrap())
                            .is_some()
                    });
                    let is_binding_valid = matches!(
                        (flag, name, binding),
                        (b'n', _, (_, false)) | (b'y', _, (None, _)) | (b'p', "hash", (_, true))
                    );
                    assert_eq!(
                        is_accepted,
                        is_binding_valid && password == "password",
                        "{name} {binding:?} {password}"
                    );
                }
            }
        }
    }

    #[test]
    fn changed_or_truncated_message_is_refused() {
        let mut client = ScramSha256::new(b"password", ChannelBinding::unsupported());
        let exchange = start_exchange(&client, (None, false)).unwrap();
        for message in [
            "",
            "n,,",
            "n,,r=a",
            "n,,n=",
            "n,,n=,r=",
            "n,,m=a,n=,r=a",
            "x,,n=,r=a",
            "n,,n=,r=\0",
        ] {
            let result = ScramExchange::start(
                message.as_bytes(),
                exchange.verifier.clone(),
                (None, false),
                "nonce",
            );
            assert!(result.is_err(), "{message}");
        }
        client.update(exchange.server_first.as_bytes()).unwrap();
        assert!(exchange.finish(client.message()).is_some());
        for index in 0..client.message().len() {
            let mut message = client.message().to_vec();
            message[index] ^= 1;
            assert_eq!(
                [
                    exchange.finish(&message),
                    exchange.finish(&message[..index])
                ],
                [None, None],
                "{index}"
            );
        }
    }
}
