# A built-in function hid a stored one

With `search_path = public, pg_catalog`, `lower('A')` ran the built-in function instead of `public.lower`. So did a call whose stored
overload fitted better than a polymorphic one, and a stored `uuid_generate_v4`.

The two kinds were resolved separately, and the built-in one won unless the other had more exact argument types. They are now
candidates of one resolution, and the path only decides between equal parameter types. Test: `tests/postgres/cases/function_precedence.sql`.
