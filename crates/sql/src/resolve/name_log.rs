//! Records what each name in the source of a definition denotes, for [`crate::bound_source`].
//!
//! With [`StoredNames`], the names denote what they did when the definition was created.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use sqlparser::ast::{self, Expr, Spanned};
use sqlparser::tokenizer::Span;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::calls::list_plain_arguments;
use super::comparisons::{is_whole_row_constructor, list_row_fields};
use super::names::fold_builtin_name;
use super::scope::{Output, ScopeColumn};
use super::{Resolver, Result};
use crate::bound_source::StoredNames;
use crate::legacy::dialect_differences::SourceTypes;
use crate::parse::fold_identifier;
use crate::routines::StoredRoutine;
use crate::schema::Relation;
use crate::tree::{ColumnReference, Expression, ExpressionKind, FromItem, SourceId};

/// The text of a string literal, and the type that its context gives it.
pub(crate) type LiteralKey = (String, Type);

/// The literals whose values are replaced by the result of [`format_placeholder`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Placeholders {
    #[default]
    None,
    /// Those that depend on the clock or on `TimeZone`.
    Times,
    TimesAndLabels,
}

#[derive(Default)]
pub(crate) struct NameLog {
    pub stored_names: Option<Rc<StoredNames>>,
    /// These literals have these values, whatever their texts denote by now.
    pub literal_values: HashMap<LiteralKey, Value<'static>>,
    pub placeholders: Placeholders,
    /// As in SQLite, a key of `USING` stays among the columns of the left side, instead of preceding them.
    pub keeps_key_positions: bool,
    /// The literals whose values depend on the session or the schema. The value of a `regclass` is its qualified name.
    pub literals: Vec<(LiteralKey, Value<'static>)>,
    pub uses: Vec<NameUse>,
    /// A column list or a whole row reads the columns of a subquery by their positions.
    pub reads_positions: bool,
    /// As a legacy definition, the source can have other results.
    pub has_other_legacy_meaning: bool,
    /// The generated aliases of the stored functions in `FROM` that return rows.
    pub record_aliases: Vec<String>,
    types: SourceTypes,
    /// The addresses of the whole source.
    source_addresses: Range<usize>,
    /// Of the part of the source that was parsed last. It is `None` if that was another text.
    part_offset: Option<usize>,
    /// The next relation has an alias with a column list.
    has_column_list: bool,
    /// The columns that only a qualified name finds.
    hidden_columns: HashSet<(SourceId, usize)>,
}

/// Each range and offset refers to the source.
pub(crate) enum NameUse {
    Relation {
        range: Range<usize>,
        relation: Arc<Relation>,
        path: Vec<Identifier>,
        has_alias: bool,
    },
    Column {
        range: Range<usize>,
        part_count: usize,
        column: ColumnUse,
    },
    /// The name of a column after its whole row, as in `(table).column`.
    Field {
        range: Range<usize>,
        column: ColumnUse,
    },
    /// `range` is that of the `*` and its qualifier, or else of the relation after `TABLE`.
    Star {
        range: Range<usize>,
        columns: Vec<ColumnUse>,
        /// Its columns matter only where a name reads them.
        is_unread: bool,
    },
    /// A `NATURAL` join or one with `USING`.
    Join {
        right_offset: usize,
        is_natural: bool,
        pairs: Vec<[ColumnUse; 2]>,
        /// One of the pairs has the type `citext`.
        is_caseless: bool,
    },
    /// `range` is that of the `*` in `(table).*`, and `record` the text before its dot.
    AllFields {
        range: Range<usize>,
        record: String,
        names: Vec<String>,
    },
    /// `range` is that of the table's name in `ROW(table.*)`.
    RowFields {
        range: Range<usize>,
        names: Vec<String>,
    },
    /// An item of a select list, which takes `name` from its expression.
    UnnamedItem {
        select_offset: usize,
        index: usize,
        name: String,
    },
    /// A key of `GROUP BY` that names a result column.
    GroupKey { range: Range<usize>, index: usize },
    Call {
        range: Range<usize>,
        routine: Arc<StoredRoutine>,
        argument_types: Vec<Type>,
    },
    /// A name without a qualifier that denotes the routine's input at `index`.
    Parameter {
        range: Range<usize>,
        index: usize,
        name: String,
    },
    /// A column that is no key of the `GROUP BY` before `key_offset`, because the primary key of its table is.
    DeterminedColumn {
        key_offset: usize,
        column: ColumnUse,
    },
    /// A call of a function of `citext`.
    CaselessCall { offset: usize },
    /// An operator of `citext`, which is the last one before `right_offset`.
    CaselessOperator { right_offset: usize },
    /// An `IN` list that has `citext` beside columns of other types. `subject` is the range of a column.
    MixedList { subject: Range<usize> },
    /// An implicit `=` of `citext`. It has no `operands` if no edit of them keeps its meaning.
    CaselessEquality {
        syntax: EqualitySyntax,
        operands: Vec<OperandStart>,
    },
}

/// A construct that finds the operator `=` through the `search_path`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EqualitySyntax {
    /// `IS [NOT] DISTINCT FROM`.
    Distinct,
    /// The same between two `ROW(table.*)`.
    DistinctRows,
    Nullif,
    /// Any other comparison of rows. The operands are fields.
    RowComparison,
    /// The first operand is the subject.
    Case,
}

