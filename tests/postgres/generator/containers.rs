//! Scripts on arrays, enums, composite types and domains, over a random base type.

use rand::RngExt;

use super::Generator;
use super::values::{TYPES, Type, quote_string};
use crate::statement::{Expectation, Protocol, Statement};

const STATEMENT_COUNT: usize = 80;

/// `{c}` is an array column, `{s}` a column of its elements' type, `{e}` such an element and `{a}` such an array.
const TEMPLATES: [&str; 22] = [
    "INSERT INTO t ({s}, {c}) VALUES ({e}, {a}), ({e}, {a}) RETURNING *",
    "UPDATE t SET {s} = {e}, {c} = {a} WHERE id % 4 = {n}",
    "UPDATE t SET {c}[{n}] = {e} WHERE id % 4 = {n} RETURNING {c}::text",
    "UPDATE t SET {c}[{n}:3] = {c} || {a} || ARRAY[{e}, {e}, {e}, {e}] WHERE id % 4 = {n} RETURNING {c}::text",
    "UPDATE t SET {c} = array_remove({c}, {e}) || {s} WHERE id % 4 = {n}",
    "UPDATE t SET pair.value = value, checked = value, pairs[{n}].label = label WHERE id % 4 = {n}",
    "SELECT id FROM t ORDER BY {c}, id",
    "SELECT id FROM t ORDER BY {s} DESC, id",
    "SELECT id FROM t WHERE {c} {o} {a} OR {s} {o} {e}",
    "SELECT id FROM t WHERE {s} {o} {e}",
    "SELECT id, {c} @> {a}, {c} <@ {a}, {c} && {a}, {e} {o} ANY ({c}), {s} {o} ALL ({a}) FROM t",
    "SELECT {c}[{n}], {c}[{n}:{n}]::text, array_dims({c}), array_position({c}, {e}), array_positions({c}, {s}) FROM t",
    "SELECT ({c} || {a})::text, array_prepend({e}, {c})::text, array_replace({c}, {s}, {e})::text, array_to_string({c}, '|', '?') FROM t",
    "SELECT count(*), min(id) FROM t GROUP BY {c}",
    "SELECT count(DISTINCT {c}), count(DISTINCT {s}), array_agg({s} ORDER BY id) FROM t",
    "SELECT t.id, u.id FROM t JOIN t u ON t.{c} = u.{c} OR t.{s} = u.{s}",
    "SELECT id FROM t WHERE {s} IN (SELECT {c}[1] FROM t)",
    "SELECT id, u.* FROM t, unnest({c}) WITH ORDINALITY u",
    "SELECT to_json({c}), to_jsonb(t), t::text, (pair).*, pair IS NULL FROM t",
    "SELECT {a}, {e}, ARRAY[{c}, {c}]::text, ROW({s}, {c})::text FROM t",
    "SELECT id, rank() OVER (ORDER BY {c}), dense_rank() OVER (PARTITION BY label ORDER BY {s}) FROM t",
    "SELECT min(label), max(label), enum_range(min(label), NULL), max(pairs::text::pair[])::text IS NULL FROM t",
];

pub fn generate_container_script(seed: u64) -> Vec<(Statement, Protocol)> {
    let (mut generator, base_type) = (Generator::new(seed), &TYPES[seed as usize % TYPES.len()]);
    let spelling = base_type.spellings[0];
    for sql in [
        "CREATE TYPE label AS ENUM ('l 0', 'l 1')".to_owned(),
        format!("CREATE TYPE pair AS (value {spelling}, label label)"),
        format!(
            "CREATE DOMAIN checked AS {spelling} CHECK (VALUE <> {})",
            quote_string(base_type.get_example())
        ),
        format!(
            "CREATE TABLE t (id serial UNIQUE, value {spelling}, list {spelling}[], label label, labels label[], pair pair, pairs pair[], checked checked)"
        ),
        format!(
            "CREATE INDEX ON t ({})",
            generator.choose(&["list", "label", "labels", "pair", "pairs"])
        ),
    ] {
        generator.add_command(sql);
    }
    let mut label_count = 2;
    while generator.script.len() < STATEMENT_COUNT {
        if generator.draw_percent(6) {
            let (side, neighbor) = (
                generator.choose(&["BEFORE", "AFTER"]),
                generator.random.random_range(0..label_count),
            );
            generator.add_command(format!(
                "ALTER TYPE label ADD VALUE 'l {label_count}' {side} 'l {neighbor}'"
            ));
            label_count += 1;
        }
        let template = if generator.draw_percent(15) {
            TEMPLATES[0]
        } else {
            generator.choose(&TEMPLATES)
        };
        let sql = generator.expand_container_template(template, base_type, label_count);
        generator.add_statement(Expectation::Same, |_| sql.clone());
    }
    generator.script
}

impl Generator {
    fn expand_container_template(
        &mut self,
        template: &str,
        base_type: Type,
        label_count: usize,
    ) -> String {
        let (scalar, array) =
            self.choose(&[("value", "list"), ("label", "labels"), ("pair", "pairs")]);
        let type_name = if scalar == "value" {
            base_type.spellings[0]
        } else {
            scalar
        };
        let expand_part = |(index, part): (usize, &str)| match part {
            _ if index % 2 == 0 => part.to_owned(),
            "s" => scalar.to_owned(),
            "c" => array.to_owned(),
            "n" => self.random.random_range(0..4).to_string(),
            "o" => self.choose(&["=", "<>", "<", ">="]).to_owned(),
            "e" => self.create_element(scalar, base_type, label_count),
            _ => {
                let elements = (0..self.random.random_range(0..3))
                    .map(|_| self.create_element(scalar, base_type, label_count));
                format!(
                    "ARRAY[{}]::{type_name}[]",
                    Vec::from_iter(elements).join(", ")
                )
            }
        };
        template
            .split(['{', '}'])
            .enumerate()
            .map(expand_part)
            .collect()
    }

    /// Returns a constant with the type of `column`.
    fn create_element(&mut self, column: &str, base_type: Type, label_count: usize) -> String {
        match column {
            "value" => {
                let literal = self
                    .create_value(base_type)
                    .map_or("NULL".to_owned(), |text| quote_string(&text));
                format!("{literal}::{}", base_type.spellings[0])
            }
            _ if self.draw_percent(10) => format!("NULL::{column}"),
            "label" => format!("'l {}'::label", self.random.random_range(0..label_count)),
            _ => format!(
                "ROW({})::pair",
                ["value", "label"]
                    .map(|it| self.create_element(it, base_type, label_count))
                    .join(", ")
            ),
        }
    }
}
