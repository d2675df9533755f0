//! Finds what Tenure would refuse, by creating the schema in a scratch database.
//!
//! A statement that fails is tried again after the others, so the trial also yields an order that satisfies all dependencies.

use std::cell::Cell;
use std::collections::HashSet;

use anyhow::bail;
use tokio_postgres::Client;
use tokio_postgres::error::DbError;

use crate::Cluster;
use crate::source::{Definition, DefinitionKind, Finding};
use crate::target::Target;

#[derive(Default)]
pub struct Trial {
    /// The statements that Tenure has accepted, in that order.
    pub statements: Vec<String>,
    pub findings: Vec<Finding>,
}

/// `scratch_name` names an empty database.
pub async fn run_trial<C: Cluster>(
    cluster: &C,
    scratch_name: &str,
    definitions: &[Definition],
) -> anyhow::Result<Trial> {
    let has_started = Cell::new(false);
    let attempt = async |client: &Client| {
        if has_started.replace(true) {
            bail!("the session of the schema check was lost; run the command again");
        }
        try_definitions::<C>(client, definitions).await
    };
    Target::for_schema(cluster, scratch_name)
        .run_with_retries(attempt)
        .await
}

async fn try_definitions<C: Cluster>(
    client: &Client,
    definitions: &[Definition],
) -> anyhow::Result<Trial> {
    let mut trial = Trial::default();
    let (probes, mut pending): (Vec<_>, Vec<_>) = definitions
        .iter()
        .partition(|it| it.kind == DefinitionKind::Probe);
    let (failures, missing_labels) = loop {
        let (mut failures, mut missing_labels) = (Vec::new(), HashSet::new());
        for &definition in &pending {
            let has_parent =
                !(definition.parent.as_ref()).is_some_and(|it| missing_labels.contains(it));
            let reason = match has_parent {
                true => find_error::<C>(client, &definition.statement).await?,
                false => None,
            };
            if !has_parent || reason.is_some() {
                missing_labels.insert(&definition.label);
                failures.push((definition, reason));
            } else {
                trial.statements.push(definition.statement.clone());
            }
        }
        if failures.len() == pending.len() {
            break (failures, missing_labels);
        }
        pending = failures
            .into_iter()
            .map(|(definition, _)| definition)
            .collect();
    };
    for (definition, reason) in failures {
        trial.add_finding(
            definition,
            reason,
            definition.kind != DefinitionKind::Optional,
            "",
        );
    }
    for probe in probes.iter().filter(|it| {
        it.parent
            .as_ref()
            .is_some_and(|it| missing_labels.contains(it))
    }) {
        trial.add_finding(
            probe,
            find_error::<C>(client, &probe.statement).await?,
            true,
            "",
        );
    }
    client
        .batch_execute("SET check_function_bodies = on")
        .await?;
    let is_created_routine = |it: &&Definition| {
        it.kind == DefinitionKind::Routine && !missing_labels.contains(&it.label)
    };
    for routine in definitions.iter().filter(is_created_routine) {
        trial.add_finding(
            routine,
            find_error::<C>(client, &routine.statement).await?,
            false,
            "its calls can fail: ",
        );
    }
    Ok(trial)
}

impl Trial {
    fn add_finding(
        &mut self,
        definition: &Definition,
        reason: Option<String>,
        is_refusal: bool,
        prefix: &str,
    ) {
        let prefix = if definition.kind == DefinitionKind::Optional {
            "it is omitted: "
        } else {
            prefix
        };
        let create_finding = |reason| Finding {
            is_refusal,
            label: definition.label.clone(),
            reason: format!("{prefix}{reason}"),
        };
        self.findings.extend(reason.map(create_finding));
    }
}

/// Runs `statement`, and returns the reason if Tenure refuses it.
async fn find_error<C: Cluster>(
    client: &Client,
    statement: &str,
) -> anyhow::Result<Option<String>> {
    let Err(error) = client.batch_execute(statement).await else {
        return Ok(None);
    };
    let format_reason = |error: &DbError| match error.hint() {
        Some(hint) => format!("{}. {hint}", error.message()),
        None => error.message().to_owned(),
    };
    let (reason, error) = (error.as_db_error().map(format_reason), error.into());
    match reason.is_none() || C::is_transient_error(&error) {
        true => Err(error),
        false => Ok(reason),
    }
}

pub fn format_report(findings: &[Finding]) -> String {
    let format_finding = |it: &Finding| {
        format!(
            "{}: {}: {}",
            if it.is_refusal { "refused" } else { "differs" },
            it.label,
            it.reason
        )
    };
    let mut lines = Vec::from_iter(findings.iter().map(format_finding));
    lines.sort();
    lines.join("\n")
}
