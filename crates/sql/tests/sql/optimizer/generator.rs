//! Seeded tables with skew and NULLs, and statements whose results depend on no plan.
//!
//! Every table and subquery has the columns of [`COLUMNS`], so any expression fits any of them.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const COLUMNS: [&str; 8] = ["id", "a", "b", "n", "s", "c", "d", "f"];
const TABLE_COUNT: usize = 4;
#[rustfmt::skip]
const INDEXES: [&str; 12] = ["a", "b", "n", "s", "c", "d", "f", "a, b", "b, d", "a, d DESC", "lower(s)", "s, a"];
const FUNCTIONS: &str = "
    CREATE FUNCTION is_same(x int, y int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT x = y';
    CREATE FUNCTION or_zero(x int) RETURNS int LANGUAGE sql AS 'SELECT coalesce($1, 0)';
    CREATE FUNCTION strict_first(x int, y int) RETURNS int LANGUAGE sql STRICT STABLE RETURN coalesce(x, 0);
    CREATE FUNCTION fold(x text) RETURNS varchar LANGUAGE sql STRICT AS 'SELECT lower(coalesce(x, ''?''))'";

const VIEW: &str =
    "CREATE VIEW totals AS SELECT min(id) AS id, a, count(*)::int AS b, sum(n) AS n, max(s) AS s,
    max(c) AS c, min(d) AS d, sum(f) AS f FROM t3 GROUP BY a";

pub struct Statement {
    pub sql: String,
    /// Its order decides the position of each row.
    pub is_ordered: bool,
}

pub struct Generator {
    random: StdRng,
    alias_count: usize,
    common_tables: Vec<String>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            alias_count: 0,
            common_tables: Vec::new(),
        }
    }

    fn choose<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())].clone()
    }

    fn roll(&mut self, percent: u32) -> bool {
        self.random.random_range(0..100) < percent
    }

    fn create_skewed(&mut self, count: u32) -> u32 {
        (f64::from(count) * self.random.random::<f64>().powi(3)) as u32
    }

    /// Equal values of some types have several stored forms.
    fn create_value(&mut self, column: &str) -> String {
        let number = self.create_skewed(if column == "id" { 120 } else { 24 });
        match column {
            "n" => format!("{}.{}", number / 2, self.choose(&["0", "00", "5", "50"])),
            "s" => format!("'{}{number}'", self.choose(&["k", "K", ""])),
            "c" => format!("'{}'", self.choose(&["x", "x ", "xy", "xyz", " x"])),
            "d" => format!(
                "'2024-01-{:02} {:02}:00:00'",
                1 + number,
                self.choose(&[0, 0, 9])
            ),
            "f" => format!("{}", f64::from(number) / 2.0 - 2.0),
            _ => number.to_string(),
        }
    }

    pub fn create_schema(&mut self) -> String {
        let mut script = vec![FUNCTIONS.to_owned()];
        for table in 0..TABLE_COUNT {
            let key = self.choose(&["int PRIMARY KEY", "int PRIMARY KEY", "int NOT NULL UNIQUE"]);
            script.push(format!(
                "CREATE TABLE t{table} (id {key}, a int, b int NOT NULL, n numeric, s text, c char(3), d timestamp, f float8)"
            ));
            let row_counts: [&[u32]; TABLE_COUNT] = [&[0, 1, 6], &[25], &[60], &[140, 200]];
            let rows = Vec::from_iter((0..self.choose(row_counts[table])).map(|id| {
                let values =
                    COLUMNS[1..]
                        .iter()
                        .map(|column| match *column != "b" && self.roll(15) {
                            true => "NULL".to_owned(),
                            false => self.create_value(column),
                        });
                format!("({id}, {})", Vec::from_iter(values).join(", "))
            }));
            if !rows.is_empty() {
                script.push(format!("INSERT INTO t{table} VALUES {}", rows.join(", ")));
            }
            let percent = self.choose(&[0, 30, 70]);
            for keys in INDEXES {
                script.extend(
                    self.roll(percent)
                        .then(|| format!("CREATE INDEX ON t{table} ({keys})")),
                );
            }
        }
        script.push(VIEW.to_owned());
        script.extend(self.roll(70).then(|| "ANALYZE".to_owned()));
        script.join(";\n")
    }

    fn create_alias(&mut self) -> String {
        self.alias_count += 1;
        format!("r{}", self.alias_count)
    }

    fn choose_table(&mut self) -> String {
        format!("t{}", self.choose(&[0, 1, 1, 2, 2, 3, 3]))
    }

    fn choose_key(&mut self) -> &'static str {
        self.choose(&["id", "id", "a", "a", "a", "b", "b", "n", "s", "c", "d", "f"])
    }

    /// Returns comparable expressions on two relations.
    fn create_key_pair(&mut self, left: &str, right: &str) -> [String; 2] {
        let integers = ["@.id", "@.id", "@.a", "@.a", "@.b"];
        let forms: &[&str] = match self.random.random_range(0..14) {
            0 => &[
                "@.s",
                "lower(@.s)",
                "upper(@.s)",
                "@.a::text",
                "fold(@.s)",
                "@.s || ''",
            ],
            1 => &["@.d", "date_trunc('day', @.d)", "@.d::date"],
            2 => &["@.n", "@.n", "@.a", "round(@.n)"],
            3 => &["@.c", "@.c", "@.c::text"],
            4 => &["@.f", "@.a", "-@.f"],
            5 | 6 => &[
                "@.a + 1",
                "@.b % 5",
                "coalesce(@.a, 1)",
                "or_zero(@.a)",
                "@.id",
                "length(@.s)",
            ],
            _ => &integers,
        };
        [left, right].map(|alias| self.choose(forms).replace('@', alias))
    }

    fn create_equality(&mut self, left: &str, right: &str) -> String {
        let mut operands = self.create_key_pair(left, right);
        operands.rotate_left(self.roll(50).into());
        operands.join(" = ")
    }

    fn create_restriction(&mut self, alias: &str) -> String {
        let column = self.choose_key();
        let [first, second] = [(); 2].map(|()| self.create_value(column));
        match self.random.random_range(0..14) {
            0 => format!("{alias}.{column} IS NULL"),
            1 => format!("{alias}.{column} IS NOT NULL"),
            2 | 3 => format!("{alias}.{column} IN ({first}, {second})"),
            4 => format!("{alias}.s LIKE 'k1%'"),
            5 => format!("is_same({alias}.a, {})", self.create_value("a")),
            6 => format!("strict_first({alias}.b, {alias}.a) < 4"),
            8 if self.roll(40) => format!(
                "{alias}.d::timestamptz > timestamptz '2024-01-05 00:00+00' - interval '2 days'"
            ),
            7 => format!("coalesce({alias}.a, 0) < 3"),
            _ => format!(
                "{alias}.{column} {} {first}",
                self.choose(&["=", "=", "<", ">=", ">", "<>"])
            ),
        }
    }

    fn create_disjunction(&mut self, aliases: &[String]) -> String {
        let [left, right] = [&aliases[0], &aliases[aliases.len() - 1]];
        let common = self.create_equality(left, right);
        let branches = Vec::from_iter((0..self.random.random_range(2..4)).map(|_| {
            let mut terms = Vec::from_iter(self.roll(90).then(|| common.clone()));
            for alias in [left, right, left] {
                if terms.is_empty() || self.roll(60) {
                    let position = self.random.random_range(0..=terms.len());
                    terms.insert(position, self.create_restriction(alias));
                }
            }
            terms.join(" AND ")
        }));
        format!("({})", branches.join(" OR "))
    }

    fn create_subquery_test(&mut self, outer_aliases: &[String], depth: usize) -> String {
        let table_count = self.choose(&[1, 1, 1, 2]);
        let relation_depth = self.choose(&[0, 0, 1]);
        let (from, aliases) = self.create_from(table_count, relation_depth);
        let (outer, inner) = (self.choose(outer_aliases), self.choose(&aliases));
        let mut terms = self.create_conditions(&aliases, depth - 1);
        let negation = self.choose(&["", "", "NOT "]);
        let pairs = Vec::from_iter(
            (0..self.choose(&[1, 1, 1, 2])).map(|_| self.create_key_pair(&outer, &inner)),
        );
        match self.random.random_range(0..12) {
            0 => terms.push(format!("{inner}.b <> {outer}.b")),
            1 => terms.push(self.create_restriction(&outer)),
            4 => terms.push(format!("{inner}.b * 2 > 3")),
            5 => terms.extend(pairs.iter().map(|it| format!("{} IS NOT NULL", it[1]))),
            2 | 3 => terms.push(self.create_equality(&outer, &inner)),
            _ => {}
        }
        if self.roll(15) {
            let (query, key) = self.create_subquery(1);
            let column = if key == "id" { "a" } else { key };
            let rows = self.choose(&[
                format!("SELECT {inner}.{key} FROM {from} GROUP BY 1 HAVING count(*) > 1"),
                format!("SELECT {key} FROM ({query}) s"),
            ]);
            return format!("{outer}.{column} {negation}IN ({rows})");
        } else if self.roll(50) {
            let [fields, outputs] =
                [0, 1].map(|side| Vec::from_iter(pairs.iter().map(|it| &*it[side])).join(", "));
            let distinct = self.choose(&["", "", "DISTINCT "]);
            return format!(
                "({fields}) {negation}IN (SELECT {distinct}{outputs} FROM {from}{})",
                render_filter(&terms)
            );
        }
        terms.extend(pairs.iter().map(|it| it.join(" = ")));
        let limit = self.choose(&["", "", "", "", " LIMIT 1", " LIMIT 0", " OFFSET 1"]);
        format!(
            "{negation}EXISTS (SELECT 1 FROM {from}{}{limit})",
            render_filter(&terms)
        )
    }

    fn create_conditions(&mut self, aliases: &[String], depth: usize) -> Vec<String> {
        let count = self.choose(&[0, 1, 1, 1, 2]);
        Vec::from_iter((0..count).map(|_| {
            let alias = self.choose(aliases);
            match self.random.random_range(0..10) {
                0..3 if depth > 0 => self.create_subquery_test(aliases, depth),
                3 if depth > 0 => {
                    format!(
                        "({} OR {})",
                        self.create_restriction(&alias),
                        self.create_subquery_test(aliases, depth)
                    )
                }
                4 => self.create_disjunction(aliases),
                _ => self.create_restriction(&alias),
            }
        }))
    }

    /// Returns a query with the usual columns, and the one by which it combines rows.
    fn create_subquery(&mut self, depth: usize) -> (String, &'static str) {
        let table_count = self.choose(&[1, 1, 1, 2]);
        let (from, aliases) = self.create_from(table_count, depth - 1);
        let (alias, key) = (&aliases[0], self.choose_key());
        let source = format!(
            "FROM {from}{}",
            render_filter(&self.create_conditions(&aliases, depth - 1))
        );
        let mut keys = vec![key];
        keys.extend(
            self.roll(25)
                .then(|| self.choose_key())
                .filter(|it| *it != key),
        );
        let key_list = Vec::from_iter(keys.iter().map(|it| format!("{alias}.{it}"))).join(", ");
        let render_list = |render: &dyn Fn(&str, String) -> String| {
            let items = COLUMNS.map(|it| match keys.contains(&it) {
                true => format!("{alias}.{it}"),
                false => format!("{} AS {it}", render(it, format!("{alias}.{it}"))),
            });
            items.join(", ")
        };
        let plain_list = render_list(&|_, value| value);
        let total_order =
            self.create_order(&Vec::from_iter(COLUMNS.map(|it| format!("{alias}.{it}"))));
        let query = match self.random.random_range(0..16) {
            10 | 11 => format!("SELECT {plain_list} {source}"),
            12.. => {
                let list = render_list(&|column, value| match column {
                    "a" | "b" => format!("coalesce({value}, 1)"),
                    _ => value,
                });
                let (list, other) = (self.choose(&[list, plain_list]), self.create_alias());
                let [left, right] = [self.choose_table(), self.choose_table()];
                format!(
                    "SELECT {list} FROM {left} {alias} JOIN {right} {other} ON {other}.id = {alias}.a"
                )
            }
            0 | 1 => {
                let order = self.create_order(&Vec::from_iter(
                    keys.iter().map(|it| format!("{alias}.{it}")),
                ));
                let limit = self.choose(&["", "", " LIMIT 7"]);
                format!(
                    "SELECT DISTINCT ON ({key_list}) {plain_list} {source} ORDER BY {order}, {total_order}{limit}"
                )
            }
            2 => {
                let partition = self.choose(&[&*key_list, &key_list, "1 + 1"]);
                let list = render_list(&|column, value| match column {
                    "a" | "b" => format!("(count({value}) OVER (PARTITION BY {partition}))::int"),
                    _ => value,
                });
                format!("SELECT {list} {source}")
            }
            3 => format!("SELECT DISTINCT {plain_list} {source}"),
            4 => format!(
                "SELECT {plain_list} {source} {} TABLE t1",
                self.choose(&["UNION", "UNION ALL", "EXCEPT"])
            ),
            5 => format!(
                "SELECT {plain_list} {source}{}",
                self.choose(&["", &format!(" ORDER BY {total_order} LIMIT 20")])
            ),
            _ => {
                let count = self.choose(&[
                    "count(*)",
                    "count(DISTINCT @)",
                    "count(*) FILTER (WHERE @ > 1)",
                    "sum(@)",
                ]);
                let list = render_list(&|column, value| match column {
                    "a" | "b" => format!("({})::int", count.replace('@', &value)),
                    "n" | "f" => format!("sum({value})"),
                    "id" | "d" => format!("min({value})"),
                    _ => format!("max({value})"),
                });
                let having = self.choose(&["", "", "", " HAVING count(*) > 1"]);
                format!("SELECT {list} {source} GROUP BY {key_list}{having}")
            }
        };
        (query, key)
    }

    /// Returns a table or a subquery, and the key of the latter.
    fn create_relation(
        &mut self,
        depth: usize,
        subquery_percent: u32,
    ) -> (String, Option<&'static str>) {
        if depth > 0 && self.roll(subquery_percent / 6) {
            return ("totals".to_owned(), Some("a"));
        } else if depth == 0 || !self.roll(subquery_percent) {
            return (self.choose_table(), None);
        }
        let (query, key) = self.create_subquery(depth);
        if self.roll(75) {
            return (format!("({query})"), Some(key));
        }
        let name = self.create_alias();
        self.common_tables.push(format!("{name} AS ({query})"));
        (name, Some(key))
    }

    fn create_from(&mut self, count: usize, depth: usize) -> (String, Vec<String>) {
        let mut aliases = vec![self.create_alias()];
        let mut from = format!("{} {}", self.create_relation(depth, 15).0, aliases[0]);
        for _ in 1..count {
            let ((relation, key), alias, other) = (
                self.create_relation(depth, 50),
                self.create_alias(),
                self.choose(&aliases),
            );
            let kind = self.choose(&["", "", "", "LEFT ", "LEFT ", "LEFT ", "RIGHT ", "FULL "]);
            let mut terms = vec![match key {
                Some(key @ ("id" | "a" | "b")) if self.roll(85) => format!(
                    "{alias}.{key} = {other}.{}",
                    self.choose(&["id", "id", "a"])
                ),
                Some(key) if self.roll(85) => format!("{other}.{key} = {alias}.{key}"),
                // PostgreSQL needs an equality for a full join.
                _ if kind != "FULL " && self.roll(20) => {
                    self.create_disjunction(&[other.clone(), alias.clone()])
                }
                _ => self.create_equality(&other, &alias),
            }];
            let restricted = self.choose(&[&alias, &other]);
            terms.extend(self.roll(25).then(|| self.create_restriction(restricted)));
            terms.extend(self.roll(10).then(|| self.create_equality(&other, &alias)));
            terms.extend(
                (depth > 0 && kind != "FULL " && self.roll(10))
                    .then(|| self.create_subquery_test(&[other.clone(), alias.clone()], 1)),
            );
            let (mut item, mut nested_aliases) =
                (format!("{relation} {alias}"), vec![alias.clone()]);
            while depth > 0 && key.is_none() && aliases.len() < 3 && self.roll(30) {
                let (nested, linked, table) = (
                    self.create_alias(),
                    self.choose(&nested_aliases),
                    self.choose_table(),
                );
                let nested_kind = self.choose(&["", "", "LEFT "]);
                let condition = match self.random.random_range(0..5) {
                    0 => format!("{nested}.id = coalesce({linked}.a, 1)"),
                    1 => format!(
                        "{nested}.id = {linked}.a AND {}",
                        self.create_restriction(&nested)
                    ),
                    _ => format!("{nested}.id = {linked}.{}", self.choose(&["id", "a", "b"])),
                };
                item = format!("({item} {nested_kind}JOIN {table} {nested} ON {condition})");
                terms.extend(self.roll(15).then(|| self.create_restriction(&nested)));
                nested_aliases.push(nested.clone());
                aliases.push(nested);
            }
            from += &format!(" {kind}JOIN {item} ON {}", terms.join(" AND "));
            aliases.push(alias);
        }
        (from, aliases)
    }

    fn create_order(&mut self, keys: &[String]) -> String {
        let directions = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        Vec::from_iter(
            keys.iter()
                .map(|key| format!("{key}{}", self.choose(&directions))),
        )
        .join(", ")
    }

    fn create_outputs(&mut self, aliases: &[String], count: usize) -> Vec<String> {
        Vec::from_iter(
            (0..count).map(|_| format!("{}.{}", self.choose(aliases), self.choose_key())),
        )
    }

    fn create_change(&mut self) -> String {
        let (table, aliases) = (
            self.choose_table(),
            [self.create_alias(), self.create_alias()],
        );
        let [target, other] = &aliases;
        let mut terms = vec![self.create_subquery_test(&aliases[..1], 2)];
        terms.extend(self.roll(40).then(|| self.create_restriction(target)));
        let mut joined = None;
        if self.roll(30) {
            terms.push(self.create_equality(target, other));
            joined = Some(format!("{} {other}", self.choose_table()));
        }
        let (command, keyword) = match self.roll(50) {
            true => (format!("DELETE FROM {table} {target}"), "USING"),
            false => (
                format!("UPDATE {table} {target} SET a = {target}.a + 1, b = {target}.b + 1"),
                "FROM",
            ),
        };
        let joined = joined.map_or(String::new(), |it| format!(" {keyword} {it}"));
        format!(
            "{command}{joined}{} RETURNING {target}.id, {target}.a",
            render_filter(&terms)
        )
    }

    /// A change must be rolled back.
    pub fn create_statement(&mut self) -> Statement {
        self.alias_count = 0;
        let mut statement = self.create_statement_body();
        if !self.common_tables.is_empty() {
            let definitions = std::mem::take(&mut self.common_tables).join(", ");
            statement.sql = format!("WITH {definitions} {}", statement.sql);
        }
        statement
    }

    fn create_statement_body(&mut self) -> Statement {
        if self.roll(8) {
            return Statement {
                sql: self.create_change(),
                is_ordered: false,
            };
        }
        let shape = self.random.random_range(0..12);
        let (table_count, depth) = match shape {
            0 => (1, 0),
            _ => (self.choose(&[1, 1, 2, 2, 2, 3]), self.choose(&[1, 1, 2])),
        };
        let (from, aliases) = self.create_from(table_count, depth);
        let source = format!(
            "FROM {from}{}",
            render_filter(&self.create_conditions(&aliases, depth.max(shape.min(1))))
        );
        let (key_count, values) = (self.choose(&[1, 1, 2]), self.create_outputs(&aliases, 3));
        let mut keys = self.create_outputs(&aliases, key_count);
        keys.dedup();
        let (key_list, value_list, first) = (keys.join(", "), values.join(", "), &aliases[0]);
        let (mut sql, order) = match shape {
            0 => (
                format!(
                    "SELECT min({}), max({}), max({}) {source}",
                    values[0], values[0], keys[0]
                ),
                Vec::new(),
            ),
            1..4 => {
                let last = &aliases[aliases.len() - 1];
                let extra = self.choose(&[
                    "count(*)",
                    "count(*)",
                    "count(*)",
                    "percentile_cont(0.25) WITHIN GROUP (ORDER BY @.f)",
                ]);
                let outputs = format!("{key_list}, {}", extra.replace('@', last));
                let calls = format!(
                    "count(*), sum({last}.n), avg({first}.b), max({}), sum({last}.f) FILTER (WHERE {first}.a > 1)",
                    values[0]
                );
                (
                    format!("SELECT {outputs}, {calls} {source} GROUP BY {key_list}"),
                    keys,
                )
            }
            4 => (format!("SELECT DISTINCT {key_list} {source}"), keys),
            5 | 6 => (
                format!("SELECT DISTINCT ON ({key_list}) {key_list}, {value_list} {source}"),
                [keys, values].concat(),
            ),
            7 => {
                let (table, inner) = (self.choose_table(), self.create_alias());
                let condition = self.create_equality(first, &inner);
                let value =
                    format!("(SELECT sum({inner}.b) FROM {table} {inner} WHERE {condition})");
                let test = self.create_subquery_test(&aliases, 1);
                (
                    format!("SELECT {value_list}, {value}, {test} {source}"),
                    Vec::new(),
                )
            }
            _ => {
                let key = format!("{first}.{}", self.choose(&["id", "id", "a", "d"]));
                (
                    format!("SELECT {key}, {value_list} {source}"),
                    [vec![key], values].concat(),
                )
            }
        };
        let is_ordered = !order.is_empty() && (matches!(shape, 5 | 6) || self.roll(65));
        if is_ordered {
            let limit = self.choose(&["", " LIMIT 1", " LIMIT 4", " LIMIT 9 OFFSET 2"]);
            sql += &format!(" ORDER BY {}{limit}", self.create_order(&order));
        }
        Statement { sql, is_ordered }
    }
}

fn render_filter(terms: &[String]) -> String {
    match terms {
        [] => String::new(),
        _ => format!(" WHERE {}", terms.join(" AND ")),
    }
}
