//! `tenure db`.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use serde_json::{Value, json};
use tenure_postgres_import::is_postgres_uri;

use super::database_command::{DatabaseCommand, ListOptions, Settings};
use super::login::run_login_command;
use super::long_statements::format_long_statements;
use super::output::{Column, add_formatted_durations, format_fields, format_table, format_value};
use super::postgres_import::import_postgres_database;
use super::transfer::{export_database, import_database};
use super::{AdminClient, Cluster, Invocation, get_database_url, get_list, get_text, handoff};
use crate::cluster_directory;

const PAGE_LIMIT: usize = 1000;
const LIST_COLUMNS: &[Column] = &[
    ("NAME", "/name"),
    ("STATE", "/state"),
    ("SIZE", "/size"),
    ("NODE", "/node"),
    ("TERM", "/term"),
    ("SESSIONS", "/session_count"),
    ("RUNNING", "/running_request_count"),
    ("REQUESTS/S", "/requests_per_second"),
    ("CPU", "/cpu"),
    ("DATA", "/data_size"),
    ("LAST HANDOFF", "/handoff/state"),
];
const USAGE_COLUMNS: &[Column] = &[
    ("NAME", "/name"),
    ("STATE", "/state"),
    ("DATA", "/data_size"),
    ("AWAKE TIME", "/awake_time"),
    ("CPU TIME", "/cpu_time"),
    ("STORAGE", "/storage"),
];
const CREDENTIAL_FIELDS: &[Column] = &[
    ("Name", "/name"),
    ("User", "/user"),
    ("Password", "/password"),
    ("URL", "/uri"),
];
const DATABASE_FIELDS: &[Column] = &[
    ("Name", "/name"),
    ("State", "/state"),
    ("Size", "/size"),
    ("Node", "/node"),
    ("Thread", "/thread"),
    ("Standby node", "/standby_node"),
    ("Term", "/term"),
    ("Commit LSN", "/commit_lsn"),
    ("Sessions", "/session_count"),
    ("Running requests", "/running_request_count"),
    ("Requests/s", "/requests_per_second"),
    ("CPU", "/cpu"),
    ("Data size", "/data_size"),
    ("Total awake time", "/awake_time"),
    ("Total CPU time", "/cpu_time"),
    ("Total storage", "/storage"),
    ("Acceptors", "/acceptors"),
    ("Page servers", "/page_servers"),
    ("Idle timeout", "/idle_timeout"),
    ("Session state", "/session_state"),
    ("Autoscale", "/autoscale"),
    ("Max sessions", "/max_sessions"),
    ("Idle lease timeout", "/idle_lease_timeout"),
    ("Max size", "/max_size"),
    ("Statement timeout", "/statement_timeout"),
    ("Idle in transaction", "/idle_in_transaction_timeout"),
    ("Concurrency control", "/concurrency_control"),
    ("Default isolation", "/default_isolation"),
    ("Retention", "/retention"),
    ("Rebalance", "/rebalance"),
    ("Standby", "/standby"),
    ("Latest handoff", "/handoff"),
    ("Notices", "/notices"),
];
const STATEMENT_COLUMNS: &[Column] = &[
    ("TOTAL MS", "/total_time_ms"),
    ("CALLS", "/call_count"),
    ("RUNNING", "/running_count"),
    ("ROWS", "/row_count"),
    ("QUERY", "/query"),
];
const EVENT_COLUMNS: &[Column] = &[
    ("TIME", "/time"),
    ("KIND", "/kind"),
    ("MS", "/duration_ms"),
    ("BLOCKERS", "/blockers"),
    ("REASON", "/reason"),
];
const SESSION_COLUMNS: &[Column] = &[
    ("ID", "/id"),
    ("CLIENT", "/client_address"),
    ("APPLICATION", "/application_name"),
    ("PINS", "/pins"),
];
const LOG_COLUMNS: &[Column] = &[
    ("ACCEPTOR", "/id"),
    ("PROMISED TERM", "/promised_term"),
    ("FLUSH LSN", "/flush_lsn"),
    ("COMMIT LSN", "/commit_lsn"),
    ("TRIM LSN", "/trim_lsn"),
    ("RECOVERING", "/is_recovering"),
    ("STALE TERM REFUSALS", "/stale_term_refusal_count"),
];

