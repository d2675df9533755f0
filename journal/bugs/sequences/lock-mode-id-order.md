# Ids committed out of order under `lock`

**Found by** an independent tester of transactions (a model).

**Symptom.** A poller with `WHERE id > last_id` missed rows of concurrent autocommit inserts.

**Cause.** Only a transaction block locked the database. A long autocommit insert yielded, and a short one committed a later id first.

**Fix.** Under `lock`, an autocommit statement that can generate ids is exclusive too.

**Test.** `lock_mode_commits_ids_in_order`.

**Cost.** In that mode, other writes wait for a long autocommit insert. Short ones still share batches.

**A further case**, from an independent tester of the engine (a model): a routine called `nextval` before its first write, waited for the database, and then reused that value. It now takes a new one
if another session has taken a later one, which leaves a gap. The test is `lock_mode_orders_an_id_that_a_routine_takes_before_its_first_write`.
