//! Calls a trigger's function.

use tenure_protocol::SqlState;
use tenure_sql::routines::{Datum, LoadedTrigger, RoutineResult, TriggerOperation, TriggerTiming};
use tenure_sql::schema::Row;
use tenure_sql::{Type, Value};

use super::{Frame, Result, fail, load_program};
use crate::Host;
use crate::program::{FIRST_PARAMETER_SLOT, TRIGGER_VARIABLES};

pub struct TriggerEvent<'a> {
    pub trigger: &'a LoadedTrigger,
    pub operation: TriggerOperation,
    pub old_row: Option<Row>,
    pub new_row: Option<Row>,
}

/// Returns the row that the function of a `BEFORE` or `INSTEAD OF` row trigger returns, unless that is NULL.
pub fn call_trigger<H: Host>(host: &mut H, mut event: TriggerEvent<'_>) -> Result<Option<Row>> {
    let LoadedTrigger {
        definition, shape, ..
    } = event.trigger;
    let compiled = load_program(host, definition.function_oid)?;
    let mut frame = Frame::new(host, &compiled);
    if frame.definition.result != RoutineResult::Trigger {
        return fail(
            SqlState::INVALID_OBJECT_DEFINITION,
            format!(
                "function {} must return type trigger",
                frame.definition.name
            ),
        );
    }
    let convert_row = |row: &mut Option<Row>| {
        row.as_mut()
            .map(|it| event.trigger.convert_legacy_values(it))
            .transpose()
    };
    convert_row(&mut event.old_row)?;
    let converted_values = convert_row(&mut event.new_row)?.unwrap_or_default();
    let mut rows = [event.new_row, event.old_row].into_iter();
    for (name, slot) in TRIGGER_VARIABLES.into_iter().zip(FIRST_PARAMETER_SLOT..) {
        let datum = match rows.next() {
            Some(row) => Datum::Row(shape.clone(), row),
            None if !compiled.program.reads_trigger_details => break,
            None => read_variable(event.trigger, event.operation, name),
        };
        frame.declare_slot(
            slot,
            if matches!(datum, Datum::Row(..)) {
                Type::RECORD
            } else {
                datum.get_type()
            },
            datum,
        )?;
    }
    let mut result = frame.run_program(|frame| match frame.returned.take() {
        None => fail(
            SqlState::NO_RETURN_STATEMENT,
            "control reached end of trigger procedure without RETURN",
        ),
        Some(_) if definition.timing == TriggerTiming::After || !definition.is_for_each_row => {
            Ok(None)
        }
        Some(datum) => frame
            .host
            .run_conversion(|| datum.into_fields_of(shape, frame.environment)),
    })?;
    if let Some(row) = &mut result {
        converted_values
            .into_iter()
            .for_each(|it| it.restore_form(row));
    }
    Ok(result)
}

fn read_variable(trigger: &LoadedTrigger, operation: TriggerOperation, name: &str) -> Datum {
    let definition = &trigger.definition;
    let (data_type, value) = match name {
        "tg_name" => (Type::Name, definition.name.clone().into()),
        "tg_when" => (Type::Text, definition.timing.get_name().into()),
        "tg_level" => (Type::Text, definition.get_level_name().into()),
        "tg_op" => (Type::Text, operation.get_name().into()),
        "tg_relid" => (Type::Oid, trigger.table_oid.into()),
        "tg_relname" | "tg_table_name" => (Type::Name, trigger.table_name.clone().into()),
        "tg_table_schema" => (Type::Name, trigger.schema_name.clone().into()),
        "tg_nargs" => (Type::Int4, Value::from(definition.arguments.len())),
        _ => return trigger.arguments.clone(),
    };
    Datum::Value(data_type, value)
}
