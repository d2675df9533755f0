# An added column's default of -0 read as 0

`ADD a float8 DEFAULT -(0::float8)` stores the evaluated default as a literal. SQLite's `quote` omits the sign of a zero, so the earlier rows read `0`.
That value now has its own literal. Test: the case on `zeros` in `tests/postgres/cases/alter_table.sql`.
