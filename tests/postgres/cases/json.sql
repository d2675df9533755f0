CREATE TABLE t (j jsonb);
INSERT INTO t VALUES ('{"n": 10, "2024": "year"}'), ('{"n": 9}');
SELECT (j -> 'n') > '9'::jsonb FROM t;
-- parameters: ["10"]
SELECT j ->> 'n' = $1::varchar FROM t;
-- parameters: ["2024"]
SELECT j ->> $1 FROM t;
-- parameters: ["7"]
SELECT count(*) FROM t WHERE j ->> 'n' > $1;
-- parameters: ["7"]
SELECT count(*) FROM t WHERE j ->> 'n' > $1;

-- json keeps its text, and jsonb does not.
SELECT j, j -> 'a', j ->> 'a', j -> 'b' ->> 0, j::jsonb FROM (SELECT ' {"b":["\u00e9\/"], "a":1, "a": [ 1.0e1 ] } '::json) v(j);
SELECT '[-0, -0.0, 1E-2, 1e+2, 0.10, 123456789012345678901234567890]'::jsonb, '"\ud83d\ude00\u001f\u007f\b"'::jsonb;
SELECT '"\u0000"'::jsonb;
SELECT '"\ud83d"'::jsonb;
SELECT '[1 2]'::json;
SELECT '1'::jsonb -> 0, '1'::json -> 0, '[1]'::jsonb -> '0', '{"0": 1}'::jsonb -> 0, 'null'::jsonb ->> 0;
SELECT '{"a": 1}'::jsonb || '{"b": 2}';
SELECT '{"a": 1}'::jsonb - 'a';
SELECT '{"a": 1}'::jsonb @> '{}';

SELECT '{"a":{"b":[1,2]}}'::jsonb -> 'a' -> 'b' ->> -1, '{"é":1,"z":2,"aa":3}'::jsonb, '"\u2028"'::jsonb, '1E400'::jsonb IS NULL, '[1.0e-5,-0e1]'::jsonb;
SELECT '{"a":"\u0000"}'::json -> 'b';
SELECT 'null'::jsonb::int;
SELECT '1.5'::jsonb::int, 'true'::jsonb::bool, '"a"'::jsonb::text;
-- refused
SELECT json_object('{a}', '{b}');

-- refused
SELECT * FROM json_each('{"a": 1, "a": 2}');

-- Containment, paths and edits.
CREATE TABLE t (id int PRIMARY KEY, j jsonb CHECK (j['x'] IS NULL AND NOT j ? 'y'));
INSERT INTO t VALUES (1, '{"a": [1, {"b": 2.0}], "c]; --": null, "0": "z"}'), (2, '["a", [1, 2], 1]'), (3, '"a"'), (4, '{}'), (5, '[]'), (6, NULL), (7, '{"a": [{"b": 2}]}'), (8, '[[2], [1]]'), (9, '1.0'), (10, '{"a": 1}');
SELECT a.id, b.id, a.j @> b.j, a.j <@ b.j, a.j || b.j FROM t a, t b;
SELECT j ? 'a', j?'0', t.j ?| ARRAY['0', 'a'], "j" ?& '{a,0,NULL}', j ?| '{}', j ?& ARRAY[]::text[] FROM t;
SELECT j['a'], t.j['a'][1]['b'], j[0], j[-1], j['c]; --'], (SELECT j)['a'], j['a']::text FROM t;
-- parameters: ["a", "1"]
SELECT j[$1::text][$2::int] FROM t WHERE id < 5;
PREPARE p AS SELECT j[$1] FROM t WHERE j ? $1;
EXECUTE p('a');
SELECT j #> '{}', j #>> '{}', j #> '{a, -1}', j #>> ARRAY['1', ' +0'], j #> '{a,NULL}', jsonb_extract_path_text(j, 'a', '1', 'b') FROM t;
SELECT ' {"a" : [ 1 , "x" ] } '::json #> '{a}', ' [ 1 ] '::json #> '{}', '"a"'::json #>> '{}';
SELECT j - 'a', j - ARRAY['a', '0'], jsonb_set(j, '{5}', '1'), jsonb_set(j, '{-5}', '1'), jsonb_set(j, '{1,0}', '{}', false), jsonb_set(j, '{}', '1') FROM t WHERE id NOT IN (3, 9);
SELECT jsonb_set('[1]', '{a}', '1');
SELECT jsonb_set('{"a": 1}', '{a,NULL}', '1');
SELECT jsonb_set('1', '{a}', '1');
SELECT '{}'::jsonb - 0;
SELECT '1'::jsonb - 'a';

-- Nested LATERAL subqueries build a document for each row.
CREATE TABLE a (id int PRIMARY KEY, name char(3));
CREATE TABLE b (id int, a_id int, price numeric(5, 2), x float8, data bytea, at timestamptz);
INSERT INTO a VALUES (1, '"'), (2, NULL);
INSERT INTO b VALUES (1, 1, 10, 0.30000000000000004, '\x00ff', '2024-05-06 07:08:09.5Z'), (2, 1, 9, '-Infinity', NULL, '-infinity');
SELECT a.id, l.* FROM a LEFT JOIN LATERAL (SELECT json_agg(json_build_array(price, x, data, at, p.document) ORDER BY price), count(*) FROM (SELECT * FROM b WHERE a_id = a.id LIMIT 5) b LEFT JOIN LATERAL (SELECT json_build_object('name', name, 1, true) AS document FROM a WHERE id = a_id) p ON true) l ON true;
SELECT * FROM a LEFT JOIN LATERAL (SELECT * FROM b WHERE a_id = a.id) l ON l.price > 1 ORDER BY price;
SELECT * FROM a, LATERAL (VALUES (id), (id * 10)) v (n), LATERAL (SELECT n + id) s;
SELECT array_agg(x ORDER BY id), array_agg(data ORDER BY id DESC), array_agg('[' || id || ']') FILTER (WHERE id = 1), json_build_array(), json_build_object() FROM b;
SELECT json_agg(price) OVER (ORDER BY id ROWS CURRENT ROW) FROM b;
SELECT json_build_object('a');
SELECT json_build_object(NULL, 1);
SELECT json_agg(DISTINCT id) FROM b;
-- refused
SELECT * FROM a, b RIGHT JOIN LATERAL (SELECT a.id) l ON true;
