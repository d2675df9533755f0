//! The bodies of PL/pgSQL routines.

use crate::Target;

const BODIES: [&str; 7] = [
    "#variable_conflict use_column\n<<a>> DECLARE n CONSTANT int NOT NULL := 1; r t%ROWTYPE; s t.s%TYPE; m ALIAS FOR n; BEGIN r.a := a.n; END a",
    "DECLARE n int[]; BEGIN IF true THEN n[1] = 2; ELSIF false THEN NULL; ELSE RETURN; END IF; CASE 1 WHEN 1, 2 THEN NULL; ELSE END CASE; END",
    "DECLARE r record; BEGIN <<l>> FOR i IN REVERSE 9..1 BY 2 LOOP CONTINUE l WHEN i > 1; END LOOP; FOR r IN EXECUTE 'a' USING 1 LOOP EXIT; END LOOP; END",
    "DECLARE n int; BEGIN WHILE n < 1 LOOP END LOOP; FOREACH n IN ARRAY '{1}' LOOP END LOOP; GET DIAGNOSTICS n = ROW_COUNT; ASSERT n > 0, 'a'; END",
    "DECLARE a int; b int; BEGIN SELECT 1, 2 INTO STRICT a, b; PERFORM f($x$;$x$); INSERT INTO t VALUES (1) RETURNING id INTO a; CALL p(a); END",
    "DECLARE s text; BEGIN RAISE NOTICE '% %%', 1 USING HINT = 'h'; EXCEPTION WHEN unique_violation OR SQLSTATE '22012' THEN GET STACKED DIAGNOSTICS s = MESSAGE_TEXT; RAISE; END;",
    "DECLARE c CURSOR (k int) FOR SELECT k; n int; BEGIN OPEN c(1); FETCH NEXT FROM c INTO n; CLOSE c; FOR r IN c(2) LOOP END LOOP; END",
];

pub const ROUTINE_BODIES: Target = Target {
    name: "routine-bodies",
    run: |input| {
        tenure_sql::routines::may_call_stored_routine(input);
        str::from_utf8(input).is_ok_and(|body| tenure_plpgsql::check_block_syntax(body).is_ok())
    },
    list_seeds: || BODIES.map(Vec::from).into(),
};
