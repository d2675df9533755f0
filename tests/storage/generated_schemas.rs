//! Random schema changes that must keep every value, each followed by a check of the data, and then an
//! export and an import.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::exported_schemas::import_copy;
use super::imported_values::create_foreign_file;
use super::round_trips::{check_round_trips, query_rows};
use super::*;

const CHANGE_COUNT: usize = 30;
const COLUMN_NAMES: [&str; 8] = ["a", "b", "c", "d", "desc", "end", "key", "like"];
const MARK_NAMES: [&str; 3] = ["mark", "label", "flag"];
const TABLE_NAMES: [&str; 3] = ["t", "u", "e"];

/// Types that show `values` as the same text.
struct Family {
    types: &'static [&'static str],
    values: [&'static str; 3],
}

#[rustfmt::skip]
const FAMILIES: [Family; 5] = [
    Family { types: &["smallint", "int", "integer", "bigint"], values: ["3", "9", "10"] },
    Family { types: &["numeric", "\"numeric\"", "numeric(9, 1)"], values: ["1.5", "9.5", "10.5"] },
    Family { types: &["text", "varchar(5)", "varchar(9)"], values: ["05", "ab", "AB"] },
    Family { types: &["timestamp", "timestamp(3)"], values: ["2020-01-01 00:00:00", "2021-01-01 00:00:00.5", "2022-01-01 00:00:00"] },
    Family { types: &["any", "clob", "text"], values: ["5", "x", "y"] },
];

