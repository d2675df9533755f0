-- SQL functions: arguments, defaults, overloads and results. No line of a body may end with a semicolon.
CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql STRICT AS $$ SELECT coalesce(a, '?') || b $$;
SELECT add(1, 2), add(1), add(b => 5, a => 1), add(1, b := 7), add('a', 'b'), add(NULL::text, 'b'), public.add(1::int2);
-- parameters: ["4"]
SELECT add($1, 1);
SELECT add(1.5, 2);
SELECT add(c => 1);
SELECT add(2147483647, 1);
CREATE FUNCTION add(x int, y int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 10) RETURNS bigint LANGUAGE sql AS 'SELECT 1::bigint';
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 20) RETURNS int LANGUAGE sql RETURN a * b;
SELECT add(2);
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT n FROM missing';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION broken() RETURNS SETOF missing_points LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION sum_all(VARIADIC numbers int[]) RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM unnest(numbers) n';
SELECT sum_all(1, 2, 3), sum_all(VARIADIC ARRAY[4, 5]);
DROP FUNCTION add;
DROP FUNCTION add(text, text), sum_all;
DROP FUNCTION IF EXISTS add(text, text);
ALTER FUNCTION add RENAME TO multiply;
SELECT multiply(2, 3);
SELECT add(2, 3);

-- Sets, rows and output parameters.
CREATE TABLE t (id int PRIMARY KEY, name text, price numeric(6, 2));
INSERT INTO t VALUES (1, 'a', 1.5), (2, 'b', NULL), (3, 'c c', 3);
CREATE FUNCTION list_rows(min_id int) RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT * FROM t WHERE id >= min_id ORDER BY id';
CREATE FUNCTION find_row(int) RETURNS t LANGUAGE sql AS 'SELECT * FROM t WHERE id = $1';
CREATE FUNCTION format_row(r t) RETURNS text LANGUAGE sql AS 'SELECT r.name || r.id';
CREATE FUNCTION divide(a int, b int, OUT quotient int, OUT remainder int) LANGUAGE plpgsql AS 'BEGIN quotient := a / b; remainder = a % b; END';
CREATE FUNCTION list_squares(n int) RETURNS TABLE (base int, square bigint) LANGUAGE plpgsql AS $$ BEGIN
    FOR i IN 1..n LOOP base := i; square := i * i; RETURN NEXT; END LOOP; RETURN QUERY SELECT 0, 0::bigint; END $$;
SELECT * FROM list_rows(2);
SELECT list_rows(2);
SELECT find_row(3), (find_row(1)).name, find_row(9) IS NULL;
SELECT * FROM find_row(9);
SELECT format_row(t) FROM t;
SELECT divide(7, 2), d.* FROM divide(9, 4) d;
SELECT * FROM list_squares(3) WITH ORDINALITY;
SELECT id, s.square FROM t, list_squares(t.id) s;
SELECT id, s.* FROM t LEFT JOIN LATERAL list_rows(t.id + 1) AS s (other_id) ON true;
DROP TABLE t;
DROP TABLE t CASCADE;
SELECT find_row(1);

-- Declarations and control flow.
CREATE TABLE t (id int PRIMARY KEY, name varchar(3));
INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL);
CREATE FUNCTION run_loops() RETURNS text LANGUAGE plpgsql AS $$ <<outer_block>>
    DECLARE output text := ''; n int NOT NULL DEFAULT 0; r record; whole t%ROWTYPE; label t.name%TYPE; numbers int[] := '{}'; BEGIN
    <<counting>> LOOP n := n + 1; CONTINUE WHEN n = 2; EXIT counting WHEN n > 3; output := output || n; END LOOP; WHILE n > 2
    LOOP n := n - 1; END LOOP; FOR i IN REVERSE 10..1 BY 4 LOOP numbers := numbers || i; END LOOP; numbers[2] := 7; FOREACH n
    IN ARRAY numbers LOOP output := output || ',' || n; END LOOP; FOR r IN SELECT * FROM t ORDER BY id LOOP
    CASE r.id WHEN 1, 2 THEN output := output || r.name; ELSE output := output || '-'; END CASE; END LOOP; DECLARE
    n text := 'inner'; BEGIN output := output || n || outer_block.n; END; SELECT * INTO whole FROM t WHERE id = 2; whole.name
    := 'xyz'; IF NOT FOUND THEN RETURN 'missing'; ELSIF whole.id = 2 THEN label := whole.name; END IF; RETURN
    output || label || whole::text; END $$;
