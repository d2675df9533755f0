//! The statements that maintain the counters of sequences, which are rows of `sqlite_sequence`.

use std::collections::BTreeSet;
use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::render_error;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{quote_string, unquote_text};
use tenure_sql_core::sequence_calls::{
    COUNTER_CONVERSION_PREFIX, COUNTER_DEFINITION_PREFIX, COUNTER_NAME_PREFIX, SequenceTarget,
    iter_counter_names, render_uncalled_count,
};
use tenure_sql_core::types::{Type, UserType};

use super::names::qualify_name;
use super::script::{SCHEMA_EDIT_PREFIX, Script};
use crate::schema::definition::{Counter, Sequence, TableDefinition};
use crate::schema::{Namespace, StoredObject};

/// SQLite creates `sqlite_sequence`, and `VACUUM` keeps it, only for a table with `AUTOINCREMENT`.
const ANCHOR_TABLE_NAME: &str = "sqlite_tenure_counters";

fn get_namespace(target: &SequenceTarget) -> Namespace {
    if target.is_temp {
        Namespace::Temp
    } else {
        Namespace::Main
    }
}

pub(super) fn format_counter_prefix(namespace: Namespace) -> String {
    format!("{COUNTER_NAME_PREFIX}{}_", namespace.get_sqlite_name())
}