#[derive(Clone)]
struct Column {
    name: &'static str,
    family: &'static Family,
    /// For the rows with the ids 1 and 2.
    values: [&'static str; 2],
    default: &'static str,
    is_unique: bool,
}

/// The table also has the key `id`, and `tax`, which a trigger sets to its default.
#[derive(Clone)]
struct Model {
    name: &'static str,
    columns: Vec<Column>,
    tax_default: u8,
    /// The current name of `marks.mark`, which the trigger reads from a subquery on `events`.
    mark_name: &'static str,
}

impl Model {
    fn generate(random: &mut StdRng) -> (Self, String) {
        let (mut columns, mut definitions, mut indexes) =
            (Vec::new(), String::new(), String::new());
        for &name in Vec::from_iter(COLUMN_NAMES.sample(random, 4)) {
            let (family, kind) = (FAMILIES.choose(random).unwrap(), random.random_range(0..4));
            let ([first, second, default], type_name) =
                (family.values, family.types.choose(random).unwrap());
            definitions += &format!(", \"{name}\" {type_name} DEFAULT '{default}'");
            match kind {
                0 => definitions += " UNIQUE",
                1 => indexes += &format!("CREATE UNIQUE INDEX by_{name} ON t (\"{name}\" DESC);"),
                2 => {
                    definitions +=
                        &format!(" CHECK (CASE WHEN \"{name}\" IS NULL THEN false ELSE true END)")
                }
                _ => {}
            }
            columns.push(Column {
                name,
                family,
                values: [first, second],
                default,
                is_unique: kind < 2,
            });
        }
        let (key_type, options) = (
            FAMILIES[0].types.choose(random).unwrap(),
            ["", "WITHOUT ROWID"].choose(random).unwrap(),
        );
        let [first, second] = [0, 1].map(|row| {
            String::from_iter(columns.iter().map(|it| format!(", '{}'", it.values[row])))
        });
        let sql = format!("CREATE TABLE t (id {key_type} PRIMARY KEY, tax int DEFAULT 0{definitions}) {options}; {indexes}
            INSERT INTO t VALUES (1, NULL{first}), (2, NULL{second})");
        (
            Self {
                name: "t",
                columns,
                tax_default: 0,
                mark_name: "mark",
            },
            sql,
        )
    }

    /// Returns a statement, and applies it to the model.
    fn generate_change(&mut self, random: &mut StdRng) -> String {
        let (table, index) = (self.name, random.random_range(0..self.columns.len()));
        let (Column { name, family, .. }, new_name) = (
            self.columns[index].clone(),
            *COLUMN_NAMES.choose(random).unwrap(),
        );
        let action = match random.random_range(0..12) {
            0 => format!(
                "ALTER id TYPE {}",
                FAMILIES[0].types.choose(random).unwrap()
            ),
            1 => {
                self.name = TABLE_NAMES.choose(random).unwrap();
                format!("RENAME TO {}", self.name)
            }
            2 => {
                self.columns[index].name = new_name;
                format!("RENAME \"{name}\" TO \"{new_name}\"")
            }
            3 => {
                self.columns[index].default = family.values.choose(random).unwrap();
                format!(
                    "ALTER \"{name}\" SET DEFAULT '{}'",
                    self.columns[index].default
                )
            }
            4 => {
                let default = *family.values.choose(random).unwrap();
                self.columns.push(Column {
                    name: new_name,
                    family,
                    values: [default; 2],
                    default,
                    is_unique: false,
                });
                format!(
                    "ADD \"{new_name}\" {} DEFAULT '{default}'",
                    family.types.choose(random).unwrap()
                )
            }
            5 if self.columns.len() > 1 => {
                format!("DROP \"{}\" CASCADE", self.columns.remove(index).name)
            }
            6 => {
                self.tax_default = random.random();
                format!("ALTER tax SET DEFAULT {}", self.tax_default)
            }
            9 => {
                let old_name =
                    std::mem::replace(&mut self.mark_name, MARK_NAMES.choose(random).unwrap());
                return format!("ALTER TABLE marks RENAME {old_name} TO {}", self.mark_name);
            }
            10 | 11 => {
                return format!(
                    "ALTER TABLE events ADD {} int DEFAULT 1001",
                    MARK_NAMES.choose(random).unwrap()
                );
            }
            _ => format!(
                "ALTER \"{name}\" TYPE {}",
                family.types.choose(random).unwrap()
            ),
        };
        format!("ALTER TABLE {table} {action}")
    }

    /// Returns the first query whose result contradicts the model.
    async fn find_difference(&self, client: &Client) -> Option<String> {
        let table = self.name;
        let mut checks = vec![
            ("PRAGMA integrity_check".to_owned(), "ok".to_owned()),
            ("INSERT INTO marks VALUES (1001), (7); INSERT INTO events VALUES (1001); TABLE marks".to_owned(), "7".to_owned()),
            (
                format!(
                    "UPDATE {table} SET tax = 1000 + id; INSERT INTO events VALUES (1001); SELECT tax FROM {table} ORDER BY id"
                ),
                format!("{}; 1002", self.tax_default),
            ),
        ];
        for Column {
            name,
            values,
            default,
            is_unique,
            ..
        } in &self.columns
        {
            let matches = format!(
                "SELECT count(*) FROM {table} WHERE \"{name}\" = '{}'",
                values[0]
            );
            checks.extend([
                (format!("SELECT \"{name}\" FROM {table} ORDER BY id"), values.join("; ")),
                (format!("{matches} AND id = 1"), "1".to_owned()),
                (format!("UPDATE OR IGNORE {table} SET \"{name}\" = '{}'; {matches}", values[0]), (2 - u8::from(*is_unique)).to_string()),
                (format!("DELETE FROM {table}; INSERT INTO {table} (id) VALUES (3); SELECT \"{name}\" FROM {table}"), (*default).to_owned()),
            ]);
        }
        for (sql, expected) in checks {
            let actual = query_rows(client, &format!("BEGIN; {sql}; ROLLBACK")).await;
            if actual != expected {
                return Some(format!("{sql}: expected {expected}, got {actual}"));
            }
        }
        None
    }
}

#[tokio::test]
async fn schema_changes_exports_and_imports_keep_the_data() {
    const TRIGGER: &str =
        "CREATE TABLE events (tax int); CREATE TABLE marks (mark int); CREATE TRIGGER reset_tax AFTER INSERT ON events BEGIN
        DELETE FROM marks WHERE EXISTS (SELECT 1 FROM events WHERE tax = mark);
        UPDATE t SET tax = DEFAULT WHERE EXISTS (SELECT 1 FROM events e WHERE e.tax = t.tax); END";
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let seed_count = std::env::var("TENURE_SCHEMA_SEED_COUNT").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let (random, name) = (&mut StdRng::seed_from_u64(seed), format!("seed{seed}"));
        let (mut model, mut history) = Model::generate(random);
        // Every second table is legacy. Only such a table can have an untyped column with an unknown type name.
        if seed % 2 == 0 {
            history = history.replace(" any DEFAULT", " string DEFAULT");
        }
        let (legacy_sql, sql) = if seed % 2 == 0 {
            (&*history, "")
        } else {
            ("VACUUM", &*history)
        };
        let client = import_copy(
            &cluster,
            &name,
            Path::new(&create_foreign_file(&cluster, &name, legacy_sql)),
        )
        .await;
        client
            .batch_execute(&format!("{sql}; {TRIGGER}"))
            .await
            .unwrap();
        for _ in 0..CHANGE_COUNT {
            let mut changed_model = model.clone();
            let sql = changed_model.generate_change(random);
            history += &format!(";\n{sql}");
            let result = client.batch_execute(&sql).await;
            match support::get_sqlstate(&result) {
                None => model = changed_model,
                // The generator may choose a name that is taken.
                Some("42701" | "42P07") => {}
                Some("0A000")
                    if format!("{result:?}")
                        .contains("a check, index or generated column of Tenure 0.1.0") => {}
                Some(_) => panic!("seed {seed}: {history}: {result:?}"),
            }
            assert_eq!(
                model.find_difference(&client).await,
                None,
                "seed {seed}: {history}"
            );
        }
        let query = format!(
            "SELECT * FROM {} ORDER BY id; PRAGMA integrity_check",
            model.name
        );
        check_round_trips(&cluster, &name, &client, &query).await;

        // The check must notice a lost trigger.
        client
            .batch_execute("DROP TRIGGER reset_tax")
            .await
            .unwrap();
        assert!(model.find_difference(&client).await.is_some());
    }
}
