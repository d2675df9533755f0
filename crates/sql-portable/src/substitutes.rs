//! Expressions of SQLite's own functions that stand in for Tenure's in an export.
//!
//! A substitute has the same value for ordinary input. It accepts invalid input, changes the case of
//! ASCII only, computes `numeric` with 15 digits, and works in UTC.

use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::functions::{BOOLEAN_TEXT_CAST, DATE_TIMESTAMP_CAST, FUNCTIONS};
use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

/// A template may repeat an operand, so nested calls grow exponentially. This is the default of
/// `SQLITE_MAX_SQL_LENGTH` in old versions of SQLite.
const MAX_OPERAND_SIZE: usize = 1_000_000;

const RANDOM_UUID: &str = "lower(printf('%s-%s-4%.3s-%X%.3s-%s', hex(randomblob(4)), \
    hex(randomblob(2)), hex(randomblob(2)), 8 + (random() & 3), hex(randomblob(2)), \
    hex(randomblob(6))))";
const BOOLEAN_TEXT: &str = "CASE WHEN $0 THEN 'true' WHEN NOT $0 THEN 'false' END";
const LIKE_TO_GLOB: &str = "replace(replace(replace(replace(replace(\
    $0, '[', '[[]'), '*', '[*]'), '?', '[?]'), '%', '*'), '_', '?')";

pub(super) fn find_substitute(name: &str, arguments: &[&str]) -> Option<String> {
    // `FILTER` or `OVER` may follow an aggregate, so it stays a single call.
    if let Some(aggregate) = find_aggregate(name) {
        return Some(format!("{aggregate}({})", arguments.join(", ")));
    }
    if let Some(value) = evaluate_call(name, arguments) {
        return Some(format!("({})", value.to_sql_literal()));
    }
    expand_template(&find_template(name, arguments)?, arguments)
}

/// Returns the number of seconds by which the interval `operand` compares.
pub(super) fn render_interval_key(operand: &str) -> Option<String> {
    let [months, days, seconds] = render_interval_parts("$0");
    let template = format!("({months} * 30 + {days}) * 86400 + {seconds}");
    expand_template(&template, &[operand])
}

/// Returns the months, days and seconds of the stored form `text`.
fn render_interval_parts(text: &str) -> [String; 3] {
    let take_number =
        |head: &str| format!("substr({head}, length(rtrim({head}, '+-0123456789:.')) + 1)");
    let [years, months, days] = ["year", "mon", "day"]
        .map(|unit| take_number(&format!("substr({text}, 1, instr({text}, ' {unit}') - 1)")));
    let [minutes, seconds] =
        [1, 4].map(|offset| format!("substr({text}, instr({text} || ':', ':') + {offset})"));
    let time = take_number(text);
    [
        format!("({years} * 12 + {months})"),
        format!("({days} + 0)"),
        format!(
            "(iif({time} GLOB '-*', -1, 1) * (abs({time} * 3600) + {minutes} * 60 + {seconds}))"
        ),
    ]
}

fn expand_template(template: &str, arguments: &[&str]) -> Option<String> {
    let mut parts = template.split('$');
    let mut sql = format!("({}", parts.next()?);
    for (index, text) in parts.map(|part| part.split_at(1)) {
        let argument = arguments
            .get(index.parse::<usize>().ok()?)
            .filter(|it| it.len() <= MAX_OPERAND_SIZE)?;
        match is_single_operand(argument) {
            true => sql.extend([argument, text]),
            false => sql.extend(["(", argument, ")", text]),
        }
    }
    Some(sql + ")")
}

/// Returns whether `sql` is one token, or is enclosed in one pair of parentheses.
fn is_single_operand(sql: &str) -> bool {
    let mut depth = 0;
    Lexer::for_stored(sql).enumerate().all(|(index, token)| {
        let is_enclosed = index == 0 || depth > 0;
        depth += i32::from(token.matches_text("(")) - i32::from(token.matches_text(")"));
        is_enclosed
    })
}

