//! A row in a table of operators or functions.

use tenure_protocol::SqlError;

use super::casts::{CastContext, find_cast, find_common_type};
use super::{IDENTITY_TEMPLATE, Routine, RoutineKind, Volatility, expand_template};
use crate::errors::create_unsupported_error;
use crate::types::Type;

/// What a parameter accepts, or what a routine returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pattern {
    Exact(Type),
    /// Like `Exact(Type::Any)`, in an overload that applies only if such an argument is dynamic.
    Dynamic,
    /// The common type of all arguments with this pattern.
    Common,
    /// Like `Common`, but the dynamic type if there is no common one.
    Mixed,
    /// Like `Common`, but only for an enum.
    CommonEnum,
    /// An array of the common type.
    CommonArray,
    /// An object's name or its number, passed as it is.
    NameOrNumber,
    /// Any type, passed as its cast to `text`.
    CastToText,
    /// Any type, passed as the text that a client would receive.
    Printed,
    /// Any type. SQLite's JSON functions embed a `json`, `jsonb` or `numeric` value as it is.
    JsonValue,
    /// A static type, passed as the JSON that PostgreSQL converts it to.
    ConvertedToJson,
}

/// Short names for the tables.
pub(super) mod patterns {
    pub(in super::super) use super::Pattern::*;
    use super::{Pattern, Type};

    macro_rules! define_patterns {
        ($($name:ident = $data_type:expr,)*) => {
            $(pub(in super::super) const $name: Pattern = Exact($data_type);)*
        };
    }

    define_patterns! {
        ANY = Type::Any,
        BOOL = Type::Bool,
        INT2 = Type::Int2,
        INT4 = Type::Int4,
        INT8 = Type::Int8,
        OID = Type::Oid,
        REGTYPE = Type::REGTYPE,
        NODE_TREE = Type::NODE_TREE,
        REGCLASS = Type::REGCLASS,
        FLOAT4 = Type::Float4,
        FLOAT8 = Type::Float8,
        NUMERIC = Type::NUMERIC,
        TEXT = Type::Text,
        TEXT_ARRAY = Type::TEXT_ARRAY,
        NAME = Type::Name,
        BPCHAR = Type::Char(None),
        BYTEA = Type::Bytea,
        DATE = Type::Date,
        TIME = Type::TIME,
        TIMESTAMP = Type::TIMESTAMP,
        TIMESTAMPTZ = Type::TIMESTAMPTZ,
        INTERVAL = Type::Interval,
        UUID = Type::Uuid,
        JSON = Type::Json,
        SQLITE_JSON = Type::SqliteJson,
        JSONB = Type::Jsonb,
    }
}

#[derive(Clone, Copy)]
enum Body {
    /// As in [`Routine`], and also `{*}` for all arguments, `{1..}` for all but the first, `{count}`
    /// for their number, `{name}` for the name that was called, and `{type0}` or `{type1}` for the
    /// code of an argument's type, and `{element}` for that of the common type.
    Template(&'static str),
    /// PostgreSQL has this overload, so no other may be chosen in its place.
    Refused { hint: &'static str },
}

#[derive(Clone, Copy)]
pub(super) struct Signature {
    /// Separated by spaces.
    names: &'static str,
    parameters: &'static [Pattern],
    /// The last parameter takes any number of arguments, including none.
    is_variadic: bool,
    result: Pattern,
    kind: RoutineKind,
    volatility: Volatility,
    body: Body,
    columns: &'static [(&'static str, Pattern)],
}

pub(super) const fn define(
    names: &'static str,
    parameters: &'static [Pattern],
    result: Pattern,
    template: &'static str,
) -> Signature {
    Signature {
        names,
        parameters,
        is_variadic: false,
        result,
        kind: RoutineKind::Scalar,
        volatility: Volatility::Immutable,
        body: Body::Template(template),
        columns: &[],
    }
}

/// Defines a function that SQLite runs under the same name.
pub(super) const fn define_native(
    names: &'static str,
    parameters: &'static [Pattern],
    result: Pattern,
) -> Signature {
    define(names, parameters, result, "{name}({*})")
}

pub(super) const fn define_refused(
    names: &'static str,
    parameters: &'static [Pattern],
    hint: &'static str,
) -> Signature {
    Signature {
        body: Body::Refused { hint },
        ..define_native(names, parameters, patterns::ANY)
    }
}

impl Signature {
    pub const fn variadic(mut self) -> Self {
        self.is_variadic = true;
        self
    }

    pub const fn aggregate(mut self) -> Self {
        self.kind = RoutineKind::Aggregate;
        self
    }

    pub const fn window(mut self) -> Self {
        self.kind = RoutineKind::Window;
        self
    }

