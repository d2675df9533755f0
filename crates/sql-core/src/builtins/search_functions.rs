//! The functions and operators of text search and of the extension `pg_trgm`.

use super::signature::patterns::*;
use super::signature::{Pattern, Signature, define, define_refused};
use crate::types::Type;

const VECTOR: Pattern = Exact(Type::TSVECTOR);
const QUERY: Pattern = Exact(Type::TSQUERY);
const CONFIGURATION: Pattern = Exact(Type::REGCONFIG);
const FACTORS: Pattern = Exact(Type::FLOAT4_ARRAY);
const WEIGHT: Pattern = Exact(Type::BYTE);
const CONSTRUCTORS: &str = "to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery";
/// `%` of `pg_trgm`. It has its own name, since it would otherwise decide the remainder of untyped operands.
pub const SIMILARITY_OPERATOR: &str = "%trigram";
const JSON_HINT: &str = "Extract the text with ->> first.";

/// Joins the parts of a template with the session's configuration.
macro_rules! with_default {
    ($first:literal $(, $rest:literal)*) => {
        concat!($first $(, "pg_text_search('configuration', pg_search_setting('default_text_search_config'))", $rest)*)
    };
}

#[rustfmt::skip]
pub(super) static SEARCH_FUNCTIONS: &[Signature] = &[
    define("get_current_ts_config", &[], CONFIGURATION, with_default!("", "")).stable(),
    define("to_tsvector", &[CONFIGURATION, TEXT], VECTOR, "pg_text_search('{name}', {*})"),
    define("to_tsvector", &[TEXT], VECTOR, with_default!("pg_text_search('{name}', ", ", {0})")).stable(),
    define("to_tsvector", &[CONFIGURATION, JSON], VECTOR, "pg_text_search('json_to_tsvector', {*}, '\"string\"')"),
    define("to_tsvector", &[CONFIGURATION, JSONB], VECTOR, "pg_text_search('json_to_tsvector', {*}, '\"string\"')"),
    define("to_tsvector", &[JSON], VECTOR, with_default!("pg_text_search('json_to_tsvector', ", ", {0}, '\"string\"')")).stable(),
    define("to_tsvector", &[JSONB], VECTOR, with_default!("pg_text_search('json_to_tsvector', ", ", {0}, '\"string\"')")).stable(),
    define("json_to_tsvector", &[CONFIGURATION, JSON, JSONB], VECTOR, "pg_text_search('json_to_tsvector', {*})"),
    define("jsonb_to_tsvector", &[CONFIGURATION, JSONB, JSONB], VECTOR, "pg_text_search('json_to_tsvector', {*})"),
    define("json_to_tsvector", &[JSON, JSONB], VECTOR, with_default!("pg_text_search('json_to_tsvector', ", ", {*})")).stable(),
    define("jsonb_to_tsvector", &[JSONB, JSONB], VECTOR, with_default!("pg_text_search('json_to_tsvector', ", ", {*})")).stable(),
    define(CONSTRUCTORS, &[CONFIGURATION, TEXT], QUERY, "pg_text_search('{name}', {*})"),
    define(CONSTRUCTORS, &[TEXT], QUERY, with_default!("pg_text_search('{name}', ", ", {0})")).stable(),

    define("@@ @@@ ts_match_vq", &[VECTOR, QUERY], BOOL, "pg_text_match({0}, {1})"),
    define("@@ @@@ ts_match_qv", &[QUERY, VECTOR], BOOL, "pg_text_match({1}, {0})"),
    define("@@", &[TEXT, QUERY], BOOL, with_default!("pg_text_match(pg_text_search('to_tsvector', ", ", {0}), {1})")).stable(),
    define("@@", &[TEXT, TEXT], BOOL, with_default!("pg_text_match(pg_text_search('to_tsvector', ", ", {0}), pg_text_search('plainto_tsquery', ", ", {1}))")).stable(),
    define("ts_rank ts_rank_cd", &[VECTOR, QUERY], FLOAT4, "pg_text_search('{name}', 0, {*}, 0)"),
    define("ts_rank ts_rank_cd", &[VECTOR, QUERY, INT4], FLOAT4, "pg_text_search('{name}', 0, {*})"),
    define("ts_rank ts_rank_cd", &[FACTORS, VECTOR, QUERY], FLOAT4, "pg_text_search('{name}', {*}, 0)"),
    define("ts_rank ts_rank_cd", &[FACTORS, VECTOR, QUERY, INT4], FLOAT4, "pg_text_search('{name}', {*})"),
    define("ts_headline", &[CONFIGURATION, TEXT, QUERY], TEXT, "pg_text_search('{name}', {*}, '')"),
    define("ts_headline", &[CONFIGURATION, TEXT, QUERY, TEXT], TEXT, "pg_text_search('{name}', {*})"),
    define("ts_headline", &[TEXT, QUERY], TEXT, with_default!("pg_text_search('{name}', ", ", {*}, '')")).stable(),
    define("ts_headline", &[TEXT, QUERY, TEXT], TEXT, with_default!("pg_text_search('{name}', ", ", {*})")).stable(),
    define_refused("ts_headline", &[CONFIGURATION, JSONB, QUERY], JSON_HINT),
    define_refused("ts_headline", &[CONFIGURATION, JSONB, QUERY, TEXT], JSON_HINT),
    define_refused("ts_headline", &[CONFIGURATION, JSON, QUERY], JSON_HINT),
    define_refused("ts_headline", &[CONFIGURATION, JSON, QUERY, TEXT], JSON_HINT),
    define_refused("ts_headline", &[JSONB, QUERY], JSON_HINT),
    define_refused("ts_headline", &[JSONB, QUERY, TEXT], JSON_HINT),
    define_refused("ts_headline", &[JSON, QUERY], JSON_HINT),
    define_refused("ts_headline", &[JSON, QUERY, TEXT], JSON_HINT),

    define("array_to_tsvector", &[TEXT_ARRAY], VECTOR, "pg_text_search('{name}', {0})"),
    define("tsvector_to_array", &[VECTOR], TEXT_ARRAY, "pg_text_search('vector', '{name}', {0})"),
    define("strip", &[VECTOR], VECTOR, "pg_text_search('vector', '{name}', {0})"),
    define("setweight", &[VECTOR, WEIGHT], VECTOR, "pg_text_search('vector', '{name}', {*})"),
    define("setweight", &[VECTOR, WEIGHT, TEXT_ARRAY], VECTOR, "pg_text_search('vector', '{name}', {*})"),
    define("ts_delete", &[VECTOR, TEXT], VECTOR, "pg_text_search('vector', '{name}', {0}, nullif(pg_array({1}), '[null]'))"),
    define("ts_delete", &[VECTOR, TEXT_ARRAY], VECTOR, "pg_text_search('vector', '{name}', {*})"),
    define("ts_filter", &[VECTOR, Exact(Type::BYTE_ARRAY)], VECTOR, "pg_text_search('vector', '{name}', {*})"),
    define("numnode", &[QUERY], INT4, "pg_text_search('query', '{name}', {0})"),
    define("querytree", &[QUERY], TEXT, "pg_text_search('query', '{name}', {0})"),
    define("!! tsquery_not", &[QUERY], QUERY, "pg_text_search('query', 'not', {0})"),
    define("tsquery_phrase", &[QUERY, QUERY], QUERY, "pg_text_search('query', 'phrase', {*}, 1)"),
    define("tsquery_phrase", &[QUERY, QUERY, INT4], QUERY, "pg_text_search('query', 'phrase', {*})"),
    define("ts_parse", &[TEXT, TEXT], ANY, "'text_tokens', 2, {*}").returning_rows(&[("tokid", INT4), ("token", TEXT)]),
    define_refused("ts_debug ts_lexize ts_token_type", &[ANY], "Use ts_parse and to_tsvector.").variadic(),
    define_refused("ts_stat", &[ANY], "Group the rows of unnest(tsvector).").variadic(),
    define_refused("ts_rewrite", &[ANY], "Rewrite the text before to_tsquery.").variadic(),

    define("show_trgm", &[TEXT], TEXT_ARRAY, "pg_list_trigrams({0})"),
    define("show_limit", &[], FLOAT4, "pg_float4(pg_search_setting('pg_trgm.similarity_threshold'))").stable(),
    define_refused("set_limit", &[FLOAT4], "Use SET pg_trgm.similarity_threshold."),
    define("similarity", &[TEXT, TEXT], FLOAT4, "pg_similarity({*})"),
    define("word_similarity", &[TEXT, TEXT], FLOAT4, "pg_word_similarity({*}, 0)"),
    define("strict_word_similarity", &[TEXT, TEXT], FLOAT4, "pg_word_similarity({*}, 1)"),
    define(SIMILARITY_OPERATOR, &[TEXT, TEXT], BOOL, "pg_is_similar({*}, pg_search_setting('pg_trgm.similarity_threshold'))").stable(),
    define("<%", &[TEXT, TEXT], BOOL, "pg_has_similar_word({0}, {1}, pg_search_setting('pg_trgm.word_similarity_threshold'), 0)").stable(),
    define("%>", &[TEXT, TEXT], BOOL, "pg_has_similar_word({1}, {0}, pg_search_setting('pg_trgm.word_similarity_threshold'), 0)").stable(),
    define("<<%", &[TEXT, TEXT], BOOL, "pg_has_similar_word({0}, {1}, pg_search_setting('pg_trgm.strict_word_similarity_threshold'), 1)").stable(),
    define("%>>", &[TEXT, TEXT], BOOL, "pg_has_similar_word({1}, {0}, pg_search_setting('pg_trgm.strict_word_similarity_threshold'), 1)").stable(),
    define("<->", &[TEXT, TEXT], FLOAT4, "pg_float4(1 - pg_similarity({*}))"),
    define("<<->", &[TEXT, TEXT], FLOAT4, "pg_float4(1 - pg_word_similarity({0}, {1}, 0))"),
    define("<->>", &[TEXT, TEXT], FLOAT4, "pg_float4(1 - pg_word_similarity({1}, {0}, 0))"),
    define("<<<->", &[TEXT, TEXT], FLOAT4, "pg_float4(1 - pg_word_similarity({0}, {1}, 1))"),
    define("<->>>", &[TEXT, TEXT], FLOAT4, "pg_float4(1 - pg_word_similarity({1}, {0}, 1))"),
];

