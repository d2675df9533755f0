-- A schema with a column's type and the function of another column's default.
CREATE SCHEMA lib;
CREATE DOMAIN lib.grade AS text;
CREATE FUNCTION lib.get_tag() RETURNS text LANGUAGE sql AS 'SELECT ''t''';
CREATE TABLE pupils (id int PRIMARY KEY, grade lib.grade, name text, tag text DEFAULT lib.get_tag());
INSERT INTO pupils VALUES (1, 'A', 'Ida', 'first');
DROP SCHEMA lib CASCADE;
TABLE pupils;
INSERT INTO pupils VALUES (2, 'Jon') RETURNING *;

-- A rebuilt table keeps the keys to it, and does not regain a trigger or an index of a dropped function.
CREATE SCHEMA lib;
CREATE TYPE lib.grade AS ENUM ('A');
CREATE FUNCTION lib.get_rank(lib.grade) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
CREATE FUNCTION lib.get_tag() RETURNS text LANGUAGE sql AS 'SELECT ''t''';
CREATE FUNCTION lib.skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TABLE pupils (id int PRIMARY KEY, grade lib.grade UNIQUE);
CREATE INDEX ranks ON pupils (lib.get_rank(grade));
CREATE TRIGGER skip_row BEFORE INSERT ON pupils FOR EACH ROW EXECUTE FUNCTION lib.skip_row();
CREATE TABLE marks (pupil_id int REFERENCES pupils, tag text DEFAULT lib.get_tag());
CREATE TABLE lib.notes (pupil_id int REFERENCES pupils);
DROP SCHEMA lib CASCADE;
INSERT INTO pupils VALUES (1);
INSERT INTO marks VALUES (1);
INSERT INTO marks VALUES (2);

-- Each sequence keeps its value when the primary key moves to an earlier column.
CREATE TABLE entries (a serial, b serial PRIMARY KEY);
SELECT setval('entries_a_seq', 10), setval('entries_b_seq', 50);
ALTER TABLE entries DROP CONSTRAINT entries_pkey, ADD PRIMARY KEY (a);
INSERT INTO entries DEFAULT VALUES RETURNING *;

-- The same in the order of a dump, in which the later column has the provisional key.
CREATE TABLE entries (a int NOT NULL, b int NOT NULL);
ALTER TABLE entries ALTER b ADD GENERATED ALWAYS AS IDENTITY;
ALTER TABLE entries ALTER a ADD GENERATED ALWAYS AS IDENTITY;
SELECT setval('entries_a_seq', 10), setval('entries_b_seq', 50);
ALTER TABLE entries ADD PRIMARY KEY (a);
INSERT INTO entries DEFAULT VALUES RETURNING *;

-- An identity does not replace the sequence that its column owns.
CREATE TABLE entries (a int NOT NULL);
CREATE SEQUENCE tickets START 70 OWNED BY entries.a;
CREATE TABLE stubs (n int DEFAULT nextval('tickets'));
ALTER TABLE entries ALTER a ADD GENERATED ALWAYS AS IDENTITY;
INSERT INTO entries DEFAULT VALUES RETURNING *;
INSERT INTO stubs DEFAULT VALUES RETURNING *;
DROP TABLE stubs;
DROP SEQUENCE tickets;

-- The former sequence of a serial key keeps its name and its value.
CREATE TABLE entries (a serial PRIMARY KEY);
SELECT setval('entries_a_seq', 30);
ALTER TABLE entries ALTER a DROP DEFAULT, ALTER a ADD GENERATED ALWAYS AS IDENTITY;
SELECT setval('entries_a_seq1', nextval('entries_a_seq'));
DROP SEQUENCE entries_a_seq;
INSERT INTO entries DEFAULT VALUES RETURNING *;

