//! SQL's `DECLARE`, `FETCH` and `MOVE`. A cursor is a named portal, and a fetch executes it under a
//! row limit.

use std::rc::Rc;

use tenure_protocol::statement::{Format, Settings, TypeOid};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{CommandTag, EngineStatement, Fetch, OpenCursor, add_open_cursors};

use super::Session;
use super::batch::{Announcement, Response};
use super::portals::{Arguments, Portal};
use super::prepared::Prepared;
use super::statements::ResultOptions;
use crate::wire::{Interrupt, Outcome};

const QUERY: EngineStatement = EngineStatement {
    tag: CommandTag::SELECT,
    can_write: false,
};

impl Session {
    /// Returns the settings for an execution of `sql`, with the rows of `pg_cursors`.
    pub(super) fn create_settings(&self, sql: &[u8]) -> Settings {
        let settings = self.parameters.get_settings();
        let portals = self.portals.iter().filter(|(name, _)| !name.is_empty());
        if portals.clone().next().is_none() {
            return settings.clone();
        }
        let cursors = portals.map(|(name, portal)| OpenCursor {
            name: name.to_string(),
            is_holdable: portal.is_holdable(),
        });
        add_open_cursors(settings, sql, cursors)
    }

    /// Has the writer check a cursor's query and infer its types.
    pub(super) async fn describe_query(
        &mut self,
        sql: &str,
        parameter_types: Vec<TypeOid>,
    ) -> Outcome<Rc<Prepared>> {
        let query = Prepared::new(
            sql,
            Some(QUERY),
            parameter_types,
            self.get_literal_context(),
        );
        self.request_description(&query);
        self.run_batch().await?;
        Ok(query)
    }

    pub(super) async fn declare_cursor(
        &mut self,
        name: &str,
        is_held: bool,
        sql: &str,
        parameter_types: Vec<TypeOid>,
        arguments: Arguments,
    ) -> Outcome {
        self.check_not_failed()?;
        if !self.is_running_script && !is_held {
            self.check_in_block("DECLARE CURSOR")?;
        }
        let query = self.describe_query(sql, parameter_types).await?;
        let mut portal = Portal::new(query, arguments, self.parameters.get_settings().clone());
        self.check_named_portal(name, &portal)?;
        if is_held {
            self.hold_rows(&mut portal).await?;
        } else {
            // The query starts at the first fetch, which chooses its formats. Its snapshot starts now.
            self.push_declaration(&mut portal);
        }
        self.portals.insert(name.into(), portal);
        (self.batch).push_response(Response::Complete(CommandTag("DECLARE CURSOR")));
        Ok(())
    }

    /// Returns the query of the portal `name`, with its description.
    pub(super) async fn describe_cursor(&mut self, name: &str) -> Outcome<Rc<Prepared>> {
        let query = self.get_portal(name)?.statement.clone();
        if query.engine_statement.is_none() {
            let message = format!("portal \"{name}\" has a session statement, not a query");
            return Err(Interrupt::create_error(
                SqlState::FEATURE_NOT_SUPPORTED,
                message,
            ));
        }
        self.request_description(&query);
        self.run_batch().await?;
        Ok(query)
    }

    pub(super) async fn fetch_from_cursor(
        &mut self,
        fetch: Fetch,
        options: ResultOptions,
    ) -> Outcome {
        let query = self.describe_cursor(&fetch.name).await?;
        if fetch.tag == CommandTag::FETCH {
            let portal = self.get_portal(&fetch.name)?;
            if !portal.is_started() {
                portal.result_formats.clone_from(&options.formats);
            }
            let has_same_format = |index| {
                Format::select(&portal.result_formats, index)
                    == Format::select(&options.formats, index)
            };
            if !(0..query.get_columns().len()).all(has_same_format)
                || options.types.is_some() && options.types != query.get_result_types()
            {
                let message = format!(
                    "cursor \"{}\" has other result types or formats",
                    fetch.name
                );
                let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
                let hint = "Prepare FETCH after DECLARE, and fetch all rows in one format.";
                return Err(error.with_hint(hint).into());
            }
            if matches!(options.announcement, Announcement::IfAny) {
                (self.batch).push_response(Response::PortalDescription(query, Vec::new()));
            }
        }
        let row_count = fetch.row_count.map_or(0, Into::into);
        Box::pin(self.execute_portal(&fetch.name, row_count, Some(fetch.tag))).await
    }
}
