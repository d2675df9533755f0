//! PostgreSQL has the objects of an extension in `public`, which a dump's `search_path` lacks.

use tenure_sql_core::builtins::find_extension;
use tenure_sql_core::lexer::Lexer;

use super::builtins::OPERATOR_CLASSES;
use super::names::Names;
use crate::parse::parse_query;

pub(super) fn is_extension_function(name: &str) -> bool {
    find_extension(name).is_some()
}

/// Returns whether `text` is a query in which the name at `offset` can have no schema, as that of an alias or a common table.
fn is_alias(text: &str, offset: usize) -> bool {
    let query = text.trim_end_matches(';');
    parse_query(query).is_ok()
        && parse_query(&format!("{}public.{}", &query[..offset], &query[offset..])).is_err()
}

impl Names<'_> {
    fn has_extension(&self, name: &str) -> bool {
        self.catalog.extensions.iter().any(|it| it.name == name)
    }

    pub fn format_operator_class(&self, name: &str) -> String {
        match self.is_public_schema_searched() || OPERATOR_CLASSES.iter().any(|it| it.name == name)
        {
            true => name.to_owned(),
            false => format!("public.{name}"),
        }
    }

    /// Adds the schema to the functions and the types of extensions in the definition `text`.
    pub fn qualify_extension_names(&self, text: String) -> String {
        if self.catalog.extensions.is_empty() || self.is_public_schema_searched() {
            return text;
        }
        let (tokens, mut offsets) = (Vec::from_iter(Lexer::new(&text)), Vec::new());
        // Whether each open parenthesis follows `CAST`.
        let mut are_casts = Vec::new();
        for (index, token) in tokens.iter().enumerate() {
            let follows = |texts: &[&str]| index > 0 && tokens[index - 1].is_any(texts);
            let next = tokens.get(index + 1);
            let is_type = token.matches_text("citext")
                && self.has_extension("citext")
                && (follows(&["::"])
                    || follows(&["AS"]) && are_casts.last() == Some(&true)
                    || next.is_some_and(|it| it.is_string()));
            let is_call = next.is_some_and(|it| it.text == "(")
                && !follows(&["AS", "WITH", "RECURSIVE", "INDEX", "TRIGGER"])
                && find_extension(&token.text.to_ascii_lowercase())
                    .is_some_and(|it| self.has_extension(it))
                && !is_alias(&text, token.start);
            offsets.extend(((is_type || is_call) && !follows(&["."])).then_some(token.start));
            match token.text {
                "(" => are_casts.push(follows(&["CAST"])),
                ")" => _ = are_casts.pop(),
                _ => {}
            }
        }
        offsets.into_iter().rev().fold(text, |mut text, offset| {
            text.insert_str(offset, "public.");
            text
        })
    }
}
