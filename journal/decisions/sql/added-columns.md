# Adding a column in constant time

## Problem

SQLite reads a column's default for the rows that lack it, and only if that is a literal. So `ADD COLUMN ... DEFAULT now()` copied the table, as did any
later change of an added column's default. Django drops the default of every column that it adds.

## Options

| Option | Result |
| --- | --- |
| Store the literal as the default, and let the translator insert the real one | Not built: legacy triggers and `SET DEFAULT` actions would insert the literal |
| Hide the literal in the default's expression, for a patch to find | Not built: plain SQLite would read NULL from the pages |
| **A second clause, `CONSTRAINT tenure_missing DEFAULT literal`** | Plain SQLite uses the last default, and so reads the same values. A patch makes inserts use the first |

The value is computed when the statement runs, since a translation may be cached. An export writes it into the rows and omits the clause, so that
plain SQLite also inserts the right default. The first version removed the clause for good, and an import then no longer restored the same definition.

On a table of 500 pages, a cold writer fetches at most 50 for such a statement.
