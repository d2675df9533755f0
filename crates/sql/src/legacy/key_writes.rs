//! Writes to unique and foreign keys, which SQLite enforces on the form of a legacy value.

use tenure_protocol::SqlState;
use tenure_sql_core::errors::{create_unsupported_error, render_error};
use tenure_sql_core::functions::Forms;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::types::Type;

use super::column_reads::render_form_search;
use crate::generate::Generator;
use crate::schema::{Generation, Namespace, PARENT_FORM_PREFIX, UniqueKey};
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
    pub(crate) fn render_legacy_key_checks(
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
    pub(crate) fn render_legacy_key_assignment(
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
                self.render_assigned_value(target, assignment)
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
        // A key whose value stays must keep its form, or SQLite would run the actions of its foreign keys.
        let outputs = crate::generate::join_list(&indexes, |&index| {
            let (column, value) = (
                &self.sources[target].relation.columns[index],
                render_value(index),
            );
            let old = self.render_reference(ColumnReference {
                source: target,
                index,
            });
            match self.find_forms(column) {
                Forms::Stored => value,
                _ => format!(
                    "iif({} = {value}, {old}, {value})",
                    self.render_converted_value(&old, column.data_type)
                ),
            }
        });
        // With `OFFSET`, SQLite evaluates each field only once.
        Some(format!(
            "({names}) = (SELECT {outputs} FROM (SELECT {} LIMIT -1 OFFSET 0) AS tenure_rows WHERE {})",
            fields.join(", "),
            checks.join(" AND ")
        ))
    }

    /// Returns the condition that `column`, which has `forms`, equals `value`.
    fn render_value_search(
        &self,
        column: &str,
        value: &str,
        data_type: Type,
        forms: Forms,
    ) -> String {
        match forms {
            Forms::Stored => format!("{column} = {value}"),
            Forms::Listed => render_form_search(column, &format!("(SELECT {value})"), data_type),
            Forms::Arbitrary => [column, value]
                .map(|it| self.render_converted_value(it, data_type))
                .join(" = "),
        }
    }

    pub(crate) fn render_assigned_value(
        &self,
        target: SourceId,
        assignment: &Assignment,
    ) -> String {
        let value = self.render_expression(&assignment.value);
        match assignment.column_indexes[..] {
            // SQLite could evaluate the lookup once for all rows.
            [index] if !assignment.value.is_volatile() => self
                .render_parent_form(target, index, &value)
                .unwrap_or(value),
            _ => value,
        }
    }

    /// Gives `value` the form that it has in the parent of the column at `index`. Returns `None` if that is always its stored form.
    pub(crate) fn render_parent_form(
        &self,
        target: SourceId,
        index: usize,
        value: &str,
    ) -> Option<String> {
        let origin = self.sources[target]
            .relation
            .columns
            .get(index)?
            .origin
            .as_ref()?;
        let record_error = |error| self.error.get_or_init(|| error);
        let parent = self
            .schema
            .find_legacy_parent(origin)
            .map_err(record_error)
            .ok()??;
        let forms = self
            .schema
            .find_forms(&parent)
            .map_err(record_error)
            .ok()
            .filter(|it| *it != Forms::Stored)?;
        // A stored definition would outlast the key.
        if self.stored_in.is_some() {
            return (origin.namespace == Namespace::Main).then(|| {
                // In a rename, `origin` has the former names.
                let relation = &self.sources[target].relation;
                let [table, column] =
                    [&relation.name, relation.columns[index].get_stored_name()].map(quote_string);
                format!("{PARENT_FORM_PREFIX}{table}, {column}, {value})")
            });
        }
        let name = format!("tenure_parent.{}", quote_name(&parent.name));
        let [exact, other] = [Forms::Stored, forms].map(|forms| {
            format!(
                "(SELECT {name} FROM {}.{} AS tenure_parent WHERE {})",
                parent.namespace.get_sqlite_name(),
                quote_name(&parent.relation_name),
                self.render_value_search(&name, "tenure_value", parent.data_type, forms)
            )
        });
        Some(format!(
            "(SELECT coalesce({exact}, {other}, tenure_value) FROM (SELECT {value} AS tenure_value LIMIT -1 OFFSET 0) WHERE tenure_value IS NOT NULL)"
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
            searches.push(self.render_value_search(
                &name,
                &value,
                column.data_type,
                self.find_forms(column),
            ));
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
