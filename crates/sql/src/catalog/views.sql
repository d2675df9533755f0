-- The views of pg_catalog, in Tenure's own dialect. A name in them denotes a catalog relation, whatever the search_path.

CREATE VIEW pg_available_extensions AS
SELECT a.name::name, a.version AS default_version, e.extversion AS installed_version, NULL::text AS comment
FROM pg_available_extensions() a LEFT JOIN pg_extension e ON e.extname = a.name;

CREATE VIEW pg_indexes AS
SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL::name AS tablespace,
  pg_get_indexdef(i.oid) AS indexdef
FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid
  JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
  relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_policies AS
SELECT NULL::name AS schemaname, NULL::name AS tablename, polname AS policyname, NULL::text AS permissive,
  NULL::name[] AS roles, NULL::text AS cmd, NULL::text AS qual, NULL::text AS with_check
FROM pg_policy;

CREATE VIEW pg_publication_tables AS
SELECT pubname, NULL::name AS schemaname, NULL::name AS tablename, NULL::name[] AS attnames, NULL::text AS rowfilter
FROM pg_publication;

CREATE VIEW pg_roles AS
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolconnlimit,
  '********'::text AS rolpassword, rolvaliduntil, rolbypassrls, NULL::text[] AS rolconfig, oid
FROM pg_authid;

CREATE VIEW pg_rules AS
SELECT NULL::name AS schemaname, NULL::name AS tablename, rulename, NULL::text AS definition FROM pg_rewrite WHERE rulename <> '_RETURN';

CREATE VIEW pg_seclabels AS
SELECT objoid, classoid, objsubid, NULL::text AS objtype, NULL::oid AS objnamespace, NULL::text AS objname, provider, label
FROM pg_seclabel;

CREATE VIEW pg_sequences AS
SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
  seqtypid::regtype AS data_type, seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
  seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size, pg_sequence_last_value(seqrelid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW pg_cursors AS SELECT name, is_holdable, false AS is_binary FROM tenure_cursors();

CREATE VIEW pg_settings AS SELECT * FROM pg_show_all_settings();

CREATE VIEW pg_stat_all_indexes AS
SELECT indrelid AS relid, indexrelid, nspname AS schemaname, t.relname, i.relname AS indexrelname,
  tenure_relation_statistic(indexrelid, 'idx_scan') AS idx_scan, tenure_relation_statistic(indexrelid, 'idx_tup_read') AS idx_tup_read,
  tenure_relation_statistic(indexrelid, 'idx_tup_read') AS idx_tup_fetch
FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid
  JOIN pg_namespace n ON n.oid = t.relnamespace;

-- A table has no dead rows, and needs no vacuum.
CREATE VIEW pg_stat_all_tables AS
SELECT relid, schemaname, relname, tenure_relation_statistic(relid, 'seq_scan') AS seq_scan,
  tenure_relation_statistic(relid, 'seq_tup_read') AS seq_tup_read, idx_blks_hit + tenure_relation_statistic(relid, 'idx_scan') AS idx_scan,
  idx_blks_hit + tenure_relation_statistic(relid, 'idx_tup_read') AS idx_tup_fetch, tenure_relation_statistic(relid, 'n_tup_ins') AS n_tup_ins,
  tenure_relation_statistic(relid, 'n_tup_upd') AS n_tup_upd, tenure_relation_statistic(relid, 'n_tup_del') AS n_tup_del,
  0::bigint AS n_tup_hot_upd, tenure_relation_statistic(relid, 'n_live_tup') AS n_live_tup, 0::bigint AS n_dead_tup,
  tenure_relation_statistic(relid, 'n_mod_since_analyze') AS n_mod_since_analyze,
  0::bigint AS n_ins_since_vacuum, NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
  to_timestamp(tenure_relation_statistic(relid, 'last_analyze') / 1e6::float8) AS last_analyze,
  to_timestamp(tenure_relation_statistic(relid, 'last_autoanalyze') / 1e6::float8) AS last_autoanalyze, 0::bigint AS vacuum_count,
  0::bigint AS autovacuum_count, tenure_relation_statistic(relid, 'analyze_count') AS analyze_count,
  tenure_relation_statistic(relid, 'autoanalyze_count') AS autoanalyze_count
FROM pg_statio_all_tables;

CREATE VIEW pg_stat_user_indexes AS SELECT * FROM pg_stat_all_indexes WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_stat_user_tables AS SELECT * FROM pg_stat_all_tables WHERE schemaname <> 'pg_catalog';

-- These counters are zero, as in PostgreSQL with track_counts off.
CREATE VIEW pg_statio_all_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname, 0::bigint AS heap_blks_read, 0::bigint AS heap_blks_hit,
  CASE WHEN relhasindex THEN 0::bigint END AS idx_blks_read, CASE WHEN relhasindex THEN 0::bigint END AS idx_blks_hit,
  NULL::bigint AS toast_blks_read, NULL::bigint AS toast_blks_hit, NULL::bigint AS tidx_blks_read, NULL::bigint AS tidx_blks_hit
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_statio_user_tables AS SELECT * FROM pg_statio_all_tables WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL::name AS tablespace,
  relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
  rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles;

CREATE VIEW pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_locks AS
SELECT locktype, (SELECT oid FROM pg_database WHERE datname = current_database() AND locktype <> 'transactionid') AS database,
  (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = table_name AND nspname = schema_name) AS relation,
  NULL::integer AS page, NULL::smallint AS tuple, NULL::text AS virtualxid, NULL::xid AS transactionid, classid, objid, objsubid,
  pid || '/0' AS virtualtransaction, pid, mode, granted, false AS fastpath, NULL::timestamptz AS waitstart
FROM tenure_locks();

CREATE VIEW pg_stat_activity AS
WITH waits AS MATERIALIZED (SELECT pid, min(locktype) AS locktype FROM tenure_locks() WHERE NOT granted GROUP BY pid)
SELECT (SELECT oid FROM pg_database WHERE datname = current_database()) AS datid, current_database() AS datname, pid, NULL::integer AS leader_pid,
  (SELECT oid FROM pg_roles WHERE rolname = usename) AS usesysid, usename, application_name, client_addr::inet AS client_addr,
  NULL::text AS client_hostname, client_port, backend_start, xact_start, query_start, state_change,
  CASE WHEN locktype IS NOT NULL THEN 'Lock' END AS wait_event_type, locktype AS wait_event, state,
  NULL::xid AS backend_xid, NULL::xid AS backend_xmin, NULL::bigint AS query_id, query, 'client backend'::text AS backend_type
FROM tenure_sessions() LEFT JOIN waits USING (pid);

CREATE VIEW pg_stat_database AS
SELECT oid AS datid, datname, (SELECT count(*) FROM tenure_sessions())::integer AS numbackends, xact_commit, xact_rollback,
  tup_returned, tup_inserted, tup_updated, tup_deleted, to_timestamp(reset_time_us / 1e6::float8) AS stats_reset
FROM pg_database, tenure_database_counters() WHERE datname = current_database();

CREATE VIEW pg_stat_statements AS
SELECT datdba AS userid, oid AS dbid, true AS toplevel, queryid, query, calls, total_exec_time, min_exec_time, max_exec_time,
  mean_exec_time, stddev_exec_time, "rows"
FROM pg_database, tenure_statements() WHERE datname = current_database();
