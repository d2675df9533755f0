# A check called its function twice

**Found by** an independent tester of writes (a model).

**Symptom.** A reservation of 3 items took 6 from the stock.

**Cause.** A check that depends on more than its columns is stored with a copy that names every column, so that each `UPDATE` evaluates it. SQLite evaluated both.

**Fix.** SQLite skips the copy, and always evaluates a check that has one. The stored text stays, because earlier builds need the copy. No cost.

**Test.** The table `checked` of `call_counts.txt` in the suite `postgres`.
