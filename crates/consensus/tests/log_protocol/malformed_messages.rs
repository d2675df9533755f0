//! A message that no correct peer sends gets an error, and changes no log.

use tenure_consensus::log::MessageError;
use tenure_protocol::messages::append::{
    AcceptorMessage, Acknowledgement, Append, LogExtent, ProposerMessage, Round, Vote, VoteRequest,
};
use tenure_protocol::{ConsumedSeal, Lsn, Revision, Seal, Term};

use crate::cluster::{A, Cluster, build_acceptor_id};

const TERM: Term = Term(1);

#[test]
fn an_acceptor_refuses_impossible_requests() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 2, &[A]);
    let (term, trim_lsn) = (TERM, Lsn(u64::MAX));
    let request = VoteRequest {
        term,
        issued_at: Revision(100),
        consumed_seal: Some(ConsumedSeal {
            seal: Seal {
                term: term.next(),
                lsn: Lsn::ZERO,
            },
            consumed_at: Revision(100),
        }),
        final_position: None,
    };
    let append = Append {
        term,
        after_lsn: Lsn(u64::MAX),
        records: vec!["record".into()],
        commit_lsn: Lsn::ZERO,
        round: Round(0),
    };
    for (field, message) in [
        ("consumed_seal", ProposerMessage::RequestVote(request)),
        ("after_lsn", ProposerMessage::Append(append)),
        ("trim_lsn", ProposerMessage::Skip { term, trim_lsn }),
    ] {
        let mut log = cluster.acceptors[A].log.clone();
        let expected = MessageError::InvalidField { term, field };
        assert_eq!(log.handle_message(message), Err(expected));
        assert_eq!(log, cluster.acceptors[A].log);
    }
}

#[test]
fn a_proposer_refuses_impossible_replies() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 2, &[A]);
    let (term, incarnation, is_recovering) = (TERM, Revision(100), false);
    let acknowledge = |flush_lsn, round| {
        AcceptorMessage::Acknowledge(Acknowledgement {
            term,
            incarnation,
            is_recovering,
            flush_lsn,
            round,
        })
    };
    let vote = |log| {
        AcceptorMessage::Vote(Vote {
            term,
            incarnation,
            is_recovering,
            log,
            stored_size: 0,
            is_disk_new: false,
            node_incarnation: Revision::ZERO,
        })
    };
    let log = &cluster.acceptors[A].log.get_metadata().log;
    let records = AcceptorMessage::Records {
        term,
        after_lsn: Lsn(2),
        records: vec!["record".into()],
    };
    let (flush_lsn, trim_lsn) = (Lsn(3), Lsn(3));
    for (field, message) in [
        ("flush_lsn", acknowledge(flush_lsn, Round(0))),
        ("round", acknowledge(Lsn(2), Round(100))),
        (
            "log",
            vote(LogExtent {
                flush_lsn,
                ..log.clone()
            }),
        ),
        (
            "log",
            vote(LogExtent {
                trim_lsn,
                ..log.clone()
            }),
        ),
        ("records", records),
        ("trim_lsn", AcceptorMessage::Trimmed { term, trim_lsn }),
    ] {
        let mut proposer = cluster.writers[0].proposer.clone();
        let actual = proposer.handle_message(&build_acceptor_id(A), message);
        assert_eq!(actual, Err(MessageError::InvalidField { term, field }));
        assert_eq!(proposer.get_commit_lsn(), Lsn::ZERO);
    }
}
