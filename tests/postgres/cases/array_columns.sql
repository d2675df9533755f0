-- Array columns convert, compare and index their elements as the elements' type does.
CREATE TABLE t (id int PRIMARY KEY, i int[] NOT NULL DEFAULT '{}', v varchar(3) ARRAY DEFAULT ARRAY[]::varchar[], n numeric(5, 1)[] UNIQUE, at timestamp(0) with time zone[], j jsonb[], b bytea[3], f float8[][], c char(2)[], p interval[], u uuid[], d json[]);
CREATE INDEX ON t USING gin (i);
CREATE INDEX ON t (v);
INSERT INTO t VALUES (1, '{10,2}', ARRAY['a', 'b c'], '{1.25,NULL}', '{"2020-01-02 03:04:05.6+00"}', ARRAY['{"b":1,"a":2}'::jsonb], ARRAY['\x00'::bytea], '{-0,1e100}', '{a}', '{1 day}', '{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}', '{"[1, 2]"}');
INSERT INTO t (id, i, n, p) VALUES (2, ARRAY[9.5, 3], '{10}', '{24:00}'), (3, DEFAULT, ARRAY[9], NULL);
-- parameters: ["{9}", "{\"\",NULL,\"\\\"\"}", "{2.22}"]
INSERT INTO t (id, i, v, n) VALUES (4, $1, $2, $3) RETURNING i, v, n;
-- data: "5\t[0:1]={1,2}\t{x}\n"
COPY t (id, i, v) FROM STDIN;
COPY t TO STDOUT WITH (FORMAT csv);
INSERT INTO t (id, n) VALUES (9, '{10.04}');
INSERT INTO t (id, v) VALUES (9, '{long}');
INSERT INTO t (id, i) VALUES (9, '{1,x}');
INSERT INTO t (id, i) VALUES (9, ARRAY['1']);
INSERT INTO t (id, i) VALUES (9, 1);
SELECT id FROM t ORDER BY i, id;
SELECT id FROM t ORDER BY n DESC, id;
SELECT count(DISTINCT p), min(n), max(i), count(*) FILTER (WHERE c = '{"a "}'), count(*) FILTER (WHERE j = ARRAY['{"a":2.0,"b":1}'::jsonb]) FROM t;
SELECT id FROM t WHERE n = '{9.00}' OR v = '{x}' OR v @> ARRAY['a']::varchar(3)[] OR i && '{3}' OR 9 = ANY (i);
SELECT v[1], n[1], n[1:1]::text, v::varchar(1)[], v || 'long'::varchar, to_json(at), to_jsonb(j), array_position(i, 2, 2), trim_array(i, least(1, cardinality(i))) FROM t;
SELECT id, e FROM t, unnest(n) e;
SELECT d = d FROM t;
SELECT format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 't'::regclass AND attnum > 0;
SELECT indexdef FROM pg_indexes WHERE tablename = 't';
ALTER TABLE t ALTER i TYPE bigint[], ALTER v TYPE text[], ALTER u TYPE text, ADD tags text[] NOT NULL DEFAULT '{a,b}' CHECK (cardinality(tags) < 4);
UPDATE t SET tags = array_append(tags, 'c') WHERE id < 3;
UPDATE t SET tags = tags || '{d}';
CREATE VIEW w AS SELECT id, n, tags FROM t;
CREATE TABLE copy AS SELECT * FROM w;
SELECT * FROM w ORDER BY n, id;

