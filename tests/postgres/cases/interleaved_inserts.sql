-- A call in the source of an INSERT sees the earlier rows, and the source does not.
CREATE TABLE t (n int, source int);
INSERT INTO t VALUES (1, NULL);
CREATE FUNCTION take_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(n) + 1 FROM t); END $$;
CREATE FUNCTION has_room(int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) < 3 FROM t); END $$;
ALTER TABLE t ALTER n SET DEFAULT take_number();
BEGIN;
SAVEPOINT s;
INSERT INTO t VALUES (take_number(), (SELECT max(n) FROM t)), (take_number(), (SELECT count(*) + 10 FROM t)) RETURNING *;
ROLLBACK TO s;
INSERT INTO t VALUES (DEFAULT, (SELECT min(n) FROM t)), (DEFAULT, NULL) RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT take_number(), n FROM t UNION ALL SELECT take_number(), n FROM t RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT taken, t.n FROM t, generate_series(1, 2) s, LATERAL (SELECT take_number() + 0 * s + 0 * t.n AS taken) AS calls RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT s + 1, s FROM generate_series(1, 4) s WHERE has_room(s) AND NOT EXISTS (SELECT 1 FROM t WHERE n = s + 1 OR n = s + 10) RETURNING *;
ROLLBACK TO s;
COMMIT;

-- A call in the source of an INSERT sees the earlier rows, and the source does not.
CREATE TABLE t (n int, source int);
INSERT INTO t VALUES (1, NULL);
CREATE FUNCTION take_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(n) + 1 FROM t); END $$;
CREATE FUNCTION has_room(int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) < 3 FROM t); END $$;
ALTER TABLE t ALTER n SET DEFAULT take_number();
BEGIN;
CREATE TABLE other (n int);
SAVEPOINT s;
INSERT INTO t VALUES (take_number(), (SELECT max(n) FROM t)), (take_number(), (SELECT count(*) + 10 FROM t)) RETURNING *;
ROLLBACK TO s;
INSERT INTO t VALUES (DEFAULT, (SELECT min(n) FROM t)), (DEFAULT, NULL) RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT take_number(), n FROM t UNION ALL SELECT take_number(), n FROM t RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT taken, t.n FROM t, generate_series(1, 2) s, LATERAL (SELECT take_number() + 0 * s + 0 * t.n AS taken) AS calls RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT s + 1, s FROM generate_series(1, 4) s WHERE has_room(s) AND NOT EXISTS (SELECT 1 FROM t WHERE n = s + 1 OR n = s + 10) RETURNING *;
ROLLBACK TO s;
COMMIT;

-- A call in the source of an INSERT sees the earlier rows, and the source does not.
CREATE TEMP TABLE t (n int, source int);
INSERT INTO t VALUES (1, NULL);
CREATE FUNCTION take_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(n) + 1 FROM t); END $$;
CREATE FUNCTION has_room(int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) < 3 FROM t); END $$;
ALTER TABLE t ALTER n SET DEFAULT take_number();
BEGIN;
SAVEPOINT s;
INSERT INTO t VALUES (take_number(), (SELECT max(n) FROM t)), (take_number(), (SELECT count(*) + 10 FROM t)) RETURNING *;
ROLLBACK TO s;
INSERT INTO t VALUES (DEFAULT, (SELECT min(n) FROM t)), (DEFAULT, NULL) RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT take_number(), n FROM t UNION ALL SELECT take_number(), n FROM t RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT taken, t.n FROM t, generate_series(1, 2) s, LATERAL (SELECT take_number() + 0 * s + 0 * t.n AS taken) AS calls RETURNING *;
ROLLBACK TO s;
INSERT INTO t SELECT s + 1, s FROM generate_series(1, 4) s WHERE has_room(s) AND NOT EXISTS (SELECT 1 FROM t WHERE n = s + 1 OR n = s + 10) RETURNING *;
ROLLBACK TO s;
COMMIT;

