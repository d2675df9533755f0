//! A scenario's figures, as a table or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::population::Population;
use crate::{LoadResult, Percentiles};

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Figure {
    Number(f64),
    Latency(Option<Percentiles>),
    /// Only in JSON.
    Samples(Vec<f64>),
}

#[derive(Debug, Default, Serialize)]
pub struct FleetReport {
    /// Each name ends in its unit, unless the figure is a count or a latency.
    #[serde(serialize_with = "serialize_figures")]
    figures: Vec<(String, Figure)>,
    /// By the labels of [`crate::LoadResult::error_counts`].
    pub error_counts: BTreeMap<String, u64>,
    error_examples: BTreeMap<String, String>,
}

fn serialize_figures<S: serde::Serializer>(
    figures: &[(String, Figure)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(figures.iter().map(|(name, figure)| (name, figure)))
}

impl FleetReport {
    pub fn is_valid(&self) -> bool {
        !self.error_counts.contains_key("wrong_answer")
    }

    pub(super) fn add_number(&mut self, name: impl Into<String>, value: f64) {
        let rounded = (value * 1000.0).round() / 1000.0;
        self.figures.push((name.into(), Figure::Number(rounded)));
    }

    pub(super) fn add_latency(&mut self, name: &str, samples: impl IntoIterator<Item = Duration>) {
        let figure = Figure::Latency(Percentiles::from_samples(samples));
        self.figures.push((name.to_owned(), figure));
    }

    /// Also adds each sample, so that the reports of several machines can be combined.
    pub(super) fn add_samples(&mut self, name: &str, samples: impl IntoIterator<Item = Duration>) {
        let samples = Vec::from_iter(samples);
        self.add_latency(name, samples.iter().copied());
        self.add_durations(format!("{name}_samples_ms"), &samples);
    }

    /// Adds the longest of the `waits` that began in each second. Each has its start time and its duration.
    pub(super) fn add_timeline(
        &mut self,
        name: &str,
        waits: impl Iterator<Item = (Duration, Duration)>,
    ) {
        let mut longest_waits = Vec::new();
        for (start_time, wait) in waits {
            let index = start_time.as_secs() as usize;
            longest_waits.resize(longest_waits.len().max(index + 1), Duration::ZERO);
            longest_waits[index] = wait.max(longest_waits[index]);
        }
        self.add_durations(format!("{name}_timeline_ms"), &longest_waits);
    }

    fn add_durations(&mut self, name: String, durations: &[Duration]) {
        let values_ms = durations.iter().map(|it| it.as_micros() as f64 / 1e3);
        self.figures
            .push((name, Figure::Samples(values_ms.collect())));
    }

    pub(super) fn add_errors(&mut self, label: &str, count: u64, example: &str) {
        *self.error_counts.entry(label.to_owned()).or_default() += count;
        let examples = self.error_examples.entry(label.to_owned());
        examples.or_insert_with(|| example.to_owned());
    }

    pub(super) fn record_load_errors(&mut self, label_prefix: &str, result: &LoadResult) {
        for (label, count) in &result.error_counts {
            let example = result.error_examples.get(label).map_or("", String::as_str);
            self.add_errors(&format!("{label_prefix}{label}"), *count, example);
        }
        if !result.verdict.is_valid() {
            self.add_errors("wrong_answer", 1, &result.verdict.to_string());
        }
    }

    pub(super) fn record_failures(&mut self, population: &Population) {
        for (label, (count, example)) in population.take_failures() {
            self.add_errors(&label, count, &example);
        }
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, figure) in &self.figures {
            match figure {
                Figure::Number(value) => writeln!(formatter, "{name:<35} {value}")?,
                Figure::Latency(Some(latency)) => writeln!(formatter, "{name:<35} {latency}")?,
                Figure::Latency(None) | Figure::Samples(_) => {}
            }
        }
        write!(
            formatter,
            "{:<35} {}",
            "errors",
            self.error_counts.values().sum::<u64>()
        )?;
        for ((label, count), example) in self.error_counts.iter().zip(self.error_examples.values())
        {
            let example = example.lines().next().unwrap_or_default();
            write!(formatter, "\n  {label:<33} {count}  {example}")?;
        }
        Ok(())
    }
}