fn find_aggregate(name: &str) -> Option<&'static str> {
    Some(match name {
        "pg_sum_numeric" | "pg_sum_float4" | "pg_sum_float8" => "sum",
        "pg_avg_numeric" | "pg_avg_float8" => "avg",
        "pg_string_agg" => "group_concat",
        "pg_single" => "max",
        _ => return None,
    })
}

fn parse_constant(argument: &str) -> Option<Value<'_>> {
    let mut tokens = Lexer::for_stored(argument).filter(|token| !token.is_any(&["(", ")"]));
    match (tokens.next()?, tokens.next()) {
        (token, None) if token.kind == Kind::String => Some(Value::Text(unquote_text(token.text))),
        _ => argument
            .trim_matches(['(', ')'])
            .parse()
            .ok()
            .map(Value::Integer),
    }
}

fn evaluate_call(name: &str, arguments: &[&str]) -> Option<Value<'static>> {
    let values: Vec<_> = arguments
        .iter()
        .map(|argument| parse_constant(argument))
        .collect::<Option<_>>()?;
    let function = FUNCTIONS.iter().find(|function| {
        function.name == name
            && function.is_deterministic
            && [-1, values.len() as i32].contains(&function.argument_count)
    })?;
    (function.call)(&values, &NoEnvironment).ok()
}

/// In a template, `$0` is the first argument.
fn find_template(name: &str, arguments: &[&str]) -> Option<String> {
    let get_integer = |index: usize| parse_constant(arguments.get(index)?)?.get_integer().ok();
    let get_type = |index: usize| Type::from_code(get_integer(index)?);
    let get_text = |index: usize| match parse_constant(arguments.get(index)?)? {
        Value::Text(text) => Some(text.to_ascii_lowercase()),
        _ => None,
    };
    let template = match name.strip_suffix("_local").unwrap_or(name) {
        "pg_check" => {
            return Some(find_check_template(
                get_type(1)?.with_modifier(get_integer(2)? as i32),
            ));
        }
        "tenure_catalog" if get_text(0)? == "parent_form" => "$3",
        "pg_cast" => {
            return find_cast_template(
                get_type(1)?,
                get_type(2)?.with_modifier(get_integer(3)? as i32),
            );
        }
        "tenure_cast" => match &*get_text(1)? {
            BOOLEAN_TEXT_CAST => BOOLEAN_TEXT,
            DATE_TIMESTAMP_CAST => "datetime($0, 'start of day')",
            "numeric" => "CAST($0 AS REAL)",
            name => {
                return find_cast_template(
                    Type::Any,
                    Type::from_name(name, &[]).ok()?.without_modifier(),
                );
            }
        },
        "pg_add_interval" => {
            let ([months, days, seconds], sign) = (render_interval_parts("$2"), get_text(1)?);
            return Some(format!(
                "rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', \
                min(date($0, ({sign}{months}) || ' months'), \
                date($0, 'start of month', (1 {sign} {months}) || ' months', '-1 day')) || substr($0, 11), \
                ({sign}{days}) || ' days', ({sign}{seconds}) || ' seconds'), '0'), '.')"
            ));
        }
        "pg_float" => return find_operator_template(&get_text(1)?),
        "pg_numeric" => {
            return Some(format_number(
                "%.15g",
                &find_operator_template(&get_text(1)?)?,
            ));
        }
        // SQLite has neither `cot` nor the functions in degrees.
        "pg_float_math"
            if [
                "cot", "sind", "cosd", "tand", "cotd", "asind", "acosd", "atand",
            ]
            .contains(&&*get_text(0)?) =>
        {
            return None;
        }
        "pg_float_math" => return Some(format!("{}($1)", get_text(0)?)),
        "pg_numeric_math" => {
            return Some(format_number("%.15g", &format!("{}($1 + 0)", get_text(0)?)));
        }
        "pg_round" => return Some(format_number("%.' || $1 || 'f", "round($0, $1)")),
        "extract" | "date_part" | "pg_date_part" => find_field_template(&get_text(0)?)?,
        "pg_extract" => return Some(format_number("%.15g", find_field_template(&get_text(0)?)?)),
        "pg_int2"
        | "pg_int4"
        | "pg_int8"
        | "pg_float4"
        | "pg_jsonb_wrap"
        | "pg_window_offset"
        | "pg_earliest"
        | "pg_latest"
        | "tenure_check_number"
        | "tenure_check_json_size" => "$0",
        "pg_divide" => "$0 / $1",
        "pg_modulo" => "$0 % $1",
        "pg_lower" => "lower($0)",
        "pg_upper" => "upper($0)",
        "pg_substring" if arguments.len() == 2 => "substr($0, max($1, 1))",
        "pg_substring" => "substr($0, max($1, 1), max($2 + min($1, 1) - 1, 0))",
        "pg_replace" => "replace($0, $1, $2)",
        "pg_glob" => LIKE_TO_GLOB,
        "pg_regexp" => "regexp($0, $1)",
        "left" => "substr($0, 1, iif($1 < 0, max(length($0) + $1, 0), $1))",
        "right" => "substr($0, 1 + iif($1 < 0, 0 - $1, max(length($0) - $1, 0)))",
        "starts_with" => "substr($0, 1, length($1)) = $1",
        "char_length" => "length($0)",
        "now" | "statement_timestamp" | "pg_now" | "pg_local_now" => "CURRENT_TIMESTAMP",
        "gen_random_uuid" | "uuid_generate_v4" => RANDOM_UUID,
        "pg_add_days" => "date($0, $1 || ' days')",
        "pg_subtract_dates" => "CAST(julianday($0) - julianday($1) AS INTEGER)",
        "pg_json_get" => return Some(format!("$0 -> {}", find_path_template(arguments.get(1)?)?)),
        "pg_json_get_text" => {
            let path = find_path_template(arguments.get(1)?)?;
            return Some(format!(
                "iif(json_type($0 -> {path}) IN ('text', 'null'), $0 ->> {path}, $0 -> {path})"
            ));
        }
        "pg_json_array_length" => "json_array_length($0)",
        "pg_greatest" if arguments.len() == 3 => return find_extreme_template(get_type(0)?, ">"),
        "pg_least" if arguments.len() == 3 => return find_extreme_template(get_type(0)?, "<"),
        "pg_limit" => "ifnull($0, -1)",
        "pg_offset" => "ifnull($0, 0)",
        // An invalid path is the one error of a built-in function that shows a message of our choice.
        "pg_raise" => "json_extract('{}', $1)",
        _ => return None,
    };
    Some(template.to_owned())
}

