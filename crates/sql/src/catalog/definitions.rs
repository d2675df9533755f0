//! The text that `pg_get_indexdef`, `pg_get_constraintdef` and `pg_get_expr` return.

use tenure_protocol::SqlError;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, quote_name};
use tenure_sql_core::types::{DOMAIN_VALUE_NAME, Type};
use tenure_sql_core::value::Value;

use super::bound_text::ExpressionScope;
use super::builtins::find_operator_class;
use super::deparse::{deparse_expression, describe_index_column};
use super::names::Names;
use super::objects::{
    ColumnEntry, ConstraintBody, ConstraintEntry, FIRST_TYPE_MEMBER_OID, IndexEntry, RelationEntry,
    StatisticsEntry,
};
use crate::schema::definition::{
    Expression, IndexDefinition, KeyOperand, TableDefinition, join_items,
};
use crate::schema::format_stored_name;

const EQUAL_NULLS_CLAUSE: &str = " NULLS NOT DISTINCT";

/// A `pg_node_tree` is the JSON of this: each expression's generated text and source, the type that they are assigned
/// to, and whether they can read columns.
type NodeTree = (Vec<(String, Option<String>)>, Option<Type>, bool);

/// Returns NULL if there are no `expressions`.
pub(super) fn encode_node_tree<'e>(
    expressions: impl IntoIterator<Item = &'e Expression>,
    target: Option<Type>,
    reads_columns: bool,
) -> Value<'static> {
    let texts = (expressions.into_iter()).map(|it| (it.sql.clone(), it.source.clone()));
    let tree: NodeTree = (
        texts.collect(),
        target.map(Type::without_modifier),
        reads_columns,
    );
    serde_json::to_string(&tree)
        .ok()
        .filter(|_| !tree.0.is_empty())
        .into()
}

