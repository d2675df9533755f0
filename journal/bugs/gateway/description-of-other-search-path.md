# A statement got the parameter types of another schema

**Found by** an independent tester of clients (a model).

**Symptom.** With one schema for each tenant, asyncpg sent a `numeric` as `real` and a `timestamp` as `date`, and the rounded
values committed.

**Cause.** The key of the gateway's shared descriptions had the schema version and the text, but no `search_path`.

**Fix.** The key has all of the session's settings, so that no other one can be forgotten.

**Cost.** Sessions with different settings share no descriptions, and pay one request for each.

**Tests.** `shared_description_has_the_types_of_its_search_path`.
