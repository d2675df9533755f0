//! Composite values: their stored form, and PostgreSQL's text and binary formats.
//!
//! The stored form is a JSON array of a header and the fields' stored forms. The header has the fields' type codes, so
//! a collation needs no schema. After a semicolon it has the OID of a named type, or a JSON array of the fields' names.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use tenure_protocol::statement::{Format, TypeOid};
use tenure_protocol::{SqlError, SqlState};

use super::array::{self, build_array, decode_element};
use super::decode::{self, create_binary_error};
use super::encode::write_field;
use super::{format_value, is_space, take_field};
use crate::domain_checks::check_domain_value;
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::functions::cast_value;
use crate::json;
use crate::routines::MemoryMeter;
use crate::types::{Field, RecordType, Type, UserType};
use crate::value::Value;

/// Where a stored record has the names of its fields.
pub enum FieldNames<'a> {
    /// `f1`, `f2` and so on.
    Numbered,
    Type(TypeOid),
    Listed(Vec<&'a str>),
}

pub fn format_header(types: impl Iterator<Item = Type>, names: FieldNames<'_>) -> String {
    let codes = Vec::from_iter(types.map(|it| it.get_code().to_string())).join(",");
    match names {
        FieldNames::Numbered => codes + ";",
        FieldNames::Type(type_oid) => format!("{codes};{}", type_oid.0),
        FieldNames::Listed(names) => format!("{codes};{}", serde_json::json!(names)),
    }
}

/// A decoded composite value.
pub struct Record {
    header: String,
    /// Each value with its type, which has no modifier.
    pub fields: Vec<(Value<'static>, Type)>,
}

impl Record {
    /// `values` are stored forms of the fields of `user_type`.
    pub fn new(user_type: &UserType, values: impl IntoIterator<Item = Value<'static>>) -> Self {
        let types = user_type
            .get_fields()
            .iter()
            .map(|field| field.data_type.without_modifier());
        Self {
            header: format_header(types.clone(), FieldNames::Type(user_type.oid)),
            fields: values.into_iter().zip(types).collect(),
        }
    }

    /// Returns the stored form of a value of `user_type`, unless one of `results` violates its field's domain.
    ///
    /// A conversion can pad each field to megabytes, so `results` is read only while their total fits in a value.
    pub(crate) fn encode_fields(
        user_type: &UserType,
        results: impl Iterator<Item = Result<Value<'static>, SqlError>>,
        environment: &dyn Environment,
    ) -> Result<Value<'static>, SqlError> {
        let (mut values, mut size, mut memory) = (Vec::new(), 0, MemoryMeter::default());
        for result in results {
            let value = result?;
            size += value.get_size();
            environment.check_value_size(size)?;
            memory.add_size(value.get_size(), environment)?;
            values.push(value);
        }
        for (value, field) in values.iter().zip(user_type.get_fields()) {
            check_domain_value(value, field.domain_oid, environment)?;
        }
        Self::new(user_type, values).encode(environment)
    }

    /// `value` is not NULL.
    pub fn decode(value: &Value<'_>, environment: &dyn Environment) -> Result<Self, SqlError> {
        let header = read_header(value, environment)?;
        let mut fields = Vec::new();
        let mut types = [Some(Type::Text)].into_iter().chain(iter_types(&header));
        json::visit_elements(&format_value(value), environment, |token| {
            let data_type = types
                .next()
                .flatten()
                .ok_or_else(|| value.create_mismatch_error(Type::RECORD))?;
            fields.push((decode_element(token, data_type)?.into_owned(), data_type));
            Ok(())
        })?;
        drop(types);
        fields.remove(0);
        Ok(Self { header, fields })
    }

    pub fn encode(self, environment: &dyn Environment) -> Result<Value<'static>, SqlError> {
        let values = self.fields.into_iter().map(|(value, _)| value);
        build_array(
            1,
            [self.header.into()].into_iter().chain(values),
            environment,
        )
    }

    /// Returns `None` for an anonymous record.
    fn find_user_type(
        &self,
        environment: &dyn Environment,
    ) -> Result<Option<Arc<UserType>>, SqlError> {
        let (_, names) = self.header.split_once(';').unwrap_or_default();
        let type_oid = names.parse().ok().map(TypeOid);
        type_oid.map(|it| environment.get_user_type(it)).transpose()
    }

    pub fn list_names(&self, environment: &dyn Environment) -> Result<Vec<String>, SqlError> {
        let (_, names) = self.header.split_once(';').unwrap_or_default();
        if let Some(user_type) = self.find_user_type(environment)? {
            return Ok(user_type
                .get_fields()
                .iter()
                .map(|it| it.name.clone())
                .collect());
        }
        let list_numbered = |_| {
            (1..=self.fields.len())
                .map(|number| format!("f{number}"))
                .collect()
        };
        Ok(serde_json::from_str(names).unwrap_or_else(list_numbered))
    }
}

fn read_header(record: &Value<'_>, environment: &dyn Environment) -> Result<String, SqlError> {
    match array::find_element(record, 0, Type::Text, environment)? {
        Value::Text(header) if format_value(record).starts_with('[') => Ok(header.into_owned()),
        _ => Err(record.create_mismatch_error(Type::RECORD)),
    }
}

