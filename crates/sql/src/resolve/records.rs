//! Composite values: whole rows, `ROW(...)`, named composite types and the results of functions with several columns.

use sqlparser::ast::{AccessExpr, Expr, Ident, Spanned};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{CastContext, Routine, find_cast};
use tenure_sql_core::codec::{FieldNames, format_header};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::{RecordType, Type, UserType};
use tenure_sql_core::value::Value;

use super::coercion::{choose_default_type, list_types};
use super::names::fold_path;
use super::scope::Output;
use super::select::split_outputs;
use super::{NODE_WORK, Resolver, Result, fail, refuse};
use crate::parse::{ALL_FIELDS_MARKER, strip_parentheses};
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind, SourceId};

/// Below SQLite's limit on the arguments of a call.
pub(crate) const MAX_FIELD_COUNT: usize = 120;
/// The operands are a condition and the value that the record has if that holds.
const OPTIONAL_RECORD: &[&str] = &["(CASE WHEN ", " THEN ", " END)"];

impl Resolver<'_> {
    pub(super) fn register_record_type(&mut self, columns: Vec<Column>) -> Result<Type> {
        check_field_count(columns.len())?;
        self.charge_work(NODE_WORK * columns.len())?;
        self.record_types.push(columns);
        Ok(Type::Record(RecordType::Anonymous(
            self.record_types.len() as u32
        )))
    }

    /// Returns the fields of `record_type`. It has none if only its values know them.
    pub(super) fn list_record_columns(&mut self, record_type: RecordType) -> Result<Vec<Column>> {
        let columns = match record_type {
            RecordType::Anonymous(0) => Vec::new(),
            RecordType::Anonymous(number) => self.record_types[number as usize - 1].clone(),
            RecordType::Named(type_oid) => {
                let user_type = self.schema.get_user_type(type_oid)?;
                user_type
                    .get_fields()
                    .iter()
                    .map(|it| Column {
                        domain_oid: it.domain_oid,
                        ignores_case: it.ignores_case,
                        ..Column::new(&it.name, it.data_type)
                    })
                    .collect()
            }
        };
        self.charge_work(NODE_WORK * columns.len())?;
        Ok(columns)
    }

    pub(super) fn create_record(
        &mut self,
        columns: Vec<Column>,
        fields: Vec<Expression>,
    ) -> Result<Expression> {
        let names = FieldNames::Listed(columns.iter().map(|column| &*column.name).collect());
        let record = build_record(names, fields, Type::RECORD);
        Ok(Expression {
            data_type: self.register_record_type(columns)?,
            ..record
        })
    }

    /// A literal or parameter among `fields` gets its type if the record is cast to a named type.
    pub(super) fn create_anonymous_record(
        &mut self,
        fields: Vec<Expression>,
    ) -> Result<Expression> {
        let create_column = |(field, number): (&Expression, _)| Column {
            domain_oid: field.domain_oid,
            ..Column::new(format!("f{number}"), choose_default_type(field.data_type))
        };
        let data_type =
            self.register_record_type(fields.iter().zip(1..).map(create_column).collect())?;
        Ok(build_record(FieldNames::Numbered, fields, data_type))
    }

    /// Casts each field of the row constructor `record`.
    pub(super) fn cast_constructor(
        &mut self,
        record: Expression,
        target: &UserType,
        context: CastContext,
    ) -> Result<Expression> {
        if record.operands.len() != target.get_fields().len() + 1 {
            return fail(
                SqlState::CANNOT_COERCE,
                format!("cannot cast type record to {}", target.get_type()),
            );
        }
        let pairs = record.operands.into_iter().skip(1).zip(target.get_fields());
        let fields = pairs.map(|(value, field)| {
            self.descend(|resolver| resolver.cast_expression(value, field.data_type, context))
        });
        let fields: Vec<_> = fields.collect::<Result<_>>()?;
        let needs_check = (fields.iter().zip(target.get_fields())).any(|(value, field)| {
            field.domain_oid.is_some() && field.domain_oid != value.domain_oid
        });
        let record = create_named_record(target, fields)?;
        // The general cast checks the domains of the fields.
        match find_cast(Type::RECORD, target.get_type(), context).filter(|_| needs_check) {
            Some(cast) => self.create_call(cast, vec![record]),
            None => Ok(record),
        }
    }

    /// Resolves a table's name, or `name.*`, as one value.
    pub(super) fn resolve_whole_row(&mut self, qualifier: &[Identifier]) -> Result<Expression> {
        if let Some((slot, datum, _)) = self.find_row_variable(qualifier) {
            return self.read_variable(slot, datum, None);
        }
        let source = self.resolve_qualifier(qualifier)?;
        if self.scalar_sources.contains(&source) {
            return Ok(self.create_reference(source, 0));
        }
        let (columns, fields) = split_outputs(
            match self.has_unread_star && self.sources[source].is_derived {
                true => {
                    self.log_positional_read();
                    self.expand_star(qualifier)?
                }
                false => self.run_without_log(|it| {
                    it.run_without_bindings(|it| it.expand_star(qualifier))
                })?,
            },
        );
        let record = self.create_whole_row(source, columns, fields)?;
        let (relation, name) = (
            &self.sources[source].relation,
            self.sources[source].qualifier.as_deref(),
        );
        if !self.sources[source].is_nullable
            || self.sources[source].level == 0 && matches!(name, Some("new" | "old"))
        {
            return Ok(record);
        }
        // The row is NULL where an outer join has found none.
        let index = relation
            .columns
            .iter()
            .position(|column| column.is_not_null);
        let Some(key) = index
            .map(|it| self.create_reference(source, it))
            .or_else(|| self.create_rowid_reference(source))
        else {
            return refuse(
                "the whole row of an outer join's subquery without a NOT NULL column",
                "Select its table's key too.",
            );
        };
        let (data_type, is_found) = (
            record.data_type,
            Expression::from_syntax(&["(", " IS NOT NULL)"], [key], Type::Bool),
        );
        Ok(Expression::from_syntax(
            OPTIONAL_RECORD,
            [is_found, record],
            data_type,
        ))
    }

    fn create_whole_row(
        &mut self,
        source: SourceId,
        columns: Vec<Column>,
        mut fields: Vec<Expression>,
    ) -> Result<Expression> {
        let relation = self.sources[source].relation.clone();
        if let Some((_, type_oid)) = self.record_sources.iter().find(|it| it.0 == source) {
            return create_named_record(&*self.schema.get_user_type(*type_oid)?, fields);
        } else if let Some((_, relation, columns)) =
            self.renamed_sources.iter().find(|it| it.0 == source)
        {
            self.has_aliased_whole_row |= relation.is_some() && self.stored_in.is_some();
            let relation = relation.as_ref().filter(|_| self.stored_in.is_none());
            let row_type = relation.map(|it| self.schema.find_row_type(it));
            return match row_type.transpose()?.flatten() {
                Some(row_type) => create_named_record(&row_type, fields),
                None => self.create_record(columns.clone(), fields),
            };
        } else if self.sources[source].is_derived {
            return self.create_record(columns, fields);
        } else if self.stored_in.is_none() {
            return match self.schema.find_row_type(&relation)? {
                Some(row_type) => create_named_record(&row_type, fields),
                None => self.create_record(columns, fields),
            };
        } else if self.sources[source].qualifier.is_none() {
            return refuse("a whole row in a table's definition", "List the columns.");
        }
        // `ALTER TABLE` edits this call, so nothing else in the stored text may list the columns.
        fields.insert(0, Expression::from_text(relation.format_row_header()));
        let data_type = self.register_record_type(columns)?;
        Ok(create_native_call(WHOLE_ROW_FUNCTION, fields, data_type))
    }

    /// Returns the index and the definition of the field `name` of a value of `data_type`.
    pub(super) fn find_field(
        &mut self,
        data_type: Type,
        name: &Identifier,
    ) -> Result<(usize, Column)> {
        let Type::Record(record_type) = data_type else {
            let message = format!(
                "column notation .{name} applied to type {data_type}, which is not a composite type"
            );
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        };
        let columns = self.list_record_columns(record_type)?;
        match columns.iter().position(|column| column.matches_name(name)) {
            Some(index) => Ok((index, columns[index].clone())),
            None if data_type == Type::RECORD => refuse(
                "a field of a record whose fields vary",
                "Cast the record to a named type.",
            ),
            None => fail(
                SqlState::UNDEFINED_COLUMN,
                format!(
                    "column \"{}\" not found in data type {data_type}",
                    abbreviate_text(name)
                ),
            ),
        }
    }

    pub(super) fn select_field(
        &mut self,
        record: &Expression,
        name: &Identifier,
    ) -> Result<Expression> {
        let (index, column) = self.find_field(record.data_type, name)?;
        let value = self.read_field(record, index, column.data_type)?;
        Ok(value.with_domain(column.domain_oid))
    }

    fn read_field(
        &mut self,
        record: &Expression,
        index: usize,
        data_type: Type,
    ) -> Result<Expression> {
        if let Some(fields) = find_constructor_fields(record) {
            let field = self.copy_expression(&fields[index])?;
            return self.apply_default_type(field);
        }
        // The header precedes the fields.
        let [index, code] = [index as i64 + 1, data_type.get_code()]
            .map(|it| Expression::from_constant(Value::Integer(it), Type::Int8));
        let syntax = &["pg_array_element(", ", ", ", ", ")"];
        Ok(Expression::from_syntax(
            syntax,
            [self.copy_expression(record)?, index, code],
            data_type,
        ))
    }

    /// Resolves `(record).*`.
    pub(super) fn expand_record(&mut self, record: &Expression) -> Result<Vec<Output>> {
        let columns = match record.data_type {
            Type::RECORD => {
                return refuse(
                    "the fields of a record whose fields vary",
                    "Cast the record to a named type.",
                );
            }
            Type::Record(record_type) => self.list_record_columns(record_type)?,
            other => {
                return fail(
                    SqlState::WRONG_OBJECT_TYPE,
                    format!("type {other} is not composite"),
                );
            }
        };
        let read_output = |(index, column): (usize, &Column)| {
            let value = self.read_field(record, index, column.data_type)?;
            Ok(self.create_output(&column.name, value.with_domain(column.domain_oid)))
        };
        columns.iter().enumerate().map(read_output).collect()
    }

    /// Returns the columns for which `source` stands, if it is `table.*` or `(record).*`.
    pub(super) fn expand_wildcard(&mut self, source: &Expr) -> Result<Option<Vec<Output>>> {
        let source = strip_parentheses(source);
        match source {
            Expr::QualifiedWildcard(name, star) => {
                let span = name.span().union(&star.0.span);
                self.expand_logged_star(&fold_path(name), span).map(Some)
            }
            Expr::CompoundFieldAccess { root, access_chain }
                if let [accesses @ .., AccessExpr::Dot(Expr::Identifier(name))] =
                    &access_chain[..]
                    && name.value == ALL_FIELDS_MARKER =>
            {
                let record = self.descend(|it| it.resolve_subscripts(source, root, accesses))?;
                let outputs = self.expand_record(&record)?;
                if let (Expr::Identifier(table), []) = (strip_parentheses(root), accesses) {
                    self.log_all_fields(table, name.span, &outputs);
                }
                Ok(Some(outputs))
            }
            _ => Ok(None),
        }
    }

    /// Like [`Self::expand_wildcard`], but returns the syntax of each column.
    pub(super) fn expand_wildcard_syntax(&mut self, source: &Expr) -> Result<Option<Vec<Expr>>> {
        let source = strip_parentheses(source);
        let Some(outputs) = self.expand_wildcard(source)? else {
            return Ok(None);
        };
        self.charge_work(NODE_WORK * outputs.len() * source.to_string().len())?;
        let quote = |name: String| Ident::with_quote('"', name);
        let select_column = |output: Output| {
            let (mut field, name) = (source.clone(), quote(output.column.name));
            match &mut field {
                Expr::CompoundFieldAccess { access_chain, .. } => {
                    access_chain.pop();
                    access_chain.push(AccessExpr::Dot(Expr::Identifier(name)));
                }
                Expr::QualifiedWildcard(table, _) => {
                    let path = fold_path(table).into_iter().map(|it| quote(it.text));
                    field = Expr::CompoundIdentifier(path.chain([name]).collect());
                }
                _ => {}
            }
            field
        };
        Ok(Some(outputs.into_iter().map(select_column).collect()))
    }

    /// Resolves the fields of a row constructor.
    pub(super) fn resolve_fields<'e>(
        &mut self,
        sources: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expression>> {
        let mut fields = Vec::new();
        for source in sources {
            match self.expand_wildcard(source)? {
                Some(outputs) => fields.append(&mut split_outputs(outputs).1),
                None => fields.push(self.resolve_expression(source)?),
            }
        }
        Ok(fields)
    }

    /// Replaces a row constructor by its JSON object, which is faster than building the record first.
    pub(super) fn convert_record_to_json(&mut self, value: Expression) -> Result<Expression> {
        if find_constructor_fields(&value).is_none() || value.data_type == Type::RECORD {
            return Ok(value);
        }
        let (columns, fields) = split_outputs(self.expand_record(&value)?);
        let names = Vec::from_iter(columns.iter().map(|column| &column.name));
        let mut arguments = vec![Expression::from_text(serde_json::json!(names).to_string())];
        for field in fields {
            arguments.push(self.descend(|resolver| resolver.convert_record_to_json(field))?);
        }
        let object = self.call_function("tenure_record_to_json", arguments)?;
        Ok(match value.kind {
            ExpressionKind::Record => object,
            _ => Expression::from_syntax(
                OPTIONAL_RECORD,
                [value.operands[0].clone(), object],
                Type::Json,
            ),
        })
    }
}

