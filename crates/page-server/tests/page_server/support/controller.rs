//! A controller that issues and validates one generation, which applies to every database.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, ControllerService, StoreEvidence,
};
use tenure_protocol::messages::page_server::{Pins, StoreWrite};
use tenure_protocol::{DatabaseId, Revision};
use tenure_rpc::Listener;

pub struct ScriptedController {
    pub address: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    generation: Revision,
    pins: BTreeMap<DatabaseId, Pins>,
    is_down: bool,
    last_write: Option<StoreWrite>,
    evidence: StoreEvidence,
}

impl ScriptedController {
    pub async fn start() -> Self {
        let mut listener = Listener::bind("127.0.0.1:0", super::create_secret())
            .await
            .unwrap();
        let address = listener.get_local_address().unwrap().to_string();
        let state = Arc::<Mutex<State>>::default();
        let task_state = Arc::clone(&state);
        tokio::spawn(async move {
            loop {
                let state = Arc::clone(&task_state);
                let answer = move |(_, request)| {
                    std::future::ready(answer_request(&mut state.lock(), request))
                };
                tokio::spawn(
                    listener
                        .accept()
                        .await
                        .serve_calls::<ControllerService, _>(answer),
                );
            }
        });
        Self { address, state }
    }

    pub fn issue_generation(&self) -> Revision {
        let mut state = self.state.lock();
        state.generation = state.generation.next();
        state.generation
    }

    pub fn set_pins(&self, database: DatabaseId, pins: Pins) {
        self.state.lock().pins.insert(database, pins);
    }

    pub fn set_evidence(&self, evidence: StoreEvidence) {
        self.state.lock().evidence = evidence;
    }

    pub fn get_last_write(&self) -> Option<StoreWrite> {
        self.state.lock().last_write
    }

    pub fn set_down(&self, is_down: bool) {
        self.state.lock().is_down = is_down;
    }
}

fn answer_request(
    state: &mut State,
    request: ControllerRequest,
) -> Result<ControllerResponse, ControllerError> {
    match request {
        _ if state.is_down => Err(ControllerError::Unavailable("no leader".into())),
        ControllerRequest::ValidateGenerations(entries) => {
            let validity = entries.iter().map(|(database, generation)| {
                (*generation == state.generation)
                    .then(|| state.pins.get(database).cloned().unwrap_or_default())
            });
            Ok(ControllerResponse::Validity(validity.collect()))
        }
        ControllerRequest::CheckObjectStore(_) => Ok(ControllerResponse::StoreAccepted {
            catalog: super::OWNER.catalog,
            evidence: state.evidence.clone(),
        }),
        ControllerRequest::ListReleasedLsns(_) => {
            Ok(ControllerResponse::ReleasedLsns(Default::default()))
        }
        ControllerRequest::ExchangeStoreWrites(report) => {
            state.last_write = report.map(|(_, write)| write);
            Ok(ControllerResponse::StoreWrites(Vec::new()))
        }
        request => panic!("a page server sent {request:?}"),
    }
}
