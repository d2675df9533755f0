-- The statements that create the schema, in an order that suits most dependencies.
-- A primary key is part of its CREATE TABLE, which lets Tenure store the table in that key's order.
, sequences AS (
    SELECT r.oid, name, label, deptype, refobjid AS table_oid, refobjsubid AS column_number, format_type(seqtypid, NULL) AS type_name,
        format('INCREMENT BY %s MINVALUE %s MAXVALUE %s START WITH %s CACHE %s %s', seqincrement, seqmin, seqmax, seqstart, seqcache,
            CASE WHEN seqcycle THEN 'CYCLE' END) AS options
    FROM relations r JOIN pg_sequence ON seqrelid = r.oid
    LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')
), ascii_collations AS (
    SELECT oid, ' COLLATE "C"' AS clause FROM pg_collation WHERE collname IN ('C', 'POSIX')
), columns AS (
    SELECT attrelid, attnum, attname, a.type_name, format('%I %s%s', attname, a.type_name, c.clause) AS declaration, attnotnull,
        attgenerated, attidentity, pg_get_expr(adbin, adrelid) AS expression, s.name AS sequence_name, s.options
    FROM attributes a JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    LEFT JOIN ascii_collations c ON c.oid = attcollation AND attcollation <> typcollation
    LEFT JOIN sequences s ON (table_oid, column_number) = (attrelid, attnum) AND deptype = 'i'
), table_bodies AS (
    SELECT attrelid, string_agg(declaration || CASE WHEN attnotnull THEN ' NOT NULL' ELSE '' END || CASE
        WHEN attgenerated <> '' THEN format(' GENERATED ALWAYS AS (%s) %s', expression, CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
        WHEN attidentity <> '' THEN format(' GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)',
            CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, sequence_name, options)
        ELSE '' END, ', ' ORDER BY attnum) AS body
    FROM columns GROUP BY attrelid
), constraints AS (
    SELECT oid, conrelid, contypid, contype, conname, format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)) AS clause
    FROM pg_constraint WHERE contype NOT IN ('n', 't') AND (conrelid IN (SELECT oid FROM relations) OR contypid IN (SELECT oid FROM types))
), owners AS (
    SELECT * FROM relations WHERE relkind IN ('r', 'v', 'm') AND NOT relispartition
), indexes AS (
    SELECT indexrelid, label AS parent FROM pg_index JOIN owners r ON r.oid = indrelid
    WHERE indisvalid AND indexrelid NOT IN (SELECT conindid FROM pg_constraint WHERE contype IN ('p', 'u', 'x'))
), triggers AS (
    SELECT g.oid, tgname, tgenabled, name, label AS parent, format('trigger %I on %s', tgname, name) AS label
    FROM pg_trigger g JOIN owners r ON r.oid = tgrelid WHERE NOT tgisinternal
), comments (object, description, parent) AS (
    SELECT label, obj_description(oid, 'pg_class'), label FROM relations
    UNION ALL SELECT format('column %s.%I', name, attname), col_description(r.oid, attnum), label FROM owners r JOIN attributes ON attrelid = r.oid
    UNION ALL SELECT 'index ' || indexrelid::regclass, obj_description(indexrelid, 'pg_class'), parent FROM indexes
    UNION ALL SELECT format('constraint %I on %s', conname, name), obj_description(k.oid, 'pg_constraint'), label
        FROM constraints k JOIN owners r ON r.oid = conrelid
    UNION ALL SELECT label, obj_description(oid, 'pg_trigger'), label FROM triggers
    UNION ALL SELECT label, obj_description(oid, 'pg_proc'), label FROM routines
    UNION ALL SELECT label, obj_description(oid, 'pg_type'), label FROM types
    UNION ALL SELECT 'schema ' || quote_ident(nspname), obj_description(oid, 'pg_namespace'), NULL FROM schemas WHERE nspname <> 'public'
), definitions (rank, oid, kind, label, parent, statement) AS (
    SELECT 0, oid, 'required', 'schema ' || quote_ident(nspname), NULL, format('CREATE SCHEMA %I', nspname) FROM schemas WHERE nspname <> 'public'
    -- An extension that holds no rows matters only to the objects that use it.
    UNION ALL SELECT 1, oid, CASE WHEN extconfig IS NULL THEN 'optional' ELSE 'required' END, 'extension ' || quote_ident(extname), NULL,
        format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %s', extname, extnamespace::regnamespace) FROM pg_extension WHERE extname <> 'plpgsql'
    UNION ALL SELECT 2, t.oid, 'required', label, NULL, CASE typtype
        WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', name,
            (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
        WHEN 'c' THEN format('CREATE TYPE %s AS (%s)', name,
            (SELECT string_agg(declaration, ', ' ORDER BY attnum) FROM columns WHERE attrelid = typrelid))
        ELSE format('CREATE DOMAIN %s AS %s%s%s%s', name, format_type(typbasetype, typtypmod), c.clause,
            ' DEFAULT ' || pg_get_expr(typdefaultbin, 0), CASE WHEN typnotnull THEN ' NOT NULL' END)
        END FROM types t LEFT JOIN ascii_collations c ON c.oid = typcollation WHERE typtype IN ('e', 'c', 'd')
    UNION ALL SELECT 3, oid, 'required', label, NULL, format('CREATE SEQUENCE %s AS %s %s', name, type_name, options)
        FROM sequences WHERE deptype IS DISTINCT FROM 'i'
    UNION ALL SELECT 4, oid, 'routine', label, NULL, pg_get_functiondef(oid) FROM routines WHERE prokind <> 'a'
    UNION ALL SELECT 5, k.oid, 'required', format('constraint %I on %s', conname, name), label, format('ALTER DOMAIN %s ADD %s', name, clause)
        FROM constraints k JOIN types t ON t.oid = contypid
    UNION ALL SELECT 6, r.oid, 'required', label, NULL,
        format('CREATE %s TABLE %s (%s%s)', CASE relpersistence WHEN 'u' THEN 'UNLOGGED' END, name, body, ', ' || clause)
        FROM owners r LEFT JOIN table_bodies ON attrelid = r.oid LEFT JOIN constraints ON conrelid = r.oid AND contype = 'p' WHERE relkind = 'r'
    UNION ALL SELECT 6, r.oid, 'probe', format('column %s.%I', name, attname), label,
        format('CREATE TABLE "tenure probe" (%s); DROP TABLE "tenure probe"', declaration) FROM owners r JOIN columns ON attrelid = r.oid WHERE relkind = 'r'
    UNION ALL SELECT 7, s.oid, 'required', 'owner of ' || s.label, r.label, format('ALTER SEQUENCE %s OWNED BY %s.%I', s.name, r.name, attname)
        FROM sequences s JOIN owners r ON r.oid = table_oid JOIN attributes ON (attrelid, attnum) = (table_oid, column_number) WHERE deptype = 'a'
    UNION ALL SELECT 8, r.oid, 'required', format('defaults of %s', label), label,
        format('ALTER TABLE %s %s', name, string_agg(format('ALTER COLUMN %I SET DEFAULT %s', attname, expression), ', ' ORDER BY attnum))
        FROM owners r JOIN columns ON attrelid = r.oid WHERE expression IS NOT NULL AND attgenerated = '' GROUP BY r.oid, label, name
    UNION ALL SELECT CASE contype WHEN 'f' THEN 12 ELSE 9 END, k.oid, 'required', format('constraint %I on %s', conname, name), label,
        format('ALTER TABLE %s ADD %s', name, clause) FROM constraints k JOIN owners r ON r.oid = conrelid WHERE contype <> 'p'
    UNION ALL SELECT 10, oid, 'required', label, NULL, format('CREATE %s%s AS %s%s', label,
        ' WITH (' || array_to_string(reloptions, ', ') || ')', rtrim(pg_get_viewdef(oid), ';'), CASE relkind WHEN 'm' THEN ' WITH NO DATA' END)
        FROM owners WHERE relkind IN ('v', 'm')
    UNION ALL SELECT 10, oid, 'required', 'state of ' || label, label, 'REFRESH ' || label FROM owners WHERE relkind = 'm' AND relispopulated
    UNION ALL SELECT 11, indexrelid, 'required', 'index ' || indexrelid::regclass, parent, pg_get_indexdef(indexrelid) FROM indexes
    UNION ALL SELECT 13, oid, 'required', label, parent, pg_get_triggerdef(oid) FROM triggers
    UNION ALL SELECT 14, oid, 'required', 'state of ' || label, label, format('ALTER TABLE %s %s TRIGGER %I', name,
        CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END, tgname) FROM triggers WHERE tgenabled <> 'O'
    UNION ALL SELECT 15, 0, 'optional', 'comment on ' || object, parent, format('COMMENT ON %s IS %L', object, description)
        FROM comments WHERE description IS NOT NULL
)
SELECT kind, label, parent, statement FROM definitions ORDER BY rank, oid, kind DESC, parent NULLS FIRST, label
