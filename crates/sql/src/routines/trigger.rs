//! PostgreSQL's triggers, which execute a function.
//!
//! Each is stored as one of SQLite's, its *stub*, so it follows its table through renames, rebuilds and drops. The stub
//! has the columns of `UPDATE OF` and the condition. Its name has `pg_trigger.tgtype`, from which
//! `patches/function_triggers.c` compiles the calls, and its marker has the rest.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::codec::array::build_array;
use tenure_sql_core::domain_checks::check_domain_value;
use tenure_sql_core::environment::{Environment, NoEnvironment};
use tenure_sql_core::functions::{Forms, cast_value, classify_form};
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::routines::calls::{
    TRIGGER_FUNCTION, TriggerCall, TriggerOperation, create_malformed_error, render_routine_id,
};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::types::{Type, split_user_oid};
use tenure_sql_core::value::{Row, Value};

use super::{Datum, RowShape};
use crate::schema::definition::{Marker, Parser};
use crate::schema::{Generation, Namespace, Schema, StoredObject, split_stored_name};

/// A stub's name continues with the type in 3 digits, a unique number in 9 and the trigger's name, after a space each.
pub(crate) const STUB_PREFIX: &str = "tenure trigger";
const OWN_NAME_OFFSET: usize = STUB_PREFIX.len() + 15;

/// The value is the bit in `pg_trigger.tgtype`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TriggerTiming {
    After = 0,
    Before = 2,
    InsteadOf = 64,
}

impl TriggerTiming {
    pub(crate) const ALL: [Self; 3] = [Self::After, Self::Before, Self::InsteadOf];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::After => "AFTER",
            Self::Before => "BEFORE",
            Self::InsteadOf => "INSTEAD OF",
        }
    }
}

/// Its JSON is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FunctionTrigger {
    pub name: String,
    /// Makes the stub's name unique in its database.
    pub(crate) number: u32,
    pub timing: TriggerTiming,
    pub operations: Vec<TriggerOperation>,
    pub is_for_each_row: bool,
    pub function_oid: u32,
    pub arguments: Vec<String>,
    /// `pg_trigger.tgenabled`.
    pub(crate) firing_mode: char,
    pub(crate) is_constraint: bool,
    pub is_deferrable: bool,
    pub is_initially_deferred: bool,
    /// The condition as the client wrote it, and its translation before any column was renamed.
    pub(crate) condition: Option<(String, String)>,
}

impl FunctionTrigger {
    pub(crate) fn fires_before_inserted_row(&self) -> bool {
        self.is_enabled()
            && self.is_for_each_row
            && self.timing == TriggerTiming::Before
            && self.operations.contains(&TriggerOperation::Insert)
    }

    /// Returns `pg_trigger.tgtype`.
    pub(crate) fn get_type_bits(&self) -> u32 {
        (self.operations.iter()).fold(
            self.timing as u32 | u32::from(self.is_for_each_row),
            |bits, it| bits | *it as u32,
        )
    }

    pub fn get_level_name(&self) -> &'static str {
        if self.is_for_each_row {
            "ROW"
        } else {
            "STATEMENT"
        }
    }

    /// No session is a replica.
    pub(crate) fn is_enabled(&self) -> bool {
        matches!(self.firing_mode, 'O' | 'A')
    }

    pub(crate) fn format_stub_name(&self) -> String {
        let bits = if self.is_enabled() {
            self.get_type_bits()
        } else {
            0
        };
        format!("{STUB_PREFIX} {bits:03} {:09} {}", self.number, self.name)
    }
}

/// Returns the name that a client has given the trigger with `stored_name`.
pub(crate) fn get_trigger_name(stored_name: &str) -> &str {
    let is_stub_header = |header: &str| {
        (header.strip_prefix(STUB_PREFIX))
            .is_some_and(|it| it.bytes().all(|it| it == b' ' || it.is_ascii_digit()))
    };
    match stored_name.split_at_checked(OWN_NAME_OFFSET) {
        Some((header, name)) if is_stub_header(header) => name,
        _ => stored_name,
    }
}

/// Returns whether `object` is the stub of an enabled trigger `BEFORE INSERT ... FOR EACH ROW`.
pub(crate) fn is_before_insert_stub(object: &StoredObject) -> bool {
    TriggerStub::parse_stored(object).is_some_and(|it| it.trigger.fires_before_inserted_row())
}

/// A trigger with the parts that SQLite keeps up to date.
#[derive(Clone)]
pub(crate) struct TriggerStub {
    pub trigger: FunctionTrigger,
    pub is_on_view: bool,
    pub column_names: Vec<String>,
    /// In SQLite's dialect.
    pub condition_sql: Option<String>,
}

