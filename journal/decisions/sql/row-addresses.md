# A `ctid` is the rowid, and a match from outside is verified or refused

PostgreSQL's `ctid` names one version of a row, and programs use it as a guard. Rows have no version here. 92af5969 put a checksum of 15 bits beside the rowid, which left
[two ways to change the wrong row and three wrong answers](../../bugs/cursors-and-table-locks/ctid-matches-a-later-row.md).

| Option | Result |
| --- | --- |
| A longer checksum | A `tid` has 48 bits, and no checksum shows an update that keeps all values |
| The snapshot's LSN in the value | Two reads of an unchanged row would differ |
| The writer remembers each `ctid` that it has shown | That needs unbounded history, on every worker and through every handoff |
| Refuse each comparison with a `tid` from outside | It fails `FOR r IN SELECT ctid ... LOOP DELETE ... WHERE ctid = r.ctid`, a common way to remove duplicates |
| **Remember the rows within one statement of the client** | Chosen. A statement runs again after a handoff, so nothing has to move |

A query in a routine records the rowid and a checksum of each `ctid` that it returns. SQLite's row hook marks the rows that the statement writes, and the checksum shows another session's update
under `READ COMMITTED`. A comparison with an outside value still searches by the rowid, and only a match is verified. Bounds of ranges need no verification.

**Cost.** A client cannot read a `ctid` and use it in its next statement, even under a lock. One that compares two values itself sees no update, as with fdb380dc.
In a routine, each returned `ctid` reads its whole row and takes 48 bytes until the statement ends.

**Wrong guess.** That the last pass still sees which table a `ctid` belongs to. The pass that defers volatile calls had moved only the rowid into a subquery.

**Tests.** `crates/engine/tests/engine/row_addresses.rs`.
