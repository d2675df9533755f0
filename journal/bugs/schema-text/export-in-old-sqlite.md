# SQLite 3.44 could not open an export, or computed other values from it

**Found by** independent testers of export and of data (models).

**Cause.** Exports were checked only with the bundled SQLite. Before 3.46 the parser's stack has 100 entries, and each `numeric`
operation took 14. `->>` reads a key such as `app.name` as a path there, and `RAISE` takes only a literal.

**Fix.** The substitutes nest about half as deeply, spell out JSON paths and shorten `RAISE`. Each definition is parsed under the old
depth limit. One that exceeds it keeps Tenure's functions, and if it is still too deep, its deepest operands are replaced, with a warning.
An import restores them. No SQLite can then use that one object, but every version reads the rest of the file.

**Rejected.** Dropping the rounding between operations would flatten them, but `0.1 + 0.2 - 0.3` would no longer be 0.

**Tests.** `an_export_fits_the_parser_of_older_versions_of_sqlite` and `a_very_deep_definition_fits_the_parser_of_older_versions` in the suite `storage`, and `portable.rs` in the suite `sql`.
