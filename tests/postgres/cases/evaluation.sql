-- A NULL array, an invalid literal and a negative limit select nothing.
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
-- parameters: [null]
DELETE FROM t WHERE id <> ALL($1);
-- parameters: ["{1,NULL}"]
DELETE FROM t WHERE id <> ALL($1);
DELETE FROM t WHERE id <> 'undefined';
SELECT * FROM t LIMIT -1;
SELECT * FROM t OFFSET -1;
SELECT (SELECT n FROM t);
INSERT INTO t VALUES (1, 5), (1, 6) ON CONFLICT (id) DO UPDATE SET n = excluded.n;

-- A statement does not read its own writes.
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
UPDATE t SET n = (SELECT sum(p.n) FROM t p WHERE p.id <= t.id);

-- A volatile expression is evaluated once.
CREATE TABLE t (n int);
INSERT INTO t VALUES (1), (2);
SELECT u = u FROM (SELECT gen_random_uuid() u FROM t) s;
PREPARE p(uuid) AS SELECT $1 = $1;
EXECUTE p(gen_random_uuid());
SELECT bool_and(r >= 0 AND r < 1), count(DISTINCT r) FROM (SELECT random() r FROM generate_series(1, 50)) s;

-- A transaction has one time.
CREATE TABLE t (n int, a timestamptz DEFAULT now(), b timestamptz DEFAULT CURRENT_TIMESTAMP);
BEGIN;
INSERT INTO t (n) VALUES (1) RETURNING a = b;
INSERT INTO t (n) VALUES (2);
SELECT count(DISTINCT a), bool_and(a = now()), bool_and(a::date = CURRENT_DATE), 'now'::timestamp = LOCALTIMESTAMP FROM t;
COMMIT;
DELETE FROM t WHERE a <= now();

SELECT * FROM generate_series(0, 1, 0.25);

-- A cursor survives an error under a later savepoint.
BEGIN;
DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 5);
FETCH 2 FROM c;
SAVEPOINT s;
SELECT 1 / 0;
ROLLBACK TO s;
FETCH 2 FROM c;
COMMIT;

-- Type and grouping errors.
CREATE TABLE t (n int, s text, b boolean, j json, f float8, u uuid);
SELECT n = s FROM t;
SELECT n || n FROM t;
SELECT s + 1 FROM t;
SELECT n LIKE '1%' FROM t;
SELECT sum(s) FROM t;
SELECT sum(b) FROM t;
SELECT max(u) FROM t;
SELECT length(n) FROM t;
SELECT round(f, 2) FROM t;
SELECT f % 2 FROM t;
SELECT j = j FROM t;
SELECT DISTINCT j FROM t;
SELECT coalesce(n, s) FROM t;
SELECT u::int FROM t;
SELECT n FROM t WHERE s;
SELECT s, count(*) FROM t;
UPDATE t SET n = s;

-- An argument of EXECUTE converts to the type that its parameter got at PREPARE.
PREPARE s(text, numeric, char(2)) AS SELECT $1, $2, $3, $4, $2::int;
EXECUTE s(007, 1.5, 'abc', TRUE);
EXECUTE s(TRUE, 1, 'abc', +1);
CREATE TABLE t (a int);
PREPARE i AS INSERT INTO t VALUES ($1);
PREPARE q AS SELECT a FROM t WHERE a = ANY($1) LIMIT $2;
EXECUTE q('{1}', 1 + 1);
ALTER TABLE t ALTER a TYPE numeric;
EXECUTE i(1.6);
EXECUTE i('2.6');

-- A limited scan in the order of an index, wherever a query can stand.
CREATE TABLE t (id int PRIMARY KEY, b numeric, c varchar(5));
CREATE INDEX ON t (b, c, id);
INSERT INTO t SELECT i, round(nullif(i % 3, 0), i % 2), nullif(i % 4, 0) FROM generate_series(1, 60) i;
(SELECT id FROM t ORDER BY b, c, id DESC LIMIT 23) UNION ALL (SELECT id FROM t ORDER BY b DESC, c DESC, id LIMIT 7);
SELECT id, (SELECT id FROM t ORDER BY b, c, id LIMIT 1 OFFSET 17), (SELECT id FROM t u WHERE u.id > t.id ORDER BY b, c, id LIMIT 1) FROM t;
WITH w AS (SELECT * FROM t x ORDER BY 2, 3, 1 LIMIT 25) SELECT * FROM w JOIN w v USING (b) WHERE w.c = '1' AND v.id > 9;
SELECT id, count(*) OVER () FROM t ORDER BY b, c, id LIMIT 3;
SELECT id FROM t ORDER BY b, c, id LIMIT 5 OFFSET 9223372036854775807;
SELECT id FROM t ORDER BY b, c, id LIMIT -1;
INSERT INTO t SELECT id + 100, b, c FROM t ORDER BY b, c, id LIMIT 18;
UPDATE t SET c = NULL WHERE id IN (SELECT id FROM t ORDER BY b, c, id LIMIT 4);
DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id > 5 ORDER BY b DESC, c, id LIMIT 22);
