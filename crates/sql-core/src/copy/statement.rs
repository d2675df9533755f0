//! The syntax of `COPY`, with both the parenthesized options and the older bare ones.

use std::collections::HashSet;

use tenure_protocol::statement::Format;
use tenure_protocol::{SqlError, SqlState};

use crate::codec::parse_bool;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::token_stream::TokenCursor;

/// Bounds how much a row grows when it is encoded.
const MAX_NULL_LENGTH: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    /// The unquoted text that stands for NULL.
    pub null: String,
    pub has_header: bool,
    pub quote: u8,
    pub escape: u8,
    /// `FORCE_QUOTE *`.
    pub quotes_all_values: bool,
}

impl CopyOptions {
    /// Returns the format of the parameters or result columns that carry this COPY's values.
    pub fn get_value_format(&self) -> Format {
        match self.format {
            CopyFormat::Text | CopyFormat::Csv => Format::Text,
            CopyFormat::Binary => Format::Binary,
        }
    }

    fn from_list(list: &[(String, Option<String>)]) -> Result<Self, SqlError> {
        let find_value = |name: &str| list.iter().find(|option| option.0 == name)?.1.as_deref();
        let format = match find_value("format").map(str::to_ascii_lowercase).as_deref() {
            None | Some("text") => CopyFormat::Text,
            Some("csv") => CopyFormat::Csv,
            Some("binary") => CopyFormat::Binary,
            Some(other) => {
                return Err(create_option_error(format!(
                    "COPY format \"{other}\" not recognized"
                )));
            }
        };
        let is_csv = format == CopyFormat::Csv;
        let find_byte = |name: &str, default: u8| match find_value(name).map(str::as_bytes) {
            None => Ok(default),
            Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
            Some(_) => Err(create_option_error(format!(
                "COPY {name} must be one byte other than CR or LF"
            ))),
        };
        let quote = find_byte("quote", b'"')?;
        let mut options = Self {
            format,
            delimiter: find_byte("delimiter", if is_csv { b',' } else { b'\t' })?,
            null: find_value("null")
                .unwrap_or(if is_csv { "" } else { "\\N" })
                .to_owned(),
            has_header: false,
            quote,
            escape: find_byte("escape", quote)?,
            quotes_all_values: false,
        };
        for (name, value) in list {
            options.apply_flag(name, value.as_deref())?;
        }
        if options.null.len() > MAX_NULL_LENGTH {
            let message = format!("the NULL string of COPY exceeds {MAX_NULL_LENGTH} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let is_delimiter_ambiguous = if is_csv {
            options.delimiter == quote
        } else {
            matches!(options.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9')
        };
        if is_delimiter_ambiguous || options.null.as_bytes().contains(&options.delimiter) {
            let delimiter = char::from(options.delimiter);
            return Err(create_option_error(format!(
                "COPY delimiter cannot be \"{delimiter}\" in this format"
            )));
        }
        Ok(options)
    }

    fn apply_flag(&mut self, name: &str, value: Option<&str>) -> Result<(), SqlError> {
        let is_utf8 = |value: &str| {
            ["utf8", "utf-8"]
                .iter()
                .any(|name| name.eq_ignore_ascii_case(value))
        };
        match (name, value) {
            ("format" | "delimiter" | "null" | "quote" | "escape", Some(_)) | ("freeze", _) => {}
            ("encoding", Some(value)) if is_utf8(value) => {}
            ("force_quote", Some("*")) => self.quotes_all_values = true,
            ("header", None) => self.has_header = true,
            ("header", Some(value)) if let Some(flag) = parse_bool(value) => self.has_header = flag,
            _ => {
                return Err(create_unsupported_error(
                    format!("COPY option {name} {}", value.unwrap_or_default()).trim_end(),
                    "The options are FORMAT, DELIMITER, NULL, HEADER, QUOTE, ESCAPE, FORCE_QUOTE *, FREEZE \
                     and ENCODING 'UTF8'.",
                ));
            }
        }
        Ok(())
    }
}

fn create_option_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyDirection {
    In,
    Out,
}

pub struct CopyStatement<'a> {
    /// The source text of the table's name, or of the query if `is_query`.
    pub source: &'a str,
    pub is_query: bool,
    /// The source text of each listed column.
    pub columns: Vec<&'a str>,
    pub direction: CopyDirection,
    pub options: CopyOptions,
}

impl<'a> CopyStatement<'a> {
    /// Parses what follows the keyword `COPY`.
    pub fn parse(cursor: &mut TokenCursor<'a>) -> Result<Self, SqlError> {
        let is_query = cursor.accept("(");
        let (source, columns) = if is_query {
            let query = cursor.take_until(&[")"])?;
            cursor.expect(")")?;
            (query, Vec::new())
        } else {
            (
                cursor.take_qualified_name()?,
                cursor.take_optional_list(TokenCursor::take_qualified_name)?,
            )
        };
        let direction = if !is_query && cursor.accept("FROM STDIN") {
            CopyDirection::In
        } else if cursor.accept("TO STDOUT") {
            CopyDirection::Out
        } else if cursor.is_at("TO") || (!is_query && cursor.is_at("FROM")) {
            return Err(create_unsupported_error(
                "COPY with a file or a program",
                "Use FROM STDIN, TO STDOUT or psql's \\copy.",
            ));
        } else {
            return Err(cursor.create_error());
        };
        cursor.accept("WITH");
        let mut list = cursor.take_optional_list(parse_option)?;
        while cursor.peek().is_some() {
            list.push(parse_bare_option(cursor)?);
        }
        let mut names = HashSet::new();
        if let Some((name, _)) = list.iter().find(|it| !names.insert(&it.0)) {
            let message = format!(
                "conflicting or redundant options: {}",
                abbreviate_text(name)
            );
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        Ok(Self {
            source,
            is_query,
            columns,
            direction,
            options: CopyOptions::from_list(&list)?,
        })
    }
}

fn parse_option(cursor: &mut TokenCursor<'_>) -> Result<(String, Option<String>), SqlError> {
    let name = cursor.take_name()?;
    let value = if cursor.is_at(",") || cursor.is_at(")") {
        None
    } else if cursor.is_at("*") || cursor.is_at("(") {
        Some(cursor.take_until(&[",", ")"])?.to_owned())
    } else {
        Some(cursor.take_option_value()?)
    };
    Ok((name, value))
}

fn parse_bare_option(cursor: &mut TokenCursor<'_>) -> Result<(String, Option<String>), SqlError> {
    if cursor.accept("FORCE QUOTE *") {
        return Ok(("force_quote".to_owned(), Some("*".to_owned())));
    }
    let name = cursor.take_name()?;
    Ok(match name.as_str() {
        "binary" | "csv" => ("format".to_owned(), Some(name)),
        "delimiter" | "null" | "quote" | "escape" | "encoding" => {
            cursor.accept("AS");
            (name, Some(cursor.take_option_value()?))
        }
        _ => (name, None),
    })
}

/// For a `COPY FROM`, returns a statement whose result has the columns that it fills.
pub fn build_copy_column_query(sql: &str) -> Result<String, SqlError> {
    let copy = parse_copy_statement(sql)?;
    Ok(match &copy.columns[..] {
        [] => format!("COPY {} TO STDOUT", copy.source),
        columns => format!("COPY {} ({}) TO STDOUT", copy.source, columns.join(", ")),
    })
}

pub fn parse_copy_statement(sql: &str) -> Result<CopyStatement<'_>, SqlError> {
    let mut cursor = TokenCursor::new(sql);
    cursor.expect("COPY")?;
    CopyStatement::parse(&mut cursor)
}
