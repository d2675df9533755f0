//! Sums the gateways' statistics of a database's statements.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde_json::{Value, json};
use tenure_protocol::messages::activity::StatementTotals;
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};

use super::{ApiResult, NamedDatabase};
use crate::driver::Controller;
use crate::requests::call_all_gateways;

const MAX_STATEMENT_COUNT: usize = 500;
/// Bounds the calls for a database that has been restored often.
const MAX_ID_COUNT: usize = 16;

pub(super) async fn list_statements(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<Value>> {
    let (mut sums, mut unreachable_gateways) =
        (BTreeMap::<_, StatementTotals>::new(), BTreeSet::new());
    // The gateways know each restore in place as another database.
    let requests = controller.read_database(id, |catalog, database| {
        let predecessors = successors(database.get_lineage().predecessor, |it| {
            catalog.get_entry(it.id)?.get_lineage().predecessor
        });
        let ids = [id].into_iter().chain(predecessors.map(|it| it.id));
        Vec::from_iter(ids.take(MAX_ID_COUNT).map(GatewayRequest::ListStatements))
    })?;
    let calls = requests.iter().map(|it| call_all_gateways(&controller, it));
    for (gateway, response) in join_all(calls).await.into_iter().flatten() {
        let Some(GatewayResponse::Statements(statements)) = response else {
            unreachable_gateways.insert(gateway.get_id().clone());
            continue;
        };
        for (query, totals) in statements {
            *sums.entry(query).or_default() += totals;
        }
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, totals)| Reverse(totals.total_time));
    let statements = sums
        .iter()
        .take(MAX_STATEMENT_COUNT)
        .map(|(query, totals)| {
            json!({
                "query": query,
                "call_count": totals.call_count,
                "total_time_ms": totals.total_time.as_micros() as f64 / 1e3,
                "row_count": totals.row_count,
                "running_count": totals.running_count,
            })
        });
    Ok(Json(
        json!({"statements": Value::from_iter(statements), "unreachable_gateways": unreachable_gateways}),
    ))
}
