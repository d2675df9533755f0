//! The `search_path` parameter, and lists of names in the same syntax.

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::Settings;

use crate::identifier::MAX_NAME_LENGTH;
use crate::quoting::format_name;

pub const SEARCH_PATH_PARAMETER: &str = "search_path";
/// The path at a portal's `Bind` or `DECLARE`, if the session's differs. No parameter can have this name.
pub const BOUND_PATH_ENTRY: &str = "Bound path";
pub const PUBLIC_SCHEMA: &str = "public";

/// The schemas in which a name without one is looked up, in order. They need not exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchPath(Option<Vec<String>>);

impl SearchPath {
    /// Only `public`.
    pub const DEFAULT: Self = Self(None);
    pub const EMPTY: Self = Self(Some(Vec::new()));

    /// Returns `None` for a syntax error. No schema can have the user's name, so `$user` is dropped.
    pub fn parse(text: &str) -> Option<Self> {
        let mut names = parse_names(text, ',')?;
        names.retain(|name| !matches!(&**name, "" | "$user"));
        Some(Self(Some(names).filter(|names| *names != [PUBLIC_SCHEMA])))
    }

    pub fn from_settings(settings: &Settings) -> Self {
        (settings.get(SEARCH_PATH_PARAMETER).and_then(Self::parse)).unwrap_or(Self::DEFAULT)
    }

    /// Returns the path for the names in a statement's own text. Its routines use [`Self::from_settings`].
    pub fn for_translation(settings: &Settings) -> Self {
        (settings.get(BOUND_PATH_ENTRY).and_then(Self::parse))
            .unwrap_or_else(|| Self::from_settings(settings))
    }

    /// Returns whether `schema` is searched before `pg_catalog`, which is first unless the path names it.
    pub fn precedes_catalog(&self, schema: &str) -> bool {
        let find_index = |name| self.iter_schemas().position(|it| it == name);
        find_index(schema)
            .zip(find_index("pg_catalog"))
            .is_some_and(|(index, catalog_index)| index < catalog_index)
    }

    /// The inverse of [`Self::parse`].
    pub fn format_setting(&self) -> String {
        match self.0.as_deref() {
            None => "\"$user\", public".to_owned(),
            Some([]) => "\"\"".to_owned(),
            Some(names) => Vec::from_iter(names.iter().map(|it| format_name(it))).join(", "),
        }
    }

    pub fn iter_schemas(&self) -> impl Iterator<Item = &str> {
        let names = self.0.iter().flatten().map(String::as_str);
        names.chain(self.0.is_none().then_some(PUBLIC_SCHEMA))
    }
}

/// Splits `text` at each `separator` outside double quotes, and folds the other names to lower case.
pub fn parse_names(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim_ascii());
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_ascii_start();
        }
        let mut name = String::new();
        if !rest.starts_with('"') {
            let length = rest
                .find(|it: char| it == separator || it.is_ascii_whitespace())
                .unwrap_or(rest.len());
            name = Some(rest[..length].to_ascii_lowercase()).filter(|_| length > 0)?;
            rest = &rest[length..];
        }
        while let Some(tail) = rest.strip_prefix('"') {
            let part;
            (part, rest) = tail.split_once('"')?;
            name.extend([part, if rest.starts_with('"') { "\"" } else { "" }]);
        }
        name.truncate(name.floor_char_boundary(MAX_NAME_LENGTH));
        names.push(name);
        rest = rest.trim_ascii_start();
    }
    Some(names)
}