/// An operand starts `prefix_token_count` tokens before `offset`.
pub(crate) struct OperandStart {
    pub offset: usize,
    pub prefix_token_count: usize,
}

pub(crate) struct ColumnUse {
    /// The name of its item in `FROM`.
    pub qualifier: Option<String>,
    pub name: String,
    /// Absent for a computed column, and for a name from a column list.
    pub relation: Option<Arc<Relation>>,
}

impl NameLog {
    pub fn new(source: &str) -> Self {
        let start = source.as_ptr().addr();
        Self {
            source_addresses: start..start + source.len(),
            part_offset: Some(0),
            ..Self::default()
        }
    }

    /// Returns `None` for a node that the parser or the resolver has made up.
    fn locate_span(&self, span: Span) -> Option<Range<usize>> {
        let locate = |column: u64| Some(self.part_offset? + (column as usize).checked_sub(1)?);
        Some(locate(span.start.column)?..locate(span.end.column)?)
    }

    /// A span omits the parentheses and the `CAST` that start its expression.
    fn locate_operand(&self, mut operand: &Expr) -> Option<OperandStart> {
        let mut prefix_token_count = 0;
        loop {
            let (inner, token_count) = match operand {
                Expr::Nested(inner) => (inner, 1),
                Expr::Cast {
                    kind: ast::CastKind::Cast,
                    expr,
                    ..
                } => (expr, 2),
                Expr::Cast { expr, .. } | Expr::Collate { expr, .. } => (expr, 0),
                Expr::CompoundFieldAccess { root, .. } => (root, 0),
                _ => break,
            };
            (operand, prefix_token_count) = (inner, prefix_token_count + token_count);
        }
        Some(OperandStart {
            offset: self.locate_span(operand.span())?.start,
            prefix_token_count: prefix_token_count
                + usize::from(matches!(operand, Expr::Subquery(_))),
        })
    }
}

/// Returns what stands for the literal at `index` in [`NameLog::literals`].
pub(crate) fn format_placeholder(index: usize) -> String {
    format!("tenure literal {index}")
}

fn join_spans<'i>(names: impl IntoIterator<Item = &'i ast::Ident>) -> Span {
    Span::union_iter(names.into_iter().map(|it| it.span))
}

fn is_caseless_test(value: &Expression) -> bool {
    let is_caseless = |it: &Expression| {
        it.data_type.get_element_type().unwrap_or(it.data_type) == Type::CITEXT
            || it.kind == ExpressionKind::Row && is_caseless_test(it)
    };
    let mut operands = value.operands.iter();
    operands.any(|it| is_caseless(it) || it.data_type == Type::Bool && is_caseless_test(it))
}