fn iter_types(header: &str) -> impl Iterator<Item = Option<Type>> {
    let (codes, _) = header.split_once(';').unwrap_or_default();
    codes
        .split_terminator(',')
        .map(|code| Type::from_code(code.parse().ok()?))
}

pub(super) fn parse_text(
    record_type: RecordType,
    text: &str,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let user_type = environment.get_user_type(get_named_oid(record_type)?)?;
    let fields = user_type.get_fields();
    let texts = split_fields(text, fields.len()).ok_or_else(|| {
        let message = format!("malformed record literal: \"{}\"", abbreviate_text(text));
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })?;
    let parse_field = |(text, field): (Option<String>, &Field)| {
        cast_value(
            &text.into(),
            Type::Text,
            field.data_type,
            false,
            environment,
        )
    };
    let values = texts.into_iter().zip(fields).map(parse_field);
    Record::encode_fields(&user_type, values, environment)
}

/// Returns the text of exactly `count` fields, with `None` for NULL.
fn split_fields(text: &str, count: usize) -> Option<Vec<Option<String>>> {
    let mut characters = text
        .trim_matches(is_space)
        .strip_prefix('(')?
        .chars()
        .peekable();
    let mut fields = Vec::new();
    while fields.len() < count {
        let (mut field, mut is_quoted) = (None::<String>, false);
        if !fields.is_empty() {
            characters.next_if_eq(&',')?;
        }
        while let Some(character) = characters.next_if(|it| is_quoted || !matches!(it, ',' | ')')) {
            let field = field.get_or_insert_default();
            match character {
                '\\' => field.push(characters.next()?),
                '"' if !is_quoted || characters.next_if_eq(&'"').is_none() => {
                    is_quoted = !is_quoted
                }
                _ => field.push(character),
            }
        }
        fields.push(field);
    }
    characters.eq([')']).then_some(fields)
}

/// The format is the field count, and each field's type, length and bytes.
pub(super) fn parse_binary(
    record_type: RecordType,
    bytes: &[u8],
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let user_type = environment.get_user_type(get_named_oid(record_type)?)?;
    let create_error = || create_binary_error(bytes, Type::RECORD);
    let expect_word = |rest: &mut &[u8], quantity: &str, expected: u32| match rest
        .try_get_u32()
        .map_err(|_| create_error())?
    {
        actual if actual == expected => Ok(()),
        actual => {
            let message = format!(
                "a value of type {} has the {quantity} {actual}, expected {expected}",
                user_type.name
            );
            Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
        }
    };
    let (mut rest, mut encodings) = (bytes, Vec::new());
    expect_word(
        &mut rest,
        "field count",
        user_type.get_fields().len() as u32,
    )?;
    for field in user_type.get_fields() {
        let source = field.data_type.without_modifier();
        // PostgreSQL also accepts the OID of a domain's base type.
        let domain_oid = field
            .domain_oid
            .filter(|it| rest.starts_with(&it.0.to_be_bytes()));
        expect_word(
            &mut rest,
            "field type OID",
            domain_oid.unwrap_or(source.get_oid()).0,
        )?;
        encodings.push((take_field(&mut rest).ok_or_else(create_error)?, field));
    }
    if !rest.is_empty() {
        return Err(create_error());
    }
    let values = encodings.into_iter().map(|(bytes, field)| {
        let source = field.data_type.without_modifier();
        let value = bytes.map_or(Ok(Value::Null), |it| {
            decode::parse_binary(source, it, environment)
        })?;
        cast_value(&value, source, field.data_type, false, environment)
    });
    Record::encode_fields(&user_type, values, environment)
}

fn get_named_oid(record_type: RecordType) -> Result<TypeOid, SqlError> {
    match record_type {
        RecordType::Named(type_oid) => Ok(type_oid),
        RecordType::Anonymous(_) => Err(create_unsupported_error(
            "the input of an anonymous composite value",
            "Use ROW(...), or a named type.",
        )),
    }
}

pub(super) fn format_text(
    record: &Value<'_>,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut size = 0;
    let format_field = |(value, data_type): &(Value<'_>, Type)| {
        if *value == Value::Null {
            return Ok(String::new());
        }
        let text = super::format_text(value, *data_type, environment)?;
        size += text.len();
        environment.check_value_size(size)?;
        let is_special = |it: char| matches!(it, '(' | ')' | ',' | '"' | '\\') || is_space(it);
        Ok(match text.is_empty() || text.contains(is_special) {
            true => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\"")),
            false => text,
        })
    };
    let texts: Result<Vec<_>, SqlError> = Record::decode(record, environment)?
        .fields
        .iter()
        .map(format_field)
        .collect();
    Ok(format!("({})", texts?.join(",")))
}

pub(super) fn write_binary(
    record: &Value<'_>,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let record = Record::decode(record, environment)?;
    let user_type = record.find_user_type(environment)?;
    let mut definitions = user_type.iter().flat_map(|it| it.get_fields());
    output.put_u32(record.fields.len() as u32);
    record.fields.iter().try_for_each(|(value, data_type)| {
        let domain_oid = definitions.next().and_then(|it| it.domain_oid);
        output.put_u32(domain_oid.unwrap_or(data_type.get_oid()).0);
        write_field(value, *data_type, Format::Binary, environment, output)
    })
}
