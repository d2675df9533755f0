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
/// Longer than `READ_TIMEOUT`, so that the poll of a controller that is cut off ends as a timeout.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(3500);
const LIVENESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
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
            .connect_timeout(CONNECT_TIMEOUT)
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
    /// failed connect, a 503, or any failure of a read. A change whose controller falls silent may
    /// have been executed, so it fails, and only the next call goes to another controller.
    pub async fn call_api(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Value, Error> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let (status, body) = loop {
            let url_index = self.url_index.load(Relaxed);
            let result = tokio::select! {
                result = self.send_request(url_index, &method, path, body) => result,
                error = self.wait_for_silence(url_index), if method != Method::GET => Err(error),
            };
            let is_retryable = match &result {
                Ok((status, _)) => *status == StatusCode::SERVICE_UNAVAILABLE,
                Err(error) => error.is_connect() || method == Method::GET,
            };
            if is_retryable || result.is_err() {
                (self.url_index).store((url_index + 1) % self.urls.len(), Relaxed);
            }
            if !is_retryable || Instant::now() >= deadline {
                break result?;
            }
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

    /// Never returns a failure to connect, after which the change would count as unsent.
    async fn wait_for_silence(&self, url_index: usize) -> reqwest::Error {
        loop {
            sleep(LIVENESS_POLL_INTERVAL).await;
            let request = self.http.head(&self.urls[url_index]).timeout(READ_TIMEOUT);
            match request.send().await {
                Err(error) if error.is_timeout() && !error.is_connect() => return error,
                _ => {}
            }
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn change_leaves_a_silent_controller_and_is_not_repeated() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let responsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = [&silent, &responsive].map(|it| format!("http://{}", it.local_addr().unwrap()));
        let admin = AdminClient::new(urls.into(), String::new()).unwrap();
        let result = admin.call_api(Method::POST, "/first", None).await;
        let Err(Error::AdminUnreachable(error)) = result else {
            panic!("expected a timeout, got {result:?}");
        };
        assert_eq!(
            error.url().unwrap().path(),
            "/",
            "the poll must end the call"
        );

        let answer_request = async {
            let (mut socket, mut request) = (responsive.accept().await.unwrap().0, [0; 4096]);
            let length = socket.read(&mut request).await.unwrap();
            assert!(request[..length].starts_with(b"POST /second "));
            socket
                .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
                .await
                .unwrap();
        };
        let (result, ()) = tokio::join!(
            admin.call_api(Method::POST, "/second", None),
            answer_request
        );
        assert_eq!(result.unwrap(), Value::Null);
    }
}
