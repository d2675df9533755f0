-- An added column keeps its first default in the rows that are older than it.
CREATE TABLE t (id serial PRIMARY KEY, a int DEFAULT 1);
INSERT INTO t DEFAULT VALUES;
ALTER TABLE t ADD COLUMN b int DEFAULT -5 NOT NULL, ADD c numeric(5, 2) DEFAULT 1.5, ADD d text;
ALTER TABLE t ALTER COLUMN b DROP DEFAULT;
ALTER TABLE t ALTER a SET DEFAULT 2, ALTER d SET DEFAULT 'a' || 'b';
INSERT INTO t DEFAULT VALUES;
INSERT INTO t (id, b) VALUES (7, 7);
ALTER TABLE t ADD e boolean DEFAULT 't', ALTER e SET DEFAULT false;
SELECT * FROM t ORDER BY id;

-- An added column may have any default and any constraint.
CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE t (a int);
INSERT INTO p VALUES (1);
INSERT INTO t VALUES (1), (2);
ALTER TABLE t ADD b int NOT NULL;
ALTER TABLE t ADD b int DEFAULT 1 UNIQUE;
ALTER TABLE t ADD b int DEFAULT 1 CHECK (b > a);
ALTER TABLE t ADD b int DEFAULT 2 REFERENCES p;
ALTER TABLE t ADD b int DEFAULT 'x';
ALTER TABLE t ADD b int PRIMARY KEY;
ALTER TABLE t ADD a int;
ALTER TABLE t ADD b int DEFAULT 1 REFERENCES p, ADD c text UNIQUE, ADD d int DEFAULT 1 + 2;
ALTER TABLE t ADD e int GENERATED ALWAYS AS (a * 2) STORED, ADD id serial PRIMARY KEY;
ALTER TABLE t ADD u uuid NOT NULL UNIQUE DEFAULT gen_random_uuid();
INSERT INTO t (a) VALUES (3) RETURNING id, e;
SELECT count(DISTINCT u) FROM t;
ALTER TABLE t DROP u;

-- A change of type converts the values, the default, the checks and the indexes.
CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 7 CHECK (n / 2 < 50), s varchar(5), at timestamp);
CREATE UNIQUE INDEX ON t ((n / 2));
INSERT INTO t VALUES (1, 10, '12', '2024-05-06 07:08:09.6'), (2, 9, '0012', NULL);
ALTER TABLE t ALTER n TYPE numeric(6, 2);
INSERT INTO t (id, n) VALUES (3, 11);
INSERT INTO t (id, n) VALUES (4, 11.001);
INSERT INTO t (id, n) VALUES (4, 100);
INSERT INTO t (id) VALUES (4);
SELECT n FROM t ORDER BY n;
ALTER TABLE t ALTER s TYPE varchar(3);
ALTER TABLE t ALTER s TYPE varchar(9);
UPDATE t SET s = '123456789' WHERE id = 3;
ALTER TABLE t ALTER s TYPE int;
ALTER TABLE t ALTER s TYPE int USING s::int + id, ALTER id SET DATA TYPE bigint USING id * 10;
ALTER TABLE t ALTER id TYPE int USING nullif(id, 10);
ALTER TABLE t ALTER id TYPE int USING 1;
ALTER TABLE t ALTER at TYPE timestamp(0), ALTER id TYPE text;
ALTER TABLE t ALTER missing TYPE int;
SELECT * FROM t ORDER BY id;
CREATE VIEW v AS SELECT s FROM t;
ALTER TABLE t ALTER s TYPE bigint;
ALTER TABLE t ALTER at TYPE date;
SELECT * FROM v;

-- A rebuild runs no foreign key action, and keeps the keys and the next id.
CREATE TABLE p (id serial PRIMARY KEY, n int UNIQUE, boss int REFERENCES p ON DELETE CASCADE);
CREATE TABLE c (p_id int REFERENCES p ON DELETE CASCADE, n int REFERENCES p (n) ON DELETE SET NULL);
INSERT INTO p (n, boss) VALUES (1, NULL), (2, 1), (3, 1);
DELETE FROM p WHERE id = 3;
INSERT INTO c VALUES (1, 2), (2, 1);
ALTER TABLE p ALTER n TYPE smallint;
ALTER TABLE p ALTER n TYPE int USING n + 10;
ALTER TABLE c ALTER n TYPE int USING n + 10;
ALTER TABLE c ALTER n TYPE text;
ALTER TABLE p ALTER n TYPE text;
INSERT INTO p (n) VALUES (4) RETURNING id;
INSERT INTO c VALUES (9, NULL);
SELECT * FROM c;
DELETE FROM p WHERE id = 2;

