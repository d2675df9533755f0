-- The emulated catalog: common table expressions in SQLite's dialect, each after its dependencies.
--
-- An object's OID is its rowid in sqlite_schema plus 16384, plus 2^23 in the temp schema. What has no
-- row there adds a multiple of 2^24 to its table's OID: 1 for the primary key's index, 2 for the
-- primary key, 4 + n for the nth foreign key and 128 + n for the nth CHECK. A unique constraint adds
-- 3 * 2^24 to its index's OID. Columns that a lookup function reads start with "tenure_", so that they
-- never hide a column of the calling query.

tenure_objects AS MATERIALIZED (
  SELECT rowid + 16384 AS oid, 2200 AS namespace, 'main' AS schema_name, type, name, tbl_name, sql
  FROM main.sqlite_schema WHERE tbl_name NOT GLOB 'sqlite_*'
  UNION ALL
  SELECT rowid + 16384 + (1 << 23), 2201, 'temp', type, name, tbl_name, sql
  FROM temp.sqlite_schema WHERE tbl_name NOT GLOB 'sqlite_*'
);

tenure_columns AS (
  SELECT t.oid AS table_oid, t.name AS table_name, t.namespace, CAST(c.cid + 1 AS INTEGER) AS number,
    CAST(c.name AS TEXT) AS name, CAST(tenure_column_type(c.type) AS INTEGER) AS type_oid,
    c."notnull" OR c.pk > 0 AND (c.type LIKE 'INTEGER' AND NOT EXISTS (
      SELECT 1 FROM pragma_index_list(t.name, t.schema_name) WHERE origin = 'pk')) AS is_not_null,
    CAST(c.dflt_value AS TEXT) AS default_sql,
    c.pk > 0 AND NOT EXISTS (
      SELECT 1 FROM pragma_index_list(t.name, t.schema_name) WHERE origin = 'pk') AS is_rowid
  FROM tenure_objects t, pragma_table_xinfo(t.name, t.schema_name) c
  WHERE t.type IN ('table', 'view') AND c.hidden <> 1
);

tenure_indexes AS MATERIALIZED (
  SELECT t.oid + (1 << 24) AS oid, t.oid AS table_oid, t.namespace, t.name AS table_name,
    t.name || '_pkey' AS name, 'p' AS kind, true AS is_unique, t.oid + (2 << 24) AS constraint_oid,
    group_concat(c.name, ', ' ORDER BY c.pk) AS key, count(*) AS key_count, NULL AS sql,
    json_group_array(json_array(c.cid + 1, c.name, 0) ORDER BY c.pk) AS columns
  FROM tenure_objects t, pragma_table_info(t.name, t.schema_name) c
  WHERE t.type = 'table' AND c.pk > 0 GROUP BY t.oid
  UNION ALL
  SELECT o.oid, t.oid, t.namespace, t.name,
    iif(i.origin = 'u', t.name || '_' || group_concat(c.name, '_' ORDER BY c.seqno) || '_key', o.name),
    -- ALTER TABLE ... ADD PRIMARY KEY creates an index of this name.
    iif(i."unique" AND o.name = t.name || '_pkey', 'p', CAST(i.origin AS TEXT)),
    i."unique" <> 0, o.oid + (3 << 24), group_concat(c.name, ', ' ORDER BY c.seqno), count(*), o.sql,
    json_group_array(json_array(max(c.cid + 1, 0), c.name, c."desc") ORDER BY c.seqno)
  FROM tenure_objects t, pragma_index_list(t.name, t.schema_name) i,
    pragma_index_xinfo(i.name, t.schema_name) c, tenure_objects o
  WHERE t.type = 'table' AND i.origin <> 'pk' AND c.key AND o.name = i.name AND o.type = 'index'
    AND o.namespace = t.namespace
  GROUP BY o.oid
);

