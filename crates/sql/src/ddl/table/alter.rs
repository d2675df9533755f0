//! The grammar of `ALTER TABLE`, and the order in which its actions apply.

use std::collections::HashSet;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::types::Type;

use super::TableEditor;
use super::constraints::create_missing_constraint_error;
use super::rename::rename_table;
use super::retype::TypeChange;
use crate::ddl::dependencies::describe_constraint;
use crate::ddl::drop::accept_cascade;
use crate::ddl::function_trigger::try_change_firing_modes;
use crate::ddl::materialized_view::check_table_kind;
use crate::ddl::names::{find_object, skip_owner};
use crate::ddl::script::Script;
use crate::ddl::sequence::rename_sequence;
use crate::ddl::take_change;
use crate::schema::definition::{
    ColumnDefinition, Constraint, ConstraintKind, Deferral, Expression, Identity, KeyKind, Parser,
    SequenceOptions, TypeName, UNTYPED_COLUMN_OPTION,
};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{Namespace, ObjectKind};

/// Exists while a statement replaces all columns, since SQLite needs at least one.
const PLACEHOLDER_COLUMN_NAME: &str = "tenure_placeholder";

enum TableChange {
    Owner,
    Name(Identifier),
    ColumnName(Identifier, Identifier),
    ConstraintName(Identifier, Identifier),
    Actions(Vec<Action>),
}

enum Action {
    Drop {
        name: Identifier,
        is_constraint: bool,
        is_optional: bool,
        cascades: bool,
    },
    ChangeType(TypeChange),
    AddColumn {
        column: Box<ColumnDefinition>,
        constraints: Vec<Constraint>,
        is_optional: bool,
    },
    AddConstraint {
        constraint: Constraint,
        checks_rows: bool,
    },
    /// `ADD [CONSTRAINT name] UNIQUE USING INDEX index_name`, or the same with `PRIMARY KEY`.
    AdoptIndex {
        name: String,
        kind: KeyKind,
        index_name: Identifier,
    },
    ChangeColumn(Identifier, ColumnChange),
    ValidateConstraint(Identifier),
    /// `ALTER CONSTRAINT`.
    Defer(Identifier, Deferral),
    SetLogged,
    /// Sets an option of the table, or of this column, that affects no result.
    Tune(Option<Identifier>),
}

enum ColumnChange {
    Default(Option<Expression>),
    SetNotNull,
    DropNotNull,
    AddIdentity(Identity, SequenceOptions),
    Sequence(SequenceOptions),
    SetIdentity(Identity),
    DropIdentity { is_optional: bool },
}

impl Action {
    /// PostgreSQL applies the actions of one statement in passes, whatever their order in the text.
    fn get_pass(&self) -> u8 {
        match self {
            Self::Drop { .. }
            | Self::ChangeColumn(
                _,
                ColumnChange::Default(None)
                | ColumnChange::DropNotNull
                | ColumnChange::DropIdentity { .. },
            ) => 0,
            Self::ChangeType(_) => 1,
            Self::AddColumn { .. } => 2,
            Self::AdoptIndex { .. } | Self::ChangeColumn(_, ColumnChange::SetNotNull) => 3,
            Self::AddConstraint { constraint, .. } if constraint.get_key().is_some() => 3,
            Self::ChangeColumn(_, ColumnChange::Sequence(_) | ColumnChange::SetIdentity(_)) => 5,
            Self::AddConstraint { .. } | Self::ChangeColumn(..) => 4,
            Self::ValidateConstraint(_) | Self::Defer(..) | Self::SetLogged | Self::Tune(_) => 5,
        }
    }
}

