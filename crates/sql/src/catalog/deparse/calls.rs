//! Calls of functions.

use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, TrimWhereField};
use tenure_sql_core::builtins::resolve_function;
use tenure_sql_core::quoting::format_name;
use tenure_sql_core::types::Type;

use super::Deparser;
use super::term::{Context, Shape, Term, list_types};
use crate::catalog::extension_names::is_extension_function;
use crate::parse::fold_identifier;

impl Deparser<'_> {
    pub(super) fn deparse_call(&self, source: &Expr) -> Option<Term> {
        let (text, data_type) = match source {
            Expr::Function(call) => self.deparse_function(call)?,
            Expr::AtTimeZone {
                timestamp,
                time_zone,
            } => {
                let (arguments, data_type) =
                    self.resolve_call("timezone", self.deparse_each([&**time_zone, timestamp])?)?;
                let context = Context::Operand {
                    parent: Shape::Operator,
                    is_first: true,
                };
                let [zone, time] = <[_; 2]>::try_from(arguments)
                    .ok()?
                    .map(|it| self.embed_term(it, context));
                (format!("({time} AT TIME ZONE {zone})"), data_type)
            }
            Expr::Extract { field, expr, .. } => {
                let field = field.to_string().to_ascii_lowercase();
                let arguments = vec![
                    Term::new(field.clone(), Type::Text, Shape::Atom),
                    self.deparse_term(expr)?,
                ];
                let (arguments, data_type) = self.resolve_call("extract", arguments)?;
                (
                    format!("EXTRACT({field} FROM {})", arguments[1].text),
                    data_type,
                )
            }
            Expr::Trim {
                trim_where,
                trim_what,
                expr,
                trim_characters,
            } => {
                let sources = [&**expr]
                    .into_iter()
                    .chain(trim_what.as_deref())
                    .chain(trim_characters.iter().flatten());
                // This syntax shows no implicit casts.
                let arguments = self
                    .deparse_each(sources)?
                    .into_iter()
                    .map(|term| self.coerce_term(term, Type::Any));
                let (arguments, data_type) = (Option::<Vec<_>>::from_iter(arguments)?, Type::Text);
                let characters = arguments
                    .get(1)
                    .map_or_else(String::new, |it| format!(" {}", it.text));
                (
                    format!(
                        "TRIM({}{characters} FROM {})",
                        trim_where.unwrap_or(TrimWhereField::Both),
                        arguments[0].text
                    ),
                    data_type,
                )
            }
            Expr::Substring {
                expr,
                substring_from,
                substring_for,
                special: true,
                shorthand,
            } => {
                let sources = [expr]
                    .into_iter()
                    .chain(substring_from)
                    .chain(substring_for);
                self.format_call(
                    if *shorthand { "substr" } else { "substring" },
                    self.deparse_each(sources.map(|it| &**it))?,
                )?
            }
            _ => return None,
        };
        Some(Term::new(text, data_type, Shape::Call))
    }

    fn deparse_function(&self, call: &ast::Function) -> Option<(String, Type)> {
        let name = fold_identifier(call.name.0.last()?.as_ident()?).text;
        // A stored routine can have the name of a built-in one.
        if let [schema, _] = &call.name.0[..]
            && fold_identifier(schema.as_ident()?).text != "pg_catalog"
            && !is_extension_function(&name)
        {
            return None;
        }
        let list = match &call.args {
            FunctionArguments::None => {
                return Some((
                    name.to_ascii_uppercase(),
                    resolve_function(&name, &[]).ok()?.result_type,
                ));
            }
            FunctionArguments::List(list) => &list.args,
            FunctionArguments::Subquery(_) => return None,
        };
        let arguments = Option::<Vec<_>>::from_iter(list.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => self.deparse_term(value),
            _ => None,
        }))?;
        let (texts, data_type) = match &*name {
            "coalesce" | "greatest" | "least" => self.unify_terms(arguments, None)?,
            "current_timestamp" | "localtimestamp" | "localtime" => (
                self.unify_terms(arguments, None)?.0,
                resolve_function(&name, &[]).ok()?.result_type,
            ),
            "nextval" => {
                return Some((
                    format!(
                        "nextval({})",
                        self.unify_terms(arguments, Some(Type::REGCLASS))?
                            .0
                            .concat()
                    ),
                    Type::Int8,
                ));
            }
            _ => return self.format_call(&name, arguments),
        };
        Some((
            format!("{}({})", name.to_ascii_uppercase(), texts.join(", ")),
            data_type,
        ))
    }

    fn format_call(&self, name: &str, arguments: Vec<Term>) -> Option<(String, Type)> {
        let (arguments, data_type) = self.resolve_call(name, arguments)?;
        let name = if name == "nullif" {
            name.to_ascii_uppercase()
        } else {
            format_name(name)
        };
        Some((
            format!(
                "{name}({})",
                Vec::from_iter(arguments.into_iter().map(|it| it.text)).join(", ")
            ),
            data_type,
        ))
    }

    /// Returns the converted arguments and the result's type.
    fn resolve_call(&self, name: &str, arguments: Vec<Term>) -> Option<(Vec<Term>, Type)> {
        let routine = resolve_function(name, &list_types(&arguments)).ok()?;
        let arguments = arguments
            .into_iter()
            .zip(routine.argument_types)
            .map(|(term, target)| self.coerce_term(term, target));
        Some((arguments.collect::<Option<_>>()?, routine.result_type))
    }
}
