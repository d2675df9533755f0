-- pgcrypto.
CREATE EXTENSION IF NOT EXISTS pgcrypto;
SELECT digest('é', name), hmac('message', 'key', name), hmac('\x00'::bytea, repeat('k', 200)::bytea, name) FROM unnest(ARRAY['md5', 'SHA1', 'sha224', 'sha256', 'sha384', 'sha512']) name;
SELECT length(gen_random_bytes(16)), gen_random_bytes(8) = gen_random_bytes(8);
SELECT gen_random_bytes(1025);
SELECT crypt(password, salt) FROM unnest(ARRAY['', 'a', 'pässword', repeat('x', 80)]) password, unnest(ARRAY['$2a$04$abcdefghijklmnopqrstuv', '$1$abcdefghij', '$1$a$ignored']) salt ORDER BY 1;
CREATE TABLE account (name text, hash text, token text DEFAULT encode(gen_random_bytes(4), 'hex'));
INSERT INTO account SELECT name, crypt('right', gen_salt(name)) FROM unnest(ARRAY['bf', 'md5']) name RETURNING length(hash), left(hash, 3), length(token);
SELECT crypt('right', hash) = hash, crypt('wrong', hash) = hash FROM account;
DELETE FROM account;
SELECT left(gen_salt('bf', 10), 7), length(gen_salt('bf')), length(gen_salt('md5'));
SELECT gen_salt('bf', 3);
SELECT gen_salt('other');
SELECT crypt('a', '$2a$04$short');
DROP TABLE account;
DROP EXTENSION pgcrypto;

-- uuid-ossp.
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
SELECT uuid_nil(), uuid_generate_v3(uuid_ns_url(), 'é'), uuid_generate_v5(uuid_ns_dns(), 'example.com'), uuid_ns_oid(), uuid_ns_x500(), substr(uuid_generate_v1mc()::text, 15, 1);
DROP EXTENSION "uuid-ossp";

-- unaccent and normal forms.
CREATE EXTENSION IF NOT EXISTS unaccent;
SELECT unaccent('Hôtel Æther straße ёж 日本'), unaccent('unaccent', 'é'), unaccent(NULL);
CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT public.unaccent('public.unaccent'::regdictionary, $1) $$;
CREATE TABLE t (name text CHECK (name IS NFC NORMALIZED), folded text GENERATED ALWAYS AS (normalize(name, NFKD)) STORED);
CREATE UNIQUE INDEX ON t (fold(name));
INSERT INTO t VALUES ('ﬁancé') RETURNING folded::bytea, normalize(folded) IS NOT NFKD NORMALIZED, length(normalize(folded));
INSERT INTO t VALUES ('fiance');
INSERT INTO t VALUES (E'e\u0301');
DROP TABLE t;
DROP FUNCTION fold;
DROP EXTENSION unaccent;

-- fuzzystrmatch.
CREATE EXTENSION IF NOT EXISTS fuzzystrmatch;
SELECT a, b, levenshtein(a, b), levenshtein(a, b, 2, 3, 4), least(levenshtein_less_equal(a, b, 2), 3), soundex(a), difference(a, b) FROM unnest(ARRAY['', 'Tymczak', 'Ashcraft', '1 Pfister', 'kitten', 'né']) a, unnest(ARRAY['', 'sitting', 'Ashcroft']) b ORDER BY 1, 2;
SELECT levenshtein(repeat('a', 256), 'b');
DROP EXTENSION fuzzystrmatch;
