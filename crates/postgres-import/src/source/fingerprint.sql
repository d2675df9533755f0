-- A hash for each object, which changes with its definition. This query locks no user table.
-- A column's xmin also reveals a rewrite to the same type, which sends no rows to a slot.
SELECT md5(string_agg(part, ',' ORDER BY part)) || ' ' || label FROM (
    SELECT 'schema ' || quote_ident(nspname), '' FROM schemas
    UNION ALL SELECT 'extension ' || quote_ident(extname), extnamespace::text FROM pg_extension
    UNION ALL SELECT label, '' FROM other_objects
    UNION ALL SELECT 'large objects', '' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
    UNION ALL SELECT label, version::text FROM routines
    UNION ALL SELECT label, (oid, relam, relpersistence, relreplident, relrowsecurity, relispopulated)::text FROM relations
    UNION ALL SELECT label, (attname, version)::text FROM relations r JOIN attributes ON attrelid = r.oid WHERE relkind <> 'S'
    UNION ALL SELECT label, d.oid::text FROM relations r JOIN pg_attrdef d ON adrelid = r.oid
    UNION ALL SELECT label, (conname, contype, conkey, conbin, condeferrable, condeferred, convalidated, confrelid, confkey, confupdtype, confdeltype)::text
        FROM relations r JOIN pg_constraint ON conrelid = r.oid
    UNION ALL SELECT label, (g.oid, tgname, tgenabled, g.xmin)::text FROM relations r JOIN pg_trigger g ON tgrelid = r.oid WHERE NOT tgisinternal
    UNION ALL SELECT label, w.xmin::text FROM relations r JOIN pg_rewrite w ON ev_class = r.oid
    UNION ALL SELECT label, s::text FROM relations r JOIN pg_sequence s ON seqrelid = r.oid
    UNION ALL SELECT label, inhparent::text FROM relations r JOIN pg_inherits ON inhrelid = r.oid
    UNION ALL SELECT label, (indexrelid::regclass, indkey, indisunique, indisreplident, indexprs, indpred)::text
        FROM relations r JOIN pg_index ON indrelid = r.oid WHERE indisvalid
    UNION ALL SELECT label, (oid, typnotnull, typdefault)::text FROM types
    UNION ALL SELECT label, (attname, version)::text FROM types JOIN attributes ON attrelid = typrelid
    UNION ALL SELECT label, (k.oid, k.xmin)::text FROM types t JOIN pg_constraint k ON contypid = t.oid
    UNION ALL SELECT label, (enumlabel, e.oid, e.xmin)::text FROM types t JOIN pg_enum e ON enumtypid = t.oid
) AS parts (label, part)
GROUP BY label
