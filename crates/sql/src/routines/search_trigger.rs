//! The trigger functions `tsvector_update_trigger` and `tsvector_update_trigger_column`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::create_argument_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::text_search::{Configuration, build_vector};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::{Row, Value, get_text};

use super::{LoadedTrigger, TriggerTiming};

/// PostgreSQL's OID and the name of each. The second argument of the first is a configuration, and that of the second
/// a column with one.
pub(crate) const SEARCH_TRIGGER_FUNCTIONS: [(u32, &str); 2] = [
    (3752, "tsvector_update_trigger"),
    (3753, "tsvector_update_trigger_column"),
];

pub(crate) fn find_search_trigger_name(function_oid: u32) -> Option<&'static str> {
    let mut functions = SEARCH_TRIGGER_FUNCTIONS.into_iter();
    functions.find(|it| it.0 == function_oid).map(|it| it.1)
}

/// Returns whether `sql`, the translation of an `UPDATE` or an upsert, assigns the column `name`. Every other use of a
/// column has a qualifier.
fn assigns_column(sql: &str, name: &str) -> bool {
    let tokens = Vec::from_iter(Lexer::for_stored(sql).skip_while(|it| it.text != "SET"));
    (tokens.array_windows()).any(|[previous, token]| {
        previous.is_any(&["SET", ",", "("]) && token.text == quote_name(name)
    })
}

impl LoadedTrigger {
    pub fn has_search_function(&self) -> bool {
        find_search_trigger_name(self.definition.function_oid).is_some()
    }

    /// Returns `new_row` with the `tsvector` of its text columns, if an update assigns or changes one of those.
    /// `statement` is the running one, in SQLite's dialect.
    pub fn run_search_function(
        &self,
        [old_row, new_row]: [Option<&[Value<'_>]>; 2],
        statement: &str,
        environment: &dyn Environment,
    ) -> Result<Row, SqlError> {
        let (Some(new_row), TriggerTiming::Before, [target, configuration, sources @ ..], 3..) = (
            new_row,
            self.definition.timing,
            &self.definition.arguments[..],
            self.definition.arguments.len(),
        ) else {
            return Err(create_argument_error(
                "tsvector_update_trigger must fire BEFORE INSERT OR UPDATE FOR EACH ROW, \
                 with a tsvector column, a configuration and text columns as its arguments",
            ));
        };
        let target_index = self.find_typed_column(target, "tsvector", |it| it == Type::TSVECTOR)?;
        let configuration = self.find_configuration(configuration, new_row)?;
        let is_text = |it| {
            matches!(
                it,
                Type::Text | Type::Varchar(_) | Type::Char(_) | Type::CITEXT
            )
        };
        let find_source = |name: &String| self.find_typed_column(name, "text", is_text);
        let indexes: Vec<_> = sources.iter().map(find_source).collect::<Result<_, _>>()?;
        let mut row = Row::from_iter(new_row.iter().map(|it| it.clone().into_owned()));
        if old_row.is_none_or(|old_row| indexes.iter().any(|it| old_row[*it] != new_row[*it]))
            || sources.iter().any(|it| assigns_column(statement, it))
        {
            let texts = indexes.iter().map(|it| get_text(&new_row[*it]));
            row[target_index] = build_vector(configuration, texts, environment)?.into();
        }
        Ok(row)
    }

    fn find_typed_column(
        &self,
        name: &str,
        type_name: &str,
        has_type: fn(Type) -> bool,
    ) -> Result<usize, SqlError> {
        let (state, problem) = match self.shape.fields.iter().position(|it| it.name == name) {
            Some(index) if has_type(self.shape.fields[index].data_type) => return Ok(index),
            Some(_) => (
                SqlState::DATATYPE_MISMATCH,
                format!("is not of type {type_name}"),
            ),
            None => (SqlState::UNDEFINED_COLUMN, "does not exist".to_owned()),
        };
        Err(SqlError::new(state, format!("column \"{name}\" {problem}")))
    }

    fn find_configuration(
        &self,
        argument: &str,
        row: &[Value<'_>],
    ) -> Result<Configuration, SqlError> {
        if self.definition.function_oid == SEARCH_TRIGGER_FUNCTIONS[0].0 {
            let message =
                format!("text search configuration name \"{argument}\" must be schema-qualified");
            argument
                .contains('.')
                .then_some(())
                .ok_or_else(|| create_argument_error(message))?;
            return Configuration::from_name(argument);
        }
        match &row[self.find_typed_column(argument, "regconfig", |it| it == Type::REGCONFIG)?] {
            Value::Null => Err(SqlError::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                format!("configuration column \"{argument}\" must not be null"),
            )),
            oid => Configuration::from_oid(oid.get_integer()?),
        }
    }
}