pub(in crate::ddl) fn alter_table(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_materialized = parser.take_phrase(&["TABLE", "MATERIALIZED VIEW"])? != "TABLE";
    let is_optional = parser.accept("IF EXISTS");
    parser.accept("ONLY");
    let name = parser.take_qualified_name()?;
    if is_materialized
        && !parser.is_syntax_check
        && let Some(table) = find_object(script.schema, ObjectKind::Table, &name, is_optional)?
    {
        check_table_kind(&table, true)?;
    }
    if try_change_firing_modes(parser, script, &name, is_optional)? {
        return Ok(());
    }
    let change = take_change(parser, take_table_change)?;
    // `pg_dump` also sets the owner of a view or sequence with this statement.
    if matches!(change, Ok(TableChange::Owner))
        && (script
            .schema
            .find_relation(name.namespace, &name.name)?
            .is_some()
            || script.schema.find_sequence(&name)?.is_some())
    {
        return Ok(());
    }
    // ActiveRecord renames a sequence with this statement.
    if let Ok(TableChange::Name(new_name)) = &change
        && let Some(sequence) = script.schema.find_sequence(&name)?
        && (script.schema.find_relation(name.namespace, &name.name)?)
            .is_none_or(|it| it.namespace != Namespace::Temp)
    {
        return rename_sequence(script, sequence, new_name.text.clone());
    }
    // PostgreSQL has some of these actions for views, indexes and sequences too.
    let mark_kind_error = |error: SqlError| match error.state {
        SqlState::WRONG_OBJECT_TYPE => error.with_origin(ErrorOrigin::Unknown),
        _ => error,
    };
    let Some(table) = find_object(script.schema, ObjectKind::Table, &name, is_optional)
        .map_err(mark_kind_error)?
    else {
        return Ok(());
    };
    let mut actions = match change? {
        TableChange::Owner => return Ok(()),
        TableChange::Name(new_name) => return rename_table(script, &table, new_name),
        TableChange::ColumnName(name, new_name) => {
            return TableEditor::open(script, &table)?.rename_column(&name, &new_name);
        }
        TableChange::ConstraintName(name, new_name) => {
            let mut editor = TableEditor::open(script, &table)?;
            editor.rename_constraint_or_index(&name, new_name, EntryKind::Constraint)?;
            return editor.finish();
        }
        TableChange::Actions(actions) => actions,
    };
    if !actions.iter().all(|it| matches!(it, Action::Tune(_))) {
        table.check_not_materialized()?;
    }
    script.is_removal = actions.iter().all(|it| matches!(it, Action::Drop { .. }));
    script.keeps_bindings = actions.iter().all(|action| {
        matches!(
            action,
            Action::AddConstraint { .. } | Action::ChangeColumn(_, ColumnChange::Default(Some(_)))
        )
    });
    let mut editor = TableEditor::open(script, &table)?;
    actions.sort_by_key(Action::get_pass);
    check_dropped_operands(&actions)?;
    let has_placeholder = editor.replaces_all_columns(&actions);
    if has_placeholder {
        let name = Identifier::from(PLACEHOLDER_COLUMN_NAME.to_owned());
        editor.add_columns(vec![ColumnDefinition::new(
            name,
            TypeName::from_word("INT"),
            Type::Int4,
        )])?;
    }
    while let Some(pass) = actions.first().map(Action::get_pass) {
        let mut deferred = DeferredChanges::default();
        for action in actions.extract_if(.., |action| action.get_pass() == pass) {
            editor.record_definition_visit()?;
            editor.apply_action(action, &mut deferred)?;
        }
        editor.change_types(deferred.types)?;
        for constraints in deferred.column_constraints {
            editor.record_definition_visit()?;
            editor.add_constraints(constraints)?;
        }
    }
    if has_placeholder {
        // The first added column takes its number.
        let dropped_numbers = editor.current.table.dropped_numbers.clone();
        editor.drop_column(editor.get_column_index(PLACEHOLDER_COLUMN_NAME)?, false)?;
        editor.current.table.dropped_numbers = dropped_numbers;
    }
    editor.finish()
}

/// Columns are dropped before any `USING` expression is evaluated.
fn check_dropped_operands(actions: &[Action]) -> Result<(), SqlError> {
    let (mut dropped_names, mut operand_names) = (HashSet::new(), HashSet::new());
    for action in actions {
        match action {
            Action::Drop {
                name,
                is_constraint: false,
                ..
            } => dropped_names.extend([name.to_ascii_lowercase()]),
            Action::ChangeType(TypeChange {
                using: Some(expression),
                ..
            }) => {
                let names = Lexer::new(&expression.sql).filter(Token::is_name);
                operand_names
                    .extend(names.map(|token| unquote_text(token.text).to_ascii_lowercase()));
            }
            _ => {}
        }
    }
    match dropped_names.is_disjoint(&operand_names) {
        true => Ok(()),
        false => Err(create_unsupported_error(
            "reading a column in USING that the same statement drops",
            "Drop it in a second statement.",
        )),
    }
}

