//! The grammar of `LIKE` in `CREATE TABLE`.

use tenure_protocol::SqlError;

use super::{Parser, QualifiedName};

#[rustfmt::skip]
const OPTIONS: [&str; 9] = [
    "COMMENTS", "COMPRESSION", "CONSTRAINTS", "DEFAULTS", "GENERATED", "IDENTITY", "INDEXES", "STATISTICS", "STORAGE",
];

#[derive(Clone)]
pub struct LikeClause {
    pub source: QualifiedName,
    /// The number of the table's own columns before it.
    pub position: usize,
    included_options: Vec<&'static str>,
}

impl LikeClause {
    /// `option` is a keyword in upper case.
    pub fn includes(&self, option: &str) -> bool {
        self.included_options.contains(&option)
    }
}

impl Parser<'_> {
    /// Consumes what follows `LIKE` into [`Self::like_clauses`].
    pub(super) fn take_like_clause(&mut self, position: usize) -> Result<(), SqlError> {
        let (source, mut included_options) = (self.take_qualified_name()?, Vec::new());
        while let Ok(action) = self.take_phrase(&["INCLUDING", "EXCLUDING"]) {
            let options = match self.accept("ALL") {
                true => OPTIONS.to_vec(),
                false => vec![self.take_phrase(&OPTIONS)?],
            };
            included_options.retain(|it| !options.contains(it));
            included_options.extend(options.into_iter().filter(|_| action == "INCLUDING"));
        }
        self.like_clauses.push(LikeClause {
            source,
            position,
            included_options,
        });
        Ok(())
    }
}