impl Names<'_> {
    pub fn format_node_tree(
        &self,
        text: &str,
        relation_oid: u32,
        is_pretty: bool,
    ) -> Result<Option<String>, SqlError> {
        let relation = self.catalog.relations.find(relation_oid);
        let tree = serde_json::from_str::<NodeTree>(text).ok();
        let Some((texts, target, reads_columns)) =
            tree.filter(|_| relation.is_some() || relation_oid == 0)
        else {
            return Ok(None);
        };
        let scope = relation
            .filter(|_| reads_columns)
            .map_or(ExpressionScope::Empty, ExpressionScope::Table);
        // A legacy or dynamic type is shown as the one that clients see.
        let target = target.map(|it| Type::from_oid(it.get_oid()).unwrap_or(it));
        let texts = (texts.into_iter()).map(|(sql, source)| {
            self.format_expression(&Expression { sql, source }, scope, target, is_pretty)
        });
        Ok(Some(join_items(texts.collect::<Result<Vec<_>, _>>()?)))
    }

    pub fn format_domain_check(
        &self,
        oid: u32,
        is_pretty: bool,
    ) -> Result<Option<String>, SqlError> {
        let member = (oid.checked_sub(FIRST_TYPE_MEMBER_OID))
            .and_then(|it| self.catalog.type_members.get(it as usize));
        let Some((domain, index)) =
            member.and_then(|it| Some((self.catalog.declared_types[it.0].as_domain()?, it.1)))
        else {
            return Ok(None);
        };
        let condition = Expression {
            sql: domain.checks[index].sql.clone(),
            source: Some(domain.checks[index].source.clone()),
        };
        let scope = ExpressionScope::Domain(domain.base_type);
        let mut text = self.format_expression(&condition, scope, Some(Type::Bool), is_pretty)?;
        for token in Lexer::new(&text.clone()).filter(|token| token.text == DOMAIN_VALUE_NAME) {
            text[token.start..token.get_end_offset()].make_ascii_uppercase();
        }
        Ok(Some(format!("CHECK ({text})")))
    }

    fn format_expression(
        &self,
        expression: &Expression,
        scope: ExpressionScope<'_>,
        target: Option<Type>,
        is_pretty: bool,
    ) -> Result<String, SqlError> {
        let columns = match scope {
            ExpressionScope::Empty => &[][..],
            ExpressionScope::Table(table) => &table.columns,
            ExpressionScope::Domain(base_type) => &[ColumnEntry::new(DOMAIN_VALUE_NAME, base_type)],
        };
        let expression = self.bind_expression(expression, scope, target)?;
        Ok(deparse_expression(&expression, columns, target, is_pretty, self.environment).text)
    }

    fn format_condition(
        &self,
        condition: &Expression,
        table: &RelationEntry,
        is_pretty: bool,
    ) -> Result<String, SqlError> {
        self.format_expression(
            condition,
            ExpressionScope::Table(table),
            Some(Type::Bool),
            is_pretty,
        )
    }

    /// Returns a key or an included column of `index`, without its options.
    pub fn format_index_column(
        &self,
        index: &IndexEntry,
        position: usize,
        is_pretty: bool,
    ) -> Result<Option<String>, SqlError> {
        let Some(KeyOperand::Expression(expression)) =
            index.definition.keys.get(position).map(|key| &key.operand)
        else {
            let column = match index.column_numbers.get(position) {
                Some(number @ 1..) => self.catalog.relations[index.table_index]
                    .columns
                    .get(number - 1),
                _ => self.catalog.relations[index.relation_index]
                    .columns
                    .get(position),
            };
            return Ok(column.map(|it| format_name(&it.name)));
        };
        let table = &self.catalog.relations[index.table_index];
        let expression = self.bind_expression(expression, ExpressionScope::Table(table), None)?;
        Ok(Some(format_key_expression(
            &expression,
            &table.columns,
            is_pretty,
            self.environment,
        )))
    }

    fn format_index_key(
        &self,
        index: &IndexEntry,
        position: usize,
        is_pretty: bool,
    ) -> Result<String, SqlError> {
        let (key, options) = (
            &index.definition.keys[position],
            index.definition.options.get_key(position),
        );
        let mut text = self
            .format_index_column(index, position, is_pretty)?
            .unwrap_or_default();
        let collation = key
            .collation
            .as_deref()
            .or(options.has_ascii_collation.then_some("C"));
        text.extend(collation.map(|name| format!(" COLLATE {}", format_name(name))));
        let data_type = self.catalog.relations[index.relation_index].columns[position].data_type;
        let default_class =
            find_operator_class(index.definition.options.get_method(), None, data_type)
                .map(|it| it.name);
        text.extend(
            options
                .operator_class
                .as_deref()
                .filter(|name| Some(*name) != default_class)
                .map(|name| format!(" {}", self.format_operator_class(name))),
        );
        Ok(text
            + match (key.is_descending, options.has_reversed_nulls) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, false) => " DESC",
                (true, true) => " DESC NULLS LAST",
            })
    }

    pub fn format_index(&self, index: &IndexEntry, is_pretty: bool) -> Result<String, SqlError> {
        let (definition, table) = (
            &index.definition,
            &self.catalog.relations[index.table_index],
        );
        let keys = (0..definition.keys.len())
            .map(|position| self.format_index_key(index, position, is_pretty));
        let mut text = format!(
            "CREATE {}INDEX {} ON {} USING {} ({}){}",
            if definition.is_unique { "UNIQUE " } else { "" },
            format_name(&definition.name),
            if is_pretty {
                self.format_relation(table)
            } else {
                self.qualify_relation(table)
            },
            definition.options.get_method(),
            join_items(keys.collect::<Result<Vec<_>, _>>()?),
            format_included_columns(index, table),
        );
        text.extend(
            definition
                .options
                .has_equal_nulls()
                .then_some(EQUAL_NULLS_CLAUSE),
        );
        if let Some(predicate) = &definition.predicate {
            text += &format!(
                " WHERE {}",
                self.format_condition(predicate, table, is_pretty)?
            );
        }
        Ok(text)
    }

    /// Returns the keys of a statistics object: its columns in their order, and then its expressions.
    pub fn format_statistics_keys(&self, object: &StatisticsEntry) -> Result<String, SqlError> {
        let table = &self.catalog.relations[object.table_index];
        let numbers = object.list_column_numbers(self.catalog);
        let mut keys = Vec::from_iter(
            numbers
                .iter()
                .map(|it| format_name(&table.columns[it - 1].name)),
        );
        for expression in object.iter_expressions() {
            let expression =
                self.bind_expression(expression, ExpressionScope::Table(table), None)?;
            keys.push(format_key_expression(
                &expression,
                &table.columns,
                true,
                self.environment,
            ));
        }
        Ok(join_items(keys))
    }

    pub fn format_statistics_object(&self, object: &StatisticsEntry) -> Result<String, SqlError> {
        let (table, definition) = (
            &self.catalog.relations[object.table_index],
            &object.definition,
        );
        let kinds = &definition.options.statistics_kinds;
        Ok(format!(
            "CREATE STATISTICS {}.{}{} ON {} FROM {}",
            format_name(
                self.catalog
                    .find_schema_name(table.schema_oid)
                    .unwrap_or_default()
            ),
            format_name(&definition.name),
            if kinds.is_empty() {
                String::new()
            } else {
                format!(" ({})", join_items(kinds))
            },
            self.format_statistics_keys(object)?,
            self.format_relation(table),
        ))
    }

    pub fn format_constraint(
        &self,
        constraint: &ConstraintEntry,
        is_pretty: bool,
    ) -> Result<String, SqlError> {
        let table = &self.catalog.relations[constraint.table_index];
        let columns = format_columns(table, &constraint.column_numbers);
        let format_included = || {
            String::from_iter(
                self.catalog
                    .indexes
                    .find(constraint.index_oid)
                    .map(|it| format_included_columns(it, table)),
            )
        };
        let text = match &constraint.body {
            ConstraintBody::PrimaryKey => format!("PRIMARY KEY ({columns}){}", format_included()),
            ConstraintBody::Unique => {
                let index = self.catalog.indexes.find(constraint.index_oid);
                let has_equal_nulls =
                    index.is_some_and(|it| it.definition.options.has_equal_nulls());
                let clause = if has_equal_nulls {
                    EQUAL_NULLS_CLAUSE
                } else {
                    ""
                };
                format!("UNIQUE{clause} ({columns}){}", format_included())
            }
            ConstraintBody::Check(condition) => format!(
                "CHECK ({}){}",
                self.format_condition(condition, table, is_pretty)?,
                if constraint.is_no_inherit {
                    " NO INHERIT"
                } else {
                    ""
                }
            ),
            ConstraintBody::Foreign {
                key,
                parent_oid,
                parent_numbers,
            } => {
                let (parent, parent_columns) = match self.catalog.relations.find(*parent_oid) {
                    Some(parent) => (
                        self.format_relation(parent),
                        format_columns(parent, parent_numbers),
                    ),
                    None => (
                        format_stored_name(&key.parent),
                        join_items(key.parent_columns.iter().map(|it| format_name(it))),
                    ),
                };
                format!(
                    "FOREIGN KEY ({columns}) REFERENCES {parent}({parent_columns}){}",
                    key.render_clauses()
                )
            }
        };
        Ok(text
            + if constraint.is_validated {
                ""
            } else {
                " NOT VALID"
            })
    }
}

