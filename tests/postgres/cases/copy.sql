-- The header is the first line, and must be UTF-8 too.
CREATE TABLE t (a text, b text);
-- data in UTF-16: "\ufeffa,b\r\n1,2\r\n"
COPY t FROM STDIN CSV HEADER;
-- data in UTF-16: "\ufeffa,b\n1,2\n"
COPY t FROM STDIN CSV HEADER;
-- data in UTF-16: "\ufeffa"
COPY t FROM STDIN CSV HEADER;
-- data: "\n1,2\n3,4\n"
COPY t FROM STDIN CSV HEADER;

-- An error names the line and the column.
CREATE TABLE t (id int PRIMARY KEY, name varchar(3), price numeric(4, 2));
-- data: "1\ta\t1\nx\tb\t2\n"
COPY t FROM STDIN;
-- data: "id,name,price\n1,a,1\n2,long,2\n"
COPY t FROM STDIN CSV HEADER;
-- data: "1,a,1\n2,\"a\nb\",1\n3,b,100\n"
COPY t FROM STDIN CSV;
-- data: "1,a\n"
COPY t FROM STDIN CSV;
-- data: "1,a,1.005\n1,b,2\n"
COPY t FROM STDIN CSV;
-- data: "1.005,1\n"
COPY t (price, id) FROM STDIN CSV;
COPY t TO STDOUT;
COPY t (missing) TO STDOUT;

-- Control characters are escaped.
COPY (SELECT E'\b\f\n\r\t\013\\', '\.', '') TO STDOUT;
COPY (SELECT '\.', '', NULL, 'a"b') TO STDOUT CSV;
COPY (SELECT '\.') TO STDOUT CSV;

CREATE TABLE t (s text);
-- data: "a\\.b\n"
COPY t FROM STDIN;
-- data: "a\\\\.b\n"
COPY t FROM STDIN;

-- All lines end like the first, and only an escaped or quoted carriage return is data.
CREATE TABLE t (a text);
-- data: "a\nb\rc\n"
COPY t FROM STDIN CSV;
-- data: "a\nb\rc\n"
COPY t FROM STDIN;
-- data: "a\nb\r\n"
COPY t FROM STDIN;
-- data: "a\r\nb\n"
COPY t FROM STDIN CSV;
-- data: "c\r\n\"d\re\"\r\nf"
COPY t FROM STDIN CSV;
-- data: "g\\\r\nh\\\r\n"
COPY t FROM STDIN;
-- data: "i\\\\\r\nj\\"
COPY t FROM STDIN;
-- data: "k\n\\."
COPY t FROM STDIN CSV;
-- data: "l\n\\."
COPY t FROM STDIN;

-- Foreign keys and AFTER triggers follow the last row.
CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, next int REFERENCES t, p int REFERENCES p);
-- data: "1,2\n2,3\n3,1\n"
COPY t (id, next) FROM STDIN CSV;
BEGIN;
SAVEPOINT s;
-- data: "4,5\n5,6\n"
COPY t (id, next) FROM STDIN CSV;
ROLLBACK TO s;
-- data: "4,1\n"
COPY t (id, p) FROM STDIN CSV;
ROLLBACK TO s;
-- data: "4,1\n4,1\n"
COPY t (id, p) FROM STDIN CSV;
ROLLBACK TO s;
COMMIT;
CREATE TABLE events (position bigint, name text, id int, row_count bigint);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events SELECT count(*), TG_NAME, NEW.id, (SELECT count(*) FROM t) FROM events; RETURN NEW; END $$;
CREATE FUNCTION insert_parent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO p VALUES (NEW.p); RETURN NULL; END $$;
CREATE TRIGGER "A" AFTER INSERT ON t FOR EACH ROW WHEN (NEW.p > 0) EXECUTE FUNCTION insert_parent();
CREATE TRIGGER b AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER c AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE CONSTRAINT TRIGGER d AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER e AFTER INSERT ON t EXECUTE FUNCTION log_event();
CREATE TRIGGER f BEFORE INSERT ON t EXECUTE FUNCTION log_event();
BEGIN;
-- data: "4,5,4\n5,4,5\n"
COPY t FROM STDIN CSV;
SAVEPOINT s;
-- data: "6,1\n7,1\n8,1\n9,1\n1,1\n"
COPY t (id, next) FROM STDIN CSV;
ROLLBACK TO s;
-- data: "6,100\n"
COPY t (id, next) FROM STDIN CSV;
ROLLBACK TO s;
-- data: "6,1\n"
COPY t (id, next) FROM STDIN CSV;
COMMIT;
