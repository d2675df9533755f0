//! A database's current load and cumulative usage, in the API's units.

use serde::Serialize;
use tenure_protocol::Lsn;
use tenure_protocol::page::PAGE_SIZE;

use crate::catalog::{Catalog, Database};
use crate::driver::LoadSample;

const MILLISECONDS_PER_HOUR: u128 = 3_600_000;

#[derive(Clone, Copy, Serialize)]
pub(super) struct UsageView {
    pub running_request_count: Option<u64>,
    pub requests_per_second: Option<u64>,
    pub cpu_percent: Option<f64>,
    pub data_size_bytes: Option<u64>,
    pub awake_time_ms: u64,
    pub cpu_time_us: u64,
    pub storage_byte_hours: u64,
}

impl UsageView {
    pub fn new(catalog: &Catalog, database: &Database, sample: &LoadSample) -> Self {
        let (load, usage) = (sample.get_load(database), catalog.get_usage(database));
        let page_count = match usage.reported.data_size {
            Some(size) => Some(size.page_count),
            None => (database.get_last_sealed_lsn() == Lsn::ZERO).then_some(0),
        };
        let byte_milliseconds = usage.page_time.as_millis() * PAGE_SIZE as u128;
        Self {
            running_request_count: load.map(|load| load.running_request_count),
            requests_per_second: load.map(|load| load.requests_per_second.round() as u64),
            cpu_percent: load.map(|load| (load.cpu * 1000.0).round() / 10.0),
            data_size_bytes: page_count.map(|count| u64::from(count) * PAGE_SIZE as u64),
            awake_time_ms: usage.awake_time.as_millis() as u64,
            cpu_time_us: usage.reported.cpu_time.as_micros() as u64,
            storage_byte_hours: (byte_milliseconds / MILLISECONDS_PER_HOUR) as u64,
        }
    }
}
