//! One database's log on one acceptor.
//!
//! Each input changes the state at once and returns an [`Output`]. The state therefore runs ahead
//! of the disk, and the caller keeps one rule: nothing derived from it leaves the node until every
//! entry that this log has returned so far is synced. The one exception is
//! [`Acknowledgement::to_confirmation`].

use std::hash::{Hash, Hasher};

use tenure_protocol::messages::acceptor_control::{CatalogLog, LogStatus};
use tenure_protocol::messages::append::{
    AcceptorMessage, Acknowledgement, Announcement, Append, LogExtent, LogPosition,
    ProposerMessage, Vote, VoteRequest,
};
use tenure_protocol::{Lsn, Revision, Seal, Term};

use super::recovery::Recovery;
use super::validation::{MessageError, is_valid_seal, validate_request};
use super::{JournalEntry, LogMetadata};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
#[must_use]
pub struct Output {
    pub entry: Option<JournalEntry>,
    /// May leave once `entry` and this log's earlier entries are synced.
    pub reply: Option<Reply>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Message(AcceptorMessage),
    /// Send [`AcceptorMessage::Records`] with the records in `after_lsn + 1..=through_lsn`, or a
    /// non-empty prefix of them that fits a batch. Locate them before passing this log its next
    /// input, which may replace them.
    Records {
        term: Term,
        after_lsn: Lsn,
        through_lsn: Lsn,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AcceptorLog {
    incarnation: Revision,
    metadata: LogMetadata,
    /// `None` once the log counts toward majorities.
    recovery: Option<Recovery>,
    stale_term_refusal_count: Statistic,
}

impl AcceptorLog {
    /// Creates a recovering log from replayed `metadata`, or from the default for an unknown log.
    /// What was replayed must have been synced by this process.
    pub fn new(incarnation: Revision, metadata: LogMetadata) -> Self {
        Self {
            incarnation,
            metadata,
            recovery: Some(Recovery::default()),
            stale_term_refusal_count: Statistic(0),
        }
    }

    pub fn handle_message(&mut self, message: ProposerMessage) -> Result<Output, MessageError> {
        validate_request(&message)?;
        // A restored catalog's seal may end before records that a left-out acceptor has.
        let min_commit_lsn = match &message {
            ProposerMessage::RequestVote(request) if request.consumed_seal.is_some() => Lsn::ZERO,
            _ => self.get_commit_lsn(),
        };
        let min_promised_term = self.metadata.promised_term;
        let output = self.dispatch_message(message);
        self.assert_invariants(min_promised_term, min_commit_lsn);
        output
    }

    fn dispatch_message(&mut self, message: ProposerMessage) -> Result<Output, MessageError> {
        let term = message.get_term();
        let promised_term = self.metadata.promised_term;
        if term < promised_term {
            self.stale_term_refusal_count.0 += 1;
            return Ok(build_reply(AcceptorMessage::StaleTerm {
                term,
                promised_term,
            }));
        }
        Ok(match message {
            ProposerMessage::RequestVote(request) => self.handle_vote_request(request),
            ProposerMessage::Announce(announcement) => self.handle_announcement(announcement)?,
            // Before the announcement, the log may still hold records that `term` does not have.
            _ if term != self.metadata.get_announced_term() => {
                build_reply(AcceptorMessage::OutOfSequence { term })
            }
            ProposerMessage::Append(append) => self.handle_append(append),
            ProposerMessage::Skip { trim_lsn, .. } => Output {
                entry: self.update_metadata(|metadata| metadata.trim(trim_lsn)),
                reply: None,
            },
            ProposerMessage::Read { after_lsn, .. } => self.handle_read(term, after_lsn),
        })
    }

    /// Adopts what the catalog says. A late, repeated or malformed `catalog` is harmless.
    #[must_use]
    pub fn handle_catalog(&mut self, catalog: &CatalogLog) -> Option<JournalEntry> {
        if (catalog.seal).is_some_and(|seal| !is_valid_seal(seal, catalog.newest_term)) {
            return None;
        }
        let is_after_restart = catalog.revision >= self.incarnation;
        let needs_term = self
            .recovery
            .is_some_and(|recovery| !recovery.has_catalog_term);
        // Promising a term that is not in use yet would refuse the live writer for no reason.
        if catalog.seal.is_some() || (is_after_restart && needs_term) {
            let seal = catalog.seal.map(|seal| (seal, is_after_restart));
            self.adopt_term(catalog.newest_term, is_after_restart, seal)
        } else {
            None
        }
    }

    /// Releases the records through `trim_lsn`, which are in the object store. Those not known
    /// here to be committed stay, since they may differ from the uploaded ones.
    #[must_use]
    pub fn trim(&mut self, trim_lsn: Lsn) -> Option<JournalEntry> {
        self.update_metadata(|metadata| metadata.trim(trim_lsn.min(metadata.log.commit_lsn)))
    }

    /// Drops the records and refuses every term through `term`. Does nothing if a newer term has
    /// been promised, since the acceptor may have rejoined in it.
    #[must_use]
    pub fn remove(&mut self, term: Term) -> Option<JournalEntry> {
        if term < self.metadata.promised_term {
            return None;
        }
        self.recovery = Some(Recovery::default());
        self.update_metadata(|metadata| {
            metadata.promised_term = Term(term.0.saturating_add(1));
            metadata.log = LogExtent::default();
        })
    }

    /// Promises `term` and recovers again, as after a restart. A restored catalog may choose members
    /// that never formed a membership, so its first election must hear from all of them.
    #[must_use]
    pub fn fence(&mut self, term: Term) -> Option<JournalEntry> {
        if term < self.metadata.promised_term {
            return None;
        }
        self.recovery = Some(Recovery::default());
        self.update_metadata(|metadata| metadata.promised_term = term)
    }

    /// Drops the uncommitted records after `lsn`, which a restore knows to be discarded. Does nothing
    /// unless `fence_term` is the newest promise.
    #[must_use]
    pub fn truncate_fenced_log(&mut self, fence_term: Term, lsn: Lsn) -> Option<JournalEntry> {
        if fence_term != self.metadata.promised_term {
            return None;
        }
        self.update_metadata(|it| it.discard_records_after(lsn.max(it.log.commit_lsn)))
    }

    /// Ends recovery on the operator's word that the disk is current. If it is not, acknowledged
    /// commits can be lost.
    pub fn trust_disk(&mut self) {
        self.recovery = None;
    }

    /// Returns an entry after which no earlier one is needed, except for the records it holds.
    pub fn build_checkpoint(&self) -> JournalEntry {
        JournalEntry::Metadata(self.metadata.clone())
    }

    pub fn get_metadata(&self) -> &LogMetadata {
        &self.metadata
    }

    /// Returns the position that page servers may read up to. Like a reply, it is durable once the
    /// entries returned so far are synced. No record at or below it is ever replaced.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.metadata.log.commit_lsn
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub fn get_status(&self) -> LogStatus {
        let log = &self.metadata.log;
        LogStatus {
            promised_term: self.metadata.promised_term,
            flush_lsn: log.flush_lsn,
            commit_lsn: log.commit_lsn,
            trim_lsn: log.trim_lsn,
            is_recovering: self.is_recovering(),
            stale_term_refusal_count: self.stale_term_refusal_count.0,
        }
    }

    fn handle_vote_request(&mut self, request: VoteRequest) -> Output {
        let term = request.term;
        let position = self.metadata.log.get_position();
        if request.final_position.is_some_and(|limit| position > limit) {
            return build_reply(AcceptorMessage::PastFinalPosition { term });
        }
        let seal = (request.consumed_seal)
            .map(|consumed| (consumed.seal, consumed.consumed_at > self.incarnation));
        let entry = self.adopt_term(term, request.issued_at > self.incarnation, seal);
        let vote = Vote {
            term,
            incarnation: self.incarnation,
            is_recovering: self.is_recovering(),
            log: self.metadata.log.clone(),
            stored_size: 0,
            is_disk_new: false,
            node_incarnation: self.incarnation,
        };
        Output {
            entry,
            ..build_reply(AcceptorMessage::Vote(vote))
        }
    }

    /// Promises `term` and adopts `seal`. Each comes with whether it was still the catalog's newest
    /// at some time in this incarnation.
    ///
    /// Such a seal ends recovery even if terms have followed it: this process has seen all that it
    /// was sent in them, so a log without an announcement since the seal has lost nothing.
    fn adopt_term(
        &mut self,
        term: Term,
        is_after_restart: bool,
        seal: Option<(Seal, bool)>,
    ) -> Option<JournalEntry> {
        // Only an announcement moves a log on from the seal. A later promise changes no record.
        let seal = seal.filter(|(seal, _)| self.metadata.get_announced_term() <= seal.term);
        if seal.is_some_and(|(_, is_after_restart)| is_after_restart) {
            self.recovery = None;
        } else if let Some(recovery) = &mut self.recovery {
            recovery.has_catalog_term |= is_after_restart;
        }
        self.update_metadata(|metadata| {
            metadata.promised_term = metadata.promised_term.max(term);
            if let Some((seal, _)) = seal {
                metadata.log = LogExtent {
                    history: seal.into(),
                    trim_lsn: seal.lsn,
                    commit_lsn: seal.lsn,
                    flush_lsn: seal.lsn,
                };
            }
        })
    }

    fn handle_announcement(&mut self, announcement: Announcement) -> Result<Output, MessageError> {
        let history = announcement.history;
        let start = history.get_newest();
        // A repeated announcement must not truncate what its own term has appended since.
        let is_repeated = start.term == self.metadata.get_announced_term();
        if self.metadata.log.has_commit_conflict(&history) {
            let commit_lsn = self.get_commit_lsn();
            return Err(MessageError::CommitConflict { start, commit_lsn });
        }
        if announcement.incarnation == self.incarnation
            && let Some(recovery) = &mut self.recovery
        {
            recovery.set_target(LogPosition {
                term: start.term,
                lsn: announcement.end_lsn,
            });
        }
        let entry = self.update_metadata(|metadata| {
            if !is_repeated {
                let base_lsn = history.get_base_lsn();
                metadata.promised_term = start.term;
                metadata.log.flush_lsn = metadata.log.find_resume_lsn(&history);
                metadata.log.history = history;
                metadata.trim(base_lsn);
            }
        });
        Ok(Output { entry, reply: None })
    }

    fn handle_append(&mut self, append: Append) -> Output {
        let Append {
            term, mut records, ..
        } = append;
        let log = &mut self.metadata.log;
        let after_lsn = log.flush_lsn;
        let Some(duplicate_count) = after_lsn.0.checked_sub(append.after_lsn.0) else {
            return build_reply(AcceptorMessage::OutOfSequence { term });
        };
        // One term never has two different records at an LSN.
        records.drain(..duplicate_count.min(records.len() as u64) as usize);
        log.flush_lsn.0 += records.len() as u64;
        log.commit_lsn = log.commit_lsn.max(append.commit_lsn.min(log.flush_lsn));
        let entry = (!records.is_empty()).then_some(JournalEntry::Append {
            term,
            after_lsn,
            records,
            commit_lsn: log.commit_lsn,
        });
        self.check_recovery();
        let acknowledgement = Acknowledgement {
            term,
            incarnation: self.incarnation,
            is_recovering: self.is_recovering(),
            flush_lsn: self.metadata.log.flush_lsn,
            round: append.round,
        };
        Output {
            entry,
            ..build_reply(AcceptorMessage::Acknowledge(acknowledgement))
        }
    }

    fn handle_read(&self, term: Term, after_lsn: Lsn) -> Output {
        let LogExtent {
            trim_lsn,
            flush_lsn,
            ..
        } = self.metadata.log;
        if after_lsn < trim_lsn {
            build_reply(AcceptorMessage::Trimmed { term, trim_lsn })
        } else if after_lsn >= flush_lsn {
            build_reply(AcceptorMessage::OutOfSequence { term })
        } else {
            Output {
                entry: None,
                reply: Some(Reply::Records {
                    term,
                    after_lsn,
                    through_lsn: flush_lsn,
                }),
            }
        }
    }

    /// Returns an entry only if `update` changed anything, so a repeated input costs no sync.
    fn update_metadata(&mut self, update: impl FnOnce(&mut LogMetadata)) -> Option<JournalEntry> {
        let previous = self.metadata.clone();
        update(&mut self.metadata);
        self.assert_invariants(previous.promised_term, Lsn::ZERO);
        self.check_recovery();
        (self.metadata != previous).then(|| self.build_checkpoint())
    }

    /// Stops the node before it journals or reports a broken promise or the loss of a commit.
    fn assert_invariants(&self, min_promised_term: Term, min_commit_lsn: Lsn) {
        let metadata = &self.metadata;
        assert!(
            metadata.is_valid()
                && metadata.promised_term >= min_promised_term
                && metadata.log.commit_lsn >= min_commit_lsn,
            "{metadata:?} cannot follow promised_term {min_promised_term} and commit_lsn \
             {min_commit_lsn}"
        );
    }

    fn check_recovery(&mut self) {
        self.recovery
            .take_if(|recovery| recovery.is_complete(&self.metadata));
    }
}

fn build_reply(message: AcceptorMessage) -> Output {
    Output {
        entry: None,
        reply: Some(Reply::Message(message)),
    }
}

/// A count that no decision depends on. Comparisons ignore it, which keeps the state space finite.
#[derive(Clone, Copy, Debug, Eq)]
struct Statistic(u64);

impl PartialEq for Statistic {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hash for Statistic {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
