# An import refused a trigger that compares whole rows

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** A file with `WHEN json_object('id', old.id, 'at', old.at) <> json_object('id', new.id, 'at', new.at)` was refused if `at` needed conversion.

**Cause.** For combined operands, the check paired each column of one side with each column of the other, so `at` seemed to meet `id`.

**Fix.** An equality whose sides combine the same columns is skipped.

**Cost.** None.

**Test.** `import_accepts_a_trigger_that_compares_whole_rows`.
