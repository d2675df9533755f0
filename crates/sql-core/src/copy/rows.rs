//! The rows of `COPY FROM`, on their way from the gateway to the engine.

use bytes::{Buf, BufMut, Bytes};
use tenure_protocol::statement::Execution;
use tenure_protocol::{SqlError, SqlState};

use crate::codec::take_field;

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
    pub line_number: u64,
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
}
