-- All parts of a statement see one snapshot.
CREATE TABLE t (id serial PRIMARY KEY, n int);
CREATE TABLE archive (id int PRIMARY KEY, n int);
WITH added AS (INSERT INTO t (n) VALUES (1), (2), (3) RETURNING *) SELECT *, (SELECT count(*) FROM t) FROM added;
WITH changed AS (UPDATE t SET n = n * 10 RETURNING id, n) SELECT t.n, changed.n FROM t JOIN changed USING (id);
-- parameters: ["1", "5"]
WITH moved (a, b) AS (DELETE FROM t WHERE id = $1 RETURNING *) INSERT INTO archive SELECT a, b + $2 FROM moved RETURNING n;
WITH unused AS (INSERT INTO t (n) VALUES (4)) SELECT count(*) FROM t;
WITH added AS (INSERT INTO t (n) VALUES (5), (6) RETURNING id) SELECT 1 FROM added LIMIT 0;
WITH source AS (SELECT 7 AS n), changed AS (UPDATE t SET n = 0 FROM source WHERE t.n = source.n RETURNING t.id),
    added AS (INSERT INTO t (n) SELECT n FROM source WHERE NOT EXISTS (SELECT FROM changed) RETURNING id)
    SELECT * FROM changed UNION ALL SELECT * FROM added;
WITH next AS (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED), taken AS (DELETE FROM t USING next WHERE t.id = next.id RETURNING t.*) SELECT * FROM taken;
WITH removed AS (DELETE FROM t) SELECT * FROM removed;
WITH removed AS (DELETE FROM t RETURNING id) INSERT INTO archive SELECT 1, id FROM removed;
SELECT * FROM (WITH removed AS (DELETE FROM t RETURNING id) SELECT * FROM removed) s;
BEGIN READ ONLY;
WITH removed AS (DELETE FROM t RETURNING id) SELECT * FROM removed;
ROLLBACK;

-- Foreign keys and AFTER triggers follow the last part.
CREATE TABLE p (id int PRIMARY KEY, child_count bigint);
CREATE TABLE c (p int REFERENCES p);
CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE p SET child_count = (SELECT count(*) FROM c) WHERE id = NEW.id; RETURN NULL; END $$;
CREATE TRIGGER a AFTER INSERT ON p FOR EACH ROW EXECUTE FUNCTION count_children();
WITH parent AS (INSERT INTO p VALUES (1) RETURNING id) INSERT INTO c SELECT id FROM parent;
WITH child AS (INSERT INTO c VALUES (2) RETURNING p) INSERT INTO p SELECT p FROM child;
WITH child AS (INSERT INTO c VALUES (3) RETURNING p) SELECT * FROM child;
WITH parent AS (DELETE FROM p WHERE id = 1 RETURNING id) DELETE FROM c WHERE p IN (SELECT id FROM parent);

-- Only the first part that reaches a row changes it.
CREATE TABLE t (id int PRIMARY KEY, v int, w int DEFAULT 0);
CREATE INDEX ON t (v);
INSERT INTO t SELECT n, n FROM generate_series(1, 9) n;
WITH a AS (UPDATE t SET v = v + 10 WHERE id < 3) UPDATE t SET w = w + 10 WHERE id = 1;
WITH a AS (UPDATE t SET v = v WHERE id < 3 RETURNING id), b AS (UPDATE t SET w = 7 WHERE id < 5 RETURNING id) SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b;
WITH a AS (UPDATE t SET v = v WHERE id < 3 RETURNING id), b AS (UPDATE t SET w = 8 WHERE id < 5 RETURNING id) SELECT 'b', * FROM b UNION ALL SELECT 'a', * FROM a;
WITH a AS (UPDATE t SET w = 1 WHERE id = 5), b AS (UPDATE t SET w = 2 WHERE id = 5) SELECT 1;
WITH a AS (UPDATE t SET w = 3 WHERE id = 1 RETURNING id) DELETE FROM t WHERE id IN (SELECT id FROM a) OR id = 2 RETURNING *;
WITH a AS (DELETE FROM t WHERE id IN (3, 4)) UPDATE t SET (v, w) = (SELECT 0, 0) WHERE id = 3;
WITH a AS (UPDATE t SET (v, w) = (SELECT 4, 4)) DELETE FROM t WHERE id = 3;
TABLE t;
WITH a AS (DELETE FROM t WHERE id = 5 RETURNING id), b AS (UPDATE t SET w = 5) INSERT INTO t SELECT id, 50 FROM a;
WITH a AS (UPDATE t SET w = 6) UPDATE t SET id = 60 WHERE id = 6;
WITH a AS (UPDATE t SET w = 9) INSERT INTO t VALUES (7), (70) ON CONFLICT (id) DO UPDATE SET v = 77;
WITH a AS (INSERT INTO t VALUES (7) ON CONFLICT (id) DO UPDATE SET v = 0 WHERE false) UPDATE t SET w = 0 WHERE id = 7;
WITH a AS (INSERT INTO t VALUES (80) ON CONFLICT (id) DO UPDATE SET v = 0) INSERT INTO t VALUES (80);
WITH a AS (INSERT INTO t VALUES (80) ON CONFLICT DO NOTHING) INSERT INTO t VALUES (80, 1);
WITH a AS (DELETE FROM t WHERE id = 8 RETURNING id) INSERT INTO t SELECT id FROM a UNION ALL SELECT 9 ON CONFLICT (id) DO UPDATE SET v = 99 RETURNING id, xmax = 0;
BEGIN;
UPDATE t SET v = 1;
WITH a AS (UPDATE t SET v = v + 1) UPDATE t SET w = -1 WHERE id = 1;
DO $$ BEGIN FOR i IN 1..2 LOOP WITH a AS (UPDATE t SET v = v + 1) UPDATE t SET w = w + 1 WHERE id = 7; END LOOP; END $$;
COMMIT;
CREATE TABLE u (a text, b numeric, v int, PRIMARY KEY (a, b));
INSERT INTO u VALUES ('x', 1.5, 0), ('y', 2, 0);
WITH a AS (DELETE FROM u) UPDATE u SET v = 1 WHERE a = 'x';

