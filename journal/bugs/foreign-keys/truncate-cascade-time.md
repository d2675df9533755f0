# `TRUNCATE ... CASCADE` took cubic time

**Found by** an independent tester of schema changes (a model): over 130 s for a chain of 200 empty tables.

**Cause.** Each round listed the references of every table again, and each listing parsed every table of the schema.

**Fix.** `ReferenceGraph` parses the tables once.

**Test.** `truncate_follows_a_long_chain_of_foreign_keys_with_few_queries` in the suite `sql`.
