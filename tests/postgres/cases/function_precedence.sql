-- A stored function and a built-in one of the same name.
CREATE FUNCTION public.lower(text) RETURNS text LANGUAGE sql AS $$ SELECT 'stored' $$;
SELECT lower('A'), lower('A'::text), public.lower('A'), pg_catalog.lower('A');
SET search_path = public, pg_catalog;
SELECT lower('A'), lower('A'::text), lower('A'::varchar), pg_catalog.lower('A');
CREATE VIEW lowered AS SELECT lower('A');
SET search_path = pg_catalog, public;
SELECT lower('A'), lower('A'::text), (SELECT * FROM lowered);
RESET search_path;
-- An exact type precedes a polymorphic one, and a preferred type another of its category.
CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT -1';
SELECT cardinality(ARRAY[1, 2]), cardinality(ARRAY['a', 'b']);
CREATE FUNCTION concat(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'stored' $$;
SELECT concat('a'::text, 'b'::text), concat(1, 2), concat('a', 'b', 'c');
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2) + 100';
SELECT round(1, 2), round(1.555, 2), round(1.555::float8, 2), round(1.5);
-- An extension's function is not in pg_catalog.
CREATE FUNCTION uuid_generate_v4() RETURNS uuid LANGUAGE sql AS $$ SELECT '00000000-0000-4000-8000-000000000001'::uuid $$;
SELECT uuid_generate_v4();
