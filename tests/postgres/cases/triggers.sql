-- BEFORE triggers change and skip rows, in the order of their names. No line of a body may end with a semicolon.
CREATE TABLE t (id serial PRIMARY KEY, name text NOT NULL UNIQUE, version int DEFAULT 0 CHECK (version < 3), doubled int GENERATED ALWAYS AS (version * 2) STORED);
CREATE FUNCTION append_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name := coalesce(NEW.name, NEW.id::text) || TG_ARGV[0]; RETURN NEW; END $$;
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version = OLD.version + 1; RETURN NEW; END $$;
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION append_argument('b');
CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE PROCEDURE append_argument(1);
CREATE TRIGGER c BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.name IS DISTINCT FROM NEW.name) EXECUTE FUNCTION increment_version();
CREATE TRIGGER d BEFORE INSERT OR UPDATE OF name ON t FOR EACH ROW WHEN (NEW.name LIKE 'skip%') EXECUTE FUNCTION skip_row();
CREATE TRIGGER e BEFORE DELETE ON t FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION skip_row();
INSERT INTO t (name) VALUES ('x'), (NULL), ('skip') RETURNING *;
INSERT INTO t (name) VALUES ('x');
INSERT INTO t (name) VALUES ('x') ON CONFLICT (name) DO UPDATE SET name = excluded.name || '!' RETURNING *;
UPDATE t SET name = CASE id WHEN 1 THEN 'skip' ELSE 'y' END RETURNING *;
UPDATE t SET name = name || 'z' RETURNING *;
UPDATE t SET name = name || 'z';
-- data: "p\nskip\n\\N\n"
COPY t (name) FROM STDIN;
DELETE FROM t WHERE id < 3 RETURNING id;
ALTER TABLE t DISABLE TRIGGER a;
ALTER TRIGGER b ON t RENAME TO "B";
ALTER TABLE t RENAME TO u;
ALTER TABLE u ADD extra text DEFAULT 'e';
INSERT INTO u (name) VALUES ('q') RETURNING *;
ALTER TABLE u RENAME id TO code;
ALTER TABLE u ADD id int;
COMMENT ON TRIGGER c ON u IS 'counts';
SELECT tgname, tgtype, tgenabled, tgnargs, tgargs, tgattr::text, tgfoid::regproc::text, pg_get_triggerdef(oid), pg_get_triggerdef(oid, true),
    obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgrelid = 'u'::regclass;
SELECT trigger_name::text, event_manipulation::text, action_statement::text, action_orientation::text, action_timing::text, action_condition::text,
    action_order::int FROM information_schema.triggers;
CREATE TRIGGER a BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION skip_row();
CREATE OR REPLACE TRIGGER a BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION skip_row();
INSERT INTO u (name) VALUES ('r');
SELECT skip_row();
DROP FUNCTION skip_row;
DROP FUNCTION skip_row CASCADE;
DROP TRIGGER a ON u;
DROP TRIGGER IF EXISTS a ON u;
DROP TRIGGER "B" ON u;
INSERT INTO u (name) VALUES ('skip');

-- The order of all kinds of events, also under upserts and the actions of foreign keys.
CREATE TABLE events (id serial PRIMARY KEY, description text);
CREATE TABLE p (id int PRIMARY KEY, n int);
CREATE TABLE c (id text PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events (description)
    VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, OLD::text, to_jsonb(NEW), (SELECT count(*) FROM p),
    (SELECT count(*) FROM c))); RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON p FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON p FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER "After_row" AFTER DELETE ON p FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER before_statement BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON p EXECUTE FUNCTION log_event();
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON p FOR EACH STATEMENT EXECUTE FUNCTION log_event();
CREATE TRIGGER before_row BEFORE UPDATE OR DELETE ON c FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON c FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_statement AFTER DELETE ON c EXECUTE FUNCTION log_event();
INSERT INTO p VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO c VALUES ('a', 1), ('b', 1), ('c', 2);
UPDATE p SET n = 0 WHERE false;
DELETE FROM events RETURNING *;
INSERT INTO p VALUES (3, 30), (4, 40) ON CONFLICT (id) DO UPDATE SET n = excluded.n;
INSERT INTO p VALUES (4, 0) ON CONFLICT DO NOTHING;
DELETE FROM events RETURNING *;
UPDATE p SET id = 20 WHERE id = 2;
DELETE FROM events RETURNING *;
DELETE FROM p WHERE id IN (1, 20);
DELETE FROM events RETURNING *;
TRUNCATE p CASCADE;
DELETE FROM events RETURNING *;
-- data: "7\t7\n8\t8\n"
COPY p FROM STDIN;

-- INSTEAD OF triggers.
CREATE TABLE t (id serial PRIMARY KEY, name text);
CREATE VIEW v AS SELECT id, upper(name) AS name FROM t;
CREATE FUNCTION write_view() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_OP = 'DELETE' THEN DELETE FROM t WHERE id = OLD.id; RETURN OLD; ELSIF NEW.name IS NULL THEN RETURN NULL; ELSIF TG_OP = 'INSERT'
    THEN INSERT INTO t (name) VALUES (lower(NEW.name)) RETURNING id INTO NEW.id; ELSE
    UPDATE t SET name = lower(NEW.name) WHERE id = OLD.id; END IF; RETURN NEW; END $$;
