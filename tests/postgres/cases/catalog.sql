-- The catalog describes columns, sequences, keys and views as PostgreSQL's does.
CREATE TABLE "Users" (id serial PRIMARY KEY, "Name" varchar(9) DEFAULT 'x' NOT NULL, code char(2), at timestamptz(3) DEFAULT now());
CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "user" int REFERENCES "Users" ON UPDATE CASCADE ON DELETE SET NULL DEFERRABLE, price numeric(8, 2), x real, UNIQUE (price, "user"));
CREATE VIEW v AS SELECT price, count(*) FROM t GROUP BY price;
SELECT attname, format_type(atttypid, atttypmod), attnotnull, attidentity::text FROM pg_attribute WHERE attrelid IN ('"Users"'::regclass, 'public.T'::regclass, 'v'::regclass) AND attnum > 0;
SELECT column_name::text, column_default::text, data_type::text, udt_name::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, datetime_precision::int, is_identity::text FROM information_schema.columns WHERE table_schema = 'public';
SELECT conname, conkey, confupdtype::text, condeferrable, condeferred, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass;
SELECT relname, relkind::text FROM pg_class WHERE relnamespace = 2200;
SELECT s.relname, d.refobjsubid FROM pg_class s JOIN pg_depend d ON d.objid = s.oid AND d.refclassid = 'pg_class'::regclass WHERE s.relkind = 'S';
SELECT to_regclass('Users') IS NULL, to_regclass('"T"') IS NULL, to_regclass('"Users"') IS NULL;

-- The catalog's own types have PostgreSQL's OIDs and text.
CREATE TABLE b (id int PRIMARY KEY, "Name" text, at date);
CREATE TABLE "A" (id int REFERENCES b);
SELECT relname, relkind, relpersistence FROM pg_class WHERE relnamespace = 2200 AND relkind IN ('r', 'i'::"char");
SELECT attname, attidentity, attgenerated, atttypid::regtype, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'b'::regclass AND attnum > 0;
SELECT 'int4'::regtype, to_regtype('text[]'), to_regtype('missing'), 'abc'::"char", 'pg_class'::regclass, 0::regclass, 7::regclass, to_regclass('missing');
SELECT * FROM (SELECT 'pg_class'::regclass AS c UNION SELECT 7::regclass) s ORDER BY c;
SELECT c::text, c::oid = 'b'::regclass FROM (SELECT oid::regclass AS c FROM pg_class WHERE relnamespace = 2200 AND relkind = 'r') s ORDER BY s.c;
SELECT 'type ' || 23::regtype, 'pg_class'::regclass::int;
SELECT typname, typcategory, typtype, typdelim FROM pg_type WHERE oid IN (16, 17, 18, 19, 23, 26, 114, 701, 1007, 1043, 1083, 1184, 1700, 2205, 2950);
SELECT concat('b'::regclass);
-- refused
CREATE TABLE kinds (kind "char");
-- refused
CREATE TABLE relations (relation regclass);
-- refused
CREATE VIEW types AS SELECT 'int4'::regtype;

-- With a column number, PostgreSQL returns only that key.
CREATE TABLE t (a int PRIMARY KEY);
SELECT pg_get_indexdef('t_pkey'::regclass, 0, true);
SELECT pg_get_indexdef('t_pkey'::regclass, 1, true);

-- Only a table in pg_temp is temporary.
CREATE SCHEMA catalog_app;
CREATE TABLE catalog_app.orders (id serial PRIMARY KEY);
CREATE TEMP TABLE drafts (id int);
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('orders', 'orders_pkey', 'orders_id_seq', 'drafts');
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_name IN ('orders', 'drafts');
DROP SCHEMA catalog_app CASCADE;

-- Constant defaults and checks have PostgreSQL's spelling.
CREATE TABLE t (id serial PRIMARY KEY, a float8 DEFAULT 1.0e-05, b numeric DEFAULT .5, c int DEFAULT -1, d bigint DEFAULT 3000000000,
    e interval DEFAULT '1 hour', f date DEFAULT 'epoch', g boolean DEFAULT 'no'::boolean, h timestamptz DEFAULT '2024-05-06',
    i jsonb DEFAULT '{"a":1}', j time DEFAULT '7:08', k bytea DEFAULT 'ab', l varchar(9) DEFAULT 'x'::varchar, m numeric(5, 2) DEFAULT -1.5,
    n char(3) DEFAULT 'a', CONSTRAINT positive CHECK (id > 0));
ALTER TABLE t ADD CONSTRAINT bounded CHECK ((c > 5) OR (c < 100)) NOT VALID;
SELECT column_name::text, column_default::text, datetime_precision::int FROM information_schema.columns WHERE table_name = 't';
SET IntervalStyle = iso_8601;
SET TIME ZONE 'Asia/Tokyo';
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass;
SELECT pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conname = 'positive';
SELECT typcategory FROM pg_type WHERE typname = 'interval';
ALTER TABLE t_id_seq RENAME TO u_id_seq;
SELECT pg_get_serial_sequence('t', 'id');
SELECT 'missing'::regclass;
SELECT setting FROM pg_settings WHERE name = 'max_index_keys';
SELECT setting FROM pg_settings WHERE name = 'TimeZone';

-- psql sends an OID as a literal, also that of a table outside the search path.
SELECT '16393'::regclass::int;

