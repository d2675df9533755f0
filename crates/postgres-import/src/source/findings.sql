-- What no statement on Tenure would reveal. $1 is whether the import follows.
, locale_collations AS (
    SELECT oid, collname, collisdeterministic FROM pg_collation
    WHERE collname !~* '^(default|c|posix|c\.utf-?8|ucs_basic|pg_c_utf8)$'
), collated_objects AS (
    SELECT format('column %s.%I', attrelid::regclass, attname) AS label, attcollation AS collation_oid FROM attributes
    UNION ALL SELECT label, typcollation FROM types
), refusals (label, reason) AS (
    SELECT label, CASE relkind WHEN 'p' THEN 'partitions are not supported' ELSE 'foreign tables are not supported' END
        FROM relations WHERE relkind IN ('p', 'f')
    UNION ALL SELECT label, 'inheritance is not supported' FROM relations
        WHERE NOT relispartition AND oid IN (SELECT inhrelid FROM pg_inherits)
    UNION ALL SELECT label, 'row-level security is not supported' FROM relations WHERE relrowsecurity
    UNION ALL SELECT label, 'range types and base types are not supported' FROM types WHERE typtype NOT IN ('e', 'c', 'd')
    UNION ALL SELECT label, 'user-defined aggregates are not supported' FROM routines WHERE prokind = 'a'
    UNION ALL SELECT label, 'this kind of object is not supported' FROM other_objects
    UNION ALL SELECT 'large objects', 'they are not supported; store them as bytea' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
    UNION ALL SELECT label, format('the collation %I is nondeterministic', collname)
        FROM collated_objects JOIN locale_collations c ON c.oid = collation_oid WHERE NOT collisdeterministic
    UNION ALL SELECT label, format('the user %I cannot read it', current_user) FROM relations
        WHERE relkind IN ('r', 'm', 'S') AND NOT (has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
    UNION ALL SELECT label, reason FROM (
        SELECT label, '--follow needs a replica identity without a generated column; add a primary key, or set REPLICA IDENTITY FULL'
            FROM tables_without_identity WHERE relpersistence = 'p'
        UNION ALL SELECT label, '--follow gets no changes of an unlogged table; use ALTER TABLE ... SET LOGGED'
            FROM relations WHERE relkind = 'r' AND relpersistence = 'u'
        UNION ALL SELECT label, format('--follow must publish it, but the user %I is not its owner', current_user)
            FROM relations WHERE relkind = 'r' AND NOT pg_has_role(relowner, 'USAGE')
        UNION ALL SELECT 'the server', '--follow needs wal_level = logical' WHERE current_setting('wal_level') <> 'logical'
        UNION ALL SELECT 'the server', '--follow needs a primary' WHERE pg_is_in_recovery()
        UNION ALL SELECT 'the database', format('--follow needs a publication, but the user %I lacks CREATE', current_user)
            WHERE NOT has_database_privilege(current_database(), 'CREATE')
    ) AS replication (label, reason) WHERE $1
), differences (label, reason) AS (
    SELECT 'the database', format('its collation is %s, but Tenure orders text by code point, as C.UTF-8 does', locale)
        FROM pg_database d, LATERAL (SELECT coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale', datcollate::text) AS locale) l
        WHERE datname = current_database() AND locale !~* '^(c|posix|c\.utf-?8)$'
    UNION ALL SELECT label, format('its collation is %I, but Tenure orders text by code point, as C.UTF-8 does', collname)
        FROM collated_objects JOIN locale_collations c ON c.oid = collation_oid WHERE collisdeterministic
    UNION ALL SELECT label, 'it is unlogged, but Tenure logs every change' FROM relations
        WHERE relkind = 'r' AND relpersistence = 'u' AND NOT $1
    UNION ALL SELECT label, '--follow gets no REFRESH of the source; refresh it after the move' FROM relations
        WHERE relkind = 'm' AND relispopulated AND $1
    UNION ALL SELECT 'the role ' || CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
            format('its privileges on %s relations are not copied; a login of Tenure reads or writes all tables', count(DISTINCT oid))
        FROM relations, aclexplode(relacl) WHERE grantee <> relowner GROUP BY grantee
    UNION ALL SELECT 'the setting ' || setting, 'it is not copied; put it in the options of the connection URI'
        FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) AS setting WHERE datname = current_database()
    UNION ALL SELECT 'the time zone ' || reset_val, 'sessions on Tenure start in UTC; set TimeZone in the options of the connection URI'
        FROM pg_settings WHERE name = 'TimeZone' AND reset_val !~* '^(etc/)?(utc|gmt)$'
    UNION ALL SELECT 'publication ' || quote_ident(pubname), 'Tenure sends no logical replication' FROM pg_publication
        WHERE pubname !~ '^tenure_import_'
    UNION ALL SELECT 'subscription ' || quote_ident(subname), 'Tenure receives no logical replication'
        FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database()
)
SELECT true, label, reason FROM refusals UNION ALL SELECT false, label, reason FROM differences ORDER BY 2, 3
