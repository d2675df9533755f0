//! The labels of an enum. A row stores a label's key, so neither a new label nor a rename changes any row.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::quoting::decode_string;
use tenure_sql_core::types::{EnumLabel, TypeBody, UserType};

use super::label_literals::rename_literals;
use crate::ddl::script::Script;
use crate::schema::MAX_NAME_LENGTH;
use crate::schema::definition::Parser;

/// A new key is this fraction of the gap away from its newer neighbor. Labels that are added one after another on
/// the same side then fit about 160 times, and in the worst order 11 times.
const GAP_FRACTION: f64 = 0.125;
/// A key has 10 fractional digits, so that SQLite and `serde_json` parse it exactly.
const KEY_SCALE: f64 = 1e10;

pub(super) fn take_labels(parser: &mut Parser<'_>) -> Result<TypeBody, SqlError> {
    let mut labels = Vec::<EnumLabel>::new();
    let names = if parser.accept("( )") {
        Vec::new()
    } else {
        parser.take_parenthesized_list(take_label)?
    };
    for name in names {
        check_new_label(&labels, &name)
            .map_err(|error| SqlError::new(SqlState::UNIQUE_VIOLATION, &error.message))?;
        let index = labels.len();
        insert_label(&mut labels, index, name)?;
    }
    Ok(TypeBody::Enum(labels))
}

fn take_label(parser: &mut Parser<'_>) -> Result<String, SqlError> {
    let name = decode_string(&parser.take_if(|token| token.is_string())?)?.into_owned();
    if name.len() > MAX_NAME_LENGTH {
        let message = format!(
            "invalid enum label \"{}\": it exceeds {MAX_NAME_LENGTH} bytes",
            abbreviate_text(&name)
        );
        return Err(SqlError::new(SqlState::INVALID_NAME, message));
    }
    Ok(name)
}

fn check_new_label(labels: &[EnumLabel], name: &str) -> Result<(), SqlError> {
    match labels.iter().any(|label| label.name == name) {
        true => Err(SqlError::new(
            SqlState::DUPLICATE_OBJECT,
            format!("enum label \"{name}\" already exists"),
        )),
        false => Ok(()),
    }
}

fn get_label_index(labels: &[EnumLabel], name: &str) -> Result<usize, SqlError> {
    (labels.iter().position(|label| label.name == name)).ok_or_else(|| {
        SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("\"{name}\" is not an existing enum label"),
        )
    })
}

pub(super) fn add_label(
    parser: &mut Parser<'_>,
    labels: &mut Vec<EnumLabel>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF NOT EXISTS");
    let name = take_label(parser)?;
    let index = match parser.take_phrase(&["BEFORE", "AFTER"]) {
        Ok(side) => get_label_index(labels, &take_label(parser)?)
            .map(|index| index + usize::from(side == "AFTER")),
        Err(_) => Ok(labels.len()),
    };
    match check_new_label(labels, &name) {
        Err(_) if is_optional => Ok(()),
        result => result.and_then(|()| insert_label(labels, index?, name)),
    }
}

fn insert_label(labels: &mut Vec<EnumLabel>, index: usize, name: String) -> Result<(), SqlError> {
    let (key, mut sort_order) = match (labels[..index].last(), labels.get(index)) {
        (None, None) => (1.0, 1.0),
        (Some(previous), None) => (previous.key + 1.0, previous.sort_order + 1.0),
        (None, Some(next)) => (next.key - 1.0, next.sort_order - 1.0),
        (Some(previous), Some(next)) => {
            let fraction = if previous.creation_index > next.creation_index {
                GAP_FRACTION
            } else {
                1.0 - GAP_FRACTION
            };
            (
                previous.key + fraction * (next.key - previous.key),
                previous.sort_order.midpoint(next.sort_order),
            )
        }
    };
    // The sum turns -0 into 0.
    let key = (key * KEY_SCALE).round() / KEY_SCALE + 0.0;
    if labels.iter().any(|label| label.key == key) {
        let message = format!("too many enum labels were added at the position of \"{name}\"");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Add it at the end, or convert the columns to a new enum."));
    } else if labels.iter().any(|label| label.sort_order == sort_order) {
        labels
            .iter_mut()
            .zip(1_u32..)
            .for_each(|(label, number)| label.sort_order = number as f32);
        sort_order = index as f32 + 0.5;
    }
    labels.insert(
        index,
        EnumLabel {
            name,
            key,
            sort_order,
            creation_index: labels.len() as u32,
        },
    );
    Ok(())
}

pub(super) fn rename_label(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    user_type: &UserType,
    labels: &mut [EnumLabel],
) -> Result<(), SqlError> {
    let name = take_label(parser)?;
    parser.expect("TO")?;
    let new_name = take_label(parser)?;
    let index = get_label_index(labels, &name)?;
    check_new_label(labels, &new_name)?;
    rename_literals(script, user_type, &name, &new_name)?;
    labels[index].name = new_name;
    Ok(())
}
