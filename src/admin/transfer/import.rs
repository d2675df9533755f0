//! Uploads a file's pages while SQLite checks the file, and commits only if both succeed.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tenure_protocol::page::PAGE_SIZE;

use super::imported_schema::Scope;
use super::imported_values::ValueLocation;
use super::source_file::{PageReader, SourceFile};
use super::{WorkDirectory, create_progress_bar, run_in_thread, run_until_signal};
use crate::admin::Cluster;

const PAGES_PER_REQUEST: u32 = 1024;
/// Well within the time after which the controller abandons a silent import.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);

/// `request` describes the new database. Returns it with its password.
pub async fn import_database(
    cluster: &Cluster,
    request: &Value,
    path: &Path,
    keeps_values: bool,
) -> anyhow::Result<Value> {
    let import = async {
        let (source, _directory) =
            run_until_signal(open_source(cluster, path, keeps_values)).await?;
        run_until_signal(check_cluster_version(
            cluster,
            source.find_required_version()?,
        ))
        .await?;
        let import = cluster.client.post(&["imports"], request).await?;
        let id = import["id"].to_string();
        let result = run_until_signal(upload_and_commit(cluster, &id, source)).await;
        if result.is_err() {
            // If this fails too, the controller abandons the import after a timeout.
            let _ = cluster.client.delete(&["imports", &id]).await;
        }
        result
    };
    import
        .await
        .with_context(|| format!("cannot import {}", path.display()))
}

/// A cluster's version never decreases, so the result holds for the whole import.
async fn check_cluster_version(
    cluster: &Cluster,
    requirement: Option<(u16, String)>,
) -> anyhow::Result<()> {
    if let Some((required_version, object)) = requirement {
        let version = cluster.client.get(&["cluster"]).await?["version"].as_u64();
        ensure!(
            version >= Some(required_version.into()),
            "its {object} needs cluster version {required_version}; finish the upgrade with `tenure cluster upgrade`"
        );
    }
    Ok(())
}

/// Also returns the directory of the converted copy, if there is one.
async fn open_source(
    cluster: &Cluster,
    path: &Path,
    keeps_values: bool,
) -> anyhow::Result<(SourceFile, Option<WorkDirectory>)> {
    let source = SourceFile::open(path)?;
    let fallback_scope = match source.is_unchanged_export {
        true => Some(Scope::Definitions),
        false => {
            (keeps_values || source.may_be_earlier_export()?).then_some(Scope::AllButLegacyValues)
        }
    };
    match convert_source(cluster, source, Scope::DefinitionsAndRows).await {
        // Tenure has served these rows as they are, and a backup must come back.
        Err(error) if let Some(scope) = fallback_scope => {
            let result = convert_source(cluster, SourceFile::open(path)?, scope).await?;
            cluster.output.print_progress(&format!(
                "warning: the rows stay exactly as they were exported: {error:#}"
            ));
            Ok(result)
        }
        Err(error) if error.is::<ValueLocation>() => Err(anyhow::anyhow!(
            "{error:#}; --keep-values imports the values of an earlier release's export as they are"
        )),
        result => {
            let (mut source, directory) = result?;
            let source = run_in_thread(move || {
                source.record_complete_conversion();
                Ok(source)
            })
            .await?;
            Ok((source, directory))
        }
    }
}

async fn convert_source(
    cluster: &Cluster,
    source: SourceFile,
    scope: Scope,
) -> anyhow::Result<(SourceFile, Option<WorkDirectory>)> {
    let plan = move || {
        Ok((
            source.needs_conversion()? || !source.plan_conversion(scope)?.is_empty(),
            source,
        ))
    };
    let (needs_copy, source) = run_in_thread(plan).await?;
    if !needs_copy {
        return Ok((source, None));
    }
    let directory = WorkDirectory(tempfile::TempDir::with_prefix("tenure-import-")?);
    let copy_path = directory.get_path().join("converted.db");
    let message = format!("Converting a copy in {}", directory.get_path().display());
    cluster.output.print_progress(&message);
    // The copy may be newer than the snapshot that was read above, so it gets its own plan.
    let copy = run_in_thread(move || {
        source
            .write_converted_copy(&copy_path)?
            .convert_in_place(scope)
    })
    .await?;
    Ok((copy, Some(directory)))
}

async fn upload_and_commit(
    cluster: &Cluster,
    id: &str,
    source: SourceFile,
) -> anyhow::Result<Value> {
    let reader = source.get_page_reader();
    let bar = create_progress_bar("Importing", u64::from(reader.page_count) * PAGE_SIZE as u64)?;
    let upload = async {
        upload_pages(cluster, id, &reader, |size| bar.inc(size)).await?;
        bar.set_message("Checking");
        Ok(())
    };
    // The source is returned so that its lock outlasts the upload.
    let check = run_in_thread(move || source.check_usability().map(|()| source));
    tokio::select! {
        result = async { tokio::try_join!(upload, check) } => result.and_then(|_| reader.check_unchanged())?,
        error = keep_import_alive(cluster, id) => return Err(error),
    };
    bar.set_message("Committing");
    loop {
        // Until the pages are durable, the response describes the import instead of a database.
        let response = cluster
            .client
            .post(&["imports", id, "commit"], &json!({}))
            .await?;
        if response["name"].is_string() {
            return Ok(response);
        }
    }
}

async fn upload_pages(
    cluster: &Cluster,
    id: &str,
    reader: &PageReader,
    report_progress: impl Fn(u64),
) -> anyhow::Result<()> {
    let start_read = |page_index: u32| {
        let count = PAGES_PER_REQUEST.min(reader.page_count - page_index);
        let reader = reader.clone();
        tokio::task::spawn_blocking(move || reader.read_pages(page_index, count))
    };
    let mut page_indexes = (0..reader.page_count).step_by(PAGES_PER_REQUEST as usize);
    let mut start_next_read = || page_indexes.next().map(|index| (index, start_read(index)));
    let mut next_read = start_next_read();
    while let Some((page_index, read)) = next_read {
        let pages = read.await??;
        next_read = start_next_read();
        let (size, query) = (pages.len(), [("first", (page_index + 1).to_string())]);
        let path = ["imports", id, "pages"];
        cluster.client.put_bytes(&path, &query, pages).await?;
        report_progress(size as u64);
    }
    Ok(())
}

/// The check of a large file can outlast its upload. Returns only when the import has failed.
async fn keep_import_alive(cluster: &Cluster, id: &str) -> anyhow::Error {
    loop {
        tokio::time::sleep(KEEPALIVE_INTERVAL).await;
        if let Err(error) = cluster.client.get(&["imports", id]).await {
            return error;
        }
    }
}
