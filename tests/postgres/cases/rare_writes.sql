-- A volatile condition sees the writes for the earlier rows, and guards the other outputs.
CREATE TABLE t (n bigint, s int);
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
CREATE FUNCTION add_row(s int) RETURNS bool LANGUAGE sql AS 'INSERT INTO t VALUES (-1, s) RETURNING s > 0';
INSERT INTO t SELECT count_rows(), s FROM generate_series(1, 5) s WHERE count_rows() + 0 * s < 2 AND s > 1;
SELECT count_rows(), 6 / s, 'x', -s FROM generate_series(0, 3) s WHERE add_row(s) AND s <> 2;
SELECT * FROM (SELECT count_rows() AS n, s FROM generate_series(0, 3) s WHERE add_row(s)) q LIMIT 1;
SELECT count_rows() FROM generate_series(0, 2) s WHERE EXISTS (SELECT WHERE add_row(s));
CREATE TABLE pairs AS SELECT generate_series(1, 3) AS n;
TRUNCATE t;
INSERT INTO t SELECT count_rows() FROM pairs a, pairs b WHERE a.n <= b.n AND count_rows() < 2;

-- A view's trigger fires for each row of the join.
CREATE TABLE t (id int, name text);
CREATE TABLE u (id int);
CREATE TABLE log (id int, name text);
INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL), (3, NULL);
INSERT INTO u VALUES (1), (1), (3);
CREATE VIEW v AS TABLE t;
CREATE FUNCTION delete_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (OLD.*); DELETE FROM t WHERE id = OLD.id; RETURN OLD; END $$;
CREATE TRIGGER delete_row INSTEAD OF DELETE ON v FOR EACH ROW EXECUTE FUNCTION delete_row();
DELETE FROM v USING u WHERE u.id = v.id + 9;
DELETE FROM v USING u WHERE u.id = v.id RETURNING v.id, name;
CREATE FUNCTION insert_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (NEW.*); RETURN NULL; END $$;
CREATE TRIGGER insert_row INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION insert_row();
-- data: "7\tx\n8\ty\n"
COPY v FROM STDIN;

-- A conflict target can have the primary key among other columns.
CREATE TABLE t (id int PRIMARY KEY, tenant int, n int, UNIQUE (tenant, id));
INSERT INTO t VALUES (1, 1, 0), (2, 1, 0) ON CONFLICT (id, tenant) DO NOTHING;
INSERT INTO t VALUES (1, 1, 5), (3, 1, 5) ON CONFLICT (tenant, id) DO UPDATE SET n = excluded.n;
INSERT INTO t VALUES (2, 1, 7) ON CONFLICT (id, tenant) DO NOTHING;
INSERT INTO t VALUES (2, 1, 8) ON CONFLICT ON CONSTRAINT t_tenant_id_key DO UPDATE SET n = excluded.n;
INSERT INTO t VALUES (2, 2, 9) ON CONFLICT (id, tenant) DO NOTHING;

-- A row is no NULL, and -0 keeps its sign beside an equality.
SELECT ROW(NULL) IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM ROW(NULL::int, NULL), (1, 2) IS DISTINCT FROM NULL, ROW(1) = NULL, (1, 2) <> NULL;
CREATE TABLE t (f float8);
INSERT INTO t VALUES ('-0'), (0);
SELECT f::text FROM t WHERE f = 0 AND f::text = '-0';
CREATE DOMAIN amount AS int CHECK (VALUE > 0);
SELECT constraint_name::text FROM information_schema.check_constraints WHERE constraint_name = 'amount_check';

-- A view that reads only the whole row survives a dropped column.
CREATE TABLE t (id int, note text, size int, name text);
INSERT INTO t VALUES (1, 'x', 2, 'y');
CREATE VIEW documents AS SELECT id, to_jsonb(t) AS body, t::text AS line, (SELECT json_agg(u)::text FROM t u) AS list FROM t;
CREATE VIEW names AS SELECT name, to_jsonb(t) AS body FROM t;
ALTER TABLE t DROP note;
TABLE documents;
ALTER TABLE t DROP name;
ALTER TABLE t DROP name CASCADE;
TABLE names;
ALTER TABLE t ADD note int DEFAULT 3;
TABLE documents;

