# Each function of a window computed a key with a subquery

**Found by** a developer's generated test (a model).

**Symptom.** Two functions over `ORDER BY (SELECT n + nextval('s'))` made six calls for three rows, and could see different orders.

**Cause.** SQLite merges equal windows, but finds no two subqueries equal.

**Fix.** `485-shared-window-keys.patch` compares the subqueries in windows' keys by a hash of their text.

**Cost.** A hash of each scalar subquery's text. Two windows that are spelled out separately have other aliases, and stay apart.

**Test.** `tests/postgres/cases/rare_writes.sql`.
