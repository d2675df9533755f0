# Leads on definitions that led to no fix

**Found by** independent testers of schema changes and upgrades (models), by reading.

| Lead | Attempt and result |
| --- | --- |
| A renamed label or sequence does not reach a parameter's default | The rename gets `0A000`, as documented, and the default keeps working |
| After a schema change, a trigger calls a new function that has a built-in one's name | Not reproduced with `abs(int)` before `pg_catalog`: a new translation sees only the routines of the stored one |
| A legacy deferred `SET DEFAULT` key fails at once | Not reproduced on tables of 0.1.0, deaca46 or 48f26e56 |
| An exported index on a virtual `nullif(numeric)` column fails SQLite's integrity check | Not reproduced: the export warns that the table keeps Tenure's functions |
| At cluster version 4, `currval` gets `55000` after an insert | That version's messages lack the count that tells a current value from one before `DISCARD` or a lost candidate. It now gets `0A000`, as in 48f26e56: `currval_of_an_earlier_request_is_refused_at_cluster_version_4` |
