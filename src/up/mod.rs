//! `tenure up`: a whole cluster on loopback, one process for each node.

mod plan;
mod startup;
mod supervisor;

use std::fmt;
use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use clap::value_parser;
use tenure_protocol::{Role, StoreOwner};
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::plan::{ClusterPlan, ComputeCounts, NodeCounts};
use self::startup::Settings;
use self::supervisor::Supervisor;
use crate::admin::AdminClient;
use crate::cluster_directory::{self, ClusterDirectory, ClusterManifest};

const LOG_TAIL_LINE_COUNT: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The directory for all state of the cluster
    #[arg(long, value_name = "DIR", env = "TENURE_DATA_DIR", default_value = cluster_directory::DEFAULT_PATH)]
    data_dir: PathBuf,
    /// The first gateway's SQL port. Nodes take at most 200 ports from here upward
    #[arg(long, value_name = "N", default_value_t = 6430, value_parser = value_parser!(u16).range(1..=65336))]
    base_port: u16,
    /// The number of gateways
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    gateways: u16,
    /// The number of controllers, fixed by the first start [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=9))]
    controllers: Option<u16>,
    /// The number of acceptors [default: as at the previous start, or 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=30))]
    acceptors: Option<u16>,
    /// The number of page servers
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..=20))]
    page_servers: u16,
    /// The number of compute nodes of each size
    #[arg(
        long,
        value_name = "SIZE=N,...",
        default_value = "small=2,medium=2,large=2"
    )]
    compute: ComputeCounts,
    /// Spread every role over this many failure domains, adding nodes so that each has every role
    /// [default: as at the previous start, or none]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=9))]
    zones: Option<u16>,
    /// A directory or an s3://bucket/prefix URL, fixed by the first start. S3 takes its endpoint and
    /// credentials from the AWS_* variables [default: object-store in the data directory]
    #[arg(long, value_name = "DIR|URL")]
    object_store: Option<String>,
    /// Simulate a remote object store, for benchmarks: each request takes this much longer, and
    /// transfers at most 100 MB/s. S3 takes about 30
    #[arg(long, value_name = "MS")]
    store_delay_ms: Option<u16>,
    /// Declare that an --object-store of version 0.1.0, which names no cluster, is this cluster's or a
    /// copy of it, and that no node of 0.1.0 uses it
    #[arg(long)]
    adopt_store: bool,
    /// How long the objects of a deleted database stay in the object store [default: 86400]
    #[arg(long, value_name = "SECONDS")]
    deletion_grace_seconds: Option<u32>,
    /// Start with this catalog backup, on controllers that have no database. To rehearse a restore,
    /// pass a copy of the cluster's object store
    #[arg(long, value_name = "FILE")]
    restore: Option<PathBuf>,
    /// With --restore, leave out the databases whose objects are missing or corrupt
    #[arg(long, requires = "restore")]
    skip_damaged: bool,
    /// With --restore, declare that each acceptor has the disk that it last ran on
    #[arg(long, requires = "restore")]
    trust_disks: bool,
    /// Leave a node that exits down, for fault tests. The other nodes keep running
    #[arg(long)]
    no_restart: bool,
}

pub async fn run_cluster(options: Options) -> anyhow::Result<()> {
    crate::process::exit_with_supervisor()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let directory = ClusterDirectory::new(&options.data_dir)?;
    let _lock = startup::lock_directory(&directory)?;
    // A killed `up` leaves the file behind, and its presence tells readers that the cluster is up.
    cluster_directory::remove_file(&directory.get_manifest_path())?;
    let result = tokio::select! {
        result = supervise_cluster(&directory, options) => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    };
    result.and(cluster_directory::remove_file(
        &directory.get_manifest_path(),
    ))
}

