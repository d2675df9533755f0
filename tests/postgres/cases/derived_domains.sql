CREATE DOMAIN amount AS int CHECK (VALUE > 0);
CREATE TABLE prices (a amount, b int);
INSERT INTO prices VALUES (1, 2);
CREATE FUNCTION get_amount() RETURNS amount LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION list_amounts() RETURNS SETOF amount LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION get_pair(OUT a amount, OUT b int) LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION list_pairs() RETURNS TABLE (a amount, b int) LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION list_prices() RETURNS SETOF prices LANGUAGE sql AS 'SELECT * FROM prices';
CREATE TABLE results AS SELECT get_amount() a, get_amount() + 1 b, list_amounts() c, (get_pair()).a d, coalesce(get_amount(), 1) e, get_amount()::int f;
CREATE TABLE sources AS SELECT * FROM get_amount() x, list_amounts() y, get_pair() z, list_pairs() w(c, d), list_prices() r(e, f);
INSERT INTO results (a) VALUES (-1);
INSERT INTO results (c) VALUES (-1);
INSERT INTO results (d) VALUES (-1);
INSERT INTO results (b, e, f) VALUES (-1, -1, -1);
SELECT pg_typeof(x)::text, pg_typeof(y)::text, pg_typeof(a)::text, pg_typeof(b)::text, pg_typeof(c)::text, pg_typeof(e)::text FROM sources;
CREATE VIEW amounts AS SELECT get_amount() AS a;
SELECT pg_typeof(a)::text FROM amounts;
CREATE FUNCTION list_types(given amount) RETURNS text LANGUAGE plpgsql AS $$ DECLARE own amount := 1; price prices; item record; BEGIN SELECT * INTO item FROM prices; RETURN concat_ws(' ', pg_typeof(item.a), pg_typeof(given), pg_typeof(own), pg_typeof(price.a), pg_typeof(price.b)); END $$;
SELECT list_types(1);

CREATE DOMAIN amount AS int CHECK (VALUE > 0);
CREATE VIEW lists AS SELECT ARRAY[1::amount] AS list, ARRAY[1] AS plain;
SELECT pg_typeof(list)::text, pg_typeof(item)::text, pg_typeof(list[1])::text, pg_typeof(list[1:1])::text, pg_typeof(unnest(list))::text FROM lists, unnest(list) item;
SELECT pg_typeof(plain)::text, to_json(plain)::text FROM lists;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'lists'::regclass ORDER BY attnum;
CREATE TABLE elements AS SELECT item, list[1] FROM lists, unnest(list) item;
INSERT INTO elements VALUES (-1, 1);
INSERT INTO elements VALUES (1, -1);
-- refused
CREATE TABLE copies AS TABLE lists;
CREATE TABLE copies AS SELECT list::int[] AS a, ARRAY[list[1]]::int[] AS b, list || 1 AS c, plain FROM lists;
INSERT INTO copies VALUES ('{-1}', '{-1}', '{-1}', '{-1}');
-- refused
CREATE TABLE largest AS SELECT max(list) FROM lists;
SELECT pg_typeof(list || list)::text, pg_typeof(array_append(list, list[1]))::text, pg_typeof(unnest(array_remove(list, 2::amount)))::text FROM lists;
SELECT pg_typeof((pair).f1)::text, pg_typeof(chosen)::text FROM (SELECT ROW(1::amount, 2) AS pair) pairs, coalesce(1::amount, 2::amount) chosen;
CREATE DOMAIN numbers AS int[];
SELECT array_agg('{1}'::numbers)::text;
-- refused
SELECT ARRAY['{1}'::numbers]::text;
-- refused
SELECT ARRAY(SELECT '{1}'::numbers)::text;

