use proptest::collection::vec;
use proptest::prelude::*;
use tenure_protocol::messages::session::RequestId;
use tenure_protocol::outcome::{CommittedRequests, RequestKey};
use tenure_protocol::page::{PAGE_SIZE, Page, ZERO_PAGE};
use tenure_protocol::record::{
    Base, Operation, PageDelta, Record, RecordBuilder, RecordError, attribute_record,
    split_record_requests,
};
use tenure_protocol::{Revision, SessionId};

fn apply_edits(mut page: Page, edits: &[(usize, Vec<u8>)]) -> Page {
    for (offset, bytes) in edits {
        let length = bytes.len().min(PAGE_SIZE - offset);
        page[*offset..][..length].copy_from_slice(&bytes[..length]);
    }
    page
}

fn generate_edits() -> impl Strategy<Value = Vec<(usize, Vec<u8>)>> {
    vec((0..PAGE_SIZE, vec(any::<u8>(), 0..200)), 0..20)
}

proptest! {
    #[test]
    fn deltas_rebuild_the_page(first_edits in generate_edits(), second_edits in generate_edits()) {
        let previous = apply_edits(ZERO_PAGE, &first_edits);
        let current = apply_edits(previous, &second_edits);
        let mut builder = RecordBuilder::new(7, 9);
        prop_assert!(builder.add_page(1, None, &current));
        prop_assert_eq!(builder.add_page(2, Some(&previous), &current), previous != current);
        let bytes = builder.finish();

        let record = Record::decode(&bytes)?;
        prop_assert_eq!((record.timestamp_us, record.page_count), (7, 9));
        prop_assert_eq!(record.iter_deltas().count(), 1 + usize::from(previous != current));
        for delta in record.iter_deltas() {
            let delta = delta?;
            prop_assert_eq!(delta.base == Base::Zero, delta.page_number == 1);
            let mut page = previous;
            delta.apply(&mut page)?;
            delta.verify(&page)?;
            prop_assert_eq!(page, current);
        }
    }

    #[test]
    fn moved_bytes_are_logged_as_a_copy(bytes in vec(any::<u8>(), PAGE_SIZE), length in 200..2000_usize, source in 0..2000_usize, target in 0..2000_usize) {
        prop_assume!(source != target);
        let previous: Page = bytes.try_into().unwrap();
        let mut current = previous;
        current.copy_within(source..source + length, target);
        let mut builder = RecordBuilder::new(0, 1);
        builder.add_page(1, Some(&previous), &current);
        let bytes = builder.finish();

        prop_assert!(bytes.len() < 200, "{} bytes", bytes.len());
        let mut page = previous;
        for delta in Record::decode(&bytes)?.iter_deltas() {
            delta?.apply(&mut page)?;
        }
        prop_assert_eq!(page, current);
    }

    #[test]
    fn corrupt_records_never_yield_a_wrong_page(edits in generate_edits(), index: prop::sample::Index, mask in 1..=u8::MAX) {
        let expected = apply_edits(ZERO_PAGE, &edits);
        let mut builder = RecordBuilder::new(0, 1);
        builder.add_page(1, None, &expected);
        let mut bytes = builder.finish().to_vec();
        *index.get_mut(&mut bytes) ^= mask;

        for delta in Record::decode(&bytes).iter().flat_map(Record::iter_deltas).flatten() {
            let mut page = ZERO_PAGE;
            if delta.apply(&mut page).and_then(|()| delta.verify(&page)).is_ok() {
                prop_assert_eq!(page, expected);
            }
        }
    }
}

#[test]
fn delta_holds_only_the_changed_bytes() {
    let current = apply_edits(ZERO_PAGE, &[(3, vec![1, 2]), (PAGE_SIZE - 1, vec![3])]);
    let mut builder = RecordBuilder::new(0, 1);
    let header_size = builder.get_size();
    builder.add_page(1, Some(&ZERO_PAGE), &current);
    assert_eq!(builder.get_size() - header_size, 11 + (4 + 2) + (4 + 1));
}

#[test]
fn copy_outside_the_page_is_malformed() {
    for (offset, source_offset) in [(PAGE_SIZE - 1, 0), (0, PAGE_SIZE - 1)] {
        let mut bytes = vec![1, 0, 0, 0, Base::Previous as u8, 0, 0, 0, 0, 6, 0];
        let source = source_offset..source_offset + 2;
        Operation::Copy { offset, source }.encode(&mut bytes);
        let result = PageDelta::decode(&bytes).unwrap().apply(&mut [0; _]);
        assert_eq!(result, Err(RecordError::Malformed));
    }
}

#[test]
fn delta_on_the_wrong_base_fails_verification() {
    let previous = apply_edits(ZERO_PAGE, &[(100, vec![1])]);
    let mut builder = RecordBuilder::new(0, 5);
    builder.add_page(
        5,
        Some(&previous),
        &apply_edits(previous, &[(200, vec![2])]),
    );
    let bytes = builder.finish();
    let delta = Record::decode(&bytes)
        .unwrap()
        .iter_deltas()
        .next()
        .unwrap()
        .unwrap();
    let mut page = ZERO_PAGE;
    delta.apply(&mut page).unwrap();
    assert_eq!(delta.verify(&page), Err(RecordError::ChecksumMismatch(5)));
}

#[test]
fn list_of_requests_has_its_stored_form_and_changes_no_delta() {
    let mut builder = RecordBuilder::new(7, 9);
    builder.add_page(1, None, &[1; PAGE_SIZE]);
    let plain = builder.finish();
    let request = RequestKey {
        session: SessionId {
            gateway: Revision(5),
            sequence: 300,
        },
        id: RequestId(6),
    };
    let requests = CommittedRequests {
        has_session_state: true,
        keys: vec![request],
    };
    let bytes = attribute_record(&plain, &requests);
    assert_eq!(bytes, [&[3, 1, 1, 5, 0xac, 2, 6], &plain[..]].concat());
    assert_eq!(
        split_record_requests(&bytes),
        Ok((Some(requests.clone()), &plain[..]))
    );
    assert_eq!(split_record_requests(&plain), Ok((None, &plain[..])));

    let record = Record::decode(&bytes).unwrap();
    assert_eq!((record.timestamp_us, record.page_count), (7, 9));
    assert_eq!(record.iter_deltas().flatten().count(), 1);
    for malformed in [&bytes[..4], &attribute_record(&bytes, &requests)] {
        assert_eq!(
            Record::decode(malformed).err(),
            Some(RecordError::Malformed)
        );
    }
}
