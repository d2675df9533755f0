-- Composite types.
CREATE TYPE unit AS ENUM ('kg', 'g');
CREATE TYPE amount AS (value numeric(5, 1), unit unit);
CREATE TYPE item AS (name varchar(5), amount amount, tags text[], day date, data bytea);
CREATE TABLE t (id int PRIMARY KEY, item item, amounts amount[], total amount UNIQUE DEFAULT ROW(0, 'g'));
INSERT INTO t VALUES (1, ROW('a "b', ROW(1.25, 'g'), '{x,"y z"}', '2020-01-02', '\x01'), ARRAY[ROW(1, 'kg'), NULL]::amount[], (10, 'kg'));
INSERT INTO t VALUES (2, '("","(2,kg)",,,)', '{"(3,g)"}', ' (9,) '), (3, NULL, NULL, DEFAULT), (4, '(,,,,)', '{}', NULL);
-- parameters: ["(p,\"(1,g)\",{a},2021-01-01,)", "{\"(4,kg)\",\"(,)\"}"]
INSERT INTO t VALUES (5, $1, $2, NULL) RETURNING *;
-- parameters: ["{\"(4,kg)\",\"(5,g)\"}"]
SELECT (a).value, a.unit, a FROM unnest($1::amount[]) AS a;
SELECT id, u.* FROM t, unnest(amounts) WITH ORDINALITY u;
COPY t TO STDOUT;
SELECT (item).name, (t.item).amount.unit, ((item).tags)[1], amounts[1].value, (total).*, (item).data FROM t;
SELECT item IS NULL, item IS NOT NULL, total IS DISTINCT FROM NULL, item::text, to_json(item), to_jsonb(amounts), row_to_json(t), coalesce(total, ROW(1, 'g')::amount) FROM t;
SELECT id FROM t ORDER BY total, id;
SELECT id FROM t WHERE total = '(10.00,kg)'::amount OR total < ROW(1, 'g')::amount OR total = ANY (amounts);
SELECT id FROM t WHERE total = ROW(10.0, 'kg'::unit);
SELECT array_agg(total ORDER BY id), count(DISTINCT item), json_agg(total ORDER BY id) FROM t;
UPDATE t SET item.name = 'new', item.amount.value = id, item.tags[2] = 'w', amounts[1].unit = 'g' RETURNING *;
INSERT INTO t (id, total) VALUES (9, (10.04, 'kg'));
INSERT INTO t (id, total) VALUES (9, ROW(1));
SELECT '(1)'::amount;
SELECT '(1,g,)'::amount;
SELECT '(toolong,,,,)'::item;
SELECT (total).missing FROM t;
SELECT total::item FROM t;
UPDATE t SET total.missing = 1;
SELECT relname, relkind, attname, format_type(atttypid, atttypmod), typtype FROM pg_type t JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = c.oid WHERE typname = 'item';
DROP TYPE amount;
-- refused
ALTER TYPE amount ADD ATTRIBUTE note text;
CREATE TYPE pair AS (a int, b int);
ALTER TYPE pair ADD ATTRIBUTE c text, DROP ATTRIBUTE a, ALTER ATTRIBUTE b TYPE date;
ALTER TYPE pair RENAME ATTRIBUTE c TO d;
SELECT to_json('(2020-01-01,x)'::pair);
ALTER TYPE pair ADD ATTRIBUTE e pair[];
CREATE TYPE twice AS (a int, a int);
CREATE TYPE unknown_part AS (a missing);

-- Whole rows and anonymous records.
CREATE TABLE t (id int PRIMARY KEY, name text, n numeric);
CREATE TABLE u (id int, t_id int);
INSERT INTO t VALUES (1, 'a,b', 1.0), (2, NULL, 10), (3, '', 9);
INSERT INTO u VALUES (1, 1), (2, NULL);
SELECT t, t::text, (t).name, (t.*)::text, ROW(t.*), ROW(), ROW(id, ROW(name, true)), (id, 'x'::text), pg_typeof(t)::text FROM t;
SELECT u, t, t IS NULL FROM u LEFT JOIN t ON t.id = t_id;
SELECT array_agg(t ORDER BY id), array_to_json(array_agg(t ORDER BY id)), array_agg((n, id) ORDER BY (n, id)), count(DISTINCT (name, n)), md5(string_agg(t::text, '' ORDER BY t)) FROM t;
SELECT array_to_json(array_agg(s)), array_agg(s) FROM (SELECT name AS label, ARRAY[id] AS ids FROM t WHERE id = 1) s;
SELECT ROW(4, 'd', 1)::t, ('(5,e,2)'::t).*, (NULL::t).id, CASE WHEN id = 1 THEN (1, 2) ELSE (3, 4) END FROM t;
SELECT a.id FROM t a JOIN t b ON a = b;
SELECT a.id FROM t a, t b WHERE a.* IS DISTINCT FROM b.*;
UPDATE t SET n = 0 RETURNING t;
SELECT * FROM json_populate_record(NULL::t, '{"id": 7, "name": "j", "other": 1}');
SELECT * FROM jsonb_populate_recordset(NULL::t, '[{"id": 7, "n": "1.5"}, {}]');
SELECT jsonb_populate_record(t, '{"name": null, "n": 2}') FROM t;

