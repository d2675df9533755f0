# `last_value` was above the last id

**Found by** an independent tester who followed up leads (a model).

**Symptom.** A job that took `last_value` as its watermark skipped rows.

**Cause.** A sequence's relation and `pg_sequences` showed the stored mark, which is up to 32 above the counter.

**Fix.** Both ask the writer for its counter. They use the mark only if it has none, and would continue from there.

**Test.** `last_value_is_the_last_generated_id`.

**Cost.** An unfinished cursor over them postpones a handoff, like one over `pg_locks`.