-- Not in PostgreSQL: what unnesting pg_index.indkey yields there. An expression has attnum 0.
pg_tenure_index_keys AS MATERIALIZED (
  SELECT CAST(i.oid AS INTEGER) AS indexrelid, CAST(k.key + 1 AS INTEGER) AS position,
    CAST(k.value ->> 0 AS INTEGER) AS attnum, k.value ->> 2 <> 0 AS is_descending,
    CAST(coalesce(k.value ->> 1, tenure_index_parts(i.sql) -> 'keys' ->> k.key) AS TEXT) AS definition
  FROM tenure_indexes i, json_each(i.columns) k
);

-- One row for each column of a foreign key. A key that names no columns references the primary key.
pg_tenure_foreign_keys AS MATERIALIZED (
  SELECT t.oid + CAST((4 + f.id) << 24 AS INTEGER) AS oid, CAST(f.seq + 1 AS INTEGER) AS position,
    CAST(f."from" AS TEXT) AS column_name, CAST(f.on_update AS TEXT) AS on_update,
    CAST(f.on_delete AS TEXT) AS on_delete,
    CAST(coalesce(f."to", (SELECT name FROM pragma_table_info(f."table", t.schema_name)
      WHERE pk = f.seq + 1)) AS TEXT) AS parent_column_name
  FROM tenure_objects t, pragma_foreign_key_list(t.name, t.schema_name) f WHERE t.type = 'table'
);

tenure_constraints AS MATERIALIZED (
  SELECT constraint_oid AS oid, name, kind, table_oid, namespace, oid AS index_oid, 0 AS parent_oid,
    iif(kind = 'p', 'PRIMARY KEY (', 'UNIQUE (') || key || ')' AS sql
  FROM tenure_indexes WHERE kind IN ('p', 'u')
  UNION ALL
  SELECT t.oid + CAST((4 + f.id) << 24 AS INTEGER),
    t.name || '_' || group_concat(f."from", '_' ORDER BY f.seq) || '_fkey', 'f', t.oid, t.namespace, 0,
    coalesce((SELECT p.oid FROM tenure_objects p WHERE p.type = 'table' AND p.namespace = t.namespace
      AND p.name = f."table" COLLATE NOCASE), 0),
    'FOREIGN KEY (' || group_concat(f."from", ', ' ORDER BY f.seq) || ') REFERENCES ' || f."table"
      || coalesce('(' || group_concat(coalesce(f."to", (SELECT name FROM pragma_table_info(f."table", t.schema_name)
        WHERE pk = f.seq + 1)), ', ' ORDER BY f.seq) || ')', '')
      || iif(f.on_update = 'NO ACTION', '', ' ON UPDATE ' || f.on_update)
      || iif(f.on_delete = 'NO ACTION', '', ' ON DELETE ' || f.on_delete)
  FROM tenure_objects t, pragma_foreign_key_list(t.name, t.schema_name) f
  WHERE t.type = 'table' GROUP BY t.oid, f.id
  UNION ALL
  SELECT t.oid + CAST((128 + c.key) << 24 AS INTEGER),
    CAST(coalesce(c.value ->> 0, t.name || '_check' || iif(c.key = 0, '', c.key)) AS TEXT),
    'c', t.oid, t.namespace, 0, 0, CAST(c.value ->> 1 AS TEXT)
  FROM tenure_objects t, json_each(tenure_check_constraints(t.sql)) c WHERE t.type = 'table'
);

tenure_relations AS MATERIALIZED (
  SELECT oid, name, namespace, iif(type = 'table', 'r', 'v') AS kind
  FROM tenure_objects WHERE type IN ('table', 'view')
  UNION ALL
  SELECT oid, name, namespace, 'i' FROM tenure_indexes
);

tenure_names(tenure_oid, tenure_name) AS (SELECT CAST(oid AS INTEGER), name FROM tenure_relations);

-- Each text that denotes a relation in a cast to regclass.
tenure_references(tenure_oid, tenure_reference) AS (
  SELECT r.oid, s.value COLLATE NOCASE
  FROM tenure_relations r,
    json_each(json_array(r.name, '"' || r.name || '"', 'public.' || r.name, CAST(r.oid AS TEXT))) s
);

