//! Messages between nodes, and what acceptors and page servers store.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_page_server::fuzz::LayerStore;
use tenure_protocol::messages::append::{
    Announcement, Append, AppendService, LogPosition, ProposerMessage, Round, VoteRequest,
};
use tenure_protocol::messages::session::RequestId;
use tenure_protocol::messages::{
    acceptor_control, compute_control, controller, gateway_control, handoff, log_feed, page_server,
    probe, session,
};
use tenure_protocol::outcome::{CommittedRequests, RequestKey};
use tenure_protocol::page::ZERO_PAGE;
use tenure_protocol::record::{RecordBuilder, attribute_record, split_record_requests};
use tenure_protocol::staging::{PageBitmap, RecordKind};
use tenure_protocol::{ConsumedSeal, DatabaseId, Lsn, Revision, Seal, Service, SessionId, Term};

use crate::{Target, block_on};

pub const NODE_MESSAGES: Target = Target {
    name: "node-messages",
    run: |input| {
        let decoders = [
            decode_frame::<AppendService>,
            decode_frame::<acceptor_control::AcceptorControlService>,
            decode_frame::<compute_control::ComputeControlService>,
            decode_frame::<controller::ControllerService>,
            decode_frame::<gateway_control::GatewayControlService>,
            decode_frame::<handoff::HandoffService>,
            decode_frame::<log_feed::LogFeedService>,
            decode_frame::<page_server::PageServerService>,
            decode_frame::<probe::ProbeService>,
            decode_frame::<session::SessionService>,
        ];
        decoders.map(|decode| decode(input)).contains(&true)
    },
    list_seeds: || {
        let messages = create_proposer_messages().into_iter();
        messages
            .map(|message| encode_value(&(DatabaseId(1), message)))
            .collect()
    },
};

pub const ACCEPTOR_MESSAGES: Target = Target {
    name: "acceptor-messages",
    run: |input| !tenure_acceptor::fuzz::handle_messages(decode_sequence(input)).is_empty(),
    list_seeds: || {
        vec![
            create_proposer_messages()
                .iter()
                .flat_map(encode_value)
                .collect(),
        ]
    },
};

pub const JOURNAL_ENTRIES: Target = Target {
    name: "journal-entries",
    run: |input| tenure_acceptor::fuzz::replay_entries(input),
    list_seeds: || {
        vec![tenure_acceptor::fuzz::handle_messages(
            create_proposer_messages(),
        )]
    },
};

pub const LOG_RECORDS: Target = Target {
    name: "log-records",
    run: |input| {
        with_layer_store(async |store| store.write_layers(decode_sequence(input)).await.is_some())
    },
    list_seeds: list_record_sequences,
};

pub const RECORD_REQUESTS: Target = Target {
    name: "record-requests",
    run: |input| {
        let Ok((Some(requests), rest)) = split_record_requests(input) else {
            return false;
        };
        let record = attribute_record(rest, &requests);
        assert_eq!(split_record_requests(&record), Ok((Some(requests), rest)));
        true
    },
    list_seeds: || create_records()[1..].iter().map(|it| it.to_vec()).collect(),
};

/// The store holds the layers of [`create_records`], which the seed refers to.
pub const LAYER_INDEXES: Target = Target {
    name: "layer-indexes",
    run: |input| INDEXED_STORE.with(|(store, _)| block_on(store.0.read_index(input))),
    list_seeds: || vec![INDEXED_STORE.with(|(_, index)| index.clone())],
};

struct TemporaryStore(
    LayerStore,
    #[expect(dead_code, reason = "dropping it deletes the cache")] tempfile::TempDir,
);

impl TemporaryStore {
    fn create() -> Self {
        let directory = tempfile::tempdir().expect("the temp directory is writable");
        Self(
            block_on(async { LayerStore::open(directory.path()) }),
            directory,
        )
    }
}

thread_local! {
    static INDEXED_STORE: (TemporaryStore, Vec<u8>) = {
        let store = TemporaryStore::create();
        let index = block_on(store.0.write_layers(create_records())).expect("the records are valid");
        (store, index)
    };
}

fn with_layer_store(function: impl AsyncFnOnce(&LayerStore) -> bool) -> bool {
    block_on(function(&TemporaryStore::create().0))
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("every message has a postcard encoding")
}

