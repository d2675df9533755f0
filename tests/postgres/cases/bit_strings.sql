-- Columns and lengths.
CREATE TABLE t (id int PRIMARY KEY, flags bit(4) UNIQUE DEFAULT B'0011', mask bit varying(6), single bit, list bit(2)[], loose "bit" DEFAULT '1'::"bit");
INSERT INTO t VALUES (1, B'0101', B'1', B'0', '{01,10}'), (2, '1100', '110011', '1', NULL), (3, 'xF', '', NULL, '{}');
INSERT INTO t (id) VALUES (4) RETURNING *;
-- parameters: ["1001", "101"]
INSERT INTO t VALUES (5, $1, $2) RETURNING *;
INSERT INTO t VALUES (6, B'010');
INSERT INTO t VALUES (6, B'0000', B'1111111');
INSERT INTO t VALUES (6, '0102');
INSERT INTO t VALUES (6, 5);
INSERT INTO t VALUES (6, B'0101');
SELECT * FROM t ORDER BY mask, flags DESC;
SELECT id FROM t WHERE flags = B'0101' OR mask IN ('101', '') OR flags < mask ORDER BY id;
SELECT flags::int, flags::bigint, flags::text, flags::bit(2), flags::bit(6), flags::varbit(3), mask::bit(3), id::bit(2), to_json(flags), flags || mask, flags || '1' FROM t ORDER BY id;
SELECT ~flags, flags & B'1010', flags | '0001', flags # B'1111', flags << 1, flags >> 2, flags << -1, flags >> 9 FROM t ORDER BY id;
SELECT length(mask), bit_length(flags), octet_length(mask), bit_count(flags), get_bit(flags, 1), set_bit(flags, 3, 0), position(B'10' IN flags), substring(flags FROM 2 FOR 2), overlay(flags PLACING B'11' FROM 2) FROM t ORDER BY id;
SELECT flags & B'1' FROM t;
SELECT get_bit(flags, 4) FROM t;
SELECT set_bit(flags, 0, 2) FROM t;
SELECT (-1)::bit(36), 5::bit, bit '101', '101'::bit, ('x' || substr(md5('a'), 1, 8))::bit(32)::int, ('x' || substr(md5('a'), 1, 16))::bit(64)::bigint;
SELECT 1::bit(33)::int;
CREATE VIEW v AS SELECT flags, ~flags AS inverse, mask FROM t;
CREATE TABLE copied AS TABLE v;
ALTER TABLE copied ALTER flags TYPE int USING flags::int;
SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'v'::regclass, 'copied'::regclass) AND attnum > 0 ORDER BY 1, 2;
SELECT column_name, data_type, character_maximum_length FROM information_schema.columns WHERE table_name = 't' ORDER BY 1;

-- A function of a bit string in the condition of a unique index.
CREATE FUNCTION is_set(mask bit(8), n int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT get_bit(mask, n) = 1';
CREATE TABLE job (key text, states bit(8), state int);
CREATE UNIQUE INDEX ON job (key) WHERE is_set(states, state);
INSERT INTO job SELECT 'a', 129::bit(8), n FROM generate_series(0, 7) n ON CONFLICT (key) WHERE is_set(states, state) DO NOTHING RETURNING state;

-- Bits and bytes of a bytea.
SELECT get_byte('\x1234', 1), set_byte('\x0000', 1, 263), get_bit('\x1234'::bytea, 10), set_bit('\x1234'::bytea, 15, 1), bit_count('\x1234'::bytea), uuid_send('01000000-0000-0000-0000-0000000000ff');
SELECT get_byte('\x1234', 2);
SELECT set_bit('\x12'::bytea, -1, 1);
CREATE TABLE t (command cid);
INSERT INTO t VALUES ('42'), ('7') RETURNING command, command = '7', command::text;