/// What applies at the end of a pass, because it involves several of that pass's actions.
#[derive(Default)]
struct DeferredChanges {
    types: Vec<TypeChange>,
    /// The constraints of each added column.
    column_constraints: Vec<Vec<Constraint>>,
}

impl TableEditor<'_, '_> {
    /// Returns whether `actions` add a column, and drop all present ones that are not generated.
    fn replaces_all_columns(&self, actions: &[Action]) -> bool {
        let dropped_indexes: HashSet<_> = (actions.iter())
            .filter_map(|action| match action {
                Action::Drop {
                    name,
                    is_constraint: false,
                    ..
                } => self.get_column_index(name).ok(),
                _ => None,
            })
            .collect();
        actions
            .iter()
            .any(|it| matches!(it, Action::AddColumn { .. }))
            && (self.current.table.columns.iter().enumerate())
                .all(|(index, it)| it.generated.is_some() || dropped_indexes.contains(&index))
    }

    fn apply_action(
        &mut self,
        action: Action,
        deferred: &mut DeferredChanges,
    ) -> Result<(), SqlError> {
        match action {
            Action::Drop {
                name,
                is_constraint: true,
                is_optional,
                cascades,
            } => {
                let had_primary_key = self.build_relation().get_primary_key().is_some();
                self.drop_constraint(&name, is_optional, cascades)?;
                if had_primary_key && self.build_relation().get_primary_key().is_none() {
                    // A legacy rowid column has no `NOT NULL` of its own.
                    self.has_dropped_not_null |= self.current.table.is_legacy;
                    self.drop_grouping_views(
                        &describe_constraint(&name, &self.object.name),
                        cascades,
                    )?;
                }
            }
            Action::Drop {
                name,
                is_optional,
                cascades,
                ..
            } => match self.get_column_index(&name) {
                Err(_) if is_optional => {}
                index => self.drop_column(index?, cascades)?,
            },
            Action::ChangeType(change) => deferred.types.push(change),
            Action::AddColumn {
                column,
                constraints,
                is_optional,
            } => {
                let name = Identifier {
                    text: column.name.clone(),
                    ignores_case: column.ignores_case,
                };
                if !is_optional || self.get_column_index(&name).is_err() {
                    self.add_columns(vec![*column])?;
                    deferred.column_constraints.push(constraints);
                }
            }
            Action::AddConstraint {
                constraint,
                checks_rows,
            } => self.add_constraint(constraint, checks_rows)?,
            Action::AdoptIndex {
                name,
                kind,
                index_name,
            } => self.adopt_index(name, kind, &index_name)?,
            Action::ChangeColumn(name, change) => {
                self.change_column(self.get_column_index(&name)?, change)?
            }
            Action::Tune(column_name) => drop(
                column_name
                    .map(|name| self.get_column_index(&name))
                    .transpose()?,
            ),
            Action::SetLogged if std::mem::take(&mut self.current.table.is_unlogged) => {
                let columns = self.current.table.columns.iter_mut();
                (columns.filter_map(|it| it.sequence.as_mut()))
                    .for_each(|it| it.is_unlogged = false);
            }
            Action::SetLogged => {}
            Action::Defer(name, deferral) => self.set_deferral(&name, deferral)?,
            Action::ValidateConstraint(name) => {
                let index = self
                    .find_constraint(&name)
                    .ok_or_else(|| create_missing_constraint_error(&name))?;
                let mut constraint = self.current.table.constraints[index].clone();
                if constraint.get_key().is_some() {
                    let message = format!("constraint \"{name}\" is not a foreign key or a check");
                    return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
                }
                if let ConstraintKind::Foreign(key) = &mut constraint.kind {
                    key.parent_namespace = Some(self.get_namespace());
                    self.resolve_foreign_key(key, &self.build_relation())?;
                }
                self.validate_constraint(&constraint);
                match &mut self.current.table.constraints[index].kind {
                    ConstraintKind::Foreign(key) => key.is_validated = Some(true),
                    ConstraintKind::Check { is_validated, .. } => *is_validated = true,
                    ConstraintKind::Key(_) => {}
                }
            }
        }
        Ok(())
    }

