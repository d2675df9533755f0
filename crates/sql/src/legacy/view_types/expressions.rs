//! The types of a legacy view's expressions. [`Type::Unknown`] stands for NULL.

use sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, UnaryOperator,
    Value,
};
use tenure_sql_core::functions::{BOOLEAN_TEXT_CAST, DATE_TIMESTAMP_CAST};
use tenure_sql_core::types::Type;

use super::{Inference, get_column_path, get_last_name};

/// The functions whose result has one type.
const FUNCTION_TYPES: [(Type, &str); 10] = [
    (
        Type::Int8,
        "count row_number rank dense_rank ntile last_insert_rowid random length char_length octet_length \
         sign instr unicode json_array_length json_error_position",
    ),
    (
        Type::Float8,
        "avg total percent_rank cume_dist julianday pi bm25 round extract date_part sqrt pow power exp ln \
         log log2 log10 mod sin cos tan asin acos atan atan2 degrees radians",
    ),
    (
        Type::Text,
        "lower upper trim ltrim rtrim replace soundex unistr printf quote_literal format strftime concat \
         concat_ws group_concat string_agg date time datetime left right split_part char hex quote typeof \
         timediff json_type sqlite_version version current_schema",
    ),
    (
        Type::Bytea,
        "randomblob zeroblob unhex jsonb jsonb_array jsonb_object jsonb_set jsonb_insert jsonb_replace \
         jsonb_remove",
    ),
    (
        Type::SqliteJson,
        "json json_array json_object json_group_array json_group_object json_set json_insert json_replace \
         json_remove json_patch json_quote json_pretty",
    ),
    (Type::Bool, "like glob regexp starts_with json_valid"),
    (
        Type::TIMESTAMPTZ,
        "now statement_timestamp current_timestamp",
    ),
    (Type::Date, "current_date"),
    (Type::TIME, "current_time"),
    (Type::Uuid, "gen_random_uuid uuid_generate_v4"),
];

