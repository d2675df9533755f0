//! Checks `RESTRICT` keys before another key's action can remove the referencing rows.
//!
//! SQLite runs actions depth first, and PostgreSQL breadth first. So in PostgreSQL a child escapes a check only through
//! an action that precedes it in that order. A recursive query computes the order before the write.
//! A deletion then omits SQLite's check after each row, which would fail for a child that is still to be removed.

use std::collections::BTreeSet;

use tenure_protocol::SqlState;

use super::{Resolver, Result};
use crate::ddl::render_error;
use crate::lexer::Lexer;
use crate::quoting::{quote_name, unquote_text};
use crate::schema::definition::join_items;
use crate::schema::key_actions::{Key, KeyEvent, MAX_EVENT_DEPTH};
use crate::schema::{Relation, RelationKind, Schema};
use crate::tree::{Expression, SourceId};

/// Returns the client's `PRAGMA defer_foreign_keys`.
pub const ARE_KEYS_DEFERRED_FUNCTION: &str = "tenure_are_keys_deferred";

/// The common tables of a check. Like SQLite's own checks of a key, their reads need no lock.
pub const KEY_CHECK_TABLES: [&str; 3] = ["tenure_matches", "tenure_events", "tenure_order"];

/// A depth is a count of spaces, all of which are equal under this collation. So `UNION` keeps only the first occurrence
/// of an event, which has the smallest depth, and the traversal visits no row twice.
const INITIAL_DEPTH: &str = "'' COLLATE RTRIM";
/// A set operation has at most 500 terms.
const MAX_EVENT_COUNT: usize = 490;
/// Bounds the text of all checks, with a copy of a common table for each of its uses. SQLite's own checks cover the rest.
const MAX_EXPANDED_SIZE: usize = 1 << 20;

/// The index of an event that checks a key, and those of the events whose actions can remove its children.
type Check = (usize, Vec<usize>);

struct CheckBuilder<'a> {
    schema: Schema<'a>,
    table: &'a Relation,
    is_deletion: bool,
    events: Vec<KeyEvent<'a>>,
}

#[derive(Default)]
pub(super) struct Restrictions {
    /// The SQLite expression that fails if a key forbids the write, and is else NULL.
    pub check: Option<String>,
    /// The child and parent tables whose `RESTRICT` keys SQLite needs to check only at the deletion's end.
    pub postponed_keys: Vec<[String; 2]>,
}

impl Resolver<'_> {
    /// Returns how a write to `target` enforces the `RESTRICT` keys.
    ///
    /// With `column_index`, that column changes in the current row. Otherwise the rows are deleted whose rowids or
    /// primary keys are in `tenure_matches`, which applies `filter`.
    pub(super) fn find_restriction_check(
        &self,
        target: SourceId,
        column_index: Option<usize>,
        filter: Option<&Expression>,
    ) -> Result<Restrictions> {
        let table = &*self.sources[target].relation;
        let is_key = |index: usize| {
            table
                .unique_keys
                .iter()
                .any(|it| it.column_indexes.contains(&index))
        };
        // A stored definition would outlast the key.
        if self.stored_in.is_some() || !column_index.is_none_or(is_key) {
            return Ok(Restrictions::default());
        }
        let column = column_index.map(|it| table.columns[it].name.to_ascii_lowercase());
        let builder = CheckBuilder {
            schema: self.schema,
            table,
            is_deletion: column.is_none(),
            events: self.schema.list_key_events(
                table.namespace,
                &table.name.to_ascii_lowercase(),
                column.as_deref(),
            )?,
        };
        let checks = builder.list_checks();
        if checks.is_empty() && builder.list_removable_keys().is_empty()
            || self.schema.query_rows("PRAGMA foreign_keys", &[])?[0][0].get_integer()? == 0
        {
            return Ok(Restrictions::default());
        }
        let view_sizes = self.sources.iter().map(|it| match &it.relation.kind {
            RelationKind::View { query_sql, .. } => query_sql.len(),
            _ => 0,
        });
        builder.render_checks(
            &checks,
            self.generate_sql(|it| {
                filter.map_or(String::new(), |filter| it.render_expression(filter))
            })?
            .len()
                + view_sizes.sum::<usize>(),
        )
    }
}

