use proptest::prelude::*;
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Format, TypeOid};
use tenure_sql::{NoEnvironment, RowWriter, Value, decode_parameter, oid};

use crate::database::encode_value;

/// Each value's text and binary format, as PostgreSQL 15 sends them.
const POSTGRESQL_VALUES: &[(TypeOid, &str, &str)] = &[
    (oid::BOOL, "t", "01"),
    (oid::BOOL, "f", "00"),
    (oid::INT2, "-32768", "8000"),
    (oid::INT4, "2147483647", "7fffffff"),
    (oid::INT8, "-9223372036854775808", "8000000000000000"),
    (oid::FLOAT4, "1.5", "3fc00000"),
    (oid::FLOAT8, "0.1", "3fb999999999999a"),
    (oid::FLOAT8, "-1e+15", "c30c6bf526340000"),
    (oid::FLOAT8, "1.5e-05", "3eef75104d551d69"),
    (oid::FLOAT8, "Infinity", "7ff0000000000000"),
    (oid::NUMERIC, "0", "0000000000000000"),
    (oid::NUMERIC, "10000", "00010001000000000001"),
    (oid::NUMERIC, "-12345.678", "0003000140000003000109291a7c"),
    (oid::NUMERIC, "0.00001", "0001fffe0000000503e8"),
    (
        oid::NUMERIC,
        "9223372036854775807",
        "0005000400000000039a0d2c0170156516af",
    ),
    (oid::TEXT, "é", "c3a9"),
    (oid::BYTEA, "\\x00ff", "00ff"),
    (
        oid::UUID,
        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
        "a0eebc999c0b4ef8bb6d6bb9bd380a11",
    ),
    (oid::JSON, "[1]", "5b315d"),
    (oid::JSONB, "[1]", "015b315d"),
    (oid::DATE, "1999-12-31", "ffffffff"),
    (oid::DATE, "0001-01-01", "fff4dbf9"),
    (oid::DATE, "infinity", "7fffffff"),
    (oid::TIME, "23:59:59.000001", "000000141dc81dc1"),
    (oid::TIMESTAMP, "1969-07-20 20:17:40.5", "fffc96188bb60220"),
    (
        oid::TIMESTAMP,
        "9999-12-31 23:59:59.999999",
        "0380e70b913b7fff",
    ),
    (oid::TIMESTAMP, "-infinity", "8000000000000000"),
    (
        oid::TIMESTAMPTZ,
        "2024-05-06 07:08:09+00",
        "0002bac280198840",
    ),
];

fn encode_as(value: &Value<'_>, type_oid: TypeOid, format: Format) -> Result<Vec<u8>, SqlError> {
    encode_value(value, &Column::new("c", type_oid), format).map(Option::unwrap)
}

fn decode_text(type_oid: TypeOid, text: &str) -> Result<Value<'_>, SqlError> {
    decode_parameter(
        type_oid,
        Format::Text,
        Some(text.as_bytes()),
        &NoEnvironment,
    )
}

#[test]
fn matches_postgresql_in_both_formats() {
    for &(type_oid, text, binary) in POSTGRESQL_VALUES {
        let value = decode_text(type_oid, text).unwrap();
        let bytes = hex::decode(binary).unwrap();
        assert_eq!(
            decode_parameter(type_oid, Format::Binary, Some(&bytes), &NoEnvironment).unwrap(),
            value,
            "{text}"
        );
        assert_eq!(
            encode_as(&value, type_oid, Format::Text).unwrap(),
            text.as_bytes(),
            "{text}"
        );
        assert_eq!(
            hex::encode(encode_as(&value, type_oid, Format::Binary).unwrap()),
            binary,
            "{text}"
        );
    }
}

#[test]
fn decodes_each_spelling_to_one_stored_form() {
    for (type_oid, text, expected) in [
        (
            oid::TIMESTAMPTZ,
            "2024-05-06T09:08:09.500+02:00",
            "2024-05-06 07:08:09.5",
        ),
        (
            oid::TIMESTAMPTZ,
            "2024-05-06 07:08:09 UTC",
            "2024-05-06 07:08:09",
        ),
        (oid::TIMESTAMPTZ, "2024-05-06 -02", "2024-05-06 02:00:00"),
        (oid::TIMESTAMP, "2024-05-06 07:08+02", "2024-05-06 07:08:00"),
        (
            oid::TIMESTAMP,
            "2024-05-06T07:08:09.9999999Z",
            "2024-05-06 07:08:10",
        ),
        (oid::DATE, "2024-05-06 +02", "2024-05-06"),
        (oid::TIME, "07:08:09+02", "07:08:09"),
        (
            TypeOid(1009),
            r#"{a, "b,\"c", NULL, "NULL"}"#,
            r#"["a","b,\"c",null,"NULL"]"#,
        ),
        (TypeOid(1016), "{}", "[]"),
    ] {
        assert_eq!(decode_text(type_oid, text), Ok(expected.into()), "{text}");
    }
    assert_eq!(
        decode_text(oid::BYTEA, r"a\\\001"),
        Ok(Value::Blob(b"a\\\x01".into()))
    );
    let array =
        hex::decode("000000010000000100000017000000020000000100000004fffffffeffffffff").unwrap();
    assert_eq!(
        decode_parameter(TypeOid(1007), Format::Binary, Some(&array), &NoEnvironment),
        Ok("[-2,null]".into())
    );
}

