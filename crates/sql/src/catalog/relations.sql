-- The emulated catalog: common table expressions in SQLite's dialect, each after its dependencies.
-- One that clients can read lists its columns with their PostgreSQL types.
--
-- An object's OID is twice its rowid in sqlite_schema plus 16384, plus 2^19 in the temp schema and 1 in a
-- schema that is not on the search path. What has no row there adds a multiple of 2^20 to its table's OID:
-- 1 for its sequence, 3n + 2 for the index of the nth key, and 3n + 4 for the nth check or foreign key.
-- A key's constraint adds 2^20 to its index's OID.

tenure_schemas AS (
  SELECT 2 * rowid + 16384 AS oid, name AS prefix, substr(name, 1, length(name) - 3) AS name
  FROM main.sqlite_schema WHERE type = 'view' AND name GLOB '*"."'
);

tenure_objects AS (
  SELECT 2 * rowid + 16384 + (1 << 19) AS oid, 2201 AS namespace, 'temp' AS schema_name, type, name,
    lower(tbl_name) AS table_key, sql
  FROM temp.sqlite_schema WHERE name NOT GLOB 'sqlite_*'
  UNION ALL
  SELECT 2 * o.rowid + 16384 + (s.oid IS NOT NULL), ifnull(s.oid, 2200), 'main',
    iif(type = 'view' AND instr(sql, '/*tenure {"placeholder"'), 'sequence', type),
    iif(type = 'trigger', o.name, substr(o.name, ifnull(length(prefix), 0) + 1)), lower(tbl_name), sql
  FROM main.sqlite_schema o LEFT JOIN tenure_schemas s ON instr(tbl_name, prefix) = 1
  WHERE o.name NOT GLOB 'sqlite_*' AND o.name IS NOT prefix
);

pg_namespace(oid oid, nspname name, nspowner oid, nspacl aclitem[]) AS (
  VALUES (11, 'pg_catalog', 10, NULL), (2200, 'public', 10, NULL), (2201, 'pg_temp', 10, NULL)
  UNION ALL
  SELECT oid, name, 10, NULL FROM tenure_schemas
);

tenure_descriptions AS (
  SELECT oid, namespace, schema_name, name, table_key, tenure_describe_relation(sql) ->> 'columns' AS columns
  FROM tenure_objects WHERE type IN ('table', 'view')
);

tenure_columns AS (
  SELECT t.oid AS table_oid, t.name AS table_name, t.namespace, c.key + 1 AS number,
    c.value ->> 'name' AS name, c.value ->> 'type' AS type_oid, c.value ->> 'modifier' AS modifier,
    c.value ->> 'is_not_null' IS 1 AS is_not_null,
    iif(c.value ->> 'default_value' IS NULL, c.value ->> 'default',
      quote(pg_cast_local(c.value ->> 'default_value', c.value ->> 'type', 25, -1, 1)) || '::' || format_type(c.value ->> 'type')) AS default_sql,
    ifnull(c.value ->> 'identity', '') AS identity, c.value ->> 'is_generated' IS 1 AS is_generated
  FROM tenure_descriptions t, json_each(t.columns) c
  UNION ALL
  SELECT t.oid, t.name, t.namespace, c.cid + 1, c.name, tenure_column_type(c.type), -1, false, NULL, '', false
  FROM tenure_descriptions t, pragma_table_info(t.table_key, t.schema_name) c WHERE t.columns IS NULL
);

tenure_indexes AS (
  SELECT o.oid + iif(o.type = 'table', (3 * i.key + 2) << 20, 0) AS oid, t.oid AS table_oid, t.namespace,
    t.name AS table_name, i.value ->> 'name' AS name, i.value ->> 'kind' AS kind, i.value AS description
  FROM tenure_objects o JOIN tenure_objects t USING (namespace, table_key)
    CROSS JOIN json_each(tenure_describe_indexes(o.sql, t.sql)) i
  WHERE o.type IN ('table', 'index') AND t.type = 'table'
);

tenure_constraints AS (
  SELECT oid + (1 << 20) AS oid, name, kind, table_oid, table_name, namespace, oid AS index_oid,
    NULL AS schema_name, NULL AS parent_key, description,
    (SELECT json_group_array(k.value ->> 0) FROM json_each(description, '$.keys') k) AS numbers
  FROM tenure_indexes WHERE kind IS NOT NULL
  UNION ALL
  SELECT t.oid + ((3 * c.key + 4) << 20), c.value ->> 'name', c.value ->> 'kind', t.oid, t.name,
    t.namespace, 0, t.schema_name, lower(c.value ->> 'parent'), c.value, c.value ->> 'numbers'
  FROM tenure_objects t CROSS JOIN json_each(tenure_describe_constraints(t.sql)) c WHERE t.type = 'table'
);

