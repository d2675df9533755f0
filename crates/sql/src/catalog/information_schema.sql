-- The views of information_schema, like those of views.sql. A column has the base type of PostgreSQL's domain.

CREATE VIEW _pg_constraints AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
  current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, k.*
FROM pg_constraint k JOIN pg_class t ON t.oid = conrelid JOIN pg_namespace n ON n.oid = connamespace;

-- The standard counts NOT NULL as a check.
CREATE VIEW _pg_not_null_constraints AS
SELECT nspname, (n.oid || '_' || t.oid || '_' || attnum || '_not_null')::name AS conname, relname, attname
FROM pg_attribute JOIN pg_class t ON t.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE attnotnull AND relkind = 'r';

CREATE VIEW check_constraints AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
  substr(pg_get_constraintdef(k.oid), 7)::varchar AS check_clause
FROM pg_constraint k JOIN pg_namespace n ON n.oid = connamespace WHERE contype = 'c'
UNION ALL
SELECT current_database(), nspname, conname, (attname || ' IS NOT NULL')::varchar FROM information_schema._pg_not_null_constraints;

CREATE VIEW collations AS
SELECT current_database() AS collation_catalog, nspname AS collation_schema, collname AS collation_name,
  'NO PAD'::varchar AS pad_attribute
FROM pg_collation JOIN pg_namespace n ON n.oid = collnamespace;

CREATE VIEW columns AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name, attname AS column_name,
  attnum::int AS ordinal_position, (CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END)::varchar AS column_default,
  iif(attnotnull OR d.typnotnull, 'NO', 'YES')::varchar AS is_nullable,
  (CASE WHEN t.typcategory = 'A' THEN 'ARRAY' WHEN tn.nspname <> 'pg_catalog' THEN 'USER-DEFINED'
    ELSE format_type(t.oid, NULL) END)::varchar AS data_type,
  information_schema._pg_char_max_length(t.oid, coalesce(d.typtypmod, atttypmod)) AS character_maximum_length,
  information_schema._pg_char_octet_length(t.oid, coalesce(d.typtypmod, atttypmod)) AS character_octet_length,
  information_schema._pg_numeric_precision(t.oid, coalesce(d.typtypmod, atttypmod)) AS numeric_precision,
  information_schema._pg_numeric_precision_radix(t.oid, coalesce(d.typtypmod, atttypmod)) AS numeric_precision_radix,
  information_schema._pg_numeric_scale(t.oid, coalesce(d.typtypmod, atttypmod)) AS numeric_scale,
  information_schema._pg_datetime_precision(t.oid, coalesce(d.typtypmod, atttypmod)) AS datetime_precision,
  NULL::varchar AS interval_type, NULL::int AS interval_precision,
  NULL::name AS character_set_catalog, NULL::name AS character_set_schema, NULL::name AS character_set_name,
  CASE WHEN collname <> 'default' THEN current_database() END AS collation_catalog,
  CASE WHEN collname <> 'default' THEN 'pg_catalog'::name END AS collation_schema,
  CASE WHEN collname <> 'default' THEN collname END AS collation_name,
  CASE WHEN d.oid IS NOT NULL THEN current_database() END AS domain_catalog, dn.nspname AS domain_schema, d.typname AS domain_name,
  current_database() AS udt_catalog, tn.nspname AS udt_schema, t.typname AS udt_name,
  NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int AS maximum_cardinality,
  attnum::name AS dtd_identifier, 'NO'::varchar AS is_self_referencing, iif(attidentity = '', 'NO', 'YES')::varchar AS is_identity,
  (CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END)::varchar AS identity_generation,
  seqstart::varchar AS identity_start, seqincrement::varchar AS identity_increment, seqmax::varchar AS identity_maximum,
  seqmin::varchar AS identity_minimum, iif(seqcycle, 'YES', 'NO')::varchar AS identity_cycle,
  iif(attgenerated = '', 'NEVER', 'ALWAYS')::varchar AS is_generated,
  (CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) END)::varchar AS generation_expression,
  iif(relkind = 'r', 'YES', 'NO')::varchar AS is_updatable
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
  LEFT JOIN pg_type d ON d.oid = atttypid AND d.typtype = 'd' LEFT JOIN pg_namespace dn ON dn.oid = d.typnamespace
  LEFT JOIN pg_type t ON t.oid = coalesce(d.typbasetype, atttypid) LEFT JOIN pg_namespace tn ON tn.oid = t.typnamespace
  LEFT JOIN pg_collation o ON o.oid = attcollation
  LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  LEFT JOIN pg_depend ON refobjid = (CASE WHEN attidentity <> '' THEN attrelid END) AND refobjsubid = attnum AND deptype = 'i'
  LEFT JOIN pg_sequence ON seqrelid = objid
