-- NULLS NOT DISTINCT.
CREATE TABLE t (a int NOT NULL, b numeric, c bytea, n int, UNIQUE NULLS NOT DISTINCT (a, b, c));
INSERT INTO t VALUES (1, NULL, NULL, 0), (1, 1.0, NULL, 0), (1, NULL, '', 0), (2, NULL, NULL, 0);
INSERT INTO t VALUES (1, NULL, NULL, 1);
INSERT INTO t VALUES (1, 1.00, NULL, 1);
INSERT INTO t VALUES (1, NULL, NULL, 2), (3, NULL, NULL, 2), (3, NULL, NULL, 3) ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO t VALUES (1, NULL, NULL, 4), (1, 1, NULL, 4) ON CONFLICT (c, b, a) DO UPDATE SET n = excluded.n RETURNING *;
INSERT INTO t VALUES (2, NULL, NULL, 5) ON CONFLICT ON CONSTRAINT t_a_b_c_key DO UPDATE SET n = excluded.n RETURNING *;
INSERT INTO t VALUES (4, NULL, NULL, 6), (4, NULL, NULL, 7) ON CONFLICT (a, b, c) DO UPDATE SET n = excluded.n;
UPDATE t SET c = NULL;
ALTER TABLE t ALTER a DROP NOT NULL, ALTER b TYPE text;
ALTER TABLE t RENAME c TO renamed;
INSERT INTO t (n) VALUES (8);
INSERT INTO t (n) VALUES (9);
CREATE UNIQUE INDEX ON t (nullif(n, 4)) NULLS NOT DISTINCT;
CREATE UNIQUE INDEX lowered ON t (lower(b) DESC, a) INCLUDE (n) NULLS NOT DISTINCT WHERE n > 4;
INSERT INTO t VALUES (2, NULL, 'x', 10) ON CONFLICT (lower(b), a) WHERE n > 4 DO UPDATE SET n = 11 RETURNING *;
SELECT pg_get_indexdef(indexrelid), indnullsnotdistinct FROM pg_index WHERE indrelid = 't'::regclass ORDER BY 1;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'u';
ALTER TABLE t DROP b;
INSERT INTO t (n) VALUES (9);
CREATE TABLE single (name varchar(5) UNIQUE NULLS NOT DISTINCT);
INSERT INTO single VALUES (NULL), ('');
INSERT INTO single VALUES (NULL);
-- refused
CREATE TABLE child (name varchar(5) REFERENCES single (name));

-- LIKE.
CREATE DOMAIN positive AS int DEFAULT 3 CHECK (VALUE > 0);
CREATE TABLE source (id serial PRIMARY KEY, number bigserial, position int GENERATED ALWAYS AS IDENTITY (START 10), name varchar(9) COLLATE "C" NOT NULL DEFAULT 'x' UNIQUE, amount positive CONSTRAINT small CHECK (amount < 9), doubled int GENERATED ALWAYS AS (amount * 2) STORED, tags text[]);
CREATE INDEX source_lower ON source (lower(name) DESC) WHERE doubled > 1;
CREATE STATISTICS correlated ON name, amount FROM source;
COMMENT ON COLUMN source.name IS 'a column';
COMMENT ON INDEX source_lower IS 'an index';
COMMENT ON CONSTRAINT small ON source IS 'a check';
INSERT INTO source DEFAULT VALUES;
CREATE TABLE plain (first int, LIKE source, last int);
CREATE TABLE whole (LIKE source INCLUDING ALL);
CREATE TEMP TABLE partial (LIKE source INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS EXCLUDING COMMENTS);
INSERT INTO plain DEFAULT VALUES;
INSERT INTO whole DEFAULT VALUES RETURNING *;
INSERT INTO partial DEFAULT VALUES RETURNING *;
INSERT INTO source (name) VALUES ('y') RETURNING *;
INSERT INTO whole DEFAULT VALUES;
INSERT INTO whole (name, amount) VALUES ('z', 9);
SELECT table_name, column_name, data_type, domain_name, collation_name, is_nullable::text, is_identity::text, is_generated FROM information_schema.columns WHERE table_name IN ('plain', 'whole') ORDER BY 1, ordinal_position;
SELECT indexdef, obj_description(indexname::regclass, 'pg_class') FROM pg_indexes WHERE tablename IN ('plain', 'whole') ORDER BY 1;
SELECT col_description('whole'::regclass, 4), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'whole'::regclass AND contype = 'c';
SELECT pg_get_statisticsobjdef(oid) FROM pg_statistic_ext ORDER BY 1;
CREATE VIEW v AS SELECT id, name FROM source;
CREATE TYPE pair AS (left_side int, right_side text);
CREATE TABLE mixed (LIKE v INCLUDING ALL, LIKE pair, PRIMARY KEY (left_side));
INSERT INTO mixed (left_side) VALUES (1) RETURNING *;
INSERT INTO mixed DEFAULT VALUES;
CREATE TABLE repeated (id int, LIKE source);
CREATE TABLE two_keys (key int PRIMARY KEY, LIKE source INCLUDING INDEXES);
CREATE TABLE missing (LIKE absent);