/// Returns the JSON path for the key or index in `$1`. SQLite's operators read some keys as paths.
fn find_path_template(key: &str) -> Option<&'static str> {
    Some(match parse_constant(key) {
        Some(Value::Integer(0..)) => "$1",
        // SQLite 3.44 has no escapes in a path.
        Some(Value::Text(key))
            if key.contains(|it: char| it.is_control() || "\"\\".contains(it)) =>
        {
            return None;
        }
        Some(Value::Text(_)) => "(char(36) || '.\"' || $1 || '\"')",
        _ => {
            "(char(36) || iif(typeof($1) = 'text', '.\"' || $1 || '\"', iif($1 < 0, '[#', '[') || $1 || ']'))"
        }
    })
}

/// `printf` prints NULL as 0. The empty suffix restores it with less nesting than a condition would need.
fn format_number(format: &str, number: &str) -> String {
    format!("printf('{format}', {number}) || substr({number}, 1, 0)")
}

fn find_operator_template(operator: &str) -> Option<String> {
    Some(match operator {
        "+" | "-" | "*" | "/" => format!("$0 * 1.0 {operator} $2"),
        "%" => "$0 - $2 * CAST(CAST($0 AS REAL) / $2 AS INTEGER)".to_owned(),
        "^" => "pow($0, $2)".to_owned(),
        _ => return None,
    })
}

