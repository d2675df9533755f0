SELECT pg_advisory_lock(1);
SELECT pg_catalog.pg_try_advisory_lock(1) AS "lockObtained";
SELECT pg_advisory_unlock(0, 1);
SELECT pg_advisory_unlock_shared(1);
SELECT pg_advisory_unlock(1);
SELECT pg_advisory_unlock('1');
SELECT pg_advisory_unlock(1);
-- parameters: ["-1", "-2"]
SELECT pg_advisory_lock_shared($1, $2);
SELECT pg_advisory_unlock_shared(0, -2);
SELECT pg_advisory_unlock_shared(-1, -2);
SELECT pg_advisory_lock(NULL);
SELECT pg_advisory_lock(1.5);
BEGIN;
-- parameters: ["job"]
SELECT pg_advisory_xact_lock(hashtext($1));
SELECT pg_advisory_unlock(hashtext('job'));
SELECT pg_try_advisory_xact_lock_shared(2);
SELECT pg_try_advisory_lock_shared(3);
ROLLBACK;
SELECT pg_advisory_unlock_shared(3);
SELECT pg_advisory_lock(4);
SELECT pg_advisory_unlock_all();
SELECT pg_advisory_unlock(4);
SELECT n, hashtext(left('émile and 25 more letters or so', n)) FROM generate_series(0, 30) n;
-- refused
SELECT pg_try_advisory_xact_lock(n) FROM generate_series(1, 2) n;
-- refused
SELECT 1 WHERE pg_try_advisory_xact_lock(1);
