//! The calls between controllers, and their sending side.

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use tenure_protocol::{Service, ServiceKind};
use tenure_rpc::{Client, ClusterSecret, Endpoint, RpcError};

use super::file_format::MemberIdentity;
use super::members::{Member, Members, ProcessId};
use super::origin::{LogOrigin, OriginFile};
use super::restart::{MemberState, MemberView};
use super::types::{LogId, Snapshot, SnapshotData, SnapshotMeta, Types, Vote};

/// Far above a heartbeat interval on purpose: a slow response is still progress, and elections are
/// driven by the followers' timers, not by this one. It covers several slow syncs in a row. A
/// connection whose peer is silent closes sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A probe waits for no sync.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers decoding and syncing a whole snapshot, which the last chunk triggers.
const SNAPSHOT_CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

pub enum RaftService {}

impl Service for RaftService {
    const KIND: ServiceKind = ServiceKind::Raft;
    type Request = Envelope;
    type Response = Result<Response, Refusal>;
}

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    /// Who the sender believes it is calling. Catches member lists that differ.
    pub recipient: MemberIdentity,
    pub sender: Member,
    pub request: Request,
    /// A call without one is refused.
    pub binding: Option<CallBinding>,
}

/// The processes and the log that a call is about.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallBinding {
    pub sender: ProcessId,
    pub recipient: Option<ProcessId>,
    pub origin: LogOrigin,
    /// Whether a probe is answered although the member has another process.
    pub is_starting: bool,
    pub claim: Option<Claim>,
}

/// Replaces a member's process if the recipient is as the sender last saw it. So the late probe of
/// a dead process cannot replace its successor.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub recipient: Option<ProcessId>,
    pub replaced: Option<ProcessId>,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Probe,
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    SnapshotChunk(SnapshotChunk),
    TransferLeader(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub offset: usize,
    pub total_length: usize,
    pub bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    /// Never sent. It keeps the tags of the other variants.
    Probe(MemberState),
    Append(Result<Option<LogId>, StreamAppendError<Types>>),
    Vote(VoteResponse<Types>),
    /// Carries the recipient's vote once the last chunk is installed.
    SnapshotChunk(Option<SnapshotResponse<Types>>),
    TransferLeader(TransferLeaderResponse<Types>),
    BoundProbe((MemberState, MemberView)),
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("Raft is not running on the peer")]
    NotRunning,
    #[error("--controllers differs between controllers: expected {expected:?}, reached {actual:?}")]
    WrongRecipient {
        expected: MemberIdentity,
        actual: MemberIdentity,
    },
    #[error("the peer has this controller at {address}; stop that process before replacing it")]
    WrongSender { address: String },
    #[error("the snapshot chunk at offset {offset} does not follow the previous chunk")]
    UnexpectedChunk { offset: usize },
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Transport(#[from] RpcError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the response does not match the request")]
    MismatchedResponse,
    #[error("cannot encode the snapshot: {0}")]
    Encoding(#[from] tokio::task::JoinError),
}

impl From<CallError> for RPCError<Types> {
    fn from(error: CallError) -> Self {
        Unreachable::new(&error).into()
    }
}

#[derive(Clone)]
pub struct Network {
    pub identity: MemberIdentity,
    pub members: Arc<Members>,
    pub origin_file: Arc<OriginFile>,
    pub secret: ClusterSecret,
}

impl Network {
    /// Each client has its own connection, so a snapshot does not delay heartbeats.
    pub fn create_client(&self, index: usize) -> PeerClient {
        PeerClient {
            network: self.clone(),
            index,
            client: None,
            is_starting: false,
            claim: None,
        }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u64, _node: &EmptyNode) -> PeerClient {
        self.create_client(target as usize)
    }
}

pub struct PeerClient {
    network: Network,
    index: usize,
    client: Option<Client<RaftService>>,
    pub claim: Option<Claim>,
    /// See [`CallBinding::is_starting`].
    pub is_starting: bool,
}

impl PeerClient {
    pub async fn probe_peer(&mut self) -> Result<(MemberState, MemberView), CallError> {
        match self.call_peer(Request::Probe, PROBE_TIMEOUT).await? {
            Response::BoundProbe(response) => Ok(response),
            _ => Err(CallError::MismatchedResponse),
        }
    }

    async fn request_vote(
        &mut self,
        request: Request,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call_peer(request, CALL_TIMEOUT).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(CallError::MismatchedResponse.into()),
        }
    }

    async fn send_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, CallError> {
        let Snapshot { meta, snapshot } = snapshot;
        let encoded = tokio::task::spawn_blocking(|| snapshot.into_bytes()).await?;
        let total_length = encoded.len();
        for offset in (0..=total_length).step_by(SNAPSHOT_CHUNK_BYTES) {
            let bytes = encoded.slice(offset..total_length.min(offset + SNAPSHOT_CHUNK_BYTES));
            let chunk = SnapshotChunk {
                vote,
                meta: meta.clone(),
                offset,
                total_length,
                bytes,
            };
            let response = self
                .call_peer(Request::SnapshotChunk(chunk), SNAPSHOT_CHUNK_TIMEOUT)
                .await?;
            if let Response::SnapshotChunk(Some(response)) = response {
                return Ok(response);
            }
        }
        Err(CallError::MismatchedResponse)
    }

    async fn call_peer(
        &mut self,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let Network {
            identity,
            members,
            origin_file,
            secret,
        } = &self.network;
        let endpoint = Endpoint::new(members.get_member(self.index).address, 0);
        self.client
            .take_if(|client| *client.get_endpoint() != endpoint);
        let client = self
            .client
            .get_or_insert_with(|| Client::new(endpoint, secret.clone()));
        let envelope = Envelope {
            recipient: MemberIdentity {
                index: self.index,
                ..*identity
            },
            sender: members.get_member(identity.index),
            request,
            binding: Some(CallBinding {
                sender: members.local_process,
                recipient: members.processes.lock()[self.index],
                origin: origin_file.get_origin(),
                is_starting: self.is_starting,
                claim: self.claim,
            }),
        };
        let response = client.call(&envelope, timeout).await?;
        // A new connection may reach the process that has replaced this one.
        Ok(response.inspect_err(|_| self.client = None)?)
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self
            .call_peer(Request::Append(request), CALL_TIMEOUT)
            .await?
        {
            Response::Append(result) => Ok(result.map_err(Into::into)),
            _ => Err(CallError::MismatchedResponse.into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self
            .call_peer(Request::TransferLeader(request), CALL_TIMEOUT)
            .await?
        {
            Response::TransferLeader(response) => Ok(response),
            _ => Err(CallError::MismatchedResponse.into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot) => {
                result.map_err(|error| Unreachable::new(&error).into())
            }
        }
    }
}
