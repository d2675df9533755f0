# A `COMMIT` ran before a later syntax error of its `Query`

**Found by** a review of the manual's listed differences (by a model).

**Symptom.** `BEGIN; INSERT ...; COMMIT; SELEC 1` committed. PostgreSQL parses the whole message first, and runs nothing.

**Cause.** Statements were classified and translated one at a time.

**Fix.** The statements after a `COMMIT` are checked first. The parser needs more stack and time than a gateway's thread has,
so the writer does it, in a `Describe` with a directive in a leading comment. Before cluster version 4 only the gateway's
classification runs. DDL is parsed together with its name lookups, so an error behind a name that does not exist yet is still
found late.

**Cost.** Those statements are parsed twice.

**Tests.** `syntax_error_prevents_an_earlier_commit`;
`known_issue_syntax_error_in_ddl_on_a_new_table_prevents_an_earlier_commit` shows what is left.