    fn change_column(&mut self, index: usize, change: ColumnChange) -> Result<(), SqlError> {
        match change {
            ColumnChange::Default(default) => self.set_default(index, default),
            ColumnChange::SetNotNull => {
                self.set_not_null(index);
                Ok(())
            }
            ColumnChange::DropNotNull => self.drop_not_null(index),
            ColumnChange::AddIdentity(identity, options) => {
                let mut sequence =
                    options.create_sequence(self.current.table.columns[index].data_type)?;
                self.set_identity(index, false, Some(identity))?;
                self.release_sequence(index, sequence.get_start())?;
                let name = std::mem::take(&mut sequence.name);
                self.generate_values(index, identity, sequence)?;
                self.set_sequence_name(index, name)
            }
            ColumnChange::Sequence(options) => self.change_sequence(index, &options),
            ColumnChange::SetIdentity(identity) => self.set_identity(index, true, Some(identity)),
            ColumnChange::DropIdentity { is_optional } => {
                match self.set_identity(index, true, None) {
                    Err(error)
                        if is_optional
                            && error.state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE =>
                    {
                        Ok(())
                    }
                    result => result,
                }
            }
        }
    }
}

fn take_table_change(parser: &mut Parser<'_>) -> Result<TableChange, SqlError> {
    if skip_owner(parser)? {
        return Ok(TableChange::Owner);
    } else if parser.accept("RENAME TO") {
        return parser.take_new_name().map(TableChange::Name);
    }
    let Ok(command) = parser.take_phrase(&["RENAME CONSTRAINT", "RENAME COLUMN", "RENAME"]) else {
        return parser.take_list(take_action).map(TableChange::Actions);
    };
    let name = parser.take_name()?;
    parser.expect("TO")?;
    let new_name = parser.take_new_name()?;
    Ok(match command {
        "RENAME CONSTRAINT" => TableChange::ConstraintName(name, new_name),
        _ => TableChange::ColumnName(name, new_name),
    })
}

fn take_action(parser: &mut Parser<'_>) -> Result<Action, SqlError> {
    if parser.accept("ADD") {
        take_addition(parser)
    } else if let Ok(command) = parser.take_phrase(&["DROP CONSTRAINT", "DROP COLUMN", "DROP"]) {
        Ok(Action::Drop {
            is_constraint: command == "DROP CONSTRAINT",
            is_optional: parser.accept("IF EXISTS"),
            name: parser.take_name()?,
            cascades: accept_cascade(parser),
        })
    } else if skip_options(parser)?
        || parser.accept_any(&[
            "REPLICA IDENTITY DEFAULT",
            "REPLICA IDENTITY FULL",
            "REPLICA IDENTITY NOTHING",
            "DISABLE ROW LEVEL SECURITY",
            "SET WITHOUT OIDS",
            "SET WITHOUT CLUSTER",
        ])
    {
        Ok(Action::Tune(None))
    } else if parser.accept("REPLICA IDENTITY USING INDEX") {
        parser.take_name().map(|_| Action::Tune(None))
    } else if parser.accept("SET LOGGED") {
        Ok(Action::SetLogged)
    } else if parser.accept("VALIDATE CONSTRAINT") {
        parser.take_name().map(Action::ValidateConstraint)
    } else if parser.accept("ALTER CONSTRAINT") {
        let name = parser.take_name()?;
        match parser.take_deferral() {
            Some(deferral) => Ok(Action::Defer(name, deferral)),
            None => Err(create_action_error(parser)),
        }
    } else if parser.accept_any(&["ALTER COLUMN", "ALTER"]) {
        take_column_action(parser)
    } else {
        Err(create_action_error(parser))
    }
}

fn skip_options(parser: &mut Parser<'_>) -> Result<bool, SqlError> {
    let has_options = parser.accept_any(&["SET (", "RESET ("]);
    if has_options {
        parser.take_until(&[")"])?;
        parser.expect(")")?;
    }
    Ok(has_options)
}

