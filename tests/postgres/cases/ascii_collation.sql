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
-- refused
SELECT regexp_replace(word, '\W', '-', 'g') FROM words;
-- refused
SELECT regexp_replace(word, 'Ö', '-', 'i') FROM words;
-- refused
SELECT regexp_match(word, '\w+') FROM words;
-- refused
SELECT regexp_matches(word, '\w+', 'g') FROM words;
-- refused
SELECT part FROM words, regexp_split_to_table(word, '\W') part;
-- refused
SELECT regexp_like(word, '^\w') FROM words;
-- refused
SELECT substring(word FROM '\w+') FROM words;
-- refused
SELECT word SIMILAR TO '[[:alpha:]]%' FROM words;
-- refused
SELECT word ~* ANY (ARRAY['Ö']) FROM words;
-- refused
SELECT initcap(word) FROM words;

-- A view keeps the collation of its own table, although another schema has a table with that name.
CREATE SCHEMA other;
CREATE TABLE other.words (word text);
CREATE TABLE words (word text COLLATE "C");
INSERT INTO other.words VALUES ('öl');
SET search_path = other;
CREATE VIEW titles AS SELECT initcap(w.word) FROM words w;
RESET search_path;
TABLE other.titles;
