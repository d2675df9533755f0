//! A session's run-time parameters: `SET`, `SHOW` and `RESET`.
//!
//! As in PostgreSQL, a change is undone if its transaction or savepoint rolls back, and a
//! `SET LOCAL` ends with its transaction. Values are shared and copied on write, so a snapshot is a
//! pointer and a transaction without `SET` costs nothing.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::statement::{IntervalStyle, Settings, Step, TimeZoneId, Timeouts};
use tenure_protocol::{IsolationName, ResourceLimits, SqlError, SqlState};

use super::image::SharedValues;
use crate::limits::{ALLOWANCE_SIZE, DatabaseLimits, MemoryCharge};
use crate::wire::backend;
use tenure_sql_core::settings::{
    self, APPLICATION_NAME, DEFINITIONS, IDLE_IN_TRANSACTION_TIMEOUT, LOCK_TIMEOUT,
    SESSION_AUTHORIZATION, STATEMENT_TIMEOUT, TIME_ZONE, TRANSACTION_TIMEOUT, find_definition,
    normalize_value, parse_milliseconds,
};
pub(super) use tenure_sql_core::settings::{
    DEFAULT_ISOLATION, DEFAULT_READ_ONLY, ISOLATION, READ_ONLY, format_boolean, get_canonical_name,
    iter_names, parse_boolean, parse_isolation,
};

const MAX_PARAMETER_COUNT: usize = 256;
/// Each change under a new savepoint keeps a copy of all values.
const MAX_SNAPSHOT_COUNT: usize = 1000;
/// This many small sets of values fit in a session's allowance.
const UNCHARGED_SET_COUNT: usize = 8;
/// What a set of values and each of its entries take, besides the text.
const SET_SIZE: usize = 1280;
const ENTRY_SIZE: usize = 128;

/// The values that differ from their defaults, by canonical name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Values {
    session: BTreeMap<SmolStr, SmolStr>,
    /// Overrides `session` until the transaction ends.
    local: BTreeMap<SmolStr, SmolStr>,
    #[serde(skip)]
    charge: Option<Rc<MemoryCharge>>,
}

impl Values {
    /// The session has `index` other sets. Text that they share counts for each, since an image copies it.
    fn charge_memory(
        &mut self,
        index: usize,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<(), SqlError> {
        let entries = self.session.iter().chain(&self.local);
        let size = entries.fold(SET_SIZE, |size, (name, value)| {
            size + ENTRY_SIZE + name.len() + value.len()
        });
        self.charge = None;
        if index >= UNCHARGED_SET_COUNT || size > ALLOWANCE_SIZE / UNCHARGED_SET_COUNT {
            let mut charge = limits.create_charge();
            charge.resize(size)?;
            self.charge = Some(Rc::new(charge));
        }
        Ok(())
    }

    fn get(&self, name: &str) -> Option<&str> {
        let value = self.local.get(name).or_else(|| self.session.get(name));
        (value.map(SmolStr::as_str)).or_else(|| Some(find_definition(name)?.default))
    }
}

pub(crate) struct Parameters {
    /// What the startup packet set, to which `RESET` returns. As in PostgreSQL, it also has an empty value for each
    /// custom parameter that the session has ever set.
    initial: Rc<Values>,
    current: Rc<Values>,
    /// What the client was last told.
    reported: Option<Rc<Values>>,
    /// The values before the transaction's first change, and at each savepoint since then.
    snapshots: Vec<(Option<String>, Rc<Values>)>,
    resource_limits: ResourceLimits,
    /// The `statement_timeout` in effect, if the database's limit overrides the session's value.
    limited_statement_timeout: Option<SmolStr>,
    /// Derived from `current`, since every request needs them.
    timeouts: Timeouts,
    transaction_timeout_ms: u32,
    time_zone: TimeZoneId,
    interval_style: IntervalStyle,
    is_read_only_by_default: bool,
    current_isolation: Option<IsolationName>,
    committed_isolation: Option<IsolationName>,
    settings: Settings,
    settings_checksum: u32,
}

/// [`Parameters`] with indexes into `values`.
#[derive(Serialize, Deserialize)]
pub(super) struct ParametersImage {
    values: Vec<Values>,
    initial: usize,
    current: usize,
    reported: Option<usize>,
    snapshots: Vec<(Option<String>, usize)>,
}

impl ParametersImage {
    pub fn charge_memory(mut self, limits: &Arc<DatabaseLimits>) -> Result<Self, SqlError> {
        for (index, values) in self.values.iter_mut().enumerate() {
            values.charge_memory(index, limits)?;
        }
        Ok(self)
    }

