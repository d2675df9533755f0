//! Finds and replaces the function calls and the `COLLATE` operators of a stored definition.

use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;

/// A name before a parenthesis is no function if it follows one of these.
const NAMING_KEYWORDS: [&str; 6] = ["TABLE", "VIEW", "INTO", "REFERENCES", "WITH", "RECURSIVE"];

pub(super) enum Node<'a> {
    /// `name` is in lower case. A keyword before a parenthesis also counts as a name.
    Call {
        name: &'a str,
        arguments: &'a [&'a str],
    },
    /// `operand` is `None` in the definition of a column.
    Collate {
        name: &'a str,
        operand: Option<&'a str>,
    },
}

/// An open parenthesis or `CASE`. Offsets are in the output.
struct Group {
    /// Where the operand that the group ends starts.
    start: usize,
    /// Where the name before the parenthesis starts.
    call_start: usize,
    function_name: Option<String>,
    /// The offsets of the parenthesis and of each comma. Empty for `CASE`.
    separators: Vec<usize>,
}

/// Replaces each node for which `replace` returns text, inner nodes first. It does not recurse, so
/// it is safe on the text of any file.
pub(super) fn rewrite_nodes(
    sql: &str,
    mut replace: impl FnMut(Node<'_>) -> Option<String>,
) -> String {
    let is_table = sql.starts_with("CREATE TABLE");
    let mut is_before_index_keys =
        sql.starts_with("CREATE INDEX") || sql.starts_with("CREATE UNIQUE");
    let (mut output, mut groups) = (String::new(), Vec::<Group>::new());
    // `name_start` is the offset of the previous token, if a parenthesis would make that a function.
    let (mut copied_end, mut operand_start, mut name_start) = (0, 0, None);
    let (mut tokens, mut previous_text) = (Lexer::for_stored(sql), "");
    while let Some(token) = tokens.next() {
        let previous_end = output.len();
        output.push_str(&sql[copied_end..token.get_end_offset()]);
        copied_end = token.get_end_offset();
        let (offset, mut replacement) = (output.len() - token.text.len(), None);
        if token.is_any(&["(", "CASE"]) {
            let is_parenthesis = token.matches_text("(");
            let call_start =
                name_start.filter(|_| is_parenthesis && !std::mem::take(&mut is_before_index_keys));
            // Generated calls have no space before their parenthesis, and keywords have one.
            let start = match call_start {
                _ if ["OVER", "FILTER"].contains(&previous_text) => operand_start,
                Some(start) if previous_end == offset => start,
                _ => offset,
            };
            groups.push(Group {
                start,
                call_start: call_start.unwrap_or(offset),
                function_name: call_start.map(|_| unquote_text(previous_text).to_ascii_lowercase()),
                separators: Vec::from_iter(is_parenthesis.then_some(offset)),
            });
        } else if token.is_any(&[",", ")"])
            && let Some(group) = groups.last_mut()
        {
            group.separators.push(offset);
            if let Some(group) = groups.pop_if(|_| token.matches_text(")")) {
                operand_start = group.start;
                let arguments = group
                    .separators
                    .windows(2)
                    .map(|ends| output[ends[0] + 1..ends[1]].trim_start());
                let arguments = &Vec::from_iter(
                    arguments.filter(|argument| Lexer::for_stored(argument).next().is_some()),
                );
                let text = group.function_name.and_then(|name| {
                    replace(Node::Call {
                        name: &name,
                        arguments,
                    })
                });
                replacement = text.map(|text| (group.call_start, text));
            }
        } else if let Some(group) =
            groups.pop_if(|group| token.matches_text("END") && group.separators.is_empty())
        {
            operand_start = group.start;
        } else if token.matches_text("COLLATE")
            && let Some(name) = tokens.next()
        {
            output.push_str(&sql[copied_end..name.get_end_offset()]);
            copied_end = name.get_end_offset();
            let start = (!is_table || groups.len() > 1).then_some(operand_start);
            let operand = start.map(|start| &output[start..previous_end]);
            let text = replace(Node::Collate {
                name: name.text,
                operand,
            });
            replacement = text.map(|text| (start.unwrap_or(previous_end), text));
        } else if !token.matches_text(".")
            && previous_text != "."
            && !token.is_any(&["OVER", "FILTER"])
        {
            operand_start = offset;
        }
        let is_named = NAMING_KEYWORDS
            .iter()
            .any(|keyword| keyword.eq_ignore_ascii_case(previous_text));
        name_start =
            (token.is_name() && !is_named && !token.matches_text("COLLATE")).then_some(offset);
        previous_text = token.text;
        if let Some((start, text)) = replacement {
            output.replace_range(start.., &text);
            operand_start = start;
        }
    }
    output + &sql[copied_end..]
}