/// Other types have overloads with these names. An argument must have a type of text search to select one of these, so
/// that they make no call with dynamic or untyped arguments ambiguous.
#[rustfmt::skip]
pub(super) static TYPED_SEARCH_FUNCTIONS: &[Signature] = &[
    define("length", &[VECTOR], INT4, "pg_text_search('vector', '{name}', {0})"),
    define("|| tsvector_concat", &[VECTOR, VECTOR], VECTOR, "pg_text_search('vector', 'concatenate', {*})"),
    define("unnest", &[VECTOR], ANY, "'lexemes', 3, {0}").returning_rows(&[("lexeme", TEXT), ("positions", Exact(Type::INT2_ARRAY)), ("weights", TEXT_ARRAY)]),
    define("&& tsquery_and", &[QUERY, QUERY], QUERY, "pg_text_search('query', 'and', {*})"),
    define("|| tsquery_or", &[QUERY, QUERY], QUERY, "pg_text_search('query', 'or', {*})"),
    define("<->", &[QUERY, QUERY], QUERY, "pg_text_search('query', 'phrase', {*}, 1)"),
    define("@>", &[QUERY, QUERY], BOOL, "pg_text_search('query', 'contains', {0}, {1})"),
    define("<@", &[QUERY, QUERY], BOOL, "pg_text_search('query', 'contains', {1}, {0})"),
];
