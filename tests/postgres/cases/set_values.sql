-- The only row of VALUES can call set-returning functions.
CREATE TYPE status AS ENUM ('on', 'off');
CREATE TABLE t (owner int, list int, state status, number serial, PRIMARY KEY (owner, list));
INSERT INTO t (owner, list, state) VALUES (1, unnest(ARRAY[1, 2, 3]), 'on');
INSERT INTO t VALUES ((SELECT max(owner) FROM t), generate_series(3, 4)::int, 'off') ON CONFLICT (owner, list) DO UPDATE SET state = excluded.state;
INSERT INTO t VALUES (unnest(ARRAY[5, 6]), unnest(ARRAY[7, 8])) RETURNING owner, list, state;
INSERT INTO t VALUES (2, unnest('{}'::int[]));
INSERT INTO t VALUES (2, unnest(ARRAY[1])), (3, 1);
SELECT owner, list, state FROM t ORDER BY 1, 2;
DROP TABLE t;

-- A series of timestamps can be in a select list, or read another table.
SET TimeZone = 'Europe/Berlin';
SELECT generate_series(timestamp '2024-01-31', timestamp '2024-05-01', interval '1 month');
SELECT generate_series(timestamp '2024-03-30', timestamptz '2024-04-01 12:00+00', interval '1 day')::date;
SELECT generate_series(timestamptz '2024-10-27 04:00', '2024-10-27 01:00', '-1 hour');
SELECT generate_series(date '2024-01-01', date '2024-01-03', '1 day');
SELECT generate_series(timestamp '2024-01-02', timestamp '2024-01-01', '1 day');
SELECT generate_series(timestamp '2024-01-02', NULL, '1 day');
SELECT generate_series(timestamp '2024-01-01', timestamp '2024-01-02', '1 month -30 days');
SELECT n, day FROM (VALUES (1), (2)) v (n), generate_series(timestamp '2024-01-01', timestamp '2024-01-01' + n * interval '1 day', '1 day') day ORDER BY 1, 2;
