# A periodic statement could miss its timeout or cancel

**Found by** the project's acceptance checks (a model): a long query sometimes ran far beyond `statement_timeout`.

**Cause.** Instructions and allocations add to one counter of work, and whichever fills it reads the clock. An allocation
can yield but cannot deliver an interrupt. In a statement that does the same work for each row, the counter could
fill at an allocation every time.

**Fix.** Allocations have their own counter. One that finds the task interrupted fills the other, so the next instruction check is due.

**Cost.** One more reading of the clock for each 10 µs of allocations, under a timeout.

**Test.** `interrupt_is_delivered_although_every_check_falls_on_an_allocation` in the engine's `coroutine.rs`.
