-- Array values.
CREATE TABLE t (id int PRIMARY KEY, name text, list text);
INSERT INTO t VALUES (1, 'b', 'x,y'), (2, NULL, ''), (3, 'a "q"', NULL), (10, 'b', 'z,,x');
SELECT ARRAY[1, 2.5], ARRAY['a', NULL], ARRAY[]::int[], ARRAY[id, 2]::text[], ARRAY['\x01'::bytea], ARRAY[date '2020-01-01'] FROM t;
SELECT ARRAY[];
SELECT ARRAY(SELECT name FROM t ORDER BY id DESC), ARRAY(SELECT id FROM t WHERE false), ARRAY(SELECT u.id FROM t u WHERE u.id < t.id ORDER BY 1 LIMIT 2) FROM t;
SELECT a[1], a[id], a[id - 1], a[-1], a[NULL], a[2:], a[:id], a[2:1], a[(ARRAY[2])[1]], cardinality(a), array_length(a, 1), array_upper(a, 2), array_ndims(a), array_dims(a) FROM (SELECT id, string_to_array(list, ',') AS a FROM t) s;
SELECT string_to_array('abc', NULL), string_to_array('abc', ''), string_to_array('a,,b', ',', ''), array_to_string(ARRAY[1, NULL, 3], '-'), array_to_string(ARRAY[true, NULL], ',', '*');
SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || ARRAY[2.5], ARRAY[1] || '{2,3}', NULL::int[] || 1, ARRAY[1] || NULL::int[], array_append('{a}', name), array_prepend(name, ARRAY['a']), array_cat(NULL::int[], NULL) FROM t;
SELECT array_position(ARRAY['a', 'b', NULL], name), array_positions(ARRAY[1, 2, 1], id), array_remove(ARRAY[name, 'b'], 'b'), array_replace(ARRAY[name], NULL, '?'), array_position(ARRAY[1.0], 1.00) FROM t;
SELECT ARRAY[1, 2] @> ARRAY[id], ARRAY[name] <@ '{a,b}', ARRAY[id, NULL] && ARRAY[3, NULL], ARRAY[1] @> '{}' FROM t;
SELECT ARRAY[id] = '{1}', ARRAY[id] < ARRAY[2, 0], ARRAY[name] > ARRAY['b'], ARRAY[id / -2.0::float8] < '{-1}' FROM t;
SELECT DISTINCT ARRAY[name] FROM t ORDER BY 1;
SELECT array_agg(id ORDER BY id) = ARRAY[1, 2, 3, 10] FROM t;
SELECT id > ANY (ARRAY[2, NULL]), id <= ALL ('{3,4}'), id = ALL (ARRAY[]::int[]), id <> ANY (NULL::int[]), name LIKE ANY (ARRAY['a%', 'c']), name NOT ILIKE ALL (ARRAY['B']), name ~ ANY ('{q}'), id >= ALL (SELECT id FROM t) FROM t;

-- Set-returning functions read the tables before them, and run side by side in a select list.
CREATE TABLE t (id int PRIMARY KEY, list text);
INSERT INTO t VALUES (1, 'x,y'), (2, NULL), (3, 'z');
SELECT * FROM t, unnest(string_to_array(list, ',')) WITH ORDINALITY AS u (item, n);
SELECT id, item FROM t LEFT JOIN LATERAL unnest(string_to_array(list, ',')) item ON item <> 'y';
SELECT * FROM unnest(ARRAY[1, 5]) u FULL JOIN t ON id = u;
SELECT * FROM t RIGHT JOIN unnest(ARRAY[1, 5], ARRAY['a']) u (n, s) ON id = n;
SELECT id, g FROM t, generate_series(id, 1, -2) g;
SELECT * FROM generate_series(5, 6) WITH ORDINALITY, upper('a') u;
SELECT id, unnest(string_to_array(list, ',')), generate_series(1, id) * 2, generate_subscripts(ARRAY[7, 8], 1, true) FROM t;
SELECT DISTINCT unnest(ARRAY[2, 1, 2]) AS n ORDER BY n LIMIT 5;
SELECT (SELECT generate_series(1, id)) FROM t;
SELECT id FROM t WHERE id IN (SELECT unnest(ARRAY[1, 3]));
INSERT INTO t SELECT generate_series(4, 6), 'new';
SELECT generate_series(1, 2, 0);
SELECT id FROM t WHERE generate_series(1, 2) = id;
SELECT CASE WHEN id > 1 THEN generate_series(1, 2) END FROM t;
-- refused
SELECT count(*), generate_series(1, 2) FROM t;

-- A whole row can be converted to JSON, and its fields can be selected.
CREATE TABLE t (id int PRIMARY KEY, "Name" text, at timestamp, doc jsonb);
INSERT INTO t VALUES (1, 'a"', '2020-01-02 03:04', '{"k": [1]}'), (2, NULL, NULL, NULL);
SELECT row_to_json(t), to_json(t.*), (t)."Name", t IS NULL, t IS NOT NULL, to_json(ROW(id, 'x', t)), to_json(ARRAY[at]), to_json("Name") FROM t;
SELECT json_agg(u ORDER BY t.id)::jsonb, count(u), count(u.*) FROM t LEFT JOIN t u ON u.id = t.id + 1;
SELECT json_build_object('row', s) FROM (SELECT id, ARRAY[id] AS ids FROM t) s;
SELECT (t).missing FROM t;
SELECT t FROM t;

CREATE TABLE grids (cells int[] DEFAULT ARRAY[[[1]]], indexes int[] DEFAULT '{1}', labels text[] DEFAULT ARRAY[['a]'], ['[b']]);
INSERT INTO grids DEFAULT VALUES RETURNING *;
CREATE VIEW nested AS SELECT indexes[indexes[1]] AS a, ARRAY [[[1], [2]], [[3], [4]]] AS b, indexes[length(']')] AS c, labels[indexes[1]][indexes[1]:1] AS d FROM grids;
TABLE nested;
PREPARE read_nested AS SELECT indexes[indexes[$1]], indexes[1:$1], ARRAY[[indexes[1]], [$1]] FROM grids;
EXECUTE read_nested(1);
