//! Translates the expressions, queries and trigger statements that a schema definition contains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::{FIRST_USER_OID, RecordType, Type, TypeBody, split_user_oid};

use crate::generate::Naming;
use crate::parse::{parse_data_statement, parse_expression, parse_query};
use crate::resolve::{Binding, Resolver, RoutineScope};
use crate::schema::{Namespace, Relation, Schema};
use crate::tree::Statement;

pub(crate) struct CompiledExpression {
    /// One operand in SQLite's dialect.
    pub sql: String,
    pub data_type: Type,
    pub volatility: Volatility,
    /// `sql` is a literal.
    pub is_constant: bool,
    pub literal_types: Vec<Type>,
    pub has_local_time_literal: bool,
}

pub(crate) struct CompiledQuery {
    /// Each result column has its name as an alias.
    pub sql: String,
    pub columns: Vec<(Identifier, Type)>,
    /// The indexes of the columns that have the `"C"` collation.
    pub ascii_columns: Vec<usize>,
    /// The domain of each column that has one, by index.
    pub domain_oids: BTreeMap<usize, TypeOid>,
    /// The domain of the elements of each array column that has one, by index.
    pub element_domain_oids: BTreeMap<usize, TypeOid>,
    /// The tables and views that it names, once for each use.
    pub relations: Vec<Arc<Relation>>,
    /// Only for a temp view.
    pub bindings: BTreeSet<Binding>,
    /// See [`Resolver::refusal`].
    pub refusal: Option<SqlError>,
    /// It has the whole row of a table with column aliases, whose fields do not follow a change of that table.
    pub has_aliased_whole_row: bool,
}

/// Compiles a default, a constraint, a generated column or a part of an index. The columns of `table`
/// are in scope, and the value is converted to `target` as for an assignment.
pub(crate) fn compile_table_expression(
    source: &str,
    table: Option<&Relation>,
    target: Option<Type>,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    compile_in_scope(source, RoutineScope::SearchPath, table, target, schema)
}

/// Like [`compile_table_expression`], with the routines of `scope`.
pub(crate) fn compile_in_scope(
    source: &str,
    scope: RoutineScope,
    table: Option<&Relation>,
    target: Option<Type>,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    let mut resolver = Resolver::new(schema, Some(Namespace::Main), source.len());
    resolver.routine_scope = scope;
    resolver.is_default = table.is_none();
    resolver.is_table_expression = true;
    if let Some(table) = table {
        resolver.enter_table(table.clone().into())?;
    }
    let expression = resolver.resolve_standalone(&parse_expression(source)?, target)?;
    if expression.has_subquery() {
        let feature = "a subquery in a table's definition";
        return Err(create_unsupported_error(feature, "Use a trigger."));
    }
    Ok(CompiledExpression {
        sql: resolver.generate_sql(|generator| generator.render_expression(&expression))?,
        data_type: expression.data_type,
        volatility: expression.get_volatility(),
        is_constant: expression.as_constant().is_some(),
        literal_types: resolver.literal_types,
        has_local_time_literal: resolver.has_local_time_literal,
    })
}

