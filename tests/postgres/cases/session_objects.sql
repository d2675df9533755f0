-- DISCARD TEMP belongs to its transaction, also as the first statement.
CREATE TABLE t AS SELECT 'permanent' AS a;
CREATE TEMP TABLE t AS SELECT 'temp' AS a;
BEGIN;
DISCARD TEMP;
SELECT a AS in_block FROM t;
ROLLBACK;
SELECT a FROM t;
DISCARD TEMP;
SELECT a FROM t;

-- DISCARD TEMP drops the session's first temp table in the transaction that created it.
CREATE TABLE t AS SELECT 'permanent' AS a;
BEGIN;
CREATE TEMP TABLE t AS SELECT 'temp' AS a;
DISCARD TEMP;
SELECT a AS in_block FROM t;
COMMIT;
SELECT a FROM t;
BEGIN READ ONLY;
SELECT a FROM t;
DISCARD TEMP;
COMMIT;

-- An argument of EXECUTE sees no column of the statement.
CREATE TABLE tags (name text, n int);
INSERT INTO tags VALUES ('name', 1), ('size', 2);
PREPARE delete_tag(text, int) AS DELETE FROM tags WHERE name = $1 OR n = $2;
EXECUTE delete_tag("name", 0);
EXECUTE delete_tag(name || '', 0);
EXECUTE delete_tag(lower(name), 0);
EXECUTE delete_tag(NULL, tags.n);
EXECUTE delete_tag((NULL), '1'::int + 1);
SELECT * FROM tags;
DEALLOCATE delete_tag;

-- Only the first 63 bytes of a savepoint's name count.
CREATE TABLE t (n int);
BEGIN;
SAVEPOINT sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssa;
INSERT INTO t VALUES (1);
SAVEPOINT sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssb;
ROLLBACK TO sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssa;
COMMIT;

-- A cursor whose fetch has failed is not merely empty, and one whose fetch was refused keeps its rows.
CREATE TABLE t AS SELECT * FROM generate_series(0, 2) AS n;
BEGIN;
DECLARE failing CURSOR FOR SELECT 1 / n FROM t;
DECLARE intact CURSOR FOR SELECT n FROM t;
SAVEPOINT s;
FETCH ALL FROM failing;
FETCH ALL FROM intact;
ROLLBACK TO s;
FETCH ALL FROM intact;
FETCH ALL FROM failing;
ROLLBACK TO s;
CLOSE failing;
COMMIT;

-- With an empty search_path, only temp and catalog relations need no schema.
CREATE TABLE t AS SELECT 1 AS n;
CREATE VIEW v AS SELECT n FROM t;
CREATE TEMP TABLE scratch (n int);
DELETE FROM t WHERE n = 2;
DELETE FROM t WHERE n = 3;
CREATE TABLE keyed (id serial PRIMARY KEY);
SET search_path = '';
DELETE FROM t WHERE n = 1;
INSERT INTO public.t SELECT * FROM v;
COPY t TO STDOUT;
TRUNCATE scratch, t;
ALTER TABLE t ADD m int;
CREATE INDEX ON t (n);
CREATE TABLE other (n int);
DROP VIEW IF EXISTS v;
CREATE VIEW public.w AS SELECT n FROM t;
CREATE TEMP VIEW w AS SELECT n FROM t;
CREATE TABLE public.other AS SELECT n FROM t;
CREATE TABLE public.other (n int REFERENCES keyed);
CREATE TABLE public.other (n int REFERENCES public.keyed);
CREATE SEQUENCE numbers;
CREATE SEQUENCE public.numbers OWNED BY t.n;
CREATE OR REPLACE VIEW public.v AS SELECT n FROM public.t WHERE n > 0;
ANALYZE t;
SELECT setval('keyed_id_seq', 5);
SELECT setval('public.keyed_id_seq', 5);
ALTER TABLE public.keyed ALTER id SET DEFAULT nextval('keyed_id_seq');
SELECT to_regclass('t') IS NULL;
SELECT current_schema();
CREATE INDEX by_n ON public.t (n);
WITH c AS (SELECT * FROM public.v) INSERT INTO scratch SELECT c.n FROM c, pg_namespace WHERE nspname = 'public' RETURNING n;
DROP TABLE scratch;
RESET search_path;
