//! `crypt` and `gen_salt` of `pgcrypto`.

use std::ops::RangeInclusive;

use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use base64::{Engine, alphabet};
use md5::{Digest, Md5};
use tenure_protocol::SqlError;

use super::FunctionResult;
use super::strings::get_bytes;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::value::Value;

pub const CRYPT_FUNCTION: &str = "pg_crypt";

const BCRYPT_BASE64: GeneralPurpose = GeneralPurpose::new(
    &alphabet::BCRYPT,
    GeneralPurposeConfig::new()
        .with_encode_padding(false)
        .with_decode_padding_mode(DecodePaddingMode::RequireNone)
        .with_decode_allow_trailing_bits(true),
);
const BCRYPT_COSTS: RangeInclusive<u32> = 4..=31;
const BCRYPT_SALT_LENGTH: usize = 22;
const MAX_BCRYPT_KEY_SIZE: usize = 72;
const MD5_ROUND_COUNT: usize = 1000;
const SHA_ROUND_COUNTS: RangeInclusive<u32> = 1000..=999_999_999;
const DEFAULT_SHA_ROUND_COUNT: u32 = 5000;
const ALGORITHM_HINT: &str = "Use bf, md5, sha256crypt or sha512crypt.";

/// The part of a hash that precedes its digest.
enum Setting<'a> {
    Bcrypt {
        cost: u32,
        salt: [u8; 16],
    },
    Md5 {
        salt: &'a str,
    },
    Sha {
        is_wide: bool,
        round_count: Option<u32>,
        salt: &'a str,
    },
}

fn create_salt_error() -> SqlError {
    create_argument_error("invalid salt")
}

fn is_salt_character(character: char) -> bool {
    alphabet::CRYPT.as_str().contains(character)
}

fn take_salt(text: &str, max_length: usize) -> Result<&str, SqlError> {
    let salt = text.split('$').next().unwrap_or_default();
    salt.get(..salt.len().min(max_length))
        .ok_or_else(create_salt_error)
}

impl<'a> Setting<'a> {
    fn parse(text: &'a str) -> Result<Self, SqlError> {
        match text.split_at_checked(3) {
            Some(("$2a", rest)) => Self::parse_bcrypt(rest).ok_or_else(create_salt_error),
            Some(("$1$", rest)) => Ok(Self::Md5 {
                salt: take_salt(rest, 8)?,
            }),
            Some((prefix @ ("$5$" | "$6$"), mut rest)) => {
                let mut round_count = None;
                if let Some((digits, tail)) =
                    (rest.strip_prefix("rounds=")).map(|it| it.split_once('$').unwrap_or(("", it)))
                {
                    let count: u32 = digits.parse().map_err(|_| create_salt_error())?;
                    round_count =
                        Some(count.clamp(*SHA_ROUND_COUNTS.start(), *SHA_ROUND_COUNTS.end()));
                    rest = tail;
                }
                let salt = take_salt(rest, 16)?;
                if salt.is_empty() || !salt.chars().all(is_salt_character) {
                    return Err(create_salt_error());
                }
                Ok(Self::Sha {
                    is_wide: prefix == "$6$",
                    round_count,
                    salt,
                })
            }
            _ if text.len() < 2 => Err(create_salt_error()),
            // PostgreSQL takes any other salt, also that of `$2b$`, for one of DES.
            _ => Err(create_unsupported_error(
                "crypt with DES, or with another prefix than $2a$, $1$, $5$ or $6$,",
                ALGORITHM_HINT,
            )),
        }
    }

    fn parse_bcrypt(text: &str) -> Option<Self> {
        let (digits, salt) = text.strip_prefix('$')?.split_once('$')?;
        let has_two_digits = matches!(digits.as_bytes(), [b'0'..=b'9', _]);
        Some(Self::Bcrypt {
            cost: (digits.parse().ok()).filter(|it| has_two_digits && BCRYPT_COSTS.contains(it))?,
            salt: BCRYPT_BASE64
                .decode(salt.get(..BCRYPT_SALT_LENGTH)?)
                .ok()?
                .try_into()
                .ok()?,
        })
    }

    fn format_text(&self) -> String {
        match self {
            Self::Bcrypt { cost, salt } => format!("$2a${cost:02}${}", BCRYPT_BASE64.encode(salt)),
            Self::Md5 { salt } => format!("$1${salt}"),
            Self::Sha {
                is_wide,
                round_count,
                salt,
            } => {
                let rounds = String::from_iter(round_count.map(|it| format!("rounds={it}$")));
                format!("${}${rounds}{salt}", if *is_wide { 6 } else { 5 })
            }
        }
    }

