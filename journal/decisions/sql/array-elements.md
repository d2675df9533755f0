# Single elements of an array

23 statements on users' types and routines were timed against PostgreSQL 15, at 5,000 and 50,000 rows, once each on a busy machine. Twenty grew linearly, and took
up to 16 times as long (a call of an SQL function, which PostgreSQL inlines). Three loops over 5,000 elements took 700-2,500 times as long:

| Loop, ms | Decoding every element | Splicing the text (a debug build) | PostgreSQL |
| --- | --- | --- | --- |
| `a[i] := i` | 2,747 | 81 | 1.1 |
| `a := array_append(a, i)` | 1,473 | 26 | 1.0 |
| `s := s + a[i]` | 905 | 42 | 1.3 |

Each access still copies the array's text, so such a loop remains quadratic. Removing that needs a decoded form of array variables, and subscripts in the interpreter.