-- A rollback undoes an edit and a rebuild.
CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a > 0));
INSERT INTO t VALUES (1, 1);
BEGIN;
ALTER TABLE t DROP CONSTRAINT t_a_check;
SAVEPOINT s;
ALTER TABLE t ALTER a TYPE text;
INSERT INTO t VALUES (2, 'x');
ROLLBACK TO s;
INSERT INTO t VALUES (2, 0);
SELECT * FROM t;
ROLLBACK;
INSERT INTO t VALUES (2, 0);
SELECT * FROM t;

-- Constraints have PostgreSQL's default names, and each kind can be added and dropped.
CREATE TABLE p (id int PRIMARY KEY, a int UNIQUE CHECK (a > 0) CHECK (a < 9), b int, UNIQUE (a, b), CHECK (a <> b));
CREATE TABLE c (a int REFERENCES p (a));
SELECT conname FROM pg_constraint WHERE conrelid IN ('p'::regclass, 'c'::regclass) ORDER BY 1;
ALTER TABLE p DROP CONSTRAINT p_a_key;
DROP INDEX p_a_key;
ALTER TABLE p DROP CONSTRAINT p_a_key CASCADE, DROP CONSTRAINT p_a_check1, DROP CONSTRAINT p_pkey;
INSERT INTO c VALUES (5);
INSERT INTO p VALUES (1, 10, 1), (1, 10, NULL);
INSERT INTO p VALUES (NULL, 1, 2);
ALTER TABLE p DROP CONSTRAINT missing;
ALTER TABLE p DROP CONSTRAINT IF EXISTS missing;
ALTER TABLE p ADD PRIMARY KEY (id);
ALTER TABLE p ADD PRIMARY KEY (id, b);
ALTER TABLE p ALTER b SET NOT NULL;
ALTER TABLE p ADD CHECK (a < 5);
ALTER TABLE p ADD CONSTRAINT p_check CHECK (true);
DELETE FROM p WHERE b IS NULL;
ALTER TABLE p ADD PRIMARY KEY (id), ADD UNIQUE (a), ALTER b SET NOT NULL;
ALTER TABLE p ADD PRIMARY KEY (a);
ALTER TABLE p ALTER id DROP NOT NULL;
DROP INDEX p_a_key;
ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (a) REFERENCES p (a) NOT VALID;
SELECT convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'k';
ALTER TABLE c VALIDATE CONSTRAINT k;
UPDATE c SET a = a;
UPDATE c SET a = 10;
ALTER TABLE c VALIDATE CONSTRAINT k;
ALTER TABLE c RENAME CONSTRAINT k TO l;
ALTER TABLE c DROP CONSTRAINT l;
ALTER TABLE p DROP CONSTRAINT p_pkey, ADD CONSTRAINT p_pkey PRIMARY KEY (id, b);
ALTER INDEX p_a_b_key RENAME TO pair;
SELECT conname FROM pg_constraint WHERE conrelid = 'p'::regclass ORDER BY 1;

-- A dropped column takes its indexes and constraints with it, but nothing that only has its name.
CREATE TABLE t (id serial PRIMARY KEY, a int UNIQUE, b int CHECK (b > c), c int, d int, e int GENERATED ALWAYS AS (d + 1) STORED);
CREATE TABLE u (a int REFERENCES t (a), b int);
CREATE INDEX ON t (c) WHERE b > 0;
CREATE VIEW v AS SELECT t.c, u.b FROM t, u;
CREATE VIEW w AS SELECT * FROM v;
INSERT INTO t (a, b, c, d) VALUES (1, 3, 2, 4);
ALTER TABLE t DROP b;
ALTER TABLE t DROP a;
ALTER TABLE t DROP c;
ALTER TABLE t DROP d;
ALTER TABLE t DROP a CASCADE, DROP id;
INSERT INTO u VALUES (8, 9);
SELECT * FROM w;
ALTER TABLE t ADD f int, DROP c CASCADE;
ALTER TABLE t DROP d CASCADE;
SELECT * FROM w;
SELECT * FROM t;

