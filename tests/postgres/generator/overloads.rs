//! Applies each operator, function and cast to every combination of types.

use super::values::{TYPES, TypeInfo, quote_string};
use crate::statement::{Expectation, Parameter, Protocol, Statement};

/// `@` stands for an operand, and `#` for a type's name.
const TEMPLATES: &str = "
    @ = @; @ < @; @ IS DISTINCT FROM @; @ IN (@, NULL); @ + @; @ - @; @ * @; @ / @; @ % @; @ ^ @; @ & @; @ << @
    @ || @; @ LIKE @; @ ~* @; '[1]'::jsonb -> @; '[1]'::json ->> @; - @; ~ @; CAST(@ AS #)
    coalesce(@, @); nullif(@, @); greatest(@, @); CASE WHEN false THEN @ ELSE @ END; @ AS a UNION ALL SELECT @
    abs(@); sign(@); floor(@); round(@); round(@, @); trunc(@); sqrt(@); ln(@); log(@); log(@, @); sin(@); power(@, @)
    mod(@, @); length(@); char_length(@); octet_length(@); upper(@); trim(@); ltrim(@, @); left(@, @); substr(@, @)
    substring(@ FROM @); position(@ IN @); replace(@, 'a', 'b'); quote_literal(@); concat('a', @)
    extract(day FROM @); date_part('day', @); @ AT TIME ZONE 'UTC'; jsonb_array_length(@)
    date_trunc('day', @); @ ? @
    quote_ident(@); json_build_array(@); json_build_object(coalesce(@), 1); json_agg(@); array_agg(@)
    count(@); sum(@); avg(@); min(@); bool_or(@); string_agg(@, @); lag(@) OVER (); lag(@, 1, @) OVER ()";

/// Returns one script for each template.
pub fn list_overload_scripts() -> Vec<Vec<(Statement, Protocol)>> {
    let mut operands = vec!["$".to_owned(), "'[1]'::json".to_owned()];
    let mut type_names = vec!["json".to_owned()];
    for data_type in &TYPES {
        let name = data_type.spellings[0];
        operands.push(format!("{}::{name}", quote_string(data_type.get_example())));
        type_names.push(name.to_owned());
    }
    let expand_template = |template: &str| {
        let mut queries = vec![format!("SELECT {template}")];
        for placeholder in template.matches(['@', '#']) {
            let choices = if placeholder == "@" {
                &operands
            } else {
                &type_names
            };
            let substitute = |sql: String| {
                choices.iter().map(move |choice| {
                    let parameter = format!("${}", sql.matches('$').count() + 1);
                    sql.replacen(placeholder, &choice.replace('$', &parameter), 1)
                })
            };
            queries = queries.into_iter().flat_map(substitute).collect();
        }
        queries.into_iter().map(create_statement).collect()
    };
    iter_templates().map(expand_template).collect()
}

fn iter_templates() -> impl Iterator<Item = &'static str> {
    (TEMPLATES.lines().skip(1)).flat_map(|line| line.trim().split("; "))
}

/// Returns one list of queries for each type, in the syntax of `call_counts.txt`. The first operand has that type,
/// and the others have it too, or are integers or texts.
pub fn list_counted_overloads() -> Vec<Vec<String>> {
    let format_call = |it: &TypeInfo| format!("{{{} {}}}", it.name, quote_string(it.get_example()));
    let list_queries = |data_type| {
        let (first, mut queries) = (format_call(data_type), Vec::new());
        // A known issue covers `lag`, whose argument PostgreSQL evaluates only for the rows that it returns.
        for template in iter_templates().filter(|it| !it.starts_with("lag(")) {
            let query = format!("SELECT {}", template.replacen('@', &first, 1));
            for other in [&first, "{int4 1}", "{text 'a'}"] {
                queries.push(query.replace('@', other));
            }
        }
        queries.dedup();
        let expand_cast = |query: &String| {
            let targets = TYPES
                .iter()
                .take(if query.contains('#') { TYPES.len() } else { 1 });
            Vec::from_iter(targets.map(|it| query.replace('#', it.spellings[0])))
        };
        queries.iter().flat_map(expand_cast).collect()
    };
    TYPES.iter().map(list_queries).collect()
}

fn create_statement(sql: String) -> (Statement, Protocol) {
    let statement = Statement {
        parameters: vec![
            Parameter {
                type_oid: 0,
                text: None
            };
            sql.matches('$').count()
        ],
        expectation: Expectation::AnyTypeError,
        ..Statement::new(sql)
    };
    (statement, Protocol::Prepared { is_binary: false })
}