WHERE relkind IN ('r', 'v') AND NOT attisdropped;

CREATE VIEW constraint_column_usage AS
SELECT k.table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
  constraint_catalog, constraint_schema, constraint_name
FROM information_schema._pg_constraints k JOIN pg_class t ON t.oid = coalesce(nullif(confrelid, 0), conrelid)
  JOIN pg_namespace n ON n.oid = relnamespace
  JOIN pg_attribute ON attrelid = t.oid AND array_position(coalesce(confkey, conkey), attnum) > 0;

CREATE VIEW constraint_table_usage AS
SELECT k.table_catalog, nspname AS table_schema, relname AS table_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema._pg_constraints k JOIN pg_class t ON t.oid = coalesce(nullif(confrelid, 0), conrelid)
  JOIN pg_namespace n ON n.oid = relnamespace
WHERE contype <> 'c';

CREATE VIEW domains AS
SELECT current_database() AS domain_catalog, n.nspname AS domain_schema, d.typname AS domain_name,
  (CASE WHEN t.typcategory = 'A' THEN 'ARRAY' WHEN tn.nspname <> 'pg_catalog' THEN 'USER-DEFINED'
    ELSE format_type(t.oid, NULL) END)::varchar AS data_type,
  information_schema._pg_char_max_length(t.oid, d.typtypmod) AS character_maximum_length,
  information_schema._pg_char_octet_length(t.oid, d.typtypmod) AS character_octet_length,
  NULL::name AS character_set_catalog, NULL::name AS character_set_schema, NULL::name AS character_set_name,
  NULL::name AS collation_catalog, NULL::name AS collation_schema, NULL::name AS collation_name,
  information_schema._pg_numeric_precision(t.oid, d.typtypmod) AS numeric_precision,
  information_schema._pg_numeric_precision_radix(t.oid, d.typtypmod) AS numeric_precision_radix,
  information_schema._pg_numeric_scale(t.oid, d.typtypmod) AS numeric_scale,
  information_schema._pg_datetime_precision(t.oid, d.typtypmod) AS datetime_precision,
  NULL::varchar AS interval_type, NULL::int AS interval_precision, d.typdefault::varchar AS domain_default,
  current_database() AS udt_catalog, tn.nspname AS udt_schema, t.typname AS udt_name,
  NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int AS maximum_cardinality,
  '1'::name AS dtd_identifier
FROM pg_type d JOIN pg_namespace n ON n.oid = d.typnamespace
  JOIN pg_type t ON t.oid = d.typbasetype JOIN pg_namespace tn ON tn.oid = t.typnamespace;

CREATE VIEW key_column_usage AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
  attname AS column_name, c.n AS ordinal_position,
  (SELECT array_position(indkey, confkey[c.n]) + 1 FROM pg_index WHERE indexrelid = conindid) AS position_in_unique_constraint
FROM information_schema._pg_constraints, information_schema._pg_expandarray(conkey) c, pg_attribute
WHERE attrelid = conrelid AND attnum = c.x AND contype <> 'c';

CREATE VIEW referential_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name,
  CASE WHEN u.oid IS NOT NULL THEN constraint_catalog END AS unique_constraint_catalog,
  nspname AS unique_constraint_schema, u.conname AS unique_constraint_name,
  (CASE k.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END)::varchar AS match_option,
  actions[strpos('arcnd', k.confupdtype)] AS update_rule, actions[strpos('arcnd', k.confdeltype)] AS delete_rule
FROM information_schema._pg_constraints k
  CROSS JOIN (SELECT '{NO ACTION,RESTRICT,CASCADE,SET NULL,SET DEFAULT}'::varchar[] AS actions) a
  LEFT JOIN pg_constraint u ON u.conrelid = k.confrelid AND +u.conindid = k.conindid AND u.contype IN ('p', 'u')
  LEFT JOIN pg_namespace n ON n.oid = u.connamespace
WHERE k.contype = 'f';

CREATE VIEW role_table_grants AS SELECT * FROM information_schema.table_privileges;

