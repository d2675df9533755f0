-- RETURN QUERY keeps the rows that precede an error.
CREATE TABLE t (n int);
INSERT INTO t VALUES (3), (2), (0), (1);
CREATE FUNCTION list_quotients() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 6 / n FROM t; EXCEPTION WHEN division_by_zero THEN RETURN NEXT FOUND::int; END $$;
SELECT * FROM list_quotients();
CREATE FUNCTION divide(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 6 / n; END $$;
CREATE FUNCTION list_pairs() RETURNS TABLE (a int, b int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..2 LOOP BEGIN RETURN QUERY EXECUTE 'SELECT n, divide(n) FROM t'; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$;
SELECT * FROM list_pairs();

-- PG_CONTEXT names each caller.
CREATE TABLE t (n int);
CREATE TABLE log (context text);
CREATE FUNCTION get_context(OUT context text) LANGUAGE plpgsql AS $$ BEGIN GET DIAGNOSTICS context = PG_CONTEXT; END $$;
CREATE FUNCTION log_context() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE c text; BEGIN c := get_context(); INSERT INTO log VALUES (c); RETURN NEW; END $$;
CREATE TRIGGER log_context AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION log_context();
CREATE FUNCTION add_row(n int) RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (n)';
CREATE FUNCTION import_rows() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (1); PERFORM add_row(2); EXECUTE 'INSERT INTO t VALUES (3)'; END $$;
SELECT import_rows();
DO $$ BEGIN BEGIN PERFORM import_rows(); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; INSERT INTO t VALUES (4); END $$;
CREATE FUNCTION get_error_context(OUT context text) LANGUAGE plpgsql AS $$ BEGIN RAISE 'error'; EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT; END $$;
DO $$ BEGIN INSERT INTO log VALUES (get_error_context()); END $$;
TABLE log;

-- A deferred trigger has the session's settings, and not those of the function that has written its row.
CREATE SCHEMA internal;
CREATE TABLE t (n int);
CREATE TABLE log (actor text);
CREATE TABLE internal.log (actor text);
CREATE FUNCTION log_actor() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (current_setting('app.actor')); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER log_actor AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_actor();
CREATE FUNCTION add_row() RETURNS void LANGUAGE sql SET app.actor = 'inner' AS 'INSERT INTO public.t VALUES (1)';
CREATE FUNCTION add_rows() RETURNS void LANGUAGE sql SET search_path = internal, public AS 'SELECT add_row(); INSERT INTO t VALUES (2)';
SET app.actor = 'session';
BEGIN;
SELECT add_rows();
COMMIT;
SELECT (SELECT array_agg(actor) FROM log), (SELECT count(*) FROM internal.log);

-- A deferred trigger has the settings of the commit after the last one has been reset.
CREATE SCHEMA internal;
CREATE TABLE t (n int);
CREATE TABLE log (n int);
CREATE TABLE internal.log (n int);
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.n); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER log_row AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row();
SET search_path = internal, public;
BEGIN;
INSERT INTO t VALUES (1);
RESET search_path;
COMMIT;
SELECT (SELECT count(*) FROM log), (SELECT count(*) FROM internal.log);

-- Deferred triggers fire in the order of their rows across several COPY statements.
CREATE TABLE t (n int);
CREATE TABLE log (numbers text);
INSERT INTO log VALUES ('');
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE log SET numbers = numbers || ' ' || NEW.n; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER log_row AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row();
BEGIN;
-- data: "1\n2\n3\n4\n5\n6\n7\n8\n9\n"
COPY t FROM STDIN;
-- data: "10\n"
COPY t FROM STDIN;
INSERT INTO t VALUES (11);
COMMIT;
TABLE log;

-- A cursor and a loop deliver the rows before the one that fails.
CREATE FUNCTION fetch_rows(row_count int) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE q int; c CURSOR FOR SELECT 6 / (3 - n) FROM generate_series(1, 5) n; BEGIN OPEN c; FOR i IN 1..row_count LOOP FETCH c INTO q; RETURN NEXT q; END LOOP; CLOSE c; EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1; END $$;
SELECT n, ARRAY(SELECT fetch_rows(n)) FROM generate_series(0, 4) n;
CREATE FUNCTION fetch_last(OUT q int) LANGUAGE plpgsql AS $$ DECLARE c SCROLL CURSOR FOR SELECT 6 / (3 - n) FROM generate_series(1, 5) n; BEGIN OPEN c; FETCH LAST FROM c INTO q; END $$;
SELECT fetch_last();
CREATE FUNCTION count_rows(failing int, last int, OUT row_count int, OUT state text) LANGUAGE plpgsql AS $$ DECLARE q int; BEGIN row_count := 0; FOR q IN SELECT 1 / (failing - n) FROM generate_series(1, 200) n LOOP row_count := row_count + 1; EXIT WHEN row_count = last; END LOOP; EXCEPTION WHEN division_by_zero THEN state := SQLSTATE; END $$;
SELECT * FROM unnest(ARRAY[1, 2, 10, 11, 12, 60, 61, 62, 111, 201]) failing, unnest(ARRAY[5, 30, 1000]) last, count_rows(failing, last);
CREATE FUNCTION list_rows() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT 6 / (3 - n) AS q FROM generate_series(1, 5) n; BEGIN FOR r IN c LOOP RETURN NEXT r.q; END LOOP; EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1; END $$;
SELECT * FROM list_rows();
