//! A statement, and the ways in which a client can send it.

use std::fmt;

#[derive(Clone, Debug, Default)]
pub struct Statement {
    pub sql: String,
    pub parameters: Vec<Parameter>,
    pub copy_data: Vec<u8>,
    pub expectation: Expectation,
    pub facts: Facts,
}

/// What the generator knows about a statement. It limits the errors that evaluation order explains.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    /// It evaluates or writes at most one row.
    pub is_single_row: bool,
    /// It is a query of one call, whose operands are columns and constants.
    pub is_single_call: bool,
    /// It is an upsert with `DO UPDATE` in which two rows have one id.
    pub has_repeated_key: bool,
}

#[derive(Clone, Debug)]
pub struct Parameter {
    /// Zero leaves the type to the server.
    pub type_oid: u32,
    pub text: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Expectation {
    /// The same answer, or the same SQLSTATE.
    #[default]
    Same,
    /// Like `Same`, or else `0A000`.
    SameOrRefused,
    /// Like `SameOrRefused`, for a statement in which several expressions, rows or constraints can
    /// fail. SQL does not define which fails first, or whether an unneeded expression is evaluated.
    AnyEvaluationOrder,
    /// Like `SameOrRefused`, for a statement that may be ill-typed. PostgreSQL has more types, so it
    /// finds more calls ambiguous and resolves some to types that Tenure lacks.
    AnyTypeError,
    /// The same answer or `0A000`. The statement can have several mistakes, so any two errors agree.
    AnyError,
    /// `0A000` with a hint.
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// A statement with parameters falls back to `Unnamed`.
    Simple,
    /// One round trip, with parameters in text format.
    Unnamed { is_binary: bool },
    /// A named statement, which is described once and reused whenever its text recurs.
    Prepared { is_binary: bool },
}

pub const PROTOCOLS: [Protocol; 5] = [
    Protocol::Simple,
    Protocol::Unnamed { is_binary: false },
    Protocol::Unnamed { is_binary: true },
    Protocol::Prepared { is_binary: false },
    Protocol::Prepared { is_binary: true },
];

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self {
            sql: sql.into(),
            ..Self::default()
        }
    }

    pub fn list_declared_types(&self) -> Vec<u32> {
        Vec::from_iter(self.parameters.iter().map(|parameter| parameter.type_oid))
    }

    /// Returns whether the order of the rows is defined.
    pub fn is_ordered(&self) -> bool {
        let is_top_level = |(offset, _)| {
            let prefix: &str = &self.sql[..offset];
            prefix.matches('(').count() == prefix.matches(')').count()
        };
        self.sql.match_indices("ORDER BY").any(is_top_level) || self.sql.starts_with("FETCH")
    }
}

/// The syntax of the files in `cases`.
impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.parameters.is_empty() {
            let texts = Vec::from_iter(self.parameters.iter().map(|parameter| &parameter.text));
            let types = self.list_declared_types();
            writeln!(formatter, "-- parameters: {}", serde_json::json!(texts))?;
            writeln!(formatter, "-- types: {types:?}")?;
        }
        if !self.copy_data.is_empty() {
            writeln!(
                formatter,
                "-- data: {}",
                serde_json::json!(String::from_utf8_lossy(&self.copy_data))
            )?;
        }
        write!(formatter, "{};", self.sql)
    }
}

/// Parses statements that end with a semicolon at the end of a line. Each may follow these comments:
/// `-- parameters: JSON array`, `-- types: JSON array`, `-- data: JSON string`, `-- refused`,
/// `-- may be refused`.
pub fn parse_script(script: &str) -> Vec<Statement> {
    let (mut statements, mut statement) = (Vec::new(), Statement::default());
    for line in script.lines() {
        match line.split_once(": ").unwrap_or((line, "")) {
            ("-- parameters", json) => {
                let texts: Vec<Option<String>> = serde_json::from_str(json).expect(line);
                statement.parameters.extend(
                    texts
                        .into_iter()
                        .map(|text| Parameter { type_oid: 0, text }),
                );
            }
            ("-- types", json) => {
                let types: Vec<u32> = serde_json::from_str(json).expect(line);
                (statement.parameters.iter_mut().zip(types))
                    .for_each(|(parameter, oid)| parameter.type_oid = oid);
            }
            ("-- data", json) => {
                statement.copy_data = serde_json::from_str::<String>(json).expect(line).into()
            }
            ("-- data in UTF-16", json) => {
                let text: String = serde_json::from_str(json).expect(line);
                statement
                    .copy_data
                    .extend(text.encode_utf16().flat_map(u16::to_le_bytes));
            }
            ("-- may be refused", _) => statement.expectation = Expectation::SameOrRefused,
            ("-- refused", _) => statement.expectation = Expectation::Refused,
            _ if line.starts_with("--") || line.is_empty() => {}
            _ if let Some(last_line) = line.strip_suffix(';') => {
                statement.sql += last_line;
                statements.push(std::mem::take(&mut statement));
            }
            _ => statement.sql.extend([line, "\n"]),
        }
    }
    assert_eq!(statement.sql, "", "the last statement has no semicolon");
    statements
}
