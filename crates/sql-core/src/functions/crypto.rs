//! The digests and random bytes of `pgcrypto`.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Digest;
use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use super::strings::{BYTE_COST, get_bytes};
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::value::Value;

const MAX_RANDOM_SIZE: i64 = 1024;

/// Evaluates `$compute` with `$hash` as the type of the algorithm that the value `$name` names.
macro_rules! with_algorithm {
    ($name:expr, $hash:ident => $compute:expr) => {
        with_algorithm!($name, $hash => $compute, "md5" md5::Md5, "sha1" sha1::Sha1, "sha224" sha2::Sha224,
            "sha256" sha2::Sha256, "sha384" sha2::Sha384, "sha512" sha2::Sha512)
    };
    ($name:expr, $hash:ident => $compute:expr, $($key:literal $algorithm:ty),*) => {
        match &*format_value($name).to_ascii_lowercase() {
            $($key => {
                type $hash = $algorithm;
                Ok(Value::Blob($compute.to_vec().into()))
            })*
            other => Err(create_unsupported_error(
                &format!("the digest \"{}\"", abbreviate_text(other)),
                "Use md5, sha1 or SHA-2.",
            )),
        }
    };
}

/// `pg_digest(text or bytes, algorithm)`.
pub(super) fn compute_digest(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let bytes = get_bytes(&arguments[0]);
    environment.record_work(BYTE_COST * bytes.len())?;
    with_algorithm!(&arguments[1], Hash => Hash::digest(bytes))
}

/// `pg_hmac(message, key, algorithm)`.
pub(super) fn compute_hmac(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (message, key) = (get_bytes(&arguments[0]), get_bytes(&arguments[1]));
    environment.record_work(BYTE_COST * (message.len() + key.len()))?;
    with_algorithm!(&arguments[2], Hash => {
        let hmac = Hmac::<Hash>::new_from_slice(key).expect("a key can have any length");
        hmac.chain_update(message).finalize().into_bytes()
    })
}

/// `pg_random_bytes(size)`.
pub(super) fn generate_random_bytes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let size @ 1..=MAX_RANDOM_SIZE = arguments[0].get_integer()? else {
        let message = format!("the length must be between 1 and {MAX_RANDOM_SIZE}");
        return Err(SqlError::new(
            SqlState::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
            message,
        ));
    };
    let mut bytes = vec![0; size as usize];
    environment.fill_random(&mut bytes);
    Ok(Value::Blob(bytes.into()))
}
