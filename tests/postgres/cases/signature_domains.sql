-- A routine checks the domains of its parameters, results and variables.
CREATE FUNCTION is_small(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 < 100';
CREATE DOMAIN amount AS int CHECK (VALUE > 0) CHECK (is_small(VALUE));
CREATE DOMAIN code AS varchar(3) NOT NULL;
CREATE FUNCTION subtract(a amount, b int) RETURNS amount LANGUAGE sql AS 'SELECT a - b';
SELECT subtract(3, 1), subtract(NULL, 1);
SELECT subtract(3, 3);
SELECT subtract(0, -5);
SELECT subtract(100, 5);
CREATE FUNCTION get_length(code) RETURNS int STRICT LANGUAGE sql AS 'SELECT length($1)';
SELECT get_length('abc');
SELECT get_length(NULL);
CREATE FUNCTION find_code(n int) RETURNS code LANGUAGE plpgsql AS $$ BEGIN RETURN nullif(n, 0); END $$;
SELECT find_code(1);
SELECT find_code(0);
CREATE FUNCTION decrement(INOUT a amount, OUT c code) LANGUAGE plpgsql AS $$ BEGIN a := a - 1; END $$;
SELECT * FROM decrement(2);
SELECT * FROM decrement(1);
CREATE FUNCTION list_amounts(n int) RETURNS TABLE (a amount, b int) LANGUAGE sql AS 'SELECT n - g, g FROM generate_series(1, 2) g';
SELECT * FROM list_amounts(3);
SELECT * FROM list_amounts(2);
CREATE FUNCTION repeat_amount(n int) RETURNS SETOF amount LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT n; END $$;
SELECT repeat_amount(1);
SELECT repeat_amount(0);
DO $$ DECLARE a amount := 1; BEGIN a := a + 1; END $$;
DO $$ DECLARE a amount := 1; BEGIN a := a - 1; END $$;
DO $$ DECLARE c code; BEGIN END $$;
SELECT oid::regprocedure::text, pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname IN ('subtract', 'decrement', 'list_amounts') ORDER BY proname;
SELECT 'subtract(amount, int)'::regprocedure::text;
DROP FUNCTION subtract(int, int);
ALTER DOMAIN amount RENAME TO quantity;
DROP FUNCTION subtract(quantity, int);

-- CASCADE takes a function's checks from a domain, and gives a column its domain's default again.
CREATE SCHEMA rules;
CREATE FUNCTION rules.is_even(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 2 = 0';
CREATE FUNCTION rules.is_small(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 < 100';
CREATE FUNCTION rules.get_size() RETURNS int LANGUAGE sql AS 'SELECT 8';
CREATE DOMAIN rules.own AS int DEFAULT rules.get_size() CHECK (rules.is_even(VALUE));
CREATE DOMAIN size AS int DEFAULT 3 CHECK (rules.is_even(VALUE)) CHECK (rules.is_small(VALUE)) CHECK (VALUE > 0);
CREATE TABLE t (id int CHECK (rules.is_small(id)), own rules.own, a size DEFAULT rules.get_size(), b size DEFAULT 2);
CREATE VIEW v AS SELECT a, b FROM t;
INSERT INTO t (id) VALUES (1);
DROP FUNCTION rules.is_small;
DROP SCHEMA rules CASCADE;
INSERT INTO t (id, b) VALUES (500, 501);
INSERT INTO t (b) VALUES (0);
SELECT a::int, b::int, 501::size::int FROM v ORDER BY 1;
CREATE FUNCTION get_rank() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE DOMAIN rank AS int DEFAULT get_rank();
ALTER TABLE t ADD rank rank;
DROP FUNCTION get_rank;
DROP FUNCTION get_rank CASCADE;
SELECT rank FROM t;

-- The catalog shows what PUBLIC has lost, so that a dump keeps it.
CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
REVOKE ALL ON FUNCTION get_one() FROM PUBLIC;
SELECT get_one(), has_function_privilege(oid, 'execute'), has_function_privilege('public', oid, 'execute'), proacl::text LIKE '{%=X/%}' FROM pg_proc WHERE proname = 'get_one';
GRANT EXECUTE ON FUNCTION get_one() TO PUBLIC;
SELECT has_function_privilege('public', 'get_one()', 'execute');
REVOKE ALL ON FUNCTION missing() FROM PUBLIC;
REVOKE ALL ON ALL FUNCTIONS IN SCHEMA missing FROM PUBLIC;
CREATE TABLE function (id int);
REVOKE ALL ON function FROM PUBLIC;

CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE users (address email, size positive);
INSERT INTO users VALUES ('Bob@Example.com', 1);
CREATE VIEW earlier AS SELECT lower(address) FROM users;
CREATE FUNCTION lower(email) RETURNS text LANGUAGE sql AS $$ SELECT 'own' $$;
CREATE VIEW later AS SELECT lower(address) FROM users;
SELECT lower(address), lower(address::text), lower('A@B'), pg_catalog.lower(address), (SELECT * FROM earlier), (SELECT * FROM later) FROM users;
CREATE FUNCTION describe(positive) RETURNS text LANGUAGE sql AS $$ SELECT 'positive' $$;
SELECT describe(2), describe('2'), describe(2::int2), describe(size) FROM users;
CREATE FUNCTION describe(float8) RETURNS text LANGUAGE sql AS $$ SELECT 'float8' $$;
SELECT describe(2), describe('2'), describe(size), describe(size + 1), describe(2::positive) FROM users;
CREATE FUNCTION describe(positive, text) RETURNS text LANGUAGE sql AS $$ SELECT 'positive' $$;
CREATE FUNCTION describe(float8, text) RETURNS text LANGUAGE sql AS $$ SELECT 'float8' $$;
SELECT describe(size, 'a'::text), describe(size, 'a'), describe(size, address) FROM users;
CREATE FUNCTION pass_on(size positive) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN describe(size) || describe($1); END';
SELECT pass_on(1);

-- A parameter of dynamic SQL chooses an overload by its domain. A value that may have lost its domain needs a cast.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION get_kind(positive) RETURNS text LANGUAGE sql RETURN 'domain';
CREATE FUNCTION get_kind(float8) RETURNS text LANGUAGE sql RETURN 'float';
CREATE FUNCTION get_pair(OUT a positive, OUT b int) LANGUAGE sql AS 'SELECT 1::positive, 2';
CREATE FUNCTION list_kinds() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE n positive := 1; BEGIN
    RETURN QUERY EXECUTE 'VALUES (get_kind($1)), (get_kind($2)), (get_kind($3))' USING n, n + 1, 2::positive; END $$;
CREATE FUNCTION get_field_kind(is_cast boolean) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record := get_pair(); BEGIN
    IF is_cast THEN RETURN get_kind(r.a::positive); END IF; RETURN get_kind(r.a); END $$;
SELECT list_kinds();
SELECT get_field_kind(true);
SELECT get_kind((coalesce(array_agg(1::positive), '{}'))[1]), get_kind((array_remove(ARRAY[1::positive], NULL))[1]);
-- refused
SELECT get_field_kind(false);
-- refused
SELECT get_kind((array_append(ARRAY[1::positive], '2'))[1]);
