//! The names in the output of `EXPLAIN` that SQLite does not know.

use tenure_protocol::SqlError;
use tenure_sql::Translation;
use tenure_sql::lexer::Lexer;
use tenure_sql::schema::Namespace;

use super::Connection;
use crate::explain::Recorder;

impl Connection {
    /// Follows the compilation of `translation`. Runs on a coroutine.
    pub(super) fn find_explained_names(
        &self,
        recorder: &mut Recorder,
        translation: &Translation,
    ) -> Result<(), SqlError> {
        if let Some((_, table)) = &translation.written_table {
            let commands = ["Insert", "Update", "Delete"];
            let find_command = |token: tenure_sql::lexer::Token<'_>| {
                commands.into_iter().find(|it| token.matches_text(it))
            };
            let command = Lexer::new(&translation.statements[0]).find_map(find_command);
            recorder.names.change = Some((command.unwrap_or("Insert"), table.clone()));
        }
        for (name, is_temp) in recorder.list_tables() {
            let namespace = if is_temp {
                Namespace::Temp
            } else {
                Namespace::Main
            };
            let Some(table) = self
                .get_session_schema()
                .find_relation(Some(namespace), name.as_str())?
            else {
                continue;
            };
            for key in &table.unique_keys {
                let columns = Vec::from_iter(
                    key.column_indexes
                        .iter()
                        .map(|it| table.columns[*it].name.clone()),
                );
                let lists = [
                    (!columns.is_empty()).then_some(columns),
                    key.is_primary.then(Vec::new),
                ];
                (recorder.names.keys).extend(
                    lists
                        .into_iter()
                        .flatten()
                        .map(|it| ((name.clone(), it), key.name.clone())),
                );
            }
        }
        Ok(())
    }
}
