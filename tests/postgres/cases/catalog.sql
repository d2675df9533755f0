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
