-- regtype accepts every spelling of a type, and format_type prints its modifier.
SELECT 'character varying(30)'::regtype, 'numeric(10,2)'::regtype, 'timestamp(6) without time zone'::regtype, 'TIMESTAMP(3) WITH TIME ZONE[]'::regtype, 'decimal'::regtype, 'float'::regtype, 'float(10)'::regtype, 'int'::regtype;
SELECT 'char'::regtype, '"char"'::regtype, 'pg_catalog.int8'::regtype, '_int4'::regtype, 'int[3][]'::regtype, 'integer ARRAY'::regtype, 'interval day to second(2)'::regtype, 'bit varying(3)'::regtype, 'time with time zone'::regtype, 'inet'::regtype;
SELECT '23'::regtype, '-'::regtype, 0::regtype, 7::regtype, 'text'::text::regtype::oid, '{int4,text}'::regtype[], pg_typeof(1.5), pg_typeof('a'), pg_typeof(ARRAY[now()])::text;
SELECT 'nosuchtype'::regtype;
SELECT 'datetime'::regtype;
SELECT 'missing.int4'::regtype;
SELECT 'int int'::regtype;
SELECT 'varchar(0)'::regtype;
SELECT 'text(3)'::regtype;
SELECT to_regtype('varchar(3)'), to_regtype('missing'), to_regtype('missing.int4'), to_regtype('blob'), to_regtype(NULL);
SELECT oid, typname, typlen, typbyval, typtype, typcategory, typispreferred, typdelim, typelem, typarray, typinput, typoutput::text, typalign, typstorage, typcollation, format_type(oid, NULL), format_type(oid, -1), oid::regtype::text::regtype = oid FROM pg_type t WHERE oid < 10000 AND typtype <> 'c' AND NOT EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typtype = 'c') ORDER BY 1;
SELECT format_type(1043, 14), format_type(1015, 14), format_type(1042, 5), format_type(1700, 655366), format_type(1184, 3), format_type(1266, 0), format_type(1560, 4), format_type(1186, 458751), format_type(1186, 2147418114), format_type(23, 4), format_type(0, 1), format_type(7, NULL), format_type(NULL, 1);

-- The other reg* types.
CREATE TABLE "Mixed Case" (id int);
CREATE TABLE t (id int PRIMARY KEY);
SELECT '"Mixed Case"'::regclass::text, ' PUBLIC . T '::regclass::text, 't_pkey'::regclass::text, 'pg_catalog.pg_class'::regclass, 'information_schema.tables'::regclass::text, concat('t'::regclass), 't[]'::regtype::text, to_json('t'::regclass);
SELECT 'missing'::regclass;
SELECT 'missing.t'::regclass;
SELECT 'a b'::regclass;
SELECT 'a.b.c.d'::regclass;
SELECT '1259'::text::regclass;
SELECT to_regclass('missing.t'), to_regclass('Mixed'), to_regclass('1259'), to_regclass('pg_type');
SELECT 'public'::regnamespace, 11::regnamespace::text, to_regnamespace('missing'), to_regnamespace('PG_CATALOG')::oid;
SELECT 'missing'::regnamespace;
SELECT 'a.b'::regnamespace;
SELECT current_user::text::regrole::text = current_user, to_regrole('missing');
SELECT 'missing'::regrole;
SELECT '"C"'::regcollation, '"POSIX"'::regcollation::oid, to_regcollation('missing');
SELECT 'now'::regproc, 'pg_catalog.array_in'::regproc::oid, 'array_in(cstring,oid,integer)'::regprocedure, 'lower(text)'::regprocedure::regproc, 'now()'::regprocedure, to_regproc('lower'), to_regproc('missing'), to_regprocedure('abs(text)');
SELECT 'lower'::regproc;
SELECT 'missing'::regproc;
SELECT 'now'::regprocedure;
SELECT count(*) > 50 FROM pg_type WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure;
-- refused
SELECT '=(int4,int4)'::regoperator;
SELECT 'english'::regconfig::text, 'simple'::regconfig;
-- refused
SELECT 'german'::regconfig;

-- A query that starts like one of psql's is the client's own.
CREATE TABLE pol (polname text, polpermissive boolean, amount int);
INSERT INTO pol VALUES ('a', true, 1);
SELECT pol.polname, pol.polpermissive, pol.amount FROM pol;

