//! Tables, constraints, indexes and views.

use rand::RngExt;

use super::expressions::Context;
use super::queries::list_output_columns;
use super::values::find_type;
use super::{Column, Generator, Relation};
use crate::statement::Expectation;

const INITIAL_ROW_COUNT: u32 = 10;

impl Generator {
    pub(super) fn add_table(&mut self) {
        let id_type = find_type(self.choose(&["int4", "int4", "int8", "int2"]));
        let mut columns = vec![Column {
            is_unique: true,
            ..Column::new("id", id_type)
        }];
        let mut definitions = vec![format!("id {} PRIMARY KEY", self.choose(id_type.spellings))];
        for index in 0..self.random.random_range(4..9) {
            let (mut column, mut definition) = self.create_column();
            match self.random.random_range(0..20) {
                0..2 => definition += " NOT NULL",
                2 if index > 0 => (column.is_unique, definition) = (true, definition + " UNIQUE"),
                _ => {}
            }
            columns.push(column);
            definitions.push(definition);
        }
        if self.draw_percent(25) {
            let (data_type, name) = (self.choose_type_in(&columns), self.create_name("g"));
            // PostgreSQL 15 fails to find the collation for a comparison of string constants here.
            let mut expressions = std::iter::repeat_with(|| {
                self.create_expression(data_type, Context::immutable(&columns, 1))
            });
            let expression = expressions
                .find(|expression| !expression.contains(['\'', '$']))
                .unwrap();
            definitions.push(format!(
                "{name} {} GENERATED ALWAYS AS ({expression}) STORED",
                data_type.spellings[0]
            ));
            columns.push(Column {
                is_generated: true,
                ..Column::new(name, data_type)
            });
        }
        if !self.tables.is_empty() && self.draw_percent(50) {
            let action = self.choose(&[
                "",
                " ON DELETE CASCADE ON UPDATE CASCADE",
                " ON DELETE SET NULL",
                " ON DELETE RESTRICT",
            ]);
            definitions.push(format!(
                "parent_id int REFERENCES {} (id){action}",
                self.choose_table().name
            ));
            columns.push(Column::new("parent_id", find_type("int4")));
        }
        if self.draw_percent(25) {
            definitions.push(self.create_check(&columns));
        }
        if self.draw_percent(20) {
            definitions[0] = definitions[0].replace("PRIMARY KEY", "UNIQUE");
            definitions.push(format!("PRIMARY KEY ({}, id)", columns[2].name));
        }
        let table = Relation {
            name: self.create_identifier("t"),
            columns,
        };
        self.add_command(format!(
            "CREATE TABLE {} ({})",
            table.name,
            definitions.join(", ")
        ));
        self.tables.push(table.clone());
        self.add_index(self.tables.len() - 1);
        for id in 1..=INITIAL_ROW_COUNT {
            self.add_statement(Expectation::AnyEvaluationOrder, |generator| {
                generator.create_insert(&table, &[id])
            });
        }
    }

    pub(super) fn add_schema_change(&mut self) {
        let table_index = self.random.random_range(0..self.tables.len());
        let Relation { name, columns } = self.tables[table_index].clone();
        match self.random.random_range(0..14) {
            0..4 => self.add_index(table_index),
            4..7 => self.add_stored_query("VIEW"),
            7 => {
                let kind = self.choose(&["TABLE", "TEMP TABLE", "TEMP VIEW", "OR REPLACE VIEW"]);
                self.add_stored_query(kind);
            }
            8..10 => {
                let (column, definition) = self.create_column();
                self.add_command(format!("ALTER TABLE {name} ADD COLUMN {definition}"));
                match self.draw_percent(25) {
                    true => {
                        self.add_command(format!("ALTER TABLE {name} DROP COLUMN {}", column.name))
                    }
                    false => self.tables[table_index].columns.push(column),
                }
            }
            10 => {
                let new_name = self.create_identifier("c");
                self.add_command(format!(
                    "ALTER TABLE {name} RENAME COLUMN {} TO {new_name}",
                    columns[1].name
                ));
                self.tables[table_index].columns[1].name = new_name;
            }
            11 => {
                let new_name = self.create_identifier("t");
                self.add_command(format!("ALTER TABLE {name} RENAME TO {new_name}"));
                self.tables[table_index].name = new_name;
            }
            12 => {
                let check = self.create_check(&columns);
                self.add_command(format!("ALTER TABLE {name} ADD {check}"));
            }
            _ => {
                let command = self.choose(&["DROP TABLE", "TRUNCATE"]);
                self.add_command("BEGIN");
                self.add_command(format!("{command} {name}"));
                self.add_command(format!("SELECT count(*) FROM {name}"));
                self.add_command("ROLLBACK");
            }
        }
    }

