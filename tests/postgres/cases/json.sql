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
-- refused
SELECT '{"a": 1}'::jsonb || '{"b": 2}';
-- refused
SELECT '{"a": 1}'::jsonb - 'a';
-- refused
SELECT '{"a": 1}'::jsonb @> '{}';

SELECT '{"a":{"b":[1,2]}}'::jsonb -> 'a' -> 'b' ->> -1, '{"é":1,"z":2,"aa":3}'::jsonb, '"\u2028"'::jsonb, '1E400'::jsonb IS NULL, '[1.0e-5,-0e1]'::jsonb;
SELECT '{"a":"\u0000"}'::json -> 'b';
SELECT 'null'::jsonb::int;
SELECT '1.5'::jsonb::int, 'true'::jsonb::bool, '"a"'::jsonb::text;
-- refused
SELECT json_object('{a}', '{b}');

-- refused
SELECT * FROM json_each('{"a": 1, "a": 2}');