-- Assignments to elements and slices. PostgreSQL's binary format keeps the flag of a NULL element that is gone, so these return text.
CREATE TABLE t (id int PRIMARY KEY, a int[], s varchar(2)[]);
INSERT INTO t VALUES (1, '{1,2,3}', '{a}'), (2, '{}', NULL), (3, NULL, '{}');
UPDATE t SET a[2] = 20, s[id] = 'x', a[5] = a[1] RETURNING *;
UPDATE t SET a[-1] = 1.5, s[1:2] = '{y,z,w}' WHERE id IS DISTINCT FROM 2 RETURNING a::text, s::text;
UPDATE t AS u SET a[:2] = ARRAY[6, 7, 8, 9], id = u.id, a[5:] = '{0}' FROM (SELECT 1) o RETURNING a::text;
UPDATE t SET a[1:2] = NULL RETURNING a::text;
-- parameters: ["3", "33"]
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a[$1] = $2 RETURNING a::text;
UPDATE t SET a[NULL] = 1;
UPDATE t SET a[1:3] = '{1}';
UPDATE t SET a[1][1] = 1;
UPDATE t SET s[1] = 'long';
UPDATE t SET a[1] = 1, a = '{}';
UPDATE t SET id[1] = 1;
UPDATE t SET a[2000000000] = 1;

-- Several dimensions.
CREATE TABLE t (id int PRIMARY KEY, m int[][]);
INSERT INTO t VALUES (1, '{{1,2,3},{4,5,6}}'), (2, ARRAY[[1, 2], [3, NULL]]), (3, ' [0:1][2:3] = { {1, 2} , {3,4} }'), (4, '{1,2,3,4}'), (5, '{}');
SELECT m[2][2], m[1], m[1:1]::text, m[2:][:2], m[2][1:2], m[1][1][1], m[1:1][1:1][1:1], array_dims(m), array_ndims(m), array_length(m, 2), array_lower(m, 2), cardinality(m) FROM t;
SELECT 5 = ANY (m), m @> '{4}', array_to_string(m, '-'), to_json(m), m::text[], array_replace(m, 1, 0), m || m, ARRAY[m, m] FROM t;
SELECT id, unnest(m), generate_subscripts(m, 2) FROM t;
SELECT id FROM t ORDER BY m;
SELECT array_agg(ARRAY[id, 0] ORDER BY id), ARRAY(SELECT ARRAY[1, 2]), ARRAY[[1, 2]] || ARRAY[3, 4], ARRAY[3, 4] || ARRAY[[1, 2]], ARRAY[['1']]::int[], 1 = ANY (ARRAY[[1]]) FROM t;
SELECT array_fill(7, ARRAY[2, 2]), array_fill('a'::text, ARRAY[2], ARRAY[0]), array_fill(1, '{0}'), '{{{1}},{{2}}}'::int[][], 0 || '[5:5]={1}'::int[];
-- parameters: ["[0:0][1:2]={{a,b}}"]
SELECT $1::text[];
UPDATE t SET m[1][2] = 0, m[2:2] = '{{7,8,9}}' WHERE id < 3;
UPDATE t SET m[9][9] = 0 WHERE id = 1;
SELECT ARRAY[[1], [2, 3]];
SELECT '{{1},{2,3}}'::int[];
SELECT '{{1},2}'::int[];
SELECT '{1,}'::int[];
SELECT '{1} 2'::int[];
SELECT '[1:3]={1}'::int[];
SELECT '{{{{{{{1}}}}}}}'::int[];
SELECT m || 1 FROM t;
SELECT m || '{1}' FROM t;
SELECT array_remove(m, 1) FROM t;
SELECT array_agg(m) FROM t;

-- Single elements of long arrays.
CREATE TABLE t (a int[], s text[]);
INSERT INTO t VALUES (ARRAY(SELECT nullif(n * n % 1001, 4) FROM generate_series(1, 2000) n), '[0:1]={"a,[","]"}'), ('{}', '{}'), (NULL, NULL);
UPDATE t SET a[1] = -1, a[700] = NULL, a[2000] = 5, a[2001] = 6, s[0] = 'x[', s[2] = 'y,', s[1] = NULL;
SELECT md5(string_agg(a[n]::text, ',' ORDER BY n)), array_append(s, '"'), md5(array_append(a, 1)::text) FROM t, generate_series(0, 2002) n GROUP BY a, s ORDER BY 1;
