-- A view holds each relation that it reads, wherever it reads it.
CREATE TABLE a (x int);
CREATE TABLE b (x int);
CREATE TABLE c (x int);
CREATE TABLE d (x int);
CREATE TABLE x (a int);
CREATE VIEW v AS WITH d AS (SELECT x FROM c) SELECT a.x, (SELECT max(x) FROM b) AS m FROM (a JOIN d USING (x));
CREATE VIEW w AS SELECT 1 AS one WHERE EXISTS (SELECT 1 FROM v);
DROP TABLE a;
DROP TABLE b;
DROP TABLE c;
DROP TABLE d, x;
DROP VIEW v;
DROP TABLE v;
DROP VIEW a;
DROP INDEX a;
DROP INDEX missing;
DROP VIEW missing;
DROP TABLE IF EXISTS missing, b CASCADE;
SELECT * FROM w;

-- Dropping a table never changes the rows of another.
CREATE TABLE p (id int PRIMARY KEY, c_id int);
CREATE TABLE c (id int PRIMARY KEY, p_id int REFERENCES p ON DELETE RESTRICT);
CREATE TABLE g (c_id int REFERENCES c ON DELETE CASCADE);
INSERT INTO p VALUES (1, 1);
INSERT INTO c VALUES (1, 1);
INSERT INTO g VALUES (1);
ALTER TABLE p ADD FOREIGN KEY (c_id) REFERENCES c;
DELETE FROM p;
DROP TABLE p, c;
DROP TABLE p, c CASCADE;
INSERT INTO g VALUES (2);
SELECT * FROM g;

-- TRUNCATE needs every referencing table, also in a cycle.
CREATE TABLE p (id serial PRIMARY KEY, c_id int);
CREATE TABLE c (id serial PRIMARY KEY, p_id int REFERENCES p ON DELETE RESTRICT);
CREATE TABLE g (c_id int REFERENCES c ON DELETE SET NULL);
INSERT INTO p (c_id) VALUES (1);
INSERT INTO c (p_id) VALUES (1);
INSERT INTO g VALUES (1), (NULL);
ALTER TABLE p ADD FOREIGN KEY (c_id) REFERENCES c;
TRUNCATE p, c;
TRUNCATE p CASCADE;
SELECT * FROM g;
INSERT INTO p DEFAULT VALUES RETURNING id;
INSERT INTO g VALUES (1);
TRUNCATE p, c, g RESTART IDENTITY;
INSERT INTO p DEFAULT VALUES RETURNING id;
TRUNCATE missing;

-- A foreign key is checked when it is defined.
CREATE TABLE p (id int PRIMARY KEY, a int, b text, n numeric UNIQUE);
CREATE UNIQUE INDEX partial_index ON p (a) WHERE a > 0;
CREATE UNIQUE INDEX pair ON p (a, b);
CREATE VIEW v AS SELECT id FROM p;
CREATE TABLE c (x int REFERENCES missing);
CREATE TABLE c (x int REFERENCES p (missing));
CREATE TABLE c (x int REFERENCES p (a));
CREATE TABLE c (x int REFERENCES c);
CREATE TABLE c (x int REFERENCES v (id));
CREATE TABLE c (x text REFERENCES p);
CREATE TABLE c (x int, y int, FOREIGN KEY (x, y) REFERENCES p);
CREATE TEMP TABLE c (x int REFERENCES p);
CREATE TABLE c (x bigint, y varchar(3), n int REFERENCES p (n) DEFERRABLE INITIALLY DEFERRED, FOREIGN KEY (y, x) REFERENCES p (b, a));
BEGIN;
INSERT INTO c (n) VALUES (5);
INSERT INTO p VALUES (1, 1, 'a', 5.00);
COMMIT;
INSERT INTO c VALUES (1, 'b', NULL);
DROP INDEX pair;
DROP INDEX partial_index, pair CASCADE;
INSERT INTO c VALUES (1, 'b', NULL);

-- A foreign key action cannot store a value that does not fit.
CREATE TABLE p (id bigint PRIMARY KEY, code text UNIQUE);
CREATE TABLE c (id smallint REFERENCES p ON UPDATE CASCADE, code varchar(2) REFERENCES p (code) ON UPDATE CASCADE);
INSERT INTO p VALUES (1, 'a');
INSERT INTO c VALUES (1, 'a');
UPDATE p SET id = 40000;
UPDATE p SET code = 'abc';
UPDATE p SET id = 2, code = 'éé';

