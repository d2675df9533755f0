//! Translates a statement of a routine, in which variables become parameters, and the statements that run a routine.

use std::cell::RefCell;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::classify::{CommandTag, Statement, classify_statement};
use tenure_sql_core::directives::check_grammar;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Token;
use tenure_sql_core::quoting::decode_string;
use tenure_sql_core::routines::calls::BLOCK_FUNCTION;
use tenure_sql_core::search_path::SearchPath;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::definition::create_time_literal_error;
use super::{Datum, NestedUse, RowShape};
use crate::resolve::Resolver;
use crate::schema::Schema;
use crate::translate::{
    DATA_COMMANDS, ResultShape, Translation, translate, translate_with_resolver,
};

/// A body and its statements are parsed and translated without a pause.
const MAX_TEXT_SIZE: usize = 256 << 10;

/// What a name means that is both a column's and a variable's.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ConflictPolicy {
    #[default]
    Error,
    UseVariable,
    UseColumn,
}

/// The variables that are in scope for a statement.
pub trait Variables {
    /// Returns the slot and the current value of `label.name` or `name`. A parameter is also called `$n`.
    fn find_variable(&self, label: Option<&str>, name: &str) -> Option<(usize, &Datum)>;

    fn get_conflict_policy(&self) -> ConflictPolicy;

    /// Returns the domain with which the variable in `_slot` is declared.
    fn find_domain_oid(&self, _slot: usize) -> Option<TypeOid> {
        None
    }

    /// Returns whether each variable has the `"C"` collation, which it takes from the arguments of the call.
    fn has_ascii_collation(&self) -> bool {
        false
    }

    /// Returns the path that replaces the session's, if the statement belongs to a body without quotes.
    fn find_creation_path(&self) -> Option<&SearchPath> {
        None
    }
}

/// Gives the query of `CREATE TABLE AS` the variables of a routine, and collects those that it reads.
pub(crate) struct TableQueryScope<'a> {
    pub variables: &'a dyn Variables,
    pub uses: RefCell<Vec<VariableUse>>,
}

/// The variable, or the field of one, that gives a parameter its value.
pub struct VariableUse {
    pub slot: usize,
    pub(crate) field_index: Option<usize>,
    /// A NULL of the type that the variable had in the translation.
    pub(crate) prototype: Datum,
}

impl VariableUse {
    /// Returns whether it is a field of a row without a named type, whose value need not tell the field's domain.
    pub(crate) fn is_field_of_record(&self) -> bool {
        self.field_index.is_some() && self.prototype.get_type() == Type::RECORD
    }

    /// Returns whether the translation is valid while the variable has `datum`.
    #[inline]
    pub fn accepts_datum(&self, datum: &Datum) -> bool {
        match (&self.prototype, datum) {
            (Datum::Value(expected, _), Datum::Value(actual, _)) => expected == actual,
            (Datum::Row(expected, _), Datum::Row(actual, _)) => expected == actual,
            _ => false,
        }
    }

    #[inline]
    pub fn read_value<'a>(
        &self,
        datum: &'a Datum,
        environment: &dyn Environment,
    ) -> Result<Value<'a>, SqlError> {
        match (datum, self.field_index) {
            (Datum::Row(_, Some(row)), Some(index)) => Ok(row[index].as_borrowed()),
            _ => datum.to_value(environment),
        }
    }
}

pub struct NestedStatement {
    pub tag: CommandTag,
    pub can_write: bool,
    pub parameters: Vec<VariableUse>,
    pub result: Arc<RowShape>,
    /// For `CALL`, the variable that is the argument of each output parameter.
    pub output_slots: Vec<Option<usize>>,
}

impl NestedStatement {
    pub fn is_data_statement(&self) -> bool {
        match self.tag {
            // `CREATE TABLE AS` has this tag too.
            CommandTag::SELECT => !self.result.fields.is_empty(),
            tag => [
                CommandTag::INSERT,
                CommandTag::UPDATE,
                CommandTag::DELETE,
                CommandTag::CALL,
            ]
            .contains(&tag),
        }
    }
}

