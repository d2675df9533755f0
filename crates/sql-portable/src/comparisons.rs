//! Finds what the definitions of an imported file compare its columns with.
//!
//! SQLite's definitions compare stored forms, so converting a column can change their results. This follows
//! each column through aliases, views, subqueries and calls. It reads tokens, so it accepts all of SQLite's syntax.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use tenure_sql::schema::definition::{MARKER_PREFIX, TableDefinition};
use tenure_sql::schema::find_content_table;
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::unquote_text;

/// Bounds the stack, across the views that a view reads.
const MAX_DEPTH: usize = 200;
/// Bounds the operands of an expression, which nested views could multiply.
const MAX_OPERAND_COUNT: usize = 2000;
const MAX_EXPRESSION_SIZE: usize = 10_000;
/// Stands for the column in [`Operand::Column::expression`].
pub const COLUMN_PARAMETER: &str = "?1";

const COMPOUND_OPERATORS: [&str; 3] = ["UNION", "INTERSECT", "EXCEPT"];
const CLAUSE_KEYWORDS: [&str; 11] = [
    "SELECT",
    "VALUES",
    "FROM",
    "WHERE",
    "GROUP",
    "HAVING",
    "WINDOW",
    "ORDER",
    "LIMIT",
    "SET",
    "RETURNING",
];
/// With clauses and comparison operators, they end an operand.
const OPERAND_DELIMITERS: [&str; 26] = [
    ",", "AND", "OR", "NOT", "WHEN", "THEN", "ELSE", "ON", "DISTINCT", "ALL", "BY", "AS", "ESCAPE",
    "ASC", "DESC", "DO", "JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "ISNULL",
    "NOTNULL", "BEGIN",
];
/// They return one of their arguments.
const SELECTING_FUNCTIONS: [&str; 14] = [
    "coalesce",
    "ifnull",
    "nullif",
    "min",
    "max",
    "iif",
    "if",
    "likely",
    "unlikely",
    "first_value",
    "last_value",
    "nth_value",
    "lag",
    "lead",
];
/// They read every form of a time as its value.
const TIME_FUNCTIONS: [&str; 6] = [
    "date",
    "time",
    "datetime",
    "julianday",
    "unixepoch",
    "strftime",
];
/// They read each argument as a number.
const NUMERIC_FUNCTIONS: &str = "abs acos acosh asin asinh atan atan2 atanh avg ceil ceiling char cos cosh degrees exp \
    floor format ln log log10 log2 mod ntile pow power printf radians randomblob round sign sin sinh sqrt sum tan tanh \
    total trunc zeroblob";
const ARITHMETIC_OPERATORS: [&str; 10] = ["+", "-", "*", "/", "%", "&", "|", "~", "<<", ">>"];
/// Stands in an [`Operand::Constant`] for a time of which only the form is known.
pub const SAMPLE_TIME: &str = "'2024-05-06 07:08:09.123'";

/// One source of an expression's value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Operand {
    /// An expression that reads no column.
    Constant(String),
    /// The names are in lower case.
    Column {
        table_name: String,
        name: String,
        /// What is computed from the column alone.
        expression: String,
        /// The result of `expression` is combined with other values.
        is_combined: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Operator {
    Equality,
    /// `<` and its negation, or else `<=` and its negation.
    Order {
        is_strict: bool,
    },
    /// `LIKE` or `GLOB`, with the pattern on the right.
    Pattern(&'static str),
    Assignment,
    /// The left side is read as a number or a condition.
    Number,
}

impl Operator {
    /// Returns the operator that tells the same values apart when its sides are exchanged.
    pub fn to_commuted(&self) -> Self {
        match self {
            Self::Order { is_strict } => Self::Order {
                is_strict: !is_strict,
            },
            other => other.clone(),
        }
    }
}

/// Each of `left` may meet each of `right`.
#[derive(Debug)]
pub struct Comparison {
    pub definition_index: usize,
    pub operator: Operator,
    pub left: Vec<Operand>,
    pub right: Vec<Operand>,
}

/// `definitions` are the name and the text of each object. Those that Tenure translated expect the stored forms,
/// and have no entry in the result.
pub fn list_comparisons(definitions: &[(&str, &str)]) -> Vec<Comparison> {
    let relations = definitions.iter().enumerate().filter(|(_, (_, sql))| {
        find_object_kind(sql).is_some_and(|it| it.is_any(&["TABLE", "VIRTUAL", "VIEW"]))
    });
    let mut analysis = Analysis {
        definitions,
        relation_indexes: relations
            .map(|(index, (name, _))| (name.to_ascii_lowercase(), index))
            .collect(),
        columns: HashMap::new(),
        definition_index: 0,
        is_translated: false,
        depth: 0,
        comparisons: Vec::new(),
    };
    (0..definitions.len()).for_each(|index| drop(analysis.visit_definition(index)));
    analysis.comparisons
}

fn find_object_kind(sql: &str) -> Option<Token<'_>> {
    Lexer::for_stored(sql).nth(1)
}

/// A token, or the whole of a parenthesis or `CASE`.
struct Item<'a> {
    token: Token<'a>,
    text: &'a str,
    children: Vec<Item<'a>>,
}

