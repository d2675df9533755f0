//! The static files that need no token: the status page and the API's description. The page holds no
//! data; it asks for the token and calls the API like any other client.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";
const FILES: [(&str, &str, &str); 5] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../assets/status.html"),
    ),
    (
        "/status.css",
        "text/css",
        include_str!("../../assets/status.css"),
    ),
    (
        "/status.js",
        "text/javascript",
        include_str!("../../assets/status.js"),
    ),
    (
        "/charts.js",
        "text/javascript",
        include_str!("../../assets/charts.js"),
    ),
    (
        "/v1/openapi.yaml",
        "application/yaml",
        include_str!("../../assets/openapi.yaml"),
    ),
];

pub(super) fn build_public_routes() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |routes, (path, content_type, body)| {
            let headers = [
                (CONTENT_TYPE, content_type),
                (CONTENT_SECURITY_POLICY, POLICY),
            ];
            routes.route(path, get((headers, body)))
        })
}
