-- A parameter or a result keeps the modifier of its domain, and loses its own.
CREATE DOMAIN amount AS numeric(10, 2);
CREATE DOMAIN currency AS varchar(3);
CREATE DOMAIN moment AS timestamp(0);
CREATE TABLE prices (price amount, plain numeric(10, 2));
CREATE FUNCTION split_total(total numeric) RETURNS amount LANGUAGE plpgsql AS $$ BEGIN RETURN total / 3; END $$;
CREATE FUNCTION list_shares(total numeric) RETURNS TABLE (share amount, rest public.amount) LANGUAGE sql AS 'SELECT (total / 3), total / 7';
CREATE FUNCTION list_values(total numeric) RETURNS SETOF amount LANGUAGE sql AS 'SELECT total / 3';
CREATE FUNCTION assign_share(total numeric, OUT share amount) LANGUAGE plpgsql AS $$ BEGIN share := total / 3; share := share * 3; END $$;
CREATE FUNCTION multiply(price amount, other prices.price%TYPE DEFAULT 0.005) RETURNS numeric LANGUAGE sql AS 'SELECT (price + other) * 1000';
CREATE FUNCTION keep_scale(a numeric(10, 2), b prices.plain%TYPE) RETURNS numeric(10, 2) LANGUAGE sql AS 'SELECT a + b';
CREATE FUNCTION get_date(created_at moment) RETURNS date LANGUAGE sql AS 'SELECT created_at::date';
CREATE FUNCTION format_currency(code currency) RETURNS text LANGUAGE sql AS 'SELECT upper(code)';
SELECT split_total(100)::text, assign_share(100)::text, multiply(1.005), multiply(1, 2.005), keep_scale(1.005, 0.0001);
SELECT share::text, rest::text FROM list_shares(100);
SELECT value::text FROM list_values(100) value;
SELECT get_date('2024-12-31 23:59:59.7'), format_currency('usd');
SELECT format_currency('dollar');
SELECT format_currency(code) FROM (VALUES ('dollar'::text)) codes (code);
CREATE OR REPLACE FUNCTION split_total(total numeric) RETURNS amount LANGUAGE sql AS 'SELECT total / 6';
SELECT split_total(100)::text;
DROP FUNCTION multiply(amount, amount), format_currency(currency);

-- One statement drops the functions of a domain's check and of its column's default.
CREATE FUNCTION is_positive(int) RETURNS bool IMMUTABLE RETURN $1 > 0;
CREATE FUNCTION get_seven() RETURNS int RETURN 7;
CREATE DOMAIN quantity AS int DEFAULT 2 CHECK (is_positive(VALUE)) CHECK (VALUE < 9);
CREATE TABLE stock (n quantity DEFAULT get_seven());
DROP FUNCTION is_positive, get_seven CASCADE;
INSERT INTO stock VALUES (-1), (DEFAULT) RETURNING n::int;
INSERT INTO stock VALUES (9);