-- Not in PostgreSQL: what unnesting pg_index.indkey, or a constraint's conkey, yields there. An expression has attnum 0.
pg_tenure_index_keys(indexrelid oid, position int4, attnum int2, definition text, is_descending bool) AS (
  SELECT i.oid, k.key + 1, k.value ->> 0, k.value ->> 1, k.value ->> 2
  FROM tenure_indexes i, json_each(i.description, iif(i.kind IS NULL, '$.attributes', '$.keys')) k
);

-- Not in PostgreSQL: one row for each column of a foreign key. A legacy key that names no columns of
-- its parent references the primary key.
pg_tenure_foreign_keys(
  oid oid, position int4, column_name name, parent_oid oid, parent_name name, parent_column_name name,
  on_update text, on_delete text
) AS (
  SELECT c.oid, f.key + 1, f.value, p.oid, p.name,
    coalesce(c.description -> 'parent_columns' ->> f.key, i.description -> 'keys' -> f.key ->> 1),
    c.description ->> 'on_update', c.description ->> 'on_delete'
  FROM tenure_constraints c CROSS JOIN json_each(c.description, '$.columns') f
    LEFT JOIN tenure_objects p ON (p.type, p.schema_name, p.table_key) = ('table', c.schema_name, c.parent_key)
    LEFT JOIN tenure_indexes i ON i.table_oid = p.oid AND i.kind = 'p'
);

tenure_sequences AS (
  SELECT oid + (1 << 20) AS oid, oid AS table_oid, namespace, s.value ->> 'name' AS name, s.value AS description
  FROM tenure_objects o CROSS JOIN json_each(tenure_describe_relation(sql)) s
  WHERE o.type = 'table' AND instr(sql, '"sequence":') AND s.key = 'sequence' AND s.type = 'object'
);

tenure_relations AS (
  SELECT oid, name, namespace, CASE type WHEN 'table' THEN 'r' WHEN 'view' THEN 'v' ELSE 'S' END AS kind
  FROM tenure_objects WHERE type IN ('table', 'view', 'sequence')
  UNION ALL
  SELECT oid, name, namespace, 'i' FROM tenure_indexes
  UNION ALL
  SELECT oid, name, namespace, 'S' FROM tenure_sequences
);

tenure_names AS (
  SELECT r.oid AS tenure_key, concat_ws('.', pg_quote_ident(s.name), pg_quote_ident(r.name)) AS tenure_value
  FROM tenure_relations r LEFT JOIN tenure_schemas s ON s.oid = r.namespace
  UNION ALL
  VALUES (1259, 'pg_class')
);

-- Each result of tenure_fold_name that denotes a relation, temp relations first.
tenure_references AS (
  SELECT s.value || '.' || n.value AS tenure_key, r.oid AS tenure_value
  FROM tenure_relations r JOIN pg_namespace p ON p.oid = r.namespace,
    json_each(json_array(iif(r.oid % 2 = 0, '', NULL), nspname)) s,
    json_each(json_array(r.oid, r.name, iif(
      r.oid IN (SELECT oid FROM tenure_objects WHERE NOT instr(sql, '/*tenure ')
        OR instr(sql, '/*tenure ') = instr(sql, '/*tenure {"ignores_case"')), lower(r.name), NULL))) n
  UNION ALL
  VALUES ('.pg_class', 1259), ('pg_catalog.pg_class', 1259)
);

tenure_serial_columns AS (
  SELECT json_array(r.tenure_key, description ->> 'column_name') AS tenure_key,
    pg_quote_ident(nspname) || '.' || pg_quote_ident(s.name) AS tenure_value
  FROM tenure_references r CROSS JOIN tenure_sequences s ON s.table_oid = r.tenure_value
    CROSS JOIN pg_namespace n ON n.oid = s.namespace
);