impl Item<'_> {
    fn is_any(&self, texts: &[&str]) -> bool {
        self.token.is_any(texts)
    }

    fn is_query(&self) -> bool {
        self.token.text == "(" && starts_query(&self.children)
    }

    /// SQLite also accepts a string as a name.
    fn get_name(&self) -> String {
        unquote_text(self.token.text).to_ascii_lowercase()
    }

    fn find_operator(&self) -> Option<Operator> {
        Some(match &*self.token.text.to_ascii_uppercase() {
            "=" | "==" | "<>" | "!=" | "IS" | "IN" => Operator::Equality,
            "<" | ">=" | "BETWEEN" => Operator::Order { is_strict: true },
            "<=" | ">" => Operator::Order { is_strict: false },
            "LIKE" => Operator::Pattern("LIKE"),
            "GLOB" => Operator::Pattern("GLOB"),
            "REGEXP" => Operator::Pattern("REGEXP"),
            _ => return None,
        })
    }

    fn ends_operand(&self) -> bool {
        self.is_any(&OPERAND_DELIMITERS)
            || self.is_any(&CLAUSE_KEYWORDS)
            || self.find_operator().is_some()
    }

    fn is_operator(&self) -> bool {
        self.token.kind == Kind::Symbol && !self.is_any(&["(", "."])
    }
}

/// Returns whether SQLite's `function` reads its argument at `index` as a number or a condition.
fn is_numeric_argument(function: &str, index: usize) -> bool {
    match function {
        "iif" | "if" | "cast" => index == 0,
        "lag" | "lead" | "nth_value" => index == 1,
        "substr" | "substring" => index > 0,
        _ => NUMERIC_FUNCTIONS.split(' ').any(|it| it == function),
    }
}

fn starts_query(items: &[Item<'_>]) -> bool {
    (items.first()).is_some_and(|it| it.is_any(&["SELECT", "VALUES", "WITH"]))
}

fn parse_items(sql: &str) -> Vec<Item<'_>> {
    let (mut items, mut groups) = (Vec::new(), Vec::<(Token<'_>, Vec<_>)>::new());
    for token in Lexer::for_stored(sql) {
        let is_field = items.last().is_some_and(|it: &Item<'_>| it.text == ".");
        let ends_group = |(start, _): &mut (Token<'_>, _)| {
            token.matches_text(if start.text == "(" { ")" } else { "END" }) && !is_field
        };
        if token.is_any(&["(", "CASE"]) {
            groups.push((token, std::mem::take(&mut items)));
        } else if let Some((start, siblings)) = groups.pop_if(ends_group) {
            let children = std::mem::replace(&mut items, siblings);
            items.push(Item {
                token: start,
                text: &sql[start.start..token.get_end_offset()],
                children: if groups.len() < MAX_DEPTH {
                    children
                } else {
                    Vec::new()
                },
            });
        } else {
            items.push(Item {
                token,
                text: token.text,
                children: Vec::new(),
            });
        }
    }
    items
}

fn render_items(items: &[Item<'_>]) -> String {
    Vec::from_iter(items.iter().map(|it| it.text)).join(" ")
}

fn split_list<'i, 'a>(items: &'i [Item<'a>]) -> impl Iterator<Item = &'i [Item<'a>]> {
    items.split(|it| it.text == ",").filter(|it| !it.is_empty())
}

/// The `FROM` of `IS DISTINCT FROM` starts none.
fn starts_clause(items: &[Item<'_>], index: usize) -> bool {
    items[index].is_any(&CLAUSE_KEYWORDS)
        && !items[..index]
            .last()
            .is_some_and(|it| it.is_any(&["DISTINCT", "."]))
}

/// Returns the content of the first clause with `keyword`.
fn find_clause<'i, 'a>(items: &'i [Item<'a>], keyword: &str) -> Option<&'i [Item<'a>]> {
    let mut starts = (0..items.len()).filter(|index| starts_clause(items, *index));
    let start = starts.find(|index| items[*index].is_any(&[keyword]))?;
    Some(&items[start + 1..starts.next().unwrap_or(items.len())])
}

/// Returns the operand at the start of `items`, and the items after it.
fn split_operand<'i, 'a>(items: &'i [Item<'a>]) -> (&'i [Item<'a>], &'i [Item<'a>]) {
    items.split_at(
        items
            .iter()
            .position(Item::ends_operand)
            .unwrap_or(items.len()),
    )
}

