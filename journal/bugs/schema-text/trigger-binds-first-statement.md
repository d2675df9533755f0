# Only a trigger's first statement was bound to its types

**Found by** a developer's review (a model).

**Symptom.** After `ALTER DOMAIN ... ADD CHECK`, a cast in a later statement of a trigger in SQLite's syntax skipped the check.

**Cause.** The pass that writes a type's OID into a source stopped at the first semicolon, so the trigger was no dependent.

**Fix.** It reads the whole body. `ALTER DOMAIN` also binds the sources of earlier triggers, to find their casts.

**Cost.** That `ALTER DOMAIN` gets `0A000`, as it did for a cast in the first statement.

**Test.** `each_statement_of_a_trigger_gets_a_later_check_of_its_domain`.