    /// Returns `None` if an index is out of range.
    pub fn restore(self) -> Option<Parameters> {
        let values: Vec<_> = self.values.into_iter().map(Rc::new).collect();
        let get_values = |index: usize| values.get(index).cloned();
        let snapshots = self.snapshots.into_iter();
        let mut parameters = Parameters {
            initial: get_values(self.initial)?,
            current: get_values(self.current)?,
            reported: self.reported.and_then(get_values),
            snapshots: snapshots
                .map(|(name, index)| Some((name, get_values(index)?)))
                .collect::<Option<_>>()?,
            resource_limits: ResourceLimits::DEFAULT,
            limited_statement_timeout: None,
            timeouts: Timeouts::default(),
            transaction_timeout_ms: 0,
            time_zone: TimeZoneId::default(),
            interval_style: Default::default(),
            is_read_only_by_default: false,
            current_isolation: None,
            committed_isolation: None,
            settings: Settings::default(),
            settings_checksum: 0,
        };
        parameters.update_derived_values();
        Some(parameters)
    }
}

impl Parameters {
    pub fn new(
        user: &str,
        settings: &[(String, String)],
        limits: &Arc<DatabaseLimits>,
    ) -> Result<Self, SqlError> {
        let mut values = Values::default();
        values
            .session
            .insert(SESSION_AUTHORIZATION.into(), user.into());
        let mut parameters = Self {
            initial: Rc::default(),
            current: Rc::new(values),
            reported: None,
            snapshots: Vec::new(),
            resource_limits: ResourceLimits::DEFAULT,
            limited_statement_timeout: None,
            timeouts: Timeouts::default(),
            transaction_timeout_ms: 0,
            time_zone: TimeZoneId::default(),
            interval_style: IntervalStyle::default(),
            is_read_only_by_default: false,
            current_isolation: None,
            committed_isolation: None,
            settings: Settings::default(),
            settings_checksum: 0,
        };
        for (name, value) in settings {
            parameters.set_value(&name.to_ascii_lowercase(), Some(value), false, limits)?;
        }
        parameters.snapshots = Vec::new();
        parameters.initial = parameters.current.clone();
        parameters.update_derived_values();
        Ok(parameters)
    }

    /// Gives the parameters that the startup packet has not set their initial values for this database and login.
    pub(super) fn add_database_defaults(
        &mut self,
        limits: ResourceLimits,
        is_login_read_only: bool,
    ) {
        let timeout_ms = limits.idle_in_transaction_timeout_ms;
        let defaults = [
            (timeout_ms != ResourceLimits::DEFAULT.idle_in_transaction_timeout_ms).then(|| {
                (
                    IDLE_IN_TRANSACTION_TIMEOUT,
                    settings::format_milliseconds(timeout_ms),
                )
            }),
            is_login_read_only.then(|| (DEFAULT_READ_ONLY, "on".into())),
        ];
        for (name, value) in defaults.into_iter().flatten() {
            let values = Rc::make_mut(&mut self.current);
            values.session.entry(name.into()).or_insert(value);
            self.initial = self.current.clone();
            self.update_derived_values();
        }
        self.set_resource_limits(limits);
    }

    pub(super) fn set_resource_limits(&mut self, limits: ResourceLimits) {
        if std::mem::replace(&mut self.resource_limits, limits) != limits {
            self.update_derived_values();
        }
    }

    pub(super) fn create_image(&self) -> ParametersImage {
        let mut shared = SharedValues::new();
        ParametersImage {
            initial: shared.insert(&self.initial),
            current: shared.insert(&self.current),
            reported: self.reported.as_ref().map(|values| shared.insert(values)),
            snapshots: (self.snapshots.iter())
                .map(|(name, values)| (name.clone(), shared.insert(values)))
                .collect(),
            values: shared.values.into_iter().cloned().collect(),
        }
    }

    pub(super) fn get_timeouts(&self) -> Timeouts {
        self.timeouts
    }