fn format_columns(table: &RelationEntry, numbers: &[usize]) -> String {
    join_items(
        numbers
            .iter()
            .filter_map(|number| Some(format_name(&table.columns[number.checked_sub(1)?].name))),
    )
}

fn format_included_columns(index: &IndexEntry, table: &RelationEntry) -> String {
    match &index.column_numbers[index.definition.keys.len()..] {
        [] => String::new(),
        numbers => format!(" INCLUDE ({})", format_columns(table, numbers)),
    }
}

fn format_key_expression(
    expression: &Expression,
    columns: &[ColumnEntry],
    is_pretty: bool,
    environment: &dyn Environment,
) -> String {
    let key = deparse_expression(expression, columns, None, is_pretty, environment);
    if key.is_call {
        key.text
    } else {
        format!("({})", key.text)
    }
}

/// Returns the text and the type of each key, without loading the catalog.
pub(crate) fn format_index_keys(
    index: &IndexDefinition,
    table: &TableDefinition,
    environment: &dyn Environment,
) -> Vec<(String, Type)> {
    let columns = Vec::from_iter(
        table
            .columns
            .iter()
            .map(|it| ColumnEntry::new(&it.name, it.data_type)),
    );
    let keys = index.keys.iter().map(|key| {
        let (_, column) = describe_index_column(&key.operand, &columns);
        let text = match &key.operand {
            KeyOperand::Column(_) => format_name(&column.name),
            KeyOperand::Expression(expression) => {
                format_key_expression(expression, &columns, true, environment)
            }
        };
        (text, column.data_type)
    });
    keys.collect()
}

/// Returns an `aclitem` that `owner` has granted to itself, or else to everyone.
pub(super) fn format_privileges(owner: &str, is_for_owner: bool, privileges: &str) -> String {
    let is_plain = owner
        .chars()
        .all(|it| it.is_ascii_alphanumeric() || it == '_');
    let owner = if is_plain {
        owner.to_owned()
    } else {
        quote_name(owner)
    };
    format!(
        "{}={privileges}/{owner}",
        if is_for_owner { &owner } else { "" }
    )
}
