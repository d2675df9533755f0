-- ROW(t.*) is compared field by field, and a composite value as a whole.
CREATE TABLE notes (id int PRIMARY KEY, body text);
CREATE TABLE singles (id int);
CREATE TABLE changes (is_equal bool, is_distinct bool);
INSERT INTO notes VALUES (1, NULL), (2, 'b');
INSERT INTO singles VALUES (NULL), (1);
SELECT id, ROW(n.*) = ROW(n.*), ROW(n.*) <> ROW(1, 'a'), (2, 'b') = ROW(n.*), ROW(n.*) < ROW(1, 'a'), ROW(n.*) <= ROW(n.*) FROM notes n;
SELECT id, ROW(n.*) = n, n = ROW(n.*), ROW(n.*) IS DISTINCT FROM ROW(n.*), ROW(n.*) IS NULL, ROW(n.*) IS NOT NULL FROM notes n;
SELECT id, ROW(n.*) IN (ROW(n.*), (3, 'c')), ROW(n.*) IN (SELECT * FROM notes), ROW(n.*) = (SELECT 1, 'a'), ROW(n.*) IN (n) FROM notes n;
SELECT id, ROW(s.*) = ROW(s.*), ROW(s.*) = s, ROW(s.*) = ROW(1) FROM singles s;
CREATE VIEW compared AS SELECT id, ROW(n.*) = ROW(n.*) AS is_equal FROM notes n;
TABLE compared;
CREATE FUNCTION compare_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO changes VALUES (ROW(NEW.*) = ROW(OLD.*), ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*)); RETURN NEW; END';
CREATE TRIGGER always AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION compare_rows();
CREATE TRIGGER if_equal AFTER UPDATE ON notes FOR EACH ROW WHEN (ROW(NEW.*) = ROW(OLD.*)) EXECUTE FUNCTION compare_rows();
UPDATE notes SET body = body;
INSERT INTO notes VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET body = 'a' WHERE ROW(notes.*) <> ROW(excluded.*);

-- Column aliases rename the fields of a subquery's row, but not those of a relation's.
CREATE TABLE notes (id int, body text);
INSERT INTO notes VALUES (1, 'a');
CREATE VIEW bodies AS SELECT body FROM notes;
SELECT to_json(n), pg_typeof(n)::text, (n).body, n.first FROM notes n (first);
SELECT json_agg(b) FROM bodies b (text);
SELECT (n).first, (n).id, (n.*).first, ((n)).id FROM notes n (first, id);
SELECT (n).* FROM notes n (first);
SELECT (s.n).id, (s.n).* FROM (SELECT n FROM notes n (first)) s;
CREATE VIEW fields AS SELECT (n).* FROM notes n (body, id);
TABLE fields;
SELECT to_json(n) FROM (TABLE notes) n (first, second);
WITH copies AS (TABLE notes) SELECT to_json(n) FROM copies n (first);
CREATE VIEW documents AS SELECT to_jsonb(n) AS document FROM notes n (first, second);
TABLE documents;
SELECT (notes.*), ((notes.*)) FROM notes;
SELECT ROW((n.*), 2), (n.*)::text FROM notes n;

-- In a view too, unnest of composite values has a column for each field.
CREATE TYPE part AS (name text, amount int);
CREATE TABLE kits (amount int, parts part[]);
INSERT INTO kits VALUES (9, ARRAY[('bolt', 1), ('nut', 4)]::part[]);
CREATE VIEW totals AS SELECT (SELECT sum(amount) FROM unnest(parts)) AS total, ARRAY(SELECT first FROM unnest(parts) p (first)) AS names FROM kits;
TABLE totals;
CREATE VIEW fixed AS SELECT * FROM unnest(ARRAY[('bolt', 1), NULL]::part[]) WITH ORDINALITY;
TABLE fixed;

