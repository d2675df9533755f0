-- A BEFORE ROW trigger changes the current, a later, an earlier or another row, with an integer key.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = v WHERE v = 2');
UPDATE t SET v = 20 WHERE id = '2';
DELETE FROM t WHERE id = '2' RETURNING v;
UPDATE t SET v = v + 10;
DELETE FROM t;
UPDATE t SET v = n FROM generate_series(1, 2) n WHERE v = n;
DELETE FROM t USING generate_series(1, 2) n WHERE v = n;
UPDATE t SET v = v + 10 WHERE v > 2 RETURNING v;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
DELETE FROM t WHERE v > 10;
DELETE FROM t WHERE id = '4';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET id = ''9'' WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t');
UPDATE t SET v = 0 WHERE id = '1';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = -v WHERE v = 23');
UPDATE t SET v = v + 10 WHERE v > 10 RETURNING v;
SELECT id, v FROM t ORDER BY id;

-- A BEFORE ROW trigger changes the current, a later, an earlier or another row, with a composite key.
CREATE TABLE t (v int, id text, part float8 DEFAULT 1, PRIMARY KEY (id, part));
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = v WHERE v = 2');
UPDATE t SET v = 20 WHERE id = '2';
DELETE FROM t WHERE id = '2' RETURNING v;
UPDATE t SET v = v + 10;
DELETE FROM t;
UPDATE t SET v = n FROM generate_series(1, 2) n WHERE v = n;
DELETE FROM t USING generate_series(1, 2) n WHERE v = n;
UPDATE t SET v = v + 10 WHERE v > 2 RETURNING v;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
DELETE FROM t WHERE v > 10;
DELETE FROM t WHERE id = '4';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET id = ''9'' WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t');
UPDATE t SET v = 0 WHERE id = '1';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = -v WHERE v = 23');
UPDATE t SET v = v + 10 WHERE v > 10 RETURNING v;
SELECT id, v FROM t ORDER BY id;

