# A catalog restore reset settings without a report

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A database that was created and restored in place after the backup came back under its own name, with default settings, and was counted as one of the backup's.

**Cause.** Every successor took its name from its access record, even if its settings came from the template.

**Fix.** Only a successor of a database in the backup keeps its name. Any other is `recovered-<id>`, and is reported.

**Cost.** The clients of such a database wait for the operator, like those of any other that the backup lacks.

**Test.** `restored_database_that_the_backup_lacks_is_reported_as_recovered`.