impl Script<'_> {
    /// The caller must give it a value.
    pub fn create_counter(
        &mut self,
        namespace: Namespace,
        origin: i64,
    ) -> Result<Counter, SqlError> {
        let objects = self.schema.list_objects_in(
            namespace,
            "instr(sql, ?1)",
            &[COUNTER_DEFINITION_PREFIX],
        )?;
        let numbers = objects
            .iter()
            .flat_map(|it| iter_counter_names(&it.sql))
            .filter_map(|name| name.rsplit('_').next()?.parse().ok());
        self.last_counter_number = numbers
            .fold(self.last_counter_number, u64::max)
            .saturating_add(1);
        let anchor = qualify_name(namespace, ANCHOR_TABLE_NAME);
        self.add_statement(format!("{SCHEMA_EDIT_PREFIX}CREATE TABLE IF NOT EXISTS {anchor} (id INTEGER PRIMARY KEY AUTOINCREMENT)"))?;
        Ok(Counter {
            name: format!(
                "{}{}",
                format_counter_prefix(namespace),
                self.last_counter_number
            ),
            is_temp: namespace == Namespace::Temp,
            origin,
        })
    }

    /// `query` has one row with the counter's value, or none if the counter keeps its value.
    pub fn restart_counter(
        &mut self,
        namespace: Namespace,
        name: &str,
        query: &str,
    ) -> Result<(), SqlError> {
        let (sequences, name) = (
            qualify_name(namespace, "sqlite_sequence"),
            quote_string(name),
        );
        // The new rowid shows the engine a restart, also if the value stays the same.
        self.add_statement(format!(
            "INSERT INTO {sequences} SELECT {name}, * FROM ({query})"
        ))?;
        self.add_statement(format!("DELETE FROM {sequences} WHERE name = {name} AND rowid < (SELECT max(rowid) FROM {sequences} WHERE name = {name})"))
    }

    pub fn restart_target(
        &mut self,
        target: &SequenceTarget,
        next_value: i64,
    ) -> Result<(), SqlError> {
        let count = target.convert_to_count(next_value, false)?;
        let query = format!("SELECT {}", render_uncalled_count(&count.to_string()));
        self.restart_counter(get_namespace(target), &target.table, &query)
    }

    /// The engine follows the row, so no session gets a value twice.
    pub fn rename_counter(
        &mut self,
        namespace: Namespace,
        name: &str,
        new_name: &str,
    ) -> Result<(), SqlError> {
        let (sequences, [name, new_name]) = (
            qualify_name(namespace, "sqlite_sequence"),
            [name, new_name].map(quote_string),
        );
        self.add_statement(format!("DELETE FROM {sequences} WHERE name = {new_name}"))?;
        self.add_statement(format!(
            "UPDATE {sequences} SET name = {new_name} WHERE name = {name}"
        ))
    }

    /// Gives the counter of `old` the count that has its `last_value` and `is_called` under the options of `new`.
    /// `unused_count` means that `is_called` is false, even if it is stored as an integer.
    pub fn convert_counter(
        &mut self,
        old: &SequenceTarget,
        new: &SequenceTarget,
        unused_count: i64,
    ) -> Result<(), SqlError> {
        let sequences = qualify_name(get_namespace(old), "sqlite_sequence");
        let name = quote_string(&old.table);
        self.add_statement(format!(
            "INSERT INTO {sequences} SELECT {name}, 0 WHERE NOT EXISTS (SELECT 1 FROM {sequences} WHERE name = {name})"
        ))?;
        let (is_called, last_value) = render_counter_state(old, unused_count);
        let distance = format!(
            "(({last_value} - ({})) * ({}))",
            new.origin,
            new.increment.signum()
        );
        let (min_value, max_value, step) = (new.min_value, new.max_value, new.get_step());
        let bounds_error = render_bounds_error(new);
        let refusal =
            new.create_restart_error(&format!("continuing with increment {}", new.increment));
        let refusal = render_error(refusal.state, &refusal.message);
        let uncalled_count = render_uncalled_count(&format!("({distance} - {step})"));
        self.add_statement(format!(
            "{COUNTER_CONVERSION_PREFIX} {sequences} SET seq = CASE WHEN {last_value} NOT BETWEEN {min_value} AND {max_value} THEN {bounds_error} \
             WHEN typeof({distance}) <> 'integer' OR {distance} < 1 THEN {refusal} WHEN {is_called} THEN {distance} \
             WHEN {distance} = 1 THEN 0 WHEN {distance} > {step} THEN {uncalled_count} ELSE {refusal} END WHERE name = {name}"
        ))
    }

    /// Makes the script fail if the bounds of `new` are narrower than those of `old`, and exclude its `last_value`.
    pub fn verify_counter_bounds(
        &mut self,
        old: &SequenceTarget,
        new: &SequenceTarget,
        unused_count: i64,
    ) -> Result<(), SqlError> {
        if new.min_value <= old.min_value && new.max_value >= old.max_value {
            return Ok(());
        }
        self.add_statement(format!(
            "SELECT {} FROM (SELECT ifnull((SELECT seq FROM {} WHERE name = {}), 0) AS seq) WHERE {} NOT BETWEEN {} AND {}",
            render_bounds_error(new),
            qualify_name(get_namespace(old), "sqlite_sequence"),
            quote_string(&old.table),
            render_counter_state(old, unused_count).1,
            new.min_value,
            new.max_value
        ))
    }

    /// Follows the edit that has turned the definition `old` into `new`. Each default has a copy of its sequence's options.
    /// `owner` is the edited table, to which the statement may have added such a default.
    pub fn update_sequence_uses(
        &mut self,
        old: &Sequence,
        new: &Sequence,
        column_type: Type,
        owner: Option<(Namespace, &TableDefinition)>,
    ) -> Result<(), SqlError> {
        let [old_target, new_target] = [old, new].map(|it| it.create_target(column_type));
        if new.counter.is_none() || old_target == new_target {
            return Ok(());
        }
        if old.counter.is_some() && old_target.increment != new_target.increment {
            // As in PostgreSQL, a rollback then also undoes the values that the new increment has given.
            let namespace = get_namespace(&new_target);
            let query = format!(
                "SELECT seq FROM {} WHERE name = {}",
                qualify_name(namespace, "sqlite_sequence"),
                quote_string(&new_target.table)
            );
            self.restart_counter(namespace, &new_target.table, &query)?;
        }
        self.verify_edited_tables()?;
        let new_text = quote_string(&new_target.encode_argument());
        // An earlier release has left outdated copies after a change of the owner's type.
        let is_outdated_copy = |token: &Token<'_>| {
            token.is_string()
                && token.text != new_text
                && SequenceTarget::decode_argument(unquote_text(token.text).as_bytes())
                    .is_ok_and(|it| it.table == new_target.table)
        };
        for namespace in [Namespace::Temp, Namespace::Main] {
            let objects =
                (self.schema).list_objects_in(namespace, "instr(sql, ?1)", &[&new_target.table])?;
            let mut definitions = Vec::from_iter(objects.into_iter().map(|it| it.sql));
            definitions.extend(
                (owner.filter(|it| it.0 == namespace)).map(|(_, it)| it.render_statement("")),
            );
            let tokens = definitions.iter().flat_map(|sql| Lexer::for_stored(sql));
            for old_text in BTreeSet::from_iter(tokens.filter(is_outdated_copy).map(|it| it.text)) {
                let [old_text, new_text] = [old_text, &new_text].map(quote_string);
                self.edit_schema(
                    namespace,
                    &format!(
                        "sql = replace(sql, {old_text}, {new_text}) WHERE instr(sql, {old_text})"
                    ),
                )?;
                self.request_reload(namespace);
            }
        }
        Ok(())
    }

    /// Follows the drop of `relations` with `CASCADE`.
    pub fn cascade_to_sequence_uses(&mut self, relations: &[StoredObject]) {
        let names = relations.iter().flat_map(|it| iter_counter_names(&it.sql));
        self.cascaded_counters.extend(names.map(str::to_owned));
    }

    /// Returns the remaining domains whose default uses the counter `name`.
    pub fn list_domains_using(&self, name: &str) -> Result<Vec<Arc<UserType>>, SqlError> {
        // An earlier release may have stored such a name, which another session's counter can have too.
        if name.starts_with(&format_counter_prefix(Namespace::Temp)) {
            return Ok(Vec::new());
        }
        let (types, usage) = (self.schema.list_declared_types()?, quote_string(name));
        let users = types.iter().filter(|user_type| {
            let default = user_type.as_domain().and_then(|it| it.default.as_ref());
            default.is_some_and(|it| it.contains(&usage))
                && !self.dropped_types.contains(&user_type.oid)
        });
        Ok(users.cloned().collect())
    }

    /// Makes the script fail if it removes a sequence that a remaining default uses.
    pub fn verify_sequence_uses(&mut self) -> Result<(), SqlError> {
        for name in BTreeSet::from_iter(self.dropped_counters.clone()) {
            if let Some(domain) = self.list_domains_using(&name)?.first() {
                let error = render_dependency_error(&format!("type \"{}\"", domain.name));
                self.add_statement(format!(
                    "SELECT {error} WHERE NOT EXISTS (SELECT 1 FROM main.sqlite_master WHERE instr(sql, {}))",
                    render_counter_definition(&name)
                ))?;
            }
        }
        let prefix = format!("'{COUNTER_NAME_PREFIX}");
        for object in self.schema.list_objects("instr(sql, ?1)", &[&prefix])? {
            for (offset, _) in object.sql.match_indices(&prefix) {
                let name = object.sql[offset + 1..]
                    .split('\'')
                    .next()
                    .unwrap_or_default();
                if !self.dropped_counters.iter().any(|it| it == name) {
                    continue;
                }
                let error = render_dependency_error(&object.to_string());
                let (usage, definition) = (
                    quote_string(&quote_string(name)),
                    render_counter_definition(name),
                );
                let objects = qualify_name(object.namespace, "sqlite_master");
                self.add_statement(format!(
                    "SELECT {error} FROM {objects} WHERE instr(sql, {usage}) AND NOT EXISTS \
                     (SELECT 1 FROM main.sqlite_master WHERE instr(sql, {definition}) UNION ALL SELECT 1 FROM {objects} WHERE instr(sql, {definition}))"
                ))?;
            }
        }
        Ok(())
    }
}