impl TriggerStub {
    /// Returns `None` for one of SQLite's own triggers.
    pub fn parse_stored(object: &StoredObject) -> Option<Self> {
        let mut parser = Parser::for_stored(
            object
                .name
                .starts_with(STUB_PREFIX)
                .then_some(&object.sql)?,
        );
        parser.take_until(&["BEFORE", "INSTEAD"]).ok()?;
        let is_on_view = parser
            .take_phrase(&["BEFORE UPDATE", "INSTEAD OF UPDATE"])
            .ok()?
            .starts_with("INSTEAD");
        let names = parser
            .accept("OF")
            .then(|| parser.take_list(Parser::take_name))
            .transpose()
            .ok()?;
        parser
            .expect("ON")
            .and_then(|()| parser.take_qualified_name())
            .ok()?;
        Some(Self {
            trigger: *parser.peek_marker()?.function_trigger?,
            is_on_view,
            column_names: names.into_iter().flatten().map(|name| name.text).collect(),
            condition_sql: parser
                .accept("WHEN")
                .then(|| parser.take_parenthesized_expression())
                .transpose()
                .ok()?
                .map(|it| it.sql),
        })
    }

    /// The stub's body skips the call if the condition is not true.
    pub fn render_creation(&self, namespace: Namespace, table_name: &str) -> String {
        let marker = Marker {
            function_trigger: Some(self.trigger.clone().into()),
            ..Marker::default()
        };
        let columns =
            Vec::from_iter(self.column_names.iter().map(|name| quote_name(name))).join(", ");
        format!(
            "CREATE TRIGGER {}.{} {} UPDATE{}{columns} ON {} {marker} {}BEGIN\n  SELECT RAISE(IGNORE), {};\nEND",
            namespace.get_sqlite_name(),
            quote_name(&self.trigger.format_stub_name()),
            if self.is_on_view {
                "INSTEAD OF"
            } else {
                "BEFORE"
            },
            if columns.is_empty() { "" } else { " OF " },
            quote_name(table_name),
            self.condition_sql
                .as_ref()
                .map(|sql| format!("WHEN ({sql}) IS NOT 1 "))
                .unwrap_or_default(),
            render_routine_id(self.trigger.function_oid),
        )
    }
}

/// What a trigger's function is called with.
pub struct LoadedTrigger {
    pub definition: FunctionTrigger,
    pub shape: Arc<RowShape>,

    pub table_oid: u32,
    pub stored_table_name: String,
    pub table_name: String,
    pub schema_name: String,
    /// `TG_ARGV`.
    pub arguments: Datum,
    /// The index and the type of each column with a domain, or an array of one, whose new value the function can replace.
    domain_columns: Vec<(usize, TypeOid)>,
    /// The legacy columns that may hold a value in another form than its stored one.
    legacy_indexes: Vec<usize>,
}

/// A legacy value of a row that [`LoadedTrigger::convert_legacy_values`] has replaced.
pub struct ConvertedValue {
    index: usize,
    original: Value<'static>,
    converted: Value<'static>,
}

impl ConvertedValue {
    /// Keeps the column's form if the function has kept its value, since a foreign key matches by form.
    pub fn restore_form(self, row: &mut Row) {
        if row[self.index] == self.converted {
            row[self.index] = self.original;
        }
    }
}

impl LoadedTrigger {
    /// Returns the old and the new row of `call`.
    pub fn split_rows<'a>(
        &self,
        call: TriggerCall<'a>,
    ) -> Result<[Option<&'a [Value<'a>]>; 2], SqlError> {
        let mut rest = call.values;
        let [old_row, new_row] =
            [TriggerOperation::Insert, TriggerOperation::Delete].map(|operation| {
                let is_present = self.definition.is_for_each_row && call.operation != operation;
                is_present
                    .then(|| {
                        rest.split_off(..self.shape.fields.len())
                            .ok_or_else(create_malformed_error)
                    })
                    .transpose()
            });
        if rest.is_empty() {
            Ok([old_row?, new_row?])
        } else {
            Err(create_malformed_error())
        }
    }

    /// Gives each value of `row` the stored form of its type, as a query does.
    pub fn convert_legacy_values(&self, row: &mut Row) -> Result<Vec<ConvertedValue>, SqlError> {
        let mut values = Vec::new();
        for &index in &self.legacy_indexes {
            let data_type = self.shape.fields[index].data_type.without_modifier();
            if classify_form(&row[index], data_type) != Forms::Stored {
                let converted =
                    cast_value(&row[index], Type::Any, data_type, false, &NoEnvironment)?;
                let original = std::mem::replace(&mut row[index], converted.clone());
                values.push(ConvertedValue {
                    index,
                    original,
                    converted,
                });
            }
        }
        Ok(values)
    }

    /// PostgreSQL checks a value's domain before the triggers, and the table's definition only after them.
    pub fn check_domains(
        &self,
        old_row: Option<&[Value<'_>]>,
        new_row: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        // A view's array can have the NULL of an outer join, which an `UPDATE` of other columns keeps.
        let is_kept_array = |index: usize, oid| {
            matches!(split_user_oid(oid), Some((_, true)))
                && old_row.is_some_and(|it| it[index] == new_row[index])
        };
        (self.domain_columns.iter())
            .filter(|&&(index, oid)| !is_kept_array(index, oid))
            .try_for_each(|&(index, oid)| {
                check_domain_value(&new_row[index], Some(oid), environment)
            })
    }
}