-- The later calls of a row see its own value of a sequence, and the source does not see the statement's writes.
CREATE SEQUENCE ids;
CREATE TABLE orders (id int DEFAULT nextval('ids') PRIMARY KEY, code text, amount int);
CREATE TABLE amounts AS SELECT generate_series(1, 2) AS amount;
INSERT INTO orders VALUES (DEFAULT, '', 1), (DEFAULT, '', 2) RETURNING id, lastval();
INSERT INTO orders SELECT nextval('ids'), '', amount FROM amounts RETURNING id, currval('ids');
INSERT INTO orders SELECT nextval('ids'), '', (SELECT count(*) FROM orders o WHERE o.id > -orders.id) FROM orders RETURNING id, amount;
CREATE FUNCTION count_orders() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM orders';
INSERT INTO orders VALUES (DEFAULT, '', count_orders()), (DEFAULT, '', count_orders()) RETURNING *;
CREATE FUNCTION set_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.code := currval('ids'); UPDATE amounts SET amount = amount + 1; RETURN NEW; END $$;
CREATE TRIGGER set_code BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_code();
INSERT INTO orders VALUES (DEFAULT, '', count_orders()), (DEFAULT, '', count_orders()) RETURNING *;
INSERT INTO orders (id, amount) SELECT nextval('ids'), amount FROM amounts RETURNING *;
INSERT INTO orders (id, amount) SELECT nextval('ids'), (SELECT count(*) FROM orders o WHERE o.id > -orders.id) FROM orders RETURNING *;
INSERT INTO orders (amount) VALUES (5), (6) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING *;
INSERT INTO orders (id, amount) VALUES (DEFAULT, 5), (1, 6) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING *;
INSERT INTO orders (id, amount) VALUES (1, 5), (1, 6), (DEFAULT, 7) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
INSERT INTO orders (id, amount) VALUES (100, 5), (100, 6), (DEFAULT, 7) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;

-- currval in an INSERT of several rows has the value of its own row, or is refused.
CREATE SEQUENCE ids;
CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('ids') $$;
CREATE TABLE orders (id int DEFAULT nextval('ids') PRIMARY KEY, code int DEFAULT get_id(), amount int);
INSERT INTO orders (amount) VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING id, code;
INSERT INTO orders (amount) VALUES (1), (2) RETURNING id, code;
INSERT INTO orders (amount) VALUES (1), (2) ON CONFLICT DO NOTHING RETURNING id, code;
CREATE FUNCTION double_number(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
INSERT INTO orders (code, amount) VALUES (0, 1), (0, 2) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING id, double_number(id);
INSERT INTO orders SELECT nextval('ids'), currval('ids'), 0 FROM orders WHERE id < 3 RETURNING *;
CREATE TABLE log (id bigint);
CREATE FUNCTION log_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (currval('ids')); RETURN NULL; END $$;
CREATE TRIGGER log_id AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_id();
INSERT INTO orders (code, amount) VALUES (0, 1), (0, 2) ON CONFLICT (id) DO UPDATE SET amount = 0;
-- refused
INSERT INTO orders (amount) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING id, code;
-- refused
INSERT INTO orders (id, amount) SELECT nextval('ids'), amount FROM orders;
-- refused
INSERT INTO orders (id, code) SELECT nextval('ids'), amount FROM orders RETURNING lastval();

-- A call after DEFAULT for a serial key is refused only if it reads that key's sequence.
CREATE TABLE nodes (id serial PRIMARY KEY, root_id int);
CREATE TABLE log (id serial PRIMARY KEY);
CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('nodes_id_seq') $$;
CREATE FUNCTION add_entry() RETURNS bigint LANGUAGE sql AS 'INSERT INTO log DEFAULT VALUES; SELECT lastval()';
INSERT INTO nodes VALUES (DEFAULT, get_id()) RETURNING *;
INSERT INTO nodes VALUES (DEFAULT, add_entry()), (DEFAULT, currval('log_id_seq')) RETURNING *, get_id();
INSERT INTO nodes VALUES (DEFAULT, 0), (100, get_id()) RETURNING *;
INSERT INTO nodes (root_id) VALUES (get_id()), (get_id()) RETURNING *;
INSERT INTO nodes (root_id) SELECT get_id() FROM generate_series(1, 2) RETURNING *;
-- refused
INSERT INTO nodes VALUES (DEFAULT, get_id()), (DEFAULT, get_id()) RETURNING *;
-- refused
INSERT INTO nodes VALUES (DEFAULT, NULL), (DEFAULT, currval('nodes_id_seq') - 1) RETURNING *;

-- A default after a serial key reads the id of its own row.
CREATE TABLE nodes (id serial PRIMARY KEY, root_id int, n int UNIQUE);
CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('nodes_id_seq') $$;
ALTER TABLE nodes ALTER root_id SET DEFAULT get_id();
INSERT INTO nodes (n) VALUES (1) RETURNING *;
INSERT INTO nodes (n) VALUES (2), (3) RETURNING *;
INSERT INTO nodes (n) VALUES (6), (7) ON CONFLICT (n) DO UPDATE SET root_id = 0 RETURNING *;
INSERT INTO nodes (n) SELECT n + 10 FROM nodes ORDER BY n RETURNING *;
-- refused
INSERT INTO nodes VALUES (DEFAULT, DEFAULT, 30), (DEFAULT, DEFAULT, 31) RETURNING *;
-- refused
INSERT INTO nodes (id, n) VALUES (DEFAULT, 4), (DEFAULT, 5) RETURNING *;