-- A skipped row fires no trigger, and a row that an earlier part's routine has changed is an error.
CREATE TABLE t (id int PRIMARY KEY, v int);
CREATE TABLE counts (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 1), (2, 2);
INSERT INTO counts VALUES (1, 0), (2, 0);
CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET n = n + 1 WHERE id = 1; RETURN NEW; END $$;
CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION count_call();
WITH a AS (UPDATE counts SET n = n + 100) UPDATE t SET v = 0;
CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION count_call();
WITH a AS (UPDATE t SET v = 5) UPDATE t SET v = 6 WHERE id = 1;
WITH a AS (UPDATE counts SET n = 0) UPDATE t SET v = 0;
WITH a AS (DELETE FROM counts) UPDATE t SET v = 0;
WITH a AS (UPDATE t SET v = 2 WHERE id = 1 RETURNING v) UPDATE counts SET n = -1 FROM a WHERE counts.id + 0 = a.v;
WITH a AS (UPDATE t SET v = 2 WHERE id = 1 RETURNING v) DELETE FROM counts USING a WHERE counts.id + 0 = a.v;
CREATE FUNCTION delete_counts() RETURNS int LANGUAGE sql AS 'DELETE FROM counts RETURNING id';
WITH a AS (DELETE FROM counts) SELECT delete_counts();
WITH a AS (UPDATE counts SET n = 0) SELECT delete_counts();

-- The actions of foreign keys follow the last part.
CREATE TABLE p (id serial PRIMARY KEY);
CREATE TABLE c (id serial PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE SET NULL, n int);
INSERT INTO p SELECT generate_series(1, 6);
INSERT INTO c (p) SELECT id FROM p ORDER BY id;
WITH moved AS (UPDATE c SET p = 2 WHERE p = 1) DELETE FROM p WHERE id = 1;
WITH a AS (DELETE FROM p WHERE id = 3 RETURNING id) DELETE FROM c WHERE p IN (SELECT id FROM a) RETURNING *;
WITH a AS (UPDATE p SET id = 40 WHERE id = 4 RETURNING id) UPDATE c SET n = a.id FROM a WHERE c.p = 4 RETURNING c.*;
-- parameters: ["5", "0"]
WITH a AS (UPDATE c SET n = id / $2) DELETE FROM p WHERE id = $1 RETURNING id;
-- parameters: ["6", "1"]
WITH a AS (UPDATE c SET n = id / $2) DELETE FROM p WHERE id = $1 RETURNING id;

-- On a temp table, an upsert can tell whether an earlier part has written its row.
CREATE TEMP TABLE t (id int PRIMARY KEY, v int);
WITH a AS (INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 0) INSERT INTO t VALUES (2);
WITH a AS (INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 0) SELECT 1;
WITH a AS (INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 0) INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING;
WITH a AS (INSERT INTO t VALUES (3) ON CONFLICT (id) DO UPDATE SET v = 0) INSERT INTO t VALUES (3);

-- Actions, checks and AFTER triggers run in the order of their rows.
CREATE TABLE t (id int PRIMARY KEY);
CREATE TABLE c (id int PRIMARY KEY REFERENCES t ON DELETE CASCADE);
CREATE TABLE counts (id int, n bigint);
INSERT INTO t SELECT generate_series(1, 9);
INSERT INTO c SELECT * FROM t;
CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN BEGIN INSERT INTO c VALUES (0); EXCEPTION WHEN foreign_key_violation THEN INSERT INTO counts SELECT OLD.id, count(*) FROM c; END; RETURN NULL; END $$;
CREATE TRIGGER a AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION count_children();
WITH d AS (DELETE FROM t WHERE id < 3 RETURNING *) SELECT * FROM d;
WITH d AS (DELETE FROM t WHERE id < 5 RETURNING *) DELETE FROM t WHERE id IN (SELECT id + 2 FROM d);
CREATE FUNCTION add_parent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER a AFTER INSERT ON c FOR EACH ROW EXECUTE FUNCTION add_parent();
WITH i AS (INSERT INTO c VALUES (20) RETURNING *) SELECT * FROM i;
CREATE TRIGGER b AFTER DELETE ON c FOR EACH ROW EXECUTE FUNCTION count_children();
WITH d AS (DELETE FROM t WHERE id = 7 RETURNING *) INSERT INTO counts SELECT id, -1 FROM d;
BEGIN;
-- refused
WITH d AS (DELETE FROM t WHERE id = 8 RETURNING *) DELETE FROM t WHERE id IN (SELECT id + 1 FROM d);
ROLLBACK;
