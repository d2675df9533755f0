//! The candidate's end of a feed: applies the old writer's messages in order.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_protocol::messages::handoff::{
    CandidateMessage, FinalState, PredecessorMessage, StatePart,
};
use tenure_protocol::page::PageNumber;
use tenure_protocol::statement::StateId;
use tenure_protocol::{Lsn, SessionId};

/// The candidate's engine, as a follower writes to it.
pub trait FeedTarget {
    type Error: std::error::Error;

    /// Opens the engine at `lsn` with an empty cache. It precedes every other call.
    fn open_engine(&mut self, lsn: Lsn, page_count: u32) -> Result<(), Self::Error>;

    fn get_head_lsn(&self) -> Result<Lsn, Self::Error>;

    fn get_cache_page_capacity(&self) -> u32;

    fn apply_record(&mut self, record: Bytes) -> Result<(), Self::Error>;

    /// Moves the head to `lsn`, and drops `changed_pages`.
    fn skip_records(
        &mut self,
        lsn: Lsn,
        page_count: u32,
        changed_pages: &[PageNumber],
    ) -> Result<(), Self::Error>;

    fn install_part(&mut self, part: StatePart) -> impl Future<Output = Result<(), Self::Error>>;

    /// Drops a copy of temp objects that the final state does not name.
    fn discard_temp_objects(&mut self, session: SessionId) -> Result<(), Self::Error>;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowError<E> {
    #[error("the connection to the old writer closed")]
    Closed,
    #[error("the old writer's messages are out of order")]
    OutOfOrder,
    #[error("the candidate is at LSN {head_lsn}, but the final LSN is {final_lsn}")]
    LogMismatch { head_lsn: Lsn, final_lsn: Lsn },
    #[error("the temp objects of session {0} were not copied")]
    MissingTempObjects(SessionId),
    #[error(transparent)]
    Target(#[from] E),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FollowerEvent {
    Send(CandidateMessage),
    /// The engine holds exactly what the old writer ended with. Pass this to
    /// [`Writer::handle_final_state`](crate::writer::Writer::handle_final_state).
    Final(Box<FinalState>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unopened,
    Following,
    /// Only deferred parts remain.
    Complete,
}

#[derive(Debug)]
pub struct Follower<T> {
    target: T,
    stage: Stage,
    temp_objects: BTreeMap<SessionId, StateId>,
}

impl<T: FeedTarget> Follower<T> {
    pub fn new(target: T) -> Self {
        Self {
            target,
            stage: Stage::Unopened,
            temp_objects: BTreeMap::new(),
        }
    }

    /// Returns whether the final state has been applied. An error fails the candidate only before.
    pub fn is_complete(&self) -> bool {
        self.stage == Stage::Complete
    }

    pub async fn apply_message(
        &mut self,
        message: PredecessorMessage,
    ) -> Result<Option<FollowerEvent>, FollowError<T::Error>> {
        match (self.stage, message) {
            (Stage::Unopened, PredecessorMessage::Start { lsn, page_count }) => {
                self.target.open_engine(lsn, page_count)?;
                self.stage = Stage::Following;
            }
            (Stage::Following | Stage::Complete, PredecessorMessage::Acknowledge) => {
                return Ok(Some(FollowerEvent::Send(CandidateMessage::Acknowledged {
                    cache_page_capacity: self.target.get_cache_page_capacity(),
                })));
            }
            (Stage::Following, PredecessorMessage::Records(records)) => {
                for record in records {
                    self.target.apply_record(record)?;
                }
            }
            (
                Stage::Following,
                PredecessorMessage::Skip {
                    lsn,
                    page_count,
                    changed_pages,
                },
            ) => self.target.skip_records(lsn, page_count, &changed_pages)?,
            (Stage::Following, PredecessorMessage::Part(part))
            | (
                Stage::Complete,
                PredecessorMessage::Part(
                    part @ (StatePart::DeferredPages { .. } | StatePart::Counters(_)),
                ),
            ) => self.install_part(part).await?,
            (Stage::Following, PredecessorMessage::Final { state, parts }) => {
                self.apply_final_state(&state, parts).await?;
                self.stage = Stage::Complete;
                return Ok(Some(FollowerEvent::Final(state)));
            }
            _ => return Err(FollowError::OutOfOrder),
        }
        Ok(None)
    }

    async fn install_part(&mut self, part: StatePart) -> Result<(), T::Error> {
        if let StatePart::TempObjects { session, id, .. } = part {
            self.temp_objects.insert(session, id);
        }
        self.target.install_part(part).await
    }

    async fn apply_final_state(
        &mut self,
        state: &FinalState,
        parts: Vec<StatePart>,
    ) -> Result<(), FollowError<T::Error>> {
        let (head_lsn, final_lsn) = (self.target.get_head_lsn()?, state.lsn);
        if head_lsn != final_lsn {
            return Err(FollowError::LogMismatch {
                head_lsn,
                final_lsn,
            });
        }
        let mut obsolete_copies = self.temp_objects.clone();
        let leases = state.leases.iter().filter(|it| it.temp_objects.is_some());
        for lease in leases.clone() {
            obsolete_copies.remove(&lease.session);
        }
        for session in obsolete_copies.into_keys() {
            self.target.discard_temp_objects(session)?;
        }
        for part in parts {
            self.install_part(part).await?;
        }
        for lease in leases {
            if self.temp_objects.get(&lease.session) != lease.temp_objects.as_ref() {
                return Err(FollowError::MissingTempObjects(lease.session));
            }
        }
        Ok(())
    }
}