tenure_definitions AS (
  SELECT oid AS tenure_key, sql AS tenure_value FROM tenure_objects WHERE type = 'trigger'
  UNION ALL
  SELECT k.value, tenure_describe_relation(sql) ->> 'query'
  FROM tenure_objects o, json_each(json_array(o.oid, o.name)) k WHERE o.type = 'view'
  UNION ALL
  SELECT oid, description ->> 'definition' FROM tenure_indexes
  UNION ALL
  SELECT oid, coalesce(description ->> 'constraint', description ->> 'definition')
    || iif(description -> 'parent_columns' = '[]', (
      SELECT printf('(%s)', group_concat(parent_column_name, ', ' ORDER BY position))
      FROM pg_tenure_foreign_keys f WHERE f.oid = c.oid), '')
    || ifnull(description ->> 'clauses', '')
  FROM tenure_constraints c
);

-- Without its argument `pretty`, pg_get_constraintdef puts a check's operator in parentheses.
tenure_verbose_definitions AS (
  SELECT tenure_key, iif(tenure_value GLOB 'CHECK (*[ <>=~]*)*',
    'CHECK (' || substr(rtrim(tenure_value, ' NOTVALID'), 7) || ')' || iif(tenure_value GLOB '*D', ' NOT VALID', ''),
    tenure_value) AS tenure_value
  FROM tenure_definitions
);

pg_am(oid oid, amname name) AS (VALUES (2, 'heap'), (403, 'btree'));

pg_class(
  oid oid, relname name, relnamespace oid, relkind "char", relowner oid, relam oid, relpersistence "char",
  relchecks int2, relhasindex bool, relhastriggers bool, relhasrules bool, relhassubclass bool,
  relrowsecurity bool, relforcerowsecurity bool, relispartition bool, reltablespace oid, reloftype oid,
  reltoastrelid oid, relreplident "char", reltuples float4, relpages int4, relpartbound pg_node_tree,
  reloptions text[], relacl aclitem[]
) AS (
  SELECT r.oid, r.name, r.namespace, r.kind, 10, CASE r.kind WHEN 'r' THEN 2 WHEN 'i' THEN 403 ELSE 0 END,
    iif(r.namespace = 2201, 't', 'p'), ifnull(c.check_count, 0),
    r.oid IN (SELECT table_oid FROM tenure_indexes),
    -- psql lists foreign keys only for a table with triggers, which implement them in PostgreSQL.
    r.kind IN ('r', 'v'),
    false, false, false, false, false, 0, 0, 0, 'd', -1.0, 0, NULL, NULL, NULL
  FROM tenure_relations r LEFT JOIN (
    SELECT table_oid, count(*) AS check_count FROM tenure_constraints WHERE kind = 'c' GROUP BY table_oid
  ) c ON c.table_oid = r.oid
);

pg_type(
  oid oid, typname name, typlen int2, typcategory "char", typelem oid, typarray oid, typnamespace oid,
  typtype "char", typdelim "char", typbasetype oid, typrelid oid, typcollation oid, typtypmod int4,
  typnotnull bool, typdefault text, typinput regproc
) AS (
  SELECT *, 11, 'b', ',', 0, 0, 0, -1, false, NULL, CASE
      WHEN name GLOB '_*' THEN 'array_in'
      WHEN name IN ('date', 'interval', 'numeric', 'uuid') OR name GLOB 'time*' OR name GLOB '[jp]*' THEN name || '_in'
      ELSE name || 'in' END
  FROM (
    SELECT oid, name, size, CASE
        WHEN name = 'bool' THEN 'B'
        WHEN name = 'int2vector' THEN 'A'
        WHEN name = 'interval' THEN 'T'
        WHEN name IN ('char', 'pg_node_tree') THEN 'Z'
        WHEN name IN ('text', 'name', 'bpchar', 'varchar') THEN 'S'
        WHEN name = 'date' OR name GLOB 'time*' THEN 'D'
        WHEN name IN ('numeric', 'oid') OR name GLOB '*[248]' OR name GLOB 'reg*' THEN 'N'
        ELSE 'U' END,
      iif(name = 'int2vector', 21, 0), array_oid
    FROM tenure_types
    UNION ALL
    SELECT array_oid, '_' || name, -1, 'A', oid, 0 FROM tenure_types WHERE array_oid <> 0
  )
);

pg_attribute(
  attrelid oid, attname name, attnum int2, atttypid oid, atttypmod int4, attlen int2, attnotnull bool,
  atthasdef bool, attidentity "char", attgenerated "char", attisdropped bool, attcollation oid,
  attstorage "char", attcompression "char", attstattarget int4
) AS (
  SELECT table_oid, c.name, number, type_oid, modifier, ifnull(t.size, -1), is_not_null,
    default_sql IS NOT NULL, identity, iif(is_generated, 's', ''), false, 0, 'p', '', -1
  FROM tenure_columns c LEFT JOIN tenure_types t ON t.oid = c.type_oid
);

