//! Makes a statement of a `RETURN` or `BEGIN ATOMIC` body independent of the columns that its tables gain.

use std::collections::HashSet;

use tenure_protocol::SqlError;

use super::edits::{Edit, SourceTokens, apply_edits};
use super::{Form, resolve_plainly, select_edits};
use crate::resolve::NameUse;
use crate::routines::Variables;
use crate::schema::Schema;

/// Numbers the parameters in `text`, qualifies its columns and expands each `*`, wherever its translation stays the same.
/// With `keeps_unread_stars`, a `*` stays if its columns matter only where a name reads them.
pub(crate) fn qualify_statement(
    text: &str,
    parameters: &dyn Variables,
    keeps_unread_stars: bool,
    schema: Schema<'_>,
) -> Result<String, SqlError> {
    let (form, tokens) = (Form::Statement(parameters), SourceTokens::new(text));
    let has_table =
        (0..tokens.tokens.len()).any(|it| tokens.is_at(it, &["FROM", "TABLE", "INTO", "UPDATE"]));
    let Some(expected) = has_table
        .then(|| resolve_plainly(form, text, schema))
        .transpose()?
        .flatten()
    else {
        return Ok(text.to_owned());
    };
    let parameter_names =
        HashSet::<_>::from_iter(expected.log.uses.iter().filter_map(|it| match it {
            NameUse::Parameter { name, .. } => Some(name),
            _ => None,
        }));
    // The aliases come first, so that each later edit keeps the name of its result column.
    let aliases = expected.log.uses.iter().filter_map(|it| match it {
        NameUse::UnnamedItem {
            select_offset,
            index,
            name,
        } if parameter_names.contains(name) => Some(tokens.add_alias(*select_offset, *index, name)),
        _ => None,
    });
    let replacements = expected.log.uses.iter().filter_map(|it| match it {
        NameUse::Parameter { range, index, .. } => Some(Edit::replace_range(
            range.clone(),
            format!("${}", index + 1),
        )),
        NameUse::Star {
            is_unread: true, ..
        } if keeps_unread_stars && !expected.log.reads_positions => None,
        _ => tokens.expand_columns(it),
    });
    let keeps_meaning = |edits: &[Edit]| {
        Ok(resolve_plainly(form, &apply_edits(text, edits), schema)?
            .is_some_and(|it| it.sql == expected.sql))
    };
    let mut edits = Vec::from_iter(aliases.chain(replacements));
    if !keeps_meaning(&edits)? {
        edits = select_edits(edits, keeps_meaning)?;
    }
    Ok(apply_edits(text, &edits))
}
