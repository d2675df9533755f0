use bytes::Bytes;
use proptest::prelude::*;
use tenure_protocol::SqlError;
use tenure_protocol::statement::Column;
use tenure_sql::{
    CopyDecoder, CopyEncoder, CopyOptions, NoEnvironment, RowWriter, Statement, Value,
    classify_statement, oid,
};

type Rows = Vec<Vec<Option<Bytes>>>;

const OPTION_CLAUSES: [&str; 6] = [
    "with (freeze on)",
    "DELIMITER AS '|' NULL 'a'",
    "(FORMAT csv, HEADER true)",
    "CSV QUOTE '''' ESCAPE '\\' DELIMITER ';'",
    "(FORMAT csv, FORCE_QUOTE *)",
    "BINARY",
];

fn parse_options(clause: &str) -> CopyOptions {
    match classify_statement(&format!("COPY t (a, b) FROM STDIN {clause}")) {
        Ok(Statement::CopyIn(options)) => options,
        other => panic!("{clause}: {other:?}"),
    }
}

/// Decodes two-column rows from `data`, which arrives in chunks of `chunk_length` bytes.
fn decode_rows(clause: &str, data: &[u8], chunk_length: usize) -> Result<Rows, SqlError> {
    let mut decoder = CopyDecoder::new(parse_options(clause), 2);
    let mut rows = Vec::new();
    for chunk in data.chunks(chunk_length).map(Some).chain([None]) {
        match chunk {
            Some(chunk) => decoder.push(chunk),
            None => decoder.finish(),
        }
        while let Some(row) = decoder.next_row()? {
            rows.push(row);
        }
    }
    Ok(rows)
}

/// Returns the concatenated payloads of the `CopyData` messages for `rows`.
fn encode_rows(clause: &str, rows: &[[Option<String>; 2]]) -> Vec<u8> {
    let options = parse_options(clause);
    let columns = ["a", "b"].map(|name| Column::new(name, oid::TEXT));
    let mut data_rows = Vec::new();
    for row in rows {
        let mut writer = RowWriter::begin(&mut data_rows, 2);
        for (text, column) in row.iter().zip(&columns) {
            writer
                .write_value(
                    &text.as_deref().map_or(Value::Null, Value::from),
                    column,
                    options.get_value_format(),
                    &NoEnvironment,
                )
                .unwrap();
        }
        writer.finish();
    }
    let mut encoder = CopyEncoder::new(options);
    let mut messages = Vec::new();
    encoder.write_header(&columns, &mut messages);
    encoder.write_rows(&data_rows, &mut messages).unwrap();
    encoder.write_trailer(&mut messages);

    let mut payloads = Vec::new();
    while !messages.is_empty() {
        assert_eq!(messages[0], b'd');
        let length = u32::from_be_bytes(messages[1..5].try_into().unwrap()) as usize;
        payloads.extend(messages.drain(..=length).skip(5));
    }
    payloads
}

#[test]
fn decodes_text_and_csv() {
    for (clause, data, expected) in [
        (
            "",
            "1\t\\N\r\na\\tb\\101\\x42\t\r\n\\.\r\nignored",
            r#"[[Some(b"1"), None], [Some(b"a\tbAB"), Some(b"")]]"#,
        ),
        (
            "CSV HEADER",
            "a,b\n,\"\"\n\"x\"\"\ny\",z",
            r#"[[None, Some(b"")], [Some(b"x\"\ny"), Some(b"z")]]"#,
        ),
        ("CSV", "\u{feff}1,2\r\n", r#"[[Some(b"1"), Some(b"2")]]"#),
    ] {
        for chunk_length in [1, 1000] {
            assert_eq!(
                format!(
                    "{:?}",
                    decode_rows(clause, data.as_bytes(), chunk_length).unwrap()
                ),
                expected
            );
        }
    }
}

#[test]
fn encodes_text_and_csv() {
    let rows = [
        [Some("a\t\"b\\".to_owned()), None],
        [Some(String::new()), Some(",".to_owned())],
    ];
    assert_eq!(encode_rows("", &rows), b"a\\t\"b\\\\\t\\N\n\t,\n");
    assert_eq!(
        encode_rows("CSV HEADER", &rows),
        b"a,b\n\"a\t\"\"b\\\",\n\"\",\",\"\n"
    );
}

#[test]
fn refuses_malformed_data() {
    for (clause, data, message) in [
        (
            "",
            &b"1\t2\n3\n"[..],
            "COPY line 2: expected 2 values, got 1",
        ),
        ("", b"1\t2\t3\n", "COPY line 1: expected 2 values, got more"),
        (
            "CSV",
            b"1,\"open\n",
            "COPY line 1: the data ends inside a value",
        ),
        (
            "BINARY",
            b"not the signature of COPY",
            "COPY line 1: the binary header is not recognized",
        ),
        (
            "BINARY",
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x09a",
            "COPY line 1: the data ends inside a value",
        ),
        (
            "BINARY",
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\xff\xffPGCOPY",
            "COPY line 1: data follows the trailer of the binary file",
        ),
    ] {
        assert_eq!(decode_rows(clause, data, 3).unwrap_err().message, message);
    }
}

#[test]
fn refuses_a_row_above_the_limit() {
    assert_eq!(
        decode_rows("", &vec![b'a'; 65 << 20], 1 << 20)
            .unwrap_err()
            .state
            .as_str(),
        "54000"
    );
}

proptest! {
    #[test]
    fn rows_round_trip_in_any_chunks(
        clause in prop::sample::select(&OPTION_CLAUSES[..]),
        rows in prop::collection::vec(prop::array::uniform2(prop::option::of("[bN.,;|'\"\\\\\t\r\né]{0,5}")), 0..5),
        chunk_length in 1..40_usize,
    ) {
        let expected: Rows = rows.iter().map(|row| row.iter().map(|text| text.clone().map(Bytes::from)).collect()).collect();
        prop_assert_eq!(decode_rows(clause, &encode_rows(clause, &rows), chunk_length).unwrap(), expected);
    }

    #[test]
    fn chunking_never_changes_the_outcome(clause in prop::sample::select(&OPTION_CLAUSES[..]), data in "[a.,;|'\"\\\\\t\r\n]{0,20}") {
        prop_assert_eq!(decode_rows(clause, data.as_bytes(), 1).ok(), decode_rows(clause, data.as_bytes(), 100).ok());
    }
}

#[test]
fn skips_blank_lines_and_refuses_lines_that_end_with_cr() {
    let rows = decode_rows("CSV HEADER", b"a,b\n\n1,\"\r\"\n \r\n3,4\n\n", 1);
    assert_eq!(rows.unwrap().len(), 2);
    for (clause, data) in [
        ("CSV HEADER", "\"a\",\"b\"\r1,2\r"),
        ("(HEADER)", "a\tb\r1\t2\r"),
    ] {
        let error = decode_rows(clause, data.as_bytes(), 1).unwrap_err();
        assert!(error.message.contains("carriage return"), "{error}");
    }
}

#[test]
fn a_first_value_keeps_its_leading_byte_order_mark() {
    let value = "\u{feff}a\tb";
    let rows = [[Some(value.to_owned()), None]];
    for clause in OPTION_CLAUSES {
        let decoded = decode_rows(clause, &encode_rows(clause, &rows), 100).unwrap();
        assert_eq!(decoded, [[Some(Bytes::from(value)), None]], "{clause}");
    }
}
