-- A column can name its compression method, and have that keyword as its name.
CREATE TABLE t (a text COMPRESSION pglz NOT NULL, b varchar(3) COMPRESSION lz4 COLLATE "C", c int[] COMPRESSION pglz, d int COMPRESSION DEFAULT DEFAULT 4, compression text);
ALTER TABLE t ADD e jsonb COMPRESSION "lz4" DEFAULT '{}';
INSERT INTO t (a, b, c) VALUES ('a', 'b', '{1}') RETURNING *;
INSERT INTO t (a, b) VALUES ('a', 'long');
INSERT INTO t (b) VALUES ('b');
CREATE TYPE storage AS (a int, b int);
ALTER TYPE storage ALTER ATTRIBUTE a TYPE text CASCADE, ADD ATTRIBUTE c varchar(2) RESTRICT;
ALTER TABLE t ADD storage storage COMPRESSION pglz;
ALTER TABLE t ADD f text COMPRESSION zip;
ALTER TABLE t ADD f bigint COMPRESSION lz4;

-- A template's fields have their ranges, and adjacent ones their widths.
SELECT to_timestamp('2031-02-03 04:05:59.999', 'YYYY-MM-DD HH24:MI:SS.MS'), to_timestamp('2031-2-3 23:5', 'YYYY-MM-DD HH24:MI');
SELECT to_date('2031023', 'YYYYMMDD'), to_date('203102', 'YYYYMMDD'), to_date('2031', 'YYYYMM');
SELECT to_timestamp('2031-02-03 04:05:60', 'YYYY-MM-DD HH24:MI:SS');
SELECT to_timestamp('2031-02-03 24:00', 'YYYY-MM-DD HH24:MI');
SELECT to_date('20312', 'YYYYMMDD');
SELECT to_date('203', 'YYYYMM');
SELECT make_timestamp(2031, 2, 3, 23, 59, 60), make_timestamp(2031, 2, 3, 24, 0, 0);
SELECT date_bin('106751991 days', timestamp '2031-02-03', timestamp '2030-01-01');
SELECT date_bin('106751992 days', timestamp '2031-02-03', timestamp '2030-01-01');

-- A MAC address has one of seven layouts.
SELECT 'a1:2:c3:d4:e5:f6'::macaddr, 'a1-b2-c3-d4-e5-f6'::macaddr, 'a1b2c3:d4e5f6'::macaddr, 'a1b2c3-d4e5f6'::macaddr;
SELECT 'a1b2.c3d4.e5f6'::macaddr, 'a1b2-c3d4-e5f6'::macaddr, ' A1B2C3D4E5F6 '::macaddr;
SELECT 'a1b2:c3d4:e5f6'::macaddr;
SELECT 'a1b2c3.d4e5f6'::macaddr;
SELECT 'a1.b2.c3.d4.e5.f6'::macaddr;
SELECT 'a1:b2:c3-d4:e5:f6'::macaddr;
SELECT 'a1b-2c3-d4e-5f6'::macaddr;

-- Each escape of unistr is a character, or half of a surrogate pair.
SELECT unistr('a\00e9\\\u20ac\+10FFFF\U0001F600z'), unistr('\d83d\de00!'), unistr('');
SELECT unistr('\+110000');
SELECT unistr('\U00200041');
SELECT unistr('\0000');
SELECT length(unistr('\d83d'));
SELECT length(unistr('\d83dx\de00'));
SELECT length(unistr('\d83d\\\de00'));
SELECT length(unistr('\de00'));
SELECT unistr('\x');

-- Only an array's outer braces can be empty, and an object's key is a scalar.
SELECT '{}'::int[], '{ }'::text[], '{{""},{""}}'::text[], ARRAY['{}'::int[], '{}'];
SELECT '{{}}'::int[];
SELECT '{{},{}}'::text[];
SELECT json_build_object('[1]', 1, '{', 2, 3.5, 3, true, 4), jsonb_object_agg(k, 1) FROM (VALUES ('[a')) v (k);
SELECT json_build_object(ARRAY[1], 2);
SELECT jsonb_build_object(ROW(1, 2), 3);
SELECT json_object_agg(ARRAY[n], n) FROM generate_series(1, 2) n;

-- Tenure has no transaction ids and log positions to compare.
SELECT '12'::xid::text, '12'::xid = '12'::xid, NULL::pg_lsn IS NULL;
-- refused
SELECT '012'::xid = '10'::xid;
-- refused
SELECT (n || '/0')::pg_lsn AS position FROM generate_series(9, 10) n ORDER BY position;
-- refused
SET plpgsql.extra_errors = 'too_many_rows';
SET plpgsql.extra_errors = 'none';
SET plpgsql.extra_warnings = 'all';

-- A populated record satisfies its domain.
CREATE TYPE span AS (low int, high int);
CREATE DOMAIN valid_span AS span CHECK ((VALUE).low <= (VALUE).high);
CREATE DOMAIN any_span AS span;
SELECT json_populate_record(NULL::valid_span, '{"low": 1, "high": 2}')::text, jsonb_populate_record('(1,5)'::valid_span, '{"low": 2}')::text;
SELECT * FROM jsonb_populate_record('(1,5)'::valid_span, '{"low": 3}');
SELECT json_populate_record('(1,5)'::valid_span, '{"low": 6}')::text;
SELECT * FROM jsonb_populate_record('(1,5)'::valid_span, '{"low": 6}');
SELECT * FROM json_populate_recordset(NULL::any_span, '[{"low": 2, "high": 1}]');
-- refused
SELECT * FROM json_populate_recordset(NULL::valid_span, '[{"low": 1, "high": 2}]');
-- refused
SELECT jsonb_populate_recordset(NULL::valid_span, '[{"low": 1, "high": 2}]');
SELECT * FROM json_populate_record(NULL::span, '{"low": 1}') AS s (a, b);
SELECT * FROM json_populate_record(NULL::span, '{"low": 1}') AS s (a text, b text);
CREATE FUNCTION list_spans() RETURNS SETOF span LANGUAGE sql AS 'SELECT 1, 2';
SELECT * FROM list_spans() AS s (a text, b text);

-- Neither of two definitions silently wins.
CREATE TABLE t (a int, b int GENERATED ALWAYS AS (a * 2) STORED);
SELECT rank() OVER w FROM t WINDOW w AS (ORDER BY a), w AS (ORDER BY a DESC);
SELECT (SELECT rank() OVER w FROM t WINDOW w AS (ORDER BY a)) FROM t WINDOW w AS (ORDER BY b);
COPY t TO STDOUT (DELIMITER ',', DELIMITER ';');
COPY t TO STDOUT WITH CSV HEADER DELIMITER ';';
SELECT has_column_privilege('t', 2::int2, 'SELECT'), has_column_privilege('t', -6::int2, 'SELECT'), has_column_privilege('t', -7::int2, 'SELECT');
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.b > 0) EXECUTE FUNCTION keep_row();
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION keep_row();
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.b > NEW.a) EXECUTE FUNCTION keep_row();
CREATE TRIGGER late AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.b > 0) EXECUTE FUNCTION keep_row();