CREATE VIEW routines AS
SELECT current_database() AS specific_catalog, nspname AS specific_schema, (proname || '_' || p.oid)::name AS specific_name,
  current_database() AS routine_catalog, nspname AS routine_schema, proname AS routine_name,
  (CASE prokind WHEN 'f' THEN 'FUNCTION' WHEN 'p' THEN 'PROCEDURE' END)::varchar AS routine_type,
  (CASE WHEN prokind = 'p' THEN NULL WHEN typcategory = 'A' THEN 'ARRAY' WHEN typnamespace <> 11 THEN 'USER-DEFINED'
    ELSE format_type(prorettype, NULL) END)::varchar AS data_type,
  prosrc::varchar AS routine_definition, upper(lanname)::varchar AS external_language
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  LEFT JOIN pg_type t ON t.oid = prorettype;

CREATE VIEW schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner,
  NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema,
  NULL::name AS default_character_set_name, NULL::varchar AS sql_path
FROM pg_namespace;

CREATE VIEW sequences AS
SELECT current_database() AS sequence_catalog, schemaname AS sequence_schema, sequencename AS sequence_name, data_type::varchar,
  information_schema._pg_numeric_precision(data_type, -1) AS numeric_precision, 2 AS numeric_precision_radix, 0 AS numeric_scale,
  start_value::varchar, min_value::varchar AS minimum_value, max_value::varchar AS maximum_value,
  increment_by::varchar AS increment, iif(s.cycle, 'YES', 'NO')::varchar AS cycle_option
FROM pg_sequences s JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relname = sequencename AND relnamespace = n.oid
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'i');

CREATE VIEW table_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
  (CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END)::varchar AS constraint_type,
  iif(condeferrable, 'YES', 'NO')::varchar AS is_deferrable, iif(condeferred, 'YES', 'NO')::varchar AS initially_deferred,
  'YES'::varchar AS enforced, (CASE contype WHEN 'u' THEN 'YES' END)::varchar AS nulls_distinct
FROM information_schema._pg_constraints
UNION ALL
SELECT current_database(), nspname, conname, current_database(), nspname, relname, 'CHECK', 'NO', 'NO', 'YES', NULL
FROM information_schema._pg_not_null_constraints;

CREATE VIEW table_privileges AS
SELECT current_user AS grantor, current_user AS grantee, table_catalog, table_schema, table_name, privilege_type,
  'YES'::varchar AS is_grantable, iif(privilege_type = 'SELECT', 'YES', 'NO')::varchar AS with_hierarchy
FROM information_schema.tables, unnest('{INSERT,SELECT,UPDATE,DELETE,TRUNCATE,REFERENCES,TRIGGER}'::varchar[]) privilege_type
WHERE table_schema NOT IN ('pg_catalog', 'information_schema');

CREATE VIEW tables AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
  (CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'r' THEN 'BASE TABLE' ELSE 'VIEW' END)::varchar AS table_type,
  NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation, NULL::name AS user_defined_type_catalog,
  NULL::name AS user_defined_type_schema, NULL::name AS user_defined_type_name,
  iif(relkind = 'r', 'YES', 'NO')::varchar AS is_insertable_into, 'NO'::varchar AS is_typed, NULL::varchar AS commit_action
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v');

CREATE VIEW triggers AS
SELECT current_database() AS trigger_catalog, nspname AS trigger_schema, tgname AS trigger_name, e.name::varchar AS event_manipulation,
  current_database() AS event_object_catalog, nspname AS event_object_schema, relname AS event_object_table,
  (rank() OVER (PARTITION BY tgrelid, e.mask, tgtype & 67 ORDER BY tgname))::int AS action_order,
  substring(pg_get_triggerdef(g.oid), ' WHEN \((.+)\) EXECUTE FUNCTION')::varchar AS action_condition,
  substr(pg_get_triggerdef(g.oid), strpos(pg_get_triggerdef(g.oid), 'EXECUTE FUNCTION'))::varchar AS action_statement,
  iif(tgtype & 1 = 1, 'ROW', 'STATEMENT')::varchar AS action_orientation,
  (CASE tgtype & 66 WHEN 2 THEN 'BEFORE' WHEN 64 THEN 'INSTEAD OF' ELSE 'AFTER' END)::varchar AS action_timing
FROM pg_trigger g JOIN pg_class t ON t.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace
  JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) e (mask, name) ON tgtype & e.mask <> 0;

CREATE VIEW views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition::varchar AS view_definition,
  'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable, 'NO'::varchar AS is_insertable_into
FROM pg_views;