fn take_addition(parser: &mut Parser<'_>) -> Result<Action, SqlError> {
    let (mut lookahead, mut constraints) = (parser.clone(), Vec::new());
    let name = lookahead.take_constraint_name()?;
    if let Ok(phrase) = lookahead.take_phrase(&["UNIQUE USING INDEX", "PRIMARY KEY USING INDEX"]) {
        *parser = lookahead;
        let kind = if phrase.starts_with("UNIQUE") {
            KeyKind::Unique
        } else {
            KeyKind::Primary
        };
        return Ok(Action::AdoptIndex {
            name,
            kind,
            index_name: parser.take_new_name()?,
        });
    } else if parser.is_at_table_constraint() {
        parser.take_table_constraint(&mut constraints)?;
    }
    if let Some(constraint) = constraints.pop() {
        let checks_rows = !parser.accept("NOT VALID");
        return Ok(Action::AddConstraint {
            constraint,
            checks_rows,
        });
    }
    parser.accept("COLUMN");
    Ok(Action::AddColumn {
        is_optional: parser.accept("IF NOT EXISTS"),
        column: parser.take_column(&mut constraints)?.into(),
        constraints,
    })
}

fn take_column_action(parser: &mut Parser<'_>) -> Result<Action, SqlError> {
    let column_name = parser.take_name()?;
    let change = if parser.accept_any(&["TYPE", "SET DATA TYPE"]) {
        parser
            .peek()
            .filter(|token| token.is_name())
            .ok_or_else(|| parser.create_error())?;
        let (type_name, has_collation) = (parser.take_type_name()?, parser.accept("COLLATE"));
        return Ok(Action::ChangeType(TypeChange {
            column_name,
            type_name,
            has_ascii_collation: has_collation && parser.is_at_ascii_collation(),
            collation: has_collation
                .then(|| parser.take_collation())
                .transpose()?
                .flatten(),
            using: parser
                .accept("USING")
                .then(|| parser.take_expression(&[",", ";"]))
                .transpose()?,
        }));
    } else if parser.is_at_phrase(&format!("SET ( {UNTYPED_COLUMN_OPTION}")) {
        return Err(create_unsupported_error(
            "restoring a column without a type",
            "The copy has a text column. Give the original a type, or use `tenure db export`.",
        ));
    } else if skip_options(parser)? {
        return Ok(Action::Tune(Some(column_name)));
    } else if parser.accept_any(&["SET STATISTICS", "SET STORAGE", "SET COMPRESSION"]) {
        parser.accept("-");
        parser.take_if(|token| !token.is_any(&[",", ";"]))?;
        return Ok(Action::Tune(Some(column_name)));
    } else if parser.accept("SET DEFAULT") {
        ColumnChange::Default(Some(parser.take_expression(&[",", ";"])?))
    } else if parser.accept("DROP DEFAULT") {
        ColumnChange::Default(None)
    } else if parser.accept("SET NOT NULL") {
        ColumnChange::SetNotNull
    } else if parser.accept("DROP NOT NULL") {
        ColumnChange::DropNotNull
    } else if parser.accept("SET GENERATED ALWAYS") {
        ColumnChange::SetIdentity(Identity::Always)
    } else if parser.accept("SET GENERATED BY DEFAULT") {
        ColumnChange::SetIdentity(Identity::ByDefault)
    } else if parser.accept("DROP IDENTITY") {
        ColumnChange::DropIdentity {
            is_optional: parser.accept("IF EXISTS"),
        }
    } else if parser.accept("ADD") {
        let (identity, options) = parser
            .take_identity()?
            .ok_or_else(|| parser.create_error())?;
        ColumnChange::AddIdentity(identity, options)
    } else if parser.clone().accept_any(&[
        "RESTART",
        "SET START",
        "SET INCREMENT",
        "SET MINVALUE",
        "SET MAXVALUE",
        "SET CACHE",
        "SET CYCLE",
        "SET NO",
    ]) {
        let mut options = SequenceOptions::default();
        parser.take_sequence_options(&mut options, true)?;
        ColumnChange::Sequence(options)
    } else {
        return Err(create_action_error(parser));
    };
    Ok(Action::ChangeColumn(column_name, change))
}

fn create_action_error(parser: &mut Parser<'_>) -> SqlError {
    match parser.take_until(&[",", ";"]) {
        Ok(action) => create_unsupported_error(
            &format!("the ALTER TABLE action \"{}\"", abbreviate_text(action)),
            "docs/sql.md lists the actions.",
        ),
        Err(error) => error,
    }
}