-- Renames reach checks, indexes, views and foreign keys.
CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a > 0));
CREATE TABLE c (t_id int REFERENCES t);
CREATE UNIQUE INDEX i ON t (abs(a)) WHERE a < 100;
CREATE VIEW v AS SELECT * FROM t;
ALTER TABLE t RENAME a TO "B";
ALTER TABLE t RENAME TO u;
ALTER TABLE u RENAME TO c;
ALTER TABLE u RENAME id TO "B";
INSERT INTO u VALUES (1, 1);
SELECT * FROM v;
SELECT b FROM u;
DROP VIEW v;
ALTER TABLE u ALTER "B" TYPE numeric;
INSERT INTO u VALUES (2, 1.0);
INSERT INTO u VALUES (2, -0.5);
DROP TABLE u;
CREATE TABLE t (id int PRIMARY KEY);
ALTER TABLE t DROP CONSTRAINT t_pkey1;
ALTER TABLE IF EXISTS missing ADD a int;
ALTER TABLE missing ADD a int;

-- Identity columns.
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START WITH 1 INCREMENT BY 1) PRIMARY KEY, a int);
INSERT INTO t VALUES (1, 1);
ALTER TABLE t ALTER id SET GENERATED BY DEFAULT;
ALTER TABLE t ALTER id SET DEFAULT 1;
ALTER TABLE t ALTER id TYPE bigint;
INSERT INTO t (a) VALUES (1) RETURNING id;
ALTER TABLE t ALTER a DROP IDENTITY;
ALTER TABLE t ALTER a DROP IDENTITY IF EXISTS, ALTER id DROP IDENTITY;
INSERT INTO t (a) VALUES (2);
CREATE TABLE u (id bigint NOT NULL);
ALTER TABLE u ADD PRIMARY KEY (id);
ALTER TABLE u ALTER id ADD GENERATED BY DEFAULT AS IDENTITY;
INSERT INTO u DEFAULT VALUES RETURNING id;

-- A temp table is altered, and not the table that it hides.
CREATE TABLE t (a int);
CREATE TEMP TABLE t (a int UNIQUE, b int);
INSERT INTO t VALUES (1, 1);
ALTER TABLE t ADD FOREIGN KEY (b) REFERENCES t (a);
ALTER TABLE t ALTER a TYPE smallint;
CREATE INDEX ON t (b);
INSERT INTO t VALUES (2, 3);
SELECT * FROM t;
DROP TABLE t;
SELECT * FROM t;

-- A check keeps the arithmetic of the old type, and a redundant key is omitted.
CREATE TABLE t (id int UNIQUE PRIMARY KEY, n numeric CHECK (n / 2 <> 1));
ALTER TABLE t ALTER n TYPE int, DROP CONSTRAINT t_pkey, ADD a int CHECK (b > 0), ADD b int;
INSERT INTO t VALUES (1, 3), (1, 3);
INSERT INTO t VALUES (1, 2);
-- refused
ALTER TABLE t ALTER n TYPE bigint USING a, DROP a;

-- A literal keeps the type and the value that it had when it was defined.
SET TimeZone = 'America/New_York';
CREATE TABLE t (a numeric DEFAULT '1.50', b int DEFAULT '007', c bool DEFAULT 'yes', d date DEFAULT '2020-01-01 10:00',
  e real DEFAULT '0.1', f char(3) DEFAULT 'ab ', g jsonb DEFAULT '{"b":1,"a":2}', h timestamptz DEFAULT '2020-01-01', i text DEFAULT '5');
CREATE TABLE u (a timestamptz CHECK (a >= '2020-01-01'), d date CHECK (d <= '2020-01-01 10:00'), s varchar(2) CHECK (s <> 'a'));
ALTER TABLE u ALTER a TYPE timestamptz(3), ALTER s TYPE text;
SET TimeZone = 'Asia/Tokyo';
ALTER TABLE t ALTER a TYPE int, ALTER b TYPE text, ALTER c TYPE text, ALTER d TYPE timestamp, ALTER e TYPE float8,
  ALTER f TYPE text, ALTER g TYPE json, ALTER h TYPE timestamptz(3);
