//! Functions in `FROM`: `generate_series`, `unnest` and SQLite's table-valued functions.

use std::sync::Arc;

use sqlparser::ast::TableAlias;
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{find_common_type, resolve_operator};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::{RecordType, Type};
use tenure_sql_core::value::Value;

use super::coercion::list_types;
use super::domains::get_element_domain;
use super::names::fold_alias;
use super::{Resolver, Result, fail, refuse};
use crate::schema::{Column, Relation, RelationKind};
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, Select};

const SERIES_FUNCTION: &str = "generate_series";

impl Resolver<'_> {
    pub(super) fn resolve_table_function(
        &mut self,
        name: &str,
        path: &[Identifier],
        mut arguments: Vec<Expression>,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let path = match path {
            [schema, name @ ..] if schema.text == "pg_catalog" => name,
            _ => path,
        };
        if name == SERIES_FUNCTION
            && !arguments
                .iter()
                .any(|argument| self.reads_current_level(argument))
        {
            return self.resolve_series(arguments, alias);
        }
        let relation = self.find_relation(path)?;
        let Some(relation) = relation.filter(|relation| relation.kind == RelationKind::Virtual)
        else {
            return self.resolve_set_function(name, arguments, false, alias);
        };
        if relation.name == "jsonb_each"
            && matches!(list_types(&arguments)[..], [Type::Jsonb | Type::Unknown])
        {
            return self.resolve_set_function(name, arguments, false, alias);
        }
        self.read_relations.push(relation.clone());
        // A parameter is described as text, and then executed with that type.
        let may_be_json = |argument: &Expression| match argument.data_type {
            Type::Text => matches!(argument.kind, ExpressionKind::Parameter(_)),
            other => matches!(other, Type::Json | Type::Unknown),
        };
        if name == "json_each" && matches!(&arguments[..], [argument] if may_be_json(argument)) {
            let document = arguments.remove(0);
            if matches!(document.as_constant(), Some(Value::Text(text)) if text.trim_start().starts_with('{'))
            {
                return self.list_object_members(relation, document, alias);
            }
            arguments.push(self.refuse_json_object(document)?);
        }
        if alias.is_some_and(|alias| !alias.columns.is_empty()) {
            return refuse(
                "renaming the columns of this function",
                "Rename them in the select list.",
            );
        }
        let arguments = arguments.into_iter().map(|argument| {
            let argument = self.apply_default_type(argument)?;
            self.coerce_expression(argument, Type::Any)
        });
        let origin = Origin::Relation {
            arguments: arguments.collect::<Result<_>>()?,
            index_hint: None,
        };
        self.add_relation_item(relation, origin, alias)
    }

    fn resolve_series(
        &mut self,
        mut arguments: Vec<Expression>,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        if !matches!(arguments.len(), 2 | 3) {
            return fail(
                SqlState::UNDEFINED_FUNCTION,
                "generate_series takes two or three arguments",
            );
        }
        let mut types = list_types(&arguments);
        let has_interval = types.len() == 3 && types[..2].iter().any(|it| it.is_temporal());
        types.truncate(if has_interval { 2 } else { 3 });
        let data_type = match find_common_type(SERIES_FUNCTION, &types)? {
            Type::Timestamp(_) if has_interval => Type::TIMESTAMP,
            Type::Date | Type::Timestamptz(_) if has_interval => Type::TIMESTAMPTZ,
            _ if types.iter().all(|it| *it == Type::Unknown) => Type::Int8,
            Type::Int2 | Type::Int4 => Type::Int4,
            Type::Int8 | Type::Any => Type::Int8,
            Type::Numeric(_) | Type::LegacyNumeric => Type::NUMERIC,
            other => {
                return refuse(
                    &format!("generate_series on {other}"),
                    "Generate integers, and convert them.",
                );
            }
        };
        arguments.resize(3, Expression::from_constant(Value::Integer(1), Type::Int4));
        let step_type = if has_interval {
            Type::Interval
        } else {
            data_type
        };
        let step = self.coerce_expression(arguments.remove(2), step_type)?;
        let mut arguments = self.coerce_each(arguments, data_type)?;
        arguments.push(step);
        let name = alias.map_or(SERIES_FUNCTION.to_owned(), |alias| {
            fold_alias(&alias.name).text
        });
        let mut columns = vec![Column::new(name, data_type)];
        if alias.is_none() {
            columns.push(Column {
                is_hidden: true,
                ..Column::new("value", data_type)
            });
        }
        let origin = Origin::Series(arguments, resolve_operator("+", &[data_type, step_type])?);
        self.add_function_source(origin, columns, SERIES_FUNCTION, alias)
    }

    pub(super) fn resolve_set_function(
        &mut self,
        name: &str,
        arrays: Vec<Expression>,
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        // Where possible, a view avoids the virtual table, which plain SQLite lacks.
        let is_portable = |array: &Expression| {
            let element_type = array.data_type.get_element_type();
            name == "unnest"
                && self.stored_in.is_some()
                && !self.reads_current_level(array)
                && !matches!(element_type, Some(Type::Record(RecordType::Named(_))))
        };
        let element_types = arrays
            .iter()
            .map(|it| it.data_type.get_element_type().filter(|_| is_portable(it)));
        let Some(element_types) =
            Option::<Vec<_>>::from_iter(element_types).filter(|types| !types.is_empty())
        else {
            return self.add_function_item(name, arrays, has_ordinality, alias);
        };
        let name = alias
            .filter(|_| arrays.len() == 1)
            .map_or(name.to_owned(), |alias| fold_alias(&alias.name).text);
        let mut columns = Vec::from_iter((element_types.into_iter().zip(&arrays)).map(
            |(data_type, array)| Column {
                has_ascii_collation: self.has_ascii_collation(array),
                domain_oid: get_element_domain(array),
                ..Column::new(&name, data_type)
            },
        ));
        columns.extend(has_ordinality.then(|| Column::new("ordinality", Type::Int8)));
        self.add_function_source(Origin::Elements(arrays), columns, "unnest", alias)
    }

    /// Returns PostgreSQL's `json_each`, which has two columns and whose values are JSON.
    fn list_object_members(
        &mut self,
        function: Arc<Relation>,
        document: Expression,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let document = self.coerce_expression(document, Type::Json)?;
        const QUERY: &str = "SELECT 1 FROM json_each(?1) GROUP BY key HAVING count(*) > 1";
        if let Some(Value::Text(text)) = document.as_constant()
            && !self.schema.query_rows(QUERY, &[text])?.is_empty()
        {
            return refuse(
                "json_each of an object with a repeated key",
                "Use json_each(document, '$').",
            );
        }
        let source =
            self.run_in_scope(|resolver| Ok(resolver.add_source(function, Some("member"), false)))?;
        let key = Expression {
            data_type: Type::Text,
            ..self.create_reference(source, 0)
        };
        let value = self.call_operator("->", vec![document.clone(), key.clone()])?;
        let origin = Origin::Relation {
            arguments: vec![document],
            index_hint: None,
        };
        let select = Select {
            outputs: vec![key, value],
            from: Some(FromItem::Source(source, origin.into())),
            ..Select::default()
        };
        let columns = vec![
            Column::new("key", Type::Text),
            Column::new("value", Type::Json),
        ];
        let origin = Origin::Subquery(Query::from_select(select, columns.clone()).into());
        self.add_derived_item(origin, columns, Some("json_each".to_owned().into()), alias)
    }

    /// Both dialects have `json_each` of a `json` object, with different results. SQLite's also takes
    /// an array, and the document's kind is not known until the statement runs.
    fn refuse_json_object(&mut self, document: Expression) -> Result<Expression> {
        let document = self.apply_default_type(document)?;
        let error = Expression::from_refusal(
            "json_each of a json object",
            "Use json_each(document, '$'), which is SQLite's function.",
        );
        let syntax = &[
            "(CASE json_type(",
            ") WHEN 'object' THEN ",
            " ELSE ",
            " END)",
        ];
        self.share_operand(document, |resolver, document| {
            let operands = [resolver.copy_expression(&document)?, error, document];
            Ok(Expression::from_syntax(syntax, operands, Type::Any))
        })
    }
}
