# The dump of an imported database restored with other results

**Found by** an independent tester of data (a model).

**Symptom.** In the copy, `LIKE` compared by case, NULLs sorted last, `->> '$.a'` was NULL, and casts, `substr` and time literals had other values. A check or unique index
enforced something else, and a key with `COLLATE NOCASE` admitted duplicates. Names with capitals failed the restore.

**Cause.** The catalog showed SQLite's text unchanged, and `pg_dump` builds a key from its columns alone.

**Fix.** A dump edits what needs no types: `LIKE`, `lower`, `upper`, the order of NULLs, `real`, `date('now')` and a path of one key. The resolver then judges casts, arithmetic,
concatenations and comparisons by their types, and a possible difference fails the restore. Names get their declared spelling. Such a key has a storage option that no server accepts.

**Rejected.** Judging the translation by the functions that it adds, since those also appear for `n + 1`. Editing outside a dump, where schema tools compare the text with their own.

**Regression.** The first version spelled every name after `BY` like a result column, so `upper(name) AS "Name" ... GROUP BY name` had other groups in the copy. A tester of the
operator's tools (a model) found that. Only a bare key of the outermost `ORDER BY` is a result column first.

That repair left the keys of subqueries bound to input columns. A tester of clients (a model) found this, and older cases in which a name missed an alias in another letter case and denoted an outer column.
Respelling uses one by one was the wrong approach. A name with several spellings in one view is now put in lower case before it is resolved, and the view's column names are added around the query.
The respelled text must also have the same translation, or it fails the restore.

A tester of SQL (a model) then found `SELECT * FROM orders JOIN cities USING (city_id)` restored with two columns swapped: only PostgreSQL puts the key first. A dump now resolves such a join in
SQLite's order and expands the `*`. Joins after a comma, shifts, `~`, blob literals and branches that mix integers with reals were added to the rules.

**Left.** The rules are a list, and no proof.
A lost `ON CONFLICT` clause shows as an error at the first duplicate, and failing the key's restore instead would leave no key.

**Cost.** Of a tester's 186 views, ten that had restored rightly now fail, mostly with `USING` after a comma. Two more translations of each legacy view that the catalog shows. A view with `price / 2` fails its restore even if all prices have a fraction.

**Tests.** `legacy_dumps.rs` in the suite `postgres`, and `dumped_legacy_view_quotes_a_name_with_capitals`.
