-- One row for each column of a table or a populated materialized view.
, tables AS MATERIALIZED (SELECT oid, name, relkind, pg_table_size(oid) AS size FROM relations WHERE relkind IN ('r', 'm') AND relispopulated)
SELECT t.oid, name, size, attname::text, attgenerated <> '', coalesce(attnum = ANY (column_numbers), false),
    atttypid = ANY ('{int2, int4, int8, uuid, date, timestamp, timestamptz, text, varchar}'::regtype[]), relkind = 'm'
FROM tables t JOIN attributes ON attrelid = t.oid LEFT JOIN identity_indexes ON indrelid = t.oid
ORDER BY size, t.oid, attnum
