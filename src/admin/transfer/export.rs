//! Downloads every page at one LSN, and copies their content to a file that gets its name once it is complete.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tempfile::NamedTempFile;
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::page::PAGE_SIZE;

use super::live_content::copy_live_content;
use super::portable_schema::convert_schema;
use super::{
    EXPORT_STAMP, EXPORT_STAMP_OFFSET, WorkDirectory, create_progress_bar, run_in_thread,
    run_until_signal,
};
use crate::admin::Cluster;
use crate::admin::database_command::Position;

const MAX_REQUEST_COUNT: usize = 8;

pub async fn export_database(
    cluster: &Cluster,
    name: &str,
    position: &Position,
    path: &Path,
    is_schema_exact: bool,
) -> anyhow::Result<()> {
    let export = run_until_signal(write_file(cluster, name, position, path, is_schema_exact)).await;
    let snapshot = export.with_context(|| format!("cannot export to {}", path.display()))?;
    let text = format!(
        "Exported {name} at LSN {} to {}.",
        snapshot["lsn"],
        path.display()
    );
    cluster.output.print_result(&snapshot, &text)
}

async fn write_file(
    cluster: &Cluster,
    name: &str,
    position: &Position,
    path: &Path,
    is_schema_exact: bool,
) -> anyhow::Result<Value> {
    // SQLite would apply a leftover journal to the new file.
    for suffix in ["", "-journal", "-wal"] {
        let mut existing = path.as_os_str().to_owned();
        existing.push(suffix);
        ensure!(
            !Path::new(&existing).exists(),
            "{} exists",
            existing.display()
        );
    }
    let path = std::path::absolute(path)?;
    let directory = path.parent().context("it is not a file name")?;
    let work_directory = WorkDirectory(tempfile::TempDir::with_prefix_in(
        ".tenure-export-",
        directory,
    )?);
    let mut pages = NamedTempFile::new_in(work_directory.get_path())?;
    let snapshot_path = ["databases", name, "snapshot"];
    let snapshot = cluster
        .client
        .get_with_page_timeout(&snapshot_path, &position.build_query())
        .await?;
    download_pages(cluster, name, &snapshot, pages.as_file_mut()).await?;
    let file = NamedTempFile::new_in(work_directory.get_path())?;
    let copy_path = file.path().to_owned();
    run_in_thread(move || copy_live_content(pages.path(), &copy_path)).await?;
    if !is_schema_exact {
        let temporary_path = file.path().to_owned();
        let notes = run_in_thread(move || convert_schema(&temporary_path)).await;
        let notes =
            notes.context("cannot convert the schema; --exact-schema leaves it unchanged")?;
        notes
            .iter()
            .for_each(|note| cluster.output.print_progress(note));
    }
    let mut header = [0; EXPORT_STAMP_OFFSET + EXPORT_STAMP.len()];
    file.as_file().read_exact_at(&mut header, 0)?;
    tenure_engine::write_form_record(&mut header, Default::default());
    header[EXPORT_STAMP_OFFSET..].copy_from_slice(EXPORT_STAMP);
    file.as_file().write_all_at(&header, 0)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(&path).map_err(|error| error.error)?;
    File::open(directory)?.sync_all()?;
    Ok(snapshot)
}

async fn download_pages(
    cluster: &Cluster,
    name: &str,
    snapshot: &Value,
    file: &mut File,
) -> anyhow::Result<()> {
    let page_count = snapshot["page_count"].as_u64();
    let page_count = page_count.context("the controller's response has no page_count")?;
    let bar = create_progress_bar("Exporting", page_count * PAGE_SIZE as u64)?;
    let fetch_pages = async |page_index: u64| {
        let count = (page_count - page_index).min(MAX_PAGES_PER_REQUEST as u64);
        let query = [
            ("database_id", snapshot["database_id"].to_string()),
            ("lsn", snapshot["lsn"].to_string()),
            ("first", (page_index + 1).to_string()),
            ("count", count.to_string()),
        ];
        let pages = cluster
            .client
            .get_bytes(&["databases", name, "pages"], &query)
            .await?;
        let size = pages.len() as u64;
        ensure!(
            size == count * PAGE_SIZE as u64,
            "got {size} bytes for {count} pages"
        );
        Ok(pages)
    };
    let page_indexes = stream::iter((0..page_count).step_by(MAX_PAGES_PER_REQUEST));
    let mut batches = page_indexes.map(&fetch_pages).buffered(MAX_REQUEST_COUNT);
    while let Some(pages) = batches.try_next().await? {
        file.write_all(&pages)?;
        bar.inc(pages.len() as u64);
    }
    Ok(())
}
