//! Calls of stored routines: in an expression, in `FROM` and in `CALL`.

use sqlparser::ast::{self, FunctionArguments, TableAlias, TableFactor};
use tenure_protocol::{ClusterVersion, SqlState};
use tenure_sql_core::builtins::{Routine, RoutineKind, Volatility};
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::routines::calls::{
    ASCII_COLLATION_SUFFIX, ROUTINE_ROWS, get_call_function, render_routine_id,
};
use tenure_sql_core::types::{RecordType, Type};
use tenure_sql_core::value::Value;

use super::names::fold_alias;
use super::stored_overloads::StoredCall;
use super::variables::list_shape_columns;
use super::{Resolver, Result, fail};
use crate::routines::nested::DISCARDED_CALL;
use crate::routines::{RowShape, StoredRoutine};
use crate::schema::Column;
use crate::tree::{Expression, FromItem, Origin, Query, QueryBody, Select};

/// How a call delivers its result.
#[derive(Clone, Copy)]
enum Delivery {
    Value,
    /// Rows of one column.
    Values,
    /// Rows with this many fields of a composite result.
    Fields(usize),
}

impl Resolver<'_> {
    fn load_result_shape(&self, routine: &StoredRoutine) -> Result<Option<RowShape>> {
        let definition = &routine.definition;
        let mut shape = definition.load_result_shape(|it| self.schema.get_user_type(it))?;
        if let Some(shape) = shape.as_mut().filter(|it| it.data_type == Type::RECORD) {
            (shape.fields.iter_mut().zip(definition.iter_outputs()))
                .for_each(|(field, output)| field.domain_oid = output.domain_oid);
        }
        Ok(shape)
    }

    fn create_stored_routine(
        &mut self,
        stored: &StoredRoutine,
        arguments: &[Expression],
        delivery: Delivery,
    ) -> Result<Routine> {
        let (definition, mut id) = (&stored.definition, render_routine_id(stored.oid));
        // An earlier node could not run a stored call with the suffix.
        if self.have_ascii_collation(arguments)
            && definition.may_use_collation()
            && (self.stored_in.is_none()
                || self.schema.get_source().get_cluster_version() >= ClusterVersion(7))
        {
            id += &format!(" || '{ASCII_COLLATION_SUFFIX}'");
        }
        let volatility = self.infer_volatility(definition)?;
        let types = Vec::from_iter(definition.iter_inputs().map(|it| it.data_type));
        let (count, arguments) = (
            types.len(),
            String::from_iter((0..types.len()).map(|index| format!(", {{{index}}}"))),
        );
        let (kind, template) = match delivery {
            Delivery::Value => (
                RoutineKind::Scalar,
                format!("{}({id}{arguments})", get_call_function(volatility)),
            ),
            Delivery::Values => (
                RoutineKind::Set,
                format!("'{ROUTINE_ROWS}', 1, {id}, 0, {count}{arguments}"),
            ),
            Delivery::Fields(field_count) => (
                RoutineKind::Set,
                format!("'{ROUTINE_ROWS}', {field_count}, {id}, 1, {count}{arguments}"),
            ),
        };
        let result_type = match (delivery, self.load_result_shape(stored)?) {
            (Delivery::Value | Delivery::Values, Some(shape)) => self.register_shape(&shape)?,
            _ => definition.result.get_type(),
        };
        self.nested.has_call = true;
        if volatility == Volatility::Volatile {
            self.nested.has_volatile_call = true;
        }
        // PostgreSQL lets any function use a sequence, and such a statement must run like a write.
        self.nested.has_volatile_call = self.nested.has_volatile_call
            || Lexer::new(&definition.body)
                .any(|it| it.is_any(&["nextval", "setval", "currval", "lastval"]));
        let mut routine = Routine::new(types, result_type, template);
        (routine.kind, routine.volatility, routine.is_stored) = (kind, volatility, true);
        routine.body_access = Some(definition.classify_data_access());
        Ok(routine)
    }

    /// Returns `None` unless `call` denotes a stored function.
    pub(super) fn resolve_stored_function(
        &mut self,
        call: &ast::Function,
    ) -> Result<Option<Expression>> {
        let FunctionArguments::List(list) = &call.args else {
            return Ok(None);
        };
        let has_clauses = list.duplicate_treatment.is_some()
            || !list.clauses.is_empty()
            || !call.within_group.is_empty()
            || call.filter.is_some()
            || call.over.is_some();
        if has_clauses {
            return Ok(None);
        }
        let Some(StoredCall { routine, arguments }) =
            self.find_stored_call(&call.name, &list.args, false)?
        else {
            return Ok(None);
        };
        let value = if routine.definition.returns_set {
            let routine = self.create_stored_routine(&routine, &arguments, Delivery::Values)?;
            self.add_set_call(routine, arguments)?
        } else if let Some(body) = self.inline_call(&routine, &arguments)? {
            body
        } else {
            let routine = self.create_stored_routine(&routine, &arguments, Delivery::Value)?;
            self.create_call(routine, arguments)?
        };
        Ok(Some(
            value.with_domain(routine.definition.result_domain_oid),
        ))
    }

    /// Returns `None` unless `factor` calls a stored function.
    pub(super) fn resolve_stored_source(
        &mut self,
        factor: &TableFactor,
    ) -> Result<Option<FromItem>> {
        let (TableFactor::Table {
            name,
            alias,
            args: Some(ast::TableFunctionArgs { args, .. }),
            with_ordinality,
            ..
        }
        | TableFactor::Function {
            name,
            alias,
            args,
            with_ordinality,
            ..
        }) = factor
        else {
            return Ok(None);
        };
        let call = self.find_stored_call(name, args, false)?;
        call.map(|call| self.add_stored_item(call, *with_ordinality, alias.as_ref()))
            .transpose()
    }

    fn add_stored_item(
        &mut self,
        call: StoredCall,
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        super::set_functions::refuse_column_types(alias)?;
        let (definition, shape) = (
            &call.routine.definition,
            self.load_result_shape(&call.routine)?,
        );
        let (delivery, mut columns) = match &shape {
            Some(shape) => (
                Delivery::Fields(shape.fields.len()),
                list_shape_columns(shape),
            ),
            None => {
                let output_name = definition
                    .iter_outputs()
                    .map(|it| it.name.clone())
                    .find(|name| !name.is_empty());
                let name = output_name
                    .or(alias.map(|it| fold_alias(&it.name).text))
                    .unwrap_or(definition.name.clone());
                let column = Column {
                    domain_oid: definition.result_domain_oid,
                    ..Column::new(name, definition.result.get_type())
                };
                (Delivery::Values, vec![column])
            }
        };
        columns.extend(has_ordinality.then(|| Column::new("ordinality", Type::Int8)));
        let routine = self.create_stored_routine(&call.routine, &call.arguments, delivery)?;
        let rows = self.create_call(routine, call.arguments)?;
        let is_lateral = self.reads_current_level(&rows);
        let mut origin = super::set_functions::create_origin(vec![rows])?;
        if !is_lateral {
            // In a join, SQLite computes a subquery with an offset only once.
            let offset = Some(Expression::from_constant(Value::Integer(0), Type::Int8));
            origin = Origin::Subquery(
                Query {
                    offset,
                    ..self.select_from_origin(origin, columns.clone())?
                }
                .into(),
            );
        }
        match shape {
            // A stored definition must not depend on the fields that the type has now.
            Some(shape)
                if let Type::Record(RecordType::Named(type_oid)) = shape.data_type
                    && !has_ordinality
                    && self.stored_in.is_none() =>
            {
                self.add_record_source(origin, type_oid, columns, &definition.name, alias)
            }
            Some(_) => self
                .add_derived_item(origin, columns, Some(definition.name.clone().into()), alias)
                .inspect(|item| self.log_record_source(item)),
            None => self.add_function_source(origin, columns, &definition.name, alias),
        }
    }

    /// Returns `SELECT * FROM origin`.
    pub(super) fn select_from_origin(
        &mut self,
        origin: Origin,
        columns: Vec<Column>,
    ) -> Result<Query> {
        crate::row_source::check_column_count(columns.len())?;
        self.run_in_scope(|resolver| {
            let from = resolver.add_derived_item(origin, columns, None, None)?;
            resolver.select_all(from, &[])
        })
    }

    /// Resolves what follows `CALL`. The result is one row of the output parameters, or without those has no row.
    pub fn resolve_procedure_call(&mut self, source: &ast::Expr) -> Result<Query> {
        let ast::Expr::Function(ast::Function {
            name,
            args: FunctionArguments::List(list),
            ..
        }) = source
        else {
            return Err(create_syntax_error(Some("CALL")));
        };
        self.set_clause(super::scope::Clause::Scalar("CALL"));
        // A procedure has an argument for each output, so pgJDBC's `void` parameters stay, and get those types.
        for data_type in self
            .parameter_types
            .iter_mut()
            .filter(|it| **it == Type::VOID)
        {
            *data_type = Type::Unknown;
        }
        let Some(call) = self.find_stored_call(name, &list.args, true)? else {
            return fail(
                SqlState::UNDEFINED_FUNCTION,
                format!("procedure {:.130} does not exist", name.to_string()),
            );
        };
        let routine =
            self.create_stored_routine(&call.routine, &call.arguments, Delivery::Value)?;
        let result = self.create_call(routine, call.arguments)?;
        if result.data_type != Type::VOID {
            return self.select_record_fields(result);
        }
        let filter = Some(Expression::from_syntax(
            &DISCARDED_CALL,
            [result],
            Type::Bool,
        ));
        Ok(Query::from_select(
            Select {
                filter,
                ..Select::default()
            },
            Vec::new(),
        ))
    }

    /// Returns a query that evaluates `record` once, and has its fields as columns.
    fn select_record_fields(&mut self, record: Expression) -> Result<Query> {
        let columns = vec![Column::new("result", record.data_type)];
        let query = Query::from_select(
            Select {
                outputs: vec![record],
                ..Default::default()
            },
            columns,
        );
        let mut query = self.wrap_query(query)?;
        if let QueryBody::Select(select) = &mut query.body {
            (query.columns, select.outputs) =
                super::select::split_outputs(self.expand_record(&select.outputs[0])?);
        }
        Ok(query)
    }
}
