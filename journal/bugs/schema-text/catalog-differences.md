# The catalog differed from PostgreSQL's where ORMs read it

**Found by** an independent tester of clients (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| SQLAlchemy reflected no table of a schema other than `public` | Every other schema counted as temporary | Only `pg_temp` does |
| ActiveRecord stored the default instead of NULL | It cannot parse `1.0e-05` or `'1 hour'`, the source spelling of a constant default | The value is shown in its output form |
| ActiveRecord misread a check | `pg_get_constraintdef` lacked the inner parentheses | It has them unless `pretty` is set |
| `rename_table` got `42P01` | `ALTER TABLE ... RENAME TO` found no sequence | It renames a column's sequence |
| `pg_settings` had no row for `TimeZone` | It has only the rows that pgJDBC reads | Other queries on it get `0A000` |
| `'missing'::regclass` was NULL | It was `to_regclass` | `42P01`. A name with `pg_` stays NULL, since clients name catalogs that Tenure lacks |

**Test.** `catalog.sql` in the suite `postgres`.
