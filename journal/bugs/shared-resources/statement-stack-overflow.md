# A bulk insert or a cast overflowed a compute node's stack

**Found by** two independent testers, of SQL and of tenant isolation (models).

**Symptom.** An `INSERT` of 60,000 rows, two of them constant and the others with `DEFAULT now()`, ended the node. From 3,000 rows it got `54001`.
A cast to `int[1][1]...` with 200,000 bounds ended it too.

**Cause.** SQLite compiles leading constant rows as it parses them. It then makes each other row a term of a `UNION ALL`, exempts that from its
limit, and compiles it recursively without allocating, which is where the stack is checked. For the cast, the estimate of a tree's depth
ignored `[1]`, which the lexer takes for a quoted name.

**Fix.** A `VALUES` of over 100 rows that are not all constant gets an unused `WITH`, after which SQLite compiles every row in one loop. A patch limits
any recursive form that remains to 10,000 terms. The first limit was 500, which would have kept a schema with a longer legacy view from loading. Brackets count toward the depth.

**Cost.** None for a list of constants and parameters.

**Tests.** `large_statements` in the engine's tests.