fn is_caseless_pair(left: &Expression, right: &Expression) -> bool {
    let types = [left.data_type, right.data_type];
    types.contains(&Type::CITEXT)
        && (types.iter()).all(|it| [Type::CITEXT, Type::Unknown].contains(it))
}

impl Resolver<'_> {
    fn log_use(&mut self, span: Span, create_use: impl FnOnce(&Self, Range<usize>) -> NameUse) {
        let range = self.name_log.as_ref().and_then(|it| it.locate_span(span));
        if let Some(name_use) = range.map(|it| create_use(self, it))
            && let Some(log) = &mut self.name_log
        {
            log.uses.push(name_use);
        }
    }

    /// The next spans refer to `part`, if that is a slice of the source.
    pub fn enter_source_part(&mut self, part: &str) {
        if let Some(log) = &mut self.name_log {
            let (addresses, address) = (&log.source_addresses, part.as_ptr().addr());
            log.part_offset = (addresses.contains(&address)).then(|| address - addresses.start);
        }
    }

    /// `resolve` resolves another text than the source, or a part whose names must stay as they are.
    pub(super) fn run_without_log<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        let log = self.name_log.take();
        let result = resolve(self);
        self.name_log = log;
        result
    }

    pub(super) fn get_stored_names(&self) -> Option<&StoredNames> {
        self.name_log.as_ref()?.stored_names.as_deref()
    }

    /// `resolve` reads all columns of a relation for an alias with a column list.
    pub(super) fn run_for_column_list<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        (self.name_log.iter_mut()).for_each(|it| it.has_column_list = true);
        let result = resolve(self);
        (self.name_log.iter_mut()).for_each(|it| it.has_column_list = false);
        result
    }

    /// Hides the columns of `relation` that the stored definition does not read. It is the last source of the scope.
    pub(super) fn hide_unread_columns(&mut self, relation: &Relation) {
        let source = self.sources.len() - 1;
        if let Some(log) = self.name_log.as_mut().filter(|it| !it.has_column_list)
            && let Some(are_read) =
                (log.stored_names.as_ref()).and_then(|it| it.find_read_columns(relation))
            && let Some(scope) = self.scopes.last_mut()
        {
            let indexes = (0..are_read.len()).filter(|index| !are_read[*index]);
            log.hidden_columns
                .extend(indexes.map(|index| (source, index)));
            scope.columns.retain(|column| {
                !matches!(column, ScopeColumn::Source(it) if it.source == source && !are_read[it.index])
            });
        }
    }

    pub(super) fn is_unread_column(&self, source: SourceId, index: usize) -> bool {
        (self.name_log.as_ref()).is_some_and(|it| it.hidden_columns.contains(&(source, index)))
    }

    fn describe_column(&self, output: &Output) -> ColumnUse {
        let reference = output.value.as_column();
        let Some((reference, column)) =
            reference.and_then(|it| Some((it, self.find_definition(it)?)))
        else {
            return ColumnUse {
                qualifier: None,
                name: output.column.name.clone(),
                relation: None,
            };
        };
        let source = &self.sources[reference.source];
        let renamed = self
            .renamed_sources
            .iter()
            .find(|it| it.0 == reference.source);
        ColumnUse {
            qualifier: self.find_source_name(reference.source).map(str::to_owned),
            name: column.name.clone(),
            relation: match renamed {
                Some((_, relation, columns)) => {
                    (relation.clone()).filter(|_| columns[reference.index].name == column.name)
                }
                None => (!source.is_derived).then(|| source.relation.clone()),
            },
        }
    }

    pub(super) fn log_positional_read(&mut self) {
        (self.name_log.iter_mut()).for_each(|it| it.reads_positions = true);
    }

    pub(super) fn log_relation(
        &mut self,
        name: &ast::ObjectName,
        relation: &Arc<Relation>,
        has_alias: bool,
    ) {
        let has_alias = has_alias || self.name_log.as_ref().is_some_and(|it| it.has_column_list);
        self.log_use(name.span(), |_, range| NameUse::Relation {
            range,
            relation: relation.clone(),
            path: super::names::fold_path(name),
            has_alias,
        });
    }

    pub(super) fn log_column(&mut self, path: &[ast::Ident], output: &Output) {
        if output.value.as_column().is_some() {
            self.log_use(join_spans(path), |it, range| NameUse::Column {
                range,
                part_count: path.len(),
                column: it.describe_column(output),
            });
        }
    }

    /// `name` selects a field of `record`. The operands of a whole row are a header and its columns.
    pub(super) fn log_row_field(&mut self, record: &Expression, name: &ast::Ident) {
        let has_name = |value: &&Expression| {
            let column = value.as_column().and_then(|it| self.find_definition(it));
            column.is_some_and(|it| it.matches_name(&fold_identifier(name)))
        };
        if self.name_log.is_some()
            && matches!(&record.kind, ExpressionKind::Call(it) if !it.is_stored)
            && let Some(value) = record.operands.iter().find(has_name)
        {
            let output = self.create_output(&name.value, value.clone());
            self.log_use(name.span, |it, range| NameUse::Field {
                range,
                column: it.describe_column(&output),
            });
        }
    }

    /// `outputs` are the fields that the `*` at `span` selects from the whole row of `table`.
    pub(super) fn log_all_fields(&mut self, table: &ast::Ident, span: Span, outputs: &[Output]) {
        self.log_use(span, |_, range| NameUse::AllFields {
            range,
            record: format!("({table})"),
            names: Vec::from_iter(outputs.iter().map(|it| it.column.name.clone())),
        });
    }

    /// Expands `ROW(table.*)`, which lacks the columns that `record` has gained since the definition was stored.
    pub(super) fn expand_logged_row(
        &mut self,
        table: &ast::ObjectName,
        record: &Expression,
    ) -> Result<Vec<Output>> {
        let mut outputs = self.expand_record(record)?;
        if let Some(names) = self.get_stored_names()
            && let Ok(source) = self.resolve_qualifier(&super::names::fold_path(table))
            && let Some(count) = (self.sources[source].qualifier.as_deref())
                .and_then(|it| names.find_field_count(it))
        {
            outputs.truncate(count);
        }
        if table.0.len() == 1 {
            self.log_use(table.span(), |_, range| NameUse::RowFields {
                range,
                names: Vec::from_iter(outputs.iter().map(|it| it.column.name.clone())),
            });
        }
        Ok(outputs)
    }

    pub(super) fn log_record_source(&mut self, item: &FromItem) {
        if let (Some(log), FromItem::Source(source, _)) = (&mut self.name_log, item) {
            log.record_aliases
                .extend(self.sources[*source].qualifier.clone());
        }
    }

    pub(super) fn log_parameter(&mut self, path: &[ast::Ident], output: &Output) {
        if let ([name], ExpressionKind::Parameter(index)) = (path, &output.value.kind) {
            self.log_use(name.span, |it, range| NameUse::Parameter {
                range,
                index: it.nested.variable_uses[*index].slot,
                name: output.column.name.clone(),
            });
        }
    }

    /// Expands the `*` at `span`.
    pub(super) fn expand_logged_star(
        &mut self,
        qualifier: &[Identifier],
        span: Span,
    ) -> Result<Vec<Output>> {
        let outputs = self.expand_star(qualifier)?;
        // The fields of a parameter are not columns.
        if self.find_row_variable(qualifier).is_none() {
            self.log_star(span, &outputs, false);
        }
        Ok(outputs)
    }

    pub(super) fn log_star(&mut self, span: Span, outputs: &[Output], is_unread: bool) {
        self.log_use(span, |it, range| NameUse::Star {
            range,
            columns: Vec::from_iter(outputs.iter().map(|output| it.describe_column(output))),
            is_unread,
        });
    }

    pub(super) fn log_join(&mut self, join: &ast::Join, is_natural: bool, pairs: &[[Output; 2]]) {
        if self.name_log.is_some() {
            self.log_use(join.relation.span(), |it, range| NameUse::Join {
                right_offset: range.start,
                is_natural,
                is_caseless: (pairs.iter())
                    .any(|[left, right]| is_caseless_pair(&left.value, &right.value)),
                pairs: Vec::from_iter(
                    (pairs.iter()).map(|pair| pair.each_ref().map(|side| it.describe_column(side))),
                ),
            });
        }
    }

    /// `keyword_span` is that of the `SELECT` before the list.
    pub(super) fn log_unnamed_item(&mut self, keyword_span: Span, index: usize, output: &Output) {
        self.log_use(keyword_span, |_, range| NameUse::UnnamedItem {
            select_offset: range.start,
            index,
            name: output.column.name.clone(),
        });
    }

    pub(super) fn log_group_key(&mut self, source: &Expr, index: usize) {
        if let Expr::Identifier(name) = source {
            self.log_use(name.span, |_, range| NameUse::GroupKey { range, index });
        }
    }

    pub(super) fn log_determined_columns(&mut self, references: &[ColumnReference]) {
        let Some(span) = self.get_scope().group_key_span else {
            return;
        };
        for reference in references {
            let output = self.create_output(
                "rowid",
                self.create_reference(reference.source, reference.index),
            );
            self.log_use(span, |it, range| NameUse::DeterminedColumn {
                key_offset: range.start,
                column: it.describe_column(&output),
            });
        }
    }

    pub(super) fn log_call(
        &mut self,
        name: &ast::ObjectName,
        routine: &Arc<StoredRoutine>,
        argument_types: &[Type],
    ) {
        self.log_use(name.span(), |_, range| NameUse::Call {
            range,
            routine: routine.clone(),
            argument_types: argument_types.to_vec(),
        });
    }

    pub(super) fn log_caseless_equality<'e>(
        &mut self,
        syntax: EqualitySyntax,
        operands: impl IntoIterator<Item = &'e Expr>,
    ) {
        if let Some(log) = self.name_log.as_mut().filter(|it| it.part_offset.is_some()) {
            let starts = operands.into_iter().map(|it| log.locate_operand(it));
            let operands = starts.collect::<Option<_>>().unwrap_or_default();
            log.uses
                .push(NameUse::CaselessEquality { syntax, operands });
        }
    }

    /// `rows` are the resolved fields of `sources`, which are the sides of `IS [NOT] DISTINCT FROM`.
    pub(super) fn log_distinct_fields(&mut self, sources: [&Expr; 2], rows: [&[Expression]; 2]) {
        if self.name_log.is_none() {
            return;
        }
        let field_count = rows[0].len().min(rows[1].len());
        let indexes = Vec::from_iter(
            (0..field_count).filter(|it| is_caseless_pair(&rows[0][*it], &rows[1][*it])),
        );
        let have_same_types =
            (rows[0].iter().map(|it| it.data_type)).eq(rows[1].iter().map(|it| it.data_type));
        match sources.map(|it| list_row_fields(it).unwrap_or_default()) {
            _ if indexes.is_empty() => {}
            _ if have_same_types && sources.into_iter().all(is_whole_row_constructor) => {
                self.log_caseless_equality(EqualitySyntax::DistinctRows, sources)
            }
            fields if fields.iter().all(|it| it.len() == field_count) => {
                let operands =
                    (fields.iter()).flat_map(|it| indexes.iter().map(|index| it[*index]));
                self.log_caseless_equality(EqualitySyntax::Distinct, operands)
            }
            _ => self.log_caseless_equality(EqualitySyntax::Distinct, []),
        }
    }

    /// Returns `None` unless `source` compares a row with others, all of which list their fields.
    fn log_row_comparison(&mut self, source: &Expr) -> Option<()> {
        let sources = match source {
            Expr::BinaryOp { left, right, .. } => vec![&**left, right],
            Expr::In {
                expr,
                target: ast::InTarget::List(list),
                ..
            } => Vec::from_iter([&**expr].into_iter().chain(list)),
            _ => return None,
        };
        let mut rows = Vec::new();
        for source in sources {
            let fields = list_row_fields(source).ok().filter(|it| it.len() > 1)?;
            let values = self.run_without_log(|it| it.resolve_row(source)).ok()?;
            (values.len() == fields.len()).then(|| rows.push((fields, values)))?;
        }
        let (mut operands, mut is_uniform) = (Vec::new(), true);
        for (index, left) in rows[0].1.iter().enumerate() {
            let is_caseless = |row: &&(_, Vec<_>)| {
                row.1
                    .get(index)
                    .is_some_and(|it| is_caseless_pair(left, it))
            };
            let caseless_count = rows[1..].iter().filter(is_caseless).count();
            if caseless_count > 0 {
                is_uniform &= caseless_count == rows.len() - 1;
                operands.extend(rows.iter().filter_map(|it| it.0.get(index).copied()));
            }
        }
        if !operands.is_empty() {
            let operands = operands.into_iter().filter(|_| is_uniform);
            self.log_caseless_equality(EqualitySyntax::RowComparison, operands);
        }
        Some(())
    }

    /// `value` is the resolved form of `source`.
    pub(super) fn log_expression(&mut self, source: &Expr, value: &Expression) {
        if let Some(log) = &mut self.name_log {
            log.types.insert_type(source, value.data_type);
            log.has_other_legacy_meaning |= log.types.has_other_legacy_meaning(source);
            self.log_caseless_use(source, value);
        }
    }

    /// `test` compares one element of the `collection` of an `ANY` or `ALL`. The resolved whole hides it in a subquery.
    pub(super) fn log_quantified_test(
        &mut self,
        symbol: &str,
        collection: &Expr,
        test: &Expression,
    ) {
        // `ILIKE` and the operators of arrays ignore case under any `search_path`.
        let compares_arrays =
            (test.operands.iter()).any(|it| matches!(it.data_type, Type::Array(_)));
        if is_caseless_test(test) && !symbol.ends_with("~~*") && !compares_arrays {
            self.log_use(collection.span(), |_, range| NameUse::CaselessOperator {
                right_offset: range.start,
            });
        }
    }

    fn get_source_type(&self, source: &Expr) -> Type {
        (self.name_log.as_ref()).map_or(Type::Unknown, |it| it.types.get_type(source))
    }

    /// Returns whether all of `list` are compared with `subject` as `citext`, and logs the list if only some are.
    fn is_caseless_list(&mut self, subject: &Expr, list: &[Expr]) -> bool {
        let is_column = |it: &Expr| matches!(it, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let is_caseless =
            |it: &Expr| matches!(self.get_source_type(it), Type::CITEXT | Type::Unknown);
        let others = Vec::from_iter(list.iter().filter(|it| !is_caseless(it)));
        if !is_caseless(subject) || others.len() == list.len() {
            return false;
        } else if others.is_empty() {
            return true;
        }
        // Any other candidate may give its type to the literals.
        match is_column(subject) && others.into_iter().all(is_column) {
            true => self.log_use(subject.span(), |_, subject| NameUse::MixedList { subject }),
            false => self.log_caseless_equality(EqualitySyntax::Distinct, []),
        }
        false
    }

    fn log_caseless_use(&mut self, source: &Expr, value: &Expression) {
        use ast::BinaryOperator::{And, Is, IsNot, Or};

        const FUNCTIONS: [&str; 6] = [
            "min",
            "max",
            "strpos",
            "regexp_match",
            "regexp_replace",
            "regexp_split_to_array",
        ];
        let is_array = |it: &Expr| matches!(self.get_source_type(it), Type::Array(_));
        let right_span = match source {
            Expr::Function(call) => {
                if FUNCTIONS.contains(&&*fold_builtin_name(&call.name))
                    && call.name.0.len() == 1
                    && value.operands.iter().any(|it| it.data_type == Type::CITEXT)
                {
                    self.log_use(call.name.span(), |_, range| NameUse::CaselessCall {
                        offset: range.start,
                    });
                } else if value.data_type == Type::CITEXT
                    && call.name.to_string().eq_ignore_ascii_case("nullif")
                {
                    let arguments = list_plain_arguments(call).unwrap_or_default();
                    self.log_caseless_equality(EqualitySyntax::Nullif, arguments);
                }
                return;
            }
            Expr::BinaryOp {
                op: And | Or | Is | IsNot,
                ..
            } => return,
            // The operators of arrays use those of their elements' type under any `search_path`.
            Expr::BinaryOp { left, right, .. }
                if is_array(left)
                    || is_array(right)
                    || self.get_source_type(left) == Type::Bool =>
            {
                return;
            }
            Expr::Like { expr, pattern, .. } | Expr::SimilarTo { expr, pattern, .. }
                if self.get_source_type(expr) == Type::CITEXT =>
            {
                pattern.span()
            }
            _ if value.data_type != Type::Bool || !is_caseless_test(value) => return,
            _ if self.log_row_comparison(source).is_some() => return,
            Expr::BinaryOp { right, .. }
            | Expr::AnyOp { right, .. }
            | Expr::AllOp { right, .. }
            | Expr::Like { pattern: right, .. }
            | Expr::Between { low: right, .. } => right.span(),
            Expr::In { expr, target, .. } => match target {
                ast::InTarget::List(list)
                    if !is_whole_row_constructor(expr)
                        && list_row_fields(expr).is_ok_and(|it| it.len() == 1)
                        && !self.is_caseless_list(expr, list) =>
                {
                    return;
                }
                ast::InTarget::List(list) => list.first().map_or(Span::empty(), Spanned::span),
                ast::InTarget::Subquery(query) => query.span(),
                _ => return,
            },
            _ => return,
        };
        self.log_use(right_span, |_, range| NameUse::CaselessOperator {
            right_offset: range.start,
        });
    }

    /// Returns the value of the string `literal` as a `target`, if its text does not decide that.
    pub(super) fn find_bound_literal(
        &mut self,
        literal: &Expression,
        target: Type,
        depends_on_session: bool,
    ) -> Option<Value<'static>> {
        let (log, key) = (self.name_log.as_ref()?, create_key(literal, target)?);
        let has_labels = matches!(target.get_element_type().unwrap_or(target), Type::Enum(_));
        let has_placeholder = match log.placeholders {
            Placeholders::None => false,
            Placeholders::Times => depends_on_session,
            Placeholders::TimesAndLabels => depends_on_session || has_labels,
        };
        let value = match has_placeholder {
            true => {
                let index = log.literals.iter().position(|it| it.0 == key);
                format_placeholder(index.unwrap_or(log.literals.len())).into()
            }
            false => log.literal_values.get(&key)?.clone(),
        };
        self.log_literal(literal, target, &value);
        Some(value)
    }

    pub(super) fn log_literal(
        &mut self,
        literal: &Expression,
        target: Type,
        value: &Value<'static>,
    ) {
        if let Some(log) = &mut self.name_log
            && let Some(key) = create_key(literal, target)
            && log.literals.iter().all(|it| it.0 != key)
        {
            log.literals.push((key, value.clone()));
        }
    }
}

fn create_key(literal: &Expression, target: Type) -> Option<LiteralKey> {
    match (literal.as_constant()?, literal.data_type) {
        (Value::Text(text), Type::Unknown) => Some((text.to_string(), target)),
        _ => None,
    }
}