-- A constraint that one statement drops and adds loses its comment.
CREATE TABLE t (a int CONSTRAINT ck CHECK (a > 0) CONSTRAINT uq UNIQUE);
COMMENT ON CONSTRAINT ck ON t IS 'check';
COMMENT ON CONSTRAINT uq ON t IS 'key';
COMMENT ON INDEX uq IS 'index';
ALTER TABLE t DROP CONSTRAINT ck, ADD CONSTRAINT ck CHECK (a > 1);
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 't'::regclass;
ALTER TABLE t DROP CONSTRAINT uq, ADD CONSTRAINT uq UNIQUE (a);
SELECT conname, obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint WHERE conrelid = 't'::regclass;
ALTER TABLE t DROP CONSTRAINT uq, ADD CONSTRAINT uq UNIQUE (a);
COMMENT ON CONSTRAINT uq ON t IS 'new';
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 't'::regclass;

-- An index's columns have distinct names, and a domain's default of NULL is none.
CREATE TABLE t (a int, a1 int, b text);
CREATE INDEX repeated ON t (a, a1, a DESC, lower(b), lower(b || 'x'), (a + 1), (a + 2));
SELECT attnum, attname FROM pg_attribute WHERE attrelid = 'repeated'::regclass;
SELECT pg_get_indexdef('repeated'::regclass), pg_get_indexdef('repeated'::regclass, 3, true);
CREATE DOMAIN optional AS int DEFAULT NULL;
SELECT typdefault, pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typname = 'optional';

CREATE UNLOGGED TABLE drafts (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, code text UNIQUE, size int CHECK (size > 0) NO INHERIT, CHECK (size < 9));
CREATE INDEX ON drafts (size);
CREATE UNLOGGED TABLE copies AS TABLE drafts;
ALTER TABLE copies ALTER number SET NOT NULL, ALTER number ADD GENERATED ALWAYS AS IDENTITY;
CREATE UNLOGGED SEQUENCE tickets;
ALTER SEQUENCE tickets INCREMENT 2;
ALTER TABLE drafts ADD CONSTRAINT even CHECK (size % 2 = 0) NO INHERIT NOT VALID, ADD version serial, ALTER size TYPE bigint;
ALTER TABLE drafts RENAME TO sketches;
SELECT relname, relpersistence FROM pg_class WHERE relnamespace = 2200;
SELECT conname, connoinherit, convalidated, substring(pg_get_constraintdef(oid) FROM '[A-Z ]*$') FROM pg_constraint WHERE connamespace = 2200;
ALTER TABLE sketches SET LOGGED, VALIDATE CONSTRAINT even;
SELECT relname, relpersistence FROM pg_class WHERE relnamespace = 2200;
SELECT conname, connoinherit, convalidated FROM pg_constraint WHERE connamespace = 2200;

CREATE TYPE state AS ENUM ('new');
CREATE TYPE _state AS ENUM ('old');
CREATE TABLE note (id int);
CREATE TABLE _note (id int);
SELECT element.typname, list.typname FROM pg_type element JOIN pg_type list ON list.oid = element.typarray WHERE element.typnamespace = 2200;
SELECT '_state'::regtype::text, 'state[]'::regtype::text, '_state[]'::regtype::text;

-- A dropped column keeps its number from the others.
CREATE TABLE parent (gap int, id int PRIMARY KEY);
CREATE TABLE t (a int, id serial UNIQUE, b int, parent_id int REFERENCES parent, c int, size int DEFAULT 1 CHECK (size > 0), n int GENERATED ALWAYS AS IDENTITY, d int, e int GENERATED ALWAYS AS (d + 1) STORED);
CREATE INDEX by_size ON t (size, abs(id)) INCLUDE (n);
COMMENT ON COLUMN t.size IS 'in bytes';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER watch BEFORE UPDATE OF size ON t FOR EACH ROW EXECUTE FUNCTION keep_row();
ALTER TABLE parent DROP gap;
ALTER TABLE t DROP c, DROP a;
ALTER TABLE t DROP d CASCADE, ADD note text, DROP b;
ALTER TABLE t ALTER size TYPE bigint USING size + 1, ALTER note TYPE int USING 1;
ALTER TABLE t RENAME TO u;
SELECT attname, attnum, attisdropped, atttypid, atthasdef, col_description(attrelid, attnum), has_column_privilege(attrelid, attnum, 'SELECT') FROM pg_attribute WHERE attrelid = 'u'::regclass AND attnum > 0;
SELECT relnatts, pg_get_serial_sequence('u', 'id'), (SELECT array_agg(adnum ORDER BY adnum) FROM pg_attrdef WHERE adrelid = c.oid) FROM pg_class c WHERE relname = 'u';
SELECT conname, conkey, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'u'::regclass;
SELECT indkey::text, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true) FROM pg_index WHERE indrelid = 'u'::regclass;
SELECT tgattr::text FROM pg_trigger WHERE tgname = 'watch';
SELECT relname, refobjsubid FROM pg_depend JOIN pg_class c ON c.oid = objid WHERE relkind = 'S' AND refobjid = 'u'::regclass;
SELECT column_name, ordinal_position, is_identity::text, identity_start FROM information_schema.columns WHERE table_name = 'u';
SELECT column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_name = 'u';
