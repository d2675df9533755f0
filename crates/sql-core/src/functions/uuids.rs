//! Builds UUIDs from times and names, and reads their fields.

use sha2::Digest;
use uuid::{Builder, Uuid, Variant};

use super::FunctionResult;
use super::datetime::create_timestamp;
use super::strings::{BYTE_COST, get_bytes};
use crate::codec::format_value;
use crate::datetime::{EPOCH_UNIX_MICROS, create_overflow_error, parse_stored};
use crate::environment::Environment;
use crate::types::Type;
use crate::value::Value;

/// The intervals of 100 ns from 1582-10-15, where the time of version 1 starts, to 1970.
const UNIX_EPOCH_TICKS: i64 = 0x01B2_1DD2_1381_4000;

fn copy_prefix<const SIZE: usize>(bytes: &[u8]) -> [u8; SIZE] {
    std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

/// `pg_time_uuid(version, timestamptz, 10 random bytes)`.
pub(super) fn create_from_time(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let micros = parse_stored(Type::TIMESTAMPTZ, &arguments[1])?.saturating_add(EPOCH_UNIX_MICROS);
    let mut bytes: [u8; 10] = copy_prefix(get_bytes(&arguments[2]));
    if !(0..1000 << 48).contains(&micros) {
        return Err(create_overflow_error(Type::TIMESTAMPTZ));
    }
    let builder = if arguments[0].get_integer()? == 7 {
        // As in PostgreSQL, the 12 bits after the version have the fraction of the millisecond.
        bytes[..2].copy_from_slice(&((micros % 1000 * 4096 / 1000) as u16).to_be_bytes());
        Builder::from_unix_timestamp_millis(micros as u64 / 1000, &bytes)
    } else {
        // The multicast bit marks a random node address.
        bytes[2] |= 1;
        let (ticks, sequence) = (
            micros * 10 + UNIX_EPOCH_TICKS,
            u16::from_be_bytes(copy_prefix(&bytes)),
        );
        Builder::from_gregorian_timestamp(ticks as u64, sequence, &copy_prefix(&bytes[2..]))
    };
    Ok(builder.into_uuid().to_string().into())
}

/// `pg_uuid(name of the SQL function, uuid, name in that namespace)`.
pub(super) fn call_uuid_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let uuid = Uuid::try_parse(&format_value(&arguments[1]))
        .map_err(|_| arguments[1].create_mismatch_error(Type::Uuid))?;
    let version = (uuid.get_variant() == Variant::RFC4122).then(|| uuid.get_version_num());
    let name = [uuid.as_bytes(), get_bytes(&arguments[2])].concat();
    environment.record_work(BYTE_COST * name.len())?;
    let format_uuid = |builder: Builder| Ok(builder.into_uuid().to_string().into());
    match (&*format_value(&arguments[0]), version) {
        ("uuid_send", _) => Ok(Value::Blob(uuid.as_bytes().to_vec().into())),
        ("uuid_generate_v3", _) => {
            format_uuid(Builder::from_md5_bytes(md5::Md5::digest(name).into()))
        }
        ("uuid_generate_v5", _) => format_uuid(Builder::from_sha1_bytes(copy_prefix(
            &sha1::Sha1::digest(name),
        ))),
        ("uuid_extract_version", _) => Ok(version.into()),
        (_, Some(7)) => create_timestamp((uuid.as_u128() >> 80) as i64 * 1000),
        (_, Some(1)) => {
            let (low, middle, high, _) = uuid.as_fields();
            let ticks = i64::from(high & 0xfff) << 48 | i64::from(middle) << 32 | i64::from(low);
            create_timestamp(ticks / 10 - UNIX_EPOCH_TICKS / 10)
        }
        _ => Ok(Value::Null),
    }
}
