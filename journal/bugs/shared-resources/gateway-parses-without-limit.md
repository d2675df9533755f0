# A long session statement stalled or aborted the gateway

**Found by** an independent tester of isolation (a model). Eight `SET` statements with lists of 30 MB stalled a
shard for 11-15 s, and one `EXECUTE` argument of 30 MB took 1 GiB. A cancel did not end a script of 3,000,000 `SET`s.

**Cause.** Only the writer enforced the limit of 1,000,000 tokens, and nothing on the gateway yielded between parses.

**Fix.** Splitting and classification stop at that limit, and an argument is recognized from two tokens. The limit alone
would still let hundreds of sessions parse one after another before the shard polls its sockets. So a session waits in its
database's queue after each 64 KiB of SQL, and a script checks for a cancel between statements.

**Cost.** One yield for each 64 KiB of SQL or 500 statements of a session.

**Tests.** `session_statements_of_millions_of_tokens_are_refused_within_the_limit`, `long_session_statements_take_turns_on_the_gateway`
and `cancel_ends_a_script_that_never_reaches_the_writer` in `tests/isolation`.
