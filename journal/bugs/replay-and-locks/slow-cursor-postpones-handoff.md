# A slow cursor or a long statement postpones a handoff (open)

- **Found by:** a review of the documented limits against the promises (a model).
- **Symptom:** The handoff waits for a session that has no prepared statement, temp table or advisory lock. Every session is served.
- **Cause:** A running SQLite statement is a virtual machine with registers, sorters and temp B-trees, which SQLite cannot serialize.
- **Why it postpones:** Take a cursor whose query has run for 60 s, and has 60 s to go. The old writer has four other choices.

  | Choice | Result |
  | --- | --- |
  | Drop the cursor | An error |
  | Run it again on the successor | The next fetch waits 60 s. Starting before the freeze does not help while the client keeps fetching, since the copy is no faster than the original |
  | Run it to its end, and copy the rows | The handoff still waits 60 s, and the rows have no bound on their size |
  | Keep serving it from the old node | Works only while the transaction reads. Its first write must join the cursor's snapshot on the successor, and so run the query again |

  A statement that has written for 60 s has only the first two choices, since the old node cannot commit after the election. So for a
  transaction that writes, each alternative to postponing is an error or a wait of over 10 s.
  That includes every transaction without `READ ONLY`, since the writer cannot know whether it will write. Nor can it force a gap between such
  transactions: it would have to delay a new one for as long as the others run, which again exceeds 10 s.
- **Failed attempt:** The second choice, for `READ ONLY` transactions only. The test passed, and the handoff completed. But a cursor that had run for 12 s then took 21.5 s for its next fetch, instead of about 1 s
  (a debug build on a busy host). So the handoff stalled a client that postponing serves, and the change was not kept.
- **Possible, but no code was attempted:** The last choice would do for `READ ONLY` transactions. Gateways would have to route a session to a deposed
  writer across requests, also through their own replacement, and the old node would stay in use just as long. Running the cursor ahead on the
  candidate is not enough, since overlapping cursors always include one that has just started.
- **Test:** `known_issue_transaction_with_a_slow_cursor_can_move` in `crates/engine/tests/engine/large_moves.rs`.
