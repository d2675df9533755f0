# An exception handler caught Tenure's own refusals

**Found by** independent testers of interrupts, writes and schemas (models).

**Symptom.** A routine with `WHEN OTHERS` ran something that PostgreSQL accepts and Tenure refuses: `to_char` of a number, `SET LOCAL`, a date such as
`January 8, 1999`, or a write whose caller reads the table after a schema change. The handler ran, and the transaction committed without the block's writes.

**Cause.** A list of five SQLSTATEs decided what no handler catches. A state cannot tell a refusal from a routine's `RAISE`, or an invalid date from a
format that only PostgreSQL reads.

**Fix.** Each error has an `ErrorOrigin`. Its default follows from the state, and an unlisted class counts as Tenure's own. `RAISE` and the few `0A000`
errors that PostgreSQL shares override it. A missing function or type is Tenure's error if PostgreSQL has that name, and so is a date, time, zone or interval
that PostgreSQL may accept.

For a syntax error, a missing operator and a limit, Tenure cannot tell. Letting no handler catch those would have broken `WHEN syntax_error`, which
states that the program expects one. So only `WHEN OTHERS` passes them on.

Adding `0A000` to the list was the first idea. It would have made `RAISE feature_not_supported` uncatchable, and missed `42883`, `42601` and `22007`.

**Cost.** `WHEN OTHERS` no longer catches a true syntax error, a missing operator or unlimited recursion. No handler catches a call of a built-in function
with wrong arguments, or an invalid date that resembles another format. The origin is not sent, so no format changes.

**Tests.** `tests/postgres/handlers.rs`, and `refusal_reaches_the_client_through_every_handler` in `crates/engine/tests/engine/exception_handlers.rs`.

## Further cases

An independent tester of SQL (a model) ran the 5,025 statements of PostgreSQL's regression tests that only Tenure refuses, and `WHEN OTHERS` still caught 285.
Their errors had the default origin. The likely ones now have their own: units such as `decade`, further separators in `to_date`, system columns, functions that are casts or
ordered-set aggregates, PostgreSQL's paths in `jsonb_insert`, short or padded addresses, collations, and `ALTER TABLE` of a view.

**Cost.** `WHEN OTHERS` no longer catches an unknown collation, `ALTER TABLE` of another kind of relation, or a system column's name that is really missing.

**Open in 92af5969.** The rest, above all `CHECK ... NOT VALID` over violating rows and a date under `DateStyle` `DMY`: `no_handler_catches_the_refusal_of_a_check_that_is_not_valid`.
Each shares its error with a real mistake that handlers must catch, such as `31/12/2024` under `MDY`. No fix of those was tried.

**Closed after 92af5969.** Such a check gets `0A000`. The error of a date that starts with a short number has the origin `DateOrder`, which a handler catches only under `MDY`.
Trying all three orders would have made `31/12/2024` uncatchable under the default style too. Tests: `tests/postgres/handlers.rs`.
