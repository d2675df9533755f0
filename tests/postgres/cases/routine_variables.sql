-- MOVE takes a count in either direction.
CREATE FUNCTION move_cursor(first int, second int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c SCROLL CURSOR FOR SELECT generate_series(1, 4); a int; b int; f bool; n int; BEGIN OPEN c; MOVE FORWARD first FROM c; GET DIAGNOSTICS a = ROW_COUNT; MOVE BACKWARD second IN c; GET DIAGNOSTICS b = ROW_COUNT; f := FOUND; FETCH c INTO n; CLOSE c; RETURN concat_ws(' ', a, b, f, n); END $$;
SELECT a, b, move_cursor(a, b) FROM generate_series(-1, 6) a, generate_series(-2, 6) b;
SELECT move_cursor(NULL, 1);
CREATE FUNCTION move_all() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE c SCROLL CURSOR FOR SELECT generate_series(1, 9); n int; BEGIN OPEN c; MOVE 1 + 1 FROM c; MOVE c; MOVE FORWARD FROM c; FETCH FORWARD FROM c INTO n; RETURN NEXT n; MOVE ALL IN c; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n; FETCH BACKWARD FROM c INTO n; RETURN NEXT n; MOVE BACKWARD ALL FROM c; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n; MOVE FORWARD ALL FROM c; FETCH PRIOR FROM c INTO n; RETURN NEXT n; END $$;
SELECT array_agg(n) FROM move_all() n;
CREATE TABLE t AS SELECT 1 AS n;
-- refused
DO $$ DECLARE c CURSOR FOR TABLE t; BEGIN FOR r IN c LOOP DELETE FROM t WHERE CURRENT OF c; END LOOP; ASSERT false; EXCEPTION WHEN syntax_error OR assert_failure THEN END $$;
-- refused
DO $$ #print_strict_params on BEGIN END $$;
-- refused
DO $$ DECLARE c CURSOR (a int, b int) FOR SELECT a - b; BEGIN OPEN c (b := 1, a := 2); END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; n int; BEGIN OPEN c; FETCH FORWARD 2 FROM c INTO n; END $$;

-- A variable follows a change of its row type, or is refused.
CREATE TABLE t (a int, b text, c text);
CREATE TYPE pair AS (a int, b bytea);
CREATE TABLE log (entry text);
DO $$ DECLARE r t := ROW(1, 'b', 'c'); BEGIN ALTER TABLE t DROP b; INSERT INTO t SELECT (r).*; INSERT INTO log VALUES (r::text), (r.c), (to_json(r)::text); END $$;
DO $$ DECLARE r t := ROW(2, 'c'); BEGIN ALTER TABLE t RENAME c TO d; INSERT INTO t SELECT (r).*; END $$;
DO $$ DECLARE r t := ROW(3, 'd'); BEGIN ALTER TABLE t ADD e int; INSERT INTO t SELECT (r).*; INSERT INTO log VALUES (r::text); END $$;
TABLE t;
TABLE log;
-- may be refused
DO $$ DECLARE r pair := ROW(1, '\x41'); BEGIN ALTER TYPE pair ALTER ATTRIBUTE b TYPE text; INSERT INTO log VALUES (r::text); END $$;
TABLE log;
CREATE TABLE u (a int, b text, c text);
INSERT INTO u VALUES (1, 'b', 'c');
DO $$ DECLARE rows u[] := ARRAY(SELECT u FROM u); BEGIN ALTER TABLE u ADD d int; ALTER TABLE u RENAME b TO e; INSERT INTO u SELECT * FROM unnest(rows); END $$;
-- refused
DO $$ DECLARE rows u[] := ARRAY(SELECT u FROM u); BEGIN ALTER TABLE u DROP e; INSERT INTO log VALUES ((rows[1]).c); RAISE SQLSTATE 'UNDO1'; EXCEPTION WHEN SQLSTATE 'UNDO1' THEN END $$;
-- refused
DO $$ DECLARE r record; BEGIN SELECT u AS v INTO r FROM u; ALTER TABLE u DROP e; INSERT INTO log VALUES ((r.v).c); RAISE SQLSTATE 'UNDO1'; EXCEPTION WHEN SQLSTATE 'UNDO1' THEN END $$;
TABLE u;

-- A composite result satisfies its domain, and is a row of its type in FROM.
CREATE TYPE span AS (low int, high int);
CREATE DOMAIN valid_span AS span CHECK ((VALUE).low <= (VALUE).high);
CREATE DOMAIN given_span AS span NOT NULL;
CREATE FUNCTION in_sql(int) RETURNS valid_span LANGUAGE sql AS 'SELECT ROW($1, 2)';
CREATE FUNCTION in_plpgsql(int) RETURNS valid_span LANGUAGE plpgsql AS 'BEGIN RETURN ROW($1, 2); END';
CREATE FUNCTION as_output(int, OUT s valid_span) LANGUAGE sql AS 'SELECT ROW($1, 2)::span';
CREATE FUNCTION as_set(int) RETURNS SETOF valid_span LANGUAGE sql AS 'SELECT ROW($1, 2)';
CREATE FUNCTION as_unchecked_set(int) RETURNS SETOF valid_span LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT $1, 2; END';
CREATE FUNCTION as_null() RETURNS given_span LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
SELECT in_sql(1)::text, in_plpgsql(1)::text, as_output(1)::text, as_set(1)::text, as_unchecked_set(3)::text, in_sql(NULL)::text;
SELECT in_sql(3)::text;
SELECT * FROM in_plpgsql(3);
SELECT as_output(3)::text;
SELECT * FROM as_set(3);
SELECT as_null() IS NULL;
CREATE TABLE t (a int, b text);
INSERT INTO t VALUES (1, 'x'), (2, NULL);
CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';
CREATE FUNCTION get_span() RETURNS span LANGUAGE sql AS 'SELECT 1, 2';
SELECT s::text, pg_typeof(s)::text, to_json(s)::text, x, s = get_span() FROM get_span() s (x, y);
SELECT r::text, pg_typeof(r)::text, r IS NULL, (r).b FROM t JOIN list_rows() r ON r.a = t.a + 1;
SELECT to_json(r)::text FROM list_rows() WITH ORDINALITY r;
SELECT json_agg(r ORDER BY a)::text, array_agg(r ORDER BY a)::text FROM list_rows() r;

CREATE TABLE users (id int);
INSERT INTO users VALUES (1);
CREATE FUNCTION get_user(u int) RETURNS text LANGUAGE sql AS 'SELECT to_json(u)::text FROM users AS u WHERE id = $1';
SELECT get_user(1);
CREATE FUNCTION add_user(users int) RETURNS int LANGUAGE sql AS 'INSERT INTO users VALUES (users); INSERT INTO users SELECT users + 1 RETURNING id';
SELECT add_user(2);
CREATE FUNCTION sum_items(items int[]) RETURNS bigint LANGUAGE sql AS 'SELECT sum(items.n + other.size) FROM unnest(items) AS items(n), (SELECT cardinality(items) AS size) AS other';
SELECT sum_items('{1,2}');