pg_attrdef(adrelid oid, adnum int2, adbin pg_node_tree) AS (
  SELECT table_oid, number, default_sql FROM tenure_columns WHERE default_sql IS NOT NULL
);

pg_index(
  indexrelid oid, indrelid oid, indisprimary bool, indisunique bool, indnkeyatts int2, indnatts int2,
  indpred pg_node_tree, indkey int2vector, indoption int2vector, indisvalid bool, indimmediate bool, indisclustered bool,
  indisreplident bool, indnullsnotdistinct bool
) AS (
  SELECT oid, table_oid, kind IS 'p', description ->> 'is_unique', json_array_length(description, '$.keys'),
    json_array_length(description, '$.attributes'), description ->> 'predicate',
    (SELECT group_concat(k.value ->> 0, ' ') FROM json_each(description, '$.attributes') k),
    -- 3 is PostgreSQL's value for a plain DESC.
    (SELECT group_concat(3 * (k.value ->> 2), ' ') FROM json_each(description, '$.keys') k),
    true, true, false, false, false
  FROM tenure_indexes
);

tenure_actions(name text, code text) AS (
  VALUES ('NO ACTION', 'a'), ('RESTRICT', 'r'), ('CASCADE', 'c'), ('SET NULL', 'n'), ('SET DEFAULT', 'd')
);

pg_constraint(
  oid oid, conname name, contype "char", connamespace oid, conrelid oid, conindid oid, confrelid oid,
  conkey int2[], confupdtype "char", confdeltype "char", condeferrable bool, condeferred bool,
  convalidated bool, conparentid oid
) AS (
  SELECT c.oid, c.name, kind, c.namespace, table_oid, index_oid, ifnull(p.oid, 0), numbers,
    ifnull((SELECT code FROM tenure_actions a WHERE a.name = description ->> 'on_update'), ' '),
    ifnull((SELECT code FROM tenure_actions a WHERE a.name = description ->> 'on_delete'), ' '),
    description ->> 'is_deferrable' IS 1, description ->> 'is_deferred' IS 1,
    description ->> 'is_validated' IS NOT 0, 0
  FROM tenure_constraints c
    LEFT JOIN tenure_objects p ON (p.type, p.schema_name, p.table_key) = ('table', c.schema_name, c.parent_key)
);

-- Not in PostgreSQL: the columns of each constraint and index, as arrays.
pg_tenure_key_columns(oid oid, column_names name[], orderings text[], has_expression bool) AS (
  SELECT c.oid, json_group_array(a.name ORDER BY n.key) FILTER (WHERE a.name IS NOT NULL), NULL, false
  FROM tenure_constraints c LEFT JOIN json_each(c.numbers) n
    LEFT JOIN tenure_columns a ON a.table_oid = c.table_oid AND a.number = n.value
  GROUP BY c.oid
  UNION ALL
  SELECT indexrelid, json_group_array(iif(attnum = 0, NULL, definition) ORDER BY position),
    json_group_array(iif(is_descending, 'DESC', 'ASC') ORDER BY position), min(attnum) = 0
  FROM pg_tenure_index_keys GROUP BY indexrelid
);

pg_trigger(oid oid, tgname name, tgrelid oid, tgenabled "char", tgisinternal bool, tgparentid oid) AS (
  SELECT g.oid, g.name, t.oid, 'O', false, 0
  FROM tenure_objects g JOIN tenure_objects t USING (table_key)
  WHERE g.type = 'trigger' AND t.type IN ('table', 'view')
);

pg_depend(classid oid, objid oid, refclassid oid, refobjid oid, refobjsubid int4, deptype "char") AS (
  SELECT 1259, oid, 1259, table_oid, description ->> 'column_number', iif(description ->> 'is_identity', 'i', 'a')
  FROM tenure_sequences
);

pg_sequence(
  seqrelid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool
) AS (
  SELECT oid, description ->> 'start', 1, description ->> 'maximum', 1, 1, false FROM tenure_sequences
);

pg_range(rngtypid oid, rngsubtype oid) AS (SELECT 0, 0 WHERE false);

pg_collation(oid oid, collname name, collnamespace oid) AS (SELECT 0, '', 0 WHERE false);

pg_opclass(oid oid, opcname name, opcdefault bool) AS (SELECT 0, '', true WHERE false);