-- A window function evaluates its arguments only for the rows that it returns.
CREATE SEQUENCE s;
CREATE TABLE log (n int);
CREATE TABLE t AS SELECT g, g % 2 AS k, 'v' || g AS name FROM generate_series(1, 5) g;
CREATE FUNCTION log_value(n int, name text DEFAULT 'x') RETURNS text LANGUAGE sql AS 'INSERT INTO log VALUES (n) RETURNING name || n';
SELECT lag(nextval('s')) OVER (ORDER BY g) FROM t;
SELECT lead(nextval('s') * 10 + g, 2) OVER (ORDER BY g) FROM t;
SELECT g, lag(log_value(g, name), 1, log_value(-g)) OVER (PARTITION BY k ORDER BY g) FROM t;
SELECT g, lead(name, g, log_value(g * 10)) OVER (ORDER BY g) FROM t;
SELECT g, first_value(log_value(g * 100)) OVER w, nth_value(log_value(g * 1000), 3) OVER w FROM t WINDOW w AS (ORDER BY g);
SELECT k + 1, lag(log_value(k + 1) || log_value(count(*)::int)) OVER (ORDER BY k + 1) FROM t GROUP BY k + 1;
SELECT g, lag(nextval('s')) OVER (ORDER BY g DESC) FROM t ORDER BY g LIMIT 2;
SELECT g, lag(log_value(g + 50)) OVER (ORDER BY g DESC), nextval('s') FROM t ORDER BY g LIMIT 2;
SELECT g, lead(nextval('s')) OVER (ORDER BY g DESC) FROM t ORDER BY k, g;
SELECT nextval('s');

-- The functions of a window share a key that has a subquery.
CREATE SEQUENCE s;
SELECT rank() OVER w, sum(n) OVER w FROM generate_series(1, 3) n WINDOW w AS (ORDER BY (SELECT n + nextval('s')));
SELECT n, count(*) OVER w, sum(n) OVER w, sum(n) OVER v FROM generate_series(1, 4) n WINDOW w AS (PARTITION BY (SELECT n % 2 + 0 * nextval('s'))), v AS (PARTITION BY (SELECT n % 3));
SELECT nextval('s');

-- An array keeps the domain of its elements.
CREATE DOMAIN amount AS int;
CREATE TABLE t (n amount);
INSERT INTO t VALUES (1);
SELECT pg_typeof(ARRAY[1::amount])::text, pg_typeof(ARRAY[ARRAY[n]])::text, pg_typeof(ARRAY(SELECT n FROM t))::text, pg_typeof(n + 1)::text FROM t;
SELECT pg_typeof(list)::text, list::text, to_json(s)::text FROM (SELECT array_agg(n) AS list FROM t) s;
SELECT pg_typeof(ARRAY[n, 1])::text FROM t;
SELECT pg_typeof((ARRAY[n])[1])::text FROM t;
-- refused
SELECT pg_typeof(ARRAY[n] || 1)::text FROM t;
CREATE VIEW v AS SELECT array_agg(n) AS list FROM t;
SELECT list::text, list[1] + 1 FROM v;

-- The order of DateStyle is kept.
SET DateStyle = 'ISO, dmy';
SHOW DateStyle;
SET DateStyle = ISO;
SELECT current_setting('datestyle'), '2024-01-02'::date;
SET DateStyle = YMD;
SHOW DateStyle;
SET DateStyle = 'ISO, MDY';

-- A volatile condition guards the computed columns of its source, and its own subqueries.
CREATE TABLE inputs (entry text);
INSERT INTO inputs VALUES ('4'), ('none'), ('9');
CREATE VIEW amounts AS SELECT entry, entry::int AS amount FROM inputs;
CREATE FUNCTION has_digits(entry text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN entry < 'a'; END $$;
CREATE FUNCTION negate(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -n; END';
SELECT negate(amount) FROM amounts WHERE has_digits(entry);
SELECT negate(amount) FROM (SELECT entry, entry::int AS amount FROM inputs) s WHERE has_digits(entry);
SELECT negate(amount) FROM (SELECT * FROM amounts) s WHERE has_digits(entry);
WITH s AS (SELECT entry, entry::int AS amount FROM inputs) SELECT negate(amount) FROM s WHERE has_digits(entry);
SELECT negate(1), (entry::int, 1) < (5, 1) FROM inputs WHERE has_digits(entry);
SELECT negate(1), entry FROM inputs WHERE NOT has_digits(entry) OR EXISTS (SELECT FROM generate_series(1, 5) n WHERE n = entry::int);

CREATE SCHEMA other;
CREATE TABLE sources AS SELECT 1 AS id;
CREATE TABLE other.copies (id int UNIQUE, note text DEFAULT 'none');
CREATE TABLE copies (id int);
INSERT INTO copies TABLE sources;
INSERT INTO copies (TABLE sources) RETURNING *;
INSERT INTO copies AS target ((TABLE sources) UNION ALL TABLE sources) RETURNING target.*;
INSERT INTO other.copies TABLE public.sources RETURNING *;
INSERT INTO other.copies AS target TABLE sources ON CONFLICT (id) DO UPDATE SET note = target.note || '!' RETURNING *;
WITH added AS (INSERT INTO copies TABLE sources RETURNING *) TABLE added;
CREATE PROCEDURE copy_rows() LANGUAGE plpgsql AS 'BEGIN INSERT INTO copies TABLE sources; END';
CALL copy_rows();
-- refused
SELECT * INTO TEMP TABLE saved FROM sources;
INSERT INTO copies TABLE other.copies;