fn render_dependency_error(dependent: &str) -> String {
    render_error(
        SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
        &format!("cannot drop a sequence because a default of {dependent} depends on it"),
    )
}

/// Returns a string literal that occurs only in the definition of the counter `name`.
fn render_counter_definition(name: &str) -> String {
    quote_string(&format!("{COUNTER_DEFINITION_PREFIX}{name}\""))
}

/// Returns the SQL for `is_called` and `last_value` of the counter in the column `seq`.
fn render_counter_state(target: &SequenceTarget, unused_count: i64) -> (String, String) {
    let is_called = format!("(typeof(seq) = 'integer' AND seq > 0 AND seq <> {unused_count})");
    let last_value = format!(
        "(({}) + ({}) * CASE WHEN {is_called} THEN min(seq, {}) WHEN seq + 0 > 0 THEN CAST(seq AS INTEGER) + {} ELSE 1 END)",
        target.origin,
        target.increment.signum(),
        target.get_max_count(),
        target.get_step()
    );
    (is_called, last_value)
}

fn render_bounds_error(target: &SequenceTarget) -> String {
    let (min_value, max_value) = (target.min_value, target.max_value);
    render_error(
        SqlState::INVALID_PARAMETER_VALUE,
        &format!(
            "the value of sequence \"{}\" must be between {min_value} and {max_value}",
            target.name
        ),
    )
}