pg_enum(oid oid, enumtypid oid, enumsortorder float4, enumlabel name) AS (SELECT 0, 0, 0.0, '' WHERE false);

pg_settings(name text, setting text) AS (VALUES ('max_index_keys', '32'), ('default_transaction_isolation', current_setting('default_transaction_isolation')));

pg_description(objoid oid, classoid oid, objsubid int4, description text) AS (
  SELECT 0, 0, 0, '' WHERE false
);

pg_inherits(inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool) AS (
  SELECT 0, 0, 0, false WHERE false
);

pg_tables(schemaname name, tablename name, tableowner name) AS (
  SELECT n.nspname, o.name, pg_get_userbyid(10)
  FROM tenure_objects o JOIN pg_namespace n ON n.oid = o.namespace WHERE o.type = 'table'
);

pg_views(schemaname name, viewname name, viewowner name, definition text) AS (
  SELECT n.nspname, o.name, pg_get_userbyid(10), tenure_describe_relation(o.sql) ->> 'query'
  FROM tenure_objects o JOIN pg_namespace n ON n.oid = o.namespace WHERE o.type = 'view'
);

pg_indexes(schemaname name, tablename name, indexname name, indexdef text) AS (
  SELECT n.nspname, i.table_name, i.name, i.description ->> 'definition'
  FROM tenure_indexes i JOIN pg_namespace n ON n.oid = i.namespace
);

information_schema_table_constraints(
  constraint_schema name, constraint_name name, table_schema name, table_name name,
  constraint_type varchar, is_deferrable varchar, initially_deferred varchar
) AS (
  SELECT n.nspname, c.name, n.nspname, c.table_name,
    CASE c.kind WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END,
    iif(description ->> 'is_deferrable', 'YES', 'NO'), iif(description ->> 'is_deferred', 'YES', 'NO')
  FROM tenure_constraints c JOIN pg_namespace n ON n.oid = c.namespace
);

information_schema_key_column_usage(
  constraint_schema name, constraint_name name, table_schema name, table_name name, column_name name,
  ordinal_position int4
) AS (
  SELECT n.nspname, c.name, n.nspname, c.table_name, coalesce(k.definition, f.column_name),
    coalesce(k.position, f.position)
  FROM tenure_constraints c JOIN pg_namespace n ON n.oid = c.namespace
    LEFT JOIN pg_tenure_index_keys k ON k.indexrelid = c.index_oid
    LEFT JOIN pg_tenure_foreign_keys f ON f.oid = c.oid
  WHERE c.kind <> 'c'
);

information_schema_tables(table_catalog name, table_schema name, table_name name, table_type varchar) AS (
  SELECT current_database(), n.nspname, o.name,
    CASE WHEN o.type = 'view' THEN 'VIEW' WHEN o.namespace <> 2201 THEN 'BASE TABLE' ELSE 'LOCAL TEMPORARY' END
  FROM tenure_objects o JOIN pg_namespace n ON n.oid = o.namespace WHERE o.type IN ('table', 'view')
);

information_schema_columns(
  table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4, column_default varchar,
  is_nullable varchar, data_type varchar, udt_name name, character_maximum_length int4,
  numeric_precision int4, numeric_scale int4, datetime_precision int4, is_identity varchar,
  is_generated varchar
) AS (
  SELECT current_database(), n.nspname, c.table_name, c.name, c.number, iif(c.is_generated, NULL, c.default_sql),
    iif(c.is_not_null, 'NO', 'YES'), format_type(c.type_oid), t.name,
    CASE WHEN t.name IN ('varchar', 'bpchar') AND modifier >= 0 THEN modifier - 4 END,
    CASE WHEN t.name GLOB 'int?' THEN 8 * t.size WHEN t.name GLOB 'float?' THEN iif(t.size = 4, 24, 53)
      WHEN t.name = 'numeric' AND modifier >= 0 THEN modifier >> 16 END,
    CASE WHEN t.name GLOB 'int?' THEN 0 WHEN t.name = 'numeric' AND modifier >= 0 THEN (modifier - 4) & 65535 END,
    CASE WHEN t.name = 'date' THEN 0 WHEN t.name GLOB 'time*' OR t.name = 'interval' THEN iif(modifier < 0, 6, modifier) END,
    iif(c.identity = '', 'NO', 'YES'), iif(c.is_generated, 'ALWAYS', 'NEVER')
  FROM tenure_columns c JOIN pg_namespace n ON n.oid = c.namespace
    LEFT JOIN tenure_types t ON t.oid = c.type_oid
);
