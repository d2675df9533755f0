//! Seeded nests of exception blocks, and writes whose functions catch errors, for each place where a write can go.

use crate::actions::compare_scripts;
use crate::migrations::Grammar;
use crate::verdict::Verdict;

#[rustfmt::skip]
const GRAMMAR: Grammar = &[
    ("statement", &["DO $$ BEGIN {step2}; {step2}; END $$", "DO $$ BEGIN {block2}; {block2}; END $$", "{write}"]),
    ("block2", &["BEGIN {step1}; {step1}; {end}; EXCEPTION WHEN {condition} THEN {recovery}; END"]),
    ("step2", &["{block2}", "{block2}", "{write}"]),
    ("block1", &["BEGIN {write}; {write}; {end}; EXCEPTION WHEN {condition} THEN {recovery}; END"]),
    ("step1", &["{block1}", "{write}"]),
    ("end", &["NULL", "NULL", "RAISE 'undo'", "PERFORM 1 / 0"]),
    ("condition", &["OTHERS", "OTHERS", "OTHERS", "raise_exception OR division_by_zero", "integrity_constraint_violation"]),
    ("recovery", &["NULL", "INSERT INTO log VALUES (0, SQLSTATE)", "{write}"]),
    ("write", &[
        "INSERT INTO parent VALUES ({number}, {code}, repeat('x', {size}))",
        "INSERT INTO parent SELECT n, {code}, repeat('x', {size}) FROM generate_series({number}, 12) n ON CONFLICT DO NOTHING",
        "INSERT INTO parent SELECT n, {code}, repeat('x', {size}) FROM generate_series({number}, 12) n ON CONFLICT DO NOTHING",
        "INSERT INTO child SELECT id, try_logging(id) FROM parent WHERE id >= {number} ON CONFLICT (id) DO UPDATE SET rank = excluded.rank + 1",
        "INSERT INTO child VALUES ({number}, parse_integer({code}))",
        "UPDATE parent SET code = {code}, padding = repeat('y', {size}) WHERE id <= parse_integer({code})",
        "UPDATE child SET rank = rank + try_logging(id) WHERE id BETWEEN {number} AND parse_integer({code})",
        "DELETE FROM child WHERE rank BETWEEN 1 AND parse_integer({code})",
        "DELETE FROM parent WHERE id > {number}",
        "DELETE FROM parent",
    ]),
    ("code", &["'x'", "'x'", "'{number}'"]),
    ("number", &["1", "2", "4", "7", "9", "11"]),
    ("size", &["1", "900", "9000"]),
];

/// The first handler reads enough pages to replace those that no cursor holds in SQLite's cache.
const FUNCTIONS: &str = "
    CREATE TABLE filler AS SELECT repeat('f', 3000) AS padding FROM generate_series(1, 100);
    CREATE FUNCTION parse_integer(input text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        RETURN input::int;
    EXCEPTION WHEN invalid_text_representation THEN RETURN (SELECT count(padding) - 92 FROM filler); END $$;
    CREATE FUNCTION try_logging(number int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log SELECT n, 'call' FROM generate_series(number, number + 1) n;
        RETURN 6 / (number % 3);
    EXCEPTION WHEN check_violation OR division_by_zero THEN RETURN number; END $$";

async fn compare_blocks(name: &str, table_kind: &str, begin: &str) {
    let tables = format!(
        "CREATE {table_kind} parent (id int PRIMARY KEY, code text, padding text);
        CREATE {table_kind} child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE, rank int);
        CREATE {table_kind} log (number int CHECK (number % 5 <> 4), entry text);
        CREATE INDEX ON parent (parse_integer(code)); CREATE INDEX ON child (rank)"
    );
    let round = [
        begin,
        "{statement}",
        "{statement}",
        "COMMIT",
        "SELECT id, code, md5(padding) FROM parent WHERE parse_integer(code) > 0",
        "SELECT * FROM child WHERE rank > 0",
        "DELETE FROM log RETURNING *",
    ];
    let report = compare_scripts(name, GRAMMAR, &[FUNCTIONS, &tables], &round).await;
    assert!(report.get_fraction(Verdict::SameAnswer) > 0.75);
}

#[tokio::test]
async fn buffered_blocks_match() {
    compare_blocks("buffered-blocks", "TABLE", "BEGIN").await;
}

#[tokio::test]
async fn blocks_that_write_pages_match() {
    let begin = "BEGIN; CREATE TABLE other (id int); DROP TABLE other";
    compare_blocks("page-blocks", "TABLE", begin).await;
}

#[tokio::test]
async fn blocks_on_temp_tables_match() {
    compare_blocks("temp-blocks", "TEMP TABLE", "BEGIN").await;
}
