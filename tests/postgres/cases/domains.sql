-- A query's column keeps its domain.
CREATE DOMAIN positive AS int DEFAULT 7 CHECK (VALUE > 0);
CREATE DOMAIN code AS varchar(3) NOT NULL;
CREATE TABLE t (id int PRIMARY KEY, p positive, c code);
INSERT INTO t VALUES (1, 1, 'a');
CREATE VIEW v AS SELECT p, c, p + 1 AS q FROM t;
CREATE TABLE u1 AS SELECT p, c, p::int AS a, 2::positive AS b, coalesce(p, p) AS d, coalesce(p, 1) AS e, nullif(p, 2) AS f, +p AS g, greatest(p, p) AS h, CASE WHEN id > 0 THEN p ELSE p END AS i, CASE WHEN id > 0 THEN p END AS j, (SELECT p FROM t) AS k, (t).p AS l, lag(p) OVER () AS m, max(p) OVER () AS n, c::text AS o, c COLLATE "C" AS r, p::bigint AS s FROM t;
CREATE TABLE u2 AS WITH w AS (SELECT * FROM (SELECT * FROM v) s) SELECT * FROM w;
CREATE TABLE u3 AS SELECT p, p AS a, p AS b, 1 AS d FROM t UNION SELECT p, 0, NULL, p FROM t;
CREATE TABLE u4 AS VALUES (1::positive, 1::positive), (2::positive, 0);
CREATE TABLE u5 AS SELECT p FROM t FULL JOIN v USING (p) WITH NO DATA;
CREATE TABLE u6 AS SELECT p FROM t JOIN (SELECT 1 AS p) s USING (p);
CREATE TABLE u7 AS SELECT DISTINCT ON (c) p, c FROM t GROUP BY p, c ORDER BY c LIMIT 1;
CREATE TABLE u8 AS SELECT t.c, q FROM v LEFT JOIN t ON true;
SELECT table_name::text, column_name::text, domain_name::text, column_default FROM information_schema.columns WHERE table_name ~ '^(u.|v)$';
INSERT INTO u1 (p, c, r) VALUES (0, 'a', 'a');
INSERT INTO u2 (p) VALUES (1);
INSERT INTO u2 (c, q) VALUES ('b', 0) RETURNING *;
SELECT pg_typeof(p)::text, pg_typeof(q)::text FROM v;
ALTER DOMAIN positive ADD CHECK (VALUE < 10);
INSERT INTO u3 (p) VALUES (10);
DROP DOMAIN code CASCADE;
TABLE v;
TABLE u2;

-- Each way to build a row checks the domains of its fields.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE DOMAIN price AS numeric(5, 1) NOT NULL CHECK (VALUE > 9);
CREATE TABLE t (p positive, n price);
INSERT INTO t VALUES (1, 10);
SELECT *, pg_typeof(n)::text FROM json_to_record('{"p":1,"n":10.55}') AS r(p positive, n price);
SELECT n FROM json_to_record('{"p":0,"n":10}') AS r(p positive, n price);
SELECT * FROM jsonb_to_record('{}') AS r(p positive, n price);
SELECT * FROM jsonb_to_record(NULL) AS r(p positive, n price);
SELECT * FROM json_to_recordset('[{"n":10},{"n":8}]') AS r(n price);
SELECT * FROM json_to_record('{"r":{"p":0,"n":10}}') AS r(r t);
SELECT * FROM json_populate_record(NULL::t, '{"n":100}');
SELECT * FROM json_populate_record(NULL::t, '{"p":1}');
SELECT jsonb_populate_record(t, '{"p":0}') FROM t;
SELECT * FROM jsonb_populate_recordset(NULL::t, '[{"p":0,"n":10}]');
SELECT '(1,10)'::t, ROW(2, 11)::t, (ROW(3, 12)::t).p, t, ARRAY[t] FROM t;
SELECT '(0,10)'::t;
SELECT '{"(1,)"}'::t[];
SELECT (ROW(0, 10)::t).p;
SELECT ROW(p - 1, n)::t FROM t;
SELECT s::t FROM (SELECT 1, 2) s;
-- parameters: ["(0,10)"]
SELECT $1::t;
-- parameters: ["(1,10)"]
SELECT $1::t;
INSERT INTO t SELECT * FROM json_populate_recordset(NULL::t, '[{"p":2,"n":20},{"n":30}]') RETURNING *;
DO $$ DECLARE r t%ROWTYPE; BEGIN r.p := 0; END $$;
DO $$ DECLARE v t.p%TYPE := 1; BEGIN v := v + 1; END $$;
DO $$ DECLARE v t.p%TYPE; BEGIN v := 0; END $$;
DO $$ DECLARE v t.p%TYPE; w v%TYPE; BEGIN SELECT 0 INTO w; END $$;
DO $$ DECLARE r t; BEGIN SELECT 1, 2 INTO r; END $$;
DO $$ DECLARE r t; BEGIN SELECT * INTO r FROM t; r.p := 2; END $$;

