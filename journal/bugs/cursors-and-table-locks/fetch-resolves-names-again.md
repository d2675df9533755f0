# A fetch resolved the names of its query again

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** Another session added or renamed a column between two fetches of a cursor with a volatile call, and the next one got `0A000` or `42703`. After a rename of the function, it called a new one with that name. This was a regression of [making the calls at each fetch](calls-for-unfetched-rows.md).

**Cause.** Each fetch translated the query's text at its own snapshot.

**Fix.** The pending rows keep their translation. After a committed schema change, a fetch compiles only its calls from that.

**Test.** `fetch_keeps_the_names_of_its_declaration`, `fetch_uses_the_new_options_of_its_sequence`.

**Cost.** One compilation for each fetch after a schema change.

**Still open.** The kept translation did not fix `nextval('name')`, since a query resolves that literal when it runs (`known_issue_fetch_keeps_its_sequence_after_a_rename`).
