//! Creates the population, and fills it to log-normal sizes.

use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use reqwest::Method;
use serde_json::json;
use tokio::time::Instant;

use super::FleetReport;
use super::nodes::{LocalCluster, create_file_error};
use super::population::{Member, Population, ROW_SIZE_BYTES, get_population_path};
use crate::Error;

const CREATION_CONCURRENCY: usize = 64;
/// The standard deviation of a size's logarithm. One database in a thousand is 40 times the median.
const SIZE_SIGMA: f64 = 1.2;
/// Its index must be built within the timeout of one request.
const MAX_SIZE_BYTES: f64 = (200 << 20) as f64;
/// Short, so that a scenario soon finds the population stopped again.
const IDLE_TIMEOUT_MS: u64 = 1000;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Databases to create
    #[arg(long = "databases", value_name = "N", default_value_t = 40_000)]
    database_count: usize,
    /// Fill only this many of them [default: all]
    #[arg(long = "filled", value_name = "N")]
    filled_count: Option<usize>,
    /// The median size of a filled database. The mean is about twice that
    #[arg(long, value_name = "KIB", default_value_t = 32)]
    median_kib: u32,
    /// Databases to fill at once
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
}

pub async fn create_population(
    cluster: &LocalCluster,
    options: &Options,
) -> Result<FleetReport, Error> {
    let path = get_population_path(cluster);
    if path.exists() {
        return Err(create_file_error(&path, "the cluster already has a fleet"));
    }
    let filled_count = options
        .filled_count
        .unwrap_or(usize::MAX)
        .min(options.database_count);
    let (admin, run_id) = (cluster.target.get_admin()?, rand::random::<u32>());
    let create_member = async |index| {
        let name = format!("fleet_{run_id:08x}_{index}");
        let body = json!({"name": name, "idle_timeout_ms": IDLE_TIMEOUT_MS});
        let created = admin
            .call_api(Method::POST, "/v1/databases", Some(&body))
            .await?;
        let password = created["password"].as_str().unwrap_or_default().to_owned();
        let row_count = match index < filled_count {
            true => choose_row_count(index, options.median_kib),
            false => 0,
        };
        Ok::<_, Error>(Member::new(name, password, row_count))
    };
    let mut report = FleetReport::default();
    let start = Instant::now();
    let members = stream::iter(0..options.database_count).map(create_member);
    let population = Population::new(
        cluster,
        members.buffered(CREATION_CONCURRENCY).try_collect().await?,
    );
    report.add_number("creation_s", start.elapsed().as_secs_f64());

    let fill_member = async |index| {
        let result = population.fill_database(index).await;
        result.map_err(|failure| population.convert_failure("fill", index, failure))
    };
    let start = Instant::now();
    let fills = stream::iter(0..filled_count).map(fill_member);
    fills
        .buffer_unordered(options.concurrency.into())
        .try_collect::<()>()
        .await?;
    report.add_number("fill_s", start.elapsed().as_secs_f64());
    population.save(cluster)?;
    cluster
        .wait_until_stopped(population.list_woken_names())
        .await?;
    report.add_number("fill_and_stop_s", start.elapsed().as_secs_f64());

    let sizes_mib =
        || (population.members.iter()).map(|it| it.row_count as f64 * ROW_SIZE_BYTES / 1048576.0);
    report.add_number("data_mib", sizes_mib().sum());
    report.add_number("largest_database_mib", sizes_mib().fold(0.0, f64::max));
    Ok(report)
}

fn choose_row_count(index: usize, median_kib: u32) -> i64 {
    let deviation: f64 = SmallRng::seed_from_u64(index as u64).sample(StandardNormal);
    let size_bytes = f64::from(median_kib) * 1024.0 * (SIZE_SIGMA * deviation).exp();
    ((size_bytes.min(MAX_SIZE_BYTES) / ROW_SIZE_BYTES) as i64).max(1)
}
