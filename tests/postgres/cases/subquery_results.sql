-- A query without a join reads a sorted subquery in its order.
CREATE TABLE authors (id int PRIMARY KEY);
CREATE TABLE books (id int PRIMARY KEY, author int, title text, year int, topics text[]);
INSERT INTO authors VALUES (1), (2);
INSERT INTO books VALUES (1, 1, 'k', 2003, '{r,q}'), (2, 1, 'z', 2001, '{t,s}'), (3, 1, 'm', 2002, '{u}'), (4, 2, 'a', 1999, '{p}'), (5, 2, 'b', 1998, '{v}');
CREATE VIEW by_year AS SELECT * FROM books ORDER BY year;
SELECT id, (SELECT array_agg(title) FROM by_year WHERE author = a.id) FROM authors a;
SELECT id, titles FROM authors a, LATERAL (SELECT string_agg(title, '') AS titles FROM by_year WHERE author = a.id) s;
WITH sorted AS MATERIALIZED (TABLE by_year) SELECT id, (SELECT title FROM sorted WHERE author = a.id LIMIT 1) FROM authors a;
SELECT id, ARRAY(SELECT title FROM (SELECT * FROM books ORDER BY year LIMIT 9) s WHERE author = a.id) FROM authors a;
SELECT ARRAY(SELECT unnest(topics) FROM by_year);
SELECT ARRAY(SELECT title || generate_series(1, 2) FROM by_year);
SELECT unnest(topics) FROM by_year LIMIT 3;
WITH sorted AS MATERIALIZED (TABLE by_year) SELECT ARRAY(SELECT title || generate_series(1, 2) FROM sorted);
CREATE VIEW topics AS SELECT unnest(topics) AS topic FROM by_year;
SELECT string_agg(topic, '') FROM topics;

-- Subqueries that differ only in the quotes of a literal are not the same key of a group.
CREATE TABLE words (kind int, word text);
INSERT INTO words VALUES (1, 'a''b'), (1, 'a''b'), (1, 'a''''b');
SELECT (SELECT count(*) FROM words WHERE word = 'a''b'), (SELECT count(*) FROM words WHERE word = 'a''''b') FROM words GROUP BY kind;
SELECT DISTINCT (SELECT ''''), (SELECT '''''') FROM words;
SELECT (SELECT w.word || '''') FROM words w GROUP BY (SELECT w.word   ||   '''');
