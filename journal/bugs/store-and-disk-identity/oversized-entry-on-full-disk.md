# A large record on a full acceptor blocked the trims that free it

**Found by** an independent tester of storage (a model).

**Symptom.** After a store outage had filled the acceptors with commits of 20 MB, they freed nothing until a restart.

**Cause.** An entry larger than a segment extends its file. Its write was repeated for ever, and every later entry
waited behind it.

**Fix.** Appends and relocations of large entries first check the free space. Another program that takes the space
between the check and the write can still block it until it frees some.

**Cost.** One `fstatvfs` for each append of at least half a segment.

**Test.** `entry_larger_than_the_free_space_is_refused_and_blocks_no_other` in `tenure-acceptor`.