-- So it does if a check calls a stored function.
CREATE FUNCTION is_even(n int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN n % 2 = 0; END $$;
CREATE DOMAIN even AS int CHECK (is_even(VALUE));
CREATE TABLE t (e even, n int);
SELECT * FROM json_to_record('{"e":2}') AS r(e even);
SELECT * FROM json_to_record('{"e":1}') AS r(e even);
INSERT INTO t SELECT * FROM json_populate_record(NULL::t, '{"e":2}');
SELECT json_populate_record(t, '{"n":2}')::text FROM t;
SELECT ROW(1, 1)::t;
DO $$ DECLARE r t; BEGIN SELECT * INTO r FROM t; r.e := 4; FOR r IN SELECT * FROM t LOOP END LOOP; END $$;
DO $$ DECLARE r t; BEGIN r.e := 1; END $$;
CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t';
CREATE FUNCTION copy_rows() RETURNS SETOF t LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN RETURN QUERY SELECT * FROM t; SELECT * INTO r FROM t; RETURN NEXT r; END $$;
SELECT * FROM list_rows() UNION ALL SELECT * FROM copy_rows();

-- PREPARE declares a user's type.
CREATE TYPE mood AS ENUM ('sad', 'ok');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
PREPARE p(mood, positive, public.mood[], pair, int) AS SELECT $1, $2 + $5, $1 = ANY ($3), ($4).b;
EXECUTE p('ok', 1, '{ok}', '(1,x)', 2);
EXECUTE p('ok', 0, '{ok}', '(1,x)', 2);
EXECUTE p('no', 1, '{ok}', '(1,x)', 2);
EXECUTE p(lower('OK')::mood, 1 + 1, ARRAY['sad'::mood], ROW(1, 'y')::pair, 2);
PREPARE q(missing) AS SELECT $1;
DEALLOCATE p;

-- A routine copies a type that is a domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE t (n positive);
CREATE FUNCTION f(t.n%TYPE) RETURNS int LANGUAGE sql AS 'SELECT $1';
SELECT f(1);
SELECT f(0);

-- A value is checked before a trigger replaces it, and an ordered-set aggregate keeps its domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE t (n positive, g positive GENERATED ALWAYS AS (n + 1) STORED);
CREATE FUNCTION set_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := 1; RETURN NEW; END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_value();
INSERT INTO t VALUES (-3);
INSERT INTO t VALUES (3);
UPDATE t SET n = 0;
SELECT pg_typeof(mode() WITHIN GROUP (ORDER BY n))::text, pg_typeof(percentile_disc(0.5) WITHIN GROUP (ORDER BY n))::text FROM t;
-- refused
CREATE TABLE u AS SELECT array_agg(n) FROM t;

CREATE DOMAIN ordered_pair AS int[] CHECK (VALUE[1] < VALUE[2]);
CREATE DOMAIN document AS jsonb CHECK (VALUE['a'] = '1');
CREATE DOMAIN positive AS int CHECK ("value" > 0);
SELECT '{1,2}'::ordered_pair, '{"a":1}'::document, 1::positive;
SELECT '{2,1}'::ordered_pair FROM (SELECT '{1,5}'::int[] AS value) AS settings;
SELECT '{"a":2}'::document FROM (SELECT '{"a":1}'::jsonb AS value) AS settings;
SELECT (-1)::positive FROM (SELECT 1 AS value) AS settings;
SELECT value::positive, value FROM (SELECT 1 AS value) AS settings;
DO $$ DECLARE value int[] := '{1,5}'; BEGIN PERFORM '{2,1}'::ordered_pair; END $$;

CREATE DOMAIN seven AS int DEFAULT 7;
CREATE DOMAIN eight AS int DEFAULT 8;
CREATE DOMAIN word AS text DEFAULT 'a';
CREATE TABLE items (plain int DEFAULT NULL, widened int DEFAULT NULL, own eight DEFAULT NULL, limited varchar(5) DEFAULT NULL);
INSERT INTO items DEFAULT VALUES;
ALTER TABLE items ADD added int DEFAULT NULL, ALTER widened TYPE numeric(5);
ALTER TABLE items ALTER plain TYPE seven, ALTER widened TYPE seven, ALTER own TYPE seven, ALTER limited TYPE word, ALTER added TYPE seven;
INSERT INTO items DEFAULT VALUES RETURNING *;
