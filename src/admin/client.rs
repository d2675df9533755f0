//! Calls the admin API on whichever controller answers.

use std::cell::Cell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use reqwest::{Certificate, Method, StatusCode, Url};
use serde_json::Value;

/// How long calls are repeated while no controller answers or there is no leader.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// How often each controller is tried with a call that only the leader takes.
const LEADER_SEARCH_ROUND_COUNT: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const PAGE_READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Stopping a database uploads its log, which can take a while.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// Its time grows with the number of databases, so it lasts for as long as its controller answers.
pub const RESTORE_PATH: &[&str] = &["catalog", "restore"];
const LIVENESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_POLL_COUNT: usize = 10;

/// A refusal from a controller.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub status: StatusCode,
    message: String,
}

pub fn get_error_status(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref::<ApiError>().map(|error| error.status)
}

/// A path is given as its segments after `/v1`, each of which is percent-encoded.
pub struct AdminClient {
    http: reqwest::Client,
    urls: Vec<Url>,
    token: String,
    /// The controller that answered last.
    url_index: Cell<usize>,
    change_timeout: Duration,
}

impl AdminClient {
    /// An `https` server must have a certificate from `ca_file`, or by default from a certificate
    /// authority that the operating system trusts.
    pub fn new(urls: &[String], token: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        ensure!(!urls.is_empty(), "no admin URL is given");
        let parse_url = |text: &String| {
            let is_http = |url: &Url| matches!(url.scheme(), "http" | "https");
            Url::parse(text).ok().filter(is_http).with_context(|| {
                format!(
                    "admin URL {text:?} is not of the form http://HOST:PORT or https://HOST:PORT"
                )
            })
        };
        let urls: Vec<Url> = urls.iter().map(parse_url).collect::<Result<_, _>>()?;
        let mut http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = ca_file {
            let pem = tenure_node::read_text_file(path);
            let path = path.display();
            let pem = pem.with_context(|| format!("cannot read {path}"))?;
            let certificates = Certificate::from_pem_bundle(pem.as_bytes()).unwrap_or_default();
            ensure!(!certificates.is_empty(), "{path} holds no PEM certificate");
            http = http.tls_certs_only(certificates);
        } else if urls.iter().all(|url| url.scheme() == "http") {
            // Loading the system's certificates fails on a machine that has none.
            http = http.tls_certs_only([]);
        }
        Ok(Self {
            http: http.build()?,
            urls,
            token: token.to_owned(),
            url_index: Cell::new(0),
            change_timeout: CHANGE_TIMEOUT,
        })
    }

    pub async fn get(&self, path: &[&str]) -> anyhow::Result<Value> {
        self.get_with_query(path, &[]).await
    }

    /// Returns `None` if the resource does not exist.
    pub async fn find(&self, path: &[&str]) -> anyhow::Result<Option<Value>> {
        match self.get(path).await {
            Err(error) if get_error_status(&error) == Some(StatusCode::NOT_FOUND) => Ok(None),
            result => result.map(Some),
        }
    }

    pub async fn get_with_query(
        &self,
        path: &[&str],
        query: &[(&str, String)],
    ) -> anyhow::Result<Value> {
        self.call_api(Method::GET, path, query, None).await
    }

    pub async fn post(&self, path: &[&str], body: &Value) -> anyhow::Result<Value> {
        self.send_change(Method::POST, path, Some(body)).await
    }

    /// A change is not repeated, so a `HEAD` request first finds a controller that is responsive.
    pub async fn post_without_leader(&self, path: &[&str]) -> anyhow::Result<Value> {
        for _ in 1..self.urls.len() {
            let request = self.http.head(self.urls[self.url_index.get()].clone());
            match request.timeout(READ_TIMEOUT).send().await {
                Ok(_) => break,
                Err(_) => self.switch_controller().await,
            }
        }
        self.call_api(Method::POST, path, &[], None).await
    }

    pub async fn patch(&self, path: &[&str], body: &Value) -> anyhow::Result<Value> {
        self.send_change(Method::PATCH, path, Some(body)).await
    }

    pub async fn delete(&self, path: &[&str]) -> anyhow::Result<Value> {
        self.send_change(Method::DELETE, path, None).await
    }

