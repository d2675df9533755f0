-- A cursor WITH HOLD keeps the rows of its declaration through later transactions. They are text, so a binary FETCH is refused.
CREATE TABLE t (n int);
INSERT INTO t SELECT * FROM generate_series(1, 7);
DECLARE failed CURSOR WITH HOLD FOR SELECT * FROM missing;
-- parameters: ["1"]
DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT n, 'row ' || n, NULL::date FROM t WHERE n > $1 ORDER BY n;
-- may be refused
FETCH 2 FROM c;
DELETE FROM t;
BEGIN;
SAVEPOINT s;
MOVE 1 IN c;
ROLLBACK TO s;
-- may be refused
FETCH c;
SELECT 1 / 0;
-- may be refused
FETCH c;
ROLLBACK;
-- may be refused
FETCH ALL FROM c;
-- may be refused
FETCH c;
CLOSE c;
-- may be refused
FETCH c;
DECLARE c CURSOR WITH HOLD FOR SELECT 1;
CLOSE ALL;
CLOSE c;

-- Other ways to set a parameter.
SELECT pg_catalog.set_config('TimeZone', 'europe/paris', false);
SELECT set_config('timezone', 'UTC', true);
SHOW timezone;
SELECT set_config('transaction_read_only', 'true', false);
SELECT set_config('missing', '1', false);
SET TIME ZONE INTERVAL '-00:30' HOUR TO MINUTE;
SHOW timezone;
SELECT '2024-01-01 00:00Z'::timestamptz::text;
SELECT * FROM current_schema(), current_database() AS d;
SELECT current_schemas(false), quote_ident('a'), quote_ident('A "b"'), quote_ident('user'), quote_ident('time'), quote_ident('name');

-- A select list can start with calls of set_config.
-- parameters: ["app.tenant", "7", "false"]
SELECT set_config($1, $2, $3) AS tenant, set_config('TimeZone', 'Asia/Tokyo', false), current_setting('app.tenant');
SELECT current_setting('app.tenant'), timestamptz '2020-01-01 00:00+00'::text;
BEGIN;
SELECT set_config('app.tenant', '8', true) AS local;
SHOW app.tenant;
COMMIT;
WITH timeout AS (SELECT set_config('lock_timeout', '5000', true) AS value) SELECT pg_try_advisory_lock(1) FROM timeout;
SHOW lock_timeout;
SELECT set_config('app.tenant', '9', false), 1 / (random() * 0)::int;
SHOW app.tenant;
-- refused
SELECT set_config('app.tenant', n::text, false) FROM generate_series(1, 2) n;
-- refused
WITH twice AS (SELECT generate_series(1, 2)) SELECT pg_try_advisory_lock(2) FROM twice;

-- pg_cursors lists the session's cursors.
DECLARE held CURSOR WITH HOLD FOR SELECT 1;
BEGIN;
DECLARE first CURSOR FOR SELECT 1;
SAVEPOINT s;
DECLARE second CURSOR FOR SELECT 1;
SELECT name, is_holdable, is_binary FROM PG_CURSORS WHERE name <> '';
ROLLBACK TO s;
SELECT name FROM pg_cursors WHERE name <> '';
COMMIT;
SELECT name FROM pg_cursors WHERE name <> '';
CLOSE held;
SELECT name FROM pg_cursors WHERE name <> '';

-- A cursor that reads a setting cannot follow its change.
CREATE TABLE t AS SELECT generate_series(1, 9) AS n;
CREATE VIEW v AS SELECT n, current_setting('app.name') FROM t;
BEGIN;
SET LOCAL app.name = 'a';
DECLARE plain CURSOR FOR SELECT * FROM t;
DECLARE names CURSOR FOR SELECT * FROM v;
SET LOCAL app.name = 'b';
FETCH plain;
FETCH names;
FETCH names;
SET LOCAL app.name = 'c';
FETCH plain;
-- refused
FETCH names;
ROLLBACK;
BEGIN;
CREATE TABLE u (n int);
SET LOCAL app.name = 'a';
DECLARE names CURSOR FOR SELECT * FROM v;
FETCH names;
INSERT INTO u VALUES (1);
FETCH names;
SET LOCAL app.name = 'b';
-- refused
FETCH names;
ROLLBACK;
