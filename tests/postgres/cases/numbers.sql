SELECT 2.5::float8::int, 3.5::float8::int, 2.5::int, (-2.5)::int, CAST(1.7 AS INTEGER), 7.5 % 2, round(1250, -2), -7 / 2, -7 % 2;
SELECT 2147483647, 2147483648, -2147483648, 9223372036854775808, 1e3, 1.50, .5, 5., 1e-3;
SELECT 2147483647 + 1;
SELECT (-2147483648) / -1;
SELECT (-9223372036854775807 - 1) / -1;
SELECT (-9223372036854775807 - 1) % -1, (-9223372036854775807 - 1)::float8::int8;
SELECT 9223372036854775807::float8::int8;
SELECT 1 / 3.0, 10 / 4.0, 1e20 / 3, 0.0001 / 7, 0 / 5.0, 1::numeric / 10000, 99999 / 0.001;
SELECT sqrt(2.0), exp(1.0), ln(2.0), log(100.0), log(2, 8), power(1.05, 360), power(2, 0.5), 2 ^ 10, 2.0 ^ -2, -2 ^ 2, 2 ^ 3 ^ 2;
SELECT power(1 + 0.05 / 12, 360), power(-1.0001, 2001), ln(1.0), ln(1.00000001), exp(-100.0), power(0.0, 0), power(0.0, 2.5);
SELECT 1e23::float8, 1e15::float8, 1e14::float8, 0.0001::float8, 1e6::float4, 33554448::float4, 0.1::float4::float8, -0.0::float8;
SELECT 0.1::float8::numeric, (1 / 3::float8)::numeric, 123456789::float4::numeric, 1234.5::numeric(3, -2), 0.001::numeric(2, 4);
SELECT sum(x) OVER (ORDER BY i ROWS 1 PRECEDING) FROM (VALUES (1, 1e20::float8), (2, 1), (3, 1), (4, 'inf'), (5, 2), (6, 2)) v(i, x);
SELECT sum(x) FROM (VALUES (9223372036854775807), (9223372036854775807)) v(x);
SELECT sum(x) FROM (VALUES (1e308::float8), (1e308)) v(x);
SELECT ntile(0) OVER ();
-- refused
SELECT 'NaN'::float8;
-- refused
SELECT 'NaN'::numeric;
-- refused
SELECT 'inf'::float8 - 'inf';

SELECT 1 << 31, 1::int2 << 15, 1::int8 << 63, -1 >> 1, 1 << -1, ~0, 5 & 3 | 8;
SELECT 1 = ANY('{ 1 , 2 }'), 'a b' = ANY('{a b }'), 'a' = ANY('{"a" }'), 1.0 = ANY('{1}'::int[]), 1 = ANY('{1.0}'::numeric[]), 0.1::float4 = ANY('{0.1}'), 1e308::float8 = ANY('{1e308}');
SELECT 1 = ANY('{1,}');
SELECT '1'::bool, 't '::bool, 2::bool, true::text, true::varchar(2), true::char(5), '1e2'::float4, ' 1 '::int, '+1'::numeric, '1e+1'::numeric;

-- A column keeps the sign of -0, by every path that writes it.
CREATE TABLE t (id int PRIMARY KEY, a float8, b real, g float8 GENERATED ALWAYS AS (-a) STORED);
CREATE INDEX ON t (a);
INSERT INTO t VALUES (1, 0, 0), (2, '-0', '-0'), (3, 7, -1);
-- parameters: ["-0", "-0"]
INSERT INTO t VALUES (4, $1, $2);
-- data: "5\t-0\t-0\n"
COPY t FROM STDIN;
UPDATE t SET b = -b WHERE id < 4;
INSERT INTO t SELECT id + 10, -a, b FROM t ORDER BY a;
INSERT INTO t VALUES (1, '-0'), (20, '-0') ON CONFLICT (id) DO UPDATE SET a = excluded.a;
-- parameters: ["{-0,1,1e20}"]
INSERT INTO t SELECT 30 + n, x FROM unnest($1::float8[]) WITH ORDINALITY u (x, n);
INSERT INTO t SELECT * FROM (SELECT 40, id::float8 FROM t WHERE id = 1 UNION ALL SELECT 41, '-0') u;
CREATE TABLE negated AS SELECT id, -a AS a FROM t;
ALTER TABLE negated ALTER a TYPE real USING -a;
ALTER TABLE t ADD c float8 DEFAULT '-0', ADD d real DEFAULT 2;
UPDATE t SET d = d / 4 WHERE id = 2;
SELECT a FROM t WHERE a = 0;
SELECT id, a FROM t WHERE a >= '-0' ORDER BY a, id;
WITH m AS MATERIALIZED (SELECT id, a FROM t) SELECT id, a, lag(a) OVER (ORDER BY id) FROM m;

-- -0 and 0 are one key.
CREATE TABLE parent (a float8 PRIMARY KEY, b real UNIQUE);
CREATE TABLE child (a float8 REFERENCES parent ON UPDATE CASCADE, n int REFERENCES parent);
INSERT INTO parent VALUES ('-0', 0), (1, 1);
INSERT INTO parent VALUES (0, 2);
INSERT INTO parent VALUES (2, '-0');
INSERT INTO child VALUES (0, 0), (1, NULL);
UPDATE parent SET a = 3 WHERE a = 1;
DELETE FROM parent WHERE a = 0;

-- A cast of a typed constant fails in the order of evaluation.
-- parameters: ["2024-03-10"]
SELECT mod(extract(hour FROM $1::date), 'a'::char(12)::numeric);
SELECT CASE WHEN false THEN 'a'::text::int ELSE 1 END;

SELECT power(0.0001, -1.25), power(100, 1.5), power(10000, 0.5), power(0.01, 2.5), power(100, 3.5), power(100, -0.5);

-- The cotangent, and the trigonometric functions in degrees.
SELECT sind(x), cosd(x), tand(x), cotd(x), cot(x) FROM (SELECT (n * 7.5)::float8 AS x FROM generate_series(-100, 100) n) s;
SELECT asind(x), acosd(x), atand(x), atan2d(x, 0.5) FROM (SELECT (n / 20.0)::float8 AS x FROM generate_series(-20, 20) n) s;
SELECT asind(2);
SELECT cosd('infinity');
SELECT cot('infinity');