pub(crate) fn check_text_size(text: &str) -> Result<(), SqlError> {
    if text.len() <= MAX_TEXT_SIZE {
        return Ok(());
    }
    let message = format!(
        "a routine's body or statement has {} bytes, and the limit is {MAX_TEXT_SIZE}",
        text.len()
    );
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// Fails for a syntax error in a query, `INSERT`, `UPDATE` or `DELETE`, and for an unknown command.
pub fn check_nested_syntax(sql: &str) -> Result<(), SqlError> {
    match TokenCursor::new(sql).accept_any(DATA_COMMANDS) {
        true => super::steps::check_data_syntax(sql),
        false => check_grammar(classify_statement(sql)),
    }
}

/// The translation is `None` if the statement has no effect.
pub fn translate_nested(
    sql: &str,
    variables: &dyn Variables,
    opens_cursor: bool,
    schema: Schema<'_>,
) -> Result<(Option<Translation>, NestedStatement), SqlError> {
    check_text_size(sql)?;
    if let Some(offset) = sql.find('\0') {
        let message = format!("the statement has a zero byte at offset {offset}");
        return Err(SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            message,
        ));
    }
    let command = match classify_statement(sql)? {
        Statement::Engine(command)
            if ![
                CommandTag::PRAGMA,
                CommandTag::VACUUM,
                CommandTag("EXPLAIN"),
            ]
            .contains(&command.tag) =>
        {
            Some(command)
        }
        Statement::Privilege(command) => Some(command),
        Statement::Empty | Statement::NoOp(_) => None,
        _ => {
            let keyword = TokenCursor::new(sql)
                .advance()
                .map_or("", |token| token.text)
                .to_ascii_uppercase();
            let keyword = keyword.replace("SELECT", "set_config");
            let hint = "Send it from the client. For a parameter, give the function a SET clause.";
            return Err(create_unsupported_error(
                &format!("{keyword} in a routine"),
                hint,
            ));
        }
    };
    let creation_path = variables.find_creation_path();
    let schema = creation_path.map_or(schema, |it| schema.without_temp().with_search_path(it));
    let mut resolver = Resolver::new(schema, None, sql.len());
    resolver.binds_object_names = creation_path.is_some();
    resolver.nested.variables = Some(variables);
    resolver.nested.opens_cursor = opens_cursor;
    let (translation, columns) = match command {
        None => (None, Vec::new()),
        Some(command)
            if command.tag == CommandTag::CALL
                || TokenCursor::new(sql).accept_any(DATA_COMMANDS) =>
        {
            let (translation, columns) = translate_with_resolver(sql, &mut resolver)
                .map_err(|error| schema.insert_type_names(error))?;
            (Some(translation), columns)
        }
        Some(_) => {
            let uses = RefCell::default();
            let scope = TableQueryScope { variables, uses };
            let mut schema = schema;
            schema.table_query_scope = Some(&scope);
            let translation = translate(sql, &[], schema)?;
            resolver.nested.variable_uses = scope.uses.take();
            (Some(translation), Vec::new())
        }
    };
    if creation_path.is_some() && resolver.has_local_time_literal {
        return Err(create_time_literal_error());
    }
    let statement = NestedStatement {
        tag: command.map_or(CommandTag(""), |it| it.tag),
        can_write: translation.as_ref().is_some_and(|it| {
            it.is_definition
                || it.written_table.is_some()
                || !it.get_steps().is_empty()
                || !it.locks.clauses.is_empty()
        }),
        parameters: resolver.nested.variable_uses,
        result: RowShape::from_columns(&columns).into(),
        output_slots: resolver.nested.output_slots,
    };
    Ok((translation, statement))
}

/// The text around a call that makes it a false condition. SQLite still has to evaluate it.
pub(crate) const DISCARDED_CALL: [&str; 2] = ["(typeof(", ") = '')"];

/// `cursor` is after the keyword `DO`.
pub(crate) fn translate_block(cursor: &mut TokenCursor<'_>) -> Result<Translation, SqlError> {
    let take_language = |cursor: &mut TokenCursor<'_>| {
        cursor
            .accept("LANGUAGE")
            .then(|| cursor.take_name())
            .transpose()
    };
    let language = take_language(cursor)?;
    let body = decode_string(&cursor.take_if(Token::is_string)?)?;
    let language = language.or(take_language(cursor)?);
    cursor.expect_end()?;
    if let Some(language) = language.filter(|it| it != "plpgsql") {
        return Err(create_unsupported_error(
            &format!("DO in the language \"{language:.63}\""),
            "Use PL/pgSQL.",
        ));
    }
    check_text_size(&body)?;
    let call = format!("{BLOCK_FUNCTION}({})", Value::Text(body).to_sql_literal());
    Ok(Translation {
        statements: vec![format!("SELECT NULL WHERE {}", DISCARDED_CALL.join(&call))],
        nested_use: Some(Box::new(NestedUse {
            has_volatile_call: true,
            ..NestedUse::default()
        })),
        result_shape: ResultShape::Resolved(Vec::new()),
        ..Translation::default()
    })
}
