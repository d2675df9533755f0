-- Under COLLATE "C", only ASCII has a case or a class.
CREATE TABLE words (id int, word text COLLATE "C");
INSERT INTO words VALUES (1, 'öl und 2'), (2, 'oil and 2');
SELECT regexp_replace(word, '\w', '.', 'g'), regexp_match(word, '[[:alpha:]]+'), regexp_like(word, '^\w'), substring(word FROM '\w+'), initcap(word) FROM words WHERE id = 2;
SELECT regexp_replace(word, ' ', '-', 'g'), regexp_split_to_array(word, ' '), word SIMILAR TO '%l %', substring(word FROM 2) FROM words;
SELECT word ILIKE ANY (ARRAY['Ö%', 'O%']), word NOT ILIKE ALL (ARRAY['Ö%']) FROM words;
SELECT upper(part) FROM words, unnest(string_to_array(word, ' ')) part;
SELECT upper(regexp_split_to_table(word, ' ')) FROM words;
SELECT initcap(word COLLATE "default") FROM words;
CREATE VIEW capitals AS SELECT (SELECT upper(part) FROM unnest(ARRAY[word]) part) AS capital FROM words;
TABLE capitals;
SELECT regexp_replace(word, '\W', '-', 'g') FROM words;
SELECT regexp_replace(word, 'Ö', '-', 'i') FROM words;
SELECT regexp_match(word, '\w+') FROM words;
SELECT regexp_matches(word, '\w+', 'g') FROM words;
SELECT part FROM words, regexp_split_to_table(word, '\W') part;
SELECT regexp_like(word, '^\w') FROM words;
SELECT substring(word FROM '\w+') FROM words;
SELECT word SIMILAR TO '[[:alpha:]]%' FROM words;
SELECT word ~* ANY (ARRAY['Ö']) FROM words;
SELECT initcap(word) FROM words;
INSERT INTO words VALUES (3, 'aÉb É'), (4, 'a' || chr(8195) || 'b' || chr(128) || '€ 1'), (5, NULL);
SELECT id, word ~ ANY (ARRAY['1', '2']), regexp_replace(word, '\n', ''), regexp_match(word, '(?:1)'), initcap(word) FROM words;
SELECT id, pattern, regexp_replace(word, pattern, '-', 'g'), regexp_replace(word, pattern, '-', 'gi'), word ~ pattern, word !~* pattern FROM words, unnest(ARRAY['\s+', '\S', '\w', '\W', '\d', '\D', '[^\w]', '[\W]', 'é', 'A', '(?i)é', '[à-ü]', '\yb', NULL]) pattern;
SELECT id, class, regexp_replace(word, '[[:' || class || ':]]', '-', 'g') FROM words, unnest('{alpha,lower,upper,digit,alnum,space,blank,cntrl,ascii,print,graph,punct}'::text[]) class;
CREATE VIEW letters AS SELECT id, regexp_replace(word, '\W', '', 'g') AS word, initcap(word) FROM words;
TABLE letters;

-- A view keeps the collation of its own table, although another schema has a table with that name.
CREATE SCHEMA other;
CREATE TABLE other.words (word text);
CREATE TABLE words (word text COLLATE "C");
INSERT INTO other.words VALUES ('öl');
SET search_path = other;
CREATE VIEW titles AS SELECT initcap(w.word) FROM words w;
RESET search_path;
TABLE other.titles;

-- A view stays usable although its source names a volatile function or another collation under the default path.
CREATE SCHEMA tenant;
CREATE TABLE users (email text);
CREATE FUNCTION convert_text(text) RETURNS text VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
SET search_path = tenant, public;
CREATE TABLE tenant.users (email text COLLATE "C");
CREATE FUNCTION tenant.convert_text(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN upper($1); END';
INSERT INTO users VALUES ('Bob');
CREATE VIEW emails AS SELECT string_agg(DISTINCT convert_text(email::text), ',') FROM users WHERE email ILIKE 'b%';
RESET search_path;
TABLE tenant.emails;

CREATE TABLE "Éa" (plain text, ascii text COLLATE "C");
INSERT INTO "Éa" VALUES ('é', 'é');
CREATE DOMAIN uncased AS text CHECK (upper(VALUE) = VALUE);
CREATE DOMAIN lower_case AS text CHECK (upper(VALUE) <> VALUE);
SELECT ascii::uncased FROM "Éa";
SELECT upper(ascii::lower_case), upper(plain::lower_case) FROM "Éa";
SELECT lower(relname), lower(relname::text), lower(relname COLLATE "default"), relname ILIKE 'éa', relname ~ '^\w' FROM pg_class WHERE relname = 'Éa';
SELECT lower(table_name) FROM information_schema.tables WHERE table_name = 'Éa';
SELECT lower(label) FROM (SELECT relname || '' AS label FROM pg_class WHERE relname = 'Éa') AS labels;

-- A routine's parameters and variables have the collation of its arguments.
CREATE TABLE words (word text COLLATE "C", plain text);
INSERT INTO words VALUES ('é', 'é');
CREATE FUNCTION convert_case(word text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(word)';
CREATE FUNCTION list_cases(word text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE letter text := 'ö'; r record; BEGIN
    SELECT plain INTO r FROM words;
    RETURN NEXT convert_case(word); RETURN NEXT upper(letter); RETURN NEXT upper(r.plain); RETURN NEXT upper('ü'); RETURN NEXT word ~ '\w'; END $$;
SELECT convert_case('é' COLLATE "C"), convert_case('é'), convert_case(word), convert_case(plain), convert_case('é'::name) FROM words;
SELECT list_cases(word), list_cases(plain) FROM words;
CREATE VIEW converted AS SELECT convert_case(word) FROM words;
TABLE converted;
ALTER TABLE words ADD capital text GENERATED ALWAYS AS (convert_case(word)) STORED;
TABLE words;
ALTER TABLE words DROP capital;

-- The type name has the collation.
CREATE TABLE words (word name CHECK (upper(word) <> 'Ö'));
INSERT INTO words VALUES ('é'), ('ö');
CREATE VIEW converted AS SELECT upper('é'::name) AS result;
SELECT upper(word), result, upper('é'::name), upper(word::text), word ILIKE 'É' FROM words, converted;