    /// The template is a call in the arguments of the row source. Without `columns`, the one column has the
    /// result type.
    pub const fn returning_rows(mut self, columns: &'static [(&'static str, Pattern)]) -> Self {
        (self.kind, self.columns) = (RoutineKind::Set, columns);
        self
    }

    pub const fn stable(mut self) -> Self {
        self.volatility = Volatility::Stable;
        self
    }

    pub const fn volatile(mut self) -> Self {
        self.volatility = Volatility::Volatile;
        self
    }

    pub fn iter_names(&self) -> impl Iterator<Item = &'static str> {
        self.names.split_ascii_whitespace()
    }

    pub fn accepts_count(&self, argument_count: usize) -> bool {
        argument_count == self.parameters.len()
            || self.is_variadic && argument_count + 1 >= self.parameters.len()
    }

    pub fn get_parameter(&self, index: usize) -> Pattern {
        self.parameters[index.min(self.parameters.len() - 1)]
    }

    /// Returns the routine for a call that has selected this overload.
    pub fn returns_set(&self) -> bool {
        self.kind == RoutineKind::Set
    }

    pub fn create_routine(&self, name: &str, arguments: &[Type]) -> Result<Routine, SqlError> {
        let template = match self.body {
            Body::Template(template) => template,
            Body::Refused { hint } => {
                let call = super::refusals::describe_call(name, arguments);
                return Err(create_unsupported_error(&call, hint));
            }
        };
        let mut common_type = self.find_polymorphic_type(name, arguments)?;
        // In PostgreSQL, only constructs such as `COALESCE` keep a modifier, and no function does.
        if self.kind != RoutineKind::Scalar || self.parameters.contains(&Pattern::CommonArray) {
            common_type = common_type.without_modifier();
        }
        let resolve_pattern = |pattern, argument| match (pattern, argument) {
            (Pattern::Exact(data_type), _) => data_type,
            (Pattern::Common | Pattern::CommonEnum | Pattern::Mixed, _) => common_type,
            (Pattern::CommonArray, _) => common_type.to_array().unwrap_or(common_type),
            (
                Pattern::CastToText
                | Pattern::Printed
                | Pattern::ConvertedToJson
                | Pattern::NameOrNumber,
                Type::Unknown,
            ) => Type::Text,
            (
                Pattern::CastToText
                | Pattern::Printed
                | Pattern::ConvertedToJson
                | Pattern::NameOrNumber,
                _,
            )
            | (Pattern::JsonValue, Type::Json | Type::Jsonb | Type::Numeric(_)) => argument,
            (Pattern::Dynamic | Pattern::JsonValue, _) => Type::Any,
        };
        let result_type = resolve_pattern(self.result, Type::Unknown);
        let mut routine = Routine::new(Vec::new(), result_type, String::new());
        (routine.kind, routine.volatility) = (self.kind, self.volatility);
        routine.columns.extend(
            self.columns
                .iter()
                .map(|(name, pattern)| (*name, resolve_pattern(*pattern, Type::Unknown))),
        );
        let mut operands = Vec::new();
        for (index, argument) in arguments.iter().enumerate() {
            let pattern = self.get_parameter(index);
            let argument_type = resolve_pattern(pattern, *argument);
            if let (Pattern::ConvertedToJson, Type::Any) = (pattern, argument_type) {
                let feature = format!("converting a value of type {argument_type} to JSON");
                return Err(create_unsupported_error(&feature, "Cast it."));
            }
            let (conversion, volatility) = find_conversion(pattern, argument_type);
            routine.argument_types.push(argument_type);
            routine.volatility = routine.volatility.max(volatility);
            operands.push(conversion.replace("{0}", &format!("{{{index}}}")));
        }
        routine.template = expand_template(template, |placeholder| match placeholder {
            "name" => name.to_owned(),
            "type0" => routine.argument_types[0].get_code().to_string(),
            "type1" => routine.argument_types[1].get_code().to_string(),
            "element" => common_type.get_code().to_string(),
            "count" => operands.len().to_string(),
            "*" => operands.join(", "),
            "1.." => operands[1..].join(", "),
            "*!" => operands.join(", ").replace('}', "!}"),
            _ if let Ok(index) = placeholder.parse::<usize>() => operands[index].clone(),
            _ => format!("{{{placeholder}}}"),
        });
        Ok(routine)
    }

    fn find_polymorphic_type(&self, name: &str, arguments: &[Type]) -> Result<Type, SqlError> {
        let find_type = |(index, argument): (usize, &Type)| match self.get_parameter(index) {
            Pattern::Common | Pattern::CommonEnum | Pattern::Mixed => Some(*argument),
            Pattern::CommonArray => Some(argument.get_element_type().unwrap_or(*argument)),
            _ => None,
        };
        let types = Vec::from_iter(arguments.iter().enumerate().filter_map(find_type));
        match find_common_type(&name.to_uppercase(), &types) {
            Err(_) if self.result == Pattern::Mixed => Ok(Type::Any),
            Ok(element)
                if self.result == Pattern::CommonArray
                    && (element == Type::Any
                        || element.to_array().is_none() && self.kind != RoutineKind::Aggregate) =>
            {
                let feature = format!("an array with elements of type {element}");
                Err(create_unsupported_error(&feature, "Use json_array."))
            }
            result => result,
        }
    }
}

/// Returns the template that passes a value of `argument_type` to a parameter with `pattern`.
fn find_conversion(pattern: Pattern, argument_type: Type) -> (String, Volatility) {
    let template = match (pattern, argument_type) {
        (Pattern::JsonValue, Type::Json | Type::Jsonb | Type::Numeric(_)) => "json({0})",
        (Pattern::ConvertedToJson, _)
            if argument_type.get_element_type().is_some()
                || matches!(argument_type, Type::Record(_)) =>
        {
            return (
                format!("pg_container_to_json({{0}}, {})", argument_type.get_code()),
                Volatility::Stable,
            );
        }
        (Pattern::ConvertedToJson, _) => {
            let text_pattern = if argument_type == Type::Bool {
                Pattern::CastToText
            } else {
                Pattern::Printed
            };
            let (text, volatility) = find_conversion(text_pattern, argument_type);
            return (
                format!("pg_to_json({text}, {})", argument_type.get_code()),
                volatility,
            );
        }
        (Pattern::Printed, Type::Bool) => "substr('ft', {0} + 1, 1)",
        (Pattern::Printed, Type::Char(_) | Type::INET) => IDENTITY_TEMPLATE,
        (Pattern::Printed | Pattern::CastToText, _)
            if let Some(cast) = find_cast(argument_type, Type::Text, CastContext::Explicit) =>
        {
            return (cast.template, cast.volatility);
        }
        _ => IDENTITY_TEMPLATE,
    };
    (template.to_owned(), Volatility::Immutable)
}
