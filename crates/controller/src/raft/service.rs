//! Answers the calls of the other controllers.

use std::sync::Mutex;
use std::time::Duration;

use openraft::raft::{VoteRequest, VoteResponse};

use super::StateMachine;
use super::members::Member;
use super::network::{CallBinding, Claim, Envelope, Refusal, Request, Response, SnapshotChunk};
use super::replica::Shared;
use super::restart::MemberView;
use super::types::{LogId, Snapshot, SnapshotData, Types};

/// Below the timeout of the probe that announces the replacement.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(1);

/// The chunks that one connection has received of the snapshot ending at `last_log_id`.
#[derive(Default)]
pub struct PartialSnapshot {
    last_log_id: Option<LogId>,
    bytes: Vec<u8>,
}

impl PartialSnapshot {
    /// Returns the snapshot once `chunk` completes it.
    fn add_chunk(&mut self, chunk: SnapshotChunk) -> Result<Option<Snapshot>, Refusal> {
        if chunk.offset == 0 {
            *self = Self {
                last_log_id: chunk.meta.last_log_id,
                bytes: Vec::new(),
            };
        }
        if chunk.offset != self.bytes.len() || chunk.meta.last_log_id != self.last_log_id {
            return Err(Refusal::UnexpectedChunk {
                offset: chunk.offset,
            });
        }
        self.bytes.extend_from_slice(&chunk.bytes);
        let is_complete = self.bytes.len() == chunk.total_length;
        Ok(is_complete.then(|| Snapshot {
            meta: chunk.meta,
            snapshot: SnapshotData::Encoded(std::mem::take(&mut self.bytes).into()),
        }))
    }
}

pub async fn handle_call<S: StateMachine>(
    shared: &Shared<S>,
    partial_snapshot: &Mutex<PartialSnapshot>,
    Envelope {
        recipient,
        sender,
        request,
        binding,
    }: Envelope,
) -> Result<Response, Refusal> {
    if recipient != shared.identity || sender.index >= recipient.count {
        return Err(Refusal::WrongRecipient {
            expected: recipient,
            actual: shared.identity,
        });
    }
    let binding = binding.ok_or(Refusal::NotRunning)?;
    let is_probe = matches!(request, Request::Probe);
    let is_starting = is_probe && binding.is_starting;
    check_sender(shared, &sender, is_starting).await?;
    let is_new_sender = check_process(shared, &sender, binding, is_starting)?;
    let get_raft = || shared.raft.get().ok_or(Refusal::NotRunning);
    if !is_probe {
        get_raft()?;
        check_recipient(shared, binding).await?;
    }
    let response = match request {
        // Answered before Raft starts, or controllers that restart together would wait forever.
        Request::Probe => {
            let state = shared.log_reader.get_member_state();
            let is_restored = shared.applied.read(S::is_restored).1;
            let view = MemberView {
                origin: shared.resolve_origin(),
                processes: shared.network.members.processes.lock().clone(),
                is_restored,
                is_running: shared.raft.get().is_some(),
                is_new_sender,
            };
            Some(Response::BoundProbe((state, view)))
        }
        Request::Append(request) => {
            let result = get_raft()?.append_entries(request).await.ok();
            result.map(|result| Response::Append(result.map_err(Into::into)))
        }
        Request::PreVote(request) | Request::Vote(request) if is_below_floor(shared, &request) => {
            let local = shared.log_reader.get_member_state();
            let deny = |vote| Response::Vote(VoteResponse::new(vote, local.last_log_id, false));
            local.vote.map(deny)
        }
        Request::PreVote(request) => get_raft()?.pre_vote(request).await.ok().map(Response::Vote),
        Request::Vote(request) => get_raft()?.vote(request).await.ok().map(Response::Vote),
        // The target of a transfer campaigns even though the restart rules have disabled elections.
        Request::TransferLeader(_) if shared.restart.borrow().is_some() => None,
        Request::TransferLeader(request) => {
            let response = get_raft()?.handle_transfer_leader(request).await;
            response.ok().map(Response::TransferLeader)
        }
        Request::SnapshotChunk(chunk) => {
            let (raft, vote) = (get_raft()?, chunk.vote);
            let snapshot = partial_snapshot
                .lock()
                .expect("add_chunk does not panic")
                .add_chunk(chunk)?;
            let Some(snapshot) = snapshot else {
                return Ok(Response::SnapshotChunk(None));
            };
            let response = raft.install_full_snapshot(vote, snapshot).await.ok();
            response.map(|response| Response::SnapshotChunk(Some(response)))
        }
    };
    response.ok_or(Refusal::NotRunning)
}

/// Refuses a member at an unexpected address, unless it is starting as the replacement of one that
/// no longer responds. Two processes that act as one member could form two majorities.
async fn check_sender<S: StateMachine>(
    shared: &Shared<S>,
    sender: &Member,
    is_starting: bool,
) -> Result<(), Refusal> {
    let members = &shared.network.members;
    let known = members.get_member(sender.index);
    if known != *sender && is_starting && sender.index != shared.identity.index {
        let mut predecessor = shared.network.create_client(sender.index);
        let response = tokio::time::timeout(PREDECESSOR_TIMEOUT, predecessor.probe_peer()).await;
        if !matches!(response, Ok(Ok(_))) {
            tracing::warn!(
                previous = known.address,
                address = sender.address,
                "a controller has moved; update --controllers before the next start"
            );
            members.move_member(&known, &sender.address);
        }
    }
    match members.get_member(sender.index) {
        known if known == *sender => Ok(()),
        Member { address, .. } => Err(Refusal::WrongSender { address }),
    }
}

/// Refuses a process that another has replaced, even at the same address. Returns whether the sender
/// has only now become the member's process.
fn check_process<S: StateMachine>(
    shared: &Shared<S>,
    sender: &Member,
    binding: CallBinding,
    is_starting: bool,
) -> Result<bool, Refusal> {
    let process = Some(binding.sender);
    let known = &mut shared.network.members.processes.lock()[sender.index];
    let expected_claim = Claim {
        recipient: Some(shared.network.members.local_process),
        replaced: *known,
    };
    if is_starting && binding.claim != Some(expected_claim) {
        return Ok(false);
    }
    // Before Raft runs, the restart rules decide which running process is the member.
    if is_starting || (known.is_none() && shared.raft.get().is_some()) {
        return Ok(std::mem::replace(known, process) != process);
    }
    match known.is_none() || *known == process {
        true => Ok(false),
        false => Err(Refusal::WrongSender {
            address: sender.address.clone(),
        }),
    }
}

/// Refuses a call for another process or another log. An empty log takes the sender's origin.
async fn check_recipient<S: StateMachine>(
    shared: &Shared<S>,
    binding: CallBinding,
) -> Result<(), Refusal> {
    let (members, origin_file) = (&shared.network.members, &shared.network.origin_file);
    let is_accepted = match binding.recipient {
        Some(process) if process != members.local_process => false,
        _ if shared.log_reader.get_member_state().last_log_id.is_none() => {
            origin_file.save_origin(binding.origin).await.is_ok()
        }
        _ => binding.origin == origin_file.get_origin(),
    };
    is_accepted.then_some(()).ok_or(Refusal::NotRunning)
}

fn is_below_floor<S: StateMachine>(shared: &Shared<S>, request: &VoteRequest<Types>) -> bool {
    let restart = shared.restart.borrow();
    restart
        .as_ref()
        .is_some_and(|restart| !restart.reaches_floor(request.last_log_id))
}
