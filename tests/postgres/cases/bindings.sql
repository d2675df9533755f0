-- A column's new name replaces neither a field, nor a keyword, nor the name of an argument.
CREATE TYPE extent AS (day int, size int);
CREATE FUNCTION double_days(day int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT day * 2';
CREATE TABLE plans (day int, extent extent, span interval, CHECK ((extent).day = day), CHECK (double_days(day => day) < 50), CHECK (span > INTERVAL '1' DAY * day));
ALTER TABLE plans RENAME day TO size;
ALTER TABLE plans ALTER size TYPE smallint;
INSERT INTO plans VALUES (2, '(2,9)', '3 days');
INSERT INTO plans VALUES (2, '(9,2)', '3 days');
INSERT INTO plans VALUES (2, '(2,9)', '1 day');
INSERT INTO plans VALUES (30, '(30,9)', '99 days');

-- A dropped function or sequence cannot leave its name to another.
CREATE SEQUENCE tickets;
CREATE FUNCTION get_base() RETURNS int RETURN 4;
CREATE FUNCTION take_ticket(base int DEFAULT get_base()) RETURNS bigint RETURN base + nextval('tickets');
DROP SEQUENCE tickets;
DROP FUNCTION get_base;
SELECT take_ticket();
DROP FUNCTION get_base, take_ticket;

-- A new column that no name or star in a body would denote is accepted, and a whole row includes it.
CREATE TABLE items (id int);
INSERT INTO items VALUES (1);
CREATE FUNCTION show_item(size int) RETURNS text BEGIN ATOMIC SELECT to_json(i)::text FROM items i WHERE id = $1 AND EXISTS (SELECT * FROM items); END;
ALTER TABLE items ADD size int DEFAULT 3, ADD UNIQUE (id), ALTER id SET NOT NULL;
SELECT show_item(1);

-- A routine that is created from its definition under another search_path has the same tables.
CREATE SCHEMA staging;
CREATE TABLE jobs AS SELECT 1 AS jobs;
CREATE TABLE staging.jobs AS SELECT 2 AS jobs;
SET search_path = staging;
CREATE PROCEDURE clear_jobs() BEGIN ATOMIC DELETE FROM jobs WHERE jobs > 0; END;
SET search_path = '';
DO $$ BEGIN EXECUTE pg_get_functiondef('staging.clear_jobs'::regproc); END $$;
RESET search_path;
CALL staging.clear_jobs();
SELECT (SELECT count(*) FROM jobs), (SELECT count(*) FROM staging.jobs);

-- Every update tests a check with its function's present body, but not the domain of another column.
CREATE FUNCTION is_allowed(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT true';
CREATE DOMAIN allowed AS int CHECK (is_allowed(VALUE));
CREATE TABLE checked (a int CHECK (is_allowed(a)), b int);
CREATE TABLE typed (a allowed, b int);
INSERT INTO checked VALUES (1, 1);
INSERT INTO typed VALUES (1, 1);
CREATE OR REPLACE FUNCTION is_allowed(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT false';
UPDATE checked SET b = 2;
UPDATE typed SET b = 2;

-- A generated column keeps its stored values, also if the function that changes is called by another.
CREATE FUNCTION get_rate(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
CREATE FUNCTION get_cost(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * get_rate($1)';
CREATE TABLE trips (distance int, cost int GENERATED ALWAYS AS (get_cost(distance)) STORED, note text);
CREATE OR REPLACE FUNCTION get_rate(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 3';
INSERT INTO trips (distance) VALUES (10);
-- refused
CREATE OR REPLACE FUNCTION get_rate(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 4';
-- refused
CREATE OR REPLACE FUNCTION get_cost(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0';
CREATE OR REPLACE FUNCTION get_rate(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN $1 < 100 THEN 3 ELSE 1 END';
UPDATE trips SET note = 'paid' RETURNING *;
DROP TABLE trips;

-- A body without quotes does not read a permanent table that a temp table hides.
CREATE TABLE items AS SELECT 1 AS id;
CREATE TEMP TABLE items (id int);
CREATE FUNCTION count_permanent_items() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM public.items, generate_series(1, 2), pg_namespace WHERE nspname = 'public');
SELECT count_permanent_items();
-- refused
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM items);
