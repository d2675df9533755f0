-- The user's objects, as common tables for the queries beside this file.
WITH extension_members AS (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), schemas AS (
    SELECT oid, nspname FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
        AND ('pg_namespace'::regclass::oid, oid) NOT IN (TABLE extension_members)
), relations AS (
    SELECT c.*, c.oid::regclass::text AS name,
        CASE relkind WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'S' THEN 'sequence' ELSE 'table' END
            || ' ' || c.oid::regclass AS label
    FROM pg_class c JOIN schemas s ON s.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'f', 'v', 'm', 'S') AND ('pg_class'::regclass::oid, c.oid) NOT IN (TABLE extension_members)
), types AS (
    SELECT t.*, format_type(t.oid, NULL) AS name, 'type ' || format_type(t.oid, NULL) AS label
    FROM pg_type t JOIN schemas s ON s.oid = typnamespace LEFT JOIN pg_class c ON c.oid = typrelid
    WHERE coalesce(relkind = 'c', true) AND typtype <> 'm' AND t.oid NOT IN (SELECT typarray FROM pg_type)
        AND ('pg_type'::regclass::oid, t.oid) NOT IN (TABLE extension_members)
), routines AS (
    SELECT p.*, p.xmin AS version, 'routine ' || p.oid::regprocedure AS label
    FROM pg_proc p JOIN schemas s ON s.oid = pronamespace
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype IN ('e', 'i'))
), attributes AS (
    SELECT a.*, a.xmin AS version, format_type(atttypid, atttypmod) AS type_name
    FROM pg_attribute a
    WHERE attnum > 0 AND NOT attisdropped AND attrelid IN (SELECT oid FROM relations UNION ALL SELECT typrelid FROM types)
), identity_indexes AS (
    -- The index by which a replicated change finds its row.
    SELECT indrelid, (indkey::int2[])[:indnkeyatts - 1] AS column_numbers
    FROM pg_index JOIN relations r ON r.oid = indrelid
    WHERE indisvalid AND indimmediate AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
), tables_without_identity AS (
    -- An UPDATE of such a table fails while it is in a publication, or its change lacks a part of the key.
    SELECT r.* FROM relations r LEFT JOIN identity_indexes i ON indrelid = r.oid
    WHERE relkind = 'r' AND (relreplident <> 'f' AND indrelid IS NULL OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = r.oid AND NOT attisdropped
            AND (attgenerated <> '' AND attnum = ANY (column_numbers) OR attgenerated = 'v' AND relreplident = 'f')))
), other_objects AS (
    SELECT classid, pg_describe_object(classid, objid, 0) AS label FROM (
        SELECT tableoid, oid FROM pg_am UNION ALL SELECT tableoid, oid FROM pg_cast
        UNION ALL SELECT tableoid, oid FROM pg_conversion UNION ALL SELECT tableoid, oid FROM pg_event_trigger
        UNION ALL SELECT tableoid, oid FROM pg_foreign_server UNION ALL SELECT tableoid, oid FROM pg_language
        UNION ALL SELECT tableoid, oid FROM pg_opclass UNION ALL SELECT tableoid, oid FROM pg_operator
        UNION ALL SELECT tableoid, oid FROM pg_policy UNION ALL SELECT tableoid, oid FROM pg_transform
        UNION ALL SELECT tableoid, oid FROM pg_ts_config UNION ALL SELECT tableoid, oid FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_class IN (SELECT oid FROM relations)
    ) AS objects (classid, objid)
    -- Lower OIDs are built in.
    WHERE objid >= 16384
        AND NOT EXISTS (SELECT FROM pg_depend d WHERE (d.classid, d.objid) = (objects.classid, objects.objid) AND deptype IN ('e', 'i'))
)
