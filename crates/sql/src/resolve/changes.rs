//! `UPDATE` and `DELETE`, and the target and `RETURNING` that `INSERT` has too.

use sqlparser::ast::{self, Expr, SqliteOnConflict, TableFactor};
use sqlparser::tokenizer::Span;
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::errors::{create_relation_error, create_syntax_error};

use super::expressions::create_existence_test;
use super::from::find_index_hint;
use super::joins::create_cross_join;
use super::membership::create_membership_test;
use super::names::{fold_alias, fold_path};
use super::scope::{Clause, Output};
use super::select::split_outputs;
use super::system_columns::InsertedRow;
use super::{Resolver, Result, fail, refuse};
use crate::optimize::candidate_rows::Search;
use crate::optimize::deferred_projection::is_stored_call;
use crate::parse::DataStatement;
use crate::schema::{Relation, RelationKind};
use crate::tree::{Action, Change, Expression, FromItem, Origin, Query, Select, SourceId, Target};

impl Resolver<'_> {
    pub(super) fn resolve_change(
        &mut self,
        with: Option<&ast::With>,
        statement: &ast::Statement,
        parsed: &DataStatement,
    ) -> Result<Change> {
        let common_tables = self.define_common_tables(with)?;
        self.run_in_scope(|resolver| {
            let ((target, mut action), returning) = match statement {
                ast::Statement::Insert(it) => {
                    (resolver.resolve_insert(it, &parsed.upserts)?, &it.returning)
                }
                ast::Statement::Update(it) => (resolver.resolve_update(it)?, &it.returning),
                ast::Statement::Delete(it) => (resolver.resolve_delete(it)?, &it.returning),
                _ => {
                    return fail(
                        SqlState::SYNTAX_ERROR,
                        "expected SELECT, INSERT, UPDATE or DELETE",
                    );
                }
            };
            let items = returning.as_deref().or(parsed.returning.as_deref());
            resolver.inserted_row =
                matches!(action, Action::Insert { .. }).then_some(InsertedRow {
                    source: target.source,
                    reads_xmax: false,
                });
            let outputs = resolver.resolve_returning(target.source, items.unwrap_or_default())?;
            resolver.mark_updated_rows(&mut action)?;
            resolver.exclude_changed_rows(&target, &mut action);
            let (columns, returning) = split_outputs(outputs);
            Ok(Change {
                common_tables,
                target,
                action,
                returning,
                columns,
            })
        })
    }

    pub fn get_relation(&self, source: SourceId) -> &Relation {
        &self.sources[source].relation
    }

    pub(super) fn resolve_target(
        &mut self,
        name: &ast::ObjectName,
        alias: Option<&ast::Ident>,
        resolution: Option<SqliteOnConflict>,
    ) -> Result<Target> {
        let path = fold_path(name);
        let relation = self
            .find_relation(&path)?
            .ok_or_else(|| create_relation_error(&path))?;
        if !self.get_schema().source.is_import_mode() {
            relation.check_not_materialized("be changed by")?;
        }
        let (stored_name, own_name) = (relation.name.clone(), relation.get_own_name());
        // The target cannot be renamed. Only a common table, which cannot see it, may have taken its name.
        self.qualifiers.remove(&stored_name.to_ascii_lowercase());
        let source = self.add_source(relation, Some(&stored_name), false);
        self.expose_source(
            source,
            Some(alias.map_or(own_name, fold_alias)),
            alias.is_some(),
        )?;
        let conflict_resolution = resolution.map(|resolution| match resolution {
            SqliteOnConflict::Rollback => "ROLLBACK",
            SqliteOnConflict::Abort => "ABORT",
            SqliteOnConflict::Fail => "FAIL",
            SqliteOnConflict::Ignore => "IGNORE",
            SqliteOnConflict::Replace => "REPLACE",
        });
        Ok(Target {
            source,
            conflict_resolution,
            index_hint: None,
            candidates: None,
        })
    }

    fn resolve_scanned_target(
        &mut self,
        tables: &[ast::TableWithJoins],
        resolution: Option<SqliteOnConflict>,
    ) -> Result<Target> {
        match tables {
            [
                ast::TableWithJoins {
                    relation:
                        TableFactor::Table {
                            name,
                            alias,
                            args: None,
                            sample: None,
                            index_directives,
                            ..
                        },
                    joins,
                },
            ] if joins.is_empty()
                && alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                let target =
                    self.resolve_target(name, alias.as_ref().map(|alias| &alias.name), resolution)?;
                Ok(Target {
                    index_hint: find_index_hint(index_directives),
                    ..target
                })
            }
            _ => fail(
                SqlState::SYNTAX_ERROR,
                "UPDATE and DELETE change exactly one table",
            ),
        }
    }

    /// Resolves the other tables of an `UPDATE` or `DELETE`, which cannot see the target, and its `WHERE`.
    fn resolve_search(
        &mut self,
        target: SourceId,
        tables: &[ast::TableWithJoins],
        filter: Option<&Expr>,
    ) -> Result<Search> {
        let start = self.get_scope().get_end();
        let mut from = self.run_from_position(start, |resolver| resolver.resolve_from(tables))?;
        let mut filter = self.resolve_filter(filter)?;
        self.push_down_filters(from.as_mut(), &mut filter, Some(target))?;
        Ok(Search { from, filter })
    }

    fn resolve_update(&mut self, update: &ast::Update) -> Result<(Target, Action)> {
        refuse_limit(update.limit.is_some() || !update.order_by.is_empty())?;
        let mut target =
            self.resolve_scanned_target(std::slice::from_ref(&update.table), update.or)?;
        let tables = match &update.from {
            Some(ast::UpdateTableFromKind::AfterSet(tables)) => &tables[..],
            Some(ast::UpdateTableFromKind::BeforeSet(_)) => {
                return Err(create_syntax_error(Some("FROM")));
            }
            None => &[],
        };
        let search = self.resolve_search(target.source, tables, update.selection.as_ref())?;
        let mut assignments = self.resolve_assignments(target.source, &update.assignments)?;
        // PostgreSQL computes the values in column order. With a FROM clause, SQLite uses that of SET.
        if self.may_have_side_effect() {
            assignments.sort_by_key(|it| it.column_indexes.iter().min().copied());
        }
        // A subquery must not see the statement's own changes. With a FROM clause, SQLite computes
        // every new value before it changes the first row.
        let reads_tables = |value: &Expression| {
            value.has_subquery() || value.contains(|it| is_stored_call(it, Volatility::Stable))
        };
        let computes_values_first = search.from.is_some()
            || self.must_search_first(search.filter.as_ref())
            || assignments.iter().any(|it| reads_tables(&it.value))
                && !self.is_unique_search(target.source, search.filter.as_ref());
        let precomputed_assignments = if computes_values_first {
            &assignments[..]
        } else {
            &[]
        };
        let (from, filter) =
            if self.requires_candidates(target.source, &search, precomputed_assignments) {
                (
                    None,
                    self.add_candidates(&mut target, search, &mut assignments)?,
                )
            } else if computes_values_first && search.from.is_none() {
                (Some(self.add_snapshot_item()?), search.filter)
            } else {
                (search.from, search.filter)
            };
        Ok((
            target,
            Action::Update {
                assignments,
                from,
                filter,
            },
        ))
    }

    /// Returns whether the target's rows must be found by a search of their own, which reads the statement's snapshot.
    fn must_search_first(&self, filter: Option<&Expression>) -> bool {
        self.nested.has_steps
            || filter.is_some_and(|it| {
                it.contains(|it| {
                    is_stored_call(it, Volatility::Stable)
                        || is_stored_call(it, Volatility::Volatile)
                })
            })
    }

    /// Returns a `FROM` item with one row and no columns.
    fn add_snapshot_item(&mut self) -> Result<FromItem> {
        let origin = Origin::Subquery(Query::from_select(Select::default(), Vec::new()).into());
        Ok(FromItem::Source(
            self.add_derived_source("snapshot", Vec::new())?,
            origin.into(),
        ))
    }

    fn resolve_delete(&mut self, delete: &ast::Delete) -> Result<(Target, Action)> {
        refuse_limit(delete.limit.is_some() || !delete.order_by.is_empty())?;
        let (ast::FromTable::WithFromKeyword(targets), []) = (&delete.from, &delete.tables[..])
        else {
            return Err(create_syntax_error(Some("DELETE")));
        };
        let mut target = self.resolve_scanned_target(targets, None)?;
        let tables = delete.using.as_deref().unwrap_or_default();
        let search = self.resolve_search(target.source, tables, delete.selection.as_ref())?;
        // A view's trigger fires for each row of the join.
        let is_joined_view = search.from.is_some()
            && self.stored_in.is_none()
            && matches!(
                self.get_relation(target.source).kind,
                RelationKind::View { .. }
            );
        if is_joined_view || self.requires_candidates(target.source, &search, &[]) {
            let filter = self.add_candidates(&mut target, search, &mut [])?;
            return Ok((target, Action::Delete { filter }));
        }
        let filter = match (search.from, search.filter) {
            (None, filter) if self.must_search_first(filter.as_ref()) => {
                let from = self.add_snapshot_item()?;
                Some(self.create_semi_join(target.source, from, filter))
            }
            (None, filter) => filter,
            (Some(from), filter) => Some(self.create_semi_join(target.source, from, filter)),
        };
        Ok((target, Action::Delete { filter }))
    }

    /// Returns the condition that a row of `target` has a match in `from`.
    fn create_semi_join(
        &self,
        target: SourceId,
        from: FromItem,
        filter: Option<Expression>,
    ) -> Expression {
        let create_query = |outputs, from| {
            Query::from_select(
                Select {
                    outputs,
                    from: Some(from),
                    filter,
                    ..Select::default()
                },
                Vec::new(),
            )
        };
        let Some(rowid) = self.create_rowid_reference(target) else {
            return create_existence_test(create_query(Vec::new(), from));
        };
        // A second use of the target, under the same name, lets SQLite start with any table.
        let origin = Origin::Relation {
            arguments: Vec::new(),
            index_hint: None,
        };
        let from = create_cross_join(FromItem::Source(target, origin.into()), from);
        let rowids = create_query(vec![rowid.clone()], from);
        create_membership_test(rowid, Expression::from_query(rowids))
    }

    fn resolve_returning(
        &mut self,
        target: SourceId,
        items: &[ast::SelectItem],
    ) -> Result<Vec<Output>> {
        self.set_clause(Clause::Scalar("RETURNING"));
        let read_start = self.read_relations.len();
        let mut outputs = Vec::new();
        for mut output in self.resolve_select_list(items, Span::empty())? {
            let is_joined = |source: SourceId| {
                source != target && self.sources[source].level == self.get_level()
            };
            if output
                .value
                .contains(|part| part.as_column().is_some_and(|it| is_joined(it.source)))
            {
                return refuse(
                    "a column of FROM or USING in RETURNING",
                    "Return the changed table's columns.",
                );
            }
            output.value = self.apply_default_type(output.value)?;
            output.column.data_type = output.value.data_type;
            outputs.push(output);
        }
        self.refuse_changed_reads(target, read_start, "RETURNING")?;
        Ok(outputs)
    }

    /// Refuses the reads from `read_start` onward if they could see the statement's own changes, as
    /// they do in SQLite and never in PostgreSQL.
    pub(super) fn refuse_changed_reads(
        &self,
        target: SourceId,
        read_start: usize,
        clause: &str,
    ) -> Result<()> {
        let mut relations = self.read_relations[read_start..].iter();
        let Some(relation) = relations.find(|it| self.can_change_relation(target, it)) else {
            return Ok(());
        };
        let feature = format!(
            "a subquery in {clause} on \"{}\", which the statement can change,",
            relation.name
        );
        refuse(&feature, "Read it in a separate statement.")
    }

    /// Returns whether a write to `target` can change the rows of `relation`.
    fn can_change_relation(&self, target: SourceId, relation: &Relation) -> bool {
        let target = self.get_relation(target);
        (&relation.name, relation.namespace) == (&target.name, target.namespace)
            || match relation.kind {
                RelationKind::View { .. } => true,
                RelationKind::Virtual => false,
                RelationKind::Table => target.has_triggers,
            }
    }
}

fn refuse_limit(has_limit: bool) -> Result<()> {
    match has_limit {
        true => refuse(
            "ORDER BY or LIMIT in UPDATE and DELETE",
            "Select the keys in a subquery.",
        ),
        false => Ok(()),
    }
}
