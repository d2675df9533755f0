-- A literal takes the stored form wherever it appears.
CREATE TABLE t (email text, active boolean, at timestamp CHECK (at <> '2024-01-01'));
CREATE UNIQUE INDEX i ON t (email) WHERE active = 't';
INSERT INTO t VALUES ('a', true);
INSERT INTO t VALUES ('a', 'yes');
INSERT INTO t VALUES ('b', NULL, '2024-01-01T00:00');
INSERT INTO t VALUES ('b', NULL, '2024-05-06T00:00');
SELECT email FROM t WHERE coalesce(active, 'f') = false;
SELECT CASE WHEN email = 'a' THEN active ELSE 'no' END, CASE at WHEN '2024-05-06' THEN 1 END FROM t;
SELECT email FROM t WHERE (email, at) = ('b', '2024-05-06');

-- A date assigned to a timestamp.
CREATE TABLE t (at timestamp, whole timestamp(0));
INSERT INTO t VALUES (date '2024-05-06', '2024-05-06 07:08:09.6');
SELECT at >= '2024-05-06', at = date '2024-05-06', whole FROM t;

-- A string assigned to bytea.
CREATE TABLE t (b bytea UNIQUE);
INSERT INTO t VALUES ('abc');
-- parameters: ["\\x616263"]
INSERT INTO t VALUES ($1);
SELECT b || '\x00ff'::bytea, length(b || b) FROM t;

-- A stored value fits its column.
CREATE TABLE t (id uuid PRIMARY KEY, quantity integer, name varchar(30));
INSERT INTO t VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 3, 'a');
UPDATE t SET quantity = quantity * 1.1 RETURNING quantity, quantity + 5;
UPDATE t SET quantity = 'abc';
UPDATE t SET quantity = 100000000000000000000;
UPDATE t SET name = replace('aaaaaaaaaaaaaaaaaaaaaaaaa', 'a', 'aaaaaaaaaaaaaaaaaaaa');
INSERT INTO t VALUES (NULL, 1, 'b');
SELECT 1 / 0;

-- Money adds up.
CREATE TABLE t (balance numeric(10, 2), a numeric(18, 2));
INSERT INTO t VALUES (0.30, 5.00);
UPDATE t SET balance = balance - 0.10 WHERE balance >= 0.10;
UPDATE t SET balance = balance - 0.10 WHERE balance >= 0.10;
UPDATE t SET balance = balance - 0.10 WHERE balance >= 0.10 RETURNING balance, a / 2;
INSERT INTO t VALUES (21.639175, 9999999999999999.99) RETURNING *;
INSERT INTO t VALUES (99999999.995, 0);
SELECT sum(a), avg(a), max(a) FROM t;

-- Equal values with different text are one key.
CREATE TABLE t (n numeric UNIQUE, j jsonb UNIQUE, c bpchar UNIQUE);
INSERT INTO t VALUES (1.0, '{"a": 1.0, "b": 2}', 'a'), (10, '[]', 'b'), (9, 'null', 'c'), (-2, '10', 'd'), (-10, '9', 'e');
INSERT INTO t (n) VALUES (1.00);
INSERT INTO t (j) VALUES ('{"b":2,"a":1}');
INSERT INTO t (c) VALUES ('a  ');
SELECT n FROM t WHERE n > -5 ORDER BY n;
SELECT j FROM t ORDER BY j;
SELECT n::text FROM t ORDER BY 1;
SELECT n FROM t WHERE n::text = '1.00' OR CASE WHEN n > 0 THEN '1.0' END = '1.00';
SELECT count(DISTINCT x) FROM (VALUES (1.0), (1.00), (1)) v(x);
CREATE TABLE child (n numeric REFERENCES t (n) ON DELETE CASCADE);
INSERT INTO child VALUES (1.000), (9);
DELETE FROM t WHERE n = 1;

-- NULL sorts last.
CREATE TABLE t (at timestamp);
INSERT INTO t VALUES (NULL), ('2024-05-06'), ('2023-01-01');
SELECT at FROM t ORDER BY at LIMIT 1;
SELECT at FROM t ORDER BY at DESC LIMIT 1;

-- The collation of an operand does not apply to the text that is computed from it.
CREATE TABLE t (id int PRIMARY KEY, n numeric, s text, c char(4), v varchar(5), j jsonb);
INSERT INTO t VALUES (1, 1.0, '1.0', 'a', 'a ', '{"a":1.0}'), (2, 1.00, '1.00', 'a  ', 'a', '{"a":1}');
INSERT INTO t VALUES (3, 10, '10', 'b', 'b', '[]'), (4, 9, '9', E'a\t', 'B', '"x"');
SELECT count(*) FROM (SELECT DISTINCT n FROM t) x;
SELECT count(*) FROM (SELECT n FROM t UNION SELECT 1) x;
SELECT count(*) FROM (SELECT 1 UNION SELECT n FROM t) x;
SELECT count(*) FROM (SELECT n::text FROM t UNION SELECT s FROM t) x;
SELECT count(*) FROM (SELECT DISTINCT j FROM t) x;
SELECT count(*) FROM (SELECT DISTINCT j::text FROM t) x;
SELECT count(*) FROM (SELECT DISTINCT j->>'a' FROM t) x;
SELECT x FROM (SELECT CASE WHEN n > 0 THEN s END x FROM t) y ORDER BY x;
SELECT max(x), min(x) FROM (SELECT CASE WHEN n > 0 THEN s END x FROM t) y;
SELECT x FROM (SELECT CASE WHEN n > 0 THEN s END x FROM t) y WHERE x = '1.0';
SELECT x FROM (SELECT CASE WHEN n > 0 THEN s END x FROM t) y WHERE x IN ('1.0', 'z');
SELECT id FROM t WHERE s IN (SELECT CASE WHEN n > 0 THEN '1.0' END FROM t);
SELECT id FROM t WHERE (s, 1) IN (SELECT CASE WHEN n > 0 THEN '1.0' END, 1 FROM t);
SELECT id FROM t WHERE s = (SELECT max(n)::text || '.0' FROM t);
SELECT id FROM t WHERE s BETWEEN '1' AND CASE WHEN n > 0 THEN '5' END;
SELECT id, CASE s WHEN CASE WHEN n > 0 THEN '1.0' END THEN 1 END FROM t;
SELECT id FROM t WHERE s IN (CASE WHEN n > 0 THEN '1.0' END);
SELECT x FROM (SELECT max(n)::text x FROM t) y WHERE x = '10.0';
SELECT count(DISTINCT x) FROM (SELECT CASE WHEN c = 'a' THEN v END x FROM t) y;
WITH y AS (SELECT CASE WHEN n > 0 THEN s END x FROM t) SELECT count(*) FROM y a JOIN y b USING (x);
SELECT id, rank() OVER (ORDER BY CASE WHEN n > 0 THEN s END) FROM t;
SELECT id, c = v, c = s, c::text = v, v::bpchar = c, c < 'a', c LIKE 'a', c || '|', length(c) FROM t;
