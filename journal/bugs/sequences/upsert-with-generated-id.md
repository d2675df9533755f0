# An upsert overwrote a row that it had just inserted

**Found by** an independent tester of SQL (a model).

**Symptom.** `VALUES (100, 'a'), (DEFAULT, 'b'), (101, 'c') ON CONFLICT (id) DO UPDATE` succeeded and stored two rows. With `DO NOTHING`,
the third was skipped.

**Cause.** Unlike a sequence, SQLite generates an id above every stored one, here 101. The check for a repeated key ran before that.

**Fix.** The statement fails with `0A000` if a row with `DEFAULT` precedes one whose id is above all stored ids. Mixing new rows with the
ids of stored ones, as ORMs do, still works. Inserting the explicit rows first was rejected, because clients match `RETURNING` by position.

**Cost.** The refusal includes such statements whose ids would not have collided.

**Tests.** The two upsert cases of `tests/postgres/cases/sequences.sql`.
