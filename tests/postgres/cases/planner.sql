-- An UPDATE does not read its own writes through a subquery that is compared with a collation.
CREATE TABLE p (id int PRIMARY KEY, category int, price numeric(10, 2), stock bigint, delay interval);
INSERT INTO p VALUES (1, 1, 100, 100, '4 h'), (2, 1, 40, 40, '3 h'), (3, 1, 30, 30, '2 h'), (4, 1, 10, 10, '1 h');
UPDATE p SET price = 0 WHERE price = (SELECT max(price) FROM p o WHERE o.category = p.category);
UPDATE p SET stock = 0 WHERE stock > (SELECT avg(stock) FROM p o WHERE o.category = p.category);
UPDATE p SET delay = '0' WHERE delay = (SELECT max(delay) FROM p o WHERE o.category = p.category);
UPDATE p SET price = -1 WHERE id = (SELECT id FROM p o WHERE o.category = p.category ORDER BY price DESC LIMIT 1);

-- A subquery beside an indexed OR reads the row of each branch, also when it comes from a view.
CREATE TABLE users (id int PRIMARY KEY, threshold int);
CREATE TABLE orders (id int PRIMARY KEY, buyer_id int, seller_id int);
CREATE TABLE payments (user_id int, amount numeric, points int);
CREATE INDEX ON orders (buyer_id);
CREATE INDEX ON orders (seller_id);
CREATE VIEW scored_orders AS SELECT o.*, (SELECT max(points) FROM payments p WHERE p.user_id = o.buyer_id) AS points FROM orders o;
INSERT INTO users VALUES (1, 5), (2, 5), (3, 5);
INSERT INTO orders VALUES (10, 1, 2);
INSERT INTO payments VALUES (1, 50, 50);
SELECT u.id, o.id FROM users u LEFT JOIN orders o ON (o.buyer_id = u.id OR o.seller_id = u.id)
  AND (SELECT sum(amount) FROM payments p WHERE p.user_id = o.buyer_id) > u.threshold;
SELECT u.id, o.id FROM users u JOIN scored_orders o ON (o.buyer_id = u.id OR o.seller_id = u.id) AND o.points > u.threshold WHERE u.id = 2;
DELETE FROM users u WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE (o.buyer_id = u.id OR o.seller_id = u.id)
  AND (SELECT sum(amount) FROM payments p WHERE p.user_id = o.buyer_id) > u.threshold);

-- A collation hides neither an aggregate nor a call that can fail.
CREATE TABLE prices (id integer PRIMARY KEY, price numeric(10, 2));
INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30);
SELECT sum(price) > 0 AND false FROM prices;
SELECT sum(price) = ANY ('{}') FROM prices;
SELECT CASE WHEN 0.0 = 0 THEN id WHEN 100 / 0.0 > 1 THEN 0 END FROM prices ORDER BY id;

-- Statistics do not change where NULL sorts.
CREATE TABLE tasks (id int PRIMARY KEY, project_id int, status text, due_date date);
CREATE INDEX ON tasks (project_id, status, due_date);
INSERT INTO tasks SELECT n, n / 6, CASE n % 2 WHEN 0 THEN 'new' ELSE 'open' END,
  CASE WHEN n % 6 > 1 THEN date '2024-01-01' + n % 6 END FROM generate_series(0, 5999) n;
ANALYZE;
SELECT id FROM tasks WHERE project_id = 1 AND status IN ('new', 'open') ORDER BY status, due_date;
SELECT id FROM tasks WHERE project_id = 1 AND status IN ('new', 'open') ORDER BY due_date, id LIMIT 2;
SELECT id, row_number() OVER (PARTITION BY status ORDER BY due_date) FROM tasks WHERE project_id = 1 AND status IN ('new', 'open');
DELETE FROM tasks WHERE id IN (SELECT id FROM tasks WHERE project_id = 1 AND status IN ('new', 'open') ORDER BY status, due_date LIMIT 2);

