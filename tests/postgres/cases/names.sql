-- A cast keeps its operand's name, so the subquery does not bind to the outer table.
CREATE TABLE s (id text);
CREATE TABLE t (id int);
INSERT INTO s VALUES ('1');
INSERT INTO t VALUES (1), (2), (3);
WITH d AS (SELECT id::int FROM s) DELETE FROM t WHERE id IN (SELECT id FROM d);

-- A temp table does not lend its types to a qualified name.
CREATE TABLE t (a text, b text);
CREATE TEMP TABLE t (a int, b boolean);
INSERT INTO public.t VALUES ('007', 'yes');
INSERT INTO t VALUES ('007', 'yes');

-- N'...' is a literal.
CREATE TABLE g (n int);
INSERT INTO g VALUES (1);
SELECT N'Rock' FROM g;

-- A view's star is expanded once.
CREATE TABLE users (id int, name text);
INSERT INTO users VALUES (1, 'a');
CREATE VIEW v AS SELECT * FROM users;
ALTER TABLE users ADD COLUMN password text DEFAULT 'secret';
SELECT * FROM v;

-- The columns of USING come first.
CREATE TABLE a (x text, id int);
CREATE TABLE b (y text, id bigint);
INSERT INTO a VALUES ('x', 1);
INSERT INTO b VALUES ('y', 1), ('z', 2);
SELECT * FROM a JOIN b USING (id);
SELECT * FROM a FULL JOIN b USING (id);

-- A prepared star fails after DDL, even if the types stay the same.
CREATE TABLE t (a text, b text);
INSERT INTO t VALUES ('a', 'b');
PREPARE p AS SELECT * FROM t;
EXECUTE p;
SELECT * FROM t;
ALTER TABLE t DROP COLUMN a, ADD COLUMN c text;
EXECUTE p;
SELECT * FROM t;

-- Default column names.
SELECT 1, 'a', NULL, true, 1::int8, 1.5::numeric(3, 1), CAST('a' AS varchar(3)), date '2024-05-06';
SELECT trim(' a'), trim(LEADING FROM ' a'), substring('ab' FROM 2), position('b' IN 'ab'), EXISTS (SELECT 1);
SELECT CASE WHEN true THEN 1 END, coalesce(1, 2), nullif(1, 2), (SELECT 1 AS x), extract(year FROM date '2024-05-06');
SELECT 1 AS Upper, 2 AS "Quoted", current_schema();

-- A search path is accepted only if it resolves names as the default does.
CREATE TABLE t (a int);
SET search_path = "$user", public;
SET search_path = "$user", "public", pg_catalog;
SELECT current_schema(), count(*) FROM t;
SET search_path = '';
SELECT * FROM public.t;
SET SCHEMA 'public';
SET SCHEMA 'other';
SHOW search_path;
RESET search_path;
SET search_path = public, other;
SET search_path = public, pg_temp;
SET search_path = information_schema, public;
RESET search_path;
