# A whole row in a view kept its former columns

**How it showed.** After `CREATE VIEW v AS SELECT to_json(t) FROM t`, renaming or adding a column of `t` did not change the view's JSON.
PostgreSQL expands a whole row when the view is read.

**Cause.** The translator listed the columns and their names in the stored text, in another form for each use of the row.

**Fix.** In a view or trigger, a whole row is one call of `pg_whole_row`, whose value carries the fields' names and types. `to_json`, `IS NULL` and casts read
those at run time. `ALTER TABLE` and `CREATE OR REPLACE VIEW` edit that call (`ddl/whole_rows.rs`). Translating the view again was rejected, since a `*` beside
the row must not gain the column, and a rename removes the source.

**Test.** `a_whole_row_in_a_view_follows_its_table`.