/// Returns the triggers among `stubs` that `operation` fires on a table.
fn list_enabled_triggers(
    stubs: &[StoredObject],
    (namespace, table_name): (Namespace, &str),
    operation: TriggerOperation,
) -> Vec<FunctionTrigger> {
    (stubs.iter())
        .filter(|it| it.namespace == namespace && it.table_name.eq_ignore_ascii_case(table_name))
        .filter_map(TriggerStub::parse_stored)
        .map(|it| it.trigger)
        .filter(|it| it.is_enabled() && it.operations.contains(&operation))
        .collect()
}

impl Schema<'_> {
    fn list_trigger_stubs(&self) -> Result<Vec<StoredObject>, SqlError> {
        self.list_objects("type = 'trigger' AND instr(name, ?1) = 1", &[STUB_PREFIX])
    }

    /// Returns whether an `INSERT` into the table fires a trigger whose function is `STABLE`.
    pub fn has_stable_insert_trigger(
        &self,
        namespace: Namespace,
        table_name: &str,
    ) -> Result<bool, SqlError> {
        let stubs = self.list_trigger_stubs()?;
        for trigger in
            list_enabled_triggers(&stubs, (namespace, table_name), TriggerOperation::Insert)
        {
            if super::search_trigger::find_search_trigger_name(trigger.function_oid).is_none()
                && self
                    .get_routine(trigger.function_oid)?
                    .definition
                    .volatility
                    == Volatility::Stable
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns a query that fires each matching statement trigger of `tables`, for a command that is not one SQLite statement.
    pub fn render_statement_trigger_calls<'t>(
        &self,
        tables: impl Iterator<Item = (Namespace, &'t str)>,
        timing: TriggerTiming,
        operation: TriggerOperation,
    ) -> Result<Vec<String>, SqlError> {
        let stubs = self.list_trigger_stubs()?;
        let mut calls = Vec::new();
        for (namespace, table_name) in tables {
            let mut triggers = list_enabled_triggers(&stubs, (namespace, table_name), operation);
            triggers.retain(|it| !it.is_for_each_row && it.timing == timing);
            triggers.sort_by(|left, right| left.name.cmp(&right.name));
            for trigger in triggers {
                calls.push(format!(
                    "SELECT {TRIGGER_FUNCTION}({}, {}, {}) WHERE {}",
                    namespace as u8,
                    quote_string(&trigger.format_stub_name()),
                    operation as u8,
                    trigger.condition.as_ref().map_or("true", |(_, sql)| sql)
                ));
            }
        }
        Ok(calls)
    }

    pub fn load_trigger(
        &self,
        namespace: Namespace,
        stored_name: &str,
    ) -> Result<LoadedTrigger, SqlError> {
        let create_error = || {
            SqlError::new(
                SqlState::INVALID_OBJECT_DEFINITION,
                format!("trigger \"{stored_name}\" has a reserved name, but no function"),
            )
        };
        let object = self
            .list_objects_in(namespace, "type = 'trigger' AND name = ?1", &[stored_name])?
            .pop()
            .ok_or_else(create_error)?;
        let definition = TriggerStub::parse_stored(&object)
            .ok_or_else(create_error)?
            .trigger;
        let table = self
            .find_relation(Some(namespace), &object.table_name)?
            .ok_or_else(create_error)?;
        let row_type = self.find_row_type(&table)?.ok_or_else(create_error)?;
        let (schema_name, table_name) = split_stored_name(&table.name);
        let arguments = match &definition.arguments[..] {
            [] => Value::Null,
            texts => build_array(0, texts.iter().map(String::as_str), &NoEnvironment)?,
        };
        let domain_columns = (table.columns.iter().enumerate())
            .filter(|(_, it)| {
                definition.timing != TriggerTiming::After && it.generation != Generation::Computed
            })
            .filter_map(|(index, it)| Some((index, it.get_domain_type()?)));
        Ok(LoadedTrigger {
            domain_columns: domain_columns.collect(),
            legacy_indexes: (0..table.columns.len())
                .filter(|index| table.columns[*index].origin.is_some())
                .collect(),
            shape: RowShape::from_user_type(&row_type).into(),
            table_oid: self
                .find_relation_oid(namespace, &table.name)?
                .unwrap_or_default(),
            stored_table_name: table.name.clone(),
            table_name: table_name.to_owned(),
            schema_name: schema_name
                .unwrap_or(if namespace == Namespace::Main {
                    PUBLIC_SCHEMA
                } else {
                    "pg_temp"
                })
                .to_owned(),
            arguments: Datum::Value(Type::TEXT_ARRAY, arguments),
            definition,
        })
    }
}
