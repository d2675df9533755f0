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