-- Names are looked up and created along the search_path.
CREATE SCHEMA first;
CREATE SCHEMA "Second";
CREATE TABLE t (origin text DEFAULT 'public');
CREATE TABLE shared (id int PRIMARY KEY);
SET search_path = missing, first, "Second", public;
SHOW search_path;
SELECT current_schema, current_schemas(false), current_setting('search_path');
INSERT INTO t VALUES ('public');
CREATE TABLE t (id serial PRIMARY KEY, origin text DEFAULT 'first', parent int REFERENCES t, shared int REFERENCES shared);
CREATE TABLE "Second".t (origin text DEFAULT 'second');
CREATE INDEX i ON t (origin);
CREATE VIEW v AS SELECT origin FROM t;
INSERT INTO t DEFAULT VALUES;
SELECT origin FROM t;
SELECT oid::regclass::text, pg_table_is_visible(oid), reltype::regtype::text FROM pg_class WHERE relname IN ('t', 'i', 'v') ORDER BY 1;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
SELECT setval('t_id_seq', 10);
COMMENT ON COLUMN t.id IS 'in first';
ALTER INDEX t_pkey RENAME TO key;
SET search_path = 'Second', public;
INSERT INTO t DEFAULT VALUES;
SELECT origin FROM t;
SELECT origin FROM first.v;
SELECT origin FROM v;
SELECT pg_get_expr(adbin, adrelid), col_description(adrelid, adnum) FROM pg_attrdef WHERE adrelid = 'first.t'::regclass ORDER BY adnum;
BEGIN;
INSERT INTO t DEFAULT VALUES;
SET LOCAL search_path = first;
INSERT INTO t DEFAULT VALUES;
COMMIT;
SELECT origin FROM t;
SELECT id, origin FROM first.t;
ALTER TABLE t ADD COLUMN extra int;
DROP TABLE t;
SELECT origin FROM t;
SET search_path = information_schema;
SELECT table_schema::text FROM tables WHERE table_name = 't' ORDER BY 1;
SET search_path = '';
SELECT current_schema, 'public.t'::regclass::text, to_regclass('t');
CREATE TABLE other (a int);
RESET search_path;
DROP SCHEMA first, "Second" CASCADE;

-- A statement sees the session's settings.
SET app.tenant = '7';
SET lock_timeout = '2s';
SELECT current_setting('app.tenant')::int + 1, current_setting('app.other', true), current_setting('Lock_Timeout'), current_setting('server_version_num')::int / 10000;
SELECT name, setting, unit, vartype FROM pg_settings WHERE name IN ('lock_timeout', 'max_index_keys', 'standard_conforming_strings') ORDER BY 1;
SELECT current_setting('missing');

-- A definition binds a regclass literal when it is created.
CREATE SCHEMA a;
CREATE SCHEMA b;
CREATE TABLE a.t (n int);
CREATE TABLE b.t (n int);
SET search_path = a;
CREATE VIEW v AS SELECT 't'::regclass::oid AS id;
CREATE VIEW invalid AS SELECT 'missing'::regclass::oid AS id;
CREATE TABLE defaults (id bigint DEFAULT 't'::regclass::oid::bigint);
SET search_path = b;
INSERT INTO a.defaults DEFAULT VALUES;
SELECT v.id::regclass::text, d.id::oid::regclass::text FROM a.v v, a.defaults d;
ALTER TABLE a.t ALTER n TYPE text;
SELECT id::regclass::text FROM a.v;
DROP TABLE a.t;
DROP VIEW a.v;
DROP TABLE a.t;
DROP TABLE b.t;
DROP TABLE a.t, a.defaults;
RESET search_path;

-- A definition keeps the type of a regtype literal.
CREATE SCHEMA other;
CREATE TYPE mood AS ENUM ('ok');
CREATE TYPE other.mood AS ENUM ('ok');
CREATE DOMAIN rank AS int;
CREATE TABLE other.t (id int);
CREATE TABLE t (id int, name text DEFAULT 'mood'::regtype::text);
CREATE VIEW v AS SELECT 'mood'::regtype::text AS a, CAST('mood[]' AS regtype)::text AS b, '_mood'::regtype::text AS c, 'rank[]'::regtype::text AS d, 't'::regtype::text AS e, 't[]'::regtype::text AS f, 'int4'::regtype::text AS g;
CREATE VIEW w AS SELECT 'missing'::regtype::text;
SET search_path = other, public;
TABLE v;
INSERT INTO public.t (id) VALUES (1) RETURNING name;
CREATE VIEW public.w AS SELECT 'mood'::regtype::text AS a, 't'::regtype::text AS b;
RESET search_path;
TABLE w;
ALTER TYPE mood RENAME TO feeling;
TABLE v;
SELECT position($$'feeling'::regtype$$ IN column_default) > 0 FROM information_schema.columns WHERE column_name = 'name' AND table_name = 't';
DROP DOMAIN rank;
DROP TYPE feeling CASCADE;
INSERT INTO t (id) VALUES (2) RETURNING name;
DROP SCHEMA other CASCADE;

-- No literal of a definition follows the reader's search_path.
CREATE TABLE t (n int);
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE VIEW qualified AS SELECT 'public.f'::regproc::text;
SELECT * FROM qualified;
-- refused
CREATE VIEW routine AS SELECT 'f()'::regprocedure::text;
-- refused
CREATE VIEW relations AS SELECT '{t}'::regclass[]::text;
