-- DISTINCT in a recursive term applies to a whole level.
CREATE TABLE edges (source integer, target integer);
INSERT INTO edges VALUES (1, 2), (1, 3), (2, 4), (3, 4), (4, 5);
-- refused
WITH RECURSIVE r (node, depth) AS (SELECT 1, 0 UNION ALL SELECT DISTINCT target, depth + 1 FROM r JOIN edges ON source = node) SELECT * FROM r;
WITH RECURSIVE r (node, depth) AS (SELECT 1, 0 UNION SELECT DISTINCT target, depth + 1 FROM r JOIN edges ON source = node) SELECT * FROM r;
WITH r AS (SELECT 1 UNION ALL SELECT DISTINCT target FROM edges) SELECT * FROM r;

-- A random value is drawn once for each row that has it.
CREATE TABLE users (id integer PRIMARY KEY, rate double precision);
CREATE INDEX ON users (rate);
INSERT INTO users SELECT n, 0.5 FROM generate_series(1, 200) n;
SELECT count(DISTINCT a.id), count(DISTINCT b.id) FROM users a, users b WHERE random() < 0.5;
SELECT count(DISTINCT a.id), count(DISTINCT b.id) FROM users a JOIN users b ON random() < 0.5 AND a.id > 0;
SELECT count(*) BETWEEN 1 AND 199 FROM users WHERE random() < rate;
SELECT count(DISTINCT l.token) FROM users u, LATERAL (SELECT gen_random_uuid() AS token WHERE u.id > 0) l, generate_series(1, 3) n;
SELECT count(*) BETWEEN 1 AND 199 FROM (SELECT a.id FROM users a, users b GROUP BY a.id HAVING random() < 0.5) s;
SELECT count(*) FROM users a WHERE EXISTS (SELECT 1 FROM users b WHERE b.id <> a.id AND random() < 0.5);
CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS token FROM users;
CREATE VIEW first_tokens AS SELECT * FROM tokens WHERE id <= 5;
WITH w AS (SELECT * FROM first_tokens) SELECT count(DISTINCT token) FROM (SELECT token FROM w UNION ALL SELECT token FROM w) u;

-- json_each and json_object are not silently SQLite's.
PREPARE list_members AS SELECT key, value FROM json_each($1);
-- refused
EXECUTE list_members('{"a": "x", "b": true, "c": null}');
-- refused
SELECT json_object('{a}'::text[], '{b}'::text[]);

-- A subquery is one element of a list.
SELECT 1 <> ALL (ARRAY[(SELECT 2 WHERE false)]), 1 = ANY (ARRAY[(SELECT 2 WHERE false)]);

-- Rare spellings of types.
SELECT 'abcd'::nchar(2), 'abcd'::nchar, '{a}'::text ARRAY, char 'abc', character 'abc', char(2) 'abc';

-- Syntax that SQLite reads in another way.
SELECT j [-1] FROM (SELECT '[1, 2]'::jsonb AS j) s;
SELECT (SELECT value FROM generate_series(1, 1)) FROM (SELECT 7 AS value) s;
SELECT n, -n FROM generate_series(1, 2) n ORDER BY coalesce(2), n;
SELECT count(*) FROM generate_series(1, 2) n GROUP BY coalesce(1);

-- A series of times.
SET TIME ZONE 'Europe/Berlin';
SELECT * FROM generate_series(timestamp '2024-01-31', timestamp '2024-05-31', interval '1 month');
SELECT * FROM generate_series(date '2024-03-30', date '2024-04-01', '1 day');
SELECT * FROM generate_series(timestamptz '2024-03-31 05:00', '2024-03-31', '-90 minutes');
SELECT * FROM generate_series(timestamp '2024-01-01', NULL, interval '1 day');
SELECT * FROM generate_series(timestamp '2024-01-01', timestamp '2024-01-02', interval '0');
-- parameters: ["2024-01-01", "2024-01-03", "1 day"]
SELECT * FROM generate_series($1::timestamp, $2, $3);

-- An aggregate in a subquery or an array search, and columns that are named like keywords.
CREATE TABLE members (id integer PRIMARY KEY, team integer, name text, groups jsonb, zone jsonb);
INSERT INTO members VALUES (1, 1, 'a', '["admin"]', '["a"]'), (2, 1, 'b', '[]', '[]'), (3, 2, 'c', '[]', '[]');
SELECT team, (SELECT name FROM members other WHERE other.id = max(m.id)) FROM members m GROUP BY team;
SELECT (SELECT name FROM members other WHERE other.id = max(m.id)) FROM members m;
SELECT team FROM members m GROUP BY team HAVING EXISTS (SELECT 1 FROM members other WHERE other.id > sum(m.id * 0.75));
SELECT team, 2 = ANY (array_agg(id)) FROM members GROUP BY team;
SELECT team FROM members GROUP BY team HAVING 'c' <> ALL (array_agg(name));
SELECT id FROM members WHERE groups ? 'admin' AND zone ? name AND groups ?| ARRAY['admin'];