ALTER TABLE t ALTER i TYPE int USING i::int;
INSERT INTO t DEFAULT VALUES;
-- refused
ALTER TABLE u ALTER a TYPE timestamptz(2);
-- refused
ALTER TABLE u ALTER d TYPE timestamp;

-- A keyword in a check is no column, and a generated column fixes the types that it reads.
CREATE TABLE t (a int, g int GENERATED ALWAYS AS (a / 2) STORED, "null" int, CHECK ("null" = coalesce(null, 0)));
ALTER TABLE t RENAME "null" TO n;
ALTER TABLE t ALTER n TYPE bigint;
INSERT INTO t (n) VALUES (1);
ALTER TABLE t ALTER a TYPE numeric;

-- An added column's default keeps the sign of a zero.
CREATE TABLE zeros (id int);
INSERT INTO zeros VALUES (1);
ALTER TABLE zeros ADD a float8 DEFAULT -(0::float8), ADD b float8 DEFAULT 0::float8 * 2, ADD c text DEFAULT 'a' || 'b';
ALTER TABLE zeros ALTER a SET DEFAULT 1;
SELECT a::text, b::text, c FROM zeros;

CREATE TABLE repeated (a int, b int, UNIQUE (a, b, a));
CREATE TABLE repeated (a int, PRIMARY KEY (a, "a"));
CREATE TABLE repeated (a int, b int, UNIQUE (a, b) INCLUDE (a));
ALTER TABLE repeated ADD UNIQUE (b, B);
CREATE UNIQUE INDEX twice ON repeated (b, b);
ALTER TABLE repeated ADD UNIQUE USING INDEX twice;

CREATE TABLE counted (a int NOT NULL, b int, c int NOT NULL);
ALTER TABLE counted ALTER a SET INCREMENT BY 2, ALTER a ADD GENERATED ALWAYS AS IDENTITY;
ALTER TABLE counted ALTER b ADD GENERATED ALWAYS AS IDENTITY, ALTER b SET NOT NULL;
ALTER TABLE counted ALTER c SET GENERATED BY DEFAULT, ALTER c RESTART WITH 5, ALTER c ADD GENERATED ALWAYS AS IDENTITY;
INSERT INTO counted (c) VALUES (DEFAULT), (1) RETURNING *;

CREATE TABLE replaced (a int);
INSERT INTO replaced VALUES (1), (2);
ALTER TABLE replaced DROP a, ADD b int NOT NULL;
ALTER TABLE replaced DROP a, ADD a text DEFAULT 'x';
TABLE replaced;
CREATE VIEW whole AS SELECT to_json(replaced)::text FROM replaced;
ALTER TABLE replaced ADD id serial PRIMARY KEY, DROP a, ADD twice int GENERATED ALWAYS AS (id * 2) STORED;
INSERT INTO replaced DEFAULT VALUES RETURNING *;
SELECT * FROM whole ORDER BY 1;
ALTER TABLE replaced DROP id CASCADE, ADD n int GENERATED BY DEFAULT AS IDENTITY (START 10) UNIQUE, ADD day date DEFAULT '2020-01-01' CHECK (day > '2000-01-01');
INSERT INTO replaced DEFAULT VALUES RETURNING *;
ALTER TABLE replaced DROP n, DROP day, ADD n int DEFAULT 1 UNIQUE;
ALTER TABLE replaced DROP n, DROP day, ADD n bigserial, ALTER n SET NOT NULL;
SELECT * FROM whole ORDER BY 1;
SELECT attname, attnum FROM pg_attribute WHERE attrelid = 'replaced'::regclass AND attnum > 0 AND NOT attisdropped;
SELECT relname FROM pg_class WHERE relname LIKE 'replaced%' ORDER BY 1;

CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (a int REFERENCES parents MATCH FULL ON DELETE CASCADE, b int REFERENCES parents MATCH SIMPLE, c int);
ALTER TABLE children ADD FOREIGN KEY (c) REFERENCES parents MATCH FULL DEFERRABLE NOT VALID, ALTER b TYPE bigint;
ALTER TABLE parents RENAME TO owners;
SELECT conname, confmatchtype, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' ORDER BY 1;
SELECT constraint_name::text, match_option::text FROM information_schema.referential_constraints ORDER BY 1;
INSERT INTO owners VALUES (1);
INSERT INTO children (a) VALUES (1), (NULL);
INSERT INTO children (a) VALUES (2);
DELETE FROM owners;
