# An export left its raw pages after SIGHUP

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A hidden directory remained after the terminal closed.

**Cause.** Only SIGINT and SIGTERM had handlers.

**Fix.** SIGHUP has one too, unless the process inherited it as ignored: a handler would undo `nohup`.

**Cost.** It reads that from `/proc`, so other systems keep the old behavior.

**Test.** `export_leaves_no_file_after_a_hangup`, `export_under_nohup_survives_a_hangup`.
