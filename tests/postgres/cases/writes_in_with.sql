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
