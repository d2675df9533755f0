# A new increment gave another next value than PostgreSQL

- **Symptom:** After `setval(s, 100, false)`, changing the increment from 50 to 1 continued at 51. A rollback kept the values that
  the new increment had given. A new sign failed with `22023` or `0A000`.
- **Cause:** A counter stored "next is n" as "last was n minus the increment". It stayed shared across the change, and the
  default limits followed the sign.
- **Fix:** A count that is not called is stored as a real or as text, which every reader already casts to the same integer. A
  negative count would have reset the rowids of an export. The change converts the count into a private counter, and keeps the limits.
  Other sessions wait for that transaction, or both counters would give the same values. An older snapshot restarts its
  statement or gets `40001`.
- **Test:** `tests/postgres/cases/sequence_options.sql` and `tests/main_job/sequences.rs`.
