//! Queries: joins, subqueries, grouping, windows, set operations and ordering.

use rand::RngExt;

use super::expressions::{Context, canonicalize};
use super::values::{Type, find_type};
use super::{Column, Generator, Relation};
use crate::statement::Expectation;

const DIRECTIONS: [&str; 6] = ["", "", " ASC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
const FRAMES: [&str; 6] = [
    "",
    " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    " ROWS 2 PRECEDING",
    " ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    " RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    " GROUPS BETWEEN 2 PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW",
];

/// Returns the columns of a query from [`Generator::create_select`].
pub(super) fn list_output_columns(types: &[Type]) -> Vec<Column> {
    let create_column =
        |(index, data_type): (usize, &Type)| Column::new(format!("o{index}"), data_type);
    types.iter().enumerate().map(create_column).collect()
}

impl Generator {
    /// Returns a query whose expressions can fail.
    pub(super) fn create_fallible_query(&mut self) -> String {
        let table = self.choose_table();
        let columns = table.qualify_columns(&table.name);
        let (from, columns) = match self.random.random_range(0..3) {
            0 => (String::new(), &[][..]),
            1 => (format!(" FROM {}", table.name), &columns[..]),
            _ => (
                format!(" FROM {0} WHERE id = (SELECT min(id) FROM {0})", table.name),
                &columns[..],
            ),
        };
        let depth = self.random.random_range(0..2);
        self.facts.is_single_row = from.is_empty() || from.contains(" WHERE ");
        self.facts.is_single_call = depth == 0;
        format!(
            "SELECT {}{from}",
            self.create_call("fallible", Context::fallible(columns, depth))
                .0
        )
    }

    pub(super) fn create_top_level_query(&mut self) -> String {
        let types = self.create_list(3, Self::choose_type);
        match self.random.random_range(0..16) {
            0..4 => self.create_projection(),
            4..6 => self.create_select(&types, &[], 2) + &self.create_ordering(types.len(), &[]),
            6..8 => self.create_table_scan(),
            8..11 => self.create_grouped_query(),
            11..13 => self.create_window_query(),
            13 => self.create_set_operation(&types) + &self.create_ordering(types.len(), &[]),
            14 => self.create_query_with_cte(&types),
            _ => self.create_star_query(),
        }
    }

    /// Returns a query with canonical values of `types`, which may refer to `outer_columns`.
    pub(super) fn create_select(
        &mut self,
        types: &[Type],
        outer_columns: &[Column],
        depth: u32,
    ) -> String {
        let (from, columns) = self.create_from(depth);
        let filter = self.create_filter(&[&columns, outer_columns].concat(), depth);
        let outputs = list_output_columns(types).into_iter().map(
            |Column {
                 name, data_type, ..
             }| {
                let expression = self.create_expression(data_type, Context::total(&columns, depth));
                format!("{} AS {name}", canonicalize(&expression, data_type))
            },
        );
        let outputs = Vec::from_iter(outputs).join(", ");
        format!(
            "SELECT {}{outputs} FROM {from}{filter}",
            self.choose(&["", "", "", "DISTINCT "])
        )
    }

    pub(super) fn create_filter(&mut self, columns: &[Column], depth: u32) -> String {
        match self.draw_percent(55) {
            true => format!(
                " WHERE {}",
                self.create_condition(Self::get_condition_context(columns, depth))
            ),
            false => String::new(),
        }
    }

    /// At depth 0 there is no subquery, which ends the recursion.
    fn get_condition_context(columns: &[Column], depth: u32) -> Context<'_> {
        match depth.checked_sub(1) {
            Some(depth) => Context::total(columns, depth),
            None => Context::immutable(columns, 0),
        }
    }

    /// The expressions have no aliases, so their default names are compared.
    pub(super) fn create_output_list(&mut self, context: Context<'_>) -> String {
        let outputs = self.create_list(4, |generator| {
            let data_type = generator.choose_type_in(context.columns);
            generator.create_expression(data_type, context)
        });
        outputs.join(", ")
    }

    fn create_projection(&mut self) -> String {
        let (from, columns) = self.create_from(1);
        let depth = self.random.random_range(1..4);
        let outputs = match self.draw_percent(30) {
            true => self.create_condition(Context::total(&columns, depth - 1)),
            false => self.create_output_list(Context::total(&columns, depth)),
        };
        format!(
            "SELECT {outputs} FROM {from}{}",
            self.create_filter(&columns, 2)
        )
    }

    /// Returns the kind of query that an index answers.
    pub(super) fn create_table_scan(&mut self) -> String {
        let table = self.choose_table();
        let filter = self.create_filter(&table.qualify_columns(&table.name), 1);
        format!(
            "SELECT * FROM {}{filter}{}",
            table.name,
            self.create_ordering(1, &table.columns)
        )
    }

    /// Adds a table with many ties and NULLs, an index on several columns, and queries in its order.
    pub(super) fn add_ordered_scans(&mut self) {
        let (source, name) = (self.choose_table(), self.create_name("s"));
        let mut columns = vec![Column::new("id", find_type("int8"))];
        let (mut values, mut keys) = (Vec::new(), Vec::new());
        for alias in ["a", "b", "c"] {
            let column = self.choose(&source.columns);
            values.push(format!(
                "CASE WHEN {alias}.id % 4 > 0 THEN {alias}.{} END AS {alias}",
                column.name
            ));
            keys.push(format!("{alias}{}", self.choose(&["", "", " DESC"])));
            columns.push(Column::new(alias, column.data_type));
        }
        self.add_command(format!(
            "CREATE TABLE {name} AS WITH w AS (SELECT * FROM {} ORDER BY id LIMIT 4) \
             SELECT row_number() OVER (ORDER BY c.id, a.id, b.id) AS id, {} FROM w a, w b, w c",
            source.name,
            values.join(", ")
        ));
        self.add_command(format!("CREATE INDEX ON {name} ({})", keys.join(", ")));
        let columns = Relation {
            name: name.clone(),
            columns,
        }
        .qualify_columns(&name);
        for _ in 0..4 {
            self.add_statement(Expectation::SameOrRefused, |generator| {
                let (filter, first_key) = match generator.random.random_range(0..6) {
                    0 => (" WHERE a IS NULL".to_owned(), 2),
                    1 => (
                        format!(
                            " WHERE a = {}",
                            generator.create_expression(
                                columns[1].data_type,
                                Context::immutable(&[], 0)
                            )
                        ),
                        2,
                    ),
                    _ => (generator.create_filter(&columns, 0), 1),
                };
                let keys = (columns[first_key..].iter().chain(&columns[..1]))
                    .map(|column| format!("{}{}", column.name, generator.choose(&DIRECTIONS)));
                let keys = Vec::from_iter(keys).join(", ");
                let [limit, offset] = [25, 20].map(|bound| {
                    let count = generator.random.random_range(0..bound).to_string();
                    let count = generator.draw_percent(90).then_some(count);
                    generator.render_untyped(find_type("int8"), count)
                });
                format!(
                    "SELECT * FROM {name}{filter} ORDER BY {keys} LIMIT {limit} OFFSET {offset}"
                )
            });
        }
    }

    fn create_star_query(&mut self) -> String {
        let (left, right) = (self.choose_table().name, self.choose_table().name);
        let join = self.choose(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
        match self.random.random_range(0..5) {
            0 => format!("TABLE public.{left}"),
            1 => format!("SELECT b.*, id FROM {left} a {join} {right} b USING (id)"),
            2 => format!(
                "SELECT * FROM {left} a NATURAL {join} (SELECT 1 AS one, id FROM {right}) b"
            ),
            3 => format!("SELECT * FROM {left} WHERE id < 9 FOR UPDATE"),
            _ => format!("SELECT * FROM {}", self.create_from(1).0),
        }
    }

    fn create_from(&mut self, depth: u32) -> (String, Vec<Column>) {
        let (mut sql, mut columns) = self.create_from_item(depth);
        for _ in 0..self.choose(&[0, 0, 0, 1, 1, 2]).min(depth) {
            let (item, item_columns) = self.create_from_item(depth - 1);
            let right = self.choose(&item_columns);
            let is_same_type = |column: &&Column| column.data_type.name == right.data_type.name;
            let left = columns.iter().rfind(is_same_type).cloned();
            columns.extend(item_columns);
            sql += &match left {
                Some(left) if self.draw_percent(15) => {
                    let join = self.choose(&["JOIN", "LEFT JOIN"]);
                    let alias = right.name.split('.').next().unwrap();
                    format!(
                        " {join} LATERAL (SELECT * FROM {item} WHERE {} = {}) {alias} ON true",
                        left.name, right.name
                    )
                }
                // PostgreSQL needs an equality for a full join.
                Some(left) if self.draw_percent(80) => {
                    let join = self.choose(&[
                        "JOIN",
                        "INNER JOIN",
                        "LEFT JOIN",
                        "RIGHT JOIN",
                        "FULL OUTER JOIN",
                    ]);
                    format!(" {join} {item} ON {} = {}", left.name, right.name)
                }
                _ if self.draw_percent(15) => format!(" CROSS JOIN {item}"),
                _ => {
                    let join = self.choose(&["JOIN", "LEFT JOIN", "RIGHT JOIN"]);
                    format!(
                        " {join} {item} ON {}",
                        self.create_condition(Context::immutable(&columns, 0))
                    )
                }
            };
        }
        (sql, columns)
    }

    fn create_from_item(&mut self, depth: u32) -> (String, Vec<Column>) {
        let alias = self.create_name("r");
        let mut types = self.create_list(3, Self::choose_type);
        let source = match self.random.random_range(0..20) {
            0..2 if depth > 0 => format!("({})", self.create_select(&types, &[], depth - 1)),
            2 if depth > 0 => format!(
                "({}{})",
                self.create_select(&types, &[], 0),
                self.create_ordering(types.len(), &[])
            ),
            3 if depth > 0 => format!("({})", self.create_set_operation(&types)),
            4 => {
                let rows = self.create_list(3, |generator| {
                    let values = types.iter().map(|data_type| {
                        generator.create_expression(data_type, Context::immutable(&[], 0))
                    });
                    format!("({})", Vec::from_iter(values).join(", "))
                });
                format!("(VALUES {})", rows.join(", "))
            }
            5 => {
                let (type_name, arguments) = self.choose(&[
                    ("int4", "1, 4"),
                    ("int4", "9, 0, -3"),
                    ("int8", "1, 3::int8"),
                    ("numeric", "0, 1, 0.25"),
                ]);
                types = vec![find_type(type_name)];
                format!("generate_series({arguments})")
            }
            _ => {
                let relation = self.choose(&[&self.tables[..], &self.views].concat());
                return (
                    format!("{} {alias}", relation.name),
                    relation.qualify_columns(&alias),
                );
            }
        };
        let relation = Relation {
            name: alias.clone(),
            columns: list_output_columns(&types),
        };
        let names = Vec::from_iter(relation.columns.iter().map(|column| &*column.name)).join(", ");
        (
            format!("{source} AS {alias}({names})"),
            relation.qualify_columns(&alias),
        )
    }

    /// Sorts by some expressions of `columns`, and then by the first `output_count` outputs.
    fn create_ordering(&mut self, output_count: usize, columns: &[Column]) -> String {
        let mut keys = Vec::new();
        if !columns.is_empty() {
            keys = self.create_list(2, |generator| generator.create_key(columns).name);
        }
        keys.extend((1..=output_count).map(|position| position.to_string()));
        keys.iter_mut()
            .for_each(|key| *key += self.choose(&DIRECTIONS));
        let count = Some(self.random.random_range(0..8).to_string());
        let limit = match self.random.random_range(0..8) {
            0..2 => format!(" LIMIT {}", self.render_untyped(find_type("int8"), count)),
            2 => format!(
                " LIMIT 3 OFFSET {}",
                self.render_untyped(find_type("int4"), count)
            ),
            3 => self
                .choose(&[
                    " OFFSET 1",
                    " FETCH FIRST 2 ROWS ONLY",
                    " LIMIT ALL",
                    " OFFSET 2 LIMIT 1",
                ])
                .to_owned(),
            _ => String::new(),
        };
        format!(" ORDER BY {}{limit}", keys.join(", "))
    }

    /// Returns a column or an expression of one. It has no parameter, so that it can be repeated.
    fn create_key(&mut self, columns: &[Column]) -> Column {
        let mut key = self.choose(columns);
        if self.draw_percent(30) {
            let parameters = self.parameters.take();
            let expression = self.create_expression(key.data_type, Context::immutable(columns, 1));
            (key.name, self.parameters) =
                (format!("coalesce({expression}, {})", key.name), parameters);
        }
        key
    }

    fn create_aggregate(&mut self, columns: &[Column]) -> Column {
        let (mut sql, data_type) = self.create_call("aggregate", Context::immutable(columns, 1));
        if self.draw_percent(15) {
            sql += &format!(
                " FILTER (WHERE {})",
                self.create_condition(Context::immutable(columns, 0))
            );
        }
        Column::new(format!("({sql})"), data_type)
    }

    fn create_grouped_query(&mut self) -> String {
        let (from, columns) = self.create_from(1);
        let mut keys = self.create_list(2, |generator| generator.create_key(&columns));
        keys.truncate(self.random.random_range(0..4));
        let aggregates = self.create_list(3, |generator| generator.create_aggregate(&columns));
        let canonical_keys = keys
            .iter()
            .map(|key| Column::new(canonicalize(&key.name, key.data_type), key.data_type));
        let groups = Vec::from_iter(canonical_keys.chain(aggregates));
        let mut outputs = Vec::from_iter(groups.iter().map(|column| column.name.clone()));
        match self.random.random_range(0..6) {
            0 => outputs.push(self.create_output_list(Context::immutable(&groups, 1))),
            1 => {
                let (value, key, direction) = (
                    self.choose(&columns).name,
                    self.choose(&columns).name,
                    self.choose(&DIRECTIONS),
                );
                outputs.push(format!(
                    "string_agg({value}::text, ',' ORDER BY {key}{direction}, {value}::text)"
                ));
            }
            _ => {}
        }
        let mut sql = format!(
            "SELECT {} FROM {from}{}",
            outputs.join(", "),
            self.create_filter(&columns, 1)
        );
        if !keys.is_empty() {
            sql += &format!(
                " GROUP BY {}",
                Vec::from_iter(keys.into_iter().map(|key| key.name)).join(", ")
            );
        }
        if self.draw_percent(25) {
            sql += &format!(
                " HAVING {}",
                self.create_condition(Context::immutable(&groups, 0))
            );
        }
        sql
    }

    fn create_window_query(&mut self) -> String {
        let Relation { name, columns } = self.choose_table();
        let calls = self.create_list(2, |generator| {
            let partition = match generator.draw_percent(40) {
                true => format!("PARTITION BY {} ", generator.create_key(&columns).name),
                false => String::new(),
            };
            let window = format!(
                "{partition}ORDER BY {}{}",
                generator.create_key(&columns).name,
                generator.choose(&DIRECTIONS)
            );
            if generator.draw_percent(25) {
                return format!(
                    "{} OVER ({window})",
                    generator.choose(&["rank()", "dense_rank()", "count(*)", "sum(id)"])
                );
            }
            if generator.draw_percent(10) {
                return format!("sum(id) OVER ({partition}ORDER BY id % 7 DESC RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING)");
            }
            let (call, _) = generator.create_call("window", Context::immutable(&columns, 1));
            format!("{call} OVER ({window}, id{})", generator.choose(&FRAMES))
        });
        format!(
            "SELECT id, {} FROM {name}{}",
            calls.join(", "),
            self.create_filter(&columns, 0)
        )
    }

    fn create_set_operation(&mut self, types: &[Type]) -> String {
        let operands = self.create_list(2, |generator| {
            let operator = generator.choose(&["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]);
            // An integer operand is converted to the other's type.
            let narrow_type = |data_type: &Type| match data_type.name {
                "int8" | "float8" if generator.draw_percent(30) => find_type("int4"),
                _ => data_type,
            };
            let types = Vec::from_iter(types.iter().map(narrow_type));
            let select = generator.create_select(&types, &[], 0);
            match generator.draw_percent(20) {
                true => format!(
                    " {operator} ({select}{})",
                    generator.create_ordering(types.len(), &[])
                ),
                false => format!(" {operator} {select}"),
            }
        });
        self.create_select(types, &[], 0) + &operands.concat()
    }

    fn create_query_with_cte(&mut self, types: &[Type]) -> String {
        let name = self.create_name("w");
        let (definition, columns) = match self.draw_percent(25) {
            true => {
                let start = self.create_expression(types[0], Context::immutable(&[], 0));
                let body = format!(
                    "SELECT 1, {start} UNION ALL SELECT o0 + 1, o1 FROM {name} WHERE o0 < 4"
                );
                (
                    format!("RECURSIVE {name}(o0, o1) AS ({body})"),
                    list_output_columns(&[find_type("int4"), types[0]]),
                )
            }
            false => {
                let hint = self.choose(&["", "", "MATERIALIZED ", "NOT MATERIALIZED "]);
                (
                    format!("{name} AS {hint}({})", self.create_select(types, &[], 1)),
                    list_output_columns(types),
                )
            }
        };
        self.views.push(Relation {
            name: name.clone(),
            columns: columns.clone(),
        });
        let columns = self.views.last().unwrap().qualify_columns(&name);
        let (outputs, filter) = (
            self.create_output_list(Context::total(&columns, 2)),
            self.create_filter(&columns, 2),
        );
        self.views.pop();
        format!("WITH {definition} SELECT {outputs} FROM {name}{filter}")
    }
}
