-- A volatile function in an UPDATE or DELETE sees its earlier writes. A subquery and a stable function see none.
CREATE TABLE t (id int PRIMARY KEY, v int, w bigint);
CREATE INDEX ON t (v DESC);
INSERT INTO t SELECT n, n % 3, 0 FROM generate_series(1, 30) n;
CREATE TABLE s (v int, label text);
INSERT INTO s VALUES (0, 'a'), (1, 'b'), (1, 'b');
CREATE FUNCTION count_copies(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t WHERE v = $1; END';
CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN max(w) + 1 FROM t; END';
CREATE FUNCTION sum_stable(int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum(w) FROM t; END';
DELETE FROM t WHERE count_copies(v) > 9 RETURNING id;
DELETE FROM t WHERE v > 0 AND count_copies(v) > 8 AND id > 6 RETURNING id, count_copies(v);
DELETE FROM t x WHERE (SELECT count_copies(x.v)) > 7 AND EXISTS (SELECT FROM t WHERE id = x.id + 3) RETURNING id;
DELETE FROM t WHERE count_copies(v) = ANY (ARRAY[7, 8]) OR id = 30 RETURNING id;
DELETE FROM t USING (VALUES (1), (1)) d(v) WHERE t.v = d.v AND count_copies(t.v + d.v - 1) > 5 RETURNING id;
UPDATE t SET w = get_next() + length(label) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET (w, v) = (SELECT get_next() + s.v, t.v) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET w = get_next() WHERE get_next() < 60 RETURNING *;
UPDATE t SET w = w + count_copies(s.v) FROM s WHERE s.v = t.v RETURNING id, w;
UPDATE t SET w = w + (SELECT count(*) FROM s WHERE s.v = t.v) WHERE count_copies(v) > 0 RETURNING id, w;
UPDATE t SET id = -id WHERE count_copies(v) > 5 RETURNING id;
UPDATE t SET w = 1 / (id - id) WHERE count_copies(v) > 99;
INSERT INTO t SELECT n, 5, sum_stable(n) FROM generate_series(41, 43) n RETURNING *;
INSERT INTO t VALUES (44, 5, sum_stable(1)), (45, 5, sum_stable(2)) RETURNING *;
UPDATE t SET w = count_copies(v) + (SELECT sum(w) FROM t x WHERE x.v = t.v) RETURNING *;
UPDATE t SET w = sum_stable(id) WHERE count_copies(v) > 0 RETURNING *;
UPDATE t SET w = 1 RETURNING sum_stable(id);

-- The same in a temp table.
CREATE TEMP TABLE t (id int PRIMARY KEY, v int, w bigint);
CREATE INDEX ON t (v DESC);
INSERT INTO t SELECT n, n % 3, 0 FROM generate_series(1, 30) n;
CREATE TABLE s (v int, label text);
INSERT INTO s VALUES (0, 'a'), (1, 'b'), (1, 'b');
CREATE FUNCTION count_copies(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t WHERE v = $1; END';
CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN max(w) + 1 FROM t; END';
CREATE FUNCTION sum_stable(int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum(w) FROM t; END';
DELETE FROM t WHERE count_copies(v) > 9 RETURNING id;
DELETE FROM t WHERE v > 0 AND count_copies(v) > 8 AND id > 6 RETURNING id, count_copies(v);
DELETE FROM t x WHERE (SELECT count_copies(x.v)) > 7 AND EXISTS (SELECT FROM t WHERE id = x.id + 3) RETURNING id;
DELETE FROM t WHERE count_copies(v) = ANY (ARRAY[7, 8]) OR id = 30 RETURNING id;
DELETE FROM t USING (VALUES (1), (1)) d(v) WHERE t.v = d.v AND count_copies(t.v + d.v - 1) > 5 RETURNING id;
UPDATE t SET w = get_next() + length(label) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET (w, v) = (SELECT get_next() + s.v, t.v) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET w = get_next() WHERE get_next() < 60 RETURNING *;
UPDATE t SET w = w + count_copies(s.v) FROM s WHERE s.v = t.v RETURNING id, w;
UPDATE t SET w = w + (SELECT count(*) FROM s WHERE s.v = t.v) WHERE count_copies(v) > 0 RETURNING id, w;
UPDATE t SET id = -id WHERE count_copies(v) > 5 RETURNING id;
UPDATE t SET w = 1 / (id - id) WHERE count_copies(v) > 99;
INSERT INTO t SELECT n, 5, sum_stable(n) FROM generate_series(41, 43) n RETURNING *;
INSERT INTO t VALUES (44, 5, sum_stable(1)), (45, 5, sum_stable(2)) RETURNING *;
SELECT * FROM t;
BEGIN;
-- refused
UPDATE t SET w = count_copies(v) + (SELECT sum(w) FROM t x WHERE x.v = t.v) RETURNING *;
ROLLBACK;
BEGIN;
-- refused
UPDATE t SET w = sum_stable(id) WHERE count_copies(v) > 0 RETURNING *;
ROLLBACK;
BEGIN;
-- refused
UPDATE t SET w = 1 RETURNING sum_stable(id);
ROLLBACK;
DROP TABLE t;

-- The same in an exclusive transaction.
BEGIN;
CREATE TABLE t (id int PRIMARY KEY, v int, w bigint);
CREATE INDEX ON t (v DESC);
INSERT INTO t SELECT n, n % 3, 0 FROM generate_series(1, 30) n;
CREATE TABLE s (v int, label text);
INSERT INTO s VALUES (0, 'a'), (1, 'b'), (1, 'b');
CREATE FUNCTION count_copies(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t WHERE v = $1; END';
CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN max(w) + 1 FROM t; END';
CREATE FUNCTION sum_stable(int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum(w) FROM t; END';
DELETE FROM t WHERE count_copies(v) > 9 RETURNING id;
DELETE FROM t WHERE v > 0 AND count_copies(v) > 8 AND id > 6 RETURNING id, count_copies(v);
DELETE FROM t x WHERE (SELECT count_copies(x.v)) > 7 AND EXISTS (SELECT FROM t WHERE id = x.id + 3) RETURNING id;
DELETE FROM t WHERE count_copies(v) = ANY (ARRAY[7, 8]) OR id = 30 RETURNING id;
DELETE FROM t USING (VALUES (1), (1)) d(v) WHERE t.v = d.v AND count_copies(t.v + d.v - 1) > 5 RETURNING id;
UPDATE t SET w = get_next() + length(label) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET (w, v) = (SELECT get_next() + s.v, t.v) FROM s WHERE s.v = 0 RETURNING id, w;
UPDATE t SET w = get_next() WHERE get_next() < 60 RETURNING *;
UPDATE t SET w = w + count_copies(s.v) FROM s WHERE s.v = t.v RETURNING id, w;
UPDATE t SET w = w + (SELECT count(*) FROM s WHERE s.v = t.v) WHERE count_copies(v) > 0 RETURNING id, w;
UPDATE t SET id = -id WHERE count_copies(v) > 5 RETURNING id;
UPDATE t SET w = 1 / (id - id) WHERE count_copies(v) > 99;
INSERT INTO t SELECT n, 5, sum_stable(n) FROM generate_series(41, 43) n RETURNING *;
INSERT INTO t VALUES (44, 5, sum_stable(1)), (45, 5, sum_stable(2)) RETURNING *;
COMMIT;
BEGIN;
CREATE TABLE u (id int);
-- refused
UPDATE t SET w = count_copies(v) + (SELECT sum(w) FROM t x WHERE x.v = t.v) RETURNING *;
ROLLBACK;
BEGIN;
CREATE TABLE u (id int);
-- refused
UPDATE t SET w = sum_stable(id) WHERE count_copies(v) > 0 RETURNING *;
ROLLBACK;
BEGIN;
CREATE TABLE u (id int);
-- refused
UPDATE t SET w = 1 RETURNING sum_stable(id);
ROLLBACK;

-- Triggers, foreign keys, defaults, sequences and writes inside WITH.
CREATE TABLE t (id int PRIMARY KEY, v int, w bigint);
CREATE INDEX ON t (v DESC);
INSERT INTO t SELECT n, n % 3, 0 FROM generate_series(1, 30) n;
CREATE TABLE s (v int, label text);
INSERT INTO s VALUES (0, 'a'), (1, 'b'), (1, 'b');
CREATE FUNCTION count_copies(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t WHERE v = $1; END';
CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN max(w) + 1 FROM t; END';
CREATE FUNCTION sum_stable(int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum(w) FROM t; END';
CREATE TABLE children (parent_id int REFERENCES t ON DELETE CASCADE);
INSERT INTO children SELECT id FROM t;
CREATE TABLE events (id serial PRIMARY KEY, description text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events (description) VALUES (concat(TG_WHEN, TG_LEVEL, OLD.id, ' ', count_copies(1))); IF OLD.id = 1 THEN RETURN NULL; ELSIF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE TRIGGER a BEFORE UPDATE OR DELETE ON t EXECUTE FUNCTION log_event();
CREATE TRIGGER b BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER c AFTER UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER d AFTER UPDATE OR DELETE ON t EXECUTE FUNCTION log_event();
DELETE FROM t WHERE count_copies(v) > 8 RETURNING id;
WITH d AS (DELETE FROM t WHERE count_copies(v) > 7 RETURNING id) SELECT * FROM d;
WITH d AS (DELETE FROM t WHERE id = 11 RETURNING id) DELETE FROM t WHERE id >= (SELECT * FROM d) AND count_copies(v) > 5 RETURNING id;
WITH bounds AS (SELECT max(v) + 3 FROM s) DELETE FROM t WHERE count_copies(v) > (SELECT * FROM bounds) RETURNING id;
-- parameters: ["3", "1"]
DELETE FROM t WHERE count_copies(v) > $1 AND v <> $2 RETURNING id;
CREATE SEQUENCE q;
UPDATE t SET w = nextval('q') WHERE get_next() > 0 RETURNING *;
ALTER TABLE t ALTER w SET DEFAULT get_next();
UPDATE t SET w = DEFAULT FROM s WHERE s.v = 0 RETURNING id, w;
DO $$ DECLARE copy_count int := 2; BEGIN DELETE FROM t WHERE count_copies(v) > copy_count; END $$;
CREATE FUNCTION is_duplicate(t) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN count_copies($1.v) > 1; END';
DELETE FROM t WHERE is_duplicate(t) RETURNING id;

-- A view, and a key that is no rowid.
CREATE TABLE t (name text, n numeric, v int, PRIMARY KEY (name, n));
INSERT INTO t SELECT 'a', n + 0.5, n % 2 FROM generate_series(1, 8) n;
CREATE FUNCTION count_copies(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t WHERE v = $1; END';
CREATE VIEW x AS SELECT * FROM t;
CREATE FUNCTION write_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM t WHERE n = OLD.n; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; INSERT INTO t VALUES (NEW.name, NEW.n, NEW.v); RETURN NEW; END $$;
CREATE TRIGGER a INSTEAD OF UPDATE OR DELETE ON x FOR EACH ROW EXECUTE FUNCTION write_row();
DELETE FROM t WHERE count_copies(v) > 3 RETURNING *;
DELETE FROM x WHERE count_copies(v) > 2 RETURNING *;
UPDATE x SET v = v + 2, name = name || n WHERE count_copies(v) > 1 RETURNING *;

-- The function changes a later row.
CREATE TEMP TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
CREATE FUNCTION delete_row(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE id = $1; RETURN $1; END';
UPDATE t SET v = 0 WHERE delete_row(v + 1) > 0;
DELETE FROM t WHERE delete_row(v + 1) > 0;
UPDATE t SET v = 0 WHERE delete_row(v + 1) = 2 RETURNING *;
DROP TABLE t;

-- A stable function sees no write of the statement's trigger.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 1), (3, 1);
CREATE VIEW x AS SELECT * FROM t;
CREATE FUNCTION sum_stable(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum(v) FROM t; END';
CREATE FUNCTION count_rows() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t; END';
CREATE FUNCTION write_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET v = NEW.v WHERE id = OLD.id; RETURN NEW; END';
CREATE TRIGGER a INSTEAD OF UPDATE ON x FOR EACH ROW EXECUTE FUNCTION write_row();
UPDATE x SET v = sum_stable(count_rows()) RETURNING *;
BEGIN;
CREATE TABLE u (id int);
UPDATE x SET v = sum_stable(v) RETURNING *;
-- refused
UPDATE x SET v = sum_stable(count_rows()) RETURNING *;
ROLLBACK;
