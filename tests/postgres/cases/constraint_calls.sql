-- The function of a check or a domain writes the checked table.
CREATE FUNCTION add_parent(k text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN IF k IS NOT NULL THEN INSERT INTO t (name) VALUES (k) ON CONFLICT DO NOTHING; END IF; RETURN true; END';
CREATE DOMAIN parent_name AS text CHECK (add_parent(VALUE));
CREATE TABLE t (name text PRIMARY KEY, parent text CHECK (add_parent(parent)), other parent_name);
INSERT INTO t (name, parent) VALUES ('b', 'a');
INSERT INTO t (name, other) VALUES ('d', 'c'), ('f', 'e');
DO $$ BEGIN INSERT INTO t (name, parent) VALUES ('h', 'g'); END $$;
INSERT INTO t (name, parent) VALUES ('i', 'i');
UPDATE t SET parent = name || 'x' WHERE name < 'c';
-- data: "k\tj\n"
COPY t (name, parent) FROM STDIN;
SELECT * FROM t WHERE name > '';

-- It changes the checked row, or a later one.
CREATE FUNCTION clear_rank(k int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN IF k > 0 THEN UPDATE t SET rank = 0 WHERE id = k; END IF; RETURN true; END';
CREATE TABLE t (id int PRIMARY KEY, rank int, other int CHECK (clear_rank(other)));
CREATE INDEX ON t (rank);
INSERT INTO t VALUES (1, 5, 0), (2, 5, 0), (3, 5, 0);
UPDATE t SET other = 1 WHERE id = 1;
UPDATE t SET other = 3 WHERE id > 1;
INSERT INTO t VALUES (1, 6, 0) ON CONFLICT (id) DO UPDATE SET other = 1;
UPDATE t SET other = 3 WHERE id < 3;
SELECT id FROM t WHERE rank = 0;

-- A STABLE function of a check sees none of the statement's rows.
CREATE TABLE t (id int PRIMARY KEY, parent int);
CREATE FUNCTION has_row(k int) RETURNS boolean STABLE STRICT LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM t WHERE id = k); END';
ALTER TABLE t ADD CHECK (has_row(parent));
INSERT INTO t VALUES (1, NULL), (2, 1);
INSERT INTO t VALUES (1, NULL);
INSERT INTO t VALUES (2, 1);

-- ANALYZE in the function or the trigger of a write.
CREATE TABLE calls (id int);
CREATE TABLE t (id serial PRIMARY KEY, n bigint);
CREATE INDEX ON t (n);
CREATE FUNCTION count_calls() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (1); ANALYZE calls; RETURN count(*) FROM calls; END';
INSERT INTO t (n) VALUES (count_calls());
UPDATE t SET n = count_calls();
WITH a AS (INSERT INTO t (n) VALUES (count_calls()) RETURNING n) SELECT n, count_calls() FROM a;
DO 'BEGIN INSERT INTO t (n) VALUES (count_calls()); DELETE FROM t WHERE n = count_calls() - 1; END';
CREATE FUNCTION analyze_table() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ANALYZE t; RETURN NEW; END';
CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION analyze_table();
CREATE TRIGGER b AFTER INSERT ON t FOR EACH STATEMENT EXECUTE FUNCTION analyze_table();
INSERT INTO t (n) VALUES (7), (8) RETURNING *;
CREATE TABLE copied AS SELECT count_calls();
