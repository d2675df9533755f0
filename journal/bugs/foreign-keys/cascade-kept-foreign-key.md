# `CASCADE` on a parent key left a foreign key

**Found by** an independent tester of schema changes (a model).

**Symptom.** The foreign key went on deleting children, or made its table unwritable.

**Cause.** A foreign key was dropped only once no key fitted it, while PostgreSQL binds it to one. In `DROP INDEX a, b`,
the second table's editor wrote back a child's definition from before the statement.

**Fix.** The binding is inferred from the keys' kinds, and `CASCADE` is refused where two keys remain possible. An editor starts from
the definitions that the statement has written so far.

**Test.** `cascade_drops_the_foreign_keys_of_a_parent_key` in the suite `sql`.
