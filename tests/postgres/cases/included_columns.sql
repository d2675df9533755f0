-- Names, the catalog, renames and drops.
CREATE TABLE t (id int, a int, b int, c json, PRIMARY KEY (id) INCLUDE (c), UNIQUE (a) INCLUDE (b));
CREATE UNIQUE INDEX ON t (a) INCLUDE (b, c);
CREATE INDEX ON t (a) INCLUDE (a);
ALTER TABLE t ADD UNIQUE (a) INCLUDE (c, b);
CREATE INDEX ON t (a) INCLUDE (missing);
ALTER TABLE t RENAME b TO "B 2";
ALTER TABLE t ALTER a TYPE numeric;
SELECT relname, indnatts, indnkeyatts, indkey::text, split_part(pg_get_indexdef(indexrelid), 'USING', 2) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indrelid = 't'::regclass ORDER BY 1;
SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
SELECT constraint_name::text, column_name::text FROM information_schema.key_column_usage WHERE table_name = 't' ORDER BY 1;
INSERT INTO t VALUES (1, 1, 1), (2, 1, 2);
ALTER TABLE t DROP "B 2";
INSERT INTO t VALUES (1, 1), (2, 1), (2, 2) ON CONFLICT DO NOTHING;
ALTER TABLE t DROP c;
INSERT INTO t VALUES (1, 1);
SELECT indexname FROM pg_indexes WHERE tablename = 't';
