-- LIKE respects case and has a default escape character.
CREATE TABLE t (path text PRIMARY KEY);
INSERT INTO t VALUES ('acme/x'), ('ACME/x'), ('a_b'), ('axb');
DELETE FROM t WHERE path LIKE 'acme/%';
-- parameters: ["%a\\_b%"]
SELECT * FROM t WHERE path LIKE $1;
-- parameters: ["a"]
SELECT * FROM t WHERE path ILIKE $1 || '%';
SELECT 'ab' LIKE 'a\';
SELECT 'a' LIKE 'a' ESCAPE 'ab';

SELECT upper('émile'), lower('ÉMILE'), upper('straße ǆ ᾀ ﬁ'), lower('İ ΟΔΟΣ ǅ'), 'É' ILIKE 'é';
SELECT substr('abc', -1), substr('abc', -1, 3), substr('abc', 2, 2147483647), replace('a', '', NULL);
SELECT substr('abc', 1, -1);
SELECT split_part('aaa', 'aa', -1), left('abc', -1), right('abc', -1), concat(true, NULL, 1.50), 'a' || true;
SELECT format('%s %L %L', NULL, NULL, 'a\b'), quote_literal(1.5), 'abcd'::varchar(2), 'a'::char(3) || 'b';
SELECT format('%d', 1);
SELECT format('%s %s', 1);
SELECT 'a b' ~ 'a\yb', 'a b' ~ '\mb\M', 'é' ~ '^\w$', 'É' ~* 'é', 'a{' ~ 'a{', 'A' ~ '(?i)a', 'A' ~ '\x41', '-' ~ '[a-]';
SELECT 'a' ~ '(';
SELECT 'a' ~ '*';
SELECT 'a' ~ '[b-a]';
-- refused
SELECT 'a b' ~ 'a\b';
-- refused
SELECT 'aa' ~ '(a)\1';
SELECT substring('abc' FROM 'b');
-- parameters: ["a\u0000b"]
SELECT $1::text;

SELECT 'a' ~ '', 'a' ~ '()', 'a' ~ 'a|', 'a' ~ 'a{0}', ']' ~ '[]]', E'a\n' ~ 'a$', 'a' ~ '^^a$$', '}' ~ '}';
SELECT 'a' ~ 'a)';
SELECT 'ǅ' ~ '[[:upper:]]', '٣' ~ '\w', '٣' ~ '\d', '²' ~ '\w', '€' ~ '[[:punct:]]', 'ß' ~* 'SS', 'ı' ~* 'I', 'K' ~* 'k';
SELECT unistr('\0041\\'), trim('  a '), trim('x' FROM 'xax'), trim('xax', 'x'), btrim('a', ''), ltrim('', 'a'), position('' IN ''), concat(NULL), concat_ws(',', NULL);
SELECT position('\x00'::bytea IN b), position('\xad'::bytea IN b) FROM (VALUES ('\xdead00'::bytea), ('\xc3a9ad00'), ('')) v (b);
SELECT format(NULL), format('%%'), format('%s', 1.50), format('%L', true), format('%s', 'a'::char(3));
SELECT format('%5s|%-5s|%05L|%1s|%-s', 'é', NULL, 'b', 'long', 1);
SELECT format('%5%');

-- A name becomes a padded string only by assignment.
SELECT greatest('b'::char(3), 'a'::name), coalesce('b'::varchar, 'a'::name);

SELECT string_agg(DISTINCT x, NULL) FROM unnest(ARRAY['a', 'b', 'a']) x;
