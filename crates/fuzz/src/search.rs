//! Text search, and the conditions of inverted indexes.

use tenure_sql::{FUNCTIONS, NoEnvironment, Value};
use tenure_sql_core::inverted::{Condition, ConditionShape, build_query};

use crate::Target;

/// The input is a document, a query and the options of a headline, separated by `~`.
pub const TEXT_SEARCH: Target = Target {
    name: "text-search",
    run: search_document,
    list_seeds: || {
        [
            "The fat-cats ate 1.5e3 rats, at http://a.org:80/x?y <b c='>'>é</b> &amp; a@b.com ../x 1.2.3~(fat <-> cat:*AD | !rat) & ate~MaxWords=4, MinWords=2",
            "a:1A,3 'b''c':2 d\\ e~!a <2> 'b''c' | d:*~MaxFragments=2, StartSel=\"[\", ShortWord=0",
            "<script>x</script><!-- y --> sad cat~\"sad cat\" or -rat~HighlightAll=true",
            "abc~^(ab|c[^]x]d)+e{2,3}\\.f*?$~",
        ]
        .map(Vec::from)
        .into()
    },
};

const ENGLISH_OID: i64 = tenure_sql_core::text_search::Configuration::English as i64;

fn call_function(name: &str, arguments: &[Value<'_>]) -> Option<Value<'static>> {
    let function = FUNCTIONS.iter().find(|it| it.name == name)?;
    (function.call)(arguments, &NoEnvironment)
        .ok()
        .map(Value::into_owned)
}

fn call_search_function(name: &str, arguments: &[&Value<'_>]) -> Option<Value<'static>> {
    let arguments = [name.into()]
        .into_iter()
        .chain(arguments.iter().copied().cloned());
    call_function("pg_text_search", &Vec::from_iter(arguments))
}

fn search_document(input: &[u8]) -> bool {
    let Ok(input) = str::from_utf8(input) else {
        return false;
    };
    let mut parts = input.split('~');
    let [document, text, options] = [(); 3].map(|()| Value::from(parts.next().unwrap_or_default()));
    let (english, zero) = (Value::from(ENGLISH_OID), Value::Integer(0));
    let vector = call_search_function("to_tsvector", &[&english, &document]);
    let constructors = [
        "to_tsquery",
        "plainto_tsquery",
        "phraseto_tsquery",
        "websearch_to_tsquery",
    ];
    let queries = constructors.map(|name| call_search_function(name, &[&english, &text]));
    // A legacy column can supply any text as a stored value.
    for query in queries.iter().flatten().chain([&text]) {
        call_search_function("ts_headline", &[&english, &document, query, &options]);
        call_search_function("query", &[&"querytree".into(), query]);
        for vector in vector.iter().chain([&document]) {
            call_function("pg_text_match", &[vector.clone(), query.clone()]);
            call_search_function("vector", &[&"concatenate".into(), vector, vector]);
            for name in ["ts_rank", "ts_rank_cd"] {
                call_search_function(name, &[&zero, vector, query, &Value::Integer(63)]);
            }
        }
    }
    call_function("pg_word_similarity", &[text.clone(), document, zero]);
    for (kinds, function, key_argument_index) in [
        ("trigram", "GLOB", 1),
        ("trigram", "pg_regexp", 1),
        ("lexeme", "pg_text_match", 0),
        ("jsonb", "pg_jsonb_contains", 0),
    ] {
        let shape = ConditionShape {
            function,
            argument_count: 2,
            key_argument_index,
            key_index: 0,
            is_lowercased: false,
        };
        assert!(
            shape.is_searchable(kinds),
            "kinds={kinds}, function={function}"
        );
        let arguments = &[text.clone(), text.clone()];
        let _ = build_query(kinds, &[Condition { shape, arguments }], &NoEnvironment);
    }
    vector.is_some()
}