-- Statistics objects, and options of an index.
CREATE TABLE t (dropped int, a int, b int, c text);
ALTER TABLE t DROP dropped;
CREATE STATISTICS first (mcv, ndistinct) ON b, a FROM t;
CREATE STATISTICS public.second ON lower(c), (a + b), a FROM t;
CREATE STATISTICS first ON a, c FROM t;
CREATE STATISTICS IF NOT EXISTS first ON a, c FROM t;
CREATE STATISTICS single ON a FROM t;
CREATE STATISTICS unknown ON a, z FROM t;
ALTER STATISTICS first RENAME TO renamed;
COMMENT ON STATISTICS renamed IS 'kept';
ALTER TABLE t RENAME b TO d;
INSERT INTO t VALUES (1, 2, 'x');
SELECT stxname, stxkeys, stxkind, pg_get_statisticsobjdef(oid), obj_description(oid, 'pg_statistic_ext') FROM pg_statistic_ext ORDER BY 1;
SELECT count(*) FROM pg_indexes WHERE tablename = 't';
DROP INDEX renamed;
DROP STATISTICS renamed;
DROP STATISTICS renamed;
ALTER TABLE t DROP c;
SELECT count(*) FROM pg_statistic_ext;
CREATE INDEX doubled ON t ((a * 2));
ALTER INDEX doubled ALTER COLUMN 1 SET STATISTICS 500;
ALTER INDEX doubled SET (fillfactor = 70);
CREATE FUNCTION public.fold(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text';
CREATE INDEX folded ON t (public.fold(a) pg_catalog.text_pattern_ops);

-- ALTER CONSTRAINT.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int CONSTRAINT to_parent REFERENCES parent);
ALTER TABLE child ALTER CONSTRAINT to_parent DEFERRABLE INITIALLY DEFERRED;
BEGIN;
INSERT INTO child VALUES (1);
INSERT INTO parent VALUES (1);
COMMIT;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'to_parent';
ALTER TABLE child ALTER CONSTRAINT to_parent NOT DEFERRABLE;
BEGIN;
INSERT INTO child VALUES (2);
ROLLBACK;
ALTER TABLE parent ALTER CONSTRAINT parent_pkey DEFERRABLE;
ALTER TABLE parent ALTER CONSTRAINT absent DEFERRABLE;

-- A foreign key from char(n) to varchar.
CREATE TABLE parent (id char(3) PRIMARY KEY);
CREATE TABLE child (id char(3) REFERENCES parent ON DELETE CASCADE);
INSERT INTO parent VALUES ('abc'), ('ab');
INSERT INTO child VALUES ('abc');
ALTER TABLE parent ALTER id TYPE varchar(9);
CREATE TABLE other (id char(3) REFERENCES parent);
INSERT INTO other VALUES ('xyz');
INSERT INTO other VALUES ('abc'), (NULL);
DELETE FROM parent;
DELETE FROM other;
DELETE FROM parent WHERE id = 'abc';
ALTER TABLE child RENAME id TO parent_id;
ALTER TABLE other ALTER id TYPE text;
INSERT INTO other VALUES ('ab');
BEGIN;
-- refused
INSERT INTO child VALUES ('ab');
ROLLBACK;
ALTER TABLE child ADD n int, DROP parent_id;

