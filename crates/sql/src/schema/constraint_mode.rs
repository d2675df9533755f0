//! `SET CONSTRAINTS`.

use tenure_protocol::{SqlError, SqlState};

use super::definition::{Parser, QualifiedName, TableDefinition};
use super::{KeyCheck, Schema, split_stored_name, truncate_name};
use crate::quoting::quote_name;

/// When some deferrable foreign keys are checked, for the rest of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstraintMode {
    /// The names of each key's table and of the key. `None` is `ALL`.
    keys: Option<Vec<(String, String)>>,
    pub is_deferred: bool,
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

    pub fn applies_to(&self, check: &KeyCheck) -> bool {
        let is_match = |(table, name): &(String, String)| {
            *table == check.child.table_name && *name == check.name
        };
        check.is_deferrable && (self.keys.as_ref()).is_none_or(|keys| keys.iter().any(is_match))
    }
}

fn find_constraints(
    schema: Schema<'_>,
    name: &QualifiedName,
    must_be_deferrable: bool,
) -> Result<Vec<(String, String)>, SqlError> {
    let mut namespace = name.namespace;
    let (schema_name, name) = split_stored_name(truncate_name(&name.name));
    let mut keys = Vec::new();
    for object in schema.list_objects("type = 'table' AND instr(sql, ?1)", &[&quote_name(name)])? {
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
            keys.push((object.name, name.to_owned()));
        }
    }
    if keys.is_empty() {
        let message = format!("deferrable constraint \"{name}\" does not exist");
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    }
    Ok(keys)
}
