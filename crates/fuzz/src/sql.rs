//! Statements, values and `COPY` data.

use bytes::Bytes;
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Format, TypeOid};
use tenure_sql::schema::{self, Schema, SchemaCache, SchemaSource};
use tenure_sql::{
    CopyDecoder, CopyEncoder, CopyOptions, Environment, FUNCTIONS, NoEnvironment, RowWriter,
    Statement, Value, bind_arguments, classify_statement, decode_parameter, map_error,
    split_statements, translate,
};

use crate::Target;

const FORMATS: [Format; 2] = [Format::Text, Format::Binary];
/// Each type of the codec, some of their arrays, and the unspecified type.
const TYPE_OIDS: [u32; 47] = [
    0, 16, 17, 19, 20, 21, 23, 25, 26, 114, 700, 701, 1042, 1043, 1082, 1083, 1114, 1184, 1700,
    2950, 3802, 1000, 1001, 1007, 1009, 1022, 1185, 1231, 2951, 18, 22, 27, 28, 30, 650, 829, 869,
    1041, 1186, 1187, 2205, 2249, 3807, 3614, 3615, 3643, 3734,
];
const VALUE_TEXTS: [&str; 21] = [
    "-123",
    "1.50e+10",
    "true",
    "\\x00ff",
    "2024-05-06",
    "07:08:09.123456",
    "2024-05-06 07:08:09.5+02:30",
    "0044-03-15 BC",
    "infinity",
    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
    r#"{"a": [1, "é"]}"#,
    r#"{1,NULL,"2"}"#,
    "[1:2][1:1]={{1},{2}}",
    r#"(1,"a ""b""",)"#,
    "1 year -2 mons 3.5 days 04:05:06 ago",
    "P1Y2M3DT4H5M6.5S",
    "192.168.0.0/24",
    "::ffff:1.2.3.4/120",
    "08:00:2b:01:02:03",
    "a:1A,3 'b''c':2",
    "!a:*B <2> ('b c' | d) & e",
];

pub const STATEMENTS: Target = Target {
    name: "statements",
    run: process_statements,
    list_seeds: || {
        include_str!("statements.sql")
            .lines()
            .map(Vec::from)
            .collect()
    },
};

pub const PARAMETERS: Target = Target {
    name: "parameters",
    run: convert_parameter,
    list_seeds: || {
        let binary_values: [&[u8]; 5] = [
            b"\0\0\0\x01ab\0\0\x02\0\x01\xc0\x02",
            b"\0\0\0\x03\x02\x04\0\x02\x01\0\x01a\0\x01\x08\0b\0",
            b"\0\0\0\0\0\0\0\x01",
            b"\0\x02\0\x01\0\0\0\x02\0\x01\x09\x29",
            b"\0\0\0\x01\0\0\0\0\0\0\0\x17\0\0\0\x01\0\0\0\x01\0\0\0\x04\0\0\0\x07",
        ];
        let texts = VALUE_TEXTS.map(str::as_bytes);
        texts
            .into_iter()
            .chain(binary_values)
            .map(Vec::from)
            .collect()
    },
};

/// The input is the function's index in two bytes, and arguments that are separated by `|`.
pub const FUNCTION_CALLS: Target = Target {
    name: "function-calls",
    run: call_function,
    list_seeds: || {
        let arguments = [
            "2024-05-06 07:08:09|timestamptz",
            "epoch|2024-05-06 07:08:09",
            "1|2|3",
            "0.5|int4",
            "^a[b-c]{2}|abb",
        ];
        let indexes = 0..FUNCTIONS.len() as u16;
        let calls = indexes.flat_map(|index| {
            arguments.map(|text| [&index.to_le_bytes(), text.as_bytes()].concat())
        });
        calls.filter(|input| call_function(input)).collect()
    },
};

/// The input is the statement's options, a zero byte, and data of two columns.
pub const COPY_DATA: Target = Target {
    name: "copy-data",
    run: convert_copy_data,
    list_seeds: || {
        let seeds: [&[u8]; 4] = [
            b"FORMAT text\0a\\tb\\x41\\101\t\\N\r\n\t\r\n\\.\r\n",
            b"FORMAT csv, HEADER\0a,b\n\"x\"\"\n\",\n\"\",y",
            b"FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'n'\0'a\\'';n\n",
            b"FORMAT binary\0PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x01a\xff\xff\xff\xff\xff\xff",
        ];
        seeds.map(Vec::from).into()
    },
};

/// Has the table `t`, the view `v`, and a view `w` that refers to itself.
struct TestSchema;