SELECT run_loops();
DO $$ DECLARE label t.name%TYPE := 'long'; BEGIN END $$;
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t WHERE false; END $$;
DO $$ DECLARE id int; BEGIN PERFORM id FROM t; END $$;
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;
DO $$ BEGIN ASSERT 1 = 2, 'unequal'; END $$;
DO $$ BEGIN IF true THEN END $$;
CREATE FUNCTION omit_return() RETURNS int LANGUAGE plpgsql AS 'BEGIN END';
SELECT omit_return();
CREATE FUNCTION compute_factorial(n int) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n = 0 THEN 1 ELSE n * compute_factorial(n - 1) END; END';
SELECT compute_factorial(25);
SELECT compute_factorial(-1);
CREATE FUNCTION read_cursor() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR (min_id int) FOR SELECT id FROM t WHERE id >= min_id ORDER BY id; a
    int; b int; BEGIN OPEN c(2); FETCH c INTO a; FETCH c INTO b; CLOSE c; FOR r IN c(3) LOOP a := a + r.id; END LOOP; RETURN a || ' ' || b; END $$;
SELECT read_cursor();

-- Writes, dynamic statements and exception blocks.
CREATE TABLE t (id serial PRIMARY KEY, name text UNIQUE);
CREATE FUNCTION add_name(new_name text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE new_id int; key_name text; BEGIN
    INSERT INTO t (name) VALUES (new_name || (SELECT count(*) FROM t)); BEGIN
    INSERT INTO t (name) VALUES (NULL); INSERT INTO t (name) VALUES (new_name) RETURNING id INTO new_id; RETURN new_id; EXCEPTION
    WHEN division_by_zero OR unique_violation THEN GET STACKED DIAGNOSTICS key_name = CONSTRAINT_NAME; RETURN SQLSTATE || key_name; END; END $$;
SELECT add_name('a');
SELECT add_name('a');
SELECT add_name(name) FROM t WHERE name LIKE 'a_' ORDER BY id;
SELECT * FROM t;
BEGIN;
SELECT add_name('b'), add_name('b');
SAVEPOINT s;
SELECT length(add_name('c')) / (count(*) - count(*)) FROM t;
ROLLBACK TO s;
CREATE TABLE u (n int);
SELECT add_name('b'), add_name('d');
COMMIT;
CREATE FUNCTION delete_rows(table_name text, max_id int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; rest bigint; BEGIN
    EXECUTE format('DELETE FROM %I WHERE id <= $1', table_name) USING max_id; GET DIAGNOSTICS n = ROW_COUNT; EXECUTE
    'SELECT count(*) FROM ' || quote_ident(table_name) INTO rest; RETURN 100 * n + rest; END $$;
SELECT delete_rows('t', 3);
BEGIN READ ONLY;
SELECT delete_rows('t', 100);
ROLLBACK;
DO $$ BEGIN DELETE FROM t; RAISE EXCEPTION 'value % and %%', 1 USING ERRCODE = '22023', HINT = 'none'; END $$;
DO $$ BEGIN DELETE FROM t; RAISE unique_violation; EXCEPTION WHEN integrity_constraint_violation THEN INSERT INTO u VALUES (1); END $$;
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN INSERT INTO u VALUES (2); RAISE; END $$;
CREATE FUNCTION write_in_stable() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM t; END';
SELECT write_in_stable();
CREATE PROCEDURE add_number(n int, INOUT total bigint DEFAULT NULL) LANGUAGE plpgsql AS 'BEGIN INSERT INTO u VALUES (n); total := (SELECT sum(u.n) FROM u); END';
CALL add_number(5);
DO $$ DECLARE total bigint; BEGIN CALL add_number(1, total); INSERT INTO u VALUES (total); END $$;
SELECT add_number(1);
CALL add_name('a');

-- Schema changes in a block.
DO $$ BEGIN CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES; ALTER TABLE t ADD n int DEFAULT 4; UPDATE t SET n = n + 1; END $$;
DO $$ BEGIN CREATE TABLE u (n int); CREATE TABLE t (id int); EXCEPTION WHEN duplicate_table THEN INSERT INTO t DEFAULT VALUES; END $$;
SELECT * FROM u;
DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_constraint WHERE conname = 'positive') THEN ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0); END IF; END $$;
DO $$ BEGIN ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
DO $$ BEGIN ALTER TABLE t ALTER n TYPE bigint; FOR i IN 1..3 LOOP EXECUTE format('CREATE TABLE part_%s AS SELECT * FROM t', i); END LOOP; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN SELECT tablename FROM pg_tables WHERE tablename IN ('part_1', 'part_2') LOOP EXECUTE 'DROP TABLE ' || r.tablename; END LOOP; END $$;
DO $$ BEGIN DROP TABLE t; RAISE 'undone'; END $$;
DO $$ BEGIN CREATE TEMP TABLE scratch AS SELECT 9 AS n; INSERT INTO t (n) SELECT n FROM scratch; DROP TABLE scratch; TRUNCATE part_3; END $$;
CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
SELECT pg_temp.get_one();
SELECT get_one();
DROP FUNCTION pg_temp.get_one();

