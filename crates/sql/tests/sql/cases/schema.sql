CREATE TABLE t (id int PRIMARY KEY, n int, name varchar(10), price numeric(8, 2), at timestamp, ok boolean);
INSERT INTO t VALUES (1, 1, 'Ann', 10, '2024-05-06 10:00', true), (2, 2, 'bob', 9.5, NULL, false), (3, NULL, NULL, NULL, '2024-05-06', NULL);
CREATE TABLE u (id bigint PRIMARY KEY, t_id int REFERENCES t, note text, day date, ratio real, code char(3));
INSERT INTO u VALUES (1, 1, 'a_b', '2024-05-06', 0.1, 'x'), (2, 1, 'ACME/x', '2024-05-07', 0.5, 'y'), (4, NULL, 'acme/y', NULL, NULL, NULL);
CREATE TABLE k (id serial PRIMARY KEY, email text UNIQUE, count int NOT NULL DEFAULT 7, twice int GENERATED ALWAYS AS (count * 2) STORED);
INSERT INTO k (email, count) VALUES ('a', 1), ('b', 2), ('c', 3);
