# An enum is stored as its sort key, and a sequence as a counter

| Object | Stored form | Reason | Cost |
| --- | --- | --- | --- |
| An enum's value | A real number, its sort key. `ADD VALUE` takes a key between its neighbours' | SQLite compares, sorts and indexes it without a collation, and neither adding nor renaming a label rewrites a row | SQLite's functions and exports see numbers. Keys have 10 decimal places, which limits the insertions at one position |
| A user's type in a definition | `tenure_type_OID.name` | The definition does not depend on `search_path` or on the type's current name | |
| A row value | Text with its fields' names and types | A view's whole row [follows its table](../../bugs/schema-text/whole-rows-in-views.md) | Size; a composite type that is in use cannot change its attributes |
| A domain | Its base type, with checks on columns and casts | Operators and indexes need no change | The resolver [tracks the domain](../../bugs/other/lost-user-types.md) beside the type |
| A sequence | A counter `sqlite_tenure_sequence_*`, whose count maps to a value by the sequence's origin, increment and bounds | It shares the generated ids' reservation, so no value repeats after a handoff or a failover | A failover skips up to 32 values |

Storing an enum's label was rejected: its order would need a collation that changes with the schema, and `RENAME VALUE` would copy every table.