pub async fn run_database_command(invocation: Invocation<DatabaseCommand>) -> anyhow::Result<()> {
    let cluster = &Cluster::find(invocation.options)?;
    let Cluster { client, output, .. } = cluster;
    match invocation.command {
        DatabaseCommand::Create {
            name,
            size,
            settings,
        } => create_database(cluster, &build_create_request(&name, size, &settings)).await,
        DatabaseCommand::Branch {
            ancestor,
            name,
            position,
            size,
            settings,
        } => {
            let mut request = build_create_request(&name, size, &settings);
            request["ancestor"] = json!(position);
            request["ancestor"]["name"] = ancestor.into();
            create_database(cluster, &request).await
        }
        DatabaseCommand::Import {
            name,
            source,
            postgres_options,
            keeps_values,
            size,
            settings,
        } => {
            let request = build_create_request(&name, size, &settings);
            if let Some(uri) = source.to_str().filter(|it| is_postgres_uri(it)) {
                ensure!(!keeps_values, "--keep-values needs a SQLite file");
                return import_postgres_database(cluster, &request, uri, &postgres_options).await;
            }
            ensure!(
                !postgres_options.follow && !postgres_options.abort,
                "--follow and --abort need a postgresql:// URI"
            );
            publish_password(
                cluster,
                &import_database(cluster, &request, source.as_ref(), keeps_values).await?,
            )
        }
        DatabaseCommand::Export {
            name,
            file,
            position,
            is_schema_exact,
        } => export_database(cluster, &name, &position, &file, is_schema_exact).await,
        DatabaseCommand::List(options) => list_databases(cluster, options).await,
        DatabaseCommand::Show { name } => {
            let database = client.get(&["databases", &name]).await?;
            output.print_result(&database, &format_database(&database))
        }
        DatabaseCommand::Update { name, settings } => {
            ensure!(
                settings != Settings::default(),
                "no setting is given; see `tenure db update --help`"
            );
            let database = client
                .patch(&["databases", &name], &json!(settings))
                .await?;
            output.print_result(&database, &format!("Updated {name}."))
        }
        DatabaseCommand::Resize {
            name,
            size,
            options,
        } => handoff::run_handoff(cluster, &name, json!({ "size": size }), options).await,
        DatabaseCommand::Move {
            name,
            node,
            options,
        } => {
            let target = node.map_or(json!({}), |node| json!({ "node": node }));
            handoff::run_handoff(cluster, &name, target, options).await
        }
        DatabaseCommand::Handoffs { name } => handoff::list_handoffs(cluster, &name).await,
        DatabaseCommand::CancelHandoff { name } => handoff::cancel_handoff(cluster, &name).await,
        DatabaseCommand::Stop { name } => {
            let response = client
                .post(&["databases", &name, "stop"], &json!({}))
                .await?;
            output.print_result(&response, &format!("Stopped {name}."))
        }
        DatabaseCommand::Suspend { name } => {
            let path = ["databases", &name, "suspend"];
            let response = client.post(&path, &json!({})).await?;
            output.print_result(&response, &format!("Suspended {name}."))
        }
        DatabaseCommand::Resume { name } => {
            let path = ["databases", &name, "resume"];
            let response = client.post(&path, &json!({})).await?;
            output.print_result(&response, &format!("Resumed {name}."))
        }
        DatabaseCommand::Delete { name, yes } => delete_database(cluster, &name, yes).await,
        DatabaseCommand::Undelete { name } => undelete_database(cluster, &name).await,
        DatabaseCommand::Restore { name, position } => {
            let path = ["databases", &name, "restore"];
            let response = client.post(&path, &json!(position)).await?;
            let text = format!(
                "Restored {name} to its state at LSN {}. To undo that:\n  tenure db restore {name} --lsn {}",
                response["restored_lsn"], response["previous_lsn"]
            );
            output.print_result(&response, &text)
        }
        DatabaseCommand::Login(command) => run_login_command(cluster, command).await,
        DatabaseCommand::Url { name } => {
            let (database, password) = get_credentials(cluster, &name).await?;
            let url = get_database_url(&database, password.as_deref())?;
            output.print_result(&json!({ "uri": url.as_str() }), url.as_str())
        }
        DatabaseCommand::ResetPassword { name } => {
            let database = client
                .post(&["databases", &name, "password"], &json!({}))
                .await?;
            publish_password(cluster, &database)
        }
        DatabaseCommand::Shell {
            name,
            psql_arguments,
        } => execute_psql(cluster, &name, psql_arguments).await,
        DatabaseCommand::Sessions { name } => {
            print_gateway_list(cluster, &name, "sessions", SESSION_COLUMNS).await
        }
        DatabaseCommand::Events { name } => list_events(cluster, &name).await,
        DatabaseCommand::Statements { name } => {
            print_gateway_list(cluster, &name, "statements", STATEMENT_COLUMNS).await
        }
        DatabaseCommand::Migrate(options) => {
            super::migration::migrate_databases(cluster, options).await
        }
        DatabaseCommand::EndSession { name, session } => {
            client
                .delete(&["databases", &name, "sessions", &session])
                .await?;
            output.print_result(
                &json!({ "id": session }),
                &format!("Ended session {session}."),
            )
        }
        DatabaseCommand::Log { name } => {
            let response = client.get(&["databases", &name, "log"]).await?;
            let table = format_table(get_list(&response, "acceptors"), LOG_COLUMNS);
            output.print_result(&response, &table)
        }
    }
}

