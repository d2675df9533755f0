# A parameter that is cast to a domain was truncated

**Found by** an independent tester of clients (a model).

**Symptom.** `$1::country_code` stored `AU` for `AUT`, where PostgreSQL gives `22001`.

**Cause.** The parameter got the base type, so the cast was an explicit one. In PostgreSQL it gets the domain, and the value is the input of that.

**Fix.** A parameter that takes its type from a cast to a domain with a length is described as that domain, and is converted as in an assignment. The description matters, because the gateway executes with the described types, and a declared `varchar` must still be truncated. A literal is truncated too, so a statement with such a cast gets no shared plan for its literals.

**Test.** `call_arguments.sql` in the suite `postgres`.
