# A routine behind a cursor had the path of the `DECLARE`

**Found by** an independent tester of the fixes (a model), before any release had it.

**Symptom.** `search_path` changed before the first fetch. A routine that a view called read the earlier schema, and so did
`to_regclass`. A direct call got `0A000`.

**Cause.** The [previous fix](portal-with-later-search-path.md) gave the whole execution the bound path, and guessed from the
text whether that mattered.

**Fix.** The request has both paths. The writer translates with the bound one, `regclass` literals included, and executes with
the current one.

**Cost.** A bound write still gets `0A000`. A writer of fdb380dc ignores the bound path.

**Tests.** `cursor_has_the_path_of_its_declaration_and_routines_that_of_the_fetch`.
