//! The rows of `COPY FROM`, on their way from the gateway to the engine.

use bytes::{Buf, BufMut, Bytes};
use tenure_protocol::statement::Execution;
use tenure_protocol::statement::Format;
use tenure_protocol::{SqlError, SqlState};

use crate::codec::{decode_parameter, take_field};
use crate::environment::Environment;
use crate::errors::abbreviate_text;
use crate::functions::cast_value;
use crate::translate::Translation;

/// The names for an error's context.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CopyTarget {
    pub table: String,
    pub is_view: bool,
    pub columns: Vec<String>,
}

/// Appends `line_number`, and each value of `row` after its length, or -1 for NULL. An execution of
/// `COPY FROM` has one parameter, which holds any number of rows in this form.
pub fn pack_row(line_number: u64, row: &[Option<Bytes>], output: &mut Vec<u8>) {
    output.put_u64(line_number);
    for value in row {
        output.put_i32(value.as_ref().map_or(-1, |value| value.len() as i32));
        output.put_slice(value.as_deref().unwrap_or_default());
    }
}

/// A row that [`pack_row`] wrote.
pub struct CopyRow<'a> {
    line_number: u64,
    fields: &'a [u8],
}

impl<'a> CopyRow<'a> {
    /// Returns the parameter of `execution` if that is a part of a `COPY FROM`. A `COPY TO` has none.
    pub fn find_parameter(execution: &Execution) -> Option<&Option<Bytes>> {
        let is_copy = (execution.sql.get(..4)).is_some_and(|it| it.eq_ignore_ascii_case(b"COPY"));
        execution.parameters.first().filter(|_| is_copy)
    }

    /// Consumes the first of `rows`.
    pub fn take(rows: &mut &'a [u8], column_count: usize) -> Result<Self, SqlError> {
        let (line_number, fields) = (rows.try_get_u64(), *rows);
        match line_number {
            Ok(line_number) if (0..column_count).all(|_| take_field(rows).is_some()) => Ok(Self {
                line_number,
                fields: &fields[..fields.len() - rows.len()],
            }),
            _ => Err(SqlError::new(
                SqlState::PROTOCOL_VIOLATION,
                "the data of COPY ends inside a row",
            )),
        }
    }

    pub fn iter_values(&self) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut fields = self.fields;
        std::iter::from_fn(move || take_field(&mut fields))
    }

    /// Adds the line to an error that inserting this row caused. If converting one of the values causes
    /// the same error, it also adds that column.
    pub fn locate_error(
        &self,
        mut error: SqlError,
        translation: &Translation,
        format: Format,
        environment: &dyn Environment,
    ) -> SqlError {
        let Some(target) = &translation.copy_target else {
            return error;
        };
        let convert_value = |index: usize, bytes| {
            let value = decode_parameter(
                translation.parameter_types[index],
                format,
                bytes,
                environment,
            )?;
            let mut casts = (translation.parameter_casts.iter()).filter(|cast| cast.index == index);
            casts.try_for_each(|cast| {
                cast_value(&value, cast.source, cast.target, false, environment).map(drop)
            })
        };
        let mut context = format!("COPY {}, line {}", target.table, self.line_number);
        let is_cause = |&(index, bytes): &(usize, _)| {
            convert_value(index, bytes).is_err_and(|cause| cause == error)
        };
        if let Some((index, bytes)) = self.iter_values().enumerate().find(is_cause) {
            context += &format!(", column {}", target.columns[index]);
            if let (Format::Text, Some(Ok(text))) = (format, bytes.map(str::from_utf8)) {
                context += &format!(": \"{}\"", abbreviate_text(text));
            }
        } else if error.state == SqlState::FOREIGN_KEY_VIOLATION {
            error = error.with_hint(
                "A row cannot refer to a later row of the same COPY, unless the key is deferred.",
            );
        }
        error.context = Some(context.into());
        error
    }
}
