//! Compares the layouts with `golden/catalog-N.txt`, which has a name and a base64 value on each
//! line. The build of each released version wrote its file, so never edit one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use tenure_golden::{assert_stored_golden, get_golden_path};

use super::*;
use crate::catalog::{Catalog, Command, LogEntry, ProposalTime, SettingsPatch};

const NEWEST: ClusterVersion = ClusterVersion::NEWEST;
const PROPOSAL_TIME: ProposalTime = ProposalTime {
    time_us: 1_700_000_000_000_000,
    uptime: None,
};

thread_local! {
    static ENCODED_VARIANTS: RefCell<BTreeSet<(&'static str, &'static str)>> = RefCell::default();
}

pub(super) fn record_variant(type_name: &'static str, variant_name: &'static str) {
    ENCODED_VARIANTS.with_borrow_mut(|variants| variants.insert((type_name, variant_name)));
}

/// Returns the type and name of each variant in `value`.
pub(crate) fn list_variants(value: &impl Stored) -> BTreeSet<(&'static str, &'static str)> {
    ENCODED_VARIANTS.take();
    encode_value(value, NEWEST);
    ENCODED_VARIANTS.take()
}

#[derive(Debug, PartialEq)]
enum Sample {
    LogEntry(LogEntry),
    Snapshot(Catalog),
}

impl Sample {
    fn encode(&self, version: ClusterVersion) -> Vec<u8> {
        match self {
            Self::LogEntry(entry) => encode_value(entry, version),
            Self::Snapshot(catalog) => encode_value(catalog, version),
        }
    }

    fn decode_same_type(&self, bytes: &[u8]) -> Result<Self, DecodeError> {
        match self {
            Self::LogEntry(_) => decode_value(bytes, NEWEST).map(Self::LogEntry),
            Self::Snapshot(_) => decode_value(bytes, NEWEST).map(Self::Snapshot),
        }
    }
}

fn iter_samples() -> impl Iterator<Item = (&'static str, Sample)> {
    let commands = samples::list_commands().into_iter();
    let commands = commands
        .map(|(name, command)| (name, command, None))
        .chain(samples::list_placed_commands());
    let catalogs = samples::list_catalogs().into_iter();
    commands
        .map(|(name, command, placement)| {
            (
                name,
                Sample::LogEntry(LogEntry {
                    command,
                    time: PROPOSAL_TIME,
                    placement,
                }),
            )
        })
        .chain(catalogs.map(|(name, catalog)| (name, Sample::Snapshot(catalog))))
}

#[test]
fn golden_bytes_of_every_released_version_decode_to_the_samples() {
    for version in (1..=ClusterVersion::LAST_RELEASED.0).map(ClusterVersion) {
        let golden = fs::read_to_string(get_golden_path("catalog", version)).unwrap();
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
fn samples_encode_to_the_golden_bytes_of_every_supported_version() {
    assert_stored_golden("catalog", |version| {
        let mut lines = String::new();
        for (name, sample) in iter_samples() {
            let bytes = sample.encode(version);
            let is_in_version = sample.decode_same_type(&bytes).ok() == Some(sample);
            assert!(
                is_in_version || version < NEWEST,
                "{name} does not round-trip"
            );
            if is_in_version {
                lines += &format!("{name} {}\n", BASE64_STANDARD.encode(bytes));
            }
        }
        lines
    });
}

#[test]
fn samples_have_every_stored_variant() {
    iter_samples().for_each(|(_, sample)| drop(sample.encode(NEWEST)));
    let encoded = ENCODED_VARIANTS.take();
    let mut missing = layout::VARIANTS.to_vec();
    missing.retain(|variant| !encoded.contains(variant));
    assert_eq!(missing, [], "add these variants to samples.rs");
}

#[test]
fn truncated_and_extended_values_are_refused() {
    for (name, sample) in iter_samples() {
        let mut bytes = sample.encode(NEWEST);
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
    let mut bytes = encode_value(&Command::SetHealth(Vec::new()), NEWEST);
    bytes[VERSION_PREFIX.len() + 1] = 127;
    let error = decode_value::<Command>(&bytes, NEWEST).unwrap_err();
    assert_eq!(error.to_string(), "Command has no variant with the tag 127");
    bytes[VERSION_PREFIX.len()] += 1;
    let result = decode_value::<Command>(&bytes, NEWEST);
    assert!(matches!(result, Err(DecodeError::UnknownVersion { .. })));
}

#[test]
fn a_version_1_update_to_pin_follows_the_default_as_a_version_1_snapshot_does() {
    for (policy_tag, expected) in [(0, true), (1, false)] {
        let bytes = [0, 1, policy_tag, 0, 0, 0, 0];
        let patch: SettingsPatch = decode_value(&bytes, NEWEST).unwrap();
        assert_eq!(patch.resets_session_state, expected);
    }
}
