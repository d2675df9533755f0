# An omitted key was attached to an arbitrary parent

- **Symptom:** An `INSERT` that omitted `customer_id integer PRIMARY KEY REFERENCES customer` stored a row of customer 1. PostgreSQL gives `23502`.
- **Cause:** That declaration is also SQLite's generated rowid.
- **Fix:** SQLite raises the `NOT NULL` error in place of generating a rowid that is part of any foreign key. That includes composite
  and self-referencing keys, keys that were added later, and imported tables. `serial`, identity and `AUTOINCREMENT` ask for a value, and still get one.
- **Not chosen:** Refusing it in the translator, which does not see the triggers that an earlier release or an import has stored.
- **Test:** `key_that_references_a_row_is_never_generated` in `crates/engine/tests/engine/definitions.rs`.