-- A constant that reaches coalesce through a subquery can decide a new column's scale.
CREATE TABLE s (a numeric(5, 2));
-- refused
CREATE TABLE c AS SELECT coalesce(n, a) AS x FROM (SELECT NULL::numeric AS n, a FROM s) q;
CREATE TABLE d AS SELECT coalesce(a, 0) AS x FROM (SELECT a FROM s) q;

-- Under the collation "C", only ASCII letters have a case.
CREATE TABLE words (c_word text COLLATE "C", word text);
INSERT INTO words VALUES ('ÉA', 'ÉA');
CREATE VIEW word_view AS SELECT * FROM words;
CREATE TABLE word_copy AS SELECT c_word || 'B' AS c_word, word FROM word_view;
SELECT lower(c_word), upper(lower(word) || c_word), c_word ILIKE 'éa', c_word ILIKE 'Éa', lower(word), c_word ~ '^É.$' FROM words;
SELECT lower(c_word COLLATE "default"), lower(CASE c_word WHEN word THEN word END), lower((SELECT c_word FROM words)) FROM word_view;
SELECT c_word ILIKE 'é%' COLLATE "default", lower(c_word || 'É' COLLATE "default"), c_word ~* 'é' COLLATE "default", c_word ~ '\.' FROM words;
SELECT lower(array_agg(c_word)::text) FROM words;
SELECT lower(c_word), lower(word) FROM word_copy;
SELECT lower(x) FROM (SELECT word AS x FROM words UNION ALL SELECT word COLLATE "C" FROM words) w;
SELECT c_word ~ '^\w' FROM words;
SELECT word ~* 'é' COLLATE "C" FROM words;
SELECT 'a' ~ '\w' COLLATE "C";
CREATE UNIQUE INDEX ON words (lower(word));
DROP VIEW word_view;
ALTER TABLE words ALTER word TYPE text COLLATE "C", ALTER c_word TYPE text;
SELECT lower(c_word), lower(word) FROM words WHERE lower(word) = 'Éa';

-- Escapes that only COPY has, or that lack digits, and a cast that is written as a call.
SELECT E'a\vb', E'\u0041';
SELECT E'\u41';
SET TIME ZONE 'America/New_York';
SELECT "time"(timestamptz '2024-01-02 02:00Z'), pg_catalog.time(timestamp '2024-01-02 02:00:00.5');

-- The catalog shows a constant default in PostgreSQL's form, which ORMs parse.
CREATE TABLE t (id int PRIMARY KEY, a boolean DEFAULT TRUE, b int DEFAULT (0), c text DEFAULT E'a\\b', d text DEFAULT NULL, e boolean DEFAULT ((False)), f text DEFAULT $$it's$$);
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass;
SELECT conkey[1], conkey[2], conkey[0] FROM pg_constraint WHERE conrelid = 't'::regclass;

-- A subscript after a space is no alias.
CREATE TABLE t (j jsonb, n int);
INSERT INTO t VALUES ('[5, 6]', 1);
-- may be refused
SELECT j [n] FROM t;
-- may be refused
SELECT '6' = j [n] FROM t;
-- may be refused
SELECT (ARRAY[7, 8]) [ n + 1 ] FROM t;
-- may be refused
UPDATE t SET n = 0 RETURNING t.j [n];

-- A subquery can start with a term in parentheses, and an interval literal can have a precision.
SELECT ((SELECT 2) UNION (SELECT 1) ORDER BY 1 LIMIT 1), ((SELECT 1) + (SELECT 2)), (((SELECT 3)) EXCEPT SELECT 4);
SELECT 2 = ANY ((SELECT 1) UNION (SELECT 2)), 2 <> ALL ((SELECT 1) UNION (SELECT 2));
-- refused
SELECT interval(0) '1.6 seconds';

-- A cast to citext is the cast to text, jsonb_insert is not SQLite's function, and a foreign key can repeat a column.
CREATE EXTENSION IF NOT EXISTS citext;
SELECT false::citext::text, '10.1.2.3'::inet::citext::text, '10.0.0.0/8'::cidr::citext::text;
-- refused
SELECT jsonb_insert('[1]'::jsonb, NULL, '2');
CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b));
CREATE TABLE twins (id int, a int, FOREIGN KEY (a, a) REFERENCES pairs);
SELECT conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'twins'::regclass;
DROP EXTENSION citext;
