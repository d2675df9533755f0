CREATE TYPE e AS ENUM ('a', 'b'); ALTER TYPE e ADD VALUE 'c' BEFORE 'b'; CREATE TYPE r AS (n int, e e, a text[]);
SELECT ('(1,a,"{x,NULL}")'::r).*, '{a,c}'::e[], '{"(2,b,)"}'::r[];

CREATE DOMAIN d AS numeric(5, 2) DEFAULT 1 NOT NULL CHECK (VALUE > 0); CREATE TABLE t (d d, i inet, m macaddr);
INSERT INTO t (i, m) VALUES ('10.0.0.1/8', '08:00:2b:01:02:03') RETURNING host(i), t;

CREATE SEQUENCE s AS smallint INCREMENT -2 MINVALUE -9 MAXVALUE 9 START 1 CYCLE; ALTER SEQUENCE s RESTART WITH 3;
SELECT nextval('s'), setval('s', 5, false), currval('s') FROM generate_series(1, 3);

CREATE FUNCTION f(n int, VARIADIC a int[] DEFAULT '{1}') RETURNS TABLE (x int) LANGUAGE plpgsql AS $$
BEGIN FOREACH x IN ARRAY a LOOP RETURN NEXT; END LOOP; RETURN QUERY EXECUTE 'SELECT 1 / $1' USING n;
EXCEPTION WHEN division_by_zero THEN RAISE NOTICE '%', SQLERRM; END $$; SELECT * FROM f(0, 2, 3) WITH ORDINALITY;

CREATE TABLE t (id serial PRIMARY KEY, n int);
CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := TG_ARGV[0]; RETURN NEW; END $$;
CREATE TRIGGER g BEFORE INSERT OR UPDATE OF n ON t FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION g(7);
WITH w AS (INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 2 RETURNING *) SELECT * FROM w;

CREATE TABLE t (a int[] CHECK (a[1] BETWEEN 1 AND 2), s text DEFAULT 'a' || 'b'); CREATE INDEX i ON t (lower(s) DESC) WHERE s LIKE 'a%';
COMMENT ON INDEX i IS 'c'; SELECT pg_get_indexdef('i'::regclass), pg_get_constraintdef(oid), 'int4[]'::regtype FROM pg_constraint;

SELECT DISTINCT ON (k) k, regexp_matches(v, '(a|b)+', 'g'), to_char(to_date('2024-05', 'YYYY-MM'), 'FMMon DD'), format('%I %L', k, v)
FROM jsonb_each_text('{"k": "ab"}') j (k, v), LATERAL (SELECT (ARRAY[[1, 2], [3, 4]])[1:1][2:]) l;

BEGIN; CREATE TABLE t (n int UNIQUE); SAVEPOINT a;
DO $$ DECLARE c CURSOR FOR SELECT 1 AS n; r t%ROWTYPE; BEGIN OPEN c; FETCH c INTO r; INSERT INTO t SELECT r.*; END $$;
NOTIFY n, 'p'; ROLLBACK TO a; COMMIT;

DO $$ BEGIN EXECUTE 'CREATE TYPE e AS ENUM (''a' || char(0) || ''')'; EXCEPTION WHEN character_not_in_repertoire THEN NULL; END $$;
