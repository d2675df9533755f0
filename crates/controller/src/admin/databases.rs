//! Creates, shows and configures databases.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::compute_control::WriterCommand;
use tenure_protocol::{
    ConcurrencyControl, DatabaseId, DatabaseSettings, DefaultIsolation, IdleLeaseTimeout,
    IsolationLevel, ResourceLimits, SessionStatePolicy, Size,
};
use tokio::time::Instant;

use super::creation::{Ancestor, create_branch};
use super::credentials::{build_uri, generate_password};
use super::limits::{LimitFields, NullableField, deserialize_nullable};
use super::overlapping_restores::wait_across_restores;
use super::status::{DatabaseView, describe_database, send_to_writer};
use super::{ApiError, ApiResult, JsonBody, NamedDatabase};
use crate::catalog::{
    Catalog, Command, Database, DatabaseCommand, NewDatabase, SettingsPatch, StandbyPolicy,
};
use crate::driver::Controller;

const ACCESS_RECORD_TIMEOUT: Duration = Duration::from_secs(3);
/// PostgreSQL's limit for an identifier.
const MAX_NAME_LENGTH: usize = 63;
/// Up to ten years.
const IDLE_TIMEOUT_RANGE_MS: RangeInclusive<u64> = 1..=315_360_000_000;
const MAX_SESSIONS_RANGE: RangeInclusive<u64> = 1..=1_000_000;
/// From one second to ten years.
pub(super) const RETENTION_RANGE_MS: RangeInclusive<u64> = 1000..=315_360_000_000;
const DEFAULT_RETENTION_MS: u64 = 86_400_000;
const DEFAULT_SETTINGS: DatabaseSettings = DatabaseSettings {
    idle_timeout_ms: 300_000,
    session_state: SessionStatePolicy::Pin,
    max_sessions: 1000,
    concurrency_control: ConcurrencyControl::Hybrid,
    default_isolation: DefaultIsolation {
        level: IsolationLevel::Serializable,
        is_explicit: false,
    },
    idle_lease_timeout: IdleLeaseTimeout {
        timeout_ms: 0,
        is_explicit: false,
    },
    limits: ResourceLimits::DEFAULT,
};

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum PolicySetting {
    Pin,
    Migrate,
    Default,
}

