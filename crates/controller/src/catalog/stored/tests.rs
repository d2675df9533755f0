//! Compares the layouts with `golden/version-N.txt`, which has a name and a base64 value on each
//! line. The build of each released version wrote its file, so never edit one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::*;
use crate::catalog::{Catalog, Command};

const PROPOSAL_TIME_US: u64 = 1_700_000_000_000_000;

thread_local! {
    static ENCODED_VARIANTS: RefCell<BTreeSet<(&'static str, &'static str)>> = RefCell::default();
}

pub(super) fn record_variant(type_name: &'static str, variant_name: &'static str) {
    ENCODED_VARIANTS.with_borrow_mut(|variants| variants.insert((type_name, variant_name)));
}

#[derive(Debug, PartialEq)]
enum Sample {
    LogEntry((Command, u64)),
    Snapshot(Catalog),
}

impl Sample {
    fn encode(&self) -> Vec<u8> {
        match self {
            Self::LogEntry(entry) => encode_value(entry),
            Self::Snapshot(catalog) => encode_value(catalog),
        }
    }

    fn decode_same_type(&self, bytes: &[u8]) -> Result<Self, DecodeError> {
        match self {
            Self::LogEntry(_) => decode_value(bytes).map(Self::LogEntry),
            Self::Snapshot(_) => decode_value(bytes).map(Self::Snapshot),
        }
    }
}

fn iter_samples() -> impl Iterator<Item = (&'static str, Sample)> {
    let commands = samples::list_commands().into_iter();
    let catalogs = samples::list_catalogs().into_iter();
    commands
        .map(|(name, command)| (name, Sample::LogEntry((command, PROPOSAL_TIME_US))))
        .chain(catalogs.map(|(name, catalog)| (name, Sample::Snapshot(catalog))))
}

fn get_golden_path(version: u16) -> PathBuf {
    let path = format!("src/catalog/stored/golden/version-{version}.txt");
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(path)
}

#[test]
fn golden_bytes_of_every_older_version_decode_to_the_samples() {
    for version in 1..FORMAT_VERSION {
        let golden = fs::read_to_string(get_golden_path(version)).unwrap();
        assert!(!golden.is_empty());
        for line in golden.lines() {
            let (name, encoded) = line.split_once(' ').unwrap();
            let (_, expected) = iter_samples().find(|sample| sample.0 == name).expect(name);
            let actual = expected.decode_same_type(&BASE64_STANDARD.decode(encoded).unwrap());
            assert_eq!(actual.expect(name), expected, "version {version}");
        }
    }
}

#[test]
fn samples_round_trip_through_the_golden_bytes_of_this_version() {
    let mut actual = String::new();
    for (name, sample) in iter_samples() {
        let bytes = sample.encode();
        assert_eq!(sample.decode_same_type(&bytes).expect(name), sample);
        actual += &format!("{name} {}\n", BASE64_STANDARD.encode(bytes));
    }
    let path = get_golden_path(FORMAT_VERSION);
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        fs::write(&path, &actual).unwrap();
    }
    assert!(
        actual == fs::read_to_string(path).unwrap(),
        "the stored form has changed: raise FORMAT_VERSION if version {FORMAT_VERSION} is \
         released, then run this test with UPDATE_GOLDEN=1"
    );
}

#[test]
fn samples_have_every_stored_variant() {
    iter_samples().for_each(|(_, sample)| drop(sample.encode()));
    let encoded = ENCODED_VARIANTS.take();
    let mut missing = layout::VARIANTS.to_vec();
    missing.retain(|variant| !encoded.contains(variant));
    assert_eq!(missing, [], "add these variants to samples.rs");
}

#[test]
fn truncated_and_extended_values_are_refused() {
    for (name, sample) in iter_samples() {
        let mut bytes = sample.encode();
        for length in 0..bytes.len() {
            assert!(sample.decode_same_type(&bytes[..length]).is_err(), "{name}");
        }
        bytes.push(0);
        let result = sample.decode_same_type(&bytes);
        assert!(matches!(result, Err(DecodeError::TrailingBytes(1))));
    }
}

#[test]
fn a_newer_version_and_an_unknown_tag_are_refused() {
    let mut bytes = encode_value(&Command::SetHealth(Vec::new()));
    bytes[VERSION_PREFIX.len() + 1] = 127;
    let error = decode_value::<Command>(&bytes).unwrap_err();
    assert_eq!(error.to_string(), "Command has no variant with the tag 127");
    bytes[VERSION_PREFIX.len()] += 1;
    let result = decode_value::<Command>(&bytes);
    assert!(matches!(result, Err(DecodeError::UnknownVersion(_))));
}