    /// A change that may have been executed is not repeated, so a read first finds a controller
    /// that is responsive and has a leader.
    async fn send_change(
        &self,
        method: Method,
        path: &[&str],
        body: Option<&Value>,
    ) -> anyhow::Result<Value> {
        for _ in 1..self.urls.len() * LEADER_SEARCH_ROUND_COUNT {
            self.find_responsive_controller().await?;
            match self.call_api(method.clone(), path, &[], body).await {
                Err(error) if get_error_status(&error) == Some(StatusCode::MISDIRECTED_REQUEST) => {
                    self.switch_controller().await;
                }
                result => return result,
            }
        }
        self.find_responsive_controller().await?;
        self.call_api(method, path, &[], body).await
    }

    async fn find_responsive_controller(&self) -> anyhow::Result<()> {
        let query = [("limit", "1".into())];
        self.get_with_query(&["databases"], &query).await.map(drop)
    }

    async fn switch_controller(&self) {
        self.url_index
            .set((self.url_index.get() + 1) % self.urls.len());
        tokio::time::sleep(RETRY_DELAY).await;
    }

    async fn call_api(
        &self,
        method: Method,
        path: &[&str],
        query: &[(&str, String)],
        body: Option<&Value>,
    ) -> anyhow::Result<Value> {
        let timeout = if method == Method::GET {
            READ_TIMEOUT
        } else {
            self.change_timeout
        };
        let body = body.map(|body| body.to_string().into());
        parse_response(
            &self
                .send_with_retries(method, path, query, body, timeout)
                .await?,
        )
    }

    /// Like [`Self::get_with_query`], for a read that may wait for a page server.
    pub async fn get_with_page_timeout(
        &self,
        path: &[&str],
        query: &[(&str, String)],
    ) -> anyhow::Result<Value> {
        parse_response(&self.get_bytes(path, query).await?)
    }

    pub async fn get_bytes(
        &self,
        path: &[&str],
        query: &[(&str, String)],
    ) -> anyhow::Result<Bytes> {
        self.send_with_retries(Method::GET, path, query, None, PAGE_READ_TIMEOUT)
            .await
    }

    pub async fn put_bytes(
        &self,
        path: &[&str],
        query: &[(&str, String)],
        body: Bytes,
    ) -> anyhow::Result<()> {
        self.send_with_retries(Method::PUT, path, query, Some(body), self.change_timeout)
            .await
            .map(drop)
    }

    async fn wait_for_silence(&self, origin: &str) -> reqwest::Error {
        let mut unanswered_count = 0;
        loop {
            tokio::time::sleep(LIVENESS_POLL_INTERVAL).await;
            unanswered_count += 1;
            match self.http.head(origin).timeout(READ_TIMEOUT).send().await {
                Ok(_) => unanswered_count = 0,
                Err(error) if unanswered_count == MAX_UNANSWERED_POLL_COUNT => return error,
                Err(_) => {}
            }
        }
    }

    async fn send_with_retries(
        &self,
        method: Method,
        path: &[&str],
        query: &[(&str, String)],
        body: Option<Bytes>,
        timeout: Duration,
    ) -> anyhow::Result<Bytes> {
        // A URL would resolve these to another resource.
        if let Some(segment) = path
            .iter()
            .find(|segment| matches!(**segment, "" | "." | ".."))
        {
            anyhow::bail!("{segment:?} is not a valid name");
        }
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let is_read = method == Method::GET;
        // What a controller said explains more than the silence of another.
        let mut refusal = None;
        loop {
            let mut url = self.urls[self.url_index.get()].clone();
            let origin = url.origin().ascii_serialization();
            if let Ok(mut segments) = url.path_segments_mut() {
                segments.pop_if_empty().push("v1").extend(path);
            }
            let mut request = self.http.request(method.clone(), url).query(query);
            if let Some(body) = &body {
                request = request.body(body.clone());
            }
            let request = request.bearer_auth(&self.token);
            let result = match path == RESTORE_PATH {
                true => tokio::select! {
                    result = send_request(request) => result,
                    error = self.wait_for_silence(&origin) => Err(error),
                },
                false => send_request(request.timeout(timeout)).await,
            };
            let (error, is_retryable) = match result {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(error)) => {
                    let is_retryable = is_read && error.status == StatusCode::SERVICE_UNAVAILABLE;
                    (error.into(), is_retryable)
                }
                Err(error) => {
                    let is_retryable = is_read || error.is_connect();
                    let cause = anyhow::Error::new(error).root_cause().to_string();
                    let error =
                        anyhow::anyhow!("no answer from the controller at {origin}: {cause}");
                    (error, is_retryable)
                }
            };
            if !is_retryable {
                return Err(error);
            }
            // A refusal lacks its lines of notices if the controller's probe for them timed out.
            let has_notices = |error: &anyhow::Error| error.to_string().contains('\n');
            let replaces_refusal = get_error_status(&error).is_some()
                && (has_notices(&error) || !refusal.as_ref().is_some_and(has_notices));
            if Instant::now() >= deadline {
                return Err(refusal.filter(|_| !replaces_refusal).unwrap_or(error));
            }
            if replaces_refusal {
                refusal = Some(error);
            }
            self.switch_controller().await;
        }
    }
}