/// Returns only on an error. Dropping the future stops the nodes.
async fn supervise_cluster(directory: &ClusterDirectory, options: Options) -> anyhow::Result<()> {
    let mut settings = Settings::load(
        directory,
        options.controllers,
        options.acceptors,
        options.zones,
        options.object_store,
        options.restore.is_some(),
    )?;
    let min_node_count = settings.zone_count.unwrap_or(1);
    let counts = NodeCounts {
        zones: settings.zone_count,
        gateways: options.gateways.max(min_node_count),
        controllers: settings.controller_count,
        acceptors: settings.acceptor_count,
        page_servers: options.page_servers.max(min_node_count),
        compute: options.compute.with_min_total(min_node_count),
    };
    let executable = std::env::current_exe().context("cannot find the tenure executable")?;
    let default_store = || directory.get_object_store_path().display().to_string();
    let object_store = settings.object_store.clone().unwrap_or_else(default_store);
    // A store inside the locked data directory is this cluster's.
    let default_path = directory.get_object_store_path();
    let has_unowned_default_store = settings.object_store.is_none()
        && default_path.exists()
        && !default_path.is_symlink()
        && !default_path.join(StoreOwner::OBJECT_NAME).exists();
    let mut plan = plan::plan_cluster(
        &executable,
        directory,
        options.base_port,
        &counts,
        &object_store,
        options.deletion_grace_seconds,
    )?;
    for node in (plan.nodes.iter_mut()).filter(|it| it.role == Role::PageServer) {
        if options.adopt_store || has_unowned_default_store {
            node.argv.push("--adopt-store".into());
        }
        if let Some(delay_ms) = options.store_delay_ms {
            node.argv.push(format!("--store-delay-ms={delay_ms}"));
        }
    }
    startup::check_ports(&plan).await?;
    // A mistyped location must not become the one that later starts insist on.
    let is_store_used = tenure_page_server::is_object_store_used(&object_store).await?;
    ensure!(
        !is_store_used || options.restore.is_some() || directory.get_settings_path().exists(),
        "the object store {object_store} belongs to another cluster. Pass an empty \
         --object-store, or --restore with a catalog backup of that cluster"
    );
    settings.save(directory)?;
    startup::ensure_secret(&directory.get_secret_path())?;
    let admin_token = startup::ensure_secret(&directory.get_admin_token_path())?;

    let mut child_exits = signal(SignalKind::child())?;
    let mut supervisor = Supervisor::start(directory, &plan.nodes)?;
    let client = AdminClient::new(&plan.admin_urls, &admin_token, None)?;
    let prepare_cluster = async {
        if let Some(file) = &options.restore {
            startup::restore_backup(
                &client,
                &plan,
                directory,
                file,
                options.skip_damaged,
                // A new directory has no acceptor whose loss the operator could overlook.
                options.trust_disks || !settings.is_demo_created,
            )
            .await?;
            settings.is_demo_created = true;
            settings.save(directory)?;
        }
        startup::wait_until_up(&client, &plan.nodes, directory).await;
        let size = counts.compute.get_smallest_size();
        startup::ensure_demo(&client, directory, &mut settings, size).await
    };
    let demo_url = tokio::select! {
        demo_url = prepare_cluster => demo_url?,
        result = fail_on_exit(&mut supervisor, &mut child_exits, directory) => return result,
    };

    let mut manifest = ClusterManifest {
        admin_urls: plan.admin_urls.clone(),
        http_urls: plan.http_urls.clone(),
        admin_token,
        gateways: plan.gateways.clone(),
        nodes: supervisor.list_nodes(),
    };
    cluster_directory::write_json(&directory.get_manifest_path(), &manifest)?;
    print_summary(&plan, directory, demo_url);
    loop {
        for (id, status) in supervisor.collect_exits() {
            let action = if options.no_restart {
                "leaving it down"
            } else {
                "restarting it"
            };
            let log_path = directory.get_log_path(&id);
            let log_path = log_path.display();
            print_notice(format_args!(
                "{id} exited ({status}); {action}. Its log is {log_path}"
            ));
        }
        let restart_time = supervisor
            .get_next_restart_time()
            .filter(|_| !options.no_restart);
        let restart_due =
            tokio::time::sleep_until(restart_time.unwrap_or_else(Instant::now).into());
        tokio::select! {
            _ = child_exits.recv() => {}
            () = restart_due, if restart_time.is_some() => {
                supervisor.restart_due_nodes();
                manifest.nodes = supervisor.list_nodes();
                let path = directory.get_manifest_path();
                if let Err(error) = cluster_directory::write_json(&path, &manifest) {
                    print_notice(format_args!("{error:#}"));
                }
            }
        }
    }
}

/// A node that exits during startup would only exit again, so it fails the command.
async fn fail_on_exit(
    supervisor: &mut Supervisor,
    child_exits: &mut Signal,
    directory: &ClusterDirectory,
) -> anyhow::Result<()> {
    loop {
        if let Some((id, status)) = supervisor.collect_exits().first() {
            let path = directory.get_log_path(id);
            let log = std::fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            bail!(
                "{id} exited during startup ({status}). {} ends with:\n{tail}",
                path.display()
            );
        }
        child_exits.recv().await;
    }
}

fn print_summary(plan: &ClusterPlan, directory: &ClusterDirectory, demo_url: Option<String>) {
    let first_step = match demo_url {
        Some(url) => format!("Connect to the database demo:\n\n  psql {url}"),
        None => "Create a database:\n\n  tenure db create NAME".to_owned(),
    };
    let _ = writeln!(
        std::io::stdout(),
        "Tenure is up with {} nodes. Press Ctrl-C to stop them.\n\n  \
         SQL          {}\n  POST /sql    {}\n  admin API    {}\n  \
         status page  {}/ (its token is in {})\n  data         {}\n\n{first_step}\n",
        plan.nodes.len(),
        plan.gateways.join(" "),
        plan.http_urls.join(" "),
        plan.admin_urls.join(" "),
        plan.admin_urls[0],
        directory.get_admin_token_path().display(),
        directory.get_path().display(),
    );
}

/// Unlike `eprintln!`, this does not stop the cluster when stderr is a closed pipe.
fn print_notice(message: fmt::Arguments) {
    let _ = writeln!(std::io::stderr(), "{message}");
}
