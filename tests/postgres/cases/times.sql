SELECT date '0001-01-01', date '9999-12-31', timestamp '9999-12-31 23:59:59.999999', timestamptz '0001-01-01 00:00Z', timestamptz '9999-12-31 23:00Z';
SELECT timestamp '2024-05-06 24:00', timestamp '2024-05-06 23:59:60', timestamp '20240506T070809', timestamp '2024-05-06 07:08:09.0000005';
SELECT time '23:59:59.9'::time(0), timestamp '1999-12-31 23:59:59.5'::timestamp(0), date '2024-05-06 +02', timestamp 'infinity'::time;
SELECT extract(epoch FROM timestamptz '2024-05-06 07:08:09.5Z'), extract(epoch FROM date '2024-05-06'), extract(day FROM date 'infinity');
-- parameters: ["2024-05-06 23:00-05"]
SELECT date($1), date('2024-05-06 23:00-05');
SELECT 1 WHERE date('2024-05-06 23:00-05') = '2024-05-06';
SELECT date_part('fortnight', now());

-- Input, output and casts use the session's time zone.
CREATE TABLE t (at timestamptz, local timestamp, day date);
CREATE INDEX ON t (local);
SET TIME ZONE 'America/New_York';
SHOW timezone;
INSERT INTO t VALUES ('2024-11-03 01:30', '2024-11-03 01:30', timestamptz '2024-11-03 02:00Z');
INSERT INTO t VALUES ('2024-03-10 02:30', '2024-03-10 02:30', '1800-01-01');
SELECT at, at::text, at::date, extract(hour FROM at), local::timestamptz, day::timestamptz, local = at FROM t;
SELECT local FROM t WHERE local > timestamptz '2024-11-03 05:45Z';
SELECT local FROM t WHERE local > timestamptz '2024-03-10 07:15Z';
BEGIN;
SET LOCAL TIME ZONE 5.5;
SHOW timezone;
SELECT at FROM t;
COMMIT;
SELECT at FROM t;
SET timezone = 'utc+3';
SELECT at FROM t;
SET TIME ZONE '+02:00';
SELECT at FROM t;
SET TIME ZONE 'Nowhere/Land';
RESET timezone;

SELECT '2024-05-06 +02'::timestamptz, '2024-05-06 07:08:09 +2'::timestamptz, '2024-05-06 07:08:09+05:30:15'::timestamptz, '2024-05-06Z'::timestamptz, '2024-05-06 07:08:09.'::timestamp;
SELECT '2024-05-06-02'::timestamptz;
SELECT '2024-05-06+02'::timestamptz;
SELECT '2024-005-06'::date;
SELECT '07:08 Europe/Paris'::time;
SELECT '2024-05-06 07:08'::time, '07:08Z'::time, '0708'::time, '7:8'::time;
SELECT '2024-05-06 23:59:60.5'::timestamp;
SELECT '2024-05-06 22:59:60.5'::timestamp;
SELECT '2024-05-06 07'::timestamp;
SELECT date_part('epoch', timestamp '2024-05-06 07:08:09.123456'), date_part('second', time '07:08:09.123457'), date_part('milliseconds', time '07:08:09.123457'), date_part('epoch', timestamp '9000-05-06 07:08:09.123457');

-- A date that is too long as text fails only for a row.
CREATE TABLE t (s varchar(6));
UPDATE t SET s = date '2024-05-06';
INSERT INTO t VALUES (date '2024-05-06');

CREATE TABLE t (a time DEFAULT CURRENT_TIME, b time);
INSERT INTO t (b) VALUES (CURRENT_TIME) RETURNING a = b, a = LOCALTIME, a = CURRENT_TIME::time;
DELETE FROM t;

-- A prepared statement never reads its literal in another time zone.
SET TIME ZONE 'Asia/Tokyo';
PREPARE local_literal AS SELECT timestamptz '2024-05-06 07:08';
CREATE TABLE t (at timestamptz);
PREPARE local_insert AS INSERT INTO t VALUES ('2024-05-06 07:08');
PREPARE utc_insert AS INSERT INTO t VALUES ('2024-05-06 07:08Z');
PREPARE array_literal AS SELECT timestamptz '2024-05-06 00:00+09' = ANY ('{2024-05-06}');
PREPARE independent(timestamptz) AS SELECT $1, timestamptz '2024-05-06 07:08Z', '2024-05-06'::text::timestamptz;
SET TIME ZONE 'America/New_York';
-- refused
EXECUTE local_literal;
-- refused
EXECUTE array_literal;
-- refused
EXECUTE local_insert;
EXECUTE utc_insert;
EXECUTE independent('2024-05-06 07:08');
SET TIME ZONE 'Asia/Tokyo';
EXECUTE local_literal;

-- A prepared statement never reads the clock again for its literal.
PREPARE day_literal AS SELECT date 'tomorrow' - date 'yesterday';
EXECUTE day_literal;
BEGIN;
PREPARE clock_literal AS SELECT timestamptz ' NOW ' = now();
PREPARE clock_cast AS SELECT 'now'::text::timestamptz = now();
EXECUTE clock_literal;
COMMIT;
EXECUTE clock_cast;
-- refused
EXECUTE clock_literal;

-- A cursor's rows may have been computed in the earlier time zone.
BEGIN;
DECLARE c CURSOR FOR SELECT '2020-01-01'::timestamptz FROM generate_series(1, 3);
FETCH c;
SET TimeZone = 'Asia/Tokyo';
-- refused
FETCH c;
ROLLBACK;

-- The time of a statement precedes its work, even if it is evaluated later.
SELECT pg_sleep(0.02) IS NULL, clock_timestamp() - now() >= interval '10 ms';
SELECT pg_sleep(0.02) IS NULL, clock_timestamp() - statement_timestamp() >= interval '10 ms';