CREATE TRIGGER w INSTEAD OF INSERT OR UPDATE OR DELETE ON v FOR EACH ROW EXECUTE FUNCTION write_view();
CREATE TRIGGER w INSTEAD OF INSERT ON t FOR EACH ROW EXECUTE FUNCTION write_view();
INSERT INTO v (name) VALUES ('A'), (NULL), ('B') RETURNING *;
UPDATE v SET name = name || 'X' WHERE id = 1 RETURNING *;
UPDATE v SET name = NULL;
DELETE FROM v WHERE name = 'B';

-- Constraint triggers.
CREATE TABLE entries (id serial PRIMARY KEY, amount int);
CREATE TABLE checks (id serial PRIMARY KEY, amount int);
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO checks (amount) VALUES (NEW.amount); IF
    (SELECT sum(amount) FROM entries) <> 0 THEN RAISE check_violation; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
INSERT INTO entries (amount) VALUES (1);
BEGIN;
INSERT INTO entries (amount) VALUES (2);
SAVEPOINT s;
INSERT INTO entries (amount) VALUES (3);
SET CONSTRAINTS balanced IMMEDIATE;
ROLLBACK TO s;
ALTER TABLE entries ADD note text;
ROLLBACK TO s;
INSERT INTO entries (amount) VALUES (-2);
SELECT count(*) FROM checks;
COMMIT;
BEGIN;
INSERT INTO entries (amount) VALUES (4);
COMMIT;
SELECT pg_get_triggerdef(oid), tgdeferrable, tginitdeferred FROM pg_trigger WHERE tgname = 'balanced';

-- Triggers that write their own table, recurse and fail.
CREATE TABLE t (id int PRIMARY KEY, depth int, changed_at timestamptz);
CREATE FUNCTION insert_next() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (NEW.id + 1, pg_trigger_depth()); RETURN NEW; END $$;
CREATE TRIGGER a AFTER INSERT ON t FOR EACH ROW WHEN (NEW.id NOT IN (5, 9)) EXECUTE FUNCTION insert_next();
INSERT INTO t VALUES (1, 0), (7, 0);
INSERT INTO t VALUES (6, 0);
INSERT INTO t VALUES (10, 0);
CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW IS DISTINCT FROM OLD THEN NEW.changed_at = '2020-01-01'; END IF; RETURN NEW; END $$;
CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION set_time();
UPDATE t SET depth = 1;
CREATE FUNCTION mark_deleted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET depth = -1 WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER c BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION mark_deleted();
DELETE FROM t WHERE id > 4;

-- VALUES expands a row variable.
CREATE TABLE t (a text, "B" int);
CREATE TABLE history (id serial PRIMARY KEY, day date, a text, b int);
CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (DEFAULT, '2020-01-01', NEW.*); RETURN NULL; END $$;
CREATE TRIGGER a AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION copy_row();
INSERT INTO t VALUES ('x', 1);

-- UPDATE OF names a generated column.
CREATE TABLE t (id int PRIMARY KEY, a int, b int, g int GENERATED ALWAYS AS (a + id) STORED);
CREATE TABLE events (description text);
INSERT INTO t VALUES (1, 1, 1);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (concat(TG_NAME, NEW)); RETURN NEW; END $$;
CREATE TRIGGER a AFTER UPDATE OF g ON t FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER b AFTER UPDATE OF g ON t EXECUTE FUNCTION log_event();
UPDATE t SET a = 2;
UPDATE t SET b = 2;
UPDATE t SET id = 2;
CREATE TRIGGER c BEFORE UPDATE OF g ON t FOR EACH ROW EXECUTE FUNCTION log_event();
UPDATE t SET b = 3;

-- A condition on whole rows follows the table's columns.
CREATE TABLE t (a int, version int);
INSERT INTO t VALUES (1, 0);
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := NEW.version + 1; RETURN NEW; END $$;
CREATE TRIGGER a BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION increment_version();
CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW WHEN (to_jsonb(NEW) ? 'd') EXECUTE FUNCTION increment_version();
ALTER TABLE t ADD b int;
UPDATE t SET b = 1 RETURNING *;
UPDATE t SET b = 1 RETURNING *;
ALTER TABLE t ADD c serial;
UPDATE t SET c = 5 RETURNING *;
SELECT count(*) FROM pg_trigger WHERE pg_get_triggerdef(oid) ILIKE '%old.* is distinct from new.*%';
ALTER TABLE t RENAME c TO d;
UPDATE t SET d = 6 RETURNING *;

-- A deferred trigger has the settings of the time at which it fires.
CREATE TABLE t (n int);
CREATE TABLE events (n int);
CREATE FUNCTION log_setting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (current_setting('app.n')::int); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER a AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_setting();
BEGIN;
SET LOCAL app.n = 1;
INSERT INTO t VALUES (1);
SAVEPOINT s;
SET LOCAL app.n = 2;
INSERT INTO t VALUES (2);
SET LOCAL app.n = 1;
COMMIT;
BEGIN;
SET LOCAL app.n = 3;
INSERT INTO t VALUES (3);
SAVEPOINT s;
SET LOCAL app.n = 'invalid';
COMMIT;
SELECT * FROM t;
