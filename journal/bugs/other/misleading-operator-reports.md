# Three misleading reports to operators

Testers (models) of the operator's commands found them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pg_stat_activity` showed a session in `COPY FROM STDIN` as idle | A session became active with its first executing request, which waits for 256 KiB of rows | The `COPY` marks its start | `a_copy_is_active_before_its_first_row` |
| A login that timed out during a restore in place read "no controller is reachable" | The timeout dropped the leader's reason | `call_until` returns it | `login_that_times_out_names_the_restore` |
| `tenure db migrate` retried an untrusted certificate for 30 s in each database | Every error without a SQLSTATE counted as transient | That one fails at once, and names the flag | `migration_names_the_flag_for_an_untrusted_certificate` |

The last test also showed that `--gateway-ca-file` trusted nothing if the file had a byte order mark. It is now read like the other certificates.

Another finding is no bug. An undeletion refuses a database without objects that was deleted at cluster version 4. That version records no last LSN, so an
empty database would hide a loss of objects.
