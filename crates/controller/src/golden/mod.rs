//! Keeps the messages and the effect of commands from changing within a cluster version.

mod commands;

use std::collections::BTreeSet;

use tenure_golden::{Schema, assert_golden, assert_stored_golden};
use tenure_protocol::messages::*;
use tenure_protocol::{ClusterVersion, ServiceKind};

use self::commands::CommandGenerator;
use crate::catalog::{Catalog, Command, stored};
use crate::raft::RaftService;

const SEED_COUNT: u64 = 20;
const COMMAND_COUNT: u64 = 4000;

#[test]
fn messages_have_the_encoding_of_their_version() {
    assert_golden("messages", |version| {
        let mut schema = Schema::new(version);
        schema.add_service::<acceptor_control::AcceptorControlService>();
        schema.add_service::<append::AppendService>();
        schema.add_service::<compute_control::ComputeControlService>();
        schema.add_service::<controller::ControllerService>();
        schema.add_service::<gateway_control::GatewayControlService>();
        schema.add_service::<handoff::HandoffService>();
        schema.add_service::<links::PingService>();
        schema.add_service::<links::LinkCheckService>();
        schema.add_service::<log_feed::LogFeedService>();
        schema.add_service::<page_server::PageServerService>();
        schema.add_service::<probe::ProbeService>();
        schema.add_service::<probe::TrustDiskService>();
        schema.add_service::<session::SessionService>();
        schema.add_service::<RaftService>();
        let text = schema.to_string();
        for kind in (0..).map_while(|index| postcard::from_bytes(&[index]).ok()) {
            let is_listed = text.contains(&format!(" {kind:?} request"));
            assert!(
                is_listed || ServiceKind::Relay == kind,
                "add the service {kind:?} here"
            );
        }
        text
    });
}

#[test]
fn commands_have_the_effect_of_their_version() {
    assert_stored_golden("apply", |version| {
        let mut effective_variants = BTreeSet::new();
        let lines = (0..SEED_COUNT).map(|seed| {
            let checksum = apply_random_commands(seed, version, &mut effective_variants);
            format!("seed {seed}: {checksum:08x}\n")
        });
        let text = String::from_iter(lines);
        let mut missing = stored::VARIANTS.to_vec();
        missing.retain(|(type_name, name)| {
            let is_command = type_name.ends_with("Command")
                || ["WriterRequest", "RestoreStep"].contains(type_name);
            // These two change nothing within a version.
            let is_exempt = ["RaiseVersion", "ListSessions"].contains(name);
            is_command && !is_exempt && !effective_variants.contains(&(*type_name, *name))
        });
        assert!(
            version < ClusterVersion::NEWEST || missing.is_empty(),
            "no generated command of these variants had an effect: {missing:?}"
        );
        text
    });
}

/// Returns a checksum of every outcome and every state of the catalog.
fn apply_random_commands(
    seed: u64,
    version: ClusterVersion,
    effective_variants: &mut BTreeSet<(&'static str, &'static str)>,
) -> u32 {
    let mut catalog = Catalog::default();
    let (mut generator, mut hasher) = (
        CommandGenerator::new(seed, version),
        crc32fast::Hasher::new(),
    );
    for time_us in 0..COMMAND_COUNT {
        let (revision, command) = (
            catalog.get_revision().next(),
            generator.generate_command(&catalog),
        );
        let placement = generator.generate_placement(&catalog, &command);
        catalog.set_time(time_us, None);
        let mut unchanged = catalog.clone();
        unchanged
            .apply(revision, Command::SetHealth(Vec::new()))
            .unwrap();
        let outcome = catalog.apply_with_placement(revision, command.clone(), placement.as_ref());
        hasher.update(&[outcome.is_ok().into()]);
        if catalog != unchanged {
            let active = catalog.iter_entries().filter(|entry| entry.is_active());
            assert!(catalog.iter_active_entries().eq(active), "{command:?}");
            effective_variants.extend(stored::list_variants(&command));
            hasher.update(&stored::encode_value(&catalog, version));
        }
    }
    hasher.finalize()
}
