-- A referenced table cannot be dropped.
CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE c (p int REFERENCES p ON DELETE CASCADE);
INSERT INTO p VALUES (1);
INSERT INTO c VALUES (1);
CREATE TABLE p_new (id bigint PRIMARY KEY);
INSERT INTO p_new SELECT * FROM p;
DROP TABLE p;
TRUNCATE p;

-- A foreign key finds its parent's key, not an index of that name.
CREATE TABLE p (id int NOT NULL, other int NOT NULL);
ALTER TABLE p ADD PRIMARY KEY (other);
ALTER TABLE p RENAME TO old_p;
CREATE TABLE p (id int PRIMARY KEY, other int UNIQUE);
CREATE TABLE c (p int);
ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p ON DELETE CASCADE;
INSERT INTO p VALUES (1, 2), (2, 1);
INSERT INTO c VALUES (1), (2);
DELETE FROM p WHERE id = 1;

-- A key that was added later can be referenced, and a column that is not unique cannot.
CREATE TABLE p (id int NOT NULL, other int);
ALTER TABLE p ADD CONSTRAINT pk_p PRIMARY KEY (id);
CREATE TABLE c (p int REFERENCES p, other int);
INSERT INTO p VALUES (1, 1);
INSERT INTO c VALUES (1, 1);
INSERT INTO c VALUES (2, 1);
ALTER TABLE c ADD FOREIGN KEY (other) REFERENCES p (other) NOT VALID;

-- Each action sees the previous one.
CREATE TABLE t (id int, c int);
INSERT INTO t VALUES (1, 1);
ALTER TABLE t DROP COLUMN IF EXISTS c, ADD COLUMN IF NOT EXISTS c text;

-- RESTART IDENTITY beside a temp table.
CREATE TABLE t (id serial PRIMARY KEY, n int);
CREATE TEMP TABLE scratch (id serial PRIMARY KEY, n int);
INSERT INTO t (n) VALUES (1), (2) RETURNING id;
TRUNCATE t RESTART IDENTITY;
INSERT INTO t (n) VALUES (3) RETURNING id;

-- Identity columns.
CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int);
INSERT INTO t (n) VALUES (1) RETURNING *;
INSERT INTO t VALUES (DEFAULT, 2) RETURNING *;
INSERT INTO t VALUES (7, 3);

-- A column keeps the modifier of its expression, or its lack of one.
CREATE TABLE t AS SELECT 'ab '::bpchar AS a, 'b'::char(3) AS b, 'c'::varchar(4) AS c, 1::numeric(5, 2) AS d, '07:08'::time(3) AS e;
SELECT *, nullif(d, 0), coalesce(c, c), coalesce(c, 'x'), lag(d) OVER (), (SELECT max(d) FROM t), c::varchar FROM t;
SELECT c, d FROM t UNION SELECT c, d::numeric(6, 2) FROM t;

CREATE TABLE points (code text PRIMARY KEY, a varchar(3), b varchar(3));
CREATE TABLE padded (code char(3) REFERENCES points);
-- refused
CREATE TABLE c (value points);
CREATE TABLE IF NOT EXISTS points AS SELECT 1;
-- refused
CREATE TABLE c AS SELECT coalesce(NULL, a, b) FROM points;
-- refused
CREATE TABLE c AS SELECT CASE WHEN 1 < 2 THEN a END FROM points;
CREATE TABLE c AS SELECT coalesce(a, 'none'), CASE WHEN code > 'a' THEN b END FROM points;
SELECT * FROM c;
BEGIN READ ONLY;
CREATE TEMP TABLE scratch (n int);
ROLLBACK;
BEGIN READ ONLY;
DROP TABLE IF EXISTS missing;
ROLLBACK;

-- A check that depends on the session also applies to an update of other columns.
CREATE TABLE t (id int PRIMARY KEY, at timestamptz CHECK (extract(hour FROM at) = 12));
INSERT INTO t VALUES (1, '2024-05-06 12:00Z');
ALTER TABLE t ADD n int;
ALTER TABLE t RENAME n TO m;
UPDATE t SET m = 1;
SET TIME ZONE 'Asia/Tokyo';
UPDATE t SET m = 2;
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET m = 3;
SET TIME ZONE 'UTC';
ALTER TABLE t DROP m;
ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0) NOT VALID;
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 't'::regclass;
ALTER TABLE t VALIDATE CONSTRAINT positive;
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 't'::regclass;