-- Statistics do not make a call with constant arguments fail.
CREATE TABLE events (created_at timestamp, amount numeric, name text);
CREATE INDEX ON events (created_at);
CREATE INDEX ON events (amount);
CREATE INDEX ON events (name);
INSERT INTO events SELECT date '2024-01-01' + n, n, 'n' || n FROM generate_series(1, 100) n;
ANALYZE;
SELECT count(*) FROM events WHERE created_at >= '2024-02-01'::date;
SELECT count(*) FROM events WHERE created_at < date_trunc('month', timestamp '2024-02-10');
SELECT count(*) FROM events WHERE amount > round(10.55, 1);
DELETE FROM events WHERE name = substr('xn12', 2, 3);

-- A timestamp is compared with a timestamptz in the first second of a day.
CREATE TABLE s (id int, expires_at timestamp, day date, instant timestamptz, CHECK (id < 9 OR NOT (expires_at > instant)));
INSERT INTO s VALUES (1, '2024-05-06 00:00:00.25', '2024-05-06', '2024-05-06 00:00:00.25Z'), (2, '2024-05-06 10:00', '2024-05-07', '2024-05-06 00:00:00.25Z');
SELECT id, expires_at > instant, expires_at >= instant, expires_at = instant, expires_at <= instant, day > instant, day <= instant FROM s;
INSERT INTO s VALUES (9, '2024-05-06 10:00', NULL, '2024-05-06 00:00:00.25Z');
DELETE FROM s WHERE NOT (expires_at > timestamptz '2024-05-06 00:00:00.25Z');

-- The left side of a RIGHT or FULL JOIN has its values in each execution.
CREATE TABLE rates (id integer PRIMARY KEY, rate numeric);
INSERT INTO rates VALUES (1, 1.0), (2, 3.0), (3, 4.0);
SELECT o.id, (SELECT count(k) FROM (VALUES (1.0), (9.0)) v (k) FULL JOIN rates r ON r.rate = v.k WHERE o.id > 0) FROM rates o;
SELECT o.id, (SELECT count(k) FROM (VALUES (1.0), (9.0)) v (k) RIGHT JOIN rates r ON r.rate < v.k WHERE o.id > 0) FROM rates o;

-- The offset of a RANGE frame is applied to the current row's value, which decides how a float rounds.
CREATE TABLE points AS SELECT n, n::float8 / 10 AS x FROM generate_series(1, 30) n UNION ALL SELECT NULL, NULL;
SELECT n, count(*) OVER (ORDER BY x RANGE 0.1 PRECEDING), count(*) OVER (ORDER BY x DESC RANGE 0.1 PRECEDING) FROM points;
SELECT n, count(*) OVER (ORDER BY x RANGE BETWEEN 0.3 PRECEDING AND 0.1 PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 0.3 PRECEDING AND 0.1 PRECEDING) FROM points;
SELECT n, count(*) OVER (ORDER BY x RANGE BETWEEN 0.1 FOLLOWING AND 0.3 FOLLOWING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 0.1 FOLLOWING AND 0.3 FOLLOWING) FROM points;
SELECT n, sum(n) OVER (ORDER BY n RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING), sum(n) OVER (ORDER BY x DESC NULLS LAST RANGE BETWEEN 0.2 PRECEDING AND 0.1 FOLLOWING) FROM points;

-- A varchar key that is joined to a char column compares without its trailing spaces.
CREATE TABLE codes (id integer PRIMARY KEY, code char(3) UNIQUE);
CREATE TABLE uses (code varchar(5));
INSERT INTO codes VALUES (1, 'a'), (2, 'b');
INSERT INTO uses VALUES ('a'), ('a'), ('b ');
CREATE VIEW use_counts AS SELECT code, count(*) n FROM uses GROUP BY code;
SELECT id, n FROM codes c JOIN (SELECT code, count(*) n FROM uses GROUP BY code) g ON g.code = c.code WHERE c.code = ANY (ARRAY['a', 'b']::char(3)[]) ORDER BY id;
SELECT id, n FROM codes c JOIN (SELECT code, count(*) n FROM uses GROUP BY code) g ON g.code = c.code WHERE c.code IN ('a', 'b') ORDER BY id;
SELECT id, n FROM codes c JOIN use_counts g ON g.code = c.code WHERE c.code IN ('a', 'b') ORDER BY id;
