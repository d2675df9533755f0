# A custom parameter was NULL after its scope

**Found by** an independent tester of clients (a model).

**Symptom.** After `SET LOCAL app.id` and `COMMIT`, `current_setting('app.id', true)` was NULL and not empty. A `set_config` for
the session that repeated the local value succeeded without effect.

**Cause.** The name disappeared with its value, and the writer's check of `set_config` ignored `is_local`.

**Fix.** The session's initial values keep each name with an empty value. That `set_config` gets `0A000`.

**Cost.** A session remembers about 128 names.

**Tests.** `custom_parameter_is_empty_after_its_scope`. `parameters_follow_their_transaction` had expected `42704`, which
PostgreSQL does not give.