tenure_definitions(tenure_oid, tenure_sql) AS (
  SELECT CAST(oid AS INTEGER), sql FROM (
    SELECT oid, sql FROM tenure_objects WHERE type IN ('view', 'trigger')
    UNION ALL
    SELECT oid, sql FROM tenure_constraints
    UNION ALL
    SELECT oid, 'CREATE ' || iif(is_unique, 'UNIQUE ', '') || 'INDEX ' || name || ' ON ' || table_name
      || ' USING btree ' || coalesce(substr(sql, instr(sql, '(')), '(' || key || ')')
    FROM tenure_indexes
  )
);

pg_namespace(oid, nspname, nspowner, nspacl) AS (
  VALUES (11, 'pg_catalog', 10, NULL), (2200, 'public', 10, NULL), (2201, 'pg_temp', 10, NULL)
);

pg_am(oid, amname) AS (VALUES (2, 'heap'), (403, 'btree'));

pg_class AS (
  SELECT CAST(r.oid AS INTEGER) AS oid, r.name AS relname, r.namespace AS relnamespace, r.kind AS relkind,
    10 AS relowner, CASE r.kind WHEN 'r' THEN 2 WHEN 'i' THEN 403 ELSE 0 END AS relam,
    iif(r.namespace = 2200, 'p', 't') AS relpersistence,
    (SELECT count(*) FROM tenure_constraints WHERE table_oid = r.oid AND kind = 'c') AS relchecks,
    r.oid IN (SELECT table_oid FROM tenure_indexes) AS relhasindex,
    -- psql lists foreign keys only for a table with triggers, which implement them in PostgreSQL.
    r.kind <> 'i' AS relhastriggers,
    false AS relhasrules, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    false AS relispartition, 0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid, 'd' AS relreplident,
    -1 AS reltuples, 0 AS relpages, NULL AS relpartbound, NULL AS reloptions, NULL AS relacl
  FROM tenure_relations r
);

pg_type AS (
  SELECT CAST(oid AS INTEGER) AS oid, name AS typname, 11 AS typnamespace, size AS typlen, 'b' AS typtype,
    category AS typcategory, ',' AS typdelim, element_oid AS typelem, array_oid AS typarray,
    0 AS typbasetype, 0 AS typrelid, 0 AS typcollation, -1 AS typtypmod, false AS typnotnull
  FROM (
    SELECT oid, name, size, 'U' AS category, 0 AS element_oid, array_oid FROM tenure_types
    UNION ALL
    SELECT array_oid, '_' || name, -1, 'A', oid, 0 FROM tenure_types
  )
);

pg_attribute AS (
  SELECT CAST(table_oid AS INTEGER) AS attrelid, name AS attname, number AS attnum, type_oid AS atttypid,
    -1 AS atttypmod, is_not_null AS attnotnull, default_sql IS NOT NULL AS atthasdef, false AS attisdropped,
    0 AS attcollation, iif(is_rowid, 'd', '') AS attidentity,
    '' AS attgenerated, 'p' AS attstorage, '' AS attcompression,
    -1 AS attstattarget, (SELECT size FROM tenure_types WHERE oid = type_oid) AS attlen
  FROM tenure_columns
);

pg_attrdef AS (
  SELECT table_oid AS adrelid, number AS adnum, default_sql AS adbin
  FROM tenure_columns WHERE default_sql IS NOT NULL
);

pg_index AS (
  SELECT CAST(oid AS INTEGER) AS indexrelid, CAST(table_oid AS INTEGER) AS indrelid,
    kind = 'p' AS indisprimary, is_unique AS indisunique, key_count AS indnkeyatts, true AS indisvalid,
    true AS indimmediate, false AS indisclustered, false AS indisreplident, false AS indnullsnotdistinct,
    CAST(tenure_index_parts(sql) ->> 'predicate' AS TEXT) AS indpred,
    (SELECT group_concat(k.value ->> 0, ' ') FROM json_each(columns) k) AS indkey,
    -- 3 is PostgreSQL's value for a plain DESC.
    (SELECT group_concat(3 * (k.value ->> 2), ' ') FROM json_each(columns) k) AS indoption
  FROM tenure_indexes
);

