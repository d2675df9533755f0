//! Refuses the statements whose result depends on how foreign key actions run.
//!
//! SQLite runs the actions after each row, and PostgreSQL after the last. That matters if they lead
//! back to the statement's own table, directly or through others.

use std::array;
use std::collections::HashSet;

use super::scope::Output;
use super::{Resolver, Result, refuse};
use crate::schema::get_text;
use crate::tree::{Action, Expression, SourceId};
use crate::types::Type;

/// Has one row for each pair of a child's and a parent's column, in the keys whose actions can reach
/// the table `?1`.
const ANCESTOR_KEYS_QUERY: &str = "WITH RECURSIVE ancestors (child) AS (SELECT lower(?1) UNION \
    SELECT lower(\"table\") FROM ancestors, pragma_foreign_key_list(child, ?2) \
    WHERE on_delete NOT IN ('NO ACTION', 'RESTRICT') OR on_update NOT IN ('NO ACTION', 'RESTRICT')) \
    SELECT child, lower(c.\"from\"), lower(c.\"table\"), \
    lower(ifnull(p.\"to\", (SELECT name FROM pragma_table_info(p.\"table\", ?2) WHERE pk = p.seq + 1))), \
    c.on_delete, c.on_update \
    FROM ancestors, pragma_foreign_key_list(child, ?2) c, pragma_foreign_key_list(child, ?2) p WHERE p.id = c.id";

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Event {
    Delete,
    /// Holds the column's name in lower case.
    Update(String),
}

impl Resolver<'_> {
    pub(super) fn check_cascades(
        &self,
        target: SourceId,
        action: &Action,
        outputs: &[Output],
    ) -> Result<()> {
        let mut reads = Vec::from_iter(outputs.iter().map(|output| &output.value));
        let (assignments, has_several_rows) = match action {
            Action::Delete { filter, .. }
                if reads.is_empty() || self.is_unique_search(target, filter.as_ref()) =>
            {
                return Ok(());
            }
            Action::Delete { .. } => (Vec::new(), true),
            Action::Update {
                assignments,
                filter,
                ..
            } => (
                Vec::from_iter(assignments),
                !self.is_unique_search(target, filter.as_ref()),
            ),
            Action::Insert { upserts, .. } => {
                let has_several_rows = upserts.iter().any(|it| it.refuses_duplicates);
                reads.extend(
                    upserts
                        .iter()
                        .filter(|_| has_several_rows)
                        .flat_map(|it| &it.filter),
                );
                (
                    upserts.iter().flat_map(|it| &it.assignments).collect(),
                    has_several_rows,
                )
            }
        };
        let table = &self.sources[target].relation;
        let is_assigned = |index: &usize| {
            assignments
                .iter()
                .any(|it| it.column_indexes.contains(index))
        };
        let create_update =
            |index: usize| Event::Update(table.columns[index].name.to_ascii_lowercase());
        let mut events =
            Vec::from_iter(matches!(action, Action::Delete { .. }).then_some(Event::Delete));
        let key_indexes = table.unique_keys.iter().flat_map(|key| &key.column_indexes);
        for index in key_indexes.copied().filter(is_assigned) {
            self.refuse_equal_key_change(target, index)?;
            events.push(create_update(index));
        }
        let events = self.list_cascaded_events(target, events)?;
        if events.is_empty() {
            return Ok(());
        }
        reads.extend(
            assignments
                .iter()
                .filter(|_| has_several_rows)
                .map(|it| &it.value),
        );
        let is_used = |index: usize| {
            let is_column = |part: &Expression| {
                part.as_column()
                    .is_some_and(|it| (it.source, it.index) == (target, index))
            };
            has_several_rows && is_assigned(&index) || reads.iter().any(|it| it.contains(is_column))
        };
        let mut changed_indexes =
            (0..table.columns.len()).filter(|index| events.contains(&create_update(*index)));
        if events.contains(&Event::Delete) || changed_indexes.any(is_used) {
            return refuse(
                "using a row or column that the statement also changes through a foreign key",
                "Select the rows first, or change the key in a separate statement.",
            );
        }
        Ok(())
    }

    /// Returns what foreign key actions do to `target` after `events` have happened to it.
    pub(super) fn list_cascaded_events(
        &self,
        target: SourceId,
        events: Vec<Event>,
    ) -> Result<Vec<Event>> {
        if events.is_empty() {
            return Ok(events);
        }
        let table = &self.sources[target].relation;
        let name = &*table.name.to_ascii_lowercase();
        let keys = (self.schema).query_rows(
            ANCESTOR_KEYS_QUERY,
            &[name, table.namespace.get_sqlite_name()],
        )?;
        let mut pending = Vec::from_iter(events.into_iter().map(|event| (name, event)));
        let mut cascaded = HashSet::new();
        while let Some((table_name, event)) = pending.pop() {
            for key in keys.iter().filter(|key| get_text(&key[2]) == table_name) {
                let [child, column, _, parent_column, on_delete, on_update] =
                    array::from_fn(|index| get_text(&key[index]));
                let action = match &event {
                    Event::Delete => on_delete,
                    Event::Update(updated_column) if updated_column == parent_column => on_update,
                    Event::Update(_) => continue,
                };
                let effect = match action {
                    "NO ACTION" | "RESTRICT" => continue,
                    "CASCADE" if event == Event::Delete => Event::Delete,
                    _ => Event::Update(column.to_owned()),
                };
                if cascaded.insert((child, effect.clone())) {
                    pending.push((child, effect));
                }
            }
        }
        let own_events = cascaded.into_iter().filter(|(child, _)| *child == name);
        Ok(own_events.map(|(_, event)| event).collect())
    }

    /// PostgreSQL runs an `ON UPDATE` action when a key changes from 1 to 1.0, and SQLite does not.
    fn refuse_equal_key_change(&self, target: SourceId, index: usize) -> Result<()> {
        const QUERY: &str = "SELECT 1 FROM pragma_table_list t, pragma_foreign_key_list(t.name, ?2) k \
            WHERE t.schema = ?2 AND k.\"table\" = ?1 COLLATE NOCASE AND k.\"to\" = ?3 AND on_update <> 'NO ACTION'";
        let table = &self.sources[target].relation;
        let column = &table.columns[index];
        let names = [
            &*table.name,
            table.namespace.get_sqlite_name(),
            &column.name,
        ];
        if matches!(column.data_type, Type::Numeric(None) | Type::Jsonb)
            && !column.is_legacy
            && !self.schema.query_rows(QUERY, &names)?.is_empty()
        {
            let feature = format!(
                "changing a {} key that an ON UPDATE action depends on",
                column.data_type
            );
            return refuse(&feature, "Declare the key as numeric(p, s) or text.");
        }
        Ok(())
    }
}
