# A `citext` column compared with letter case

**Found by** an independent tester of clients (a model).

**Cause.** A type name that PostgreSQL's core lacks has SQLite's meaning, which is no type. That included the types of its extensions.

**Fix.** A new column of type `citext`, `hstore` or `ltree`, whose comparisons differ from those of text, is refused.

**Left.** Existing columns keep comparing as they did, since their keys may already hold values that differ only in case.

**Test.** `the_type_of_an_extension_is_refused` in the suite `sql`.