-- A cascaded update from char(n) to text.
CREATE TABLE parent (id char(3) PRIMARY KEY);
CREATE TABLE child (id text REFERENCES parent ON UPDATE CASCADE);
INSERT INTO parent VALUES ('abc');
INSERT INTO child VALUES ('abc');
UPDATE parent SET id = 'xyz';
BEGIN;
-- refused
UPDATE parent SET id = 'x';
ROLLBACK;

-- ON COMMIT DROP.
BEGIN;
CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1 AS a;
CREATE TEMP TABLE "Other" (id serial PRIMARY KEY) ON COMMIT DROP;
CREATE TEMP TABLE kept (id int);
CREATE TEMP VIEW dependent AS TABLE scratch;
ALTER TABLE scratch RENAME TO renamed;
SELECT * FROM renamed;
COMMIT;
SELECT to_regclass('renamed') IS NULL, to_regclass('"Other"') IS NULL, to_regclass('dependent') IS NULL, to_regclass('kept') IS NULL;
CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT generate_series(1, 3);
CREATE TABLE totals (n bigint);
CREATE FUNCTION add_total() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE scratch (a int) ON COMMIT DROP; INSERT INTO scratch VALUES (1); INSERT INTO totals SELECT count(*) FROM scratch; END $$;
SELECT add_total();
SELECT add_total();
SELECT * FROM scratch;
CREATE TABLE permanent (a int) ON COMMIT DROP;

-- ANY in a check.
CREATE TABLE t (name text, labels varchar[] CHECK (NOT ('none' = ANY (labels::text[]))), has_name boolean GENERATED ALWAYS AS (name = ANY (labels)) STORED, CHECK ('bad' <> ALL (labels)));
INSERT INTO t VALUES ('a', '{a}'), ('a', '{b}'), ('a', '{}'), (NULL, '{}'), (NULL, '{a}'), ('a', NULL), ('a', '{b,NULL}'), ('a', '{NULL,a}') RETURNING *;
INSERT INTO t VALUES ('a', '{a,none}');
INSERT INTO t VALUES ('a', '{bad}');

-- A default that looks its sequence up.
CREATE TABLE first (id serial PRIMARY KEY, number serial);
CREATE TABLE second (id int DEFAULT nextval(pg_get_serial_sequence('first', 'id')), number int DEFAULT nextval(pg_get_serial_sequence('first', 'number')), later int DEFAULT nextval(('later'::text)::regclass));
INSERT INTO second (id, number) VALUES (0, 0);
CREATE SEQUENCE later START 7;
INSERT INTO first DEFAULT VALUES;
INSERT INTO second DEFAULT VALUES RETURNING *;
INSERT INTO first DEFAULT VALUES RETURNING *;

-- SET FROM CURRENT, and an index on a function that PostgreSQL inlines.
CREATE SCHEMA app;
CREATE TABLE app.t (a text);
SET search_path = app, public;
CREATE FUNCTION public.count_rows() RETURNS bigint LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT count(*) FROM t';
RESET search_path;
SELECT count_rows(), proconfig FROM pg_proc WHERE proname = 'count_rows';
CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)';
CREATE FUNCTION add_time(text) RETURNS text LANGUAGE sql AS 'SELECT $1 || now()';
CREATE UNIQUE INDEX ON app.t (fold_case(a));
CREATE INDEX ON app.t (add_time(a));
INSERT INTO app.t VALUES ('a'), ('A') ON CONFLICT (fold_case(a)) DO NOTHING RETURNING a;
SELECT a FROM app.t WHERE fold_case(a) = 'a';
DROP SCHEMA app CASCADE;

-- Many calls side by side.
SELECT unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), unnest(a), unnest(b), generate_series(1, 4) FROM (VALUES (ARRAY[1, 2], ARRAY['x', NULL, 'z']), (NULL, '{y}')) v (a, b);
