//! Keeps the source of a trigger's `WHEN` condition, which the catalog shows, up to date.

use tenure_protocol::SqlError;
use tenure_sql_core::routines::calls::render_routine_id;

use crate::bound_source::{BoundSource, find_current_condition};
use crate::ddl::drop::drop_object;
use crate::ddl::script::Script;
use crate::routines::trigger::TriggerStub;
use crate::schema::{Relation, StoredObject};

/// Keeps the OID and the comment of `trigger`.
pub(in crate::ddl) fn replace_stub(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    stub: &TriggerStub,
) -> Result<(), SqlError> {
    drop_object(script, trigger)?;
    script.pending.set_dropped(trigger, false);
    script.add_statement(stub.render_creation(trigger.namespace, &trigger.table_name))
}

/// If `trigger` executes a function and has a condition, gives that the source that `edit` returns.
pub(in crate::ddl) fn edit_condition_source(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    edit: impl FnOnce(&BoundSource<'_>, &Relation) -> Result<Option<String>, SqlError>,
) -> Result<(), SqlError> {
    let schema = script.schema;
    if let Some(mut stub) = TriggerStub::parse_stored(trigger)
        && let Some((source, sql)) = find_current_condition(&stub).zip(stub.condition_sql.clone())
        && let Some(table) = schema.find_relation(Some(trigger.namespace), &trigger.table_name)?
        && let Ok(bound) = BoundSource::for_condition(&source, &sql, &table, schema)?
        && let Some(new_source) = edit(&bound, &table)?.filter(|it| *it != source)
    {
        stub.trigger.condition = Some((new_source, sql));
        replace_stub(script, trigger, &stub)?;
    }
    Ok(())
}

/// The routine with `oid` is getting `qualified_name`.
pub(in crate::ddl) fn rename_condition_calls(
    script: &mut Script<'_>,
    oid: u32,
    qualified_name: &str,
) -> Result<(), SqlError> {
    let id = render_routine_id(oid);
    for trigger in (script.schema).list_objects("type = 'trigger' AND instr(sql, ?1)", &[&id])? {
        edit_condition_source(script, &trigger, |bound, _| {
            Ok(Some(bound.rename_routine(oid, qualified_name)))
        })?;
    }
    Ok(())
}
