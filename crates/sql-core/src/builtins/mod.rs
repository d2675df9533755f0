//! The operators, functions, aggregates and casts that a statement can use.
//!
//! The resolver supplies a name and the arguments' types. It gets a [`Routine`]: the overload that
//! PostgreSQL would choose, and the SQLite text that computes it on stored forms.

mod array_functions;
mod bit_functions;
mod casts;
mod catalog_functions;
mod comparisons;
mod extension_functions;
mod fallibility;
mod library_functions;
mod operators;
mod overloads;
mod postgres_functions;
mod refusals;
mod registered_functions;
mod search_functions;
mod signature;
mod sqlite_functions;

use std::sync::LazyLock;

use tenure_protocol::SqlError;

use self::array_functions::ARRAY_FUNCTIONS;
use self::bit_functions::BIT_FUNCTIONS;
pub use self::casts::{
    CastContext, can_cast, convert_constant, convert_constant_with, convert_literal, find_cast,
    find_common_type, parse_number_literal, render_conversion, render_stored_form,
};
use self::catalog_functions::CATALOG_FUNCTIONS;
use self::comparisons::IndexRange;
use self::extension_functions::EXTENSION_FUNCTIONS;
pub use self::extension_functions::find_extension;
pub use self::fallibility::{is_infallible_function, is_infallible_text};
use self::library_functions::LIBRARY_FUNCTIONS;
use self::operators::OPERATORS;
use self::overloads::{OverloadTable, index_signatures, select_overload};
pub use self::overloads::{StoredOverload, choose_stored_overload};
use self::postgres_functions::POSTGRES_FUNCTIONS;
use self::refusals::create_operator_error;
pub use self::refusals::{create_function_error, describe_call, is_postgres_function};
use self::registered_functions::REGISTERED_FUNCTIONS;
pub use self::search_functions::SIMILARITY_OPERATOR;
use self::search_functions::{SEARCH_FUNCTIONS, TYPED_SEARCH_FUNCTIONS};
use self::sqlite_functions::SQLITE_FUNCTIONS;
use crate::functions::ASCII_PATTERN_PREFIX;
use crate::sequence_calls::{CURRENT_VALUE_FUNCTION, NEXT_VALUE_FUNCTION, SET_VALUE_FUNCTION};
use crate::types::Type;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Volatility {
    Immutable,
    /// The result depends on the clock or the session's time zone, but is fixed within a statement.
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoutineKind {
    Scalar,
    /// Also usable as a window function.
    Aggregate,
    Window,
    /// It returns rows.
    Set,
}

/// What a call can do beyond computing a result from its arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataAccess {
    None,
    Read,
    /// It can also send a notice, or fail by `RAISE`.
    Write,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Routine {
    /// The types to which the caller must cast the arguments. Each such cast is implicit.
    pub argument_types: Vec<Type>,
    pub result_type: Type,
    pub kind: RoutineKind,
    pub volatility: Volatility,
    /// The database defines it, or its calls must have the same number and order as if it did.
    pub is_stored: bool,
    /// Present if the database defines it.
    pub body_access: Option<DataAccess>,
    /// The named result columns of a set-returning function.
    pub columns: Vec<(&'static str, Type)>,
    /// `{0}` stands for the first argument, and `{0!}` for the same with its type's collation.
    template: String,
    index_range: Option<IndexRange>,
}

static OPERATOR_TABLE: LazyLock<OverloadTable> = LazyLock::new(|| {
    index_signatures(
        &[
            OPERATORS,
            BIT_FUNCTIONS,
            SEARCH_FUNCTIONS,
            REGISTERED_FUNCTIONS,
            ARRAY_FUNCTIONS,
        ]
        .concat(),
    )
});
static POSTGRES_TABLE: LazyLock<OverloadTable> = LazyLock::new(|| {
    index_signatures(
        &[
            POSTGRES_FUNCTIONS,
            LIBRARY_FUNCTIONS,
            BIT_FUNCTIONS,
            EXTENSION_FUNCTIONS,
            REGISTERED_FUNCTIONS,
            ARRAY_FUNCTIONS,
            CATALOG_FUNCTIONS,
            SEARCH_FUNCTIONS,
        ]
        .concat(),
    )
});
static SQLITE_TABLE: LazyLock<OverloadTable> = LazyLock::new(|| index_signatures(SQLITE_FUNCTIONS));

const IDENTITY_TEMPLATE: &str = "{0}";

impl Routine {
    pub fn new(argument_types: Vec<Type>, result_type: Type, template: String) -> Self {
        Self {
            argument_types,
            result_type,
            kind: RoutineKind::Scalar,
            volatility: Volatility::Immutable,
            is_stored: false,
            body_access: None,
            template,
            columns: Vec::new(),
            index_range: None,
        }
    }

    /// Returns whether this is a cast between types with the same stored form.
    pub fn is_identity(&self) -> bool {
        self.template == IDENTITY_TEMPLATE
    }

    /// Returns whether SQLite's text for this routine starts with a call of `function`.
    pub fn is_call_of(&self, function: &str) -> bool {
        (self.template.strip_prefix(function)).is_some_and(|it| it.starts_with('('))
    }

    /// Returns whether the number or the order of its calls can be observed.
    pub fn has_side_effect(&self) -> bool {
        let sequence_functions = [
            NEXT_VALUE_FUNCTION,
            SET_VALUE_FUNCTION,
            CURRENT_VALUE_FUNCTION,
        ];
        self.volatility == Volatility::Volatile
            && (self.is_stored || sequence_functions.iter().any(|it| self.is_call_of(it)))
    }

    /// Returns [`DataAccess::None`] unless it [has a side effect](Self::has_side_effect).
    pub fn get_data_access(&self) -> DataAccess {
        match self.body_access {
            _ if !self.has_side_effect() => DataAccess::None,
            Some(access) => access,
            None if self.is_call_of(CURRENT_VALUE_FUNCTION) => DataAccess::Read,
            None => DataAccess::Write,
        }
    }

    pub fn is_unnest(&self) -> bool {
        self.template.starts_with("'unnest', 1, {")
    }

    /// Makes a call of `unnest` on records return a column for each of their `field_count` fields.
    pub fn expand_fields(&mut self, field_count: usize) {
        self.template = self.template.replacen(
            "'unnest', 1,",
            &format!("'unnest_fields', {field_count},"),
            1,
        );
    }

    /// Replaces each case conversion with one that changes only ASCII letters.
    pub fn use_ascii_case(&mut self) {
        self.template = (self.template.replace("pg_lower(", "lower("))
            .replace("pg_upper(", "upper(")
            .replace(
                "'initcap', {0}, ''",
                &format!("'initcap', {{0}}, '{ASCII_PATTERN_PREFIX}'"),
            );
    }

    /// Returns SQLite's text for a call. Neither `arguments` nor the result need parentheses.
    pub fn render(&self, arguments: &[impl AsRef<str>]) -> String {
        let sql = expand_template(&self.template, |placeholder| {
            let index: usize = (placeholder.trim_end_matches('!').parse())
                .expect("a resolved template has only numbered placeholders");
            let argument = arguments[index].as_ref().to_owned();
            match placeholder.ends_with('!') {
                true => self.argument_types[index].collate(argument),
                false => argument,
            }
        });
        match &self.index_range {
            Some(index_range) => index_range.add_to_comparison(sql, arguments),
            None => sql,
        }
    }

    /// Like [`Self::render`]. `order_by` is empty or starts with ` ORDER BY`. The result is a single
    /// call, which `FILTER` and `OVER` may follow.
    pub fn render_aggregate(
        &self,
        arguments: &[impl AsRef<str>],
        is_distinct: bool,
        order_by: &str,
    ) -> String {
        let mut sql = self.render(arguments);
        sql.insert_str(sql.len() - 1, order_by);
        match is_distinct {
            true => sql.replacen('(', "(DISTINCT ", 1),
            false => sql,
        }
    }
}

/// Replaces each `{placeholder}` in `template`.
fn expand_template(template: &str, mut expand: impl FnMut(&str) -> String) -> String {
    let (mut output, mut rest) = (String::with_capacity(template.len() + 48), template);
    while let Some((text, tail)) = rest.split_once('{')
        && let Some((placeholder, tail)) = tail.split_once('}')
    {
        output += text;
        output += &expand(placeholder);
        rest = tail;
    }
    output + rest
}

/// Returns the overload among [`TYPED_SEARCH_FUNCTIONS`] that `arguments` select.
fn select_search_overload(name: &str, arguments: &[Type]) -> Result<Option<Routine>, SqlError> {
    static TABLE: LazyLock<OverloadTable> =
        LazyLock::new(|| index_signatures(TYPED_SEARCH_FUNCTIONS));
    match arguments
        .iter()
        .any(|it| matches!(*it, Type::TSVECTOR | Type::TSQUERY))
    {
        true => select_overload(name, &TABLE, arguments),
        false => Ok(None),
    }
}

/// One operand selects a prefix operator. The third operand of `~~` is LIKE's escape character.
pub fn resolve_operator(symbol: &str, operands: &[Type]) -> Result<Routine, SqlError> {
    // `citext` also has these operators for two of its own values, so an untyped subject gets that type.
    let operands = match (symbol.trim_start_matches('!'), operands) {
        ("~~" | "~", [Type::Unknown, Type::CITEXT]) => &[Type::CITEXT; 2],
        _ => operands,
    };
    let routine = match (comparisons::find_sqlite_operator(symbol), operands) {
        (Some(operator), &[left, right]) => comparisons::resolve_comparison(operator, left, right),
        _ if symbol.starts_with("!~") => select_overload(&symbol[1..], &OPERATOR_TABLE, operands)?
            .map(|routine| Routine {
                template: format!("(NOT {})", routine.template),
                ..routine
            }),
        _ if let Some(routine) = select_search_overload(symbol, operands)? => Some(routine),
        _ => select_overload(symbol, &OPERATOR_TABLE, operands)?,
    };
    routine.ok_or_else(|| create_operator_error(symbol, operands))
}

pub(crate) fn iter_function_names() -> impl Iterator<Item = &'static str> {
    POSTGRES_TABLE.keys().chain(SQLITE_TABLE.keys()).copied()
}

pub fn has_function(name: &str) -> bool {
    POSTGRES_TABLE.contains_key(name) || SQLITE_TABLE.contains_key(name)
}

pub fn is_set_function(name: &str) -> bool {
    (POSTGRES_TABLE.get(name).into_iter().flatten()).any(|signature| signature.returns_set())
}

/// `name` is in lower case. `count(*)` has no arguments.
pub fn resolve_function(name: &str, arguments: &[Type]) -> Result<Routine, SqlError> {
    let routine = match (name, arguments) {
        ("nullif", &[left, right]) => comparisons::resolve_nullif(left, right)?,
        ("iif" | "if", [_, _, ..]) => Some(sqlite_functions::resolve_iif(arguments)),
        ("greatest" | "least", _) if !arguments.iter().all(|argument| argument.is_comparable()) => {
            None
        }
        // With the type code, one call would exceed SQLite's limit of 127 arguments.
        ("greatest" | "least", _) if arguments.len() == 127 => {
            select_overload(name, &POSTGRES_TABLE, arguments)?.map(|routine| {
                let (prefix, _) = routine.template.split_once('{').unwrap_or_default();
                Routine {
                    template: format!(
                        "{prefix}{}",
                        routine.template.replacen(", {2}", "), {2}", 1)
                    ),
                    ..routine
                }
            })
        }
        // PostgreSQL reads these calls as casts.
        (
            "date" | "json" | "jsonb" | "text" | "bool" | "int2" | "int4" | "int8" | "float4"
            | "float8" | "inet",
            &[source],
        ) if source != Type::Any
            && let target = Type::from_name(name, &[])?
            && let Some(cast) = find_cast(source, target, CastContext::Explicit) =>
        {
            Some(cast)
        }
        _ if let Some(routine) = select_search_overload(name, arguments)? => Some(routine),
        _ => match select_overload(name, &POSTGRES_TABLE, arguments)? {
            None => select_overload(name, &SQLITE_TABLE, arguments)?,
            found => found,
        },
    };
    routine.ok_or_else(|| create_function_error(name, arguments))
}

/// Returns a query for the elements of an array. It has no rows if the array is NULL.
pub fn render_array_elements(array_sql: &str, element: Type) -> String {
    match element {
        Type::Bytea => format!("SELECT unhex(value) FROM json_each({array_sql})"),
        _ => format!("SELECT value FROM json_each({array_sql})"),
    }
}

/// A `jsonb` parameter is bound as it was sent, which a legacy column needs, and normalized here.
pub fn render_parameter(index: usize, data_type: Type) -> String {
    let parameter = format!("?{}", index + 1);
    match data_type {
        Type::Jsonb
            if let Some(cast) = find_cast(Type::Json, data_type, CastContext::Assignment) =>
        {
            cast.render(&[parameter])
        }
        _ => parameter,
    }
}
