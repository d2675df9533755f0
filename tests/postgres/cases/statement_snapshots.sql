-- A statement reads its snapshot through a view, beside its writes in WITH.
CREATE TABLE orders (id int PRIMARY KEY, price int);
CREATE TABLE archive (id int, total int);
CREATE VIEW totals AS SELECT id, price * 2 AS total FROM orders;
INSERT INTO orders SELECT n, n FROM generate_series(1, 5) n;
WITH changed AS (UPDATE orders SET price = 9 RETURNING id) SELECT * FROM changed JOIN totals USING (id);
WITH added AS (INSERT INTO orders VALUES (6, 1) RETURNING id) SELECT id FROM added WHERE id NOT IN (SELECT id FROM totals);
WITH moved AS (DELETE FROM orders RETURNING id) INSERT INTO archive SELECT id, total FROM moved JOIN totals USING (id);

-- It sees no write of its functions, of their cascades or of its triggers.
CREATE TABLE orders (id int PRIMARY KEY, total int);
CREATE TABLE lines (id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE, amount int);
CREATE TABLE jobs (id int PRIMARY KEY, amount bigint);
INSERT INTO orders SELECT generate_series(1, 12);
INSERT INTO lines SELECT id, id * 10 FROM orders;
CREATE FUNCTION drop_line(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM lines WHERE id = k; RETURN k; END';
CREATE FUNCTION drop_order(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM orders WHERE id = k; RETURN k; END';
WITH dropped AS MATERIALIZED (SELECT drop_line(id) AS id FROM orders WHERE id < 3) SELECT * FROM dropped JOIN lines USING (id);
SELECT drop_line(3) UNION ALL SELECT amount FROM lines;
INSERT INTO jobs VALUES (drop_line(4), 0) RETURNING (SELECT sum(amount) FROM lines);
INSERT INTO jobs VALUES (5, 0), (6, 0);
UPDATE jobs SET amount = drop_order(id) + (SELECT amount FROM lines WHERE lines.id = jobs.id) RETURNING *;
CREATE FUNCTION drop_own_line() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM drop_line(OLD.id); RETURN NEW; END';
CREATE TRIGGER a BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION drop_own_line();
WITH changed AS (UPDATE orders SET total = 1 WHERE id IN (7, 8) RETURNING id) SELECT * FROM changed JOIN lines USING (id);
CREATE FUNCTION clear_amounts() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE lines SET amount = 0; RETURN NULL; END';
CREATE TRIGGER a BEFORE INSERT ON jobs FOR EACH STATEMENT EXECUTE FUNCTION clear_amounts();
INSERT INTO jobs SELECT * FROM lines RETURNING *;
DO 'BEGIN CREATE TEMP TABLE copied AS SELECT drop_line(9) AS n UNION ALL SELECT id FROM lines; END';
TABLE copied;

-- A STABLE function in the condition of a trigger sees none of the statement's rows.
CREATE TABLE visits (id int PRIMARY KEY, customer int);
CREATE TABLE greetings (name text, id int);
CREATE FUNCTION is_new(k int) RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN NOT EXISTS (SELECT FROM visits WHERE customer = k); END';
CREATE FUNCTION greet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO greetings VALUES (TG_NAME, NEW.id); RETURN NEW; END';
CREATE TRIGGER a BEFORE INSERT ON visits FOR EACH ROW WHEN (is_new(NEW.customer)) EXECUTE FUNCTION greet();
CREATE TRIGGER b AFTER INSERT ON visits FOR EACH ROW WHEN (is_new(NEW.customer)) EXECUTE FUNCTION greet();
INSERT INTO visits SELECT n, n / 2 FROM generate_series(2, 5) n;
INSERT INTO visits VALUES (6, 2), (7, 3), (8, 3);

-- A later part fails at a row that only a routine has changed, and skips one that a part has changed first.
CREATE TABLE t (id int PRIMARY KEY, v int);
CREATE TABLE log (id int);
INSERT INTO t SELECT n, n FROM generate_series(1, 6) n;
CREATE FUNCTION run(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END';
CREATE FUNCTION undo(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1 / 0; EXCEPTION WHEN division_by_zero THEN RETURN 1; END';
WITH a AS (INSERT INTO log VALUES (run('UPDATE t SET v = 0')) RETURNING id) DELETE FROM t WHERE id IN (TABLE a);
WITH a AS (INSERT INTO log VALUES (run('DELETE FROM t WHERE id = 1')) RETURNING id) DELETE FROM t WHERE id IN (TABLE a);
WITH a AS (INSERT INTO log VALUES (run('DELETE FROM t')) RETURNING id) UPDATE t SET v = 0 WHERE id IN (TABLE a);
WITH a AS (INSERT INTO log VALUES (undo('DELETE FROM t')) RETURNING id) UPDATE t SET v = 0 WHERE id IN (TABLE a);
WITH a AS (INSERT INTO log VALUES (run('UPDATE t SET v = 0 WHERE id = 2')) RETURNING id) DELETE FROM t WHERE id IN (TABLE a);
WITH a AS (UPDATE t SET v = 7 WHERE id = 3 RETURNING id), b AS (INSERT INTO log SELECT run('UPDATE t SET v = 8 WHERE id = 3') + id FROM a RETURNING id) DELETE FROM t WHERE id <= (SELECT id FROM b) RETURNING id;
WITH a AS (INSERT INTO log VALUES (run('WITH x AS (DELETE FROM log RETURNING id) DELETE FROM t WHERE id = 5 AND EXISTS (TABLE x)')) RETURNING id) DELETE FROM t WHERE id > (SELECT id FROM a);

-- A STABLE trigger function has the snapshot of its statement, of a cascade, or of the end of its deferral.
CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES p ON UPDATE CASCADE, row_count bigint, parent_sum bigint);
INSERT INTO p VALUES (1), (2);
CREATE FUNCTION set_counts() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN SELECT count(*), sum(parent) + (SELECT sum(id) * 100 FROM p) INTO NEW.row_count, NEW.parent_sum FROM t; RETURN NEW; END';
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_counts();
INSERT INTO t VALUES (1, 1), (2, 1), (3, 2) RETURNING *;
DO 'BEGIN INSERT INTO t VALUES (4, 2), (5, 2); END';
UPDATE p SET id = id + 10;
TABLE t;
CREATE FUNCTION require_row() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN ASSERT EXISTS (SELECT FROM p WHERE id = NEW.id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER a AFTER INSERT ON p DEFERRABLE FOR EACH ROW EXECUTE FUNCTION require_row();
INSERT INTO p VALUES (3);
DO 'BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO p VALUES (4); END';
DO 'BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO p VALUES (5); SET CONSTRAINTS ALL IMMEDIATE; END';

-- A function changes the schema and writes rows, beside reads of the catalog and of other tables.
CREATE TABLE log (name text);
CREATE TABLE names (name text PRIMARY KEY);
INSERT INTO names VALUES ('x'), ('y'), ('log');
CREATE FUNCTION add_table(n text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE %I (id serial PRIMARY KEY); ', n); EXECUTE format('INSERT INTO %I DEFAULT VALUES', n); EXECUTE format('CREATE FUNCTION %I() RETURNS int RETURN 1', n); INSERT INTO log VALUES (n); RETURN 1; END $$;
CREATE FUNCTION has_table(n text) RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM information_schema.tables WHERE table_name = n) OR EXISTS (SELECT FROM pg_proc WHERE proname = n || ''_0'') OR to_regclass(n) IS NOT NULL; END';
CREATE FUNCTION count_logged() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM log; END';
SELECT name, CASE WHEN NOT has_table(name) THEN add_table(name) + count_logged() END FROM names;
SELECT add_table('z'), has_table('w'), count_logged();
