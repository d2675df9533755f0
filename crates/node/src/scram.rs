//! Derives the SCRAM-SHA-256 verifier of a password (RFC 5802, section 3).

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use tenure_protocol::messages::controller::ScramVerifier;

pub const SCRAM_ITERATION_COUNT: u32 = 4096;

pub fn derive_verifier(password: &str, salt: [u8; 16], iteration_count: u32) -> ScramVerifier {
    let salted_password =
        pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), &salt, iteration_count);
    let derive_key = |label: &str| {
        let mac = Hmac::<Sha256>::new_from_slice(&salted_password);
        let mac = mac.expect("HMAC takes a key of any length");
        mac.chain_update(label).finalize().into_bytes()
    };
    ScramVerifier {
        salt,
        iteration_count,
        stored_key: Sha256::digest(derive_key("Client Key")).into(),
        server_key: derive_key("Server Key").into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The password and salt are RFC 7677's example, and the keys come from Python's `hashlib`.
    #[test]
    fn verifier_matches_an_independent_implementation() {
        let format_hex = |key: [u8; 32]| key.map(|byte| format!("{byte:02x}")).concat();
        let verifier = derive_verifier(
            "pencil",
            0x5b6d99689d12358eeca04b141236fa81_u128.to_be_bytes(),
            4096,
        );
        assert_eq!(
            format_hex(verifier.stored_key),
            "586e5df283e6dceb5c3e791d8b8528ec191e664045ce971792e2e6b5bb13e2a6"
        );
        assert_eq!(
            format_hex(verifier.server_key),
            "c1f3cbc1c13a9d35a14c0990eed97629ea225863e566a4314ab99f3f00e5d9d5"
        );
    }
}
