-- DISCARD TEMP belongs to its transaction, also as the first statement.
CREATE TABLE t AS SELECT 'permanent' AS a;
CREATE TEMP TABLE t AS SELECT 'temp' AS a;
BEGIN;
DISCARD TEMP;
SELECT a AS in_block FROM t;
ROLLBACK;
SELECT a FROM t;
DISCARD TEMP;
SELECT a FROM t;

-- An argument of EXECUTE sees no column of the statement.
CREATE TABLE tags (name text, n int);
INSERT INTO tags VALUES ('name', 1), ('size', 2);
PREPARE delete_tag(text, int) AS DELETE FROM tags WHERE name = $1 OR n = $2;
EXECUTE delete_tag("name", 0);
EXECUTE delete_tag(name || '', 0);
EXECUTE delete_tag(lower(name), 0);
EXECUTE delete_tag(NULL, tags.n);
EXECUTE delete_tag((NULL), '1'::int + 1);
SELECT * FROM tags;
DEALLOCATE delete_tag;

-- Only the first 63 bytes of a savepoint's name count.
CREATE TABLE t (n int);
BEGIN;
SAVEPOINT sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssa;
INSERT INTO t VALUES (1);
SAVEPOINT sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssb;
ROLLBACK TO sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssa;
COMMIT;

-- A cursor whose fetch has failed is not merely empty, and one whose fetch was refused keeps its rows.
CREATE TABLE t AS SELECT * FROM generate_series(0, 2) AS n;
BEGIN;
DECLARE failing CURSOR FOR SELECT 1 / n FROM t;
DECLARE intact CURSOR FOR SELECT n FROM t;
SAVEPOINT s;
FETCH ALL FROM failing;
FETCH ALL FROM intact;
ROLLBACK TO s;
FETCH ALL FROM intact;
FETCH ALL FROM failing;
ROLLBACK TO s;
CLOSE failing;
COMMIT;