fn build_create_request(name: &str, size: Option<String>, settings: &Settings) -> Value {
    let mut request = json!(settings);
    request["name"] = name.into();
    if let Some(size) = size {
        request["size"] = size.into();
    }
    request
}

pub(super) async fn create_database(cluster: &Cluster, request: &Value) -> anyhow::Result<()> {
    let created = cluster.client.post(&["databases"], request).await?;
    publish_password(cluster, &created)
}

/// The API returns a password only once, so it is saved even if printing fails, and the reverse.
fn publish_password(cluster: &Cluster, database: &Value) -> anyhow::Result<()> {
    let text = format_fields(database, CREDENTIAL_FIELDS);
    let printed = cluster.output.print_result(database, &text);
    match &cluster.directory {
        Some(directory) => {
            let path = directory.get_password_path(get_text(database, "name")?);
            cluster_directory::write_text(&path, get_text(database, "password")?)?;
        }
        None => cluster
            .output
            .print_progress("Save the password: it cannot be shown again."),
    }
    printed
}

/// Returns the first `max_count` databases that match `query`. One whose sort value falls between two
/// pages is returned once.
pub async fn fetch_databases(
    client: &AdminClient,
    mut query: Vec<(&str, String)>,
    max_count: usize,
) -> anyhow::Result<Vec<Value>> {
    let (mut databases, mut names) = (Vec::new(), HashSet::new());
    query.push(("limit", PAGE_LIMIT.min(max_count).to_string()));
    loop {
        let page = client.get_with_query(&["databases"], &query).await?;
        let is_new = |database: &&Value| names.insert(database["name"].to_string());
        databases.extend(get_list(&page, "databases").iter().filter(is_new).cloned());
        databases.truncate(max_count);
        let cursor = page["next_cursor"].as_str();
        let Some(cursor) = cursor.filter(|_| databases.len() < max_count) else {
            return Ok(databases);
        };
        query.retain(|(name, _)| *name != "cursor");
        query.push(("cursor", cursor.to_owned()));
    }
}

/// Prints `resource`, which the controller collects from all gateways.
async fn print_gateway_list(
    cluster: &Cluster,
    name: &str,
    resource: &str,
    columns: &[Column],
) -> anyhow::Result<()> {
    let response = cluster.client.get(&["databases", name, resource]).await?;
    for gateway in get_list(&response, "unreachable_gateways") {
        let gateway = format_value(Some(gateway));
        cluster.output.print_progress(&format!(
            "{gateway} does not answer, so its {resource} are missing."
        ));
    }
    cluster.output.print_result(
        &response,
        &format_table(get_list(&response, resource), columns),
    )
}

async fn list_events(cluster: &Cluster, name: &str) -> anyhow::Result<()> {
    let response = cluster.client.get(&["databases", name, "events"]).await?;
    let mut rows = get_list(&response, "events").to_vec();
    for row in &mut rows {
        let time = jiff::Timestamp::from_microsecond(row["time_us"].as_i64().unwrap_or(0))?;
        row["time"] = format!("{time:.0}").into();
    }
    (cluster.output).print_result(&response, &format_table(&rows, EVENT_COLUMNS))
}

