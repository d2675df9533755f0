# SQLAlchemy reflected no key or index through asyncpg

**Found by** an independent tester of clients (a model), with SQLAlchemy's dialect suite.

**Symptom.** asyncpg refused an integer for a parameter that Tenure described as `text`.

**Cause.** The adaptation of these catalog queries removes parts that have parameters, together with their casts. psycopg sends its own types, and was the only driver tested.

**Fix.** An unused common table keeps the casts of the removed parameters.

**Test.** `test_reflection_through_asyncpg` in `tests/drivers/python/test_sqlalchemy.py`.