-- Domains.
CREATE DOMAIN positive AS int DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN code varchar(3) NOT NULL CONSTRAINT upper_case CHECK (VALUE ~ '^[A-Z]{1,3}$') CHECK (value <> 'NO');
CREATE TABLE t (id positive PRIMARY KEY, code code DEFAULT 'A', n public.positive);
INSERT INTO t DEFAULT VALUES;
INSERT INTO t VALUES (2, 'BC', NULL) RETURNING *, id - 5, pg_typeof(n)::text;
INSERT INTO t VALUES (0, 'A', 1);
INSERT INTO t VALUES (3, 'a', 1);
INSERT INTO t VALUES (3, NULL, 1);
INSERT INTO t VALUES (3, 'LONG', 1);
UPDATE t SET n = n - 1;
SELECT 5::positive, NULL::positive, 'ABCD'::code, (id + 1)::positive FROM t;
SELECT (id - 1)::positive FROM t;
SELECT NULL::code;
ALTER TABLE t RENAME n TO m;
ALTER TABLE t ADD other code;
ALTER TABLE t ADD other positive;
ALTER DOMAIN positive ADD CHECK (VALUE < 2);
ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 10);
ALTER DOMAIN positive SET DEFAULT 7;
INSERT INTO t DEFAULT VALUES;
UPDATE t SET m = 10;
ALTER DOMAIN positive SET NOT NULL;
ALTER DOMAIN code DROP NOT NULL;
ALTER DOMAIN positive DROP CONSTRAINT positive_check;
INSERT INTO t VALUES (0, NULL);
ALTER TABLE t ALTER m TYPE bigint;
UPDATE t SET m = 10;
ALTER TABLE t ALTER m TYPE positive;
SELECT typname, typtype, format_type(typbasetype, typtypmod), typnotnull, typdefault, typcategory, typlen, conname, pg_get_constraintdef(c.oid) FROM pg_type t JOIN pg_constraint c ON contypid = t.oid WHERE typnamespace = 'public'::regnamespace;
SELECT column_name, data_type, domain_name, udt_name, character_maximum_length, column_default FROM information_schema.columns WHERE table_name = 't';
SELECT domain_name, data_type, character_maximum_length, domain_default FROM information_schema.domains WHERE domain_schema = 'public';
DROP DOMAIN code;
DROP DOMAIN code CASCADE;

-- A row constructor and VALUES expand a composite value.
CREATE TYPE pair AS (a int, b text);
CREATE TABLE t (id int PRIMARY KEY, p pair);
CREATE TABLE u (a int, b text);
INSERT INTO t VALUES (1, (1, 'x')), (2, (2, NULL)), (3, NULL);
SELECT ROW((t).*)::text, ROW(0, (p).*, id)::text, ((p).*, 5)::text, (t.*, 5)::text FROM t;
SELECT id, ROW((p).*) = ROW(2, 'x'), ROW((p).*) IS NULL, ROW((p).*) IS NOT NULL, ROW((p).*)::pair FROM t;
SELECT id, ROW((p).*) IN ((1, 'x'), (2, 'y')), to_json(ROW((p).*)), (t.*) IS NOT NULL FROM t;
SELECT v.* FROM t, LATERAL (VALUES ((t.p).*, 1), ((t.p).*, 2)) v;
INSERT INTO u VALUES (('(7,y)'::pair).*) RETURNING *;
SELECT ROW((id).*) FROM t;

-- A dropped attribute keeps its number.
CREATE TYPE tuple AS (a int, b int, c int, d int);
ALTER TYPE tuple DROP ATTRIBUTE b, DROP ATTRIBUTE a, DROP ATTRIBUTE d, ADD ATTRIBUTE e text, ADD ATTRIBUTE f int;
ALTER TYPE tuple DROP ATTRIBUTE f;
SELECT attnum, attname::text, attisdropped FROM pg_attribute WHERE attrelid = 'tuple'::regclass ORDER BY attnum;
SELECT (ROW(1, 'x')::tuple).*;
