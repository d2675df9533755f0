# The catalog is computed from the schema, and only OIDs and comments are stored

**Problem.** 16 of 29 applications that were tried read `pg_catalog` in ways that fixed views and 24 rewritten queries could not serve.
They also keep OIDs, so those must survive renames, table rebuilds, `VACUUM`, wakes and branches. A wake must not pay for any of this,
and a writer of 48f26e56 must be able to use every database until cluster version 5.

## Decision

- **Rows.** The first catalog query after a schema change parses every definition into one `Catalog` (`catalog/load.rs`). One virtual
  table, `sqlite_tenure_rows`, serves all 64 tables from it, with hash lookups on their keys, and also runs set-returning functions. Views are SQL
  in Tenure's dialect, which the resolver expands.
- **OIDs.** An object without a stored OID has a provisional one, from the order of `sqlite_schema`, which `CREATE` and `VACUUM` keep. Any other definition
  first stores those in `sqlite_tenure_catalog`. That table is created at the first need, and never before version 5.
- **Types.** `types/registry.rs` holds each type's catalog properties. A type that needs no code of its own is `Type::Registered`, with one of a few representations.
  The types with their own codecs remain variants of `Type`, so that the compiler checks each `match`.

## Rejected

| Option | Why |
| --- | --- |
| Real tables that DDL maintains | A second copy of the schema, which an old writer or an import would leave outdated |
| An OID that is a hash of the name | It changes in a rename, and can collide |
| An OID in a comment inside each definition | Existing databases would need every definition rewritten, and comments and extensions still need a table |
| `json_each` over a generated document | No index, so joins are quadratic |

## Cost

With 2,000 tables, each with three indexes and four constraints. These are single runs of a dev build on an overloaded machine, so only large ratios count.

| Statement | Tenure, ms | PostgreSQL 15, ms | 48f26e56, ms |
| --- | --- | --- | --- |
| First query after a wake | 144 | | 67 to 197 |
| First catalog query after a schema change | 124 to 222 | 0.1 to 7 | |
| `information_schema.columns`: all; one table | 100; 7 | 183; 8 | |
| Every constraint's definition; every index's | 32; 44 | 95; 205 | |
| `DROP COLUMN` | 382 | 0.3 | 142 to 300 |
| `DROP TABLE` | 78 | 0.4 | 13 to 22 |

The reload, and the two comparisons of all checksums around `ALTER` and `DROP`, are linear in the schema. Both could be limited to the changed relations.

## Extension points

| To add | Change, under `crates/sql/src` |
| --- | --- |
| A stored object, such as an enum or a function | An `EntryKind` in `schema/stored_catalog/members.rs`; `EntryKey::render_creation` stores its definition, as for an extension. `catalog/load.rs` reads it |
| Rows or columns of a catalog table | `catalog/rows/` |
| A catalog view | `catalog/views.sql` or `information_schema.sql` |
| A built-in type | `REGISTERED_TYPES` in `types/registry.rs`. [A user's type](user-types.md) is a stored object |
| A function | A signature in `routines/`, and its body in `VERSION_5_FUNCTIONS` or `SET_FUNCTIONS`; then run `scripts/update-builtin-catalog` |
| A setting | `settings.rs` |
