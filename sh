Close the known losses and wrong answers of SQL

A ctid is the rowid again, and a match from outside is verified or refused.
currval, volatile calls, overloads and stored views are refused only where they
can be wrong. Routines and names take the "C" collation, arrays of domains have
their own type, dropped attributes keep their numbers, and json_array has
PostgreSQL's result. No handler catches a NOT VALID check or a date in another
order. A test pins the order of the sql crate's modules.
EOF "$@"