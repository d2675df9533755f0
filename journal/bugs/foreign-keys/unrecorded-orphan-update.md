# An update of an orphan skipped a check that PostgreSQL makes

**Found by** a tester (a model). 92af5969 has it.

**Symptom.** A transaction inserted an orphan, added a `NOT VALID` key and updated the row. It committed, where PostgreSQL gives `23503`.

**Cause.** PostgreSQL checks an unchanged key if the transaction has written the row. Tenure records only updates under an existing key, and only 65,536.

**Fix.** Once that record is incomplete, every update checks its key. A violation is then `0A000`, since PostgreSQL may have skipped the check.

**Rejected.** Checking as soon as the record is full, which would refuse a single large backfill over old orphans. The checks start with the next statement.

**Test.** `update_of_an_orphan_is_refused_if_the_transaction_may_have_written_it`.
