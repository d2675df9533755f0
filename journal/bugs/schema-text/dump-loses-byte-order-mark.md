# Loading a dump removed U+FEFF from a table's first value

**Found by** an independent tester of applications (a model).

**Cause.** `COPY FROM` skips a byte order mark, and `COPY TO` wrote that character without an escape.

**Fix.** At the start of its output, `COPY TO` writes it as `\357\273\277`, or in CSV inside quotes. PostgreSQL reads both.

**Left.** PostgreSQL's own output has no escape, and cannot be told from a file that an editor has saved.

**Test.** `a_first_value_keeps_its_leading_byte_order_mark`.

**Cost.** For that one value, the output differs from PostgreSQL's.
