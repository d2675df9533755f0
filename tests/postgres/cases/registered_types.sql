-- Network addresses.
CREATE TABLE t (id int PRIMARY KEY, ip inet UNIQUE, net cidr DEFAULT '10/8', mac macaddr, history inet[]);
INSERT INTO t VALUES (1, '10.1.2.3', DEFAULT, '08:00:2B:01:02:03', '{::1,9.0.0.1/8}'), (2, '9.1.2.3/16', '9.1.0.0/16', '0800.2b01.0204', NULL), (3, '2001:DB8:0:0::1/64', '::/0', '8-0-2b-1-2-5', '{}');
-- parameters: ["::ffff:1.2.3.4", "10.1.2.3", "08002b:010206", "{10.0.0.0/8,::1.2.3.4}"]
INSERT INTO t VALUES (4, $1, $2, $3, $4), (5, '10.0.0.0/7', NULL, NULL, NULL) RETURNING *;
SELECT * FROM t ORDER BY ip;
SELECT id FROM t ORDER BY history, mac DESC;
SELECT ip::text, text(ip), concat(ip), ip || '', ip::cidr, net::inet, to_json(t), host(ip), masklen(net), family(ip), network(ip), broadcast(ip), netmask(ip), hostmask(ip), set_masklen(ip, 4), set_masklen(net, 4) FROM t;
SELECT a.ip << b.net, a.ip <<= b.net, a.net >> b.ip, a.net >>= '10.1.2.3', a.ip && b.ip, a.ip = b.net, a.ip < b.net, coalesce(a.net, a.ip), a.ip = ANY (b.history) FROM t a, t b;
SELECT min(ip), max(net), count(DISTINCT mac) FROM t WHERE ip > '9.255.0.0' OR ip IN ('9.1.2.3/16', '::1');
INSERT INTO t VALUES (9, '10.1.2.3/32');
SELECT '10.1.2'::inet;
SELECT '10.1.2.3/33'::inet;
SELECT '10.1.2.3/8'::cidr;
SELECT '08:00'::macaddr;
ALTER TABLE t ALTER ip TYPE varchar(50);
ALTER TABLE t ALTER ip TYPE inet USING ip::inet;
CREATE VIEW v AS SELECT ip, history FROM t;
SELECT table_name, column_name, data_type, column_default FROM information_schema.columns WHERE table_schema = 'public';

-- citext.
CREATE TABLE t (email citext);
CREATE EXTENSION IF NOT EXISTS citext WITH SCHEMA public;
CREATE TABLE t (id int PRIMARY KEY, email public.citext NOT NULL UNIQUE DEFAULT ''::public.citext, name text, tags citext[]);
INSERT INTO t VALUES (1, 'Émile@Example.com', 'émile@example.com', '{A,b}'), (2, 'b', 'B', NULL), (3, 'C', 'C', '{}'), (4, 'a', NULL, '{a,B}');
INSERT INTO t VALUES (5, 'émile@example.COM');
INSERT INTO t VALUES (5, 'A'::text) ON CONFLICT (email) DO UPDATE SET name = excluded.email;
-- parameters: ["ÉMILE@example.com"]
SELECT * FROM t WHERE email = $1;
SELECT email = name, email = name::citext, email::text = 'c', email IN ('B', 'c'), email LIKE 'é%', email ~ 'EX', email || 'x' = 'cx', lower(email), strpos(email, 'EX'), 'a' = ANY (tags), tags @> '{B}', regexp_replace(email, 'E', '-', 'g') FROM t ORDER BY email;
SELECT min(email), max(email::text), count(DISTINCT tags), count(DISTINCT coalesce(name, email)) FROM t;
SELECT count(*) FROM (SELECT email FROM t UNION SELECT name::citext FROM t) u;
SELECT count(*) FROM (SELECT email::text FROM t UNION SELECT name FROM t) u;
SELECT column_name, data_type, udt_schema, udt_name, column_default FROM information_schema.columns WHERE table_name = 't';
DROP EXTENSION citext;
DROP TABLE t;
DROP EXTENSION citext;