/// Returns the expressions of the fields of `record`, if it is built from them. Each is NULL if the record is.
pub(super) fn find_constructor_fields(record: &Expression) -> Option<&[Expression]> {
    match record.kind {
        ExpressionKind::Record => Some(&record.operands[1..]),
        ExpressionKind::Syntax(OPTIONAL_RECORD) => find_constructor_fields(&record.operands[1]),
        _ => None,
    }
}

/// `fields` have the types of the fields of `user_type`.
pub(super) fn create_named_record(
    user_type: &UserType,
    fields: Vec<Expression>,
) -> Result<Expression> {
    check_field_count(fields.len())?;
    Ok(build_record(
        FieldNames::Type(user_type.oid),
        fields,
        user_type.get_type(),
    ))
}

fn build_record(names: FieldNames<'_>, mut fields: Vec<Expression>, data_type: Type) -> Expression {
    let header = format_header(fields.iter().map(|field| field.data_type), names);
    fields.insert(0, Expression::from_text(header));
    Expression::new(ExpressionKind::Record, fields, data_type)
}

/// Returns a call of the SQLite function `name`.
pub(crate) fn create_native_call(
    name: &str,
    arguments: Vec<Expression>,
    result_type: Type,
) -> Expression {
    let placeholders = Vec::from_iter((0..arguments.len()).map(|index| format!("{{{index}}}")));
    let routine = Routine::new(
        list_types(&arguments),
        result_type,
        format!("{name}({})", placeholders.join(", ")),
    );
    Expression::new(ExpressionKind::Call(routine.into()), arguments, result_type)
}

fn check_field_count(count: usize) -> Result<()> {
    match count > MAX_FIELD_COUNT {
        true => refuse(
            &format!("a row value with more than {MAX_FIELD_COUNT} fields"),
            "List the columns.",
        ),
        false => Ok(()),
    }
}