-- A type's name is never guessed from a part of it.
CREATE SCHEMA lib;
CREATE DOMAIN lib.print_code AS text;
CREATE TABLE codes (code text, short nchar(3), long nchar varying(3));
INSERT INTO codes VALUES ('007', 'a', 'b');
INSERT INTO codes VALUES ('008', 'abcd', 'b');
INSERT INTO codes VALUES ('009', 'a', 'abcd');
ALTER TABLE codes ALTER code TYPE varhcar;
ALTER TABLE codes ALTER code TYPE print_code USING code::print_code;
ALTER TABLE codes ADD other date_kind;
CREATE TABLE others (code print_code);
SELECT '007'::print_code;
-- refused
ALTER TABLE codes ADD periods datemultirange;

-- USING follows the search_path.
CREATE SCHEMA lib;
CREATE FUNCTION scale_up(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 10';
CREATE FUNCTION lib.scale_up(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 1000';
CREATE TABLE weights (grams int);
INSERT INTO weights VALUES (2);
SET search_path = lib, public;
ALTER TABLE weights ALTER grams TYPE bigint USING scale_up(grams);
TABLE weights;
RESET search_path;

-- A function that a schema change calls takes its ids from the sequence.
CREATE TABLE log (id serial PRIMARY KEY);
INSERT INTO log VALUES (1000);
CREATE FUNCTION add_entry() RETURNS bigint LANGUAGE sql
    AS 'SELECT nextval(''log_id_seq''); INSERT INTO log DEFAULT VALUES; SELECT currval(''log_id_seq'')';
SELECT add_entry();
CREATE TABLE t AS SELECT add_entry() AS a FROM generate_series(1, 2);
ALTER TABLE t ADD b int DEFAULT add_entry();
ALTER TABLE t ALTER a TYPE int USING add_entry() * 100 + a;
SELECT lastval();
BEGIN;
CREATE TABLE u AS SELECT add_entry();
ROLLBACK;
INSERT INTO log DEFAULT VALUES RETURNING id;

-- The triggers of a TRUNCATE take their ids before and after its restart.
CREATE TABLE t (id serial PRIMARY KEY, n serial);
CREATE TABLE log (id serial PRIMARY KEY, t_id int, n int);
INSERT INTO t VALUES (DEFAULT), (DEFAULT);
CREATE FUNCTION add_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO t VALUES (500); INSERT INTO t DEFAULT VALUES;
    INSERT INTO log (t_id, n) VALUES (currval('t_id_seq'), currval('t_n_seq')); RETURN NULL; END $$;
CREATE TRIGGER add_before BEFORE TRUNCATE ON t EXECUTE FUNCTION add_rows();
CREATE TRIGGER add_after AFTER TRUNCATE ON t EXECUTE FUNCTION add_rows();
BEGIN;
TRUNCATE t RESTART IDENTITY;
ROLLBACK;
INSERT INTO t DEFAULT VALUES RETURNING *;
TRUNCATE t RESTART IDENTITY;
INSERT INTO t DEFAULT VALUES RETURNING *;

-- Every default follows its sequence after a change of the owner's type, and within one statement.
CREATE TABLE t (a serial, b int GENERATED BY DEFAULT AS IDENTITY (INCREMENT 2));
CREATE TABLE u (a bigint DEFAULT nextval('t_a_seq'), b bigint DEFAULT nextval('t_b_seq'));
ALTER TABLE t ALTER a TYPE bigint, ALTER b TYPE bigint;
SELECT setval('t_b_seq', 3000000000);
INSERT INTO u DEFAULT VALUES RETURNING *;
ALTER SEQUENCE t_a_seq INCREMENT 10;
ALTER TABLE t ADD c bigint DEFAULT nextval('t_b_seq'), ALTER b SET INCREMENT 7;
INSERT INTO u DEFAULT VALUES RETURNING *;
INSERT INTO t (b) VALUES (0), (0) RETURNING *;

-- Only the sequence of an identity gets a narrower type, and none gets one that is no integer.
CREATE TABLE t (a bigserial, b serial, c bigint GENERATED BY DEFAULT AS IDENTITY (START 100000),
    d int GENERATED BY DEFAULT AS IDENTITY (MAXVALUE 2147483647));
ALTER TABLE t ALTER a TYPE smallint, ALTER b DROP DEFAULT, ALTER b TYPE text, ALTER d TYPE bigint;
ALTER TABLE t ALTER c TYPE smallint;
ALTER TABLE t ALTER c TYPE int;
ALTER SEQUENCE t_b_seq INCREMENT 10;
SELECT sequencename, data_type::text, max_value FROM pg_sequences;
SELECT setval('t_d_seq', 3000000000), setval('t_a_seq', 100000);
ALTER TABLE t ALTER d TYPE int;

-- An explicit id in a temp table moves no sequence during a schema change either.
CREATE TEMP TABLE log (id serial PRIMARY KEY);
CREATE FUNCTION add_entry() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log DEFAULT VALUES; INSERT INTO log VALUES (1000 + lastval()); RETURN nextval('log_id_seq'); END $$;
CREATE TABLE t AS SELECT add_entry() FROM generate_series(1, 2);
SELECT add_entry();

-- CASCADE drops the defaults that use a dropped sequence.
CREATE SCHEMA lib;
CREATE SEQUENCE lib.codes;
CREATE TABLE p (id int PRIMARY KEY, a serial UNIQUE, b serial, own int);
ALTER TABLE p ALTER own SET DEFAULT nextval('p_a_seq');
CREATE TABLE c (r int REFERENCES p, a int DEFAULT nextval('p_a_seq'), b int DEFAULT nextval('p_b_seq'), code int DEFAULT nextval('lib.codes'));
ALTER TABLE p DROP a;
ALTER TABLE p DROP a CASCADE;
INSERT INTO p (id) VALUES (1) RETURNING *;
INSERT INTO c (r) VALUES (1) RETURNING *;
INSERT INTO c VALUES (2, 0, 0, 0);
DROP TABLE p CASCADE;
INSERT INTO c (r) VALUES (2) RETURNING *;
DROP SCHEMA lib CASCADE;
INSERT INTO c (r) VALUES (3) RETURNING *;

-- A domain depends on the sequence of its default.
CREATE SEQUENCE codes;
CREATE TABLE t (id serial);
CREATE DOMAIN code AS int DEFAULT nextval('codes');
CREATE DOMAIN number AS int DEFAULT nextval('public.t_id_seq');
DROP SEQUENCE codes;
DROP TABLE t;
ALTER SEQUENCE codes RENAME TO tickets;
ALTER TABLE t ADD PRIMARY KEY (id);
CREATE TABLE u (a code, b number, c int);
INSERT INTO u DEFAULT VALUES RETURNING *;
DROP SEQUENCE tickets CASCADE;
DROP TABLE t CASCADE;
INSERT INTO u DEFAULT VALUES RETURNING *;
SELECT count(*) FROM pg_type WHERE typname IN ('code', 'number');

-- A serial column keeps its default under a domain, and a default of NULL overrides the domain's.
CREATE DOMAIN grade AS int DEFAULT 7;
CREATE TABLE t (id serial PRIMARY KEY, a serial, b grade DEFAULT NULL);
ALTER TABLE t ALTER id TYPE grade, ALTER a TYPE grade;
INSERT INTO t VALUES (DEFAULT), (DEFAULT) RETURNING *;
ALTER DOMAIN grade SET DEFAULT 8;
INSERT INTO t DEFAULT VALUES RETURNING *;
SELECT column_name::text, column_default::text FROM information_schema.columns WHERE table_name = 't';
ALTER TABLE t ALTER a DROP DEFAULT;
INSERT INTO t DEFAULT VALUES RETURNING *;
DROP SEQUENCE t_id_seq CASCADE;
INSERT INTO t DEFAULT VALUES RETURNING *;

-- An index keeps its comment when it becomes a key.
CREATE TABLE t (a int, b int);
CREATE UNIQUE INDEX first_index ON t (a);
CREATE UNIQUE INDEX second_index ON t (b);
COMMENT ON INDEX first_index IS 'first';
COMMENT ON INDEX second_index IS 'second';
ALTER TABLE t ADD CONSTRAINT first_key UNIQUE USING INDEX first_index, ADD CONSTRAINT second_index PRIMARY KEY USING INDEX second_index;
SELECT indexname, obj_description(indexname::regclass, 'pg_class') FROM pg_indexes WHERE tablename = 't';
