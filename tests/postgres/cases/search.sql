-- The parser and the configurations.
SELECT * FROM ts_parse('default', 'The foo-bar2 école, 1.5e3 -12 8.3.0 a@b.org http://www.a.com:80/x?y=1 /usr/a.txt <a href="x">&amp;</a> <script>b</script> 1-2 a_b') WITH ORDINALITY;
SELECT to_tsvector('english', 'The fat-cats were Running to www.a.com/x 12 times'), to_tsvector('simple', 'The Cats'), to_tsvector('english', '');
SELECT to_tsvector('english', '{"b": "Cats", "a": [1, "running dogs"]}'::jsonb), jsonb_to_tsvector('simple', '{"k": [1, true, "s"]}', '["key", "numeric"]');
SET default_text_search_config = 'pg_catalog.simple';
SELECT to_tsvector('The Cats'), plainto_tsquery('The Cats'), get_current_ts_config(), 'a cats' @@ 'cat';
SET default_text_search_config = 'pg_catalog.english';
SELECT to_tsvector('The Cats'), plainto_tsquery('The Cats'), get_current_ts_config()::text, 'a cats' @@ 'cat';
SELECT to_tsvector('missing', 'a');
SELECT cfgname, oid::regconfig::text, cfgnamespace, cfgparser FROM pg_ts_config WHERE cfgname IN ('simple', 'english');

-- Queries.
SELECT to_tsquery('english', 'Cats:*AB & !(the <-> dogs | ''fat rats'')'), to_tsquery('english', 'cat <-> the <2> rat'), to_tsquery('english', 'the');
SELECT phraseto_tsquery('english', 'cats of the foo-bar'), websearch_to_tsquery('english', '"sad cat" or fat -rats');
SELECT 'a & (b | !c) <3> d:*'::tsquery, 'a'::tsquery && 'b | c', 'a'::tsquery || 'b', !! 'a & b'::tsquery, 'a'::tsquery <-> 'b', tsquery_phrase('a', 'b', 4), numnode('a & !b'), querytree('a & !b'), 'a & b'::tsquery @> 'a';
SELECT to_tsquery('english', 'fat cat');
SELECT 'a & '::tsquery;
SELECT 'a:0'::tsvector;
SELECT q, 'a:1A b:2 c:3,5B de:4'::tsvector @@ q FROM unnest('{a <-> b,b <-> a,a <2> c,a <-> !c,!a,d:*,c:B,c:A,(a | c) <-> de,!(a <-> b) | x}'::tsquery[]) q;

-- Vectors, ranks and headlines.
SELECT 'b:2,1A a ''c d'':3'::tsvector, 'a:1'::tsvector || 'a:1B c:2', setweight('a:1 b:2', 'A', '{b}'), strip('a:1'), length('a b'::tsvector), ts_delete('a b'::tsvector, 'a'), ts_filter('a:1A b:2', '{a}'), array_to_tsvector('{b,a}'), tsvector_to_array('b a');
SELECT * FROM unnest('a:1A,2 b'::tsvector);
SELECT q, n, ts_rank(v, q, n), ts_rank_cd(v, q, n), ts_rank('{0.2,0.3,0.4,0.9}', v, q) FROM (SELECT 'a:1A,9 b:2 c:3,5B de:4'::tsvector) t (v), unnest('{a,a & c,a | d:*,b <-> c,x}'::tsquery[]) q, unnest('{0,1,2,4,8,16,32}'::int[]) n;
SELECT ts_headline('english', 'The <i>fat</i> cats ate the rats.', to_tsquery('english', 'cat & rat')), ts_headline('english', 'The <i>fat</i> cats', to_tsquery('english', 'cat'), 'HighlightAll=true, StartSel=[, StopSel=]');
SELECT ts_headline('english', 'a', 'a', 'MinWords=9, MaxWords=3');

-- Columns, triggers and indexes.
CREATE TABLE t (id int PRIMARY KEY, title text, body text, language regconfig DEFAULT 'english', words tsvector, own_words tsvector, query tsquery, weighted tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', coalesce(title, '')), 'A') || to_tsvector('english', coalesce(body, ''))) STORED);
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
CREATE TRIGGER b BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE PROCEDURE tsvector_update_trigger_column('own_words', 'language', 'title');
CREATE INDEX ON t USING gin (words);
CREATE INDEX ON t USING gin (weighted, own_words);
CREATE INDEX ON t USING gin (to_tsvector('simple', title));
CREATE INDEX ON t USING gin (to_tsvector(title));
INSERT INTO t (id, title, body) VALUES (1, 'Fat cats', 'They ate the rats'), (2, 'Rats', NULL), (3, NULL, NULL);
-- parameters: ["simple", "a:1B b", "a:* <-> !b"]
INSERT INTO t (id, title, language, words, query) VALUES (4, 'The Cats', $1, $2, $3) RETURNING *;
UPDATE t SET body = 'running' WHERE words @@ 'rat' RETURNING id, language::text, words, own_words, weighted;
UPDATE t SET words = 'kept' WHERE id = 1 RETURNING words;
UPDATE t SET title = title WHERE id = 1 RETURNING words;
-- parameters: ["cat or running"]
SELECT id, ts_rank(weighted, q) FROM t, websearch_to_tsquery('english', $1) q WHERE weighted @@ q;
SELECT id FROM t WHERE to_tsvector('simple', title) @@ 'cats' OR own_words @@ 'ra:*';
SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.words @@ plainto_tsquery(a.language, a.title);
SELECT id FROM t ORDER BY words, id;
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal;
SELECT indexdef FROM pg_indexes WHERE tablename = 't';
SELECT column_name, data_type, column_default FROM information_schema.columns WHERE table_name = 't';

-- Trigrams.
CREATE EXTENSION pg_trgm;
CREATE TABLE t (name text);
CREATE INDEX ON t USING gin (name gin_trgm_ops);
CREATE INDEX ON t USING gist (name gist_trgm_ops (siglen = '32'));
SET gin_fuzzy_search_limit = 500;
INSERT INTO t VALUES ('word'), ('two words'), ('Sword-fish'), (''), (NULL), ('école');
SELECT name, show_trgm(name), similarity(name, 'word'), word_similarity('word', name), strict_word_similarity('word', name), name <-> 'word', 'word' <<-> name, name <->>> 'word' FROM t;
SELECT name, 'word' <% name, 'word' <<% name, show_limit() FROM t WHERE name % 'word';
SET pg_trgm.similarity_threshold = 0.1;
SELECT name FROM t WHERE name % 'word';
SELECT name FROM t WHERE name ILIKE '%SWOR%' OR name ~ '^two.*ds$' OR name = '';
