//! Calls the admin API.

use std::time::Duration;

use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;

use super::{TIMEOUT, TestCluster, wait_for_value, wait_until};

/// A paused controller accepts connections, so only a timeout reveals it.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct AdminResponse {
    pub status: u16,
    /// Null if the response has no body.
    pub body: Value,
}

impl AdminResponse {
    #[track_caller]
    pub fn expect_status(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.body);
        self.body
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct TestDatabase {
    pub name: String,
    pub user: String,
    pub password: String,
    pub uri: String,
}

impl TestCluster {
    /// Makes one call to one controller. `path` starts with `/v1`.
    pub async fn call_controller(
        &self,
        controller_index: usize,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> reqwest::Result<AdminResponse> {
        let url = format!("{}{path}", self.manifest.admin_urls[controller_index]);
        let timeout = if method == Method::GET {
            READ_TIMEOUT
        } else {
            TIMEOUT
        };
        let mut request = self.http.request(method, url).timeout(timeout);
        if let Some(body) = body {
            request = request.json(body);
        }
        let response = request
            .bearer_auth(&self.manifest.admin_token)
            .send()
            .await?;
        let status = response.status().as_u16();
        let body = match &response.bytes().await?[..] {
            [] => Value::Null,
            bytes => serde_json::from_slice(bytes).expect("the response is JSON"),
        };
        Ok(AdminResponse { status, body })
    }

    /// Repeats a read until some controller gives an answer other than 503.
    async fn read_any(&self, path: &str) -> (usize, AdminResponse) {
        wait_for_value(&format!("a controller answers {path}"), async || {
            for index in 0..self.manifest.admin_urls.len() {
                match self.call_controller(index, Method::GET, path, None).await {
                    Ok(response) if response.status != 503 => return Some((index, response)),
                    _ => {}
                }
            }
            None
        })
        .await
    }

    /// Sends a change exactly once, to a controller that has just answered a read.
    async fn send_change(&self, method: Method, path: &str, body: Option<&Value>) -> AdminResponse {
        let (index, _) = self.read_any("/v1/databases?limit=1").await;
        self.call_controller(index, method, path, body)
            .await
            .unwrap()
    }

    pub async fn get(&self, path: &str) -> AdminResponse {
        self.read_any(path).await.1
    }

    pub async fn post(&self, path: &str, body: Value) -> AdminResponse {
        self.send_change(Method::POST, path, Some(&body)).await
    }

    pub async fn patch(&self, path: &str, body: Value) -> AdminResponse {
        self.send_change(Method::PATCH, path, Some(&body)).await
    }

    pub async fn delete(&self, path: &str) -> AdminResponse {
        self.send_change(Method::DELETE, path, None).await
    }

    /// `options` is an object with the request's other fields.
    pub async fn create_database(&self, name: &str, mut options: Value) -> TestDatabase {
        options["name"] = name.into();
        let created = self.post("/v1/databases", options).await.expect_status(201);
        serde_json::from_value(created).unwrap()
    }

    /// Returns the database with the credentials of its new login `user`.
    pub async fn create_login(&self, name: &str, user: &str, access: &str) -> TestDatabase {
        let request = serde_json::json!({"name": user, "access": access});
        let response = self
            .post(&format!("/v1/databases/{name}/logins"), request)
            .await;
        let mut created = response.expect_status(201);
        created["name"] = name.into();
        serde_json::from_value(created).unwrap()
    }

    pub async fn get_database(&self, name: &str) -> Value {
        self.get(&format!("/v1/databases/{name}"))
            .await
            .expect_status(200)
    }

    pub async fn wait_for_database_state(&self, name: &str, state: &str) -> Value {
        wait_for_value(&format!("{name} is {state}"), async || {
            Some(self.get_database(name).await).filter(|database| database["state"] == state)
        })
        .await
    }

    /// Waits until the database is running, and returns the id of its writer's node.
    pub async fn get_writer_node(&self, name: &str) -> String {
        let database = self.wait_for_database_state(name, "running").await;
        database["node"].as_str().unwrap().to_owned()
    }

    /// Returns the handoff's path.
    pub async fn request_handoff(&self, name: &str, request: Value) -> String {
        let path = format!("/v1/databases/{name}/handoffs");
        let handoff = self.post(&path, request).await.expect_status(202);
        format!("{path}/{}", handoff["id"].to_string().trim_matches('"'))
    }

    /// Panics at once if the handoff ends in another state.
    pub async fn wait_for_handoff_state(&self, path: &str, state: &str) -> Value {
        wait_for_value(&format!("{path} is {state}"), async || {
            let handoff = self.get(path).await.expect_status(200);
            let current = handoff["state"].as_str().unwrap();
            let is_final = matches!(current, "completed" | "cancelled" | "failed");
            assert!(current == state || !is_final, "expected {state}: {handoff}");
            (current == state).then_some(handoff)
        })
        .await
    }

    pub async fn wait_for_node_state(&self, id: &str, state: &str) {
        wait_until(&format!("{id} is {state}"), async || {
            let response = self.get("/v1/nodes").await.expect_status(200);
            let mut nodes = response["nodes"].as_array().unwrap().iter();
            nodes.any(|node| node["id"] == id && node["state"] == state)
        })
        .await;
    }
}