    pub(super) fn get_transaction_timeout_ms(&self) -> u32 {
        self.transaction_timeout_ms
    }

    pub(super) fn get_time_zone(&self) -> TimeZoneId {
        self.time_zone
    }

    pub(super) fn get_interval_style(&self) -> IntervalStyle {
        self.interval_style
    }

    pub(super) fn get_time_settings(&self) -> (TimeZoneId, IntervalStyle) {
        (self.time_zone, self.interval_style)
    }

    pub(super) fn is_read_only_by_default(&self) -> bool {
        self.is_read_only_by_default
    }

    /// Returns `default_transaction_isolation`, if the session has set it.
    pub(super) fn get_current_isolation(&self) -> Option<IsolationName> {
        self.current_isolation
    }

    /// The same, as of the start of the transaction.
    pub(super) fn get_committed_isolation(&self) -> Option<IsolationName> {
        self.committed_isolation
    }

    pub(super) fn get_settings_checksum(&self) -> u32 {
        self.settings_checksum
    }

    pub(super) fn get_settings(&self) -> &Settings {
        &self.settings
    }

    pub(super) fn get_user(&self) -> &str {
        self.current.get(SESSION_AUTHORIZATION).unwrap_or_default()
    }

    pub(super) fn get_application_name(&self) -> &str {
        self.current.get(APPLICATION_NAME).unwrap_or_default()
    }

    pub(super) fn get_value(&self, name: &str) -> Result<&str, SqlError> {
        let value = match (get_canonical_name(name), &self.limited_statement_timeout) {
            (STATEMENT_TIMEOUT, Some(value)) => Some(value.as_str()),
            (name, _) => self.current.get(name).or_else(|| self.initial.get(name)),
        };
        value.ok_or_else(|| settings::create_unknown_error(name))
    }

