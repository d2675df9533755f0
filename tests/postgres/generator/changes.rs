//! `INSERT`, `UPDATE`, `DELETE` and `COPY`.

use rand::RngExt;

use super::expressions::Context;
use super::values::find_type;
use super::{Column, Generator, Relation};
use crate::statement::Expectation;

/// Small, so that keys collide and references find their rows.
const MAX_ID: u32 = 30;

fn join_names(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|column| &*column.name)).join(", ")
}

impl Generator {
    pub(super) fn create_change(&mut self) -> String {
        let table = self.choose_table();
        let sql = match self.random.random_range(0..20) {
            0..5 => {
                let ids = self.create_list(3, Self::create_id);
                self.create_insert(&table, &ids)
            }
            5..8 => self.create_upsert(&table),
            8..10 => self.create_insert_from_query(&table),
            10..16 => self.create_update(&table),
            16..18 => self.create_joined_update(&table),
            18 if self.draw_percent(50) => return self.create_delete_with_cte(&table),
            _ => {
                let condition =
                    self.create_condition(Context::total(&table.qualify_columns(&table.name), 1));
                format!(
                    "DELETE FROM {} WHERE id % 4 = {} AND {condition}",
                    table.name,
                    self.random.random_range(0..4)
                )
            }
        };
        match self.random.random_range(0..4) {
            0 => format!("{sql} RETURNING {}.*", table.name),
            1 => format!(
                "{sql} RETURNING {}",
                self.create_output_list(Context::immutable(&table.qualify_columns(&table.name), 1))
            ),
            _ => sql,
        }
    }

    fn create_id(&mut self) -> u32 {
        self.random.random_range(1..=MAX_ID)
    }

    /// Returns `id` and most of the other writable columns.
    fn choose_target_columns(&mut self, table: &Relation) -> Vec<Column> {
        let is_chosen =
            |column: &&Column| column.name == "id" || !column.is_generated && self.draw_percent(88);
        table.columns.iter().filter(is_chosen).cloned().collect()
    }

    fn create_column_input(&mut self, column: &Column, id: u32) -> Option<String> {
        match &*column.name {
            "id" => Some(id.to_string()),
            "parent_id" => self
                .draw_percent(60)
                .then(|| self.random.random_range(1..10).to_string()),
            _ => self.create_input(column.data_type),
        }
    }

    /// Returns an expression that an assignment converts to the type of `column`.
    fn create_assigned_value(&mut self, column: &Column, context: Context<'_>) -> String {
        let source_names = match column.data_type.name {
            _ if self.draw_percent(70) => column.data_type.name,
            "int2" | "int4" | "int8" | "numeric" | "float4" | "float8" => {
                "int4 int8 numeric float8"
            }
            "text" | "varchar" | "bpchar" => "text varchar bpchar int4 numeric bool date",
            "date" | "timestamp" | "timestamptz" => "date timestamp timestamptz",
            other => other,
        };
        let source_type = find_type(&self.choose_word(source_names, ' '));
        self.create_expression(source_type, context)
    }

    pub(super) fn create_insert(&mut self, table: &Relation, ids: &[u32]) -> String {
        self.facts.is_single_row = ids.len() == 1;
        let columns = self.choose_target_columns(table);
        let mut create_value = |column: &Column, id| match self.random.random_range(0..30) {
            0 if column.name != "id" => "DEFAULT".to_owned(),
            1 if !column.name.ends_with("id") => {
                self.create_assigned_value(column, Context::immutable(&[], 1))
            }
            draw => match self.create_column_input(column, id) {
                text if draw < 10 => self.render_typed(column.data_type, text),
                text => self.render_untyped(column.data_type, text),
            },
        };
        let rows = ids.iter().map(|id| {
            Vec::from_iter(columns.iter().map(|column| create_value(column, *id))).join(", ")
        });
        format!(
            "INSERT INTO {} ({}) VALUES ({})",
            table.name,
            join_names(&columns),
            Vec::from_iter(rows).join("), (")
        )
    }

    fn create_upsert(&mut self, table: &Relation) -> String {
        let ids = self.create_list(3, |generator| generator.random.random_range(1..14));
        let insert = self.create_insert(table, &ids);
        if self.draw_percent(30) {
            return format!(
                "{insert} ON CONFLICT {}DO NOTHING",
                self.choose(&["", "(id) "])
            );
        }
        self.facts.has_repeated_key = (1..ids.len()).any(|end| ids[..end].contains(&ids[end]));
        let columns = [
            table.qualify_columns(&table.name),
            table.qualify_columns("excluded"),
        ]
        .concat();
        let target = self.choose_updated_column(table, false);
        // PostgreSQL would fail on a constant that does not fit even without a conflict.
        let value = format!(
            "coalesce({}.{1}, excluded.{1})",
            self.choose(&[&*table.name, "excluded"]),
            target.name
        );
        format!(
            "{insert} ON CONFLICT (id) DO UPDATE SET {} = {value}{}",
            target.name,
            self.create_filter(&columns, 0)
        )
    }