-- A volatile call runs once for each row, also if its result is unused, and its statement does not see its writes.
CREATE TABLE calls (id serial PRIMARY KEY, n int);
CREATE FUNCTION record_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls (n) VALUES (n) RETURNING n';
CREATE FUNCTION count_calls() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM calls';
CREATE FUNCTION count_current_calls() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM calls';
SELECT count(*) FROM (SELECT record_call(n) FROM generate_series(1, 3) n) s;
SELECT record_call(n + 10), count_calls(), count_current_calls() FROM calls;
SELECT a + a FROM (SELECT record_call(20) AS a) s WHERE a > 0;
SELECT record_call(30) BETWEEN 1 AND 40, coalesce(record_call(31), record_call(32)), nullif(record_call(33), 1), record_call(34) IN (1, 2);
SELECT record_call(n + 40) FROM generate_series(1, 5) n ORDER BY n DESC LIMIT 2;
SELECT record_call(n + 50) FROM generate_series(1, 3) n ORDER BY 1 DESC LIMIT 1;
SELECT n FROM generate_series(1, 3) n WHERE record_call(60) > 0;
SELECT greatest(record_call(70), 1), record_call(71) / 2, record_call(72)::text, CASE record_call(73) WHEN 1 THEN 1 WHEN 2 THEN 2 END;
SELECT record_call(n + 80) FROM generate_series(1, 3) n OFFSET 2;
WITH c AS (SELECT record_call(90) AS n) SELECT * FROM c, c AS d;
UPDATE calls SET n = record_call(n + 100) WHERE n < 3;
CREATE TABLE t (id int PRIMARY KEY, n bigint);
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
INSERT INTO t VALUES (1, count_rows()), (2, count_rows()) RETURNING *;
INSERT INTO t SELECT g, count_rows() FROM generate_series(3, 4) g RETURNING *;
INSERT INTO t SELECT id + 4, count_rows() FROM t RETURNING *;
SELECT id FROM t WHERE record_call(id) > 0 AND n = 2;
SELECT count(*) FROM t, record_call(200);
SELECT id, a FROM t, (VALUES (record_call(202))) x (a) ORDER BY 1;
SELECT a, b, c FROM t, (SELECT record_call(201) AS a) x, (VALUES (record_call(201))) y (b), unnest(ARRAY[record_call(201)]) c;
SELECT count(DISTINCT a), count(DISTINCT b) FROM t CROSS JOIN gen_random_uuid() a, (SELECT random() AS b) x;
SELECT * FROM t LEFT JOIN record_call(2) r ON r = id;
SELECT DISTINCT ON (id) record_call(id) FROM t WHERE id = 1;
CREATE FUNCTION list_calls(int) RETURNS SETOF calls LANGUAGE sql AS 'INSERT INTO calls (n) VALUES ($1) RETURNING *';
SELECT c.*, t.id FROM t LEFT JOIN list_calls(3) c ON c.n = t.id;
SELECT list_calls(300) FROM t WHERE id < 3;

