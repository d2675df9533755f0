//! The controller's log entries, and the catalog in its snapshots and backups.

use base64::prelude::{BASE64_STANDARD, Engine};
use tenure_controller::catalog::stored::{Stored, decode_value, encode_value, write_value};
use tenure_controller::catalog::{Catalog, LogEntry};
use tenure_protocol::ClusterVersion;

use crate::Target;

/// Each line is a name and a value in base64.
const GOLDEN_FILES: [&str; 2] = [
    include_str!("../../controller/golden/catalog-4.txt"),
    include_str!("../../controller/golden/catalog-5.txt"),
];

pub const CATALOG_VALUES: Target = Target {
    name: "catalog-values",
    run: |input| check_round_trip::<LogEntry>(input) | check_round_trip::<Catalog>(input),
    list_seeds: || {
        (GOLDEN_FILES.into_iter().flat_map(str::lines))
            .filter_map(|line| line.split_once(' '))
            .map(|(_, text)| BASE64_STANDARD.decode(text).expect("the value is base64"))
            .collect()
    },
};

fn check_round_trip<T: Stored>(input: &[u8]) -> bool {
    let version = ClusterVersion::NEWEST;
    let Ok(value) = decode_value::<T>(input, version) else {
        return false;
    };
    let mut encoded = Vec::new();
    write_value(&value, version, &mut encoded).expect("a vector takes every write");
    let decoded: T = decode_value(&encoded, version).expect("an encoded value decodes");
    assert_eq!(encode_value(&decoded, version), encoded);
    true
}
