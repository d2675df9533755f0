# `DISCARD TEMP` kept a temp table of its own transaction

- **Found by:** an independent tester of clients (a model).
- **Symptom:** After `BEGIN; CREATE TEMP TABLE orders ...; DISCARD TEMP; COMMIT`, writes meant for the permanent `orders` went to the temp table.
- **Cause:** The gateway sent no step while it knew of no temp object, and it learns of the first one only at its commit.
- **Fix:** It also sends the step in a transaction, and behind unsent steps. `DISCARD ALL` cannot run in either.
- **Cost:** One more step in those cases.
- **Test:** `tests/postgres/cases/session_objects.sql`, and `discard_temp_drops_a_table_of_its_own_query` in `tests/drivers`.
