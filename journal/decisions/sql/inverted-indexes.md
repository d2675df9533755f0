# A gin index is an ordinary index with one entry for each term

A `gin` index is a partial SQLite index on `pg_index_terms(kinds, key, ...)`. Where SQLite writes a row's one entry, a patch loops over the row's terms
with the same instruction, so each entry is `(term, rowid)`. Write buffers, savepoints, read sets, the apply, handoffs and the online build see ordinary
index entries, and writers of different rows touch different keys.

A search is a loop of SQLite's planner that scans the table in rowid order and skips the rows that the index excludes. It keeps every condition, so
a term may be a hash or a prefix, and a query that the index cannot narrow falls back to the scan at run time.

| Rejected | Reason |
| --- | --- |
| Compressed lists of rows for each term, as in PostgreSQL and FTS5 | Two writers with a common term would change the same value, and so wait or fail |
| A shadow table that triggers maintain | Cascades, `COPY`, `TRUNCATE`, table rebuilds and the online build would each need a second path |
| A rewrite in the translator to `rowid IN (search)` | It would miss stored views and triggers, and bypass the join planner |

The costs are size, since a term is repeated in each entry, and an index that plain SQLite cannot maintain. So an export has the empty form, which a writer builds
in the background. That is also the form before cluster version 7, because an earlier writer would leave the entries stale.

## Text search

`tsvector` and `tsquery` are stored as text, so exports are readable. The parser, the ranks and the headlines were written from PostgreSQL's documented and observed behavior,
and compared with PostgreSQL 18 on generated input. `rust-stemmers` is pinned, since another stem would make stored vectors and expression indexes disagree with new queries.