/// Returns whether the operand at `range` of `items` is a condition, or one of arithmetic.
fn is_read_as_number(items: &[Item<'_>], range: Range<usize>) -> bool {
    let (before, after) = (&items[..range.start], &items[range.end..]);
    let neighbors = [before.last(), after.first()];
    if neighbors
        .iter()
        .flatten()
        .any(|it| it.is_any(&ARITHMETIC_OPERATORS))
        || is_truth_test(after)
    {
        return true;
    }
    let is_compared = (neighbors.iter().flatten())
        .any(|it| it.find_operator().is_some() || it.is_operator() && it.text != ",");
    match (before, after) {
        _ if is_compared
            || items[range]
                .first()
                .is_some_and(|it| it.is_any(&["CONFLICT"])) =>
        {
            false
        }
        (_, [next, ..]) if next.is_any(&["NOT", "ISNULL", "NOTNULL"]) => false,
        ([.., first, second], _)
            if first.is_any(&["IS", "DISTINCT"]) && second.is_any(&["NOT", "FROM"]) =>
        {
            false
        }
        // A `CASE` with a subject compares it.
        ([first, .., last], [next, ..]) if last.is_any(&["WHEN"]) && next.is_any(&["THEN"]) => {
            first.is_any(&["WHEN"])
        }
        ([.., last], _) if last.is_any(&["WHERE", "HAVING", "ON", "WHEN", "AND", "OR", "NOT"]) => {
            true
        }
        _ => after.first().is_some_and(|it| it.is_any(&["AND", "OR"])),
    }
}

/// Returns whether `items` start with `IS [NOT] TRUE` or `IS [NOT] FALSE`.
fn is_truth_test(items: &[Item<'_>]) -> bool {
    let mut rest = items.iter().skip(1).skip_while(|it| it.is_any(&["NOT"]));
    items.first().is_some_and(|it| it.is_any(&["IS"]))
        && rest.next().is_some_and(|it| it.is_any(&["TRUE", "FALSE"]))
}

type Columns = Rc<Vec<(String, Vec<Operand>)>>;

#[derive(Default)]
struct Scope<'s> {
    /// By alias.
    relations: Vec<(String, Columns)>,
    common_tables: Vec<(String, Columns)>,
    /// The columns of the visited subqueries, by offset.
    subqueries: RefCell<HashMap<usize, Columns>>,
    outer: Option<&'s Scope<'s>>,
}

impl<'s> Scope<'s> {
    fn create_inner(&'s self) -> Self {
        Self {
            outer: Some(self),
            ..Self::default()
        }
    }

    fn iter_levels(&self) -> impl Iterator<Item = &Scope<'s>> {
        std::iter::successors(Some(self), |it| it.outer)
    }

    fn iter_columns(
        &self,
        qualifier: Option<String>,
    ) -> impl Iterator<Item = &(String, Vec<Operand>)> {
        (self.relations.iter())
            .filter(move |(alias, _)| qualifier.as_ref().is_none_or(|it| it == alias))
            .flat_map(|(_, columns)| columns.iter())
    }

    fn resolve_column(&self, qualifier: Option<String>, name: &str) -> Vec<Operand> {
        let mut levels = self.iter_levels().map(|level| {
            Vec::from_iter(
                level
                    .iter_columns(qualifier.clone())
                    .filter(|it| it.0 == name),
            )
        });
        let columns = levels.find(|it| !it.is_empty()).unwrap_or_default();
        columns.into_iter().flat_map(|it| it.1.clone()).collect()
    }
}

struct Analysis<'d> {
    definitions: &'d [(&'d str, &'d str)],
    /// By lowercase name.
    relation_indexes: HashMap<String, usize>,
    /// By the index of each visited definition.
    columns: HashMap<usize, Columns>,
    definition_index: usize,
    is_translated: bool,
    depth: usize,
    comparisons: Vec<Comparison>,
}

