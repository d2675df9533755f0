//! `SET CONSTRAINTS`.

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::quoting::quote_name;

use super::definition::{MARKER_PREFIX, Parser, QualifiedName, TableDefinition};
use super::{Schema, split_stored_name, truncate_name};
use crate::routines::trigger::TriggerStub;

/// When some deferrable foreign keys are checked, for the rest of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConstraintMode {
    /// `None` is `ALL`.
    keys: Option<Vec<NamedKey>>,
    pub is_deferred: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NamedKey {
    table_name: String,
    name: String,
    /// Its position among the foreign keys of its table, unless it is another kind of constraint.
    index: Option<usize>,
}

impl ConstraintMode {
    pub(crate) fn parse(sql: &str, schema: Schema<'_>) -> Result<Self, SqlError> {
        let mut parser = Parser::for_session(sql, schema);
        parser.expect("SET CONSTRAINTS")?;
        let names = (!parser.accept("ALL"))
            .then(|| parser.take_list(Parser::take_qualified_name))
            .transpose()?;
        let is_deferred = parser.take_phrase(&["DEFERRED", "IMMEDIATE"])? == "DEFERRED";
        parser.expect_end()?;
        let mut keys = Vec::new();
        for name in names.iter().flatten() {
            keys.extend(find_constraints(schema, name, is_deferred)?);
        }
        Ok(Self {
            keys: names.map(|_| keys),
            is_deferred,
        })
    }

    /// Returns whether it names the foreign key at `index` of its table. `name` is `None` if the stored
    /// definition has none.
    pub fn applies_to(&self, table_name: &str, name: Option<&str>, index: u32) -> bool {
        let is_match = |key: &NamedKey| {
            key.table_name == table_name
                && name.map_or(key.index == Some(index as usize), |name| key.name == name)
        };
        (self.keys.as_ref()).is_none_or(|keys| keys.iter().any(is_match))
    }

    /// Returns the bytes that it occupies.
    pub fn get_size(&self) -> usize {
        let measure_key =
            |key: &NamedKey| size_of::<NamedKey>() + key.table_name.len() + key.name.len();
        size_of::<Self>() + self.keys.iter().flatten().map(measure_key).sum::<usize>()
    }
}

fn find_constraints(
    schema: Schema<'_>,
    name: &QualifiedName,
    must_be_deferrable: bool,
) -> Result<Vec<NamedKey>, SqlError> {
    let mut namespace = name.namespace;
    let (schema_name, name) = split_stored_name(truncate_name(&name.name));
    let mut keys = Vec::new();
    // A legacy definition can have a name without quotes, or none.
    let condition = "type = 'table' AND (instr(sql, ?1) OR NOT instr(sql, ?2))";
    for object in schema.list_objects(condition, &[&quote_name(name), MARKER_PREFIX])? {
        if split_stored_name(&object.name).0 == schema_name
            && let Some(table) = TableDefinition::parse_stored(&object.sql)?
            && let Some(constraint) = table.constraints.iter().find(|it| it.name == name)
            && *namespace.get_or_insert(object.namespace) == object.namespace
        {
            if must_be_deferrable
                && constraint
                    .get_foreign_key()
                    .is_none_or(|key| !key.is_deferrable)
            {
                let message = format!("constraint \"{name}\" is not deferrable");
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            let mut foreign_keys =
                (table.constraints.iter()).filter(|it| it.get_foreign_key().is_some());
            keys.push(NamedKey {
                table_name: object.name,
                name: name.to_owned(),
                index: foreign_keys.position(|it| it.name == name),
            });
        }
    }
    for object in schema.list_objects("type = 'trigger' AND instr(name, ?1)", &[name])? {
        if let Some(stub) = TriggerStub::parse_stored(&object)
            && stub.trigger.name == name
            && stub.trigger.is_deferrable
            && split_stored_name(&object.table_name).0 == schema_name
        {
            keys.push(NamedKey {
                table_name: object.table_name,
                name: name.to_owned(),
                index: None,
            });
        }
    }
    if keys.is_empty() {
        let message = format!("deferrable constraint \"{name}\" does not exist");
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    }
    Ok(keys)
}