impl CheckBuilder<'_> {
    /// Omits the checks that every removing action precedes.
    fn list_checks(&self) -> Vec<Check> {
        let mut checks = Vec::new();
        for (index, check) in self
            .events
            .iter()
            .enumerate()
            .filter(|(_, it)| it.get_action() == "RESTRICT")
        {
            let removals = Vec::from_iter(
                (0..self.events.len()).filter(|it| self.events[*it].removes_reference(check.key)),
            );
            // SQLite's own check has the right order among the events of the statement's rows.
            let min_depth = check
                .min_depth
                .max(usize::from(!self.needs_postponement(check)));
            if removals
                .iter()
                .any(|it| self.events[*it].max_depth >= min_depth)
            {
                checks.push((index, removals));
            }
        }
        checks
    }

    /// Returns whether `check` is an `ON DELETE RESTRICT` that SQLite can run before an earlier removal of its children.
    fn needs_postponement(&self, check: &KeyEvent<'_>) -> bool {
        check.updated_column.is_none()
            && check.get_action() == "RESTRICT"
            && (check.key.child.eq_ignore_ascii_case(&self.table.name)
                || check.max_depth > 0
                    && self.events.iter().any(|it| it.removes_reference(check.key)))
    }

    fn list_removable_keys(&self) -> Vec<&Key> {
        let checks = self.events.iter().filter(|it| self.needs_postponement(it));
        checks.map(|it| it.key).collect()
    }

    /// Returns the tables that the write's triggers may change. They could remove the children of a key in time.
    fn list_trigger_targets(&self) -> Result<BTreeSet<String>> {
        let children = self
            .events
            .iter()
            .filter_map(|it| Some((it.key.child.clone(), it.list_changes().first()?.is_none())));
        let own_write = (self.table.name.to_ascii_lowercase(), self.is_deletion);
        // Pairs of a table and whether the write is a deletion.
        let writes = BTreeSet::from_iter(children.chain([own_write]));
        let (mut triggers, mut changed) = (
            self.schema.list_objects("type = 'trigger'", &[])?,
            BTreeSet::new(),
        );
        while let Some(index) = triggers.iter().position(|it| {
            let name = it.table_name.to_ascii_lowercase();
            // These keywords are reserved, so the first one is the trigger's event.
            let event =
                Lexer::for_stored(&it.sql).find(|it| it.is_any(&["DELETE", "INSERT", "UPDATE"]));
            changed.contains(&name)
                || event.is_some_and(|it| {
                    !it.matches_text("INSERT")
                        && writes.contains(&(name, it.matches_text("DELETE")))
                })
        }) {
            let sql = triggers.swap_remove(index).sql.to_ascii_lowercase();
            let body = &sql[sql.find("begin").unwrap_or(0)..];
            let tokens = Vec::from_iter(Lexer::for_stored(&sql));
            // This is a superset of the columns that the trigger updates.
            let assigned_names = BTreeSet::from_iter(
                (tokens.array_windows())
                    .filter(|[previous, name]| {
                        previous.is_any(&["set", ",", "("]) && name.is_name()
                    })
                    .map(|[_, name]| unquote_text(name.text)),
            );
            for [first, second, name, next] in tokens.array_windows() {
                if second.text != "into"
                    && next.text != "set"
                    && [first.text, second.text] != ["delete", "from"]
                {
                    continue;
                }
                let name = unquote_text(name.text).into_owned();
                let may_delete = body.contains("delete") || body.contains("replace");
                let updates = assigned_names.iter().map(|it| Some(&**it));
                for column in updates.chain(may_delete.then_some(None)) {
                    let events =
                        self.schema
                            .list_key_events(self.table.namespace, &name, column)?;
                    changed.extend(
                        events
                            .iter()
                            .filter(|it| !it.list_changes().is_empty())
                            .map(|it| it.key.child.clone()),
                    );
                }
                changed.insert(name);
            }
        }
        Ok(changed)
    }

    /// Returns the indexes of the events of `check`, and of those that can cause them.
    fn list_causes(&self, (index, removals): &Check) -> BTreeSet<usize> {
        let (mut pending, mut causes) = ([&removals[..], &[*index]].concat(), BTreeSet::new());
        while let Some(index) = pending.pop() {
            if causes.insert(index) {
                pending.extend(&self.events[index].predecessors);
            }
        }
        causes
    }

    fn render_checks(&self, checks: &[Check], filter_size: usize) -> Result<Restrictions> {
        let (mut branches, mut size) = (Vec::new(), 0);
        let (mut guard_events, mut guard_branches) = (BTreeSet::new(), String::new());
        let trigger_targets = self.list_trigger_targets()?;
        let mut omitted_checks = BTreeSet::from_iter(checks.iter().map(|it| it.0));
        for check in checks {
            let (event, causes) = (&self.events[check.0], self.list_causes(check));
            if causes.len() > MAX_EVENT_COUNT || trigger_targets.contains(&event.key.child) {
                continue;
            }
            let has_ages = self.is_deletion
                && (causes.iter()).all(|it| self.events[*it].key.creation_number.is_some());
            let (events, violations) = (
                self.render_events(&causes)?,
                self.render_violations(check, has_ages)?,
            );
            let measure =
                |sql: &str| sql.len() + sql.matches("tenure_matches").count() * filter_size;
            size += measure(&violations) + (check.1.len() + 1) * measure(&events);
            if size > MAX_EXPANDED_SIZE + 4 * filter_size {
                break;
            }
            let error = render_error(
                SqlState::FOREIGN_KEY_VIOLATION,
                "FOREIGN KEY constraint failed",
            );
            branches.push(format!(" WHEN EXISTS ({events} {violations}) THEN {error}"));
            omitted_checks.remove(&check.0);
            guard_events.extend(self.list_causes(&(check.0, Vec::new())));
            let (table, condition) = (
                self.render_table(&event.key.child),
                self.render_children(check.0)?.1,
            );
            guard_branches += &format!(
                " WHEN {} THEN EXISTS (SELECT 1 FROM {table} WHERE {condition}{})",
                check.0,
                self.render_exclusions(&event.key.child)?
            );
        }
        // Mostly no `RESTRICT` key has a child, which one traversal shows for all of them.
        if !branches.is_empty() && guard_events.len() <= MAX_EVENT_COUNT {
            let events = self.render_events(&guard_events)?;
            let guard = format!(
                " WHEN NOT EXISTS ({events} SELECT 1 FROM tenure_events WHERE CASE event{guard_branches} END) THEN NULL"
            );
            branches.insert(0, guard);
        }
        let branches = branches.concat();
        let get_tables = |key: &Key| [key.child.clone(), key.parent.clone()];
        let mut postponed_keys =
            BTreeSet::from_iter(self.list_removable_keys().into_iter().map(get_tables));
        for index in omitted_checks {
            postponed_keys.remove(&get_tables(self.events[index].key));
        }
        // A trigger could remove a child too late, or insert its parent again.
        postponed_keys.retain(|tables| !tables.iter().any(|it| trigger_targets.contains(it)));
        Ok(Restrictions {
            check: (!branches.is_empty()).then(|| {
                format!("(SELECT CASE WHEN {ARE_KEYS_DEFERRED_FUNCTION}() THEN NULL{branches} END)")
            }),
            postponed_keys: Vec::from_iter(postponed_keys),
        })
    }

    /// Defines `tenure_events`, with the index, depth and parent's key of each occurrence of a `used` event.
    /// SQLite's queue yields them in PostgreSQL's order.
    fn render_events(&self, used: &BTreeSet<usize>) -> Result<String> {
        let width = used
            .iter()
            .map(|it| self.events[*it].key.columns.len())
            .max()
            .unwrap_or(0);
        // Yields the events at `indexes` for each `row`.
        let render_term = |indexes: &[usize],
                           depth: &str,
                           row: &str,
                           tables: &str,
                           condition: &str| {
            let fields = join_items((0..width).map(|position| {
                let branches = String::from_iter(indexes.iter().map(|index| {
                    match self.events[*index].key.columns.get(position) {
                        Some((_, name)) => format!(" WHEN {index} THEN {row}.{}", quote_name(name)),
                        None => format!(" WHEN {index} THEN NULL"),
                    }
                }));
                format!("CASE tenure_next.column1{branches} END")
            }));
            let mut indexes = indexes.to_vec();
            indexes.sort_by_key(|it| {
                let key = self.events[*it].key;
                (key.creation_number, -key.id)
            });
            let values = join_items(indexes.iter().map(|index| format!("({index})")));
            format!(
                "SELECT tenure_next.column1, {depth}, {fields} FROM {tables}(VALUES {values}) AS tenure_next WHERE {condition}"
            )
        };
        let first_indexes = Vec::from_iter(
            used.iter()
                .copied()
                .filter(|it| self.events[*it].min_depth == 0),
        );
        let mut terms = vec![
            match self.render_match_test(&self.table.name, "tenure_row")? {
                Some(test) => render_term(
                    &first_indexes,
                    INITIAL_DEPTH,
                    "tenure_row",
                    &format!("{} CROSS JOIN ", self.render_table(&self.table.name)),
                    &test,
                ),
                None => render_term(
                    &first_indexes,
                    INITIAL_DEPTH,
                    &quote_name(&self.table.name),
                    "",
                    "1",
                ),
            },
        ];
        for &index in used {
            let event = &self.events[index];
            let successors = Vec::from_iter(
                event
                    .successors
                    .iter()
                    .copied()
                    .filter(|it| used.contains(it)),
            );
            if !successors.is_empty() {
                let (tables, mut condition) = self.render_children(index)?;
                condition += &format!(" AND length(tenure_events.depth) < {MAX_EVENT_DEPTH}");
                condition += &self.render_exclusions(&event.key.child)?;
                terms.push(render_term(
                    &successors,
                    "tenure_events.depth || ' '",
                    "tenure_row",
                    &(tables + " CROSS JOIN "),
                    &condition,
                ));
            }
        }
        let names = join_items((0..width).map(|position| format!("key{position}")));
        Ok(format!(
            "WITH RECURSIVE tenure_events (event, depth, {names}) AS MATERIALIZED ({})",
            terms.join(" UNION ")
        ))
    }

    /// Continues the definition of `tenure_events` with a query for the children whose first event is the check. Only that has an odd rank.
    ///
    /// At equal depths the order depends on the age of the keys that lead there. Unless `has_ages`, the check comes first.
    fn render_violations(&self, (index, removals): &Check, has_ages: bool) -> Result<String> {
        let render_rank = |is_check: bool| {
            let is_late = !is_check && !has_ages;
            format!(
                "(length(tenure_events.depth) << 41) + (({} AND length(tenure_events.depth)) << 40) + tenure_events.position * 2 + {}",
                u8::from(is_late),
                u8::from(is_check)
            )
        };
        let check = &self.events[*index];
        let tables = format!(
            "tenure_order AS tenure_events CROSS JOIN {}",
            self.render_table(&check.key.child)
        );
        let identity = self.list_identity_columns(&check.key.child, "tenure_row")?;
        let outputs = join_items(
            identity
                .iter()
                .enumerate()
                .map(|(position, it)| format!("{it} AS id{position}")),
        );
        let mut condition = self.render_children(*index)?.1;
        condition += &self.render_exclusions(&check.key.child)?;
        let mut terms = vec![format!(
            "SELECT {outputs}, {} AS rank FROM {tables} WHERE {condition}",
            render_rank(true)
        )];
        for &index in removals {
            let (rank, condition) = (render_rank(false), self.render_children(index)?.1);
            terms.push(format!(
                "SELECT {outputs}, {rank} FROM {tables} WHERE {condition}"
            ));
        }
        // Numbering copies its rows twice, so it skips the events without a child.
        let mut child_tests = String::new();
        for &index in removals.iter().chain([index]) {
            let (table, condition) = (
                self.render_table(&check.key.child),
                self.render_children(index)?.1,
            );
            child_tests +=
                &format!(" WHEN {index} THEN EXISTS (SELECT 1 FROM {table} WHERE {condition})");
        }
        let names = join_items((0..identity.len()).map(|position| format!("id{position}")));
        Ok(format!(
            ", tenure_order AS MATERIALIZED (SELECT *, row_number() OVER () AS position FROM tenure_events WHERE CASE event{child_tests} END) \
             SELECT 1 FROM ({}) GROUP BY {names} HAVING min(rank) % 2",
            terms.join(" UNION ALL ")
        ))
    }

    /// Returns the `FROM` and `WHERE` clauses that pair each occurrence of the event at `index` with its children.
    fn render_children(&self, index: usize) -> Result<(String, String)> {
        let key = self.events[index].key;
        let parent = self.find_table(&key.parent)?;
        // `unlikely` keeps the index in use if `ANALYZE` has found only NULLs in it.
        let mut condition = format!("tenure_events.event = {index}");
        for (position, (name, parent_name)) in key.columns.iter().enumerate() {
            condition += &format!(
                " AND unlikely(tenure_row.{} = tenure_events.key{position}",
                quote_name(name)
            );
            let column = parent
                .iter()
                .flat_map(|it| &it.columns)
                .find(|it| it.name.eq_ignore_ascii_case(parent_name));
            let collation = column.and_then(|it| {
                it.collation
                    .as_deref()
                    .or(it.data_type.get_collation().filter(|_| !it.is_legacy))
            });
            condition += &format!(" COLLATE {})", quote_name(collation.unwrap_or("BINARY")));
        }
        Ok((
            format!("tenure_events CROSS JOIN {}", self.render_table(&key.child)),
            condition,
        ))
    }

    /// Returns further conditions that omit `tenure_row` of `table` if the statement deletes it, or an earlier cascade
    /// directly from the statement's rows. That settles most rows of a deleted tenant.
    fn render_exclusions(&self, table: &str) -> Result<String> {
        let mut sql = String::from_iter(
            self.render_match_test(table, "tenure_row")?
                .map(|it| format!(" AND NOT {it}")),
        );
        for event in self
            .events
            .iter()
            .filter(|it| it.min_depth == 0 && it.key.child == table && it.list_changes() == [None])
        {
            let pairs = event.key.columns.iter().map(|(name, parent_name)| {
                format!(
                    "tenure_root.{} = tenure_row.{}",
                    quote_name(parent_name),
                    quote_name(name)
                )
            });
            // `+` keeps SQLite from looping over the matches.
            let test = self
                .render_match_test(&self.table.name, "tenure_root")?
                .map(|it| format!("+({it})"));
            sql += &format!(
                " AND (length(tenure_events.depth) = 0 OR NOT EXISTS (SELECT 1 FROM {}.{} AS tenure_root WHERE {}))",
                self.table.namespace.get_sqlite_name(),
                quote_name(&self.table.name),
                Vec::from_iter(pairs.chain(test)).join(" AND ")
            );
        }
        Ok(sql)
    }

    /// Returns the condition that the statement itself deletes `row`, if it deletes from `table`.
    fn render_match_test(&self, table: &str, row: &str) -> Result<Option<String>> {
        if !self.is_deletion || !self.table.name.eq_ignore_ascii_case(table) {
            return Ok(None);
        }
        Ok(Some(format!(
            "({}) IN tenure_matches",
            join_items(self.list_identity_columns(table, row)?)
        )))
    }

    /// Returns the rowid or else the primary key of `row`, which belongs to `table`.
    fn list_identity_columns(&self, table: &str, row: &str) -> Result<Vec<String>> {
        let names = self
            .find_table(table)?
            .map(|it| it.list_identity_columns())
            .unwrap_or_default();
        Ok(names.iter().map(|name| format!("{row}.{name}")).collect())
    }

    fn find_table(&self, name: &str) -> Result<Option<std::sync::Arc<Relation>>> {
        let name = crate::identifier::Identifier {
            text: name.to_owned(),
            ignores_case: true,
        };
        self.schema.find_relation(Some(self.table.namespace), &name)
    }

    fn render_table(&self, name: &str) -> String {
        format!(
            "{}.{} AS tenure_row",
            self.table.namespace.get_sqlite_name(),
            quote_name(name)
        )
    }
}
