# `SET CONSTRAINTS` did not find an imported foreign key

**Found by** an independent tester of data (a model).

**Symptom.** Django got `42704` before it altered such a key, for the name that `pg_constraint` shows.

**Cause.** The search selected tables whose text has the name in quotes. A legacy text has it without quotes, or not at all.

**Fix.** Every table without a marker is searched too.

**Cost.** A named `SET CONSTRAINTS` parses each legacy table when it is translated.

**Test.** `legacy_foreign_key_has_the_name_of_the_catalog_in_set_constraints`.