impl Analysis<'_> {
    fn run_nested<T: Default>(&mut self, visit: impl FnOnce(&mut Self) -> T) -> T {
        self.depth += 1;
        let result = if self.depth <= MAX_DEPTH {
            visit(self)
        } else {
            T::default()
        };
        self.depth -= 1;
        result
    }

    fn add_comparison(&mut self, operator: Operator, left: Vec<Operand>, right: Vec<Operand>) {
        // Both sides combine the same columns, as those of `OLD` and `NEW`, so each column meets only itself.
        let is_symmetric = operator == Operator::Equality
            && left == right
            && (left.iter()).all(|it| {
                matches!(
                    it,
                    Operand::Column {
                        is_combined: true,
                        ..
                    }
                )
            });
        if !(self.is_translated || is_symmetric || left.is_empty() || right.is_empty()) {
            let definition_index = self.definition_index;
            self.comparisons.push(Comparison {
                definition_index,
                operator,
                left,
                right,
            });
        }
    }

    fn find_relation(&mut self, name: &str, scope: &Scope<'_>) -> Columns {
        let mut common_tables = scope
            .iter_levels()
            .flat_map(|it| it.common_tables.iter().rev());
        match (
            common_tables.find(|it| it.0 == name),
            self.relation_indexes.get(name),
        ) {
            (Some((_, columns)), _) => columns.clone(),
            (None, Some(&index)) => self.visit_definition(index),
            (None, None) => Columns::default(),
        }
    }

    /// Returns the columns of a table or view.
    fn visit_definition(&mut self, index: usize) -> Columns {
        if let Some(columns) = self.columns.get(&index) {
            return columns.clone();
        }
        self.columns.insert(index, Columns::default());
        let (name, sql) = self.definitions[index];
        let outer_state = (self.definition_index, self.is_translated);
        (self.definition_index, self.is_translated) = (index, sql.contains(MARKER_PREFIX));
        let columns = match find_object_kind(sql) {
            Some(kind) if kind.matches_text("TABLE") => self.visit_table(name, sql),
            Some(kind) if kind.matches_text("VIRTUAL") => self.visit_virtual_table(name, sql),
            Some(kind) if kind.matches_text("VIEW") => {
                let items = parse_items(sql);
                let start = items.iter().position(|it| it.is_any(&["AS"]));
                let (header, query) = items.split_at(start.map_or(0, |it| it + 1));
                let columns = self.visit_statement(query, &Scope::default());
                rename_columns(columns, header.iter().find(|it| it.token.text == "("))
            }
            _ => {
                self.visit_index_or_trigger(&parse_items(sql));
                Columns::default()
            }
        };
        (self.definition_index, self.is_translated) = outer_state;
        self.columns.insert(index, columns.clone());
        columns
    }

    fn visit_table(&mut self, name: &str, sql: &str) -> Columns {
        let Ok(Some(table)) = TableDefinition::parse_stored(sql) else {
            return Columns::default();
        };
        let table_name = name.to_ascii_lowercase();
        let columns = create_columns(
            name,
            table.columns.iter().map(|it| it.name.to_ascii_lowercase()),
        );
        let generated = table.columns.iter().filter_map(|it| it.generated.as_ref());
        for expression in table.iter_checks().chain(generated) {
            self.is_translated = expression.source.is_some();
            let scope = Scope {
                relations: vec![(table_name.clone(), columns.clone())],
                ..Scope::default()
            };
            self.visit_expressions(&parse_items(&expression.sql), &scope);
        }
        columns
    }

    fn visit_virtual_table(&mut self, name: &str, sql: &str) -> Columns {
        if let Some(content) = find_content_table(sql) {
            return self.run_nested(|it| {
                it.find_relation(&content.to_ascii_lowercase(), &Scope::default())
            });
        }
        let items = parse_items(sql);
        let arguments = split_list(items.last().map_or(&[], |it| &it.children));
        let columns = arguments.filter(|it| it.iter().all(|it| it.text != "="));
        // An auxiliary column of an R-tree starts with a sign.
        create_columns(
            name,
            columns
                .filter_map(|it| it.iter().find(|it| it.text != "+"))
                .map(Item::get_name),
        )
    }

    fn visit_index_or_trigger(&mut self, items: &[Item<'_>]) {
        let Some(start) = items.iter().position(|it| it.is_any(&["ON"])) else {
            return;
        };
        let ([_, _, Item { text: ".", .. }, table, rest @ ..] | [_, table, rest @ ..]) =
            &items[start..]
        else {
            return;
        };
        let mut scope = Scope::default();
        let columns = self.find_relation(&table.get_name(), &scope);
        let body_start = rest.iter().position(|it| it.is_any(&["BEGIN"]));
        let aliases = match body_start {
            Some(_) => vec!["new".to_owned(), "old".to_owned()],
            None => vec![table.get_name()],
        };
        scope.relations = Vec::from_iter(aliases.into_iter().map(|it| (it, columns.clone())));
        let (header, body) = rest.split_at(body_start.map_or(rest.len(), |it| it + 1));
        self.visit_expressions(header, &scope);
        for statement in body.split(|it| it.text == ";") {
            let mut scope = scope.create_inner();
            // The target of a `DELETE` is in its `FROM` clause.
            let start = match statement {
                [first, second, ..] if first.is_any(&["UPDATE"]) => {
                    Some(if second.is_any(&["OR"]) { 3 } else { 1 })
                }
                _ => statement
                    .iter()
                    .position(|it| it.is_any(&["INTO"]))
                    .map(|it| it + 1),
            };
            if let Some(target) = start.and_then(|it| statement.get(it)) {
                let columns = self.find_relation(&target.get_name(), &scope);
                let aliases = [target.get_name(), "excluded".to_owned()];
                scope.relations = Vec::from_iter(aliases.map(|it| (it, columns.clone())));
            }
            self.visit_statement(statement, &scope);
        }
    }

    /// Returns the columns of a query.
    fn visit_statement(&mut self, items: &[Item<'_>], outer: &Scope<'_>) -> Columns {
        self.run_nested(|analysis| {
            let mut scope = outer.create_inner();
            let items = analysis.add_common_tables(items, &mut scope);
            let mut columns: Option<Vec<(String, Vec<Operand>)>> = None;
            for term in items.split(|it| it.is_any(&COMPOUND_OPERATORS)) {
                let outputs = analysis.visit_term(term, &scope);
                let Some(columns) = &mut columns else {
                    columns = Some(outputs);
                    continue;
                };
                // No row of one term equals a row of the other if they have different constants.
                let is_disjoint = columns.iter().zip(&outputs).any(|((_, left), (_, right))| {
                    matches!(&right[..], [Operand::Constant(_)])
                        && !left.is_empty()
                        && left.iter().all(|it| is_constant(it) && *it != right[0])
                });
                for ((_, operands), (_, others)) in columns.iter_mut().zip(outputs) {
                    if !is_disjoint && !term.first().is_some_and(|it| it.is_any(&["ALL"])) {
                        // A constant is there to be a row of the result.
                        let [left, right] = [&*operands, &others].map(|it| {
                            Vec::from_iter(it.iter().filter(|it| !is_constant(it)).cloned())
                        });
                        analysis.add_comparison(Operator::Equality, left, right);
                    }
                    operands.extend(others);
                    remove_duplicates(operands);
                }
            }
            Rc::new(columns.unwrap_or_default())
        })
    }

    /// Returns the items after the `WITH` clause.
    fn add_common_tables<'i, 'a>(
        &mut self,
        items: &'i [Item<'a>],
        scope: &mut Scope<'_>,
    ) -> &'i [Item<'a>] {
        let Some(start) = items.iter().position(|it| it.is_any(&["WITH"])) else {
            return items;
        };
        let items = &items[start + 1..];
        let end = items.iter().position(|it| it.is_any(&["SELECT", "VALUES"]));
        let (tables, rest) = items.split_at(end.unwrap_or(items.len()));
        for table in split_list(tables) {
            let [name, names, .., query] = &table[usize::from(table[0].is_any(&["RECURSIVE"]))..]
            else {
                continue;
            };
            let names = Some(names).filter(|it| it.token.text == "(");
            // A recursive term reads the columns of the first pass. The depth bounds the repetitions.
            let may_recurse =
                self.depth < 8 && query.children.iter().any(|it| it.is_any(&["UNION"]));
            for _ in 0..=usize::from(may_recurse) {
                let columns = rename_columns(self.visit_statement(&query.children, scope), names);
                scope.common_tables.push((name.get_name(), columns));
            }
        }
        rest
    }

    fn visit_term(&mut self, items: &[Item<'_>], outer: &Scope<'_>) -> Vec<(String, Vec<Operand>)> {
        let mut scope = outer.create_inner();
        self.add_relations(find_clause(items, "FROM").unwrap_or_default(), &mut scope);
        let mut outputs: Vec<(String, Vec<Operand>)> = Vec::new();
        for row in split_list(find_clause(items, "VALUES").unwrap_or_default()) {
            for (index, value) in split_list(&row[0].children).enumerate() {
                if index == outputs.len() {
                    outputs.push((format!("column{}", index + 1), Vec::new()));
                }
                outputs[index].1.extend(self.trace_operands(value, &scope));
            }
        }
        for output in split_list(find_clause(items, "SELECT").unwrap_or_default()) {
            match &output[usize::from(output[0].is_any(&["DISTINCT", "ALL"]))..] {
                [Item { text: "*", .. }] => outputs.extend(scope.iter_columns(None).cloned()),
                [.., qualifier, _, Item { text: "*", .. }] => {
                    outputs.extend(scope.iter_columns(Some(qualifier.get_name())).cloned())
                }
                output @ [.., last] => {
                    outputs.push((last.get_name(), self.trace_operands(output, &scope)))
                }
                [] => {}
            }
        }
        // SQLite lets the other clauses name an output, unless a column has that name.
        let is_alias = |name: &String| scope.iter_columns(None).all(|it| it.0 != *name);
        let aliases = Vec::from_iter(outputs.iter().filter(|it| is_alias(&it.0)).cloned());
        scope.relations.push((String::new(), Rc::new(aliases)));
        self.visit_expressions(items, &scope);
        outputs
    }

    /// `items` is the content of a `FROM` clause.
    fn add_relations(&mut self, items: &[Item<'_>], scope: &mut Scope<'_>) {
        let mut is_natural = false;
        for source in items.split(|it| it.is_any(&[",", "JOIN"])) {
            let ([_, Item { text: ".", .. }, first, rest @ ..] | [first, rest @ ..]) = source
            else {
                continue;
            };
            let count = scope.relations.len();
            if first.token.text == "(" && !first.is_query() {
                self.run_nested(|analysis| analysis.add_relations(&first.children, scope));
            } else {
                let columns = match first.is_query() {
                    true => self.visit_subquery(first, scope),
                    false
                        if let [arguments, ..] = rest
                            && first.is_any(&["json_each", "json_tree"]) =>
                    {
                        self.trace_json_elements(first, arguments, scope)
                    }
                    false => self.find_relation(&first.get_name(), scope),
                };
                let alias = (rest.iter().find(|it| !it.is_any(&["AS", "("])))
                    .filter(|it| !it.ends_operand() && !it.is_any(&["USING", "INDEXED"]));
                scope
                    .relations
                    .push((alias.unwrap_or(first).get_name(), columns));
            }
            let listed_names = rest.array_windows().find(|[it, _]| it.is_any(&["USING"]));
            let listed_names = listed_names.map_or(&[][..], |[_, list]| &list.children);
            let (earlier, joined) = scope.relations.split_at(count);
            for (name, operands) in joined.iter().flat_map(|it| it.1.iter()) {
                if is_natural || listed_names.iter().any(|it| it.get_name() == *name) {
                    let others = earlier
                        .iter()
                        .flat_map(|it| it.1.iter())
                        .filter(|it| it.0 == *name);
                    let others = others.flat_map(|it| it.1.clone()).collect();
                    self.add_comparison(Operator::Equality, others, operands.clone());
                }
            }
            is_natural = rest.iter().any(|it| it.is_any(&["NATURAL"]));
        }
    }

    /// The least and the greatest text of a document stand for all of its elements.
    fn trace_json_elements(
        &mut self,
        function: &Item<'_>,
        arguments: &Item<'_>,
        scope: &Scope<'_>,
    ) -> Columns {
        let arguments = Vec::from_iter(
            split_list(&arguments.children).map(|it| self.trace_operands(it, scope)),
        );
        Rc::new(Vec::from(["key", "value", "atom"].map(|name| {
            let operands = ["min", "max"].map(|aggregate| {
                combine_operands(arguments.clone(), |texts| {
                    let (function, arguments) = (function.text, texts.join(", "));
                    format!("(SELECT {aggregate}({name}) FROM {function}({arguments}) WHERE typeof({name}) = 'text')")
                })
            });
            (name.to_owned(), operands.concat())
        })))
    }

    /// Visits `query` only once, although several comparisons may read it.
    fn visit_subquery(&mut self, query: &Item<'_>, scope: &Scope<'_>) -> Columns {
        if let Some(columns) = scope.subqueries.borrow().get(&query.token.start) {
            return columns.clone();
        }
        let columns = self.visit_statement(&query.children, scope);
        (scope.subqueries.borrow_mut()).insert(query.token.start, columns.clone());
        columns
    }

    /// Records the operands in `items` that are read as numbers or conditions.
    fn add_numeric_uses(&mut self, items: &[Item<'_>], scope: &Scope<'_>) {
        let mut start = 0;
        for operand in items.split(|it| it.ends_operand() || it.is_operator()) {
            let range = start..start + operand.len();
            start = range.end + 1;
            let arguments = match operand {
                [function, list, ..] if function.token.is_name() && !list.is_query() => {
                    let name = function.get_name();
                    let arguments = (split_list(&list.children).enumerate())
                        .filter(|(index, it)| !it.is_empty() && is_numeric_argument(&name, *index))
                        .map(|(_, it)| &it[usize::from(it[0].is_any(&["DISTINCT", "ALL"]))..]);
                    arguments.collect()
                }
                _ => Vec::new(),
            };
            let operand = is_read_as_number(items, range).then_some(operand);
            for value in arguments.into_iter().chain(operand) {
                let operands = self.trace_operands(value, scope);
                self.add_comparison(
                    Operator::Number,
                    operands,
                    vec![Operand::Constant("0".into())],
                );
            }
        }
    }

    fn visit_expressions(&mut self, items: &[Item<'_>], scope: &Scope<'_>) {
        self.add_numeric_uses(items, scope);
        let mut is_in_assignments = false;
        for (index, item) in items.iter().enumerate() {
            if starts_clause(items, index) {
                is_in_assignments = item.is_any(&["SET"]);
            }
            if item.is_query() {
                self.visit_subquery(item, scope);
            } else {
                self.run_nested(|analysis| analysis.visit_expressions(&item.children, scope));
            }
            if item.is_any(&["CASE"]) {
                let operands = self.trace_operands(split_operand(&item.children).0, scope);
                let values = self.trace_branches(item, &["WHEN"], scope);
                self.add_comparison(Operator::Equality, operands, values);
            } else if let Some(next) = items.get(index + 1).filter(|_| item.is_any(&["nullif"]))
                && let [left, right] = Vec::from_iter(split_list(&next.children))[..]
            {
                let [left, right] = [left, right].map(|it| self.trace_operands(it, scope));
                self.add_comparison(Operator::Equality, left, right);
            }
            // These calls are conditions without an operator.
            if let Some(next) = items
                .get(index + 1)
                .filter(|_| item.is_any(&["like", "glob", "instr"]))
                && !next.is_query()
                && split_list(&next.children).count() > 1
            {
                let operands = self.trace_call(item, &next.children, scope);
                let operands = operands.into_iter().filter(|it| {
                    matches!(
                        it,
                        Operand::Column {
                            is_combined: false,
                            ..
                        }
                    )
                });
                self.add_comparison(
                    Operator::Equality,
                    operands.collect(),
                    vec![Operand::Constant("0".into())],
                );
            }
            let Some(mut operator) = item
                .find_operator()
                .filter(|_| !is_truth_test(&items[index..]))
            else {
                continue;
            };
            let end =
                index - usize::from(items[..index].last().is_some_and(|it| it.is_any(&["NOT"])));
            let delimiter = items[..end].iter().rposition(Item::ends_operand);
            if is_in_assignments && delimiter.is_some_and(|it| items[it].is_any(&["SET", ","])) {
                operator = Operator::Assignment;
            }
            let left = &items[delimiter.map_or(0, |it| it + 1)..end];
            let rest = &items[index + 1..];
            let start = rest
                .iter()
                .position(|it| !it.is_any(&["NOT", "DISTINCT", "FROM"]));
            let (right, rest) = split_operand(&rest[start.unwrap_or_default()..]);
            let fields = [left, right].map(|operand| self.trace_fields(operand, scope));
            let [left_fields, mut right_fields] = fields;
            let mut upper_bounds = Vec::new();
            if let [table] = right
                && item.is_any(&["IN"])
                && table.token.is_name()
            {
                let columns = self.find_relation(&table.get_name(), scope);
                right_fields = columns.iter().map(|it| it.1.clone()).collect();
            } else if item.is_any(&["BETWEEN"])
                && let [_, rest @ ..] = rest
            {
                upper_bounds = self.trace_fields(split_operand(rest).0, scope);
            }
            let ignores_case = [left, right]
                .into_iter()
                .flatten()
                .any(|it| it.is_any(&["NOCASE"]));
            let fold_case = |operands: Vec<Operand>| match ignores_case {
                true => wrap_operands(operands, |it| format!("lower({it})")),
                false => operands,
            };
            let field_count = left_fields.len();
            for (index, left) in left_fields.into_iter().enumerate() {
                let right = right_fields.iter().skip(index).step_by(field_count);
                let right = right.flatten().cloned().collect();
                let left = fold_case(left);
                if let Some(bound) = upper_bounds.get(index) {
                    self.add_comparison(
                        operator.to_commuted(),
                        left.clone(),
                        fold_case(bound.clone()),
                    );
                }
                self.add_comparison(operator.clone(), left, fold_case(right));
            }
        }
    }

    /// Traces each field of a row value, a list or a subquery, or else the one value of `items`.
    fn trace_fields(&mut self, items: &[Item<'_>], scope: &Scope<'_>) -> Vec<Vec<Operand>> {
        match items {
            [query] if query.is_query() => self
                .visit_subquery(query, scope)
                .iter()
                .map(|it| it.1.clone())
                .collect(),
            [list] if list.token.text == "(" => self.run_nested(|analysis| {
                split_list(&list.children)
                    .flat_map(|it| analysis.trace_fields(it, scope))
                    .collect()
            }),
            _ => vec![self.trace_operands(items, scope)],
        }
    }

    /// Traces the operands after `keywords` in the expression `case`.
    fn trace_branches(
        &mut self,
        case: &Item<'_>,
        keywords: &[&str],
        scope: &Scope<'_>,
    ) -> Vec<Operand> {
        let items = &case.children;
        let starts = (0..items.len()).filter(|index| items[*index].is_any(keywords));
        Vec::from_iter(starts.flat_map(|start| {
            let rest = &items[start + 1..];
            let length = rest
                .iter()
                .position(|it| it.is_any(&["WHEN", "THEN", "ELSE"]));
            self.trace_operands(&rest[..length.unwrap_or(rest.len())], scope)
        }))
    }

    /// `items` is an expression with an optional alias. A condition has no operands, since its value has one form.
    fn trace_operands(&mut self, items: &[Item<'_>], scope: &Scope<'_>) -> Vec<Operand> {
        let (items, rest) = split_operand(items);
        if rest.first().is_some_and(|it| !it.is_any(&["AS"])) {
            return Vec::new();
        }
        let is_operator = Item::is_operator;
        let mut operands = self.run_nested(|analysis| match items.iter().any(is_operator) {
            false => analysis.trace_primary(items, scope),
            true => {
                let parts = items.chunk_by(|left, right| !is_operator(left) && !is_operator(right));
                let parts = parts.map(|part| match is_operator(&part[0]) {
                    true => vec![Operand::Constant(part[0].text.to_owned())],
                    false => analysis.trace_primary(part, scope),
                });
                combine_operands(parts.collect(), |texts| format!("({})", texts.join(" ")))
            }
        });
        remove_duplicates(&mut operands);
        operands
    }

    /// Ignores a collation, a window or an alias at the end of `items`.
    fn trace_primary(&mut self, items: &[Item<'_>], scope: &Scope<'_>) -> Vec<Operand> {
        const CONSTANTS: [&str; 6] = [
            "NULL",
            "TRUE",
            "FALSE",
            "CURRENT_DATE",
            "CURRENT_TIME",
            "CURRENT_TIMESTAMP",
        ];
        match items {
            [] => Vec::new(),
            [
                _,
                Item { text: ".", .. },
                qualifier,
                Item { text: ".", .. },
                name,
                ..,
            ]
            | [qualifier, Item { text: ".", .. }, name, ..] => {
                scope.resolve_column(Some(qualifier.get_name()), &name.get_name())
            }
            [case, ..] if case.is_any(&["CASE"]) => {
                self.trace_branches(case, &["THEN", "ELSE"], scope)
            }
            [group, ..] if group.token.text == "(" => {
                self.trace_fields(&items[..1], scope).concat()
            }
            [function, arguments, ..] if arguments.token.text == "(" => {
                self.trace_call(function, &arguments.children, scope)
            }
            [name, ..] if name.token.is_name() && !name.is_any(&CONSTANTS) => {
                scope.resolve_column(None, &name.get_name())
            }
            [literal, ..] => vec![Operand::Constant(literal.text.to_owned())],
        }
    }

    fn trace_call(
        &mut self,
        function: &Item<'_>,
        items: &[Item<'_>],
        scope: &Scope<'_>,
    ) -> Vec<Operand> {
        if function.is_any(&["count", "EXISTS"]) {
            return Vec::new();
        }
        let skipped_count = items
            .iter()
            .take_while(|it| it.is_any(&["DISTINCT"]))
            .count();
        let arguments =
            split_list(&items[skipped_count..]).map(|it| self.trace_operands(it, scope));
        let mut arguments = Vec::from_iter(arguments);
        let name = function.text;
        if function.is_any(&SELECTING_FUNCTIONS) {
            arguments.drain(..usize::from(function.is_any(&["iif", "if"])).min(arguments.len()));
            return arguments.concat();
        } else if function.is_any(&["CAST"]) {
            let type_clause = render_items(split_operand(items).1);
            return wrap_operands(arguments.concat(), |it| format!("CAST({it} {type_clause})"));
        } else if function.is_any(&TIME_FUNCTIONS) {
            // Whether the clock's fraction ends in a zero, and so has another form, is chance.
            let is_known = |argument: &Vec<Operand>| matches!(&argument[..], [Operand::Constant(sql)] if !sql.contains("%f") && !sql.contains("subsec"));
            if !arguments.iter().all(is_known) {
                arguments.truncate(usize::from(function.is_any(&["strftime"])));
                arguments.push(vec![Operand::Constant(SAMPLE_TIME.to_owned())]);
            }
        }
        combine_operands(arguments, |texts| format!("{name}({})", texts.join(", ")))
    }
}

fn create_columns(table_name: &str, names: impl Iterator<Item = String>) -> Columns {
    Rc::new(Vec::from_iter(names.map(|name| {
        let operand = Operand::Column {
            table_name: table_name.to_ascii_lowercase(),
            name: name.clone(),
            expression: COLUMN_PARAMETER.to_owned(),
            is_combined: false,
        };
        (name, vec![operand])
    })))
}

fn is_constant(operand: &Operand) -> bool {
    matches!(operand, Operand::Constant(_))
}

fn remove_duplicates(operands: &mut Vec<Operand>) {
    // The columns come first, so that a long list of constants displaces none.
    operands.sort_by(|left, right| right.cmp(left));
    operands.dedup();
    operands.truncate(MAX_OPERAND_COUNT);
}

fn rename_columns(mut columns: Columns, names: Option<&Item<'_>>) -> Columns {
    let names = split_list(names.map_or(&[], |it| &it.children));
    for (column, name) in Rc::make_mut(&mut columns).iter_mut().zip(names) {
        column.0 = name[0].get_name();
    }
    columns
}

fn wrap_operands(mut operands: Vec<Operand>, render: impl Fn(&str) -> String) -> Vec<Operand> {
    for operand in &mut operands {
        match operand {
            Operand::Column {
                expression,
                is_combined,
                ..
            } if !*is_combined => {
                *is_combined = expression.len() > MAX_EXPRESSION_SIZE;
                *expression = render(expression);
            }
            Operand::Constant(sql) if sql.len() <= MAX_EXPRESSION_SIZE => *sql = render(sql),
            _ => {}
        }
    }
    operands
}

/// Returns the operands of the expression that `render` builds from one text for each of `parts`.
fn combine_operands(
    mut parts: Vec<Vec<Operand>>,
    render: impl Fn(&[&str]) -> String,
) -> Vec<Operand> {
    let constants = Vec::from_iter(parts.iter().map(|part| match &part[..] {
        [Operand::Constant(sql)] => Some(sql.clone()),
        _ => None,
    }));
    match Vec::from_iter((0..parts.len()).filter(|index| constants[*index].is_none()))[..] {
        [] if parts.is_empty() => vec![Operand::Constant(render(&[]))],
        ref indexes @ ([] | [_]) => {
            let variable_index = indexes.first().copied().unwrap_or(0);
            wrap_operands(parts.swap_remove(variable_index), |variable| {
                let mut texts =
                    Vec::from_iter(constants.iter().map(|it| it.as_deref().unwrap_or_default()));
                texts[variable_index] = variable;
                render(&texts)
            })
        }
        _ => Vec::from_iter(parts.into_iter().flatten().filter_map(|mut operand| {
            let Operand::Column { is_combined, .. } = &mut operand else {
                return None;
            };
            *is_combined = true;
            Some(operand)
        })),
    }
}
