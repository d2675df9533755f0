use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use object_store::memory::InMemory;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::DatabaseId;
use tenure_protocol::page::{PAGE_SIZE, Page, ZERO_PAGE};
use tenure_protocol::record::{Base, RecordBuilder};

use super::compose::Composer;
use super::history::write_history_layer;
use super::merge::write_summary_layer;
use super::*;
use crate::Config;
use crate::index::{Index, IndexVersion};
use crate::memory::MemoryLayer;
use crate::snapshot::Snapshot;
use crate::storage::Storage;

/// Returns the records that take page 1 from `page` through `versions`.
fn build_records(mut page: Option<Page>, versions: impl Iterator<Item = Page>) -> Vec<Bytes> {
    let build_record = |version| {
        let mut builder = RecordBuilder::new(0, 1);
        builder.add_page(1, page.replace(version).as_ref(), &version);
        builder.finish()
    };
    versions.map(build_record).collect()
}

fn compose_records(records: &[Bytes]) -> Vec<u8> {
    let mut composer = Composer::default();
    for record in records {
        for delta in tenure_protocol::record::Record::decode(record)
            .unwrap()
            .iter_deltas()
        {
            composer.add_delta(&delta.unwrap()).unwrap();
        }
    }
    let mut encoded = Vec::new();
    composer.encode(&mut encoded).unwrap();
    encoded
}

#[test]
fn a_net_delta_becomes_an_image_once_it_covers_the_page() {
    let mut page = ZERO_PAGE;
    let offsets = (0..PAGE_SIZE).step_by(2).chain((1..PAGE_SIZE).step_by(2));
    let versions = offsets.map(|offset| {
        page[offset] = 1;
        page
    });
    let records = build_records(Some(ZERO_PAGE), versions);
    // Half way, every other byte is written, which is the largest net delta.
    for (count, base) in [
        (1, Base::Previous),
        (PAGE_SIZE / 2, Base::Previous),
        (PAGE_SIZE - 1, Base::Previous),
        (PAGE_SIZE, Base::Zero),
    ] {
        let encoded = compose_records(&records[..count]);
        let delta = PageDelta::decode(&encoded).unwrap();
        let mut result = ZERO_PAGE;
        delta.apply(&mut result).unwrap();
        assert_eq!((delta.base, delta.verify(&result)), (base, Ok(())));
    }
}

#[test]
fn a_net_delta_follows_bytes_through_several_moves() {
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let base: Page = std::array::from_fn(|_| random.random());
        let mut page = base;
        let versions = (0..random.random_range(2..40)).map(|_| {
            let length = random.random_range(200..2000);
            let [source, target] = [(); 2].map(|()| random.random_range(0..=PAGE_SIZE - length));
            page.copy_within(source..source + length, target);
            random.fill(&mut page[source..source + length / 8]);
            page
        });
        let records = build_records(Some(base), versions);
        let encoded = compose_records(&records);
        let delta = PageDelta::decode(&encoded).unwrap();
        let mut result = base;
        delta.apply(&mut result).unwrap();
        assert!(delta.has_copy() || delta.base == Base::Zero, "seed {seed}");
        assert_eq!((result, delta.verify(&result)), (page, Ok(())));
    }
}

/// This is how a branch refers to its ancestor's layer at an LSN inside it.
#[tokio::test]
async fn a_reference_that_ends_early_hides_later_entries_from_reads_and_merges() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open(
        Arc::new(InMemory::new()),
        directory.path(),
        &Config::default(),
    )
    .unwrap();
    let ancestor_records = build_records(None, (1..=20).map(|value| [value; PAGE_SIZE]));
    let mut expected = [7; PAGE_SIZE];
    expected[0] = 0;
    let branch_records = build_records(Some([7; PAGE_SIZE]), [expected].into_iter());
    let writer_storage = Arc::clone(&storage);
    let write_layers = move || {
        let create_writer =
            |id| writer_storage.create_writer(DatabaseId(id), IndexVersion::default());
        let write_history = |id, start_lsn, records: &[Bytes]| {
            write_history_layer(
                create_writer(id),
                start_lsn,
                records.iter().map(|record| &record[..]),
            )
            .unwrap()
            .0
        };
        let ancestor = Layer {
            end_lsn: Lsn(7),
            ..write_history(1, Lsn::ZERO, &ancestor_records)
        };
        let inputs = vec![ancestor, write_history(2, Lsn(7), &branch_records)];
        let summary = write_summary_layer(
            &writer_storage,
            create_writer(2),
            &inputs,
            &AtomicBool::new(false),
        );
        [inputs, vec![summary.unwrap()]]
    };
    for layers in tokio::task::spawn_blocking(write_layers).await.unwrap() {
        let index = Arc::new(Index {
            layers: layers.into_iter().collect(),
            ..Index::default()
        });
        let snapshot = Snapshot::new(index, MemoryLayer::default());
        assert_eq!(
            snapshot.read_pages(&storage, &[1], Lsn(8)).await.unwrap(),
            [&expected[..]]
        );
    }
}