-- System columns.
CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE, n int);
CREATE TABLE log (n int);
INSERT INTO t VALUES (1, 'a', 0) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING xmax = 0;
INSERT INTO t VALUES (1, 'a', 0) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING xmax = 0;
-- refused
INSERT INTO t VALUES (2, 'b', 0), (9, 'a', 0), (3, 'c', 0) ON CONFLICT (name) DO UPDATE SET id = excluded.id WHERE t.n > 0 RETURNING id, CASE WHEN t.xmax::text::bigint > 0 THEN 'updated' END, xmax <> 0;
INSERT INTO log VALUES (1), (1), (2), (2), (3);
DELETE FROM log WHERE ctid IN (SELECT ctid FROM log WHERE n = 1 LIMIT 1);
DELETE FROM log a USING log b WHERE a.n = b.n AND a.ctid > b.ctid;
SELECT count(*) FROM log WHERE ctid = ANY (ARRAY(SELECT min(ctid) FROM log GROUP BY n));
SELECT count(*) FROM log WHERE ctid::text::tid = ctid;
SELECT count(*) FROM log WHERE ctid NOT IN (SELECT min(ctid::text)::tid FROM log);

-- Rarer spellings and functions.
CREATE TABLE t (id int NOT NULL, a _int4, b _text, i interval(6), j interval day to second);
INSERT INTO t VALUES (1, '{1}'::_int4, '{a}', '1.5', '1 mon 2.5 sec');
SELECT a, b, i::text, j::text FROM t;
CREATE UNIQUE INDEX by_id ON t (id);
CREATE UNIQUE INDEX by_a ON t (a);
ALTER TABLE t ADD CONSTRAINT t_pkey PRIMARY KEY USING INDEX by_id, ADD UNIQUE USING INDEX by_a, REPLICA IDENTITY FULL, DROP i, DROP j;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass;
CREATE SCHEMA s AUTHORIZATION CURRENT_USER;
CREATE VIEW v AS SELECT id FROM t;
ALTER VIEW v RENAME TO w;
ALTER VIEW IF EXISTS v OWNER TO CURRENT_USER;
TABLE w;
SELECT pg_sleep(0.001), int4(1.5), float8(1), hashtextextended('a', 0), hashtextextended('more than twelve bytes', -7), jsonb_exists('{"a":1}', 'a');
SELECT date_bin('15 min', t, '2020-01-01 00:01'), make_timestamptz(2020, 7, 1, 0, 0, 0, 'Europe/Paris'), make_timestamptz(2020, 1, 1, 0, 0, 1.5) FROM (VALUES (timestamp '2019-05-06 07:08'), ('2021-01-01'), ('infinity')) v (t);
SELECT justify_days(i), justify_hours(i), justify_interval(i) FROM (VALUES (interval '35 days 27 hours'), ('1 mon -1 hour'), ('-1 mon 45 days -50 hours'), ('1 day -25 hours')) v (i);

CREATE EXTENSION citext;
CREATE TABLE blocked (pattern citext, expression citext);
INSERT INTO blocked VALUES ('%@spam.com', '@spam');
SELECT 'Bob@SPAM.com' LIKE pattern, 'Bob@SPAM.com' NOT LIKE pattern, 'Bob@SPAM.com' ~ expression, 'Bob@SPAM.com' !~ expression FROM blocked;
SELECT 'Bob@SPAM.com'::text LIKE pattern, 'Bob@SPAM.com' LIKE pattern ESCAPE '!', 'Bob@SPAM.com' SIMILAR TO pattern FROM blocked;
SELECT 'Bob@SPAM.com' LIKE ANY (ARRAY[pattern]), 'Bob@SPAM.com' LIKE ANY (SELECT pattern FROM blocked) FROM blocked;
PREPARE is_blocked AS SELECT count(*) FROM blocked WHERE $1 LIKE pattern;
EXECUTE is_blocked('Bob@SPAM.com');
SELECT replace(expression, 'SPAM', 'x'::text), expression OPERATOR(pg_catalog.||) '!' FROM blocked;
-- refused
SELECT replace('a', 'A', expression) FROM blocked;
-- refused
SELECT expression OPERATOR(pg_catalog.=) '@SPAM' FROM blocked;
-- refused
SELECT expression OPERATOR(pg_catalog.=) ANY (ARRAY['@SPAM']) FROM blocked;
SELECT c.relname FROM pg_class c WHERE c.relkind OPERATOR(pg_catalog.=) ANY (array['r', 'v']) AND relname OPERATOR(pg_catalog.~) '^(blocked)$' COLLATE pg_catalog.default;