pub fn decode_sequence<T: DeserializeOwned>(mut input: &[u8]) -> Vec<T> {
    let take_value = || {
        let (value, rest) = postcard::take_from_bytes(input).ok()?;
        input = rest;
        Some(value)
    };
    std::iter::from_fn(take_value).collect()
}

fn decode_frame<S: Service>(input: &[u8]) -> bool {
    fn decode_message<M: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
        let Ok(message) = postcard::from_bytes_exact::<M>(input) else {
            return false;
        };
        let encoded = encode_value(&message);
        let decoded: M = postcard::from_bytes_exact(&encoded).expect("an encoded message decodes");
        assert_eq!(encode_value(&decoded), encoded);
        true
    }
    decode_message::<S::Request>(input) | decode_message::<S::Response>(input)
}

pub fn list_record_sequences() -> Vec<Vec<u8>> {
    let sequences = [create_records(), create_staged_records()];
    (sequences.map(|records| records.iter().flat_map(encode_value).collect())).into()
}

/// A commit, a run that is discarded, and a run that commits.
fn create_staged_records() -> Vec<Bytes> {
    let staged = |preceding_count| RecordKind::Staged { preceding_count };
    let commit = RecordKind::Commit { preceding_count: 2 };
    let records: [(_, &[u32], &[u32]); 5] = [
        (RecordKind::Complete, &[1, 2], &[]),
        (staged(0), &[2], &[]),
        (staged(0), &[1], &[]),
        (staged(1), &[2], &[]),
        (commit, &[], &[1, 2]),
    ];
    let records = (1..)
        .zip(records)
        .map(|(lsn, (kind, numbers, staged_numbers))| {
            let staged_pages = PageBitmap::from_iter(staged_numbers.iter().copied());
            let mut builder = RecordBuilder::with_kind(lsn, 2, kind, staged_pages.as_borrowed());
            let mut page = ZERO_PAGE;
            page[1000] = lsn as u8;
            for number in numbers {
                builder.add_page(*number, None, &page);
            }
            builder.finish()
        });
    records.collect()
}

fn create_records() -> Vec<Bytes> {
    let (mut pages, mut records) = ([None; 2], Vec::new());
    for commit_index in 0..4 {
        let mut builder = RecordBuilder::new(commit_index as u64, 2);
        for (previous, number) in pages.iter_mut().zip(1..) {
            let mut page = previous.unwrap_or(ZERO_PAGE);
            page[commit_index * 1000..][..3].fill(number as u8);
            builder.add_page(number, previous.replace(page).as_ref(), &page);
        }
        let request = RequestKey {
            session: SessionId {
                gateway: Revision(300),
                sequence: 7,
            },
            id: RequestId(u32::MAX),
        };
        records.push(match commit_index {
            0 => builder.finish(),
            _ => attribute_record(
                &builder.finish(),
                &CommittedRequests {
                    has_session_state: commit_index == 2,
                    keys: vec![request; commit_index - 1],
                },
            ),
        });
    }
    records
}

/// A term that appends four records, and a second one that replaces the last two.
fn create_proposer_messages() -> Vec<ProposerMessage> {
    let starts = [(1, 0), (2, 2)].map(|(term, lsn)| LogPosition {
        term: Term(term),
        lsn: Lsn(lsn),
    });
    let mut messages = Vec::new();
    for (index, LogPosition { term, lsn }) in starts.into_iter().enumerate() {
        let append = |offset| {
            ProposerMessage::Append(Append {
                term,
                after_lsn: Lsn(lsn.0 + offset),
                records: vec![Bytes::from_static(b"record"); 2],
                commit_lsn: Lsn(1),
                round: Round(1),
            })
        };
        messages.extend([
            ProposerMessage::RequestVote(VoteRequest {
                term,
                issued_at: Revision(2),
                consumed_seal: Some(ConsumedSeal {
                    seal: Seal::default(),
                    consumed_at: Revision(2),
                }),
                final_position: None,
            }),
            ProposerMessage::Announce(Announcement {
                history: starts[..=index]
                    .to_vec()
                    .try_into()
                    .expect("the terms increase"),
                incarnation: Revision(1),
                end_lsn: lsn,
            }),
            append(0),
            append(2),
            ProposerMessage::Read {
                term,
                after_lsn: lsn,
            },
            ProposerMessage::Skip {
                term,
                trim_lsn: lsn,
            },
        ]);
    }
    messages
}