pg_constraint AS (
  SELECT CAST(oid AS INTEGER) AS oid, name AS conname, kind AS contype, namespace AS connamespace,
    CAST(table_oid AS INTEGER) AS conrelid, index_oid AS conindid, CAST(parent_oid AS INTEGER) AS confrelid,
    0 AS conparentid, false AS condeferrable, false AS condeferred, true AS convalidated
  FROM tenure_constraints
);

pg_trigger AS (
  SELECT g.oid, g.name AS tgname, CAST(t.oid AS INTEGER) AS tgrelid, 'O' AS tgenabled,
    false AS tgisinternal, 0 AS tgparentid
  FROM tenure_objects g, tenure_objects t
  WHERE g.type = 'trigger' AND t.type IN ('table', 'view') AND t.name = g.tbl_name COLLATE NOCASE
);

pg_collation AS (SELECT 0 AS oid, '' AS collname WHERE false);

pg_opclass AS (SELECT 0 AS oid, '' AS opcname, true AS opcdefault WHERE false);

pg_settings(name, setting) AS (VALUES ('max_index_keys', '32'));

pg_description AS (
  SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false
);

pg_inherits AS (
  SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending WHERE false
);

pg_tables AS (
  SELECT n.nspname AS schemaname, o.name AS tablename, pg_get_userbyid(10) AS tableowner
  FROM tenure_objects o JOIN pg_namespace n ON n.oid = o.namespace WHERE o.type = 'table'
);

pg_indexes AS (
  SELECT n.nspname AS schemaname, i.table_name AS tablename, i.name AS indexname, d.tenure_sql AS indexdef
  FROM tenure_indexes i JOIN pg_namespace n ON n.oid = i.namespace
    JOIN tenure_definitions d ON d.tenure_oid = i.oid
);

information_schema_table_constraints AS (
  SELECT n.nspname AS constraint_schema, c.name AS constraint_name, n.nspname AS table_schema,
    t.name AS table_name, CASE c.kind WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE'
      WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END AS constraint_type
  FROM tenure_constraints c JOIN tenure_objects t ON t.oid = c.table_oid
    JOIN pg_namespace n ON n.oid = c.namespace
);

information_schema_key_column_usage AS (
  SELECT n.nspname AS constraint_schema, c.name AS constraint_name, n.nspname AS table_schema,
    t.name AS table_name, coalesce(k.definition, f.column_name) AS column_name,
    coalesce(k.position, f.position) AS ordinal_position
  FROM tenure_constraints c JOIN tenure_objects t ON t.oid = c.table_oid
    JOIN pg_namespace n ON n.oid = c.namespace
    LEFT JOIN pg_tenure_index_keys k ON k.indexrelid = c.index_oid
    LEFT JOIN pg_tenure_foreign_keys f ON f.oid = c.oid
  WHERE c.kind <> 'c'
);

information_schema_tables AS (
  SELECT n.nspname AS table_schema, o.name AS table_name,
    iif(o.type = 'table', 'BASE TABLE', 'VIEW') AS table_type
  FROM tenure_objects o JOIN pg_namespace n ON n.oid = o.namespace WHERE o.type IN ('table', 'view')
);

information_schema_columns AS (
  SELECT n.nspname AS table_schema, c.table_name, c.name AS column_name, c.number AS ordinal_position,
    c.default_sql AS column_default, iif(c.is_not_null, 'NO', 'YES') AS is_nullable,
    format_type(c.type_oid) AS data_type
  FROM tenure_columns c JOIN pg_namespace n ON n.oid = c.namespace
);