impl Inference<'_> {
    pub(super) fn infer_expression(&mut self, expression: &Expr) -> Type {
        self.run_nested(|inference| inference.infer_node(expression))
            .unwrap_or(Type::Any)
    }

    fn infer_node(&mut self, expression: &Expr) -> Option<Type> {
        Some(match expression {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => {
                self.find_column_type(get_column_path(expression))?
            }
            Expr::Value(literal) => match &literal.value {
                Value::Null => Type::Unknown,
                Value::Boolean(_) => Type::Bool,
                Value::Number(text, _) if text.parse::<i64>().is_ok() => Type::Int8,
                Value::Number(..) => Type::Float8,
                Value::HexStringLiteral(_) => Type::Bytea,
                _ => Type::Text,
            },
            Expr::Nested(expr) | Expr::Collate { expr, .. } => self.infer_expression(expr),
            Expr::UnaryOp { op, expr } => match op {
                UnaryOperator::Plus => self.infer_expression(expr),
                UnaryOperator::Minus => self.infer_number(expr),
                UnaryOperator::Not => Type::Bool,
                _ => Type::Int8,
            },
            Expr::BinaryOp { left, op, right } => self.infer_operation(left, op, right),
            Expr::Cast { data_type, .. } => {
                Type::from_legacy_declaration(&data_type.to_string().replace('"', ""))
            }
            Expr::Case {
                conditions,
                else_result,
                ..
            } => self.infer_alternatives(
                conditions
                    .iter()
                    .map(|branch| &branch.result)
                    .chain(else_result.as_deref()),
            ),
            Expr::Function(function) => self.infer_call(function)?,
            Expr::Substring { expr, .. } => self.infer_substring(expr),
            Expr::Ceil { expr, .. } | Expr::Floor { expr, .. } => self.infer_number(expr),
            Expr::Trim { .. } => Type::Text,
            Expr::Extract { .. } => Type::Float8,
            Expr::Subquery(query) => self.infer_query(query)?.first()?.data_type,
            Expr::IsNull(_)
            | Expr::IsNotNull(_)
            | Expr::IsTrue(_)
            | Expr::IsNotTrue(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsDistinctFrom(..)
            | Expr::IsNotDistinctFrom(..)
            | Expr::Between { .. }
            | Expr::In { .. }
            | Expr::Like { .. }
            | Expr::RLike { .. }
            | Expr::Exists { .. } => Type::Bool,
            _ => Type::Any,
        })
    }

    fn infer_operation(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr) -> Type {
        match &*operator.to_string() {
            "+" | "-" | "*" | "/" | "%" => {
                unify_types(self.infer_number(left), self.infer_number(right))
            }
            "&" | "|" | "<<" | ">>" => Type::Int8,
            "||" => Type::Text,
            "->" => Type::SqliteJson,
            "->>" => Type::Any,
            _ => Type::Bool,
        }
    }

    fn infer_number(&mut self, operand: &Expr) -> Type {
        match widen_type(self.infer_expression(operand)) {
            Type::Bool => Type::Int8,
            data_type if data_type.is_number() || data_type == Type::Unknown => data_type,
            _ => Type::Any,
        }
    }

    fn infer_substring(&mut self, operand: &Expr) -> Type {
        match self.infer_expression(operand) {
            data_type @ (Type::Bytea | Type::Any) => data_type,
            _ => Type::Text,
        }
    }

    /// A string literal takes the type of the other alternatives, if that is stored as text.
    fn infer_alternatives<'a>(&mut self, alternatives: impl IntoIterator<Item = &'a Expr>) -> Type {
        let (strings, others): (Vec<_>, Vec<_>) = alternatives
            .into_iter()
            .partition(|it| get_string(it).is_some());
        let types = others.into_iter().map(|other| self.infer_expression(other));
        match types.fold(Type::Unknown, unify_types) {
            data_type if strings.is_empty() || is_stored_as_text(data_type) => data_type,
            data_type => unify_types(data_type, Type::Text),
        }
    }

    fn infer_call(&mut self, function: &Function) -> Option<Type> {
        let name = get_last_name(&function.name)?.to_ascii_lowercase();
        let mut arguments = Vec::new();
        if let FunctionArguments::List(list) = &function.args {
            arguments.extend(list.args.iter().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            }));
        }
        let is_subsecond =
            |argument: &&Expr| get_string(argument).is_some_and(|text| text.starts_with("subsec"));
        Some(match &*name {
            "coalesce" | "ifnull" | "nullif" | "min" | "max" => self.infer_alternatives(arguments),
            "iif" | "if" => {
                self.infer_alternatives(arguments.chunks(2).filter_map(<[_]>::last).copied())
            }
            "first_value"
            | "last_value"
            | "nth_value"
            | "lag"
            | "lead"
            | "likely"
            | "unlikely"
            | "likelihood"
            | "tenure_check_number" => self.infer_alternatives(arguments.into_iter().step_by(2)),
            "sum" | "abs" | "ceil" | "ceiling" | "floor" | "trunc" => {
                self.infer_number(arguments.first()?)
            }
            "substr" | "substring" => self.infer_substring(arguments.first()?),
            "unixepoch" if arguments.iter().any(is_subsecond) => Type::Float8,
            "unixepoch" => Type::Int8,
            "tenure_cast" => match get_string(arguments.get(1)?)? {
                BOOLEAN_TEXT_CAST => Type::Text,
                DATE_TIMESTAMP_CAST => Type::TIMESTAMP,
                name => match Type::from_name(name, &[]).ok()? {
                    Type::Numeric(_) => Type::LegacyNumeric,
                    Type::Array(_) => Type::Json,
                    data_type => data_type.without_modifier(),
                },
            },
            _ => {
                FUNCTION_TYPES
                    .iter()
                    .find(|(_, names)| names.split(' ').any(|other| other == name))?
                    .0
            }
        })
    }
}

fn get_string(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Value(literal) if let Value::SingleQuotedString(text) = &literal.value => Some(text),
        _ => None,
    }
}

/// Returns the type in which SQLite's own operators compute values of `data_type`.
fn widen_type(data_type: Type) -> Type {
    match data_type {
        Type::Int2 | Type::Int4 | Type::Oid => Type::Int8,
        Type::Float4 => Type::Float8,
        Type::SqliteJson => Type::Json,
        Type::Numeric(_) => Type::LegacyNumeric,
        _ => data_type.without_modifier(),
    }
}

fn is_stored_as_text(data_type: Type) -> bool {
    data_type != Type::Unknown && data_type.get_affinity() == "TEXT"
}

/// Returns the type of an expression that yields a value of either type.
pub(super) fn unify_types(first: Type, second: Type) -> Type {
    /// In each list, a type can represent the values of those before it.
    const WIDENING_ORDERS: [&[Type]; 3] = [
        &[Type::Bool, Type::Int8, Type::LegacyNumeric, Type::Float8],
        &[Type::Date, Type::TIMESTAMP, Type::TIMESTAMPTZ],
        &[Type::Json, Type::Jsonb],
    ];
    let types = [first, second].map(widen_type);
    let mut orders = WIDENING_ORDERS
        .iter()
        .filter(|order| types.iter().all(|it| order.contains(it)));
    match orders.find_map(|order| order.iter().rfind(|wider| types.contains(wider))) {
        _ if first == second || second == Type::Unknown => first,
        _ if first == Type::Unknown => second,
        Some(wider) => *wider,
        None if types.into_iter().all(is_stored_as_text) => Type::Text,
        None => Type::Any,
    }
}
