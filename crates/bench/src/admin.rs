//! A client of the admin API that outlasts an election, and a controller that is dead or silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::Error;

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A controller that is paused or cut off refuses nothing, so only a timeout leads to the next.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct AdminClient {
    pub(crate) http: reqwest::Client,
    urls: Vec<String>,
    token: String,
    /// The controller that answered last.
    url_index: Arc<AtomicUsize>,
}

impl AdminClient {
    pub fn new(urls: Vec<String>, token: String) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::InvalidOptions("the cluster has no admin URL".into()));
        }
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(READ_TIMEOUT)
            .timeout(CALL_TIMEOUT)
            .build()?;
        Ok(Self {
            http,
            urls,
            token,
            url_index: Arc::default(),
        })
    }

    /// Waits until some controller answers a read, and makes it the recipient of the next call. A
    /// change that times out is not repeated, so call this first if a controller may be silent.
    pub async fn select_controller(&self) -> Result<(), Error> {
        let read = self.call_api(Method::GET, "/v1/databases?limit=1", None);
        read.await.map(drop)
    }

    pub async fn list_nodes(&self) -> Result<Vec<Value>, Error> {
        let response = self.call_api(Method::GET, "/v1/nodes", None).await?;
        Ok(response["nodes"].as_array().cloned().unwrap_or_default())
    }

    /// Returns the response's JSON body, or null if it has none. Tries the next controller after a
    /// failed connect, a 503, or any failure of a read.
    pub async fn call_api(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Value, Error> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let (status, body) = loop {
            let url_index = self.url_index.load(Relaxed);
            let result = self.send_request(url_index, &method, path, body).await;
            let is_retryable = match &result {
                Ok((status, _)) => *status == StatusCode::SERVICE_UNAVAILABLE,
                Err(error) => error.is_connect() || method == Method::GET,
            };
            if !is_retryable || Instant::now() >= deadline {
                break result?;
            }
            self.url_index
                .store((url_index + 1) % self.urls.len(), Relaxed);
            sleep(RETRY_INTERVAL).await;
        };
        match serde_json::from_str(&body) {
            Ok(json) if status.is_success() => Ok(json),
            Err(_) if status.is_success() && body.is_empty() => Ok(Value::Null),
            _ => Err(Error::AdminRefused {
                call: format!("{method} {path}"),
                status: status.as_u16(),
                body,
            }),
        }
    }

    async fn send_request(
        &self,
        url_index: usize,
        method: &Method,
        path: &str,
        body: Option<&Value>,
    ) -> reqwest::Result<(StatusCode, String)> {
        let url = format!("{}{path}", self.urls[url_index].trim_end_matches('/'));
        let mut request = self.http.request(method.clone(), url);
        if method == Method::GET {
            request = request.timeout(READ_TIMEOUT);
        }
        if let Some(body) = body {
            request = request.json(body);
        }
        let response = request.bearer_auth(&self.token).send().await?;
        Ok((response.status(), response.text().await?))
    }
}