fn find_extreme_template(data_type: Type, operator: &str) -> Option<String> {
    let suffix = if data_type.is_number() { " + 0" } else { "" };
    Some(format!(
        "iif($2 IS NULL OR $1{suffix} {operator} $2{suffix}, $1, $2)"
    ))
}

/// An import converts and checks what this admits.
fn find_check_template(data_type: Type) -> String {
    let class = data_type.get_affinity().to_ascii_lowercase();
    let range = match data_type {
        Type::Bool => " AND $0 IN (0, 1)".to_owned(),
        Type::Int2 => format!(" AND $0 BETWEEN {} AND {}", i16::MIN, i16::MAX),
        Type::Int4 => format!(" AND $0 BETWEEN {} AND {}", i32::MIN, i32::MAX),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => {
            format!(" AND length($0) <= {length}")
        }
        _ => String::new(),
    };
    format!("typeof($0) IN ('null', '{class}'){range}")
}

fn find_cast_template(source: Type, target: Type) -> Option<String> {
    let template = match target {
        _ if source.has_internal_form() || target.has_internal_form() => return None,
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
            "CAST(iif($0 + 0 = CAST($0 AS INTEGER), $0, round($0)) AS INTEGER)"
        }
        Type::Float4 | Type::Float8 => "CAST($0 AS REAL)",
        Type::Any | Type::LegacyNumeric => "$0 + 0",
        Type::Numeric(Some(modifier)) => {
            let scale = modifier.scale.max(0);
            return Some(format_number(
                &format!("%.{scale}f"),
                &format!("round($0, {scale})"),
            ));
        }
        Type::Text | Type::Varchar(None) if source == Type::Bytea => {
            "iif($0 IS NULL, NULL, '\\x' || lower(hex($0)))"
        }
        _ if source == Type::Bytea && target.is_string() => return None,
        _ if source == Type::Bool && target.is_string() => BOOLEAN_TEXT,
        Type::Varchar(Some(length)) => return Some(format!("substr($0, 1, {length})")),
        Type::Char(Some(length)) => {
            return Some(format!(
                "substr($0 || printf('%{length}s', ''), 1, {length})"
            ));
        }
        Type::Bytea => "CAST($0 AS BLOB)",
        Type::Bool => "lower(trim($0)) NOT IN ('0', 'f', 'false', 'n', 'no', 'off')",
        Type::Uuid => "lower($0)",
        // SQLite's functions would apply an offset in the text.
        Type::Date => "date(substr(ltrim($0), 1, 10))",
        Type::Timestamp(None) | Type::Timestamptz(None)
            if matches!(source, Type::Timestamp(_) | Type::Timestamptz(_)) =>
        {
            "$0"
        }
        Type::Time(None) if matches!(source, Type::Timestamp(_) | Type::Timestamptz(_)) => {
            "substr($0, 12)"
        }
        Type::Time(_) => "rtrim(rtrim(strftime('%H:%M:%f', $0), '0'), '.')",
        Type::Timestamp(_) | Type::Timestamptz(_) => {
            "rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', $0), '0'), '.')"
        }
        _ => "CAST($0 AS TEXT)",
    };
    Some(template.to_owned())
}

fn find_field_template(field: &str) -> Option<&'static str> {
    Some(match field {
        "epoch" => "strftime('%s', $1) + substr(strftime('%f', $1), 3)",
        "year" => "strftime('%Y', $1) + 0.0",
        "quarter" => "(strftime('%m', $1) + 2) / 3 + 0.0",
        "month" => "strftime('%m', $1) + 0.0",
        // An ISO week belongs to the year of its Thursday.
        "week" => "(strftime('%j', $1, '-3 days', 'weekday 4') + 6) / 7 + 0.0",
        "day" => "strftime('%d', $1) + 0.0",
        "dow" => "strftime('%w', $1) + 0.0",
        "doy" => "strftime('%j', $1) + 0.0",
        "hour" => "strftime('%H', $1) + 0.0",
        "minute" => "strftime('%M', $1) + 0.0",
        "second" => "strftime('%f', $1) + 0.0",
        _ => return None,
    })
}