async fn list_databases(cluster: &Cluster, options: ListOptions) -> anyhow::Result<()> {
    let mut query = vec![("sort", options.sort.get_api_field().to_owned())];
    query.extend(options.state.map(|state| ("state", state)));
    query.extend(options.search.map(|text| ("search", text)));
    let max_count = options.limit.map_or(usize::MAX, NonZeroUsize::get);
    let databases = fetch_databases(&cluster.client, query, max_count).await?;
    let columns = match options.shows_usage || options.sort.is_cumulative() {
        true => USAGE_COLUMNS,
        false => LIST_COLUMNS,
    };
    let rows: Vec<_> = databases.iter().map(add_formatted_usage).collect();
    let table = format_table(&rows, columns);
    cluster
        .output
        .print_result(&json!({ "databases": databases }), &table)
}

/// Returns `database` with a text field, in readable units, for each load or usage value.
fn add_formatted_usage(database: &Value) -> Value {
    let get_number = |field: &str| database[field].as_f64();
    let get_bytes = |field: &str| database[field].as_u64().map(HumanBytes);
    let format_time = |field, units_per_second: f64| {
        get_number(field).map(|time| format!("{:.3} s", time / units_per_second))
    };
    let mut fields = database.clone();
    fields["cpu"] = json!(get_number("cpu_percent").map(|percent| format!("{percent:.1}%")));
    fields["data_size"] = json!(get_bytes("data_size_bytes").map(|size| size.to_string()));
    fields["max_size"] = json!(get_bytes("max_size_bytes").map(|size| size.to_string()));
    fields["awake_time"] = json!(format_time("awake_time_ms", 1e3));
    fields["cpu_time"] = json!(format_time("cpu_time_us", 1e6));
    fields["storage"] = json!(get_bytes("storage_byte_hours").map(|size| format!("{size}-hours")));
    fields
}

fn format_database(database: &Value) -> String {
    let mut fields = add_formatted_usage(database);
    let durations = [
        "idle_timeout",
        "idle_lease_timeout",
        "statement_timeout",
        "idle_in_transaction_timeout",
        "retention",
    ];
    add_formatted_durations(&mut fields, &durations);
    if !database["handoff"].is_null() {
        fields["handoff"] = handoff::summarize_handoff(&database["handoff"]).into();
    }
    let text = format_fields(&fields, DATABASE_FIELDS);
    let name = database["name"].as_str().unwrap_or("NAME");
    let explanation = handoff::explain_blockers(name, &database["handoff"]);
    let sections = [Some(text), format_long_statements(database), explanation];
    Vec::from_iter(sections.into_iter().flatten()).join("\n\n")
}

async fn delete_database(cluster: &Cluster, name: &str, is_confirmed: bool) -> anyhow::Result<()> {
    let path = ["databases", name];
    if !is_confirmed && io::stdin().is_terminal() {
        cluster.client.get(&path).await?;
        eprint!("This deletes all data of {name}. Type its name to confirm: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim() == name,
            "the name does not match; nothing was deleted"
        );
    }
    cluster.client.delete(&path).await?;
    if let Some(directory) = &cluster.directory {
        let destination = directory.get_deleted_password_path(name);
        cluster_directory::move_file(&directory.get_password_path(name), &destination)?;
    }
    cluster
        .output
        .print_result(&json!({ "name": name }), &format!("Deleted {name}."))
}

async fn undelete_database(cluster: &Cluster, name: &str) -> anyhow::Result<()> {
    let path = ["databases", name, "undelete"];
    let database = cluster.client.post(&path, &json!({})).await?;
    if let Some(directory) = &cluster.directory {
        let source = directory.get_deleted_password_path(name);
        cluster_directory::move_file(&source, &directory.get_password_path(name))?;
    }
    (cluster.output).print_result(&database, &format!("Undeleted {name}."))
}

async fn get_credentials(cluster: &Cluster, name: &str) -> anyhow::Result<(Value, Option<String>)> {
    let database = cluster.client.get(&["databases", name]).await?;
    let password = match &cluster.directory {
        Some(directory) => cluster_directory::read_text(&directory.get_password_path(name))?,
        None => None,
    };
    Ok((database, password))
}

/// Replaces this process with `psql`, and so returns only on an error.
async fn execute_psql(
    cluster: &Cluster,
    name: &str,
    arguments: Vec<OsString>,
) -> anyhow::Result<()> {
    let (database, password) = get_credentials(cluster, name).await?;
    let error = Command::new("psql")
        .args(["--dbname", get_database_url(&database, None)?.as_str()])
        .args(arguments)
        .envs(password.map(|password| ("PGPASSWORD", password)))
        .exec();
    Err(error).with_context(|| {
        format!("cannot run psql; install it, or pass `tenure db url {name}` to another client")
    })
}
