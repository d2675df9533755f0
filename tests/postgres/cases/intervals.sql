-- Input.
SELECT interval '1.5';
SELECT interval '.5 days';
SELECT interval '-.5 days';
SELECT interval '1. day';
SELECT interval '1.day';
SELECT (text '1_')::interval;
SELECT interval '(1_day); 2*hours!';
SELECT interval '1_000';
SELECT interval '-_1';
SELECT interval '1:2';
SELECT interval '1:2.5';
SELECT interval '-1:2:60';
SELECT interval '1:60';
SELECT interval '100:00:00.0000005';
SELECT interval '1 2';
SELECT interval '1 2 hours';
SELECT interval '1 day 2';
SELECT interval '1 hour 1:00';
SELECT interval '1.5 s 1 ms';
SELECT interval '1 s 1 ms';
SELECT interval '-1-2 +3 -4:05';
SELECT interval '1-12';
SELECT interval '1.99 years';
SELECT interval '1.5 us';
SELECT interval '-2.5 us';
SELECT interval '1 quarter';
SELECT interval '1 mil 1 c 1 dec';
SELECT interval '1hour30min';
SELECT interval '1d2h';
SELECT interval '1 day, 2:03:04';
SELECT interval '1 DAY AGO';
SELECT interval 'ago';
SELECT interval '1 ago';
SELECT interval 'P';
SELECT interval 'PT';
SELECT interval 'P1.5W';
SELECT interval 'P-1.5Y0.5M';
SELECT interval 'p1d';
SELECT interval 'P1DT';
SELECT interval '2147483647 days';
SELECT interval '2147483648 days';
SELECT interval '-2147483648 mons';
SELECT interval '2562047788:00:54.775807';
SELECT interval '9223372036854775807 hours';
SELECT interval 'infinity';

-- Equal intervals with different spellings are one key.
CREATE TABLE t (id int PRIMARY KEY, d interval UNIQUE DEFAULT interval '1 week' CHECK (d > '-1 year'));
INSERT INTO t VALUES (1, '1 mon'), (2, '9 days'), (3, '-1 day'), (4, '100:00'), (5, DEFAULT);
INSERT INTO t VALUES (6, '720 hours');
INSERT INTO t VALUES (6, '-361 days');
SELECT id FROM t WHERE d BETWEEN '4 days' AND '30 days' ORDER BY d;
SELECT sum(d), avg(d), min(d), max(d), bool_or(d > time '01:00') FROM t;
SELECT data_type FROM information_schema.columns WHERE table_name = 't';
SET intervalstyle = iso_8601;
SELECT d, d::text, -d / 7, interval '0', interval '-0.5 s'::text FROM t;
BEGIN;
DECLARE c CURSOR FOR SELECT d FROM t ORDER BY d;
FETCH c;
RESET intervalstyle;
-- refused
FETCH c;
ROLLBACK;
RESET intervalstyle;
ALTER TABLE t ADD COLUMN e text DEFAULT '36 hours';
ALTER TABLE t ALTER COLUMN e TYPE interval USING e::interval;
-- refused
SELECT INTERVAL '1' DAY;
-- refused
SELECT '1.5 s'::interval(0);
-- refused
SELECT '1 day 2:00'::interval day;

-- Month ends and changes of offset.
SET TIME ZONE 'America/New_York';
SELECT date '2024-01-31' + interval '1 mon', timestamp '2024-02-29 12:00' - interval '1 year -1 day', date '2024-01-01' + time '24:00';
SELECT t + '1 day', t + '24 hours', t - interval '8 mons 1 day', date_trunc('day', t), date_trunc('hour', t), t - '2024-01-01'
FROM (VALUES (timestamptz '2024-03-09 02:30'), ('2024-11-02 01:30'), ('2024-11-03 05:30Z'), ('2024-11-10 02:30')) v(t);
SELECT now() - (now() - interval '1 hour'), time '23:00' + '2 hours', timestamp 'infinity' + interval '1 day';
SELECT timestamp 'infinity' - timestamp '2024-01-01';
SELECT interval '1 day' / 0;
SELECT interval '1 day' * 1e10;
SELECT interval '2147483647 days' + interval '1 day';
SELECT date_trunc('eon', now());
