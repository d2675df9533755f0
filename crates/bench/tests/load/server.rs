//! A mock cluster with one planted defect: the admin API, and as much of the PostgreSQL protocol as
//! the `writes` workload uses with unnamed statements.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::{delete, get, post};
use axum::{Json, Router};
use bytes::{Buf, BufMut};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

/// How long a handoff blocks every statement.
pub const FREEZE_TIME: Duration = Duration::from_millis(100);
/// Every write whose number is a multiple of this has the defect.
const DEFECT_PERIOD: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    None,
    DropsWrite,
    RepeatsUpdate,
    CorruptsPayload,
    /// Applies the write, then sends an error with this severity and SQLSTATE.
    FailsAfterWrite(&'static str, &'static str),
    /// Drops the write, and reports `08007` with the detail that it committed.
    ConfirmsDroppedWrite,
}

#[derive(Default)]
pub struct State {
    /// Version and payload by id.
    rows: BTreeMap<i64, (i64, String)>,
    write_count: u64,
    pub handoff_requests: Vec<Value>,
}

/// Returns a data directory with the `cluster.json` of the mock, and its state.
pub async fn start_mock_cluster(defect: Defect) -> (TempDir, Arc<Mutex<State>>) {
    let state = Arc::new(Mutex::new(State::default()));
    let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let admin = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let cluster = json!({
        "admin_urls": [format!("http://{}", admin.local_addr().unwrap())],
        "admin_token": "token",
        "gateways": [gateway.local_addr().unwrap().to_string()],
        "nodes": [{"id": "gateway-1", "role": "gateway", "pid": std::process::id()}],
    });
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("cluster.json"), cluster.to_string()).unwrap();

    let handoff_state = state.clone();
    let run_handoff = async move |Json(request): Json<Value>| {
        let mut state = handoff_state.lock().await;
        tokio::time::sleep(FREEZE_TIME).await;
        state.handoff_requests.push(request);
        Json(json!({"id": state.handoff_requests.len(), "state": "draining"}))
    };
    let router = Router::new()
        .route(
            "/v1/databases",
            post(async || Json(json!({"user": "user", "password": "password"}))).get(async || ()),
        )
        .route("/v1/databases/{name}", delete(async || ()))
        .route("/v1/databases/{name}/handoffs", post(run_handoff))
        .route(
            "/v1/databases/{name}/handoffs/1",
            get(async || Json(json!({"state": "completed", "freeze_ms": 100}))),
        )
        .route(
            "/v1/databases/{name}/handoffs/{id}",
            get(async || Json(json!({"state": "failed"}))),
        );
    tokio::spawn(axum::serve(admin, router).into_future());
    let session_state = state.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = gateway.accept().await {
            tokio::spawn(serve_session(socket, session_state.clone(), defect));
        }
    });
    (directory, state)
}

async fn read_body(socket: &mut BufReader<TcpStream>) -> io::Result<Vec<u8>> {
    let mut body = vec![0; socket.read_u32().await? as usize - 4];
    socket.read_exact(&mut body).await?;
    Ok(body)
}

fn put_message(output: &mut Vec<u8>, tag: u8, body: &[u8]) {
    output.put_u8(tag);
    output.put_u32(body.len() as u32 + 4);
    output.put_slice(body);
}

async fn serve_session(
    socket: TcpStream,
    state: Arc<Mutex<State>>,
    defect: Defect,
) -> io::Result<()> {
    let mut socket = BufReader::new(socket);
    read_body(&mut socket).await?;
    let (mut output, mut sql) = (Vec::new(), String::new());
    put_message(&mut output, b'R', &[0; 4]);
    loop {
        put_message(&mut output, b'Z', b"I");
        socket.write_all(&std::mem::take(&mut output)).await?;
        loop {
            let (tag, body) = (socket.read_u8().await?, read_body(&mut socket).await?);
            match tag {
                b'P' => sql = String::from_utf8_lossy(&body[1..]).into(),
                b'B' => state.lock().await.execute_statement(
                    &sql,
                    &parse_bind(&body),
                    defect,
                    &mut output,
                ),
                b'Q' => {
                    break state
                        .lock()
                        .await
                        .load_rows(&String::from_utf8_lossy(&body));
                }
                b'S' => break,
                _ => {}
            }
        }
    }
}

fn parse_bind(body: &[u8]) -> Vec<&[u8]> {
    let mut rest = &body[2..];
    let format_count = rest.get_u16() as usize;
    rest.advance(2 * format_count);
    let take_parameter = |rest: &mut _| {
        let length = Buf::get_u32(rest) as usize;
        <[u8]>::split_off(rest, ..length).unwrap()
    };
    (0..rest.get_u16())
        .map(|_| take_parameter(&mut rest))
        .collect()
}

fn put_rows(output: &mut Vec<u8>, rows: impl Iterator<Item = (i64, (i64, String))>) {
    let mut description = vec![0, 3];
    for (name, type_oid) in [("id\0", 20), ("version\0", 20), ("payload\0", 25)] {
        description.put_slice(name.as_bytes());
        description.put_bytes(0, 6);
        description.put_u32(type_oid);
        description.put_bytes(0, 8);
    }
    put_message(output, b'T', &description);
    for (id, (version, payload)) in rows {
        let mut body = vec![0, 3];
        for column in [
            &id.to_be_bytes(),
            &version.to_be_bytes(),
            payload.as_bytes(),
        ] {
            body.put_u32(column.len() as u32);
            body.put_slice(column);
        }
        put_message(output, b'D', &body);
    }
}

impl State {
    fn load_rows(&mut self, sql: &str) {
        for tuple in sql
            .strip_prefix("INSERT")
            .unwrap_or_default()
            .split('(')
            .skip(1)
        {
            let id = tuple.split(',').next().unwrap().parse().unwrap();
            self.rows
                .insert(id, (0, tuple.split('\'').nth(1).unwrap().into()));
        }
    }

    fn execute_statement(
        &mut self,
        sql: &str,
        parameters: &[&[u8]],
        defect: Defect,
        output: &mut Vec<u8>,
    ) {
        let id = i64::from_be_bytes(parameters[parameters.len() - 1].try_into().unwrap());
        if sql.starts_with("SELECT") {
            return put_rows(
                output,
                self.rows
                    .range(id + 1..)
                    .map(|(id, row)| (*id, row.clone())),
            );
        }
        self.write_count += 1;
        let defect = if self.write_count.is_multiple_of(DEFECT_PERIOD) {
            defect
        } else {
            Defect::None
        };
        let is_update = sql.starts_with("UPDATE");
        let increment = if is_update && defect == Defect::RepeatsUpdate {
            2
        } else {
            1
        };
        let version = self.rows.get(&id).map_or(0, |row| row.0) + increment;
        let mut payload = String::from_utf8_lossy(parameters[0]).into_owned();
        if defect == Defect::CorruptsPayload {
            payload.pop();
        }
        if defect == Defect::ConfirmsDroppedWrite {
            let fields = b"SERROR\0VERROR\0C08007\0Mplanted\0DCommitted at LSN 1.\0\0";
            return put_message(output, b'E', fields);
        }
        if defect != Defect::DropsWrite {
            self.rows.insert(id, (version, payload.clone()));
        }
        if let Defect::FailsAfterWrite(severity, code) = defect {
            return put_message(
                output,
                b'E',
                format!("S{severity}\0V{severity}\0C{code}\0Mplanted\0\0").as_bytes(),
            );
        }
        put_rows(
            output,
            is_update.then_some((id, (version, payload))).into_iter(),
        );
    }
}
