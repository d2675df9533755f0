# Another session's change gave a temp view other rows, and a temp default wrong ids

**Found by** an independent tester of the core (a model).

**Symptom.** After a `date` column became a `timestamp`, a temp view was empty. After `ALTER SEQUENCE ... INCREMENT`, a temp table's default gave ids above 2³².

**Cause.** Their generated text has the columns' names, the stored forms of literals and the sequence's options, and no other session can edit it.

**Fix.** A temp view records the type, the position and the table's OID of each column that it reads. A statement compares those, and a default's options, with
the schema, and fails with `55000`. Refusing the change, as for types, was rejected: an idle session could block a migration.
The check of temp triggers now also covers the tables that a write reaches through actions and triggers.

**Test.** `temp_object_keeps_its_result_or_fails_after_another_sessions_change`.

**Cost.** A temp view's marker has the optional field `used_columns`. Dropping an earlier column and adding another looks like a swap of names, and also outdates the view.