    /// Sets a parameter, or resets it if `value` is `None`.
    pub(super) fn set_value(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<(), SqlError> {
        let name = get_canonical_name(name);
        // A style without an order keeps the current one.
        let keeps_order = name == settings::DATE_STYLE
            && value.is_some_and(|it| it.trim().eq_ignore_ascii_case("iso"));
        let value = if keeps_order {
            self.current.get(name)
        } else {
            value
        };
        let value = value.or(self.initial.get(name)).unwrap_or_default();
        let value = normalize_value(name, value)?;
        let mut values = Values::clone(&self.current);
        values.local.remove(name);
        let map = match is_local {
            true => &mut values.local,
            false => &mut values.session,
        };
        map.insert(name.into(), value);
        if map.len() > MAX_PARAMETER_COUNT {
            let message = format!("a session can set at most {MAX_PARAMETER_COUNT} parameters");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            let message = format!("cannot set a parameter under {MAX_SNAPSHOT_COUNT} savepoints");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        values.charge_memory(self.snapshots.len(), limits)?;
        self.declare_custom_name(name, limits)?;
        self.change_values(Rc::new(values));
        Ok(())
    }

    /// Half of the limit stays free for the parameters that follow a `RESET ALL`.
    fn declare_custom_name(
        &mut self,
        name: &str,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<(), SqlError> {
        if self.initial.get(name).is_none() && self.initial.session.len() < MAX_PARAMETER_COUNT / 2
        {
            let mut initial = Values::clone(&self.initial);
            initial.session.insert(name.into(), SmolStr::default());
            initial.charge_memory(0, limits)?;
            self.initial = Rc::new(initial);
        }
        Ok(())
    }

    pub(super) fn reset_all(&mut self) {
        self.change_values(self.initial.clone());
    }

    pub(super) fn has_uncommitted_changes(&self) -> bool {
        !self.snapshots.is_empty()
    }

    pub(super) fn commit_changes(&mut self) {
        if self.has_uncommitted_changes() {
            self.snapshots = Vec::new();
            if !self.current.local.is_empty() {
                Rc::make_mut(&mut self.current).local.clear();
            }
            self.update_derived_values();
        }
    }

    pub(super) fn roll_back_changes(&mut self) {
        self.restore_snapshot(0);
        self.snapshots = Vec::new();
    }

    /// Undoes the changes since the last savepoint, or all of them if there is none.
    pub(super) fn roll_back_innermost_changes(&mut self) {
        self.restore_snapshot(self.snapshots.len().saturating_sub(1));
    }

    /// Follows a savepoint step that succeeded while there were uncommitted changes. A savepoint
    /// that has no snapshot precedes all changes, so the first snapshot stands for it.
    pub(super) fn apply_savepoint_step(&mut self, step: Step) {
        let find_index = |name: &String| {
            let mut snapshots = self.snapshots.iter();
            snapshots.rposition(|(saved, _)| saved.as_ref() == Some(name))
        };
        match step {
            Step::Savepoint(name) => self.snapshots.push((Some(name), self.current.clone())),
            Step::ReleaseSavepoint(name) => self.snapshots.truncate(find_index(&name).unwrap_or(1)),
            Step::RollbackToSavepoint(name) => {
                self.restore_snapshot(find_index(&name).unwrap_or(0))
            }
            _ => {}
        }
    }

    /// Writes a `ParameterStatus` for each reported parameter whose value the client has not been
    /// told. Returns whether any parameter may have changed since the last call.
    pub(super) fn report_changes(&mut self, output: &mut Vec<u8>) -> bool {
        if (self.reported.as_ref()).is_some_and(|reported| Rc::ptr_eq(reported, &self.current)) {
            return false;
        }
        let previous = self.reported.replace(self.current.clone());
        for definition in DEFINITIONS.iter().filter(|it| it.is_reported) {
            let value = self.current.get(definition.name);
            if value != previous.as_ref().and_then(|it| it.get(definition.name)) {
                backend::write_parameter_status(output, definition.name, value.unwrap_or_default());
            }
        }
        true
    }

    fn change_values(&mut self, values: Rc<Values>) {
        let previous = std::mem::replace(&mut self.current, values);
        if self.snapshots.is_empty() {
            self.snapshots.push((None, previous));
        }
        self.update_derived_values();
    }

    fn restore_snapshot(&mut self, index: usize) {
        self.snapshots.truncate(index + 1);
        if let Some((_, values)) = self.snapshots.last() {
            self.current = values.clone();
            self.update_derived_values();
        }
    }

    fn update_derived_values(&mut self) {
        let get_timeout = |name| self.current.get(name).and_then(parse_milliseconds);
        self.timeouts = Timeouts {
            statement_ms: get_timeout(STATEMENT_TIMEOUT).unwrap_or(0),
            lock_ms: get_timeout(LOCK_TIMEOUT).unwrap_or(0),
            idle_in_transaction_ms: get_timeout(IDLE_IN_TRANSACTION_TIMEOUT).unwrap_or(0),
        };
        self.transaction_timeout_ms = get_timeout(TRANSACTION_TIMEOUT).unwrap_or(0);
        let mut limited = self.timeouts;
        self.resource_limits.limit_timeouts(&mut limited);
        self.limited_statement_timeout =
            (limited != self.timeouts).then(|| settings::format_milliseconds(limited.statement_ms));
        let parsed_zone =
            tenure_sql_core::parse_time_zone(self.current.get(TIME_ZONE).unwrap_or_default());
        self.time_zone = parsed_zone.unwrap_or_default().0;
        self.interval_style = match self.current.get(settings::INTERVAL_STYLE) {
            Some("iso_8601") => IntervalStyle::Iso8601,
            _ => IntervalStyle::Postgres,
        };
        let unset_entries = (self.initial.session.iter())
            .filter(|(name, _)| !self.current.session.contains_key(*name));
        let entries = (self.current.local.iter().chain(&self.current.session)).chain(unset_entries);
        self.settings = (self.limited_statement_timeout.iter())
            .map(|value| (STATEMENT_TIMEOUT, value.as_str()))
            .chain(entries.map(|(name, value)| (name.as_str(), value.as_str())))
            .collect();
        self.settings_checksum = self.settings.compute_checksum();
        // A transaction has the mode that was the default when it began.
        let committed = self
            .snapshots
            .first()
            .map_or(&self.current, |(_, values)| values);
        self.is_read_only_by_default = committed.get(DEFAULT_READ_ONLY) == Some("on");
        let get_isolation = |values: &Values| IsolationName::parse(values.get(DEFAULT_ISOLATION)?);
        self.committed_isolation = get_isolation(committed);
        self.current_isolation = get_isolation(&self.current);
    }
}
