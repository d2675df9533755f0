-- pgJDBC passes a parameter of the type void for each output. A function's call omits it.
CREATE TABLE members (name text, role text);
CREATE FUNCTION add_member(name text, role text DEFAULT 'guest') RETURNS int LANGUAGE sql AS 'INSERT INTO members VALUES ($1, $2) RETURNING 1';
CREATE FUNCTION split_number(number int, OUT tens int, OUT ones int) LANGUAGE sql AS 'SELECT number / 10, number % 10';
CREATE PROCEDURE add_guest(OUT total int, name text) LANGUAGE sql AS 'INSERT INTO members VALUES (name, NULL) RETURNING 7';
-- parameters: [null, "ann"]
-- types: [2278, 1043]
SELECT * FROM add_member($1, $2) AS result;
-- parameters: [null, "bob"]
-- types: [2278, 25]
SELECT add_member($1, $2);
-- parameters: ["42", null, null]
-- types: [23, 2278, 2278]
SELECT * FROM split_number($1, $2, $3) AS result;
-- parameters: [null, "cy"]
-- types: [2278, 25]
CALL add_guest($1, $2);
-- parameters: [null, "a"]
-- types: [2278, 1043]
SELECT * FROM upper($1, $2) AS result;
-- parameters: [null, "a"]
-- types: [2278, 1043]
SELECT concat_ws($1, $2, 'b', 'c');

-- A parameter that is cast to a domain is the domain's input, which is not truncated.
CREATE DOMAIN code AS varchar(2);
CREATE DOMAIN padded AS char(2) CHECK (VALUE <> 'no');
CREATE DOMAIN codes AS varchar(2)[];
CREATE TABLE places (code code, padded padded);
-- parameters: ["abc"]
INSERT INTO places (code) VALUES ($1::code);
-- parameters: ["ab"]
INSERT INTO places (code) VALUES ($1::code);
-- parameters: ["ab  "]
INSERT INTO places (padded) VALUES (CAST($1 AS padded));
-- parameters: ["abc"]
INSERT INTO places (padded) VALUES (CAST($1 AS padded));
-- parameters: ["no"]
INSERT INTO places (padded) VALUES (CAST($1 AS padded));
-- parameters: ["{abc}"]
SELECT $1::codes::text;
-- parameters: ["abc"]
WITH added AS (INSERT INTO places (code) VALUES ($1::code) RETURNING 1) SELECT count(*) FROM added;
-- parameters: ["abc"]
-- types: [1043]
INSERT INTO places (code) VALUES ($1::code);
INSERT INTO places (code) VALUES ('cd'::code);
INSERT INTO places (code) VALUES ('efg'::code);
PREPARE add_place AS INSERT INTO places (code) VALUES ($1::code);
EXECUTE add_place('gh');
EXECUTE add_place('ijk');