-- RETURN NEXT of a NULL gives a row of NULLs.
CREATE TYPE part AS (name text, amount int);
CREATE FUNCTION list_nulls() RETURNS SETOF part LANGUAGE plpgsql AS 'DECLARE unset part; BEGIN RETURN NEXT unset; RETURN NEXT NULL; END';
CREATE FUNCTION select_null() RETURNS SETOF part LANGUAGE sql AS 'SELECT NULL::part';
SELECT list_nulls()::text;
SELECT * FROM list_nulls();

CREATE DOMAIN amount AS int;
CREATE TYPE state AS ENUM ('new');
CREATE TABLE task (id int PRIMARY KEY, cost amount, state state, note text, size int, rank int, tail int);
CREATE TABLE owner (id int, name text);
INSERT INTO task VALUES (1, 2, 'new', 'x', 5, 6, 7);
INSERT INTO owner VALUES (1, 'a'), (2, 'b');
CREATE VIEW documents AS SELECT to_json(task)::text AS body FROM task;
CREATE VIEW fields AS SELECT (t).id, (t).size, (t).rank, (t).size + (t).rank AS total, (o).name, (other).rank AS other_rank FROM task t, owner o, task other;
CREATE VIEW optional_fields AS SELECT o.id, (t).rank, (t).size FROM owner o LEFT JOIN task t ON t.id = o.id;
CREATE VIEW members AS SELECT key, value::text FROM task, jsonb_each(to_jsonb(task));
CREATE VIEW lateral_rows AS SELECT body FROM task, LATERAL (SELECT to_json(task)::text AS body) document;
CREATE VIEW costs AS SELECT (task).cost FROM task;
CREATE VIEW states AS SELECT id FROM task WHERE (task).state = 'new';
DROP DOMAIN amount CASCADE;
SELECT viewname FROM pg_views WHERE viewname IN ('costs', 'states');
TABLE fields;
DROP TYPE state CASCADE;
SELECT viewname FROM pg_views WHERE viewname IN ('costs', 'states');
ALTER TABLE task DROP size;
ALTER TABLE task DROP note, ADD extra int DEFAULT 8, DROP tail;
TABLE documents;
TABLE fields;
TABLE optional_fields;
TABLE members;
TABLE lateral_rows;
CREATE VIEW computed_fields AS SELECT (item).rank FROM (SELECT task AS item FROM task) items;
ALTER TABLE task DROP extra CASCADE;
TABLE computed_fields;

CREATE TABLE pairs AS SELECT 1 AS a, 'x' AS b UNION ALL SELECT 2, NULL;
CREATE TABLE singles AS SELECT 1 AS a UNION ALL SELECT NULL;
SELECT a, ROW(p.*) IN (p, NULL), ROW(p.*) NOT IN (NULL, p), ROW(p.*) IN (NULL), ROW(p.*) IN (p) FROM pairs p ORDER BY 1;
SELECT a, ROW(p.*) IN ((1, 'x'), NULL), (a, b) IN (NULL, (1, 'x')), (a, b) NOT IN ((3, 'z'), NULL) FROM pairs p ORDER BY 1;
SELECT a, ROW(s.*) IN (s, NULL), ROW(s.*) IN (ROW(1), NULL) FROM singles s ORDER BY 1;
-- refused
SELECT (p.*) AS pair FROM pairs p;

-- The whole row of a table with column aliases cannot follow a change of that table.
CREATE TABLE items AS SELECT 1 AS x;
CREATE VIEW numbers AS SELECT c, row_to_json(s)::text FROM items AS i(c), (SELECT 2) AS s(d);
TABLE numbers;
CREATE VIEW documents AS SELECT row_to_json(i)::text FROM items AS i(c);
CREATE VIEW texts AS SELECT i::text FROM items AS i(c);
TABLE documents;
BEGIN;
-- refused
ALTER TABLE items RENAME x TO z;
ROLLBACK;
ALTER TABLE items ADD y int;
-- refused
TABLE documents;
-- refused
TABLE texts;
TABLE numbers;
SET search_path = pg_catalog, public;
-- refused
CREATE VIEW public.other_documents AS SELECT row_to_json(i)::text FROM items AS i(c);
