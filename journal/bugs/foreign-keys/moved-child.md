# A child whose primary key changed escaped its check

**Found by** an independent tester of writes (a model): the first two cases. The others came from reading the same code.

**Symptom.** An orphan was committed. A pending check names its row by the primary key, and passes if the row is gone.

| The row was moved | Cause | Fix |
| --- | --- | --- |
| By a routine | Only the moving statement's own queue followed the row | It looks for the row in the queues of the other running statements, and then checks the row itself, as PostgreSQL does |
| From a whole number in a `real` key | Records were compared as bytes, and 1.0 has two encodings | They are compared by value |
| Twice by one `UPDATE OR REPLACE` | One `UPDATE` was assumed to write each row once | Rows are followed whenever a statement assigns the key |
| After `ROLLBACK TO` had restored the checks of a key that was no longer deferred | Moves were recorded only for deferred keys | They are recorded for each key that has pending checks |

**Rejected.** Checking every moved row is simpler, but fails for an orphan from before a `NOT VALID` key. Rewriting the outer statement's event would have to be undone by an exception handler.

**Wrong guess.** The first fix also searched the queues that the parts of a `WITH` hold. Its test passed without any fix, because those parts postpone their checks to the transaction's list.

**Cost.** A statement whose routine moves a child keeps an index of its pending checks, about 80 bytes each. No format changes.

**Tests.** `moved_children` in the suite `engine`.
