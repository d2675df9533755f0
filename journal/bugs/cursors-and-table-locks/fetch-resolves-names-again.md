# A fetch resolved the names of its query again

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** Another session added or renamed a column between two fetches of a cursor with a volatile call, and the next one got `0A000` or `42703`. After a rename of the function, it called a new one with that name. This was a regression of [making the calls at each fetch](calls-for-unfetched-rows.md).

**Cause.** Each fetch translated the query's text at its own snapshot.

**Fix.** The pending rows keep their translation. After a committed schema change, a fetch compiles only its calls from that.

**Test.** `fetch_keeps_the_names_of_its_declaration`, `fetch_uses_the_new_options_of_its_sequence`.

**Cost.** One compilation for each fetch after a schema change.

## Three more cases

An independent tester of the engine (a model) found the last two. All three were regressions of the same change.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a rename, `nextval('name')` used another sequence | A query resolves that literal when it runs | The input of the calls has the OID of each `regclass` literal |
| After the transaction's own rename, the fetch called another function | Only a committed change kept the translation | So do page writes and temp objects |
| After `DROP COLUMN`, `(f(id)).b` returned another field, and a whole row reached its function with shifted values | The kept text addresses fields by position | The fetch gets `0A000` if a row type of its calls has changed, except by an added field |

**Tests.** `fetch_keeps_its_sequence_after_a_rename`, `fetch_keeps_the_names_of_its_declaration`, `fetch_returns_no_other_field_after_a_change_of_its_row_type`.

**Regression.** After a change of `search_path`, the gateway binds a cursor's names, which made the sequence's name a constant. That translation no longer fitted the cursor's rows, so its fetch got `0A000`.
`cursor_has_the_path_of_its_declaration_and_routines_that_of_the_fetch` showed it. Such a fetch now uses the declaration's translation.
It first missed a cursor that a write had started with the bound text, as an independent tester of the core (a model) found (`cursor_keeps_its_sequence_after_a_change_of_search_path_and_a_write`).
