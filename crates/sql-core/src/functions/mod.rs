//! The functions, aggregates and collations that the engine adds to SQLite.
//!
//! Clients do not call these by name: [`routines`](crate::builtins) generates the calls. Stored
//! schemas contain such calls, so neither a name nor its meaning can change.

/// Wraps an implementation so that it returns NULL if any argument is NULL.
macro_rules! strict {
    ($implementation:expr) => {
        |arguments, environment| {
            const IMPLEMENTATION: Implementation = $implementation;
            match arguments
                .iter()
                .any(|argument| matches!(argument, Value::Null))
            {
                true => Ok(Value::Null),
                false => IMPLEMENTATION(arguments, environment),
            }
        }
    };
}

mod activity;
mod aggregates;
mod arithmetic;
mod array_shapes;
mod arrays;
mod bits;
mod calendar;
mod casts;
mod clauses;
mod crypto;
mod datetime;
mod degrees;
mod fuzzy_match;
mod hash;
mod interval;
mod json;
mod json_layout;
mod json_sets;
mod jsonb;
mod legacy;
mod like;
mod network;
mod passwords;
mod records;
mod regexp;
mod regexp_groups;
mod regexp_matches;
mod row_address;
mod search;
mod sets;
mod settings;
mod sort_keys;
mod statistics;
mod stored_form;
mod strings;
mod system;
mod text;
mod time_templates;
mod truncation;
mod unicode;
mod uuids;

use std::cmp::Ordering;
use std::sync::LazyLock;

use bigdecimal::RoundingMode;
use jiff::tz::TimeZone;
use tenure_protocol::SqlError;

pub use self::aggregates::{AGGREGATES, Accumulator, Aggregate};
pub use self::array_shapes::set_element;
pub use self::casts::cast_value;
pub use self::legacy::*;
pub use self::passwords::{CRYPT_FUNCTION, estimate_crypt_cost};
pub use self::regexp::ASCII_PATTERN_PREFIX;
pub(crate) use self::regexp::{is_alphanumeric, is_letter, is_space};
pub use self::row_address::{
    CHECKSUM_FUNCTION, EXPORT_FUNCTION, ExportedAddresses, VERIFY_FUNCTION,
    create_outdated_address_error,
};
pub use self::search::may_use_search;
pub use self::sets::{Rows, SET_FUNCTIONS, TIMESTAMP_SERIES};
pub(crate) use self::sort_keys::append_value as append_sort_key;
use self::sort_keys::{create_array_key, create_record_key};
pub use self::stored_form::{CLASSIFY_FORM_FUNCTION, Forms, classify_form};
pub use self::system::EXTENSIONS;
pub(crate) use self::text::{to_lower_case, to_upper_case};
use crate::codec::format_value;
use crate::codec::network::create_network_key;
pub use crate::environment::Environment;
use crate::environment::NoEnvironment;
use crate::errors::create_argument_error;
use crate::quoting::format_name;
use crate::types::{
    CASELESS_COLLATION, INTERVAL_COLLATION, JSONB_COLLATION, NETWORK_COLLATION, NUMERIC_COLLATION,
    RECORD_COLLATION, TSQUERY_COLLATION, TSVECTOR_COLLATION, Type,
};
use crate::value::Value;

pub type FunctionResult = Result<Value<'static>, SqlError>;