    /// Returns what follows [`Self::format_text`] in the hash of `password`.
    fn hash_password(&self, password: &[u8]) -> Result<String, SqlError> {
        Ok(match *self {
            Self::Bcrypt { cost, salt } => {
                let key = Vec::from_iter(
                    password
                        .iter()
                        .copied()
                        .chain([0])
                        .take(MAX_BCRYPT_KEY_SIZE),
                );
                BCRYPT_BASE64.encode(&bcrypt::bcrypt(cost, salt, &key)[..23])
            }
            Self::Md5 { salt } => {
                let order = [0, 6, 12, 1, 7, 13, 2, 8, 14, 3, 9, 15, 4, 10, 5, 11];
                encode_digest(&compute_md5_digest(password, salt.as_bytes()), order)
            }
            Self::Sha {
                is_wide,
                round_count,
                salt,
            } => {
                let parameters =
                    sha_crypt::Params::new(round_count.unwrap_or(DEFAULT_SHA_ROUND_COUNT))
                        .map_err(|_| create_salt_error())?;
                // Each group has one byte of each third of the digest, and starts with another third than the previous group.
                let list_groups = |count: usize, step: usize| {
                    (0..3 * count).map(move |it| it / 3 + (it % 3 + it / 3 * step) % 3 * count)
                };
                if is_wide {
                    let digest = sha_crypt::sha512_crypt(password, salt.as_bytes(), parameters);
                    encode_digest(&digest, list_groups(21, 1).chain([63]))
                } else {
                    let digest = sha_crypt::sha256_crypt(password, salt.as_bytes(), parameters);
                    encode_digest(&digest, list_groups(10, 2).chain([31, 30]))
                }
            }
        })
    }
}

/// Returns `$` and the bytes at the indexes `order`. Each group of three is a big-endian number, whose low bits come first.
fn encode_digest(digest: &[u8], order: impl IntoIterator<Item = usize>) -> String {
    let mut text = String::from("$");
    for group in Vec::from_iter(order).chunks(3) {
        let number =
            (group.iter()).fold(0, |number, index| number << 8 | usize::from(digest[*index]));
        text.extend((0..=group.len()).map(|position| encode_digit(number >> (6 * position))));
    }
    text
}

fn encode_digit(number: usize) -> char {
    alphabet::CRYPT.as_str().as_bytes()[number % 64].into()
}

/// FreeBSD's MD5-based algorithm.
fn compute_md5_digest(password: &[u8], salt: &[u8]) -> [u8; 16] {
    let alternate = Md5::digest([password, salt, password].concat());
    let mut input = [password, b"$1$", salt].concat();
    input.extend(alternate.iter().cycle().take(password.len()));
    let length_bits =
        (0..usize::BITS - password.len().leading_zeros()).map(|it| password.len() >> it & 1);
    input.extend(length_bits.map(|bit| if bit == 1 { 0 } else { password[0] }));
    (0..MD5_ROUND_COUNT).fold(Md5::digest(input).into(), |digest: [u8; 16], round| {
        let [first, last] = match round % 2 {
            1 => [password, &digest[..]],
            _ => [&digest[..], password],
        };
        (Md5::new_with_prefix(first))
            .chain_update(if round % 3 == 0 { &[] } else { salt })
            .chain_update(if round % 7 == 0 { &[] } else { password })
            .chain_update(last)
            .finalize()
            .into()
    })
}

/// Returns an upper bound of the work of [`CRYPT_FUNCTION`], in the units of [`Environment::record_work`].
pub fn estimate_crypt_cost(password_size: usize, setting: &[u8]) -> usize {
    const BCRYPT_ROUND_COST: usize = 1 << 17;
    const BYTE_COST: usize = 8;
    let round_cost = BYTE_COST * (2 * password_size + 128);
    match str::from_utf8(setting).map(Setting::parse) {
        Ok(Ok(Setting::Bcrypt { cost, .. })) => BCRYPT_ROUND_COST << cost,
        Ok(Ok(Setting::Md5 { .. })) => MD5_ROUND_COUNT * round_cost,
        Ok(Ok(Setting::Sha { round_count, .. })) => {
            let round_count = round_count.unwrap_or(DEFAULT_SHA_ROUND_COUNT) as usize;
            (round_count + password_size).saturating_mul(round_cost)
        }
        _ => 0,
    }
}

/// `pg_crypt(password, salt or hash)`.
pub(super) fn compute_hash(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let text = format_value(&arguments[1]);
    let setting = Setting::parse(&text)?;
    Ok((setting.format_text() + &setting.hash_password(get_bytes(&arguments[0]))?).into())
}

/// `pg_salt(algorithm, round count or 0, 16 random bytes)`.
pub(super) fn create_salt(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let (count, bytes) = (arguments[1].get_integer()?, get_bytes(&arguments[2]));
    let choose_count = |default: u32, range: RangeInclusive<u32>| match u32::try_from(count) {
        Ok(0) => Ok(default),
        Ok(count) if range.contains(&count) => Ok(count),
        _ => Err(create_argument_error(
            "gen_salt: Incorrect number of rounds",
        )),
    };
    let salt = String::from_iter(bytes.iter().map(|it| encode_digit(usize::from(*it))));
    let setting = match &*format_value(&arguments[0]).to_ascii_lowercase() {
        "bf" => Setting::Bcrypt {
            cost: choose_count(6, BCRYPT_COSTS)?,
            salt: bytes.try_into().map_err(|_| create_salt_error())?,
        },
        "md5" => Setting::Md5 {
            salt: take_salt(&salt, 8)?,
        },
        name @ ("sha256crypt" | "sha512crypt") => Setting::Sha {
            is_wide: name == "sha512crypt",
            round_count: Some(choose_count(DEFAULT_SHA_ROUND_COUNT, SHA_ROUND_COUNTS)?),
            salt: &salt,
        },
        "des" | "xdes" => return Err(create_unsupported_error("gen_salt for DES", ALGORITHM_HINT)),
        other => {
            let message = format!(
                "gen_salt: Unknown salt algorithm \"{}\"",
                abbreviate_text(other)
            );
            return Err(create_argument_error(message));
        }
    };
    Ok(setting.format_text().into())
}