-- A BEFORE ROW trigger changes the current, a later, an earlier or another row, with a temp table.
CREATE TEMP TABLE t (id serial PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = v WHERE v = 2');
UPDATE t SET v = 20 WHERE id = '2';
DELETE FROM t WHERE id = '2' RETURNING v;
UPDATE t SET v = v + 10;
DELETE FROM t;
UPDATE t SET v = n FROM generate_series(1, 2) n WHERE v = n;
DELETE FROM t USING generate_series(1, 2) n WHERE v = n;
UPDATE t SET v = v + 10 WHERE v > 2 RETURNING v;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
DELETE FROM t WHERE v > 10;
DELETE FROM t WHERE id = '4';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET id = ''9'' WHERE v = 14');
UPDATE t SET v = 0 WHERE v > 10;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('DELETE FROM t');
UPDATE t SET v = 0 WHERE id = '1';
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = -v WHERE v = 23');
UPDATE t SET v = v + 10 WHERE v > 10 RETURNING v;
SELECT id, v FROM t ORDER BY id;

-- An exclusive transaction, and exception blocks inside and around the statement.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = 0 WHERE id = 4');
BEGIN;
CREATE TABLE other (id int);
DELETE FROM t WHERE id = 1;
DELETE FROM t WHERE id = 4;
ROLLBACK;
DO $$ BEGIN DELETE FROM t; EXCEPTION WHEN triggered_data_change_violation THEN DELETE FROM t WHERE id = 1; END $$;
CREATE FUNCTION undo_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET v = 0; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN OLD; END $$;
CREATE OR REPLACE TRIGGER a BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION undo_update();
DELETE FROM t WHERE id < 4 RETURNING v;

-- A BEFORE STATEMENT trigger runs after the statement has taken its snapshot.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH STATEMENT EXECUTE FUNCTION run_argument('UPDATE t SET v = 100 WHERE id = 2');
DELETE FROM t WHERE v = 2;
UPDATE t SET v = 0 WHERE id = 2;
DELETE FROM t WHERE v = 100;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH STATEMENT EXECUTE FUNCTION run_argument('DELETE FROM t WHERE id = 3');
UPDATE t SET v = 0 WHERE id = 3;
DELETE FROM t;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH STATEMENT EXECUTE FUNCTION run_argument('INSERT INTO t SELECT max(id) + 1, 0 FROM t');
UPDATE t SET v = 50 WHERE id = 5;
BEGIN;
CREATE TABLE other (id int);
UPDATE t SET v = v + 1;
COMMIT;
SELECT * FROM t ORDER BY id;
DELETE FROM t;

-- A function of the statement changes its rows.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_sql(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 7; END $$;
UPDATE t SET v = run_sql('UPDATE t SET v = 0 WHERE id = 1') WHERE id = 1;
UPDATE t SET v = run_sql('DELETE FROM t WHERE id = ' || id + 1);
UPDATE t SET v = 0 WHERE id = 1 AND run_sql('DELETE FROM t WHERE id = 1') > 0;
UPDATE t SET v = n FROM run_sql('UPDATE t SET v = 0') n;
UPDATE t SET v = 0 RETURNING run_sql('UPDATE t SET v = 9 WHERE id = 4');
DELETE FROM t WHERE run_sql('UPDATE t SET v = 0 WHERE id = ' || id) > 0;
DELETE FROM t WHERE id = (SELECT run_sql('DELETE FROM t') - 6);
DELETE FROM t RETURNING run_sql('DELETE FROM t WHERE id = 4');
DELETE FROM t WHERE id = (SELECT run_sql('INSERT INTO t VALUES (7, 7)'));
UPDATE t SET v = 0 WHERE id < 3 RETURNING run_sql('UPDATE t SET v = v - 1 WHERE id = ' || id);
UPDATE t SET v = run_sql('UPDATE t SET v = 0 WHERE id = 4') WHERE id = 3;

-- The action of a foreign key is a statement of its own.
CREATE TABLE parents (id int PRIMARY KEY);
INSERT INTO parents VALUES (1), (2);
CREATE TABLE t (id int PRIMARY KEY, v int, parent_id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 2);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 2 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = 0 WHERE v = 3');
DELETE FROM parents WHERE id = 2;
UPDATE parents SET id = 3 WHERE id = 2;
DELETE FROM parents;

-- An upsert meets a row that it, a trigger or a function has changed.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION run_sql(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 7; END $$;
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = run_sql('DELETE FROM t WHERE id = 1');
INSERT INTO t VALUES (1, run_sql('UPDATE t SET v = 0')) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
INSERT INTO t VALUES (5, run_sql('INSERT INTO t VALUES (5, 0)')) ON CONFLICT (id) DO UPDATE SET v = excluded.v WHERE false;
INSERT INTO t VALUES (5, run_sql('INSERT INTO t VALUES (5, 0)')) ON CONFLICT DO NOTHING;
INSERT INTO t VALUES (4, run_sql('DELETE FROM t WHERE id = 4')) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
CREATE OR REPLACE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('UPDATE t SET v = 0 WHERE id = 2');
INSERT INTO t VALUES (2, 9) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
INSERT INTO t VALUES (1, 9), (2, 9) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
INSERT INTO t VALUES (1, 9), (3, 9) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
CREATE FUNCTION normalize_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := abs(NEW.id); RETURN NEW; END $$;
CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION normalize_id();
INSERT INTO t VALUES (8, 1), (-8, 2) ON CONFLICT (id) DO UPDATE SET v = excluded.v;

-- A function in the rows of an upsert sees the earlier rows.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t (id, v) VALUES ('1', 1), ('2', 2), ('3', 3), ('4', 4);
CREATE FUNCTION sum_values() RETURNS bigint LANGUAGE sql AS 'SELECT sum(v) FROM t';
INSERT INTO t SELECT n, sum_values() FROM generate_series(3, 6) n ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t VALUES (1, sum_values()), (7, sum_values()), (2, sum_values()) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t VALUES (8, 1), (9, (SELECT sum_values())) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t SELECT id + 2, sum_values() FROM t WHERE id > 6 ORDER BY id ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t SELECT n, sum_values() FROM generate_series(11, 13) n ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO t SELECT 14, sum_values() UNION ALL SELECT 15, sum_values() ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t SELECT n, 1 FROM generate_series(16, 19) n WHERE sum_values() % 4 <> 3 ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t SELECT * FROM (SELECT n, sum_values() FROM generate_series(20, 21) n) s ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
CREATE FUNCTION list_sums(int) RETURNS SETOF bigint LANGUAGE sql AS 'SELECT sum(v) FROM t';
INSERT INTO t SELECT n, total FROM generate_series(22, 23) n, list_sums(n) total ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET v = sum_values() RETURNING *;
WITH s AS (SELECT n, sum_values() FROM generate_series(22, 23) n) INSERT INTO t SELECT * FROM s ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t VALUES (1, sum_values()), (1, sum_values()) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
INSERT INTO t SELECT 99, sum_values() FROM generate_series(1, 2) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() = 1 THEN EXECUTE TG_ARGV[0]; END IF; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION run_argument('SELECT 1');
INSERT INTO t SELECT id + 1, sum_values() FROM t WHERE id > 21 ORDER BY id ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO t VALUES (1, sum_values()), (30, sum_values()) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;

-- So does a default.
CREATE TABLE t (id serial PRIMARY KEY, name text UNIQUE, v bigint);
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
ALTER TABLE t ALTER v SET DEFAULT count_rows();
INSERT INTO t (name) VALUES ('a'), ('b') ON CONFLICT (name) DO UPDATE SET v = excluded.v RETURNING name, v;
INSERT INTO t (name, v) VALUES ('c', DEFAULT), ('d', 0), ('a', DEFAULT) ON CONFLICT (name) DO UPDATE SET v = excluded.v RETURNING name, v;
INSERT INTO t (name, v) VALUES ('e', count_rows()), ('e', 0) ON CONFLICT (name) DO UPDATE SET v = excluded.v;