-- An integer key of any width refuses NULL, and only a serial one is generated.
CREATE TABLE a (id bigint PRIMARY KEY, x int);
CREATE TABLE b (id smallint PRIMARY KEY DEFAULT 7, x int);
INSERT INTO a (x) VALUES (1);
INSERT INTO a VALUES (NULL, 1);
INSERT INTO a SELECT NULL, 1;
INSERT INTO a VALUES (1, NULL);
UPDATE a SET id = x;
INSERT INTO b (x) VALUES (1) RETURNING id;
INSERT INTO b VALUES (NULL, 1);

-- A view keeps its columns and their types.
CREATE TABLE t (id int, price numeric(6, 2), code char(3));
CREATE VIEW v (key) AS SELECT * FROM t;
ALTER TABLE t ADD password text;
INSERT INTO t VALUES (1, 10, 'a', 'secret'), (2, 9, 'b', 'secret');
SELECT * FROM v WHERE code <> 'c  ' ORDER BY price;
CREATE VIEW v AS SELECT 1;
CREATE VIEW w AS SELECT id, id FROM t;
CREATE VIEW w (a, b) AS SELECT 1;
CREATE OR REPLACE VIEW v AS SELECT id AS key FROM t;
CREATE OR REPLACE VIEW v AS SELECT id, price, code FROM t;
CREATE OR REPLACE VIEW v AS SELECT id::bigint AS key, price, code FROM t;
CREATE OR REPLACE VIEW v AS SELECT id AS key, price, code, '*/' AS tag, NULL AS nothing FROM t;
SELECT * FROM v;
CREATE TABLE copy (a) AS SELECT * FROM v;
CREATE TABLE empty AS SELECT sum(price) FROM v WITH NO DATA;
INSERT INTO copy (price) VALUES (1.005);
SELECT * FROM copy;
SELECT * FROM empty;

-- Errors in definitions.
CREATE TABLE t (a int, a int);
CREATE TABLE t (a int PRIMARY KEY, b int PRIMARY KEY);
CREATE TABLE t (a int CHECK (b > 0));
CREATE TABLE t (a int DEFAULT 1 DEFAULT 2);
CREATE TABLE t (a int, UNIQUE (b));
CREATE TABLE t (a json UNIQUE);
CREATE TABLE t (a date DEFAULT 5);
CREATE TABLE t (a timestamptz GENERATED ALWAYS AS (now()) STORED);
CREATE TABLE other.t (a int);
CREATE TABLE t (a text DEFAULT CASE WHEN 1 IS NOT NULL THEN 'a' END NOT NULL, at timestamptz, "/*" int CHECK ("/*" > 0));
CREATE TABLE t (a int);
CREATE TABLE IF NOT EXISTS t (b int);
CREATE INDEX t ON t (a);
CREATE INDEX ON t ((at::date));
CREATE INDEX ON t (lower(a), a DESC NULLS LAST, (a || 'x'));
CREATE INDEX ON t (a text_pattern_ops);
CREATE INDEX ON t (a COLLATE "C") INCLUDE (at);
CREATE INDEX IF NOT EXISTS t_a_idx ON t (at);
DROP INDEX t_lower_a_expr_idx, t_a_idx;
INSERT INTO t DEFAULT VALUES;

-- DELETE counts the matching rows that its own cascade reaches first.
CREATE TABLE p (id int PRIMARY KEY, c_id int, p_id int REFERENCES p ON DELETE CASCADE);
CREATE TABLE c (id int PRIMARY KEY, p_id int REFERENCES p ON DELETE CASCADE);
INSERT INTO p VALUES (1, NULL, NULL), (2, NULL, 1), (3, NULL, 2), (4, 1, NULL);
INSERT INTO c VALUES (1, NULL), (2, 4);
ALTER TABLE p ADD FOREIGN KEY (c_id) REFERENCES c ON DELETE CASCADE;
DELETE FROM p WHERE id = 1 OR p_id = 1;
DELETE FROM c;

-- A view does not rely on constraints that are dropped later.
CREATE TABLE t (id int, a int NOT NULL UNIQUE);
INSERT INTO t VALUES (1, 1);
CREATE VIEW smallest AS SELECT a FROM t ORDER BY a LIMIT 1;
CREATE VIEW single AS SELECT (SELECT id FROM t WHERE a = 1);
ALTER TABLE t ALTER a DROP NOT NULL, DROP CONSTRAINT t_a_key;
INSERT INTO t VALUES (2, NULL), (3, 1);
SELECT * FROM smallest;
SELECT * FROM single;
DROP VIEW single;