    fn create_insert_from_query(&mut self, table: &Relation) -> String {
        let (source, targets) = (self.choose_table(), self.choose_target_columns(table));
        let columns = source.qualify_columns("s");
        let mut values = vec![format!("s.id + {}", self.create_id())];
        values.extend(targets[1..].iter().map(|target| match &*target.name {
            "parent_id" => "NULL".to_owned(),
            _ => {
                let depth = self.choose(&[0, 0, 1]);
                self.create_assigned_value(target, Context::total(&columns, depth))
            }
        }));
        format!(
            "INSERT INTO {} ({}) SELECT {} FROM {} s WHERE s.id < 4 ORDER BY s.id{}",
            table.name,
            join_names(&targets),
            values.join(", "),
            source.name,
            self.choose(&["", " ON CONFLICT DO NOTHING"]),
        )
    }

    fn choose_updated_column(&mut self, table: &Relation, is_single_row: bool) -> Column {
        let is_writable =
            |column: &&Column| !column.is_generated && (is_single_row || !column.is_unique);
        self.choose(&Vec::from_iter(table.columns.iter().filter(is_writable)))
            .clone()
    }

    fn create_update(&mut self, table: &Relation) -> String {
        let (columns, is_single_row) = (table.qualify_columns(&table.name), self.draw_percent(50));
        self.facts.is_single_row = is_single_row;
        let mut targets = self.create_list(2, |generator| {
            generator.choose_updated_column(table, is_single_row)
        });
        targets.dedup_by(|left, right| left.name == right.name);
        let values = Vec::from_iter(targets.iter().map(
            |target| match self.random.random_range(0..3) {
                0 if !target.name.ends_with("id") => {
                    self.create_assigned_value(target, Context::fallible(&columns, 1))
                }
                1 if !target.name.ends_with("id") => {
                    self.create_assigned_value(target, Context::total(&columns, 2))
                }
                _ => {
                    let id = self.create_id();
                    let text = self.create_column_input(target, id);
                    self.render_untyped(target.data_type, text)
                }
            },
        ));
        let assignments = match targets.len() > 1 && self.draw_percent(20) {
            true => format!("({}) = ({})", join_names(&targets), values.join(", ")),
            false => Vec::from_iter(
                targets
                    .iter()
                    .zip(values)
                    .map(|(target, value)| format!("{} = {value}", target.name)),
            )
            .join(", "),
        };
        let filter = match is_single_row {
            true => {
                let id = self.random.random_range(1..12).to_string();
                format!(
                    "id = {}",
                    self.render_untyped(table.columns[0].data_type, Some(id))
                )
            }
            false => format!(
                "id % 2 = {} AND {}",
                self.random.random_range(0..2),
                self.create_condition(Context::total(&columns, 1))
            ),
        };
        format!("UPDATE {} SET {assignments} WHERE {filter}", table.name)
    }

    pub(super) fn create_delete_with_cte(&mut self, table: &Relation) -> String {
        let (name, column) = (self.create_name("w"), self.choose(&table.columns));
        let query = self.create_select(&[column.data_type], &[], 0);
        format!(
            "WITH {name} AS ({query}) DELETE FROM {} d WHERE d.id % 3 = 0 AND d.{} IN (TABLE {name}) RETURNING d.id",
            table.name, column.name,
        )
    }

    /// The source may be the updated table, whose old rows the statement must read.
    fn create_joined_update(&mut self, table: &Relation) -> String {
        let (name, source, target) = (
            &table.name,
            self.choose_table(),
            self.choose_updated_column(table, false),
        );
        let columns = [table.qualify_columns(name), source.qualify_columns("s")].concat();
        let (value, source, target) = (
            self.create_assigned_value(&target, Context::immutable(&columns, 1)),
            source.name,
            target.name,
        );
        match self.draw_percent(50) {
            true => format!(
                "UPDATE {name} SET {target} = {value} FROM {source} s WHERE s.id = {name}.id - 1"
            ),
            false => format!(
                "UPDATE {name} SET {target} = (SELECT {value} FROM {source} s WHERE s.id < {name}.id ORDER BY s.id DESC LIMIT 1) WHERE id > 3"
            ),
        }
    }

    pub(super) fn add_copy(&mut self) {
        let table = self.choose_table();
        let columns = self.choose_target_columns(&table);
        let (options, delimiter, null) = self.choose(&[
            ("", "\t", "\\N"),
            (" (DELIMITER '|', NULL 'nil')", "|", "nil"),
            (" CSV", ",", ""),
            (" WITH CSV HEADER DELIMITER ';'", ";", ""),
        ]);
        let names = join_names(&columns);
        if self.draw_percent(40) {
            let options = self.choose(&[
                options,
                options,
                " (FORMAT binary)",
                " (FORMAT csv, FORCE_QUOTE *)",
            ]);
            return self.add_command(format!(
                "COPY (SELECT {names} FROM {} ORDER BY id) TO STDOUT{options}",
                table.name
            ));
        }
        let encode_field = |text: Option<String>| match text {
            None => null.to_owned(),
            Some(text) if options.contains("CSV") => format!("\"{}\"", text.replace('"', "\"\"")),
            Some(text) => text.replace('\\', "\\\\").replace('\n', "\\n"),
        };
        let mut data = String::from(if options.contains("HEADER") {
            "header\n"
        } else {
            ""
        });
        for id in self.create_list(3, Self::create_id) {
            let fields = columns
                .iter()
                .map(|column| encode_field(self.create_column_input(column, id)));
            data += &(Vec::from_iter(fields).join(delimiter) + "\n");
        }
        self.add_statement(Expectation::AnyEvaluationOrder, |_| {
            format!("COPY {} ({names}) FROM STDIN{options}", table.name)
        });
        self.script.last_mut().unwrap().0.copy_data = data.into();
    }
}
