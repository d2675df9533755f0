//! The byte order of keys is SQLite's order of their values.

use std::cmp::Ordering;

use proptest::prelude::*;
use rusqlite::Connection;
use rusqlite::types::Value;
use tenure_transaction::{
    Collation, FieldFormat, Key, KeyRange, KeyValue, RecordFields, encode_field, encode_record,
};

thread_local! {
    static CONNECTION: Connection = Connection::open_in_memory().unwrap();
}

fn generate_integer() -> impl Strategy<Value = i64> {
    let exponents = prop::sample::select(vec![0, 8, 16, 52, 53, 56, 62, 63]);
    let near_power =
        (exponents, -2..=2i64, any::<bool>()).prop_map(|(exponent, offset, is_negative)| {
            let value = (1i64 << exponent).wrapping_add(offset);
            if is_negative {
                value.wrapping_neg()
            } else {
                value
            }
        });
    prop_oneof![4 => near_power, 1 => any::<i64>()]
}

fn generate_number() -> impl Strategy<Value = Value> {
    prop_oneof![
        3 => generate_integer().prop_map(Value::Integer),
        3 => (generate_integer(), -2..=2).prop_map(|(integer, quarter_count)| {
            Value::Real(integer as f64 + f64::from(quarter_count) / 4.0)
        }),
        1 => prop::num::f64::ANY.prop_map(Value::Real),
    ]
}

fn generate_text() -> impl Strategy<Value = Value> {
    prop_oneof!["[aA\\x00 ]{0,3}", "[aAZ_éÉ\\x00\\x01\\x02 ]{0,4}"].prop_map(Value::Text)
}

fn generate_pair() -> impl Strategy<Value = [Value; 2]> {
    let generate_blob = || {
        prop::collection::vec(prop::sample::select(vec![0, 1, 2, 255]), 0..3).prop_map(Value::Blob)
    };
    let generate_value = || {
        prop_oneof![
            Just(Value::Null),
            generate_number(),
            generate_text(),
            generate_blob()
        ]
    };
    prop_oneof![
        prop::array::uniform2(generate_number()),
        prop::array::uniform2(generate_text()),
        prop::array::uniform2(generate_value()),
        generate_value().prop_map(|value| [value.clone(), value]),
    ]
}

fn convert_value(value: &Value) -> KeyValue<'_> {
    match value {
        Value::Null => KeyValue::Null,
        Value::Integer(integer) => KeyValue::Integer(*integer),
        Value::Real(real) => KeyValue::Real(*real),
        Value::Text(text) => KeyValue::Text(text.as_bytes()),
        Value::Blob(blob) => KeyValue::Blob(blob),
    }
}

fn compare_in_sqlite([left, right]: &[Value; 2], collation: &str) -> Ordering {
    let sql = format!(
        "SELECT coalesce((?1 > ?2 COLLATE {collation}) - (?1 < ?2 COLLATE {collation}),
            (?2 IS NULL) - (?1 IS NULL))"
    );
    let sign: i64 = CONNECTION.with(|connection| {
        let mut statement = connection.prepare_cached(&sql).unwrap();
        statement
            .query_row([left, right], |row| row.get(0))
            .unwrap()
    });
    sign.cmp(&0)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30_000))]

    #[test]
    fn keys_compare_as_in_sqlite(fields in prop::collection::vec(
        (generate_pair(), prop::sample::select(vec!["binary", "nocase", "rtrim"]), any::<bool>()),
        1..4,
    )) {
        let (mut keys, mut expected) = ([Vec::new(), Vec::new()], Ordering::Equal);
        for (pair, collation_name, is_descending) in fields {
            let prefix_range = KeyRange::with_prefix(&keys[0]);
            let collation = Collation::find_built_in(collation_name).unwrap();
            for (key, value) in keys.iter_mut().zip(&pair) {
                encode_field(key, convert_value(value), FieldFormat { collation, is_descending });
            }
            prop_assert_eq!(prefix_range.contains(&keys[1]), expected.is_eq());
            let ordering = compare_in_sqlite(&pair, collation_name);
            expected = expected.then(if is_descending { ordering.reverse() } else { ordering });
            prop_assert_eq!(keys[0].cmp(&keys[1]), expected);
        }
    }

    #[test]
    fn rowid_keys_keep_order_and_value(left in generate_integer(), right in generate_integer()) {
        let [left_key, right_key] = [left, right].map(Key::from_rowid);
        prop_assert_eq!(left_key.cmp(&right_key), left.cmp(&right));
        prop_assert_eq!(KeyRange::with_prefix(&left_key).contains(&right_key), left == right);
        let copy: Key = postcard::from_bytes_exact(&postcard::to_vec(&left_key).unwrap()).unwrap();
        prop_assert_eq!(copy.to_rowid(), Some(left));
    }
}

#[test]
fn a_record_yields_its_complete_fields() {
    let text = [b'x'; 100];
    let header = [10, 0, 1, 5, 7, 8, 9, 0x81, 0x55, 14];
    let integers = [0xFE, 1, 0, 0, 0, 0, 2];
    let record = [&header[..], &integers, &1.5f64.to_be_bytes(), &text, &[7]].concat();
    let expected = [
        KeyValue::Null,
        KeyValue::Integer(-2),
        KeyValue::Integer((1 << 40) + 2),
        KeyValue::Real(1.5),
        KeyValue::Integer(0),
        KeyValue::Integer(1),
        KeyValue::Text(&text),
        KeyValue::Blob(&[7]),
    ];
    assert_eq!(Vec::from_iter(RecordFields::new(&record)), expected);
    let formats = [FieldFormat::default(); 8];
    assert!(
        encode_record(&mut Vec::new(), &record, &formats)
            .unwrap()
            .has_null
    );
    for size in 0..record.len() {
        assert!(expected.starts_with(&Vec::from_iter(RecordFields::new(&record[..size]))));
        assert_eq!(
            encode_record(&mut Vec::new(), &record[..size], &formats),
            None
        );
    }
}