-- A view that groups by a primary key depends on it only if it selects another column.
CREATE TABLE t (id int PRIMARY KEY, a int);
CREATE VIEW dependent AS SELECT id, a FROM t GROUP BY id;
CREATE VIEW independent AS SELECT id, max(a) FROM t GROUP BY id;
ALTER TABLE t DROP CONSTRAINT t_pkey;
ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE;
SELECT * FROM dependent;
SELECT * FROM independent;

-- Actions and comparisons that SQLite would run differently.
CREATE TABLE t (id int PRIMARY KEY, p int REFERENCES t ON UPDATE CASCADE, n numeric UNIQUE, at timestamptz UNIQUE);
CREATE TABLE c (n numeric REFERENCES t (n) ON UPDATE SET NULL);
INSERT INTO t VALUES (2, NULL, 1), (3, 2, NULL), (4, 3, NULL);
UPDATE t SET id = id - 1, p = 2;
UPDATE t SET n = 1.0 WHERE n = 1;
-- refused
CREATE TABLE d (at timestamp REFERENCES t (at));
-- refused
INSERT INTO t VALUES (2), (3) ON CONFLICT (id) DO UPDATE SET id = t.id + 10;

-- After a rename, it is unknown whether a view relies on a primary key.
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE VIEW v AS SELECT id, n FROM t GROUP BY id;
ALTER TABLE t RENAME n TO m;
ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE;
SELECT * FROM v;

-- A key changes to an equal value in another form.
CREATE EXTENSION IF NOT EXISTS citext;
CREATE TABLE p (k citext PRIMARY KEY);
CREATE TABLE c (a citext UNIQUE REFERENCES p ON UPDATE CASCADE, b citext REFERENCES p ON UPDATE SET NULL, c citext REFERENCES p, d citext REFERENCES p ON UPDATE RESTRICT);
INSERT INTO p VALUES ('ab');
INSERT INTO c SELECT k, k, k, k FROM p;
UPDATE p SET k = k;
UPDATE p SET k = 'AB';
UPDATE c SET d = NULL;
UPDATE p SET k = 'AB';
SELECT a::text, b::text, c.c::text FROM c WHERE a = 'ab';
DROP TABLE c, p;
DROP EXTENSION citext;

CREATE TABLE p (k interval PRIMARY KEY);
CREATE TABLE c (a interval UNIQUE REFERENCES p ON UPDATE CASCADE, b interval REFERENCES p ON UPDATE SET NULL, c interval REFERENCES p, d interval REFERENCES p ON UPDATE RESTRICT);
INSERT INTO p VALUES ('1 day');
INSERT INTO c SELECT k, k, k, k FROM p;
UPDATE p SET k = k;
UPDATE p SET k = '24 hours';
UPDATE c SET d = NULL;
UPDATE p SET k = '24 hours';
SELECT a::text, b::text, c.c::text FROM c WHERE a = '1 day';
DROP TABLE c, p;

CREATE TABLE p (k numeric[] PRIMARY KEY);
CREATE TABLE c (a numeric[] UNIQUE REFERENCES p ON UPDATE CASCADE, b numeric[] REFERENCES p ON UPDATE SET NULL, c numeric[] REFERENCES p, d numeric[] REFERENCES p ON UPDATE RESTRICT);
INSERT INTO p VALUES ('{1}');
INSERT INTO c SELECT k, k, k, k FROM p;
UPDATE p SET k = k;
UPDATE p SET k = '{1.0}';
UPDATE c SET d = NULL;
UPDATE p SET k = '{1.0}';
SELECT a::text, b::text, c.c::text FROM c WHERE a = '{1}';
DROP TABLE c, p;

CREATE TABLE p (k jsonb PRIMARY KEY);
CREATE TABLE c (a jsonb UNIQUE REFERENCES p ON UPDATE CASCADE, b jsonb REFERENCES p ON UPDATE SET NULL, c jsonb REFERENCES p, d jsonb REFERENCES p ON UPDATE RESTRICT);
INSERT INTO p VALUES ('1');
INSERT INTO c SELECT k, k, k, k FROM p;
UPDATE p SET k = k;
UPDATE p SET k = '1.0';
UPDATE c SET d = NULL;
UPDATE p SET k = '1.0';
SELECT a::text, b::text, c.c::text FROM c WHERE a = '1';
DROP TABLE c, p;
