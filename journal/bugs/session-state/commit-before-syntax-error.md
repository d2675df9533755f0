# A `COMMIT` ran before a later syntax error of its `Query`

**Found by** a review of the manual's listed differences (by a model).

**Symptom.** `BEGIN; INSERT ...; COMMIT; SELEC 1` committed. PostgreSQL parses the whole message first, and runs nothing.

**Cause.** Statements were classified and translated one at a time.

**Fix.** The statements after a `COMMIT` are checked first. The parser needs more stack and time than a gateway's thread has,
so the writer does it, in a `Describe` with a directive in a leading comment. Before cluster version 4 only the gateway's
classification runs. The first fix missed errors in DDL behind a name that did not exist yet, since DDL was parsed together with
its name lookups. Each definition is now parsed to its end first, and the check also parses its expressions and queries.

**Cost.** Those statements are parsed twice.

**Tests.** `syntax_error_prevents_an_earlier_commit`;
`syntax_error_in_ddl_on_a_new_object_prevents_an_earlier_commit`. The translator's tests also run the check on every valid
definition, so that it refuses none.
