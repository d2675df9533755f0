//! Stored schemas call these functions with values of any type, which a client's statement cannot.

use std::rc::Rc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tenure_runtime::limits::Limits;

use crate::sqlite::temp_file::TempFile;
use crate::sqlite::{Handle, initialize_sqlite};

const CHARACTERS: &[&str] = &[
    "a", "a", "A", "b", "1", "é", "É", "€", " ", "%", "%", "_", "*", "*", "?", "[", "]", "^", "-",
];

/// Returns a SQL expression for a short string, or now and then for another kind of value.
fn generate_argument(random: &mut StdRng, characters: &[&str]) -> String {
    let others = [
        "NULL",
        "1",
        "11.5",
        "x'61c3a962'",
        "x'62'",
        "'a' || char(0) || 'b'",
    ];
    if random.random_ratio(1, 12) {
        return others.choose(random).unwrap().to_string();
    }
    let length = random.random_range(0..7);
    let text: String = (0..length)
        .map(|_| *characters.choose(random).unwrap())
        .collect();
    format!("'{text}'")
}

#[test]
fn text_functions_match_sqlite() {
    initialize_sqlite().unwrap();
    let handle = Handle::open(Rc::new(TempFile::new()), &Limits::default()).unwrap();
    let plain = Connection::open_in_memory().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut match_count = 0;
    for round in 0..4000 {
        // Few distinct characters make matches likely.
        let characters: Vec<_> = CHARACTERS
            .sample(&mut random, 2 + round % 4)
            .copied()
            .collect();
        let [first, second, third] = [(); 3].map(|()| generate_argument(&mut random, &characters));
        let escape = characters[0];
        for call in [
            format!("like({first}, {second})"),
            format!("like('%' || {first} || '%', {third} || {first} || {second})"),
            format!("like({first}, {second}, '{escape}')"),
            format!("like({first}, {second}, {third})"),
            format!("glob({first}, {second})"),
            format!("glob('*[' || {first} || ']*', {second})"),
            format!("instr({first} || {second}, {third})"),
            format!("instr({first}, {second})"),
            format!("replace({first} || {third}, {second}, {third})"),
            format!("ltrim({first}, {second})"),
            format!("rtrim({first}, {second})"),
            format!("trim({first}, {second})"),
            format!("unhex({first}, {second})"),
        ] {
            let sql = format!("SELECT typeof({call}) || hex({call})");
            let query = |connection: &Connection| {
                connection.query_row(&sql, [], |row| row.get::<_, String>(0))
            };
            let expected = query(&plain).ok();
            assert_eq!(handle.run_trusted(query).ok(), expected, "{sql}");
            match_count += usize::from(expected.is_some_and(|text| text == "integer31"));
        }
    }
    assert!(match_count > 5000, "{match_count}");
}
