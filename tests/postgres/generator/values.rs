//! The types, and values of each as literals and parameters.

use rand::RngExt;

use super::Generator;
use crate::statement::Parameter;

pub(super) struct TypeInfo {
    pub name: &'static str,
    oid: u32,
    array_oid: u32,
    /// Spellings that every valid value fits.
    pub spellings: &'static [&'static str],
    /// Spellings with a modifier that rounds or refuses some values.
    pub narrow_spellings: &'static [&'static str],
    /// Values in text format, separated by `|`.
    valid_values: &'static str,
    invalid_values: &'static str,
}

impl TypeInfo {
    pub fn get_example(&self) -> &'static str {
        self.valid_values.split('|').nth(2).unwrap()
    }
}

pub(super) type Type = &'static TypeInfo;

#[rustfmt::skip]
pub(super) static TYPES: [TypeInfo; 18] = [
    TypeInfo { name: "bool", oid: 16, array_oid: 1000, spellings: &["boolean", "bool"], narrow_spellings: &[],
        valid_values: "t|f|true|FALSE|yes|n|on|off|1|0| tr ", invalid_values: "2|o||maybe" },
    TypeInfo { name: "int2", oid: 21, array_oid: 1005, spellings: &["smallint", "int2"], narrow_spellings: &[],
        valid_values: "0|-1|100| 7 |+5|32767|-32768|181", invalid_values: "32768|1.5|x|" },
    TypeInfo { name: "int4", oid: 23, array_oid: 1007, spellings: &["integer", "int", "int4"], narrow_spellings: &[],
        valid_values: "0|-1|007|1250|46341|65536|2147483647|-2147483648", invalid_values: "2147483648|1e3|undefined|1 2" },
    TypeInfo { name: "int8", oid: 20, array_oid: 1016, spellings: &["bigint", "int8"], narrow_spellings: &[],
        valid_values: "0|-1|3|3037000500|4294967296|9007199254740993|9223372036854775807|-9223372036854775808",
        invalid_values: "9223372036854775808|100000000000000000000|0x10" },
    TypeInfo { name: "float4", oid: 700, array_oid: 1021, spellings: &["real", "float4", "float(10)"], narrow_spellings: &[],
        valid_values: "0|0.1|2.5|-0|-3.5|1e-5|123456.7|1234567|16777217|3e38|Infinity", invalid_values: "1e39|1e-50|1,5" },
    TypeInfo { name: "float8", oid: 701, array_oid: 1022, spellings: &["double precision", "float8", "float"], narrow_spellings: &[],
        valid_values: "0|0.1|0.5|-0|2.5|-3.5|1e-5|1e15|1e23|123456789.123456789|1e308|5e-324|-inf", invalid_values: "1e309|1e-400|abc" },
    TypeInfo { name: "numeric", oid: 1700, array_oid: 1231, spellings: &["numeric", "decimal"],
        narrow_spellings: &["numeric(30,2)", "numeric(38, 10)", "decimal(25)", "numeric(10,2)"],
        valid_values: "0|0.00|0.10|0.1|1.0|5.00|2.5|-2.5|-.005|21.639175|1e3|1.5E-7|9999.9999|10000|9999999999999999.99|123456789012345678901.234567",
        invalid_values: "1..2|$5|1e|." },
    TypeInfo { name: "text", oid: 25, array_oid: 1009, spellings: &["text"], narrow_spellings: &[],
        valid_values: "|a|A|ab|abc|Abc|a_b|a%b|a\\b|a b |  x|acme/x|ACME/x|émile|Émile|straße|日本語|it's|o'b|\"q\"|a,b,,c|[a]*?|10|9|007|1.0|1.00|t|NULL|2024-05-06|line\nbreak|😀",
        invalid_values: "a" },
    TypeInfo { name: "varchar", oid: 1043, array_oid: 1015, spellings: &["varchar", "character varying"],
        narrow_spellings: &["varchar(30)", "character varying(6)"],
        valid_values: "|a|a |ab|Abc|émile|éééééé|abc       |10|1.0", invalid_values: "more than thirty characters of text" },
    TypeInfo { name: "bpchar", oid: 1042, array_oid: 1014, spellings: &["char(12)"], narrow_spellings: &["char(4)", "character(6)"],
        valid_values: "|a|a |ab|Abc| é|abc       |10", invalid_values: "more than twelve" },
    TypeInfo { name: "bytea", oid: 17, array_oid: 1001, spellings: &["bytea"], narrow_spellings: &[],
        valid_values: "|abc|\\x616263|\\x00|\\x00ff|\\xDE AD|a\\000\\\\|é|12", invalid_values: "\\x0|\\xzz|a\\b" },
    TypeInfo { name: "date", oid: 1082, array_oid: 1182, spellings: &["date"], narrow_spellings: &[],
        valid_values: "2024-05-06|2024-5-7|20240229|1999-12-31|1970-01-01|2021-01-03|2024-03-10|2024-11-03|2024-05-06 23:00+02|1883-01-01|2024-01-31|epoch|infinity",
        invalid_values: "2023-02-29|2024-13-01|0000-01-01|soon|" },
    TypeInfo { name: "time", oid: 1083, array_oid: 1183, spellings: &["time", "time without time zone"], narrow_spellings: &["time(0)", "time(2)"],
        valid_values: "00:00|07:08:09|7:08:09.5|07:08:09.123456|12:00:00+02|23:59:59.999|24:00:00|101112", invalid_values: "25:00|10:60|noon" },
    TypeInfo { name: "timestamp", oid: 1114, array_oid: 1115, spellings: &["timestamp", "timestamp without time zone"],
        narrow_spellings: &["timestamp(0)", "timestamp(3)"],
        valid_values: "2024-05-06|2024-05-06 07:08:09|2024-05-06T07:08:09.500Z|2024-05-06 07:08:09.1234567|1999-12-31 23:59:59.5|2024-03-10 02:30|2024-03-10 03:15|2024-03-31 12:00|2024-11-03 01:30|2024-10-27 02:30|1969-12-31 23:59:59.25|-infinity",
        invalid_values: "2024-05-06 25:00|2024-02-30 01:00|abc" },
    TypeInfo { name: "timestamptz", oid: 1184, array_oid: 1185, spellings: &["timestamptz", "timestamp with time zone"],
        narrow_spellings: &["timestamptz(0)", "timestamp(3) with time zone"],
        valid_values: "2024-05-06|2024-05-06 07:08:09|2024-05-06T09:08:09+02:00|2024-05-06 07:08:09.5-0330|2024-05-06 00:00 UTC|2024-03-10 07:20Z|2024-03-09 02:30|2024-10-03 01:30|2024-11-03 05:30Z|2024-11-03 06:30Z|2024-11-03 01:30|2024-07-01 12:00 Europe/Paris|1999-12-31 23:59:59.9995+00|infinity",
        invalid_values: "2024-05-06 10:00+16|2024-05-06 10:61|abc" },
    TypeInfo { name: "interval", oid: 1186, array_oid: 1187, spellings: &["interval"], narrow_spellings: &[],
        valid_values: "0|1 day|1 mon 2 days 03:04:05.5|24:00|30 days|1 month|-1 mons|1 year|-1 days +02:03:00|1 day -1 sec|90 minutes|1.5 weeks|@ 2 hours ago|1-2|3 4:05:06|P1Y2M3DT4H5M6.5S|PT-0.000001S|1h30m|0.7 mon|1 days 3600.000000 seconds|238 days",
        invalid_values: "|1 fortnight|1 day 2 days|10:61|P1H|3000000000 days|day" },
    TypeInfo { name: "uuid", oid: 2950, array_oid: 2951, spellings: &["uuid"], narrow_spellings: &[],
        valid_values: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|A0EEBC999C0B4EF8BB6D6BB9BD380A11|{00000000-0000-0000-0000-000000000001}|1234-5678-1234-5678-1234-5678-1234-5678|ffffffff-ffff-ffff-ffff-ffffffffffff",
        invalid_values: "a0eebc99|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1g" },
    TypeInfo { name: "jsonb", oid: 3802, array_oid: 3807, spellings: &["jsonb"], narrow_spellings: &[],
        valid_values: r#"{}|[]|null|true|9|10|"a"|1.50|[1,"a",null,[2]]|["a"]|[[2],1]|{"a":{}}|{"a":[{"n":1,"a":2},"n"]}|{"a":[{"n":1}]}|{"n":9}|{ "n" : 10, "a":"x" }|{"n":"7","a":{"n":true},"2024":1e2}|{"bb":1,"a":[1,2],"a":null}|{"a":"\u00e9\n\"","n":-0.25}"#,
        invalid_values: r#"{|{a:1}|[1,]|01||"\u0000""# },
];

pub(super) fn find_type(name: &str) -> Type {
    TYPES
        .iter()
        .find(|data_type| data_type.name == name)
        .expect(name)
}

pub(super) fn quote_string(text: &str) -> String {
    match text.contains('\n') {
        true => format!(
            "E'{}'",
            text.replace('\\', "\\\\")
                .replace('\'', "\\'")
                .replace('\n', "\\n")
        ),
        false if text.starts_with("it") => format!("$q${text}$q$"),
        false => format!("'{}'", text.replace('\'', "''")),
    }
}

impl Generator {
    /// Favors the types that applications use most.
    pub(super) fn choose_type(&mut self) -> Type {
        match self.draw_percent(40) {
            true => find_type(self.choose(&["int4", "text", "numeric"])),
            false => &TYPES[self.random.random_range(0..TYPES.len())],
        }
    }

    /// Returns a valid value in text format, or `None` for NULL.
    pub(super) fn create_value(&mut self, data_type: Type) -> Option<String> {
        let is_random = self.draw_percent(60);
        let text = match data_type.name {
            _ if self.draw_percent(15)
                && let Some(text) = self.create_arbitrary_value(data_type) =>
            {
                text
            }
            "int2" | "int4" | "int8" if is_random => self.random.random_range(-3..20).to_string(),
            "numeric" | "float4" | "float8" if is_random => {
                let limit = 10_i64.pow(self.random.random_range(1..8));
                let (coefficient, scale) = (
                    self.random.random_range(-limit / 4..limit),
                    self.random.random_range(0..5),
                );
                format!("{:.scale$}", coefficient as f64 / 10_f64.powi(scale as i32))
            }
            _ => self.choose_word(data_type.valid_values, '|'),
        };
        self.draw_percent(93).then_some(text)
    }

    /// Draws from most of the type's range, where values rarely recur.
    fn create_arbitrary_value(&mut self, data_type: Type) -> Option<String> {
        const DIGITS: &str = "0 0 1 2 3 4 5 6 7 8 9 9";
        let sign = self.choose(&["", "", "-"]);
        Some(match data_type.name {
            "int4" => self.random.random::<i32>().to_string(),
            "int8" => (self.random.random::<i64>() >> self.random.random_range(0..40)).to_string(),
            "float4" => format!(
                "{sign}{:e}",
                f32::from_bits(self.random.random_range(1..f32::MAX.to_bits()))
            ),
            "float8" => format!(
                "{sign}{}e{}",
                self.random.random_range(1.0..10.0),
                self.random.random_range(-25..25)
            ),
            "numeric" => format!(
                "{sign}{}.{}",
                self.create_string(DIGITS, 19),
                self.create_string(DIGITS, 22)
            ),
            "text" => self.create_string("a a b B é É ß % _ \\ , - 1 \t \n", 6),
            "interval" => {
                let mut fields = vec![format!("{sign}{} us", self.random.random_range(0..1 << 30))];
                for unit in ["years", "mons", "w", "days", "hours", "min"] {
                    let (count, scale) = (
                        self.random.random_range(-9.0..12.0),
                        self.choose(&[0, 0, 1, 5]),
                    );
                    fields.extend(
                        self.draw_percent(40)
                            .then(|| format!("{count:.scale$} {unit}")),
                    );
                }
                fields.join(" ")
            }
            "date" | "timestamp" | "timestamptz" => {
                let micros = self.random.random_range(-1 << 50..1 << 52);
                jiff::Timestamp::from_microsecond(micros)
                    .unwrap()
                    .to_string()
                    .replace('Z', self.choose(&["", "Z", "-08"]))
            }
            _ => return None,
        })
    }

    /// Concatenates up to `max_count` of `parts`, which are separated by spaces.
    pub(super) fn create_string(&mut self, parts: &str, max_count: usize) -> String {
        self.create_list(max_count, |generator| generator.choose_word(parts, ' '))
            .concat()
    }

    /// Like [`Self::create_value`], but sometimes invalid.
    pub(super) fn create_input(&mut self, data_type: Type) -> Option<String> {
        match self.draw_percent(1) {
            true => Some(self.choose_word(data_type.invalid_values, '|')),
            false => self.create_value(data_type),
        }
    }

    pub(super) fn choose_word(&mut self, words: &str, separator: char) -> String {
        self.choose(&Vec::from_iter(words.split(separator)))
            .to_owned()
    }

    /// Returns a literal or a parameter, whose type the context must give.
    pub(super) fn render_untyped(&mut self, data_type: Type, text: Option<String>) -> String {
        self.render_with_oid(data_type.oid, text)
    }

    fn render_with_oid(&mut self, type_oid: u32, text: Option<String>) -> String {
        let (is_parameter, is_declared) = (self.draw_percent(40), self.draw_percent(40));
        match &mut self.parameters {
            Some(parameters) if is_parameter => {
                parameters.push(Parameter {
                    type_oid: if is_declared { type_oid } else { 0 },
                    text,
                });
                format!("${}", parameters.len())
            }
            _ => text.as_deref().map_or("NULL".to_owned(), quote_string),
        }
    }

    pub(super) fn create_untyped_array(&mut self, data_type: Type) -> String {
        let mut elements =
            self.create_list(4, |generator| match generator.create_value(data_type) {
                Some(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
                None => "NULL".to_owned(),
            });
        elements.truncate(self.random.random_range(0..10));
        let elements = self.draw_percent(95).then(|| elements.join(","));
        self.render_array(data_type, elements.as_deref())
    }

    /// `elements` are separated by commas.
    pub(super) fn render_array(&mut self, data_type: Type, elements: Option<&str>) -> String {
        self.render_with_oid(data_type.array_oid, elements.map(|it| format!("{{{it}}}")))
    }

    /// Returns a constant that has `data_type` in any context.
    pub(super) fn render_typed(&mut self, data_type: Type, text: Option<String>) -> String {
        let is_bare = self.draw_percent(70);
        match (data_type.name, text.as_deref()) {
            ("int4", Some(text)) if is_bare && text.parse::<i32>().is_ok() => {
                return format!("({text})");
            }
            ("numeric", Some(text))
                if is_bare && text.contains('.') && text.parse::<f64>().is_ok() =>
            {
                return format!("({text})");
            }
            ("bool", Some(text @ ("true" | "FALSE"))) => return text.to_owned(),
            _ => {}
        }
        let (operand, spelling) = (
            self.render_untyped(data_type, text),
            self.choose(data_type.spellings),
        );
        match self.random.random_range(0..4) {
            0 => format!("CAST({operand} AS {spelling})"),
            1 if operand.starts_with('\'') => format!("({spelling} {operand})"),
            _ => format!("{operand}::{spelling}"),
        }
    }
}