impl SchemaSource for TestSchema {
    /// Answers only the search of `sqlite_schema` for one relation.
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<schema::Row>, SqlError> {
        let (kind, definition) = match parameters {
            _ if !sql.starts_with("SELECT type, name, tbl_name, sql FROM main.") => {
                return Ok(Vec::new());
            }
            ["t"] => (
                "table",
                "CREATE TABLE t (id INTEGER PRIMARY KEY, a int, s text, at timestamp)",
            ),
            ["v"] => (
                "view",
                "CREATE VIEW v AS SELECT id + 1 AS id, a, s, at FROM t",
            ),
            ["w"] => ("view", "CREATE VIEW w AS SELECT * FROM w"),
            _ => return Ok(Vec::new()),
        };
        let fields = [kind, parameters[0], parameters[0], definition];
        Ok(vec![fields.map(|text| Value::from(text.to_owned())).into()])
    }
}

fn process_statements(input: &[u8]) -> bool {
    let Ok(script) = str::from_utf8(input) else {
        return false;
    };
    // SQLite's messages quote the client's text.
    let _ = [1, 19, 2067].map(|code| map_error(code, script));
    let mut is_valid = false;
    for sql in split_statements(script) {
        is_valid |= classify_statement(sql).is_ok();
        let _ = bind_arguments(&Bytes::from_static(b"SELECT $1"), &[], &[sql]);
        if let Ok(translation) =
            translate(sql, &[], Schema::new(&TestSchema, &SchemaCache::default()))
        {
            translation.describe_columns(&["a"]);
            is_valid = true;
        }
    }
    is_valid
}

fn encode_as_every_type(value: &Value<'_>) {
    for (type_oid, format) in iter_encodings() {
        let column = Column::new(String::new(), type_oid);
        let _ = RowWriter::begin(&mut Vec::new(), 1).write_value(
            value,
            &column,
            format,
            &NoEnvironment,
        );
    }
}

fn iter_encodings() -> impl Iterator<Item = (TypeOid, Format)> {
    (TYPE_OIDS.into_iter()).flat_map(|oid| FORMATS.map(|format| (TypeOid(oid), format)))
}

fn convert_parameter(input: &[u8]) -> bool {
    let mut values = Vec::new();
    for (type_oid, format) in iter_encodings() {
        if let Ok(value) = decode_parameter(type_oid, format, Some(input), &NoEnvironment)
            && !values.contains(&value)
        {
            encode_as_every_type(&value);
            values.push(value);
        }
    }
    // Any input is a valid blob.
    values.len() > 1
}

struct FixedEnvironment;

impl Environment for FixedEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        0
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(1);
    }
}

fn parse_argument(bytes: &[u8]) -> Value<'_> {
    match str::from_utf8(bytes) {
        Ok("") => Value::Null,
        Ok(text) => (text.parse().map(Value::Integer))
            .or_else(|_| text.parse().map(Value::Real))
            .unwrap_or(Value::Text(text.into())),
        Err(_) => Value::Blob(bytes.into()),
    }
}

fn call_function(input: &[u8]) -> bool {
    let Some((index, input)) = input.split_first_chunk() else {
        return false;
    };
    let function = &FUNCTIONS[usize::from(u16::from_le_bytes(*index)) % FUNCTIONS.len()];
    let mut arguments: Vec<_> = input
        .split(|byte| *byte == b'|')
        .map(parse_argument)
        .collect();
    match usize::try_from(function.argument_count) {
        Ok(count) => arguments.resize(count, Value::Null),
        Err(_) if input.is_empty() => arguments.clear(),
        Err(_) => {}
    }
    (function.call)(&arguments, &FixedEnvironment).is_ok()
}

type Row = Vec<Option<Bytes>>;

fn decode_copy_data(
    options: &CopyOptions,
    data: &[u8],
    chunk_size: usize,
) -> Result<Vec<Row>, SqlError> {
    let (mut decoder, mut rows) = (CopyDecoder::new(options.clone(), 2), Vec::new());
    for chunk in data.chunks(chunk_size).map(Some).chain([None]) {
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

fn convert_copy_data(input: &[u8]) -> bool {
    let mut parts = input.splitn(2, |byte| *byte == 0);
    let options = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let (sql, data) = (
        format!("COPY t FROM STDIN ({options})"),
        parts.next().unwrap_or_default(),
    );
    let Ok(Statement::CopyIn(options)) = classify_statement(&sql) else {
        return false;
    };
    let rows = decode_copy_data(&options, data, usize::MAX).ok();
    let bytewise_rows = decode_copy_data(&options, data, 1).ok();
    assert_eq!(rows, bytewise_rows, "message boundaries changed the rows");
    let _ = CopyEncoder::new(options).write_rows(data, &mut Vec::new());
    rows.is_some()
}
