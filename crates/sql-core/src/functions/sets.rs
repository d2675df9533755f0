//! Set-returning functions. A statement reads their rows through the row source.

use tenure_protocol::SqlError;

use super::{get_type_argument, json_sets, regexp_matches, settings};
use crate::codec::Record;
use crate::codec::array::{list_dimensions, list_elements};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::routines::calls;
use crate::value::{Row, Value};

/// No definition can contain it before cluster version 7.
pub const TIMESTAMP_SERIES: &str = "generate_timestamps";

pub type Rows = Box<dyn Iterator<Item = Row>>;
pub(super) type RowsResult = Result<Rows, SqlError>;

/// It returns no rows if an argument is NULL.
pub struct SetFunction {
    /// Stored views contain it, so it cannot change.
    pub name: &'static str,
    pub argument_count: usize,
    pub call: fn(&[Value<'_>], &dyn Environment) -> RowsResult,
    /// The result of `call` holds no memory that would have to be reserved.
    pub is_lazy: bool,
}

impl SetFunction {
    const fn lazy(self) -> Self {
        Self {
            is_lazy: true,
            ..self
        }
    }
}

const fn define_set(
    name: &'static str,
    argument_count: usize,
    call: fn(&[Value<'_>], &dyn Environment) -> RowsResult,
) -> SetFunction {
    SetFunction {
        name,
        argument_count,
        call,
        is_lazy: false,
    }
}

#[rustfmt::skip]
pub static SET_FUNCTIONS: &[SetFunction] = &[
    define_set("value", 1, |arguments, _| Ok(create_rows([arguments[0].clone().into_owned()]))),
    define_set("unnest", 2, |arguments, environment| Ok(create_rows(read_elements(arguments, environment)?))),
    define_set("unnest_fields", 2, expand_records),
    define_set("expand_array", 2, expand_array),
    define_set("generate_series", 3, generate_integers).lazy(),
    define_set(TIMESTAMP_SERIES, 4, super::interval::generate_timestamps),
    define_set("generate_subscripts", 3, generate_subscripts).lazy(),
    define_set("json_elements", 2, json_sets::generate_elements),
    define_set("json_members", 2, json_sets::generate_members),
    define_set("json_records", 2, json_sets::generate_records),
    define_set("regexp_matches", 3, regexp_matches::generate_matches),
    define_set("lexemes", 1, crate::text_search::list_vector_rows),
    define_set("text_tokens", 2, crate::text_search::list_tokens),
    define_set("options", 2, split_options),
    define_set(calls::STEP_ROWS, 1, calls::start_step_rows).lazy(),
    define_set("extensions", 0, |_, _| Ok(Box::new(super::EXTENSIONS.into_iter().map(|(name, version)| vec![name.into(), version.into()])))),
    define_set("sessions", 0, super::activity::list_activity),
    define_set("cursors", 0, super::activity::list_cursors),
    define_set("locks", 0, super::activity::list_locks),
    define_set("statements", 0, |_, environment| Ok(Box::new(environment.list_counters(true).into_iter()))),
    define_set("database_counters", 0, |_, environment| Ok(Box::new(environment.list_counters(false).into_iter()))),
    define_set("settings", 0, |_, environment| Ok(Box::new(settings::list_settings(environment)?.into_iter()))),
];

/// Returns a row of one column for each of `values`.
pub(super) fn create_rows(
    values: impl IntoIterator<Item: Into<Value<'static>>, IntoIter: 'static>,
) -> Rows {
    Box::new(values.into_iter().map(|value| vec![value.into()]))
}

/// The arguments are an array and the code of its elements' type.
fn read_elements(arguments: &[Value<'_>], environment: &dyn Environment) -> Result<Row, SqlError> {
    list_elements(
        &arguments[0],
        get_type_argument(&arguments[1])?,
        environment,
    )
}

fn expand_array(arguments: &[Value<'_>], environment: &dyn Environment) -> RowsResult {
    let elements = read_elements(arguments, environment)?.into_iter().zip(1..);
    Ok(Box::new(elements.map(|(element, number)| {
        vec![element, Value::Integer(number)]
    })))
}

/// A NULL element has NULL in each column.
fn expand_records(arguments: &[Value<'_>], environment: &dyn Environment) -> RowsResult {
    let rows = read_elements(arguments, environment)?
        .into_iter()
        .map(|element| match element {
            Value::Null => Ok(Vec::new()),
            record => Ok(Record::decode(&record, environment)?
                .fields
                .into_iter()
                .map(|(value, _)| value)
                .collect()),
        });
    Ok(Box::new(
        rows.collect::<Result<Vec<_>, SqlError>>()?.into_iter(),
    ))
}

fn split_options(arguments: &[Value<'_>], environment: &dyn Environment) -> RowsResult {
    let split_option = |option: Value<'static>| match &option {
        Value::Text(text) => text
            .splitn(2, '=')
            .map(|part| part.to_owned().into())
            .collect(),
        _ => Vec::new(),
    };
    Ok(Box::new(
        read_elements(arguments, environment)?
            .into_iter()
            .map(split_option),
    ))
}

fn generate_integers(arguments: &[Value<'_>], _: &dyn Environment) -> RowsResult {
    let [start, stop, step] = [0, 1, 2].map(|index| arguments[index].get_integer());
    let (start, stop, step) = (start?, stop?, step?);
    if step == 0 {
        return Err(create_argument_error("step size cannot equal zero"));
    }
    let values = std::iter::successors(Some(start), move |value| value.checked_add(step));
    Ok(create_rows(values.take_while(move |value| {
        if step > 0 {
            *value <= stop
        } else {
            *value >= stop
        }
    })))
}

/// The arguments are an array, a dimension and whether to count downward.
fn generate_subscripts(arguments: &[Value<'_>], environment: &dyn Environment) -> RowsResult {
    let mut dimensions = list_dimensions(&arguments[0], environment)?.into_iter();
    let subscripts = dimensions
        .nth(arguments[1].get_integer()?.wrapping_sub(1) as usize)
        .unwrap_or_default();
    Ok(match arguments[2].get_integer()? {
        0 => create_rows(subscripts),
        _ => create_rows(subscripts.rev()),
    })
}
