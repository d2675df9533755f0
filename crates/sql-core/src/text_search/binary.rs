//! The binary formats of `tsvector` and `tsquery`.

use bytes::{Buf, BufMut};
use tenure_protocol::SqlError;

use super::query::{Item, NOT_CODE, Operand, Operator, Subquery, format_stored};
use super::query_parser::{create_phrase_operator, parse_query};
use super::vector::{MAX_POSITION, Position, Vector, VectorBuilder, Weight};
use super::{ITEM_COST, check_lexeme_size};
use crate::codec::create_binary_error;
use crate::environment::Environment;
use crate::types::Type;

const OPERAND_TAG: u8 = 1;
const OPERATOR_TAG: u8 = 2;
/// The weight is in the two bits above a position's number.
const WEIGHT_SHIFT: u32 = 14;

pub(crate) fn write_binary(
    data_type: Type,
    stored: &str,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    if data_type == Type::TSVECTOR {
        let entries = Vector::from_stored(stored, environment)?.entries;
        output.put_u32(entries.len() as u32);
        for entry in entries {
            output.extend(entry.lexeme.bytes().chain([0]));
            output.put_u16(entry.iter_positions().count() as u16);
            (entry.iter_positions())
                .for_each(|it| output.put_u16(u16::from(it.weight.0) << WEIGHT_SHIFT | it.number));
        }
        return Ok(());
    }
    let query = parse_query(stored, environment)?;
    let items = query.as_ref().map_or(Vec::new(), |it| it.list_items());
    output.put_u32(items.len() as u32);
    for item in items {
        match item {
            Item::Operand(operand) => {
                output.extend([OPERAND_TAG, operand.weight_bits, operand.is_prefix.into()]);
                output.extend(operand.lexeme.bytes().chain([0]));
            }
            Item::Not => output.extend([OPERATOR_TAG, NOT_CODE]),
            Item::Operator(operator) => {
                output.extend([OPERATOR_TAG, operator.get_code()]);
                if let Operator::Phrase(distance) = operator {
                    output.put_u16(distance);
                }
            }
        }
    }
    Ok(())
}

/// Returns the stored form.
pub(crate) fn parse_binary(
    data_type: Type,
    bytes: &[u8],
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut reader = Reader {
        rest: bytes,
        error: create_binary_error(bytes, data_type),
        environment,
    };
    let count = reader.take_number(4)?;
    let stored = match data_type {
        Type::TSVECTOR => reader.take_vector(count)?,
        _ => reader.take_query(count)?,
    };
    reader.rest.is_empty().then_some(stored).ok_or(reader.error)
}

struct Reader<'a> {
    rest: &'a [u8],
    error: SqlError,
    environment: &'a dyn Environment,
}

impl<'a> Reader<'a> {
    fn require<T>(&self, value: Option<T>) -> Result<T, SqlError> {
        value.ok_or_else(|| self.error.clone())
    }

    fn take_number(&mut self, size: usize) -> Result<u32, SqlError> {
        self.environment.record_work(ITEM_COST)?;
        let number = self.rest.try_get_uint(size).ok();
        self.require(number.map(|it| it as u32))
    }

    fn take_lexeme(&mut self) -> Result<&'a str, SqlError> {
        let size = self.require(memchr::memchr(0, self.rest).filter(|it| *it > 0))?;
        let lexeme = self.require(str::from_utf8(&self.rest[..size]).ok())?;
        self.rest = &self.rest[size + 1..];
        check_lexeme_size(lexeme).map(|()| lexeme)
    }

    fn take_vector(&mut self, count: u32) -> Result<String, SqlError> {
        let mut builder = VectorBuilder::default();
        for _ in 0..count {
            let (lexeme, mut positions) = (self.take_lexeme()?, Vec::new());
            for _ in 0..self.take_number(2)? {
                let bits = self.take_number(2)?;
                let number =
                    self.require(Some(bits & u32::from(MAX_POSITION)).filter(|it| *it > 0))?;
                positions.push(Position::new(
                    number as usize,
                    Weight((bits >> WEIGHT_SHIFT) as u8),
                ));
            }
            builder.add_entry(lexeme, positions, self.environment)?;
        }
        builder.finish(self.environment)
    }

    fn take_query(&mut self, count: u32) -> Result<String, SqlError> {
        // Each operator that lacks an operand, with its right one. `None` is a negation.
        let (mut pending, mut result) = (Vec::<(Option<Operator>, Option<Subquery>)>::new(), None);
        for _ in 0..count {
            self.require(result.is_none().then_some(()))?;
            self.environment
                .check_value_size(size_of_val(&pending[..]))?;
            match [self.take_number(1)? as u8, self.take_number(1)? as u8] {
                [OPERAND_TAG, weight_bits @ 0..16] => {
                    let (is_prefix, lexeme) =
                        (self.take_number(1)? != 0, self.take_lexeme()?.to_owned());
                    let mut query = Subquery::from(Operand {
                        lexeme,
                        weight_bits,
                        is_prefix,
                    });
                    result = loop {
                        query = match pending.pop() {
                            None => break query.node,
                            Some((None, _)) => query.negate()?,
                            Some((Some(operator), Some(right))) => query.join(operator, right)?,
                            Some((operator, None)) => {
                                pending.push((operator, Some(query)));
                                break None;
                            }
                        };
                    };
                }
                [OPERATOR_TAG, NOT_CODE] => pending.push((None, None)),
                [OPERATOR_TAG, code] => {
                    let operators = [Operator::And, Operator::Or, Operator::Phrase(0)];
                    let operator = match self
                        .require(operators.into_iter().find(|it| it.get_code() == code))?
                    {
                        Operator::Phrase(_) => create_phrase_operator(self.take_number(2)?.into())?,
                        other => other,
                    };
                    pending.push((Some(operator), None));
                }
                _ => return Err(self.error.clone()),
            }
        }
        // The text format has the limit on the size.
        let stored = self.require(pending.is_empty().then(|| format_stored(result.as_ref())))?;
        parse_query(&stored, self.environment).map(|_| stored)
    }
}