async fn send_request(
    request: reqwest::RequestBuilder,
) -> reqwest::Result<Result<Bytes, ApiError>> {
    let response = request.send().await?;
    let status = response.status();
    let body = response.bytes().await?;
    if status.is_success() {
        return Ok(Ok(body));
    }
    let value = serde_json::from_slice::<Value>(&body).unwrap_or_default();
    let message = match value["error"]["message"].as_str() {
        Some(_) if status == StatusCode::UNAUTHORIZED => {
            "that is not this cluster's admin token".to_owned()
        }
        Some(message) => message.to_owned(),
        None => format!("the server answered {status}, and not as Tenure's admin API does"),
    };
    Ok(Err(ApiError { status, message }))
}

/// An empty body is null.
fn parse_response(body: &[u8]) -> anyhow::Result<Value> {
    if body.is_empty() {
        return Ok(Value::Null);
    }
    let value = serde_json::from_slice(body).ok();
    value.context("the server answered, but not as Tenure's admin API does")
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn answer_request(socket: std::io::Result<TcpStream>) {
        send_response(socket, "204 No Content", "");
    }

    fn send_response(socket: std::io::Result<TcpStream>, status: &str, body: &str) {
        let mut socket = socket.unwrap();
        BufReader::new(&socket)
            .lines()
            .find(|line| line.as_deref().unwrap_or_default().is_empty());
        let _ = write!(
            socket,
            "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n{body}"
        );
    }

    #[tokio::test]
    async fn a_refusal_with_notices_outranks_later_ones_without() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (index, socket) in listener.incoming().enumerate() {
                let message = if index == 0 {
                    "no leader\na notice"
                } else {
                    "no leader"
                };
                let body = serde_json::json!({"error": {"message": message}});
                send_response(socket, "503 Service Unavailable", &body.to_string());
            }
        });
        let client = AdminClient::new(&[url], "token", None).unwrap();
        let error = client.get(&["nodes"]).await.unwrap_err();
        assert_eq!(error.to_string(), "no leader\na notice");
    }

    #[tokio::test]
    async fn a_restore_outlasts_the_timeout_of_other_changes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        // It answers the restore only once the first poll has arrived.
        std::thread::spawn(move || {
            for socket in Vec::from_iter(listener.incoming().take(2)) {
                answer_request(socket);
            }
        });
        let mut client = AdminClient::new(&[url], "token", None).unwrap();
        client.change_timeout = Duration::from_millis(1);
        client
            .call_api(Method::POST, RESTORE_PATH, &[], None)
            .await
            .unwrap();
    }

    #[tokio::test]
    async fn a_change_without_a_leader_skips_a_silent_controller() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = (listeners.each_ref()).map(|it| format!("http://{}", it.local_addr().unwrap()));
        let [_silent, responsive] = listeners;
        std::thread::spawn(move || responsive.incoming().for_each(answer_request));
        let mut client = AdminClient::new(&urls, "token", None).unwrap();
        client.change_timeout = Duration::from_secs(20);
        client.post_without_leader(&["nodes"]).await.unwrap();
    }
}
