# `CREATE OR REPLACE VIEW` changed the domain of a column

**Found by** a developer (a model).

**Symptom.** It succeeded where PostgreSQL gives `42P16`, and the views above it kept the former domain.

**Cause.** Only the base types were compared.

**Fix.** The domains are compared too. A view of an earlier release may lack a column's domain, and so may the views that read it. While the database has one,
only two different domains are refused, so that a migration can still repeat a view's text.

**Cost.** That refusal reads the definitions of all views.

**Open in 92af5969.** An array of a domain can replace an array of its base type, and the reverse: `replaced_view_keeps_the_domain_of_an_array`.
The first version refused that. In a comparison of 160 views with PostgreSQL, 12 arrays had lost their elements' domain beside an untyped literal, as `coalesce(array_agg(a), '{}')` does,
so it refused valid replacements. Keeping the domain there would make `CREATE TABLE AS` refuse those arrays. An independent tester of SQL (a model) then got a false refusal for an element of one.
So a domain and its base type also count as equal if either query has a subscript, `unnest`, `lag` or `lead`.

**Test.** `tests/postgres/cases/derived_domains.sql` and `replacement_adds_the_domain_that_an_earlier_view_lacks`.

**Closed after 92af5969.** An empty literal keeps the domain of an array, and NULL that of `lag`. The old query is translated again, for a domain that an earlier release did not record.
A difference that is still in doubt gets `0A000`.