pub(crate) type Implementation = fn(&[Value<'_>], &dyn Environment) -> FunctionResult;

/// A scalar function without side effects, which is safe to call from schema objects.
pub struct Function {
    pub name: &'static str,
    /// `call` must receive exactly this many arguments; -1 accepts any number.
    pub argument_count: i32,
    pub is_deterministic: bool,
    pub call: Implementation,
}

pub struct Collation {
    pub name: &'static str,
    pub compare: fn(&str, &str, &dyn Environment) -> Ordering,
    /// Returns bytes that compare as `compare` compares the text.
    pub create_sort_key: fn(&str) -> Vec<u8>,
}

macro_rules! define_key_collation {
    ($name:expr, $create_key:path) => {
        Collation {
            name: $name,
            compare: |left, right, _| match left == right {
                true => Ordering::Equal,
                false => $create_key(left).cmp(&$create_key(right)),
            },
            create_sort_key: $create_key,
        }
    };
}

macro_rules! define_array_collation {
    ($element_type:expr) => {
        Collation {
            name: $element_type.get_array_collation(),
            compare: |left, right, environment| match left == right {
                true => Ordering::Equal,
                false => create_array_key(left, $element_type, environment).cmp(&create_array_key(
                    right,
                    $element_type,
                    environment,
                )),
            },
            create_sort_key: |array| create_array_key(array, $element_type, &NoEnvironment),
        }
    };
}

/// Builds the whole row of a relation in a view or trigger, from a header and each column.
pub const WHOLE_ROW_FUNCTION: &str = "pg_whole_row";

pub static COLLATIONS: &[Collation] = &[
    Collation {
        name: NUMERIC_COLLATION,
        compare: |left, right, _| crate::decimal::compare_stored(left, right),
        create_sort_key: crate::decimal::create_sort_key,
    },
    Collation {
        name: JSONB_COLLATION,
        compare: crate::json::compare_documents,
        create_sort_key: crate::json::create_sort_key,
    },
    Collation {
        name: INTERVAL_COLLATION,
        compare: |left, right, _| crate::datetime::compare_intervals(left, right),
        create_sort_key: crate::datetime::create_interval_sort_key,
    },
    Collation {
        name: RECORD_COLLATION,
        compare: |left, right, environment| {
            create_record_key(left, environment).cmp(&create_record_key(right, environment))
        },
        create_sort_key: |record| create_record_key(record, &NoEnvironment),
    },
    Collation {
        name: NETWORK_COLLATION,
        compare: |left, right, _| create_network_key(left).cmp(&create_network_key(right)),
        create_sort_key: create_network_key,
    },
    Collation {
        name: CASELESS_COLLATION,
        compare: |left, right, _| fold_case(left).cmp(fold_case(right)),
        create_sort_key: |text| String::from_iter(fold_case(text)).into(),
    },
    define_key_collation!(TSVECTOR_COLLATION, crate::text_search::create_vector_key),
    define_key_collation!(TSQUERY_COLLATION, crate::text_search::create_query_key),
    define_array_collation!(Type::TSVECTOR),
    define_array_collation!(Type::TSQUERY),
    define_array_collation!(Type::INET),
    define_array_collation!(Type::CITEXT),
    define_array_collation!(Type::Any),
    define_array_collation!(Type::NUMERIC),
    define_array_collation!(Type::Char(None)),
    define_array_collation!(Type::Jsonb),
    define_array_collation!(Type::Interval),
    define_array_collation!(Type::RECORD),
    Collation {
        name: LEGACY_TIMESTAMP_COLLATION,
        compare: |left, right, _| get_timestamp_key(left).cmp(get_timestamp_key(right)),
        create_sort_key: |text| get_timestamp_key(text).collect(),
    },
];

/// Equates the forms of a timestamp that SQLite's functions produce. No stored definition uses it.
pub const LEGACY_TIMESTAMP_COLLATION: &str = "tenure_timestamp";

/// Like `lower`, this maps each character to one other.
fn fold_case(text: &str) -> impl Iterator<Item = char> {
    text.chars()
        .map(|it| it.to_lowercase().next().unwrap_or(it))
}

fn get_timestamp_key(text: &str) -> impl Iterator<Item = u8> {
    (text
        .trim_end_matches(['Z', '0', '.', ':', ' ', 'T'])
        .bytes())
    .map(|byte| if byte == b'T' { b' ' } else { byte })
}

pub static FUNCTIONS: LazyLock<Vec<&Function>> = LazyLock::new(|| {
    LEGACY_FUNCTIONS
        .iter()
        .chain(TYPED_FUNCTIONS)
        .chain(VERSION_7_FUNCTIONS)
        .chain(row_address::ADDRESS_FUNCTIONS)
        .chain(search::SEARCH_FUNCTIONS)
        .chain(crate::routines::calls::ROUTINE_FUNCTIONS)
        .collect()
});

const fn define_deterministic(
    name: &'static str,
    argument_count: i32,
    call: Implementation,
) -> Function {
    Function {
        name,
        argument_count,
        is_deterministic: true,
        call,
    }
}

const fn define_volatile(
    name: &'static str,
    argument_count: i32,
    call: Implementation,
) -> Function {
    Function {
        is_deterministic: false,
        ..define_deterministic(name, argument_count, call)
    }
}

/// A function whose name ends in `_local` is the function without that suffix, with the session's time zone and clock.
#[rustfmt::skip]
static TYPED_FUNCTIONS: &[Function] = &[
    define_deterministic("pg_cast", 5, strict!(casts::call_immutable_cast)),
    define_volatile("pg_cast_local", 5, strict!(casts::call_cast)),
    define_deterministic("pg_check", 3, strict!(stored_form::check_stored_form)),
    define_deterministic("pg_int2", 1, |arguments, _| arithmetic::check_integer(&arguments[0], Type::Int2)),
    define_deterministic("pg_int4", 1, |arguments, _| arithmetic::check_integer(&arguments[0], Type::Int4)),
    define_deterministic("pg_int8", 1, |arguments, _| arithmetic::check_integer(&arguments[0], Type::Int8)),
    define_deterministic("pg_float4", 1, strict!(|arguments, _| arithmetic::narrow_float(arguments[0].get_real()?))),
    define_deterministic("pg_divide", 2, strict!(arithmetic::divide_numbers)),
    define_deterministic("pg_modulo", 2, strict!(arithmetic::find_remainder)),
    define_deterministic("pg_float", 3, strict!(arithmetic::apply_float_operator)),
    define_deterministic("pg_float_math", 2, strict!(arithmetic::apply_float_function)),
    define_deterministic("pg_numeric", 3, strict!(arithmetic::apply_numeric_operator)),
    define_deterministic("pg_numeric_math", 2, strict!(arithmetic::apply_numeric_function)),
    define_deterministic("pg_round", 2, strict!(|arguments, _| arithmetic::round_numeric(arguments, RoundingMode::HalfUp))),
    define_deterministic("pg_trunc", 2, strict!(|arguments, _| arithmetic::round_numeric(arguments, RoundingMode::Down))),

    define_deterministic("pg_lower", 1, strict!(text::convert_to_lower_case)),
    define_deterministic("pg_upper", 1, strict!(text::convert_to_upper_case)),
    define_deterministic("pg_substring", 2, strict!(text::take_substring)),
    define_deterministic("pg_substring", 3, strict!(text::take_substring)),
    define_deterministic("pg_hashtext", 1, strict!(hash::hash_text)),
    define_deterministic("pg_replace", 3, strict!(text::replace_all)),
    define_deterministic("pg_split_part", 3, strict!(text::split_part)),
    define_deterministic("pg_quote_literal", 1, strict!(|arguments, _| Ok(text::quote_literal(&arguments[0]).into()))),
    define_deterministic("pg_quote_ident", 1, strict!(|arguments, _| Ok(format_name(&format_value(&arguments[0])).into()))),
    define_deterministic("pg_format", -1, text::format_arguments),
    define_deterministic("pg_format_type", 2, text::format_type),
    define_deterministic("pg_glob", 2, strict!(like::convert_to_glob)),
    define_deterministic("pg_regexp", 2, strict!(|arguments, _| regexp::match_pattern(arguments, false))),
    define_deterministic("pg_iregexp", 2, strict!(|arguments, _| regexp::match_pattern(arguments, true))),

    define_volatile("clock_timestamp", 0, |_, environment| datetime::create_timestamp(environment.read_clock_micros())),
    define_volatile("pg_now", 0, datetime::get_transaction_time),
    define_volatile("pg_local_now", 0, datetime::get_local_transaction_time),
    define_deterministic("pg_extract", 3, strict!(|arguments, _| datetime::extract_numeric(arguments, &NoEnvironment))),
    define_volatile("pg_extract_local", 3, strict!(datetime::extract_numeric)),
    define_deterministic("pg_date_part", 3, strict!(|arguments, _| datetime::extract_float(arguments, &NoEnvironment))),
    define_volatile("pg_date_part_local", 3, strict!(datetime::extract_float)),
    define_deterministic("pg_at_time_zone", 3, strict!(|arguments, _| datetime::convert_time_zone(arguments, true))),
    define_deterministic("pg_at_link_zone", 3, strict!(|arguments, _| datetime::convert_time_zone(arguments, false))),
    define_deterministic("pg_add_days", 2, strict!(datetime::add_days)),
    define_deterministic("pg_subtract_dates", 2, strict!(datetime::subtract_dates)),
    define_deterministic("pg_date_trunc", 3, strict!(|arguments, _| truncation::truncate_value(arguments, &NoEnvironment))),
    define_volatile("pg_date_trunc_local", 3, strict!(truncation::truncate_value)),
    define_volatile("pg_earliest_local", 1, strict!(|arguments, environment| datetime::find_local_bound(arguments, environment, datetime::select_earlier_second))),
    define_volatile("pg_latest_local", 1, strict!(|arguments, environment| datetime::find_local_bound(arguments, environment, i64::max))),

    define_deterministic("pg_interval", 3, strict!(interval::apply_operator)),
    define_deterministic("pg_add_interval", 3, strict!(|arguments, _| interval::add_to_timestamp(arguments, &TimeZone::UTC))),
    define_volatile("pg_add_interval_local", 3, strict!(|arguments, environment| interval::add_to_timestamp(arguments, &environment.get_time_zone()))),
    define_deterministic("pg_add_to_time", 3, strict!(interval::add_to_time)),
    define_deterministic("pg_subtract_times", 2, strict!(|arguments, _| interval::subtract_times(arguments, Type::TIME))),
    define_deterministic("pg_subtract_timestamps", 2, strict!(|arguments, _| interval::subtract_times(arguments, Type::TIMESTAMPTZ))),
    define_deterministic("pg_interval_extract", 2, strict!(|arguments, _| interval::extract_field(arguments)?.0.to_value())),
    define_deterministic("pg_interval_date_part", 2, strict!(|arguments, _| Ok(Value::Real(interval::extract_field(arguments)?.1)))),

    define_deterministic("pg_jsonb_contains", 2, strict!(jsonb::contains_document)),
    define_deterministic("pg_jsonb_has_key", 2, strict!(jsonb::has_key)),
    define_deterministic("pg_jsonb_has_any_key", 2, strict!(|arguments, environment| jsonb::has_keys(arguments, environment, false))),
    define_deterministic("pg_jsonb_has_all_keys", 2, strict!(|arguments, environment| jsonb::has_keys(arguments, environment, true))),
    define_deterministic("pg_jsonb_concat", 2, strict!(jsonb::concatenate_documents)),
    define_deterministic("pg_jsonb_remove", 2, strict!(jsonb::remove_item)),
    define_deterministic("pg_jsonb_remove_keys", 2, strict!(jsonb::remove_keys)),
    define_deterministic("pg_jsonb_set", 4, strict!(jsonb::set_path)),
    define_deterministic("pg_json_get_path", 2, strict!(jsonb::get_path)),
    define_deterministic("pg_json_get_path_text", 2, strict!(jsonb::get_path_text)),
    define_deterministic("pg_json_get", 2, strict!(json::get_member)),
    define_deterministic("pg_json_get_text", 2, strict!(json::get_member_text)),
    define_deterministic("tenure_json_alternative", 1, json::get_alternative),
    define_deterministic(CLASSIFY_FORM_FUNCTION, 2, stored_form::call_classify_form),
    define_deterministic("pg_legacy_json", 1, stored_form::check_legacy_json),
    define_deterministic("pg_legacy_numeric", 1, strict!(stored_form::check_legacy_numeric)),
    define_deterministic("pg_jsonb_wrap", 1, strict!(json::wrap_scalar)),
    define_deterministic("pg_json_array_length", 1, strict!(json::count_elements)),
    define_deterministic("pg_to_json", 2, json::convert_to_json),
    define_deterministic("pg_json_object", -1, json::build_object),

    define_deterministic("pg_array", -1, clauses::create_array),
    define_deterministic("pg_array_element", 3, strict!(clauses::get_array_element)),
    define_deterministic("pg_greatest", -1, |arguments, environment| clauses::find_extreme(arguments, environment, Ordering::Greater)),
    define_deterministic("pg_least", -1, |arguments, environment| clauses::find_extreme(arguments, environment, Ordering::Less)),
    define_deterministic("pg_limit", 1, clauses::check_limit),
    define_deterministic("pg_offset", 1, clauses::check_offset),
    define_deterministic("pg_window_offset", 1, clauses::check_window_offset),
    define_deterministic("pg_raise", 2, clauses::raise_error),

    define_volatile("current_database", 0, |_, environment| Ok(environment.get_database_name().into())),
    define_deterministic("tenure_describe_relation", 1, system::refuse_outdated_catalog),
    define_deterministic("tenure_describe_constraints", 1, system::refuse_outdated_catalog),
    define_deterministic("tenure_describe_indexes", 2, system::refuse_outdated_catalog),
    define_deterministic("tenure_fold_name", 1, system::refuse_outdated_catalog),
    define_deterministic("pg_array_bound", 3, strict!(array_shapes::get_bound)),
    define_deterministic("pg_array_subscript", -1, strict!(array_shapes::get_element)),
    define_deterministic("pg_array_slice", -1, strict!(array_shapes::take_slice)),
    define_deterministic("pg_trim_array", 2, strict!(array_shapes::trim_array)),
    define_deterministic("pg_array_set_element", -1, array_shapes::set_element),
    define_deterministic("pg_array_set_slice", -1, array_shapes::set_slice),
    define_deterministic("pg_array_concat", 2, array_shapes::concatenate_arrays),
    define_deterministic("pg_array_push", 3, array_shapes::push_element),
    define_deterministic("pg_array_stack", 2, strict!(array_shapes::stack_arrays)),
    define_deterministic("pg_array_fill", 2, array_shapes::fill_array),
    define_deterministic("pg_array_fill", 3, array_shapes::fill_array),
    define_deterministic("pg_array_positions", 4, arrays::find_positions),
    define_deterministic("pg_array_replace", 3, arrays::replace_elements),
    define_deterministic("pg_array_replace", 4, arrays::replace_elements),
    define_deterministic("pg_array_contains", 4, strict!(arrays::contains_elements)),
    define_volatile("pg_array_to_string", 4, arrays::join_elements),
    define_volatile("pg_container_to_json", 2, json::convert_container_to_json),
    define_deterministic("pg_record", -1, clauses::create_array),
    define_deterministic(WHOLE_ROW_FUNCTION, -1, clauses::create_array),
    define_deterministic("pg_test_fields", 2, records::test_fields),
    define_deterministic("pg_set_field", 3, records::set_field),
    define_volatile("tenure_is_type_used_by_other_session", 1, records::is_type_used_by_other_session),
    define_volatile("pg_populate_record", 3, json_sets::populate_record),
    define_volatile("pg_populate_records", 3, json_sets::populate_records),
    define_volatile("pg_enum_range", 3, records::list_labels),
    define_deterministic("pg_string_to_array", 3, arrays::split_text),
    define_deterministic("pg_record_to_json", -1, json::convert_record_to_json),

    define_volatile("tenure_catalog", -1, system::call_catalog_function),
    define_volatile("pg_current_user", 0, |_, environment| Ok(environment.get_user_name().into())),
    define_volatile("pg_current_setting", 2, strict!(settings::get_current_setting)),
    define_volatile("pg_set_config", 3, settings::confirm_setting),
    define_deterministic("pg_size_pretty", 1, strict!(system::format_size)),
    define_deterministic("pg_type_property", 3, strict!(system::get_type_property)),
    define_volatile("pg_backend_pid", 0, |_, environment| Ok(Value::Integer(environment.get_process_id().into()))),
    define_volatile("tenure_sequence_count", 1, |arguments, environment| Ok(environment.find_sequence_count(false, &format_value(&arguments[0])).map_or(Value::Null, Value::Integer))),
    define_volatile("pg_stat_reset", 0, |_, environment| environment.reset_counters(false).map(|()| "".into())),
    define_volatile("pg_stat_statements_reset", 0, activity::reset_statements),
    define_volatile("pg_cancel_backend", 1, strict!(activity::cancel_backend)),
    define_volatile("pg_terminate_backend", 1, strict!(activity::terminate_backend)),
    define_volatile("pg_blocking_pids", 1, strict!(settings::list_blocking_processes)),

    define_deterministic("pg_string", 4, strict!(strings::call_string_function)),
    define_deterministic("pg_ascii", 1, strict!(|arguments, _| Ok(format_value(&arguments[0]).chars().next().map_or(0, u32::from).into()))),
    define_deterministic("pg_overlay", 3, strict!(strings::replace_range)),
    define_deterministic("pg_overlay", 4, strict!(strings::replace_range)),
    define_deterministic("pg_to_hex", 1, strict!(|arguments, _| Ok(format!("{:x}", arguments[0].get_integer()?).into()))),
    define_deterministic("pg_similar_to_escape", 2, strict!(regexp_matches::translate_similar_pattern)),
    define_deterministic("pg_jsonb_pretty", 1, strict!(json_layout::indent_document)),
    define_deterministic("pg_jsonb_strip_nulls", 1, strict!(json_layout::remove_null_members)),
    define_deterministic("pg_jsonb_remove_path", 2, strict!(jsonb::remove_path)),
    define_deterministic("pg_num_nulls", -1, |arguments, _| Ok((arguments.iter().filter(|it| **it == Value::Null).count() as i64).into())),
    define_deterministic("pg_num_nonnulls", -1, |arguments, _| Ok((arguments.iter().filter(|it| **it != Value::Null).count() as i64).into())),
    define_deterministic("pg_mode", 2, strict!(statistics::find_mode)),
    define_deterministic("pg_percentile", 4, strict!(statistics::compute_percentile)),
    define_deterministic("pg_chr", 1, strict!(strings::create_character)),
    define_deterministic("pg_digest", 2, strict!(crypto::compute_digest)),
    define_deterministic("pg_encode", 2, strict!(strings::encode_bytes)),
    define_deterministic("pg_decode", 2, strict!(strings::decode_bytes)),
    define_deterministic("pg_convert", 2, strict!(strings::convert_encoding)),
    define_deterministic("pg_regexp_match", 3, strict!(regexp_matches::find_match)),
    define_deterministic("pg_regexp_replace", 4, strict!(regexp_matches::replace_matches)),
    define_deterministic("pg_regexp_split_to_array", 3, strict!(regexp_matches::split_at_matches)),
    define_deterministic("pg_json_typeof", 1, strict!(json_sets::find_type)),
    define_volatile("pg_to_char", 3, strict!(time_templates::format_time)),
    define_volatile("pg_parse_time", 3, strict!(time_templates::parse_time)),
    define_deterministic("pg_to_timestamp", 1, strict!(calendar::convert_unix_time)),
    define_deterministic("pg_make_timestamp", 7, strict!(calendar::make_timestamp)),
    define_deterministic("pg_make_interval", 7, strict!(calendar::make_interval)),
    define_deterministic("pg_network", 3, strict!(network::call_network_function)),
    define_volatile("pg_sleep", 1, strict!(system::sleep)),
    define_deterministic("pg_hashtextextended", 2, strict!(hash::hash_text_with_seed)),
    define_deterministic("pg_date_bin", 3, strict!(calendar::find_bin)),
    define_deterministic("pg_justify", 2, strict!(calendar::justify_interval)),
    define_deterministic("pg_age", 2, strict!(calendar::compute_age)),
];

/// No definition can call these before cluster version 7.
#[rustfmt::skip]
pub static VERSION_7_FUNCTIONS: &[Function] = &[
    define_deterministic("pg_bits", 4, strict!(bits::call_bit_function)),
    define_deterministic("pg_bytes", 4, strict!(bits::call_byte_function)),
    define_deterministic("pg_hmac", 3, strict!(crypto::compute_hmac)),
    define_volatile("pg_random_bytes", 1, strict!(crypto::generate_random_bytes)),
    define_deterministic(CRYPT_FUNCTION, 2, strict!(passwords::compute_hash)),
    define_deterministic("pg_salt", 3, strict!(passwords::create_salt)),
    define_deterministic("pg_time_uuid", 3, strict!(uuids::create_from_time)),
    define_deterministic("pg_uuid", 3, strict!(uuids::call_uuid_function)),
    define_deterministic("pg_normalize", 2, strict!(unicode::normalize_text)),
    define_deterministic("pg_is_normalized", 2, strict!(unicode::is_normalized)),
    define_deterministic("pg_unaccent", 1, strict!(unicode::remove_accents)),
    define_deterministic("pg_levenshtein", 6, strict!(fuzzy_match::measure_edit_distance)),
    define_deterministic("pg_soundex", 1, strict!(fuzzy_match::call_soundex)),
    define_deterministic("pg_soundex", 2, strict!(fuzzy_match::call_soundex)),
];

/// Decodes an argument that [`Type::get_code`] produced.
#[inline(always)]
fn get_type_argument(code: &Value<'_>) -> Result<Type, SqlError> {
    Type::from_code(code.get_integer()?).ok_or_else(|| create_argument_error("unknown type code"))
}
