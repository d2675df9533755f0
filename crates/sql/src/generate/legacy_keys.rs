//! Checks the unique keys whose index takes two forms of a legacy value for two values.

use tenure_protocol::SqlState;

use super::Generator;
use super::legacy_forms::{render_form_search, render_stored_form};
use crate::ddl::render_error;
use crate::errors::create_unsupported_error;
use crate::functions::Forms;
use crate::quoting::quote_name;
use crate::schema::{Generation, UniqueKey};
use crate::tree::{Assignment, ColumnReference, SourceId};

const CONVERSION_HINT: &str = "Convert the column with ALTER COLUMN ... TYPE.";

impl Generator<'_> {
    /// Returns the unique keys of `target` that satisfy `is_written`, and whose index can miss a duplicate.
    fn list_legacy_keys(
        &self,
        target: SourceId,
        is_written: impl Fn(&[usize]) -> bool,
    ) -> Vec<&UniqueKey> {
        let relation = &self.sources[target].relation;
        Vec::from_iter(relation.unique_keys.iter().filter(|key| {
            is_written(&key.plain_column_indexes)
                && (key.plain_column_indexes.iter())
                    .any(|it| self.find_forms(&relation.columns[*it]) != Forms::Stored)
        }))
    }

    /// Returns conditions that fail if `target` has a key of `tenure_rows` in a form that its index misses.
    pub(super) fn render_legacy_key_checks(
        &self,
        target: SourceId,
        column_indexes: &[usize],
    ) -> Vec<String> {
        let columns = &self.sources[target].relation.columns;
        let render_value =
            |index: usize| match (column_indexes.contains(&index), &columns[index].default_sql) {
                (true, _) => format!(
                    "tenure_rows.{}",
                    quote_name(columns[index].get_stored_name())
                ),
                (false, default) => format!("({})", default.as_deref().unwrap_or("NULL")),
            };
        let keys = self.list_legacy_keys(target, |_| true).into_iter();
        keys.map(|key| self.render_key_check(target, key, &render_value, false))
            .collect()
    }

    /// Removes the items of `assignments` that change a key which may have other forms. Returns one assignment
    /// that replaces them, and that fails if it would duplicate such a key.
    pub(super) fn render_legacy_key_assignment(
        &self,
        target: SourceId,
        assignments: &mut Vec<&Assignment>,
    ) -> Option<String> {
        let changes_key = |it: &Assignment, key: &[usize]| {
            it.column_indexes.iter().any(|index| key.contains(index))
        };
        let keys = self.list_legacy_keys(target, |key| {
            assignments.iter().any(|it| changes_key(it, key))
        });
        keys.first()?;
        let (mut indexes, mut fields) = (Vec::new(), Vec::new());
        for assignment in assignments.extract_if(.., |it| {
            keys.iter()
                .any(|key| changes_key(it, &key.plain_column_indexes))
        }) {
            if assignment.column_indexes.len() > 1 {
                let feature =
                    "assigning a subquery's row to a legacy key that has values in other forms";
                self.error
                    .get_or_init(|| create_unsupported_error(feature, CONVERSION_HINT));
            }
            let name = self.render_column_names(target, &assignment.column_indexes);
            fields.push(format!(
                "{} AS {name}",
                self.render_expression(&assignment.value)
            ));
            indexes.extend(&assignment.column_indexes);
        }
        let render_value = |index: usize| match indexes.contains(&index) {
            true => format!("tenure_rows.{}", self.render_column_names(target, &[index])),
            false => self.render_reference(ColumnReference {
                source: target,
                index,
            }),
        };
        let checks = Vec::from_iter(
            keys.iter()
                .map(|key| self.render_key_check(target, key, &render_value, true)),
        );
        let names = self.render_column_names(target, &indexes);
        // With `OFFSET`, SQLite evaluates each field only once.
        Some(format!(
            "({names}) = (SELECT {names} FROM (SELECT {} LIMIT -1 OFFSET 0) AS tenure_rows WHERE {})",
            fields.join(", "),
            checks.join(" AND ")
        ))
    }

    /// `render_value` returns the new value of the column at an index.
    fn render_key_check(
        &self,
        source: SourceId,
        key: &UniqueKey,
        render_value: &dyn Fn(usize) -> String,
        is_update: bool,
    ) -> String {
        let (mut searches, mut equalities, mut identities) = (Vec::new(), Vec::new(), Vec::new());
        for &index in &key.plain_column_indexes {
            let (column, value) = (
                &self.sources[source].relation.columns[index],
                render_value(index),
            );
            // SQLite computes such a column for every row by one expression.
            if column.generation == Generation::Computed {
                return "1".to_owned();
            }
            let name = format!("tenure_stored.{}", quote_name(column.get_stored_name()));
            searches.push(match self.find_forms(column) {
                Forms::Stored => format!("{name} = {value}"),
                Forms::Listed => {
                    render_form_search(&name, &format!("(SELECT {value})"), column.data_type)
                }
                Forms::Arbitrary => [&name, &value]
                    .map(|it| render_stored_form(it, column.data_type))
                    .join(" = "),
            });
            equalities.push(format!("{name} = {value}"));
            identities.push(format!(
                "{name} IS {}",
                self.render_reference(ColumnReference { source, index })
            ));
        }
        searches.extend(is_update.then(|| format!("NOT ({})", identities.join(" AND "))));
        let mut table = self.render_relation_name(source);
        if let Some(predicate) = &key.predicate_sql {
            table = format!("(SELECT * FROM {table} WHERE {predicate}\n)");
        }
        let message = format!(
            "duplicate key value violates unique constraint \"{}\", which has it in a legacy form; convert the column with ALTER COLUMN ... TYPE",
            key.name
        );
        // The index itself handles a key that is also stored in the same form.
        format!(
            "CASE (SELECT max({}) FROM {table} AS tenure_stored WHERE {}) WHEN 0 THEN {} ELSE 1 END",
            equalities.join(" AND "),
            searches.join(" AND "),
            render_error(SqlState::UNIQUE_VIOLATION, &message)
        )
    }
}
