//! The text of `INSERT`, `UPDATE` and `DELETE`.

use tenure_protocol::SqlState;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::routines::calls::{has_volatile_call, iter_routine_ids};
use tenure_sql_core::sequence_calls::{
    BUFFER_ROWS_FUNCTION, CURRENT_VALUE_FUNCTION, DEFAULT_VALUE_FUNCTION, DEFER_ID_FUNCTION,
    NEXT_VALUE_FUNCTION,
};
use tenure_sql_core::value::Value;

use super::queries::append_index_hint;
use super::{Generator, Naming, append_clause, join_list};
use crate::tree::{
    Action, Assignment, Change, ColumnReference, Expression, ExpressionKind, Query, QueryBody,
    SourceId, Target, Upsert,
};

impl Generator<'_> {
    pub(super) fn render_change(&self, change: &Change) -> String {
        let source = change.target.source;
        let mut sql = self.render_common_tables(&change.common_tables);
        match &change.action {
            Action::Insert {
                column_indexes,
                rows,
                upserts,
            } => {
                sql += &self.render_target("INSERT", " INTO", &change.target);
                sql += &self.render_inserted_rows(source, column_indexes, rows, upserts);
                sql.extend(upserts.iter().map(|it| self.render_upsert(source, it)));
            }
            Action::Update {
                assignments,
                from,
                filter,
            } => {
                sql += &self.render_target("UPDATE", "", &change.target);
                append_clause(
                    &mut sql,
                    "SET",
                    &self.render_assignments(source, assignments),
                );
                if let Some(from) = from {
                    append_clause(&mut sql, "FROM", &self.render_from(from));
                }
                append_clause(
                    &mut sql,
                    "WHERE",
                    &self.render_search(&change.target, filter.as_ref()),
                );
            }
            Action::Delete { filter } => {
                sql += &self.render_target("DELETE", " FROM", &change.target);
                append_clause(
                    &mut sql,
                    "WHERE",
                    &self.render_search(&change.target, filter.as_ref()),
                );
            }
        }
        append_clause(
            &mut sql,
            "RETURNING",
            &join_list(&change.returning, |it| match self.converts_results {
                true => self.render_expression(it),
                false => self.render_unconverted(it),
            }),
        );
        sql
    }

    fn render_search(&self, target: &Target, filter: Option<&Expression>) -> String {
        let Some(candidates) = &target.candidates else {
            return self.render_list(filter);
        };
        format!(
            "tenure_for_each(EXISTS ({}), {})",
            self.render_query(candidates, Naming::Unnamed),
            filter.map_or("1".to_owned(), |it| self.render_expression(it))
        )
    }

    /// The target has no alias, which SQLite supports neither in a trigger nor in `RETURNING`.
    fn render_target(&self, command: &str, preposition: &str, target: &Target) -> String {
        let mut sql = command.to_owned();
        append_clause(
            &mut sql,
            "OR",
            target.conflict_resolution.unwrap_or_default(),
        );
        let name = match self.stored_in {
            Some(_) => quote_name(&self.sources[target.source].relation.name),
            None => self.render_relation_name(target.source),
        };
        sql.extend([preposition, " ", &name]);
        append_index_hint(
            &mut sql,
            self.find_usable_hint(target.source, target.index_hint.as_ref()),
        );
        sql
    }

    pub(crate) fn render_column_names(&self, source: SourceId, indexes: &[usize]) -> String {
        join_list(indexes, |&index| {
            self.render_column_name(ColumnReference { source, index })
        })
    }

    fn render_inserted_rows(
        &self,
        source: SourceId,
        column_indexes: &[usize],
        rows: &Query,
        upserts: &[Upsert],
    ) -> String {
        if column_indexes.is_empty() {
            let checks = self.render_legacy_key_checks(source, &[]);
            let mut columns = self.sources[source]
                .relation
                .columns
                .iter()
                .filter(|_| !checks.is_empty());
            return match columns
                .find_map(|it| Some((it.get_stored_name(), it.default_sql.as_ref()?)))
            {
                Some((name, default)) => format!(
                    " ({}) SELECT ({default}) WHERE {}",
                    quote_name(name),
                    checks.join(" AND ")
                ),
                None => " DEFAULT VALUES".to_owned(),
            };
        }
        let names = self.render_column_names(source, column_indexes);
        let marked_rows = self.mark_deferred_ids(source, column_indexes, rows);
        let mut query = self.render_query(marked_rows.as_ref().unwrap_or(rows), Naming::Unnamed);
        let takes_values = [NEXT_VALUE_FUNCTION, DEFAULT_VALUE_FUNCTION]
            .iter()
            .any(|it| query.contains(it));
        // Stored text must run on a node that lacks the function.
        let report_buffer = |name: &str| {
            (takes_values && self.stored_in.is_none())
                .then(|| format!("(SELECT {BUFFER_ROWS_FUNCTION}(count(*)) FROM {name})"))
        };
        let mut has_parent_form = false;
        let values = join_list(column_indexes, |&index| {
            let name = self.render_column_names(source, &[index]);
            self.render_parent_form(source, index, &name)
                .inspect(|_| has_parent_form = true)
                .unwrap_or(name)
        });
        if has_parent_form {
            let condition = report_buffer("tenure_input").unwrap_or_else(|| "1".to_owned());
            query = format!(
                "WITH tenure_input({names}) AS MATERIALIZED ({query}) SELECT {values} FROM tenure_input WHERE {condition}"
            );
        }
        let mut checks =
            Vec::from_iter(self.render_id_check(source, column_indexes, rows, upserts));
        let has_volatile_row = has_volatile_call(&query);
        let shows_sequence_to_trigger =
            self.sources[source].relation.has_before_insert_function && takes_values;
        // A volatile routine must see the earlier rows, so the engine finds the duplicates as it writes them.
        if let [upsert] = upserts
            && upsert.refuses_duplicates
            && (!(has_volatile_row || upsert.has_volatile_call || shows_sequence_to_trigger)
                || self.stored_in.is_some())
        {
            checks.push(self.render_duplicate_check(source, column_indexes, upsert));
        }
        checks.extend(self.render_legacy_key_checks(source, column_indexes));
        if has_volatile_row && (has_parent_form || !checks.is_empty()) && self.stored_in.is_none() {
            self.refuse_precomputed_calls(rows);
        }
        if !checks.is_empty() {
            checks.extend(report_buffer("tenure_rows"));
        }
        match upserts {
            _ if !checks.is_empty() => format!(
                " ({names}) WITH tenure_rows({names}) AS MATERIALIZED ({query}) \
                 SELECT * FROM tenure_rows WHERE {}",
                checks.join(" AND ")
            ),
            // Without a `WHERE`, SQLite would parse `ON CONFLICT` as part of a join.
            [_, ..] if !matches!(rows.body, QueryBody::Values(_)) => {
                format!(" ({names}) SELECT * FROM ({query}) WHERE 1")
            }
            _ => format!(" ({names}) {query}"),
        }
    }

    /// Returns `rows` with [`DEFER_ID_FUNCTION`] for each generated id, if another of their values can read its sequence.
    fn mark_deferred_ids(
        &self,
        source: SourceId,
        column_indexes: &[usize],
        rows: &Query,
    ) -> Option<Query> {
        let relation = &self.sources[source].relation;
        let is_id = |index: &usize| relation.columns.get(*index).is_some_and(|it| it.is_rowid);
        let position = column_indexes.iter().position(is_id)?;
        let may_read_sequence = |part: &Expression| match &part.kind {
            ExpressionKind::Call(routine) => {
                routine.is_stored || routine.is_call_of(CURRENT_VALUE_FUNCTION)
            }
            ExpressionKind::Stored(sql) => iter_routine_ids(sql).next().is_some(),
            _ => false,
        };
        let has_calling_default = || {
            let mut columns = relation.columns.iter().enumerate();
            columns.any(|(index, column)| {
                !column_indexes.contains(&index)
                    && (column.default_sql.as_deref())
                        .is_some_and(|it| iter_routine_ids(it).next().is_some())
            })
        };
        if self.stored_in.is_some()
            || !matches!(&rows.body, QueryBody::Values(values) if values.len() > 1)
            || !(rows.has_expression(|it| it.contains(may_read_sequence)) || has_calling_default())
        {
            return None;
        }
        let mut rows = rows.clone();
        let QueryBody::Values(values) = &mut rows.body else {
            return None;
        };
        let call = format!("{DEFER_ID_FUNCTION}({})", quote_string(&relation.name));
        for id in values.iter_mut().map(|row| &mut row[position]) {
            if id.as_constant() == Some(&Value::Null) {
                id.kind = ExpressionKind::Stored(call.as_str().into());
            }
        }
        Some(rows)
    }

    /// `rows` are all computed before the first write, which a volatile routine must see.
    fn refuse_precomputed_calls(&self, rows: &Query) {
        let is_single_row = match &rows.body {
            QueryBody::Values(rows) => rows.len() == 1,
            QueryBody::Select(select) => select.from.is_none(),
            _ => false,
        };
        if !is_single_row {
            let feature = "a volatile function in several rows that have a legacy key in another form, or in an upsert with an explicit id after a generated one";
            (self.error).get_or_init(|| {
                create_unsupported_error(feature, "Send one row in each statement.")
            });
        }
    }

    /// Returns a condition that fails if the id that SQLite generates for one of `tenure_rows` can be the
    /// explicit id of a later one. A generated id is above every stored one.
    fn render_id_check(
        &self,
        source: SourceId,
        column_indexes: &[usize],
        rows: &Query,
        upserts: &[Upsert],
    ) -> Option<String> {
        let columns = &self.sources[source].relation.columns;
        let id_index = columns.iter().position(|column| column.is_rowid)?;
        let position = column_indexes.iter().position(|it| *it == id_index)?;
        let is_id = |key: &Expression| key.as_column().is_some_and(|it| it.index == id_index);
        (upserts.iter()).find(|upsert| upsert.keys.is_empty() || upsert.keys.iter().any(is_id))?;
        // Only `VALUES` can have `DEFAULT`. Any other NULL that generates an id is SQLite's syntax.
        let QueryBody::Values(rows) = &rows.body else {
            return None;
        };
        let is_generated =
            |row: &Vec<Expression>| row[position].as_constant() == Some(&Value::Null);
        let offset = rows.iter().position(is_generated)?;
        rows[offset..].iter().find(|row| !is_generated(row))?;
        let error = self.render_expression(&Expression::from_refusal(
            "an upsert with a new explicit id after a generated one",
            "List the rows with explicit ids first.",
        ));
        let id = self.render_column_names(source, &[id_index]);
        Some(format!(
            "CASE WHEN (SELECT max({id}) FROM (SELECT {id} FROM tenure_rows LIMIT -1 OFFSET {offset})) \
             > (SELECT ifnull(max({id}), 0) FROM {}) THEN {error} ELSE 1 END",
            self.render_relation_name(source)
        ))
    }

    /// Returns a condition that fails if two of `tenure_rows` have the same key.
    fn render_duplicate_check(
        &self,
        source: SourceId,
        column_indexes: &[usize],
        upsert: &Upsert,
    ) -> String {
        let mut complete_row = "*".to_owned();
        for (index, column) in self.sources[source].relation.columns.iter().enumerate() {
            if !column_indexes.contains(&index) {
                let default = column.default_sql.as_deref().unwrap_or("NULL");
                complete_row += &format!(", {default} AS {}", quote_name(column.get_stored_name()));
            }
        }
        let mut conditions = self.render_each(&upsert.keys);
        conditions.iter_mut().for_each(|key| *key += " IS NOT NULL");
        conditions.extend(self.render_each(upsert.predicate.as_slice()));
        let error = self.render_expression(&Expression::from_error(
            SqlState::CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time",
        ));
        format!(
            "CASE WHEN EXISTS (SELECT 1 FROM (SELECT {complete_row} FROM tenure_rows) WHERE {} \
             GROUP BY {} HAVING count(*) > 1) THEN {error} ELSE 1 END",
            conditions.join(" AND "),
            self.render_keys(&upsert.keys)
        )
    }

    fn render_upsert(&self, source: SourceId, upsert: &Upsert) -> String {
        let mut sql = " ON CONFLICT".to_owned();
        if !upsert.keys.is_empty() {
            sql.extend([
                " (",
                &join_list(&upsert.keys, |it| self.render_unconverted(it)),
                ")",
            ]);
        }
        append_clause(&mut sql, "WHERE", &self.render_list(&upsert.predicate));
        if upsert.assignments.is_empty() {
            return sql + " DO NOTHING";
        }
        let assignments = self.render_assignments(source, &upsert.assignments);
        append_clause(&mut sql, "DO UPDATE SET", &assignments);
        append_clause(&mut sql, "WHERE", &self.render_list(&upsert.filter));
        sql
    }

    fn render_assignments(&self, source: SourceId, assignments: &[Assignment]) -> String {
        let mut assignments = Vec::from_iter(assignments);
        let key_assignment = self.render_legacy_key_assignment(source, &mut assignments);
        let others = assignments.iter().map(|assignment| {
            let names = self.render_column_names(source, &assignment.column_indexes);
            let value = self.render_assigned_value(source, assignment);
            match assignment.column_indexes.len() {
                1 => format!("{names} = {value}"),
                _ => format!("({names}) = {value}"),
            }
        });
        join_list(others.chain(key_assignment), |sql| sql)
    }
}
