//! What acceptors answer to a writer.

use bytes::Bytes;
use tenure_consensus::log::{ElectionMode, Proposer};
use tenure_protocol::messages::append::{AcceptorMessage, Acknowledgement, LogExtent, Round, Vote};
use tenure_protocol::{Lsn, Membership, Peer, Revision, Term, TermGrant};

use crate::Target;
use crate::storage::{decode_sequence, encode_value};

const TERM: Term = Term(2);

/// The input is a sequence of an acceptor's index and its message.
pub const ACCEPTOR_REPLIES: Target = Target {
    name: "acceptor-replies",
    run: |input| handle_replies(decode_sequence(input)),
    list_seeds: || vec![create_replies().iter().flat_map(encode_value).collect()],
};

/// Returns whether the proposer was elected.
fn handle_replies(replies: Vec<(u8, AcceptorMessage)>) -> bool {
    let members = ["a", "b", "c"].map(|id| Peer {
        id: id.into(),
        address: "".into(),
    });
    let grant = TermGrant {
        term: TERM,
        issued_at: Revision(2),
        acceptor_incarnations: Default::default(),
        membership: Membership {
            members: members.to_vec(),
            new_members: None,
        },
        consumed_seal: None,
    };
    let mut proposer = Proposer::new(grant, ElectionMode::Recover);
    for member in &members {
        proposer.handle_connected(&member.id);
    }
    for (index, reply) in replies {
        proposer.flush(|_, _| {});
        let _ = proposer.handle_message(&members[usize::from(index) % members.len()].id, reply);
        if proposer.is_elected() {
            proposer.append_record(Bytes::from_static(b"record"));
            proposer.request_round();
        }
        proposer.handle_tick();
    }
    proposer.is_elected()
}

/// An election whose first acceptor has two records that the others lack.
fn create_replies() -> Vec<(u8, AcceptorMessage)> {
    let (term, incarnation, is_recovering) = (TERM, Revision(1), false);
    let vote = |flush_lsn| {
        let log = LogExtent {
            flush_lsn,
            ..LogExtent::default()
        };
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
    let acknowledge = |flush_lsn| {
        let round = Round(1);
        AcceptorMessage::Acknowledge(Acknowledgement {
            term,
            incarnation,
            is_recovering,
            flush_lsn,
            round,
        })
    };
    let records = AcceptorMessage::Records {
        term,
        after_lsn: Lsn(0),
        records: vec![Bytes::from_static(b"record"); 2],
    };
    vec![
        (0, vote(Lsn(2))),
        (1, vote(Lsn(0))),
        (2, vote(Lsn(0))),
        (0, acknowledge(Lsn(2))),
        (1, acknowledge(Lsn(0))),
        (0, records),
        (1, acknowledge(Lsn(2))),
        (
            0,
            AcceptorMessage::Trimmed {
                term,
                trim_lsn: Lsn(1),
            },
        ),
        (2, AcceptorMessage::OutOfSequence { term }),
        (0, acknowledge(Lsn(4))),
        (1, acknowledge(Lsn(4))),
    ]
}