CREATE DOMAIN amount AS int CHECK (VALUE > 0);
CREATE TABLE prices (a amount);
CREATE FUNCTION get_error_type(statement text, OUT result text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS result = PG_DATATYPE_NAME; END $$;
CREATE FUNCTION raise_error() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'invalid' USING DATATYPE = 'code'; END $$;
SELECT get_error_type('SELECT 0::amount'), get_error_type('INSERT INTO prices VALUES (0)'), get_error_type('SELECT raise_error()'), get_error_type('SELECT 1 / 0');

CREATE DOMAIN amount AS int CHECK (VALUE > 0);
CREATE DOMAIN code AS text NOT NULL CHECK (VALUE <> '');
CREATE VIEW lists AS SELECT ARRAY[1::amount] AS amounts, ARRAY['a'::code] AS codes;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_row INSTEAD OF INSERT OR UPDATE ON lists FOR EACH ROW EXECUTE FUNCTION keep_row();
INSERT INTO lists VALUES ('{1,NULL}', '{a}'), ('{}', '{}'), (NULL, NULL), ('{{1},{2}}', '{{a,b}}');
INSERT INTO lists VALUES ('{1,-1}', '{a}');
INSERT INTO lists VALUES ('{{1},{-1}}', '{a}');
INSERT INTO lists VALUES ('{1}', '{a,NULL}');
INSERT INTO lists VALUES ('{1}', '{""}');
UPDATE lists SET amounts = '{2}';
UPDATE lists SET amounts = '{0}';
CREATE VIEW joined AS SELECT 1 AS id, array_agg(code) AS codes FROM lists LEFT JOIN unnest(codes) AS code ON false;
CREATE TRIGGER keep_row INSTEAD OF UPDATE ON joined FOR EACH ROW EXECUTE FUNCTION keep_row();
UPDATE joined SET id = 2;
UPDATE joined SET codes = '{a,NULL}';

CREATE DOMAIN amount AS int;
CREATE DOMAIN weight AS int;
CREATE TABLE items (a amount, w weight, n int);
CREATE VIEW amounts AS SELECT a FROM items;
CREATE OR REPLACE VIEW amounts AS SELECT n AS a FROM items;
CREATE OR REPLACE VIEW amounts AS SELECT w AS a FROM items;
CREATE OR REPLACE VIEW amounts AS SELECT coalesce(a, 0) AS a FROM items;
CREATE OR REPLACE VIEW amounts AS SELECT n::amount AS a, w FROM items UNION SELECT a, w FROM items;
CREATE VIEW firsts AS SELECT a FROM items;
CREATE OR REPLACE VIEW firsts AS SELECT (array_remove(array_agg(a), NULL))[1] AS a FROM items;
CREATE OR REPLACE VIEW firsts AS SELECT a FROM items;
CREATE OR REPLACE VIEW firsts AS SELECT lag(a, 1, NULL) OVER () AS a FROM items;
CREATE OR REPLACE VIEW firsts AS SELECT unnest(array_remove(ARRAY[a], NULL)) AS a FROM items;
CREATE VIEW numbers AS SELECT n FROM items;
CREATE OR REPLACE VIEW numbers AS SELECT a AS n FROM items;
CREATE OR REPLACE VIEW numbers AS SELECT max(a) AS n FROM items;
CREATE VIEW lists AS SELECT array_agg(a) AS list FROM items;
CREATE OR REPLACE VIEW lists AS SELECT array_agg(w) AS list FROM items;
CREATE OR REPLACE VIEW lists AS SELECT coalesce(array_agg(a), '{}') AS list FROM items;

-- A replacement keeps the domain of an array's elements.
CREATE DOMAIN amount AS int;
CREATE VIEW lists AS SELECT ARRAY[1::amount] AS list;
CREATE VIEW plain_lists AS SELECT ARRAY[1] AS list;
CREATE OR REPLACE VIEW lists AS SELECT coalesce(array_agg(2::amount), '{}') AS list;
-- may be refused
CREATE OR REPLACE VIEW lists AS SELECT ARRAY[1] AS list;
-- may be refused
CREATE OR REPLACE VIEW plain_lists AS SELECT ARRAY[1::amount] AS list;
SELECT list::text, pg_typeof(list)::text FROM lists;