-- Functions in definitions, and the catalog.
CREATE SCHEMA app;
CREATE FUNCTION app.normalize_name(name text, OUT result text) LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 5 AS 'SELECT lower(name)';
CREATE FUNCTION list_pairs(a int, b text DEFAULT 'x', VARIADIC c int[] DEFAULT '{}') RETURNS TABLE (x int, "Y" text)
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = app, public ROWS 5 AS $$ BEGIN RETURN QUERY SELECT a, normalize_name(b); END $$;
CREATE PROCEDURE do_nothing(a int, INOUT b int) LANGUAGE sql AS 'SELECT 1';
COMMENT ON FUNCTION list_pairs IS 'pairs';
SELECT * FROM list_pairs(1, 'AB');
CREATE TABLE t (name text DEFAULT app.normalize_name('X') CHECK (app.normalize_name(name) <> 'bad'));
CREATE UNIQUE INDEX t_name ON t (app.normalize_name(name));
CREATE VIEW v AS SELECT app.normalize_name(name) FROM t;
INSERT INTO t VALUES (DEFAULT), ('Ab');
INSERT INTO t VALUES ('AB');
INSERT INTO t VALUES ('BAD');
SELECT * FROM v;
DROP FUNCTION app.normalize_name;
DROP SCHEMA app;
SELECT proname, prokind, provolatile, proisstrict, proretset, prorettype::regtype::text, pronargs, pronargdefaults, proargnames,
    proargmodes::text, proallargtypes::text, proargtypes::text, proconfig, prosrc, procost, prorows, oid::regprocedure::text, oid::regproc::text,
    pg_get_functiondef(oid), pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid),
    pg_function_is_visible(oid), obj_description(oid, 'pg_proc') FROM pg_proc WHERE pronamespace IN ('app'::regnamespace, 'public'::regnamespace);
SELECT 'app.normalize_name(text)'::regprocedure::text, to_regproc('list_pairs')::text, to_regproc('normalize_name')::text;
SELECT routine_name::text, routine_type::text, data_type::text, external_language::text FROM information_schema.routines WHERE routine_schema = 'public';
DROP FUNCTION app.normalize_name CASCADE;
INSERT INTO t VALUES (DEFAULT), ('BAD'), ('AB');
SELECT * FROM v;

-- A view keeps the row type of its function from changing, and an index finds its function in the search_path.
CREATE SCHEMA app;
SET search_path = app, public;
CREATE TABLE t (a text, b text);
CREATE FUNCTION copy_text(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE INDEX ON t (copy_text(b));
CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';
CREATE VIEW v AS SELECT b FROM list_rows();
-- refused
ALTER TABLE t DROP a;

-- A body without quotes and a parameter's default keep the search_path of their creation.
CREATE SCHEMA other;
CREATE TABLE t AS SELECT 1 AS n;
CREATE TABLE other.t AS SELECT 2 AS n;
CREATE SEQUENCE s;
CREATE SEQUENCE other.s START 100;
CREATE FUNCTION read_quoted() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n FROM t; END';
CREATE FUNCTION read_unquoted(x bigint DEFAULT nextval('s'), y int DEFAULT read_quoted()) RETURNS text RETURN concat_ws(' ', x, y, (SELECT n FROM t), read_quoted(), nextval('s'));
CREATE PROCEDURE add_ten() BEGIN ATOMIC UPDATE t SET n = n + 10; END;
SET search_path = other;
CALL public.add_ten();
SELECT public.read_unquoted();
RESET search_path;
CREATE TEMP TABLE t AS SELECT 3 AS n;
SELECT read_unquoted();
DROP TABLE t;
DROP SCHEMA other CASCADE;
CREATE FUNCTION f(x timestamptz DEFAULT '2020-01-01 00:00+02', y timestamptz DEFAULT '-infinity', z date DEFAULT '2020-01-01') RETURNS timestamptz RETURN x;
-- refused
CREATE FUNCTION g(x timestamptz DEFAULT '2020-01-01') RETURNS timestamptz RETURN x;

-- refused
CREATE FUNCTION f() RETURNS timestamptz RETURN timestamptz '2020-01-01';

-- A stored call has its function's defaults and volatility.
CREATE FUNCTION f(x int DEFAULT 1) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x';
CREATE TABLE t AS SELECT 1 AS id;
ALTER TABLE t ADD n int DEFAULT f();
CREATE OR REPLACE FUNCTION f(x int DEFAULT 1) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x + 1';
SELECT * FROM t;
BEGIN;
-- refused
CREATE OR REPLACE FUNCTION f(x int DEFAULT 5) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x';
ROLLBACK;
BEGIN;
-- refused
ALTER FUNCTION f VOLATILE;
ROLLBACK;

-- A body without quotes would not follow a rename.
CREATE TABLE t (a int, b int);
CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM t);
ALTER TABLE t RENAME b TO c;
BEGIN;
-- refused
ALTER TABLE t RENAME a TO b;
ROLLBACK;
-- refused
ALTER TABLE t RENAME TO u;

CREATE TABLE t (a int);
CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM t);
-- refused
DROP TABLE t CASCADE;

CREATE TABLE t (a int, b int);
CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM t);
-- refused
ALTER TABLE t DROP a CASCADE;