/// Compiles the query of a view in the database `stored_in`, or with `None` of `CREATE TABLE AS`.
pub(crate) fn compile_stored_query(
    source: &str,
    stored_in: Option<Namespace>,
    schema: Schema<'_>,
) -> Result<CompiledQuery, SqlError> {
    let mut resolver = Resolver::new(schema, stored_in, source.len());
    resolver.bindings = (stored_in == Some(Namespace::Temp)).then(Default::default);
    resolver.foldable_branch_types = stored_in.is_none().then(Default::default);
    let scope = schema.table_query_scope.filter(|_| stored_in.is_none());
    resolver.nested.variables = scope.map(|it| it.variables);
    let query = resolver.resolve_result_query(&*parse_query(source)?)?;
    let mut statement = Statement::Query(query.into());
    resolver.finish_statement(&mut statement)?;
    let Statement::Query(query) = statement else {
        unreachable!("the checks keep the kind of their statement")
    };
    // PostgreSQL takes the type modifiers of a new table from its plan.
    for branch_type in resolver.foldable_branch_types.iter().flatten() {
        if branch_type.get_modifier() >= 0
            && query.list_types().contains(&branch_type.without_modifier())
        {
            let feature = "CREATE TABLE AS with a CASE or coalesce that a constant may decide";
            let hint = format!("Cast its result to {branch_type}, or create the table first.");
            return Err(create_unsupported_error(feature, &hint));
        }
    }
    for (data_type, domain_oid) in query.columns.iter().map(|it| (it.data_type, it.domain_oid)) {
        if stored_in.is_none() && matches!(domain_oid.and_then(split_user_oid), Some((_, true))) {
            let feature = "CREATE TABLE AS with an array of a domain";
            return Err(create_unsupported_error(
                feature,
                "Cast the elements to the base type.",
            ));
        }
        if [Some(data_type), data_type.get_element_type()]
            .iter()
            .any(|it| {
                matches!(
                    it,
                    Some(Type::Registered(_) | Type::Record(RecordType::Anonymous(_)))
                ) && !it.is_some_and(Type::is_storable_registered)
            })
            || data_type.get_element_oid().0 >= FIRST_USER_OID
                && matches!(
                    schema.get_user_type(data_type.get_element_oid())?.body,
                    TypeBody::Row(_)
                )
        {
            let feature = format!("a column of type {data_type}");
            return Err(create_unsupported_error(&feature, "Cast it to text."));
        }
    }
    if resolver.parameter_types.len() > resolver.nested.variable_uses.len() {
        let hint = "Create the table, and then run INSERT ... SELECT.";
        return Err(create_unsupported_error(
            "a parameter in CREATE TABLE AS",
            hint,
        ));
    }
    let sql = resolver.generate_sql(|it| it.render_table_query(&query, Naming::Declared))?;
    if let Some(scope) = scope {
        scope.uses.replace(resolver.nested.variable_uses);
    }
    let list_domains = |of_elements: bool| {
        (query.columns.iter().enumerate())
            .filter_map(|(index, it)| Some((index, split_user_oid(it.domain_oid?)?)))
            .filter(|(_, (_, is_array))| *is_array == of_elements)
            .map(|(index, (domain_oid, _))| (index, domain_oid))
            .collect()
    };
    Ok(CompiledQuery {
        sql,
        columns: (query
            .columns
            .iter()
            .map(|it| (it.get_identifier(), it.data_type)))
        .collect(),
        ascii_columns: (0..query.columns.len())
            .filter(|index| query.columns[*index].has_ascii_collation)
            .collect(),
        domain_oids: list_domains(false),
        element_domain_oids: list_domains(true),
        refusal: resolver.refusal,
        has_aliased_whole_row: resolver.has_aliased_whole_row,
        relations: resolver.read_relations,
        bindings: resolver.bindings.unwrap_or_default().into_inner(),
    })
}

/// Compiles one statement of the body of a trigger on `table`. Also returns whether the value of a literal
/// depends on the clock or on the session's time zone.
pub(crate) fn compile_trigger_statement(
    source: &str,
    table: &Relation,
    stored_in: Namespace,
    scope: &RoutineScope,
    schema: Schema<'_>,
) -> Result<TriggerSql, SqlError> {
    let mut resolver = create_trigger_resolver(source, table, stored_in, scope, schema);
    let statement = resolver.resolve_statement(&parse_data_statement(source)?)?;
    let sql = resolver.generate_sql(|generator| generator.render_statement(&statement))?;
    Ok(TriggerSql::new(sql, &resolver))
}

/// Like [`compile_trigger_statement`], for the `WHEN` clause.
pub(crate) fn compile_trigger_condition(
    source: &str,
    table: &Relation,
    stored_in: Namespace,
    scope: &RoutineScope,
    schema: Schema<'_>,
) -> Result<TriggerSql, SqlError> {
    let mut resolver = create_trigger_resolver(source, table, stored_in, scope, schema);
    let condition = resolver.resolve_standalone(&parse_expression(source)?, Some(Type::Bool))?;
    let sql = resolver.generate_sql(|generator| generator.render_expression(&condition))?;
    Ok(TriggerSql::new(sql, &resolver))
}

/// The condition or the statements of a trigger, in SQLite's dialect.
#[derive(Default)]
pub(crate) struct TriggerSql {
    pub sql: String,
    /// The value of a literal depends on the clock or on the session's time zone.
    pub has_session_literal: bool,
    pub relations: Vec<std::sync::Arc<Relation>>,
}

impl TriggerSql {
    fn new(sql: String, resolver: &Resolver<'_>) -> Self {
        let sources = resolver.sources.iter().filter(|it| !it.is_derived);
        Self {
            sql,
            has_session_literal: resolver.has_local_time_literal,
            relations: sources.map(|it| it.relation.clone()).collect(),
        }
    }
}

fn create_trigger_resolver<'a>(
    source: &str,
    table: &Relation,
    stored_in: Namespace,
    scope: &RoutineScope,
    schema: Schema<'a>,
) -> Resolver<'a> {
    let schema = match stored_in {
        Namespace::Main => schema.without_temp(),
        Namespace::Temp => schema,
    };
    let mut resolver = Resolver::new(schema, Some(stored_in), source.len());
    resolver.routine_scope = scope.clone();
    resolver.enter_trigger(&table.clone().into());
    resolver
}
