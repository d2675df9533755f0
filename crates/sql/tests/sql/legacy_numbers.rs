//! Writes to a legacy `numeric(p, s)` column, which holds floats.

use crate::definitions::check_steps;

#[test]
fn a_write_fits_the_declared_precision_and_scale() {
    let schema = "CREATE TABLE t (id integer PRIMARY KEY, price numeric(10, 2), exact decimal(30, 10), plain numeric);
        CREATE TABLE e (n text); INSERT INTO t (price) VALUES (0.125)";
    #[rustfmt::skip]
    check_steps(schema, &[
        ("UPDATE t SET plain = 1.239 RETURNING price, plain", "0.125|1.239"),
        ("UPDATE t SET price = plain, exact = 1 / 3.0 RETURNING price, exact, typeof(price)", "1.24|0.3333333333|real"),
        ("UPDATE t SET (price, exact) = (SELECT 1.005, NULL::int) RETURNING price, exact", "1.01|NULL"),
        ("INSERT INTO t (price) VALUES (1.239), ('-1.235'), (7), (NULL) RETURNING price", "1.24; -1.24; 7; NULL"),
        ("INSERT INTO t (price, exact) SELECT max(plain), count(*) FROM t RETURNING price, exact", "1.24|5"),
        ("INSERT INTO t VALUES (1, 1.239) ON CONFLICT (id) DO UPDATE SET price = excluded.price / 3 RETURNING price", "0.41"),
        ("SELECT count(*) FROM t WHERE price = 1.24", "2"),
        ("UPDATE t SET price = 99999999.995", "22003"),
        ("UPDATE t SET exact = 12345678901.1234567891", "22003"),
        ("UPDATE t SET exact = 1234567890123456789 WHERE id = 1 RETURNING exact", "1234567890123456789"),
        ("CREATE TRIGGER g AFTER INSERT ON e BEGIN UPDATE t SET price = new.n::numeric, exact = new.n::numeric; END", ""),
        ("INSERT INTO e VALUES ('12345678.1234567891')", "22003"),
        ("INSERT INTO e VALUES ('2.555'); SELECT DISTINCT price, exact FROM t", "2.56|2.555"),
    ]);
}

#[test]
fn a_column_of_the_first_release_rounds_and_keeps_its_float_arithmetic() {
    let schema = "CREATE TABLE t (price numeric REAL(10, 2), balance numeric(36, 18)); INSERT INTO t VALUES (0, 19.99 + 0.2)";
    #[rustfmt::skip]
    check_steps(schema, &[
        ("UPDATE t SET price = 1.239 RETURNING price", "1.24"),
        ("ALTER TABLE t ALTER price SET DEFAULT 1.239", ""),
        ("INSERT INTO t (balance) SELECT balance + 100 FROM t RETURNING *", "1.24|120.19"),
        ("UPDATE t SET balance = balance + 100 WHERE price = 1.24 RETURNING balance", "120.19; 220.19"),
    ]);
}

#[test]
fn a_trigger_draws_a_value_for_each_row() {
    let schema = "CREATE TABLE t (n numeric(18, 14), j json); CREATE TABLE e (n int); INSERT INTO t (n) VALUES (0), (0)";
    let sql = "CREATE TRIGGER g AFTER INSERT ON e BEGIN UPDATE t SET n = random(), j = json_build_array(random()); END;
        INSERT INTO e VALUES (1); SELECT count(DISTINCT n), count(DISTINCT j::text) FROM t";
    check_steps(schema, &[(sql, "2|2")]);
}