#[test]
fn refuses_invalid_parameters() {
    for (type_oid, format, bytes, state) in [
        (oid::INT8, Format::Text, &b"1.5"[..], "22P02"),
        (oid::INT8, Format::Text, b"9223372036854775808", "22003"),
        (oid::FLOAT8, Format::Text, b"NaN", "0A000"),
        (oid::TEXT, Format::Text, b"\xff", "22021"),
        (oid::DATE, Format::Text, b"2023-02-29", "22008"),
        (oid::INT8, Format::Binary, &[0; 4], "22P03"),
        (oid::TIMESTAMP, Format::Binary, &[0x70; 8], "22008"),
        (TypeOid(600), Format::Binary, &[0; 16], "0A000"),
    ] {
        let error = decode_parameter(type_oid, format, Some(bytes), &NoEnvironment).unwrap_err();
        assert_eq!(error.state.as_str(), state, "{error}");
    }
}

#[test]
fn refuses_values_that_contradict_the_column_type() {
    for (type_oid, value) in [
        (oid::INT8, Value::from("abc")),
        (oid::INT8, Value::Real(1.5)),
        (oid::BOOL, Value::Integer(2)),
        (oid::TIMESTAMP, Value::Integer(1_714_979_289)),
    ] {
        let mut output = b"earlier rows".to_vec();
        let column = Column::new("c", type_oid);
        let error = RowWriter::begin(&mut output, 1)
            .write_value(&value, &column, Format::Binary, &NoEnvironment)
            .unwrap_err();
        assert_eq!(error.state.as_str(), "42804");
        assert_eq!(output, b"earlier rows");
    }
}

fn assert_round_trip(value: &Value<'_>, type_oid: TypeOid) {
    for format in [Format::Text, Format::Binary] {
        let bytes = encode_as(value, type_oid, format).unwrap();
        assert_eq!(
            &decode_parameter(type_oid, format, Some(&bytes), &NoEnvironment).unwrap(),
            value
        );
    }
}

proptest! {
    #[test]
    fn numbers_round_trip(integer: i64, real in prop::num::f64::NORMAL) {
        assert_round_trip(&Value::Integer(integer), oid::INT8);
        assert_round_trip(&integer.to_string().into(), oid::NUMERIC);
        assert_round_trip(&Value::Real(real), oid::FLOAT8);
            assert_round_trip(&real.to_string().into(), oid::NUMERIC);
    }

    #[test]
    fn stored_timestamps_sort_in_time_order(first in -63_000_000_000_000_000_i64..250_000_000_000_000_000, gap in 1..2_000_000_i64) {
        let decode = |micros: i64| {
            decode_parameter(oid::TIMESTAMPTZ, Format::Binary, Some(&micros.to_be_bytes()), &NoEnvironment).unwrap().into_owned()
        };
        assert_round_trip(&decode(first), oid::TIMESTAMPTZ);
        prop_assert!(matches!((decode(first), decode(first + gap)), (Value::Text(earlier), Value::Text(later)) if earlier < later));
    }

    #[test]
    fn no_parameter_panics(index: prop::sample::Index, position: prop::sample::Index, noise: Vec<u8>, is_binary: bool, is_array: bool) {
        let (type_oid, text, binary) = *index.get(POSTGRESQL_VALUES);
        let (format, mut bytes) = if is_binary { (Format::Binary, hex::decode(binary).unwrap()) } else { (Format::Text, text.into()) };
        let start = position.index(bytes.len());
        bytes[start..].iter_mut().zip(noise.iter().take(noise.len() % 4)).for_each(|(byte, noise)| *byte = *noise);
        let (type_oid, bytes) = if is_array { (TypeOid(1016), noise) } else { (type_oid, bytes) };
        // Whatever is accepted can be read back.
        if let Ok(value) = decode_parameter(type_oid, format, Some(&bytes), &NoEnvironment) {
            encode_as(&value, type_oid, format).unwrap();
        }
    }
}