    fn create_identifier(&mut self, prefix: &str) -> String {
        let name = self.create_name(prefix);
        match self.random.random_range(0..12) {
            0 => format!("\"My {name}\""),
            1 => name.to_uppercase(),
            _ => name,
        }
    }

    /// Returns a column and its definition.
    fn create_column(&mut self) -> (Column, String) {
        let (name, data_type) = (self.create_identifier("c"), self.choose_type());
        let spelling = self.choose(&[data_type.spellings, data_type.narrow_spellings].concat());
        let mut definition = format!("{name} {spelling}");
        // A longer value might not fit.
        let default = self
            .create_value(data_type)
            .filter(|text| data_type.name != "numeric" || text.len() < 9);
        if self.draw_percent(25) {
            definition += &format!(" DEFAULT {}", self.render_untyped(data_type, default));
        }
        (Column::new(name, data_type), definition)
    }

    /// Most rows pass.
    fn create_check(&mut self, columns: &[Column]) -> String {
        format!(
            "CHECK (id % 5 > 0 OR {})",
            self.create_condition(Context::immutable(columns, 0))
        )
    }

    fn add_index(&mut self, table_index: usize) {
        let Relation { name, columns } = self.tables[table_index].clone();
        // The second column stays free of unique indexes, so that every table has one to update.
        let column_index = self.random.random_range(2..columns.len());
        let column = &columns[column_index];
        let is_unique = !column.is_generated && self.draw_percent(15);
        self.tables[table_index].columns[column_index].is_unique |= is_unique;
        let scope = if is_unique {
            std::slice::from_ref(column)
        } else {
            &columns
        };
        let key = match self.random.random_range(0..5) {
            0 => format!(
                "(coalesce({}, {}))",
                self.create_expression(column.data_type, Context::immutable(scope, 1)),
                column.name
            ),
            1 => format!("{} DESC, {}", column.name, self.choose(scope).name),
            _ => column.name.clone(),
        };
        let predicate = if self.draw_percent(30) {
            self.create_filter(scope, 0)
        } else {
            String::new()
        };
        let (kind, index_name) = (
            if is_unique { "UNIQUE INDEX" } else { "INDEX" },
            self.create_name("i"),
        );
        self.add_statement(Expectation::SameOrRefused, |_| {
            format!("CREATE {kind} {index_name} ON {name} ({key}){predicate}")
        });
    }

    /// Adds a view, or a table that is only read.
    fn add_stored_query(&mut self, kind: &str) {
        let (name, types) = (
            self.create_identifier("v"),
            self.create_list(4, Self::choose_type),
        );
        let query = self.create_select(&types, &[], 1);
        let sql = format!(
            "CREATE {kind} {name} AS {query} ORDER BY {} LIMIT 20",
            ["1", "2", "3", "4"][..types.len()].join(", ")
        );
        // Tenure refuses a table whose type modifiers could depend on constant folding.
        if kind.ends_with("TABLE") && (query.contains("CASE") || query.contains("coalesce")) {
            self.add_statement(Expectation::SameOrRefused, |_| sql);
            return self.add_command(format!("SELECT * FROM {name}"));
        }
        self.add_command(sql);
        self.views.push(Relation {
            name,
            columns: list_output_columns(&types),
        });
    }
}
