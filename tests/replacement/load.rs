//! Replacements in a row, under load and during handoffs.

use std::cell::Cell;

use tenure_bench::{Load, LoadOptions, Rate, Target, Workload};

use crate::support::{query_integer, stop_error_free_load};
use crate::{GATEWAY, replace_gateway, start_shop};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_logins_and_health_checks_get_no_error() {
    let (cluster, database) = start_shop().await;
    let options = LoadOptions {
        workload: Workload::Writes,
        rate: Rate::PerSecond(500),
        key_count: Some(1000),
        session_count: 100,
        database_count: 4,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let is_finished = Cell::new(false);
    let replace = async {
        for _ in 0..15 {
            load.wait_for_commits(50).await.unwrap();
            replace_gateway(&cluster).await;
        }
        is_finished.set(true);
    };
    let move_writer = async {
        while !is_finished.get() {
            cluster.move_writer("shop").await;
        }
    };
    let check_health = async {
        let url = cluster.get_node(GATEWAY).monitoring_url.unwrap() + "/ready";
        while !is_finished.get() {
            assert_eq!(crate::shutdown::read_page(&url).await, "ready\n");
            cluster.connect(&database).await;
        }
    };
    let increment_counter = async |index: usize| {
        let (client, id, mut commit_count) = (cluster.connect(&database).await, index % 3 + 1, 0);
        while !is_finished.get() {
            client.batch_execute("BEGIN").await.unwrap();
            let query = format!("SELECT n FROM items WHERE id = {id} FOR UPDATE");
            let value = query_integer(&client, &query).await.unwrap() + 1;
            let update = format!("UPDATE items SET n = {value} WHERE id = {id}");
            client.batch_execute(&update).await.unwrap();
            client.batch_execute("COMMIT").await.unwrap();
            commit_count += 1;
        }
        commit_count
    };
    let workers = futures::future::join_all((0..12).map(increment_counter));
    let (commit_counts, ..) = tokio::join!(workers, replace, move_writer, check_health);
    stop_error_free_load(load).await;
    let client = cluster.connect(&database).await;
    let sum = query_integer(&client, "SELECT sum(n)::bigint FROM items").await;
    assert_eq!(sum.unwrap(), commit_counts.iter().sum::<i64>());
}
