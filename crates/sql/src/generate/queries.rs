//! The text of queries and their `FROM` clauses.

use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{Routine, Volatility};
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::types::Type;

use super::{Generator, append_clause, format_derived_name, join_list};
use crate::resolve::is_late_input;
use crate::row_source::{MAX_ADDED_ARGUMENT_COUNT, SELECT_LIST_SOURCE, choose_row_source};
use crate::schema::stored_catalog;
use crate::tree::{
    ColumnReference, CommonTable, Expression, ExpressionKind, FromItem, IndexHint, JoinKind,
    Origin, Query, QueryBody, Select, SourceId,
};

/// SQLite compiles the constant rows of a `VALUES` as it parses them, and then recurses once for each
/// other row. After a `WITH`, it compiles all rows in one loop.
const MAX_MIXED_ROW_COUNT: usize = 100;

/// The aliases of a query's result columns.
#[derive(Clone, Copy)]
pub(crate) enum Naming {
    Unnamed,
    /// No aliases, and the values go to the client, whose encoder accepts every form.
    Result,
    Positional,
    Declared,
}

impl Generator<'_> {
    pub fn render_query(&self, query: &Query, naming: Naming) -> String {
        let mut sql = self.render_common_tables(&query.common_tables);
        sql += &match &query.body {
            QueryBody::Select(select) => self.render_select(query, select, naming),
            QueryBody::Values(rows) => {
                // SQLite would name a column of the result after a bare column.
                let render_value = |value: &Expression| match value.as_column() {
                    Some(_) => format!("+{}", self.render_expression(value)),
                    None => self.render_expression(value),
                };
                let list = join_list(rows, |row| format!("({})", join_list(row, render_value)));
                let is_mixed = rows.len() > MAX_MIXED_ROW_COUNT
                    && (query.has_expression(is_computed_per_row)
                        || list.contains("CAST(")
                        || list.contains(" COLLATE "));
                match is_mixed && sql.is_empty() {
                    true => format!("WITH tenure_unused AS (SELECT 1) VALUES {list}"),
                    false => format!("VALUES {list}"),
                }
            }
            QueryBody::SetOperation(operator, operands) => {
                let naming = match naming {
                    Naming::Result => Naming::Unnamed,
                    other => other,
                };
                let left = self.render_set_operand(&operands[0], naming, true);
                let right = self.render_set_operand(&operands[1], Naming::Unnamed, false);
                format!("{left} {operator} {right}")
            }
        };
        append_clause(&mut sql, "ORDER BY", &self.render_order(&query.order));
        append_clause(&mut sql, "LIMIT", &self.render_list(&query.limit));
        if query.limit.is_none() && query.offset.is_some() {
            sql += " LIMIT -1";
        }
        append_clause(&mut sql, "OFFSET", &self.render_list(&query.offset));
        self.charge_text(sql)
    }

    /// Renders a query that another one reads as a table.
    ///
    /// SQLite merges it into its reader by copying each column's expression to every use, which would
    /// evaluate a volatile one several times. It never merges a query that has an `OFFSET`.
    pub fn render_table_query(&self, query: &Query, naming: Naming) -> String {
        let needs_offset = query.offset.is_none() && query.has_expression(Expression::is_volatile);
        self.render_query(query, naming)
            + match (needs_offset, &query.limit) {
                (false, _) => "",
                (true, Some(_)) => " OFFSET 0",
                (true, None) => " LIMIT -1 OFFSET 0",
            }
    }

    pub(super) fn render_common_tables(&self, common_tables: &[CommonTable]) -> String {
        if common_tables.is_empty() {
            return String::new();
        }
        let definitions = join_list(common_tables, |table| {
            let hint = match table.is_materialized {
                Some(true) => "MATERIALIZED ",
                Some(false) => "NOT MATERIALIZED ",
                // SQLite would count each copy of a write's condition as a further reader.
                None if self.stored_in.is_none() && is_late_input(table) => "NOT MATERIALIZED ",
                None => "",
            };
            let query = self.render_query(&table.query, Naming::Positional);
            format!("{} AS {hint}({query})", quote_name(&table.name))
        });
        format!("WITH {definitions} ")
    }

    /// SQLite's set operators have no parentheses, and all group from the left.
    fn render_set_operand(&self, operand: &Query, naming: Naming, is_left: bool) -> String {
        let sql = self.render_query(operand, naming);
        let is_plain = (is_left || matches!(operand.body, QueryBody::Select(_)))
            && operand.common_tables.is_empty()
            && operand.order.is_empty()
            && operand.limit.is_none()
            && operand.offset.is_none();
        match is_plain {
            true => sql,
            false => format!("SELECT * FROM ({sql})"),
        }
    }

    fn render_select(&self, query: &Query, select: &Select, naming: Naming) -> String {
        let outputs = join_list(select.outputs.iter().enumerate(), |(index, output)| {
            let is_sorted = || {
                query
                    .order
                    .iter()
                    .any(|it| it.key.kind == ExpressionKind::Output(index))
            };
            // An export, and a writer of cluster version 4, can read a view only without the collation of arrays.
            let omits_collation = matches!(output.data_type, Type::Array(_))
                && self.stored_in.is_some()
                && !select.is_distinct
                && !is_sorted();
            let collated_type = if omits_collation {
                Type::Text
            } else {
                output.data_type
            };
            let sql = collated_type.collate(match naming {
                Naming::Result if !select.is_distinct && !is_sorted() => {
                    self.render_unconverted(output)
                }
                Naming::Positional => self.render_join_operand(output),
                _ => self.render_expression(output),
            });
            match naming {
                Naming::Unnamed | Naming::Result => sql,
                Naming::Positional => format!("{sql} AS {}", format_derived_name(index)),
                Naming::Declared => format!("{sql} AS {}", quote_name(&query.columns[index].name)),
            }
        });
        let mut sql = String::from(if select.is_distinct {
            "SELECT DISTINCT "
        } else {
            "SELECT "
        });
        sql += if outputs.is_empty() { "NULL" } else { &outputs };
        if let Some(from) = &select.from {
            let item = self
                .render_lazy_values(from)
                .unwrap_or_else(|| self.render_from(from));
            append_clause(&mut sql, "FROM", &item);
        }
        match select.from {
            Some(FromItem::Source(source, _)) if !query.stage_starts.is_empty() => {
                append_clause(
                    &mut sql,
                    "NOT INDEXED WHERE",
                    &self.render_stages(query, select, source),
                );
            }
            _ => append_clause(&mut sql, "WHERE", &self.render_list(&select.filter)),
        }
        let keys = join_list(select.group_keys.iter().flatten(), |key| {
            match key.as_constant() {
                // SQLite would read an integer as a column's position.
                Some(_) => "NULL".to_owned(),
                None => self.render_key(key),
            }
        });
        append_clause(&mut sql, "GROUP BY", &keys);
        append_clause(&mut sql, "HAVING", &self.render_list(&select.having));
        sql
    }

    /// Returns `None` unless `from` is only a `VALUES` with side effects. Nothing scans it twice, so it needs no
    /// materialization, which would compute rows that are never read.
    fn render_lazy_values(&self, from: &FromItem) -> Option<String> {
        if let FromItem::Source(source, origin) = from
            && let Origin::Subquery(query) = &**origin
            && matches!(&query.body, QueryBody::Values(rows) if rows.len() > 1)
            && query.has_expression(Expression::has_side_effect)
        {
            let rows = self.render_query(query, Naming::Positional);
            let sql = keep_unused_columns(&format!("SELECT * FROM ({rows}) LIMIT -1 OFFSET 0"));
            return Some(format!(
                "{sql} AS {}",
                quote_name(self.sources[*source].qualifier.as_ref()?)
            ));
        }
        None
    }

    pub(super) fn render_from(&self, item: &FromItem) -> String {
        let join = match item {
            FromItem::Source(source, origin) => return self.render_source(*source, origin),
            FromItem::Join(join) => join,
        };
        let operator = match join.kind {
            JoinKind::Inner => "JOIN",
            JoinKind::Left => "LEFT JOIN",
            JoinKind::Right => "RIGHT JOIN",
            JoinKind::Full => "FULL JOIN",
        };
        let (left, right) = (self.render_from(&join.left), self.render_from(&join.right));
        let mut sql = match join.right {
            FromItem::Source(..) => format!("{left} {operator} {right}"),
            FromItem::Join(_) => format!("{left} {operator} ({right})"),
        };
        append_clause(&mut sql, "ON", &self.render_list(&join.condition));
        sql
    }

    fn render_source(&self, source: SourceId, origin: &Origin) -> String {
        let mut sql = match origin {
            Origin::Relation { .. }
                if matches!(
                    &*self.sources[source].relation.name,
                    "sqlite_schema" | "sqlite_master"
                ) =>
            {
                format!(
                    "(SELECT rowid, * FROM {} WHERE name <> '{}')",
                    self.render_relation_name(source),
                    stored_catalog::TABLE_NAME
                )
            }
            Origin::Relation { arguments, .. } if arguments.is_empty() => {
                self.render_relation_name(source)
            }
            Origin::Relation { arguments, .. } => {
                let name = self.render_relation_name(source);
                format!("{name}({})", self.render_list(arguments))
            }
            Origin::CommonTable(name) => quote_name(name),
            Origin::Subquery(query) if self.sources[source].is_lateral => {
                self.render_lateral_query(query)
            }
            Origin::Subquery(query) if matches!(query.body, QueryBody::Values(_)) => {
                let rows = self.render_query(query, Naming::Positional);
                match query.has_expression(Expression::is_volatile) {
                    true => keep_unused_columns(&format!(
                        "SELECT * FROM {} LIMIT -1 OFFSET 0",
                        materialize_query(&rows)
                    )),
                    false => format!("({rows})"),
                }
            }
            Origin::Subquery(query) => {
                let sql = self.render_table_query(query, Naming::Positional);
                match query.has_expression(Expression::is_volatile) {
                    true if matches!(&query.body, QueryBody::Select(it) if it.from.is_none()) => {
                        materialize_query(&sql)
                    }
                    true => keep_unused_columns(&sql),
                    false => format!("({sql})"),
                }
            }
            Origin::Elements(arrays) => self.render_elements(arrays),
            Origin::Rows(arguments) => {
                let count_arguments = |call: &Expression| match call.kind {
                    ExpressionKind::Call(_) => call.operands.len() + MAX_ADDED_ARGUMENT_COUNT,
                    _ => call.operands.len(),
                };
                let table = choose_row_source(
                    self.sources[source].relation.columns.len(),
                    arguments.iter().map(count_arguments).sum(),
                );
                let call = format!("{table}({})", self.render_list(arguments));
                let is_correlated = arguments.iter().any(|it| {
                    it.contains(|part| {
                        matches!(
                            part.kind,
                            ExpressionKind::Column(_) | ExpressionKind::Subquery(_)
                        )
                    })
                });

                match !is_correlated
                    && self.sources[source].relation.name != SELECT_LIST_SOURCE
                    && (iter_routine_ids(&call).next().is_some()
                        || arguments
                            .iter()
                            .any(|it| it.contains(Expression::is_volatile)))
                {
                    true => materialize_query(&format!("SELECT * FROM {call}")),
                    false => call,
                }
            }
            Origin::Series(arguments, addition) => self.render_series(arguments, addition),
        };
        if let Some(qualifier) = &self.sources[source].qualifier {
            append_clause(&mut sql, "AS", &quote_name(qualifier));
        }
        if let Origin::Relation { index_hint, .. } = origin {
            append_index_hint(&mut sql, self.find_usable_hint(source, index_hint.as_ref()));
        }
        self.charge_text(sql)
    }

    /// Only the argument of a table-valued function can read the tables before it, so the rows pass
    /// through a JSON array of arrays.
    fn render_lateral_query(&self, query: &Query) -> String {
        format!(
            "json_each((SELECT '[' || group_concat(pg_array({})) || ']' FROM ({})))",
            join_list(0..query.columns.len(), format_derived_name),
            self.render_table_query(query, Naming::Positional)
        )
    }

    pub(super) fn render_lateral_column(
        &self,
        ColumnReference { source, index }: ColumnReference,
    ) -> String {
        let source = &self.sources[source];
        let qualifier = quote_name(source.qualifier.as_deref().unwrap_or_default());
        let code = source.relation.columns[index].data_type.get_code();
        format!("pg_array_element({qualifier}.value, {index}, {code})")
    }

    /// Groups the elements by their position, because a join of `json_each` takes quadratic time.
    fn render_elements(&self, arrays: &[Expression]) -> String {
        let names = Vec::from_iter((0..arrays.len()).map(format_derived_name));
        let render_term = |(array, own_name): (&Expression, &String)| {
            let element = match array.data_type.get_element_type() {
                Some(Type::Bytea) => "unhex(value)",
                _ => "value",
            };
            let fields = join_list(&names, |name| {
                format!(
                    "{} AS {name}",
                    if name == own_name { element } else { "NULL" }
                )
            });
            format!(
                "SELECT key, {fields} FROM json_each({})",
                self.render_expression(array)
            )
        };
        format!(
            "(SELECT {}, key + 1 AS {} FROM ({}) GROUP BY key)",
            join_list(&names, |name| format!("max({name}) AS {name}")),
            format_derived_name(arrays.len()),
            Vec::from_iter(arrays.iter().zip(&names).map(render_term)).join(" UNION ALL ")
        )
    }

    /// Both columns hold the value: the second is SQLite's name for it.
    fn render_series(&self, arguments: &[Expression], addition: &Routine) -> String {
        let (data_type, step_type) = (addition.result_type, addition.argument_types[1]);
        let (zero, next) = match data_type.is_integer() {
            // A sum beyond the type's range is beyond `stop` too, and must not fail.
            true => ("0", "(value + step)".to_owned()),
            false if step_type == Type::Interval => {
                ("'00:00:00'", addition.render(&["value", "step"]))
            }
            false => ("'0'", addition.render(&["value", "step"])),
        };
        let stop = data_type.collate("stop".to_owned());
        let step = step_type.collate("step".to_owned());
        let error = self.render_expression(&Expression::from_error(
            SqlState::INVALID_PARAMETER_VALUE,
            "step size cannot equal zero",
        ));
        let [has_first, has_next] = ["value", &next].map(|value| {
            format!(
                "CASE WHEN {step} > {zero} THEN {stop} >= {value} \
                 WHEN {step} < {zero} THEN {stop} <= {value} \
                 WHEN value + stop + step IS NOT NULL THEN {error} END"
            )
        });
        format!(
            "(WITH tenure_bounds(value, stop, step) AS MATERIALIZED (SELECT {}), \
             tenure_series AS (SELECT * FROM tenure_bounds WHERE {has_first} \
             UNION ALL SELECT {next}, stop, step FROM tenure_series WHERE {has_next}) \
             SELECT value AS column1, value AS column2 FROM tenure_series)",
            self.render_list(arguments)
        )
    }
}

/// Returns whether SQLite may take `value` for other than a constant.
fn is_computed_per_row(value: &Expression) -> bool {
    use ExpressionKind::*;
    value.get_volatility() != Volatility::Immutable
        || value.contains(|part| !matches!(part.kind, Constant(_) | Parameter(_) | Call(_)))
}

pub(super) fn append_index_hint(sql: &mut String, hint: Option<&IndexHint>) {
    match hint {
        Some(IndexHint::IndexedBy(name)) => append_clause(sql, "INDEXED BY", &quote_name(name)),
        Some(IndexHint::NotIndexed) => sql.push_str(" NOT INDEXED"),
        None => {}
    }
}

/// SQLite omits the unused columns of a subquery, and so their side effects, but not those of a common table.
fn keep_unused_columns(query_sql: &str) -> String {
    format!("(WITH tenure_volatile AS ({query_sql}) SELECT * FROM tenure_volatile)")
}

/// SQLite would otherwise run `query_sql` again for each row of the other tables of a join.
fn materialize_query(query_sql: &str) -> String {
    format!("(WITH tenure_volatile AS MATERIALIZED ({query_sql}) SELECT * FROM tenure_volatile)")
}