impl PolicySetting {
    fn get_own_policy(self) -> Option<SessionStatePolicy> {
        match self {
            Self::Pin => Some(SessionStatePolicy::Pin),
            Self::Migrate => Some(SessionStatePolicy::Migrate),
            Self::Default => None,
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum IsolationSetting {
    Serializable,
    RepeatableRead,
    ReadCommitted,
    Default,
}

/// Fails if `setting` names a level, and the cluster's version cannot store one.
fn convert_isolation(
    controller: &Controller,
    setting: Option<IsolationSetting>,
) -> ApiResult<Option<DefaultIsolation>> {
    let level = match setting {
        None => return Ok(None),
        Some(IsolationSetting::Default) => return Ok(Some(DefaultIsolation::default())),
        Some(IsolationSetting::Serializable) => IsolationLevel::Serializable,
        Some(IsolationSetting::RepeatableRead) => IsolationLevel::RepeatableRead,
        Some(IsolationSetting::ReadCommitted) => IsolationLevel::ReadCommitted,
    };
    let command = Command::SetDefaultIsolation(level);
    controller.read_catalog(|catalog| catalog.check_command_version(&command))?;
    Ok(Some(DefaultIsolation {
        level,
        is_explicit: true,
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateBody {
    name: String,
    size: Option<Size>,
    idle_timeout_ms: Option<u64>,
    session_state: Option<PolicySetting>,
    autoscale: Option<bool>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    rebalance: Option<Option<bool>>,
    standby: Option<StandbyPolicy>,
    max_sessions: Option<u32>,
    concurrency_control: Option<ConcurrencyControl>,
    default_isolation: Option<IsolationSetting>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    idle_lease_timeout_ms: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    max_size_bytes: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    statement_timeout_ms: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    idle_in_transaction_timeout_ms: NullableField,
    retention_ms: Option<u64>,
    pub ancestor: Option<Ancestor>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UpdateBody {
    retention_ms: Option<u64>,
    idle_timeout_ms: Option<u64>,
    session_state: Option<PolicySetting>,
    autoscale: Option<bool>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    rebalance: Option<Option<bool>>,
    standby: Option<StandbyPolicy>,
    max_sessions: Option<u32>,
    concurrency_control: Option<ConcurrencyControl>,
    default_isolation: Option<IsolationSetting>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    idle_lease_timeout_ms: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    max_size_bytes: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    statement_timeout_ms: NullableField,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    idle_in_transaction_timeout_ms: NullableField,
}

pub(super) async fn create_database(
    State(controller): State<Arc<Controller>>,
    JsonBody(mut body): JsonBody<CreateBody>,
) -> ApiResult<(StatusCode, Json<DatabaseView>)> {
    let ancestor = body.ancestor.take();
    let ancestor_entry = match &ancestor {
        Some(Ancestor { name, .. }) => {
            let NamedDatabase(id) = NamedDatabase::find(&controller, name).await?;
            Some(controller.read_database(id, |_, database| database.clone())?)
        }
        None => None,
    };
    let (password, database) =
        build_new_database(&controller, body, ancestor_entry.as_ref()).await?;
    let id = match ancestor_entry.zip(ancestor) {
        Some((entry, ancestor)) => {
            create_branch(&controller, database, entry.id, ancestor.get_position()).await?
        }
        None => {
            let (revision, _) = controller
                .propose_command(Command::CreateDatabase(database))
                .await?;
            DatabaseId(revision.0)
        }
    };
    let view = describe_with_password(&controller, id, password).await?;
    Ok((StatusCode::CREATED, view))
}

/// Checks `body`, and returns the database that it describes with its password. A setting that
/// `body` omits is that of `ancestor`, or else the default.
pub(super) async fn build_new_database(
    controller: &Controller,
    body: CreateBody,
    ancestor: Option<&Database>,
) -> ApiResult<(String, Box<NewDatabase>)> {
    check_name(&body.name)?;
    check_settings(body.idle_timeout_ms, body.max_sessions)?;
    check_range("retention_ms", body.retention_ms, RETENTION_RANGE_MS)?;
    let (password, verifier) = generate_password().await?;
    let mut defaults = ancestor.map_or(DEFAULT_SETTINGS, |ancestor| ancestor.settings);
    let limit_fields = LimitFields {
        idle_lease_timeout_ms: body.idle_lease_timeout_ms,
        max_size_bytes: body.max_size_bytes,
        statement_timeout_ms: body.statement_timeout_ms,
        idle_in_transaction_timeout_ms: body.idle_in_transaction_timeout_ms,
    };
    (limit_fields.build_patch(controller)?)
        .apply(&mut defaults.idle_lease_timeout, &mut defaults.limits);
    let (size, is_autoscaled, retention_ms) = match ancestor {
        Some(ancestor) => (
            ancestor.size,
            ancestor.is_autoscaled,
            ancestor.history.retention_ms,
        ),
        None => (Size::Small, true, DEFAULT_RETENTION_MS),
    };
    let own_policy = match body.session_state {
        Some(setting) => setting.get_own_policy(),
        None => ancestor
            .is_some_and(|ancestor| !ancestor.inherits_session_state)
            .then_some(defaults.session_state),
    };
    let database = Box::new(NewDatabase {
        name: body.name,
        verifier,
        size: body.size.unwrap_or(size),
        settings: DatabaseSettings {
            idle_timeout_ms: body.idle_timeout_ms.unwrap_or(defaults.idle_timeout_ms),
            session_state: own_policy.unwrap_or_default(),
            max_sessions: body.max_sessions.unwrap_or(defaults.max_sessions),
            concurrency_control: body
                .concurrency_control
                .unwrap_or(defaults.concurrency_control),
            default_isolation: convert_isolation(controller, body.default_isolation)?
                .unwrap_or(defaults.default_isolation),
            ..defaults
        },
        inherits_session_state: own_policy.is_none(),
        is_autoscaled: body.autoscale.unwrap_or(is_autoscaled),
        rebalancing: (body.rebalance.map(Into::into))
            .or(ancestor.map(|ancestor| ancestor.rebalancing))
            .unwrap_or_default(),
        standby_policy: (body.standby)
            .or(ancestor.map(|ancestor| ancestor.standby_policy))
            .unwrap_or_default(),
        retention_ms: body.retention_ms.unwrap_or(retention_ms),
        acceptor_count: controller.acceptors_per_database,
    });
    Ok((password, database))
}

pub(super) async fn rotate_password(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<DatabaseView>> {
    let (password, verifier) = generate_password().await?;
    let command = DatabaseCommand::SetVerifier(verifier);
    change_access(&controller, id, command).await?;
    describe_with_password(&controller, id, password).await
}

/// Commits `command`, and waits until no restore can undo it. A revocation must work while the
/// object store is down, so after a timeout the record follows later.
pub(super) async fn change_access(
    controller: &Arc<Controller>,
    id: DatabaseId,
    command: DatabaseCommand,
) -> ApiResult<()> {
    controller.propose_edit(id, command).await?;
    wait_at_failpoint("edit-committed").await;
    wait_for_access_record(controller, id).await;
    Ok(())
}

async fn wait_for_access_record(controller: &Controller, id: DatabaseId) {
    let deadline = Instant::now() + ACCESS_RECORD_TIMEOUT;
    let is_recorded =
        |_: &Catalog, database: &Database| (!database.needs_access_record()).then_some(());
    let description = "the object store to record a change of access";
    let wait = wait_across_restores(controller, id, deadline, description, is_recorded);
    if let Err(error) = wait.await {
        tracing::warn!(database = %id, "{error}");
    }
}

pub(super) async fn describe_with_password(
    controller: &Arc<Controller>,
    id: DatabaseId,
    password: String,
) -> ApiResult<Json<DatabaseView>> {
    let mut view = describe_database(controller, id).await?;
    view.uri = controller.read_catalog(|it| build_uri(it, &view.name, &view.name, Some(&password)));
    view.password = Some(password);
    Ok(Json(view))
}

pub(super) async fn get_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<DatabaseView>> {
    describe_database(&controller, id).await.map(Json)
}

pub(super) async fn update_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    JsonBody(body): JsonBody<UpdateBody>,
) -> ApiResult<Json<DatabaseView>> {
    check_settings(body.idle_timeout_ms, body.max_sessions)?;
    check_range("retention_ms", body.retention_ms, RETENTION_RANGE_MS)?;
    let limit_fields = LimitFields {
        idle_lease_timeout_ms: body.idle_lease_timeout_ms,
        max_size_bytes: body.max_size_bytes,
        statement_timeout_ms: body.statement_timeout_ms,
        idle_in_transaction_timeout_ms: body.idle_in_transaction_timeout_ms,
    };
    let command = DatabaseCommand::UpdateSettings(SettingsPatch {
        retention_ms: body.retention_ms,
        idle_timeout_ms: body.idle_timeout_ms,
        session_state: body.session_state.and_then(PolicySetting::get_own_policy),
        resets_session_state: body.session_state == Some(PolicySetting::Default),
        max_sessions: body.max_sessions,
        concurrency_control: body.concurrency_control,
        default_isolation: convert_isolation(&controller, body.default_isolation)?,
        limits: limit_fields.build_patch(&controller)?,
        is_autoscaled: body.autoscale,
        rebalancing: body.rebalance.map(Into::into),
        standby_policy: body.standby,
    });
    controller.propose_edit(id, command).await?;
    wait_at_failpoint("edit-committed").await;
    // The planner delivers the settings too. This call makes them hold by the time of the response.
    let build_command = |catalog: &Catalog, database: &Database| {
        WriterCommand::Configure(catalog.get_nodes().resolve_config(database))
    };
    if let Ok(command) = controller.read_database(id, build_command) {
        send_to_writer(&controller, id, command).await;
    }
    wait_for_access_record(&controller, id).await;
    describe_database(&controller, id).await.map(Json)
}

/// A valid name needs no escaping in a URI or a shell, and cannot pass for a command-line option.
pub(super) fn check_name(name: &str) -> ApiResult<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    if (1..=MAX_NAME_LENGTH).contains(&name.len())
        && name.bytes().all(is_allowed)
        && !name.starts_with('-')
    {
        return Ok(());
    }
    Err(ApiError::invalid(format!(
        "name must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, underscores or hyphens, and \
         must not start with a hyphen"
    )))
}

fn check_settings(idle_timeout_ms: Option<u64>, max_sessions: Option<u32>) -> ApiResult<()> {
    check_range("idle_timeout_ms", idle_timeout_ms, IDLE_TIMEOUT_RANGE_MS)?;
    check_range(
        "max_sessions",
        max_sessions.map(u64::from),
        MAX_SESSIONS_RANGE,
    )
}

pub(super) fn check_range(
    field: &str,
    value: Option<u64>,
    range: RangeInclusive<u64>,
) -> ApiResult<()> {
    match value {
        Some(value) if !range.contains(&value) => Err(ApiError::invalid(format!(
            "{field} is {value}, but must be from {} to {}",
            range.start(),
            range.end()
        ))),
        _ => Ok(()),
    }
}
