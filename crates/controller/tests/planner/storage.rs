//! Placement and replacement of acceptors and page servers.

use tenure_controller::catalog::{Catalog, CatalogError, Command, DatabaseCommand, Health};
use tenure_controller::planner::{Call, iter_unsettled_databases};
use tenure_protocol::messages::acceptor_control::AcceptorRequest;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{Lsn, Revision, Seal, Term, TermGrant};

use crate::script::{
    Script, apply_command, build_create_command, build_registration, list_names, unwrap_grant,
};

/// Returns the digits of each set's acceptors, such as `"123+124"`.
fn describe_membership(grant: &TermGrant) -> String {
    let sets = grant.membership.iter_sets().map(|set| {
        let digits = set
            .iter()
            .map(|peer| &peer.id.as_str()["acceptor-".len()..]);
        digits.collect::<String>()
    });
    sets.collect::<Vec<_>>().join("+")
}

fn has_log(script: &Script, acceptor: &str) -> bool {
    script.catalog.iter_logs(&acceptor.into(), None).count() == 1
}

/// Answers the request to renew, and returns the grant that the writer then gets.
fn renew_on_request(script: &mut Script) -> TermGrant {
    script.acknowledge_call("small-1 RenewTerm");
    unwrap_grant(script.renew_term(script.get_assignment().grant.term, false))
}

fn report_caught_up(script: &mut Script, term: Term) {
    let report = WriterRequest::ReportMembersCaughtUp { term };
    script
        .send_writer_request(script.get_writer(), report)
        .unwrap();
}

/// Returns a script whose writer has won term 2, which replaces acceptor 3 with acceptor 4.
fn create_joint_script() -> Script {
    let mut script = Script::create_running();
    script.register_node("acceptor-4");
    script.set_health("acceptor-3", Health::Down);
    assert_eq!(script.get_entry().next_acceptors, None);
    script.set_health("acceptor-3", Health::Expired);
    assert_eq!(
        describe_membership(&renew_on_request(&mut script)),
        "123+124"
    );
    script.start_writer();
    script
}

#[test]
fn replicas_spread_over_failure_domains_and_load() {
    let mut catalog = Catalog::default();
    let mut apply = |command| apply_command(&mut catalog, command);
    let outcome = apply(build_create_command("early"));
    assert!(matches!(outcome, Err(CatalogError::TooFewNodes { .. })));
    apply(Command::Register(build_registration("pages-1", 0))).unwrap();
    for index in 0..6 {
        let mut registration = build_registration(&format!("acceptor-{index}"), 0);
        registration.failure_domain = Some(format!("rack-{}", index / 2));
        apply(Command::Register(registration)).unwrap();
    }
    apply(build_create_command("a")).unwrap();
    apply(build_create_command("b")).unwrap();
    let list_acceptors = |name| list_names(&catalog.find_database(name).unwrap().acceptors);
    assert_eq!(
        list_acceptors("a"),
        ["acceptor-0", "acceptor-2", "acceptor-4"]
    );
    assert_eq!(
        list_acceptors("b"),
        ["acceptor-1", "acceptor-3", "acceptor-5"]
    );
}

#[test]
fn acceptor_without_a_spare_stays_a_member() {
    let mut script = Script::create_running();
    script.set_health("acceptor-3", Health::Expired);
    assert!(script.calls.is_empty());
    script.apply_command(build_create_command("other")).unwrap();
    script.register_node("acceptor-4");
    assert!(script.has_call("small-1 RenewTerm"));
}

#[test]
fn awake_log_moves_through_a_joint_membership() {
    let mut script = create_joint_script();
    assert!(has_log(&script, "acceptor-3") && has_log(&script, "acceptor-4"));
    report_caught_up(&mut script, Term(1));
    assert!(script.calls.is_empty());

    script.set_health("acceptor-3", Health::Up);
    report_caught_up(&mut script, Term(2));
    script.change_leader();
    assert_eq!(describe_membership(&renew_on_request(&mut script)), "124");
    assert!(has_log(&script, "acceptor-3") && !script.has_call("acceptor-3 Remove"));

    script.report_serving(script.get_writer(), Term(3)).unwrap();
    let expected = AcceptorRequest::Remove {
        database: script.id,
        term: Term(3),
    };
    assert!(
        matches!(script.acknowledge_call("acceptor-3 Remove"), Call::Acceptor(_, sent) if sent == expected)
    );
    assert!(!has_log(&script, "acceptor-3"));
}

#[test]
fn failover_keeps_the_joint_membership() {
    let mut script = create_joint_script();
    script.set_health("small-1", Health::Down);
    assert_eq!(
        describe_membership(&script.get_assignment().grant),
        "123+124"
    );
}

#[test]
fn joining_acceptor_that_dies_is_replaced_and_its_report_ignored() {
    let mut script = create_joint_script();
    script.register_node("acceptor-5");
    script.set_health("acceptor-4", Health::Expired);
    report_caught_up(&mut script, Term(2));
    assert_eq!(
        describe_membership(&renew_on_request(&mut script)),
        "123+125"
    );
}

#[test]
fn sealed_log_moves_once_a_majority_of_the_new_set_has_the_seal() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    script.register_node("acceptor-4");
    script.set_draining("acceptor-3", true);
    assert_eq!(iter_unsettled_databases(&script.catalog).count(), 1);
    script.acknowledge_call("acceptor-4 Adopt");
    assert!(has_log(&script, "acceptor-3"));
    script.acknowledge_call("acceptor-1 Adopt");
    assert_eq!(
        list_names(&script.get_entry().acceptors),
        ["acceptor-1", "acceptor-2", "acceptor-4"]
    );
    assert_eq!(
        script.get_entry().get_seal(),
        Some(Seal {
            term: Term(3),
            lsn: Lsn(7)
        })
    );
    script.acknowledge_call("acceptor-3 Remove");
    assert_eq!(
        script.catalog.get_nodes()[&"acceptor-3".into()].database_count,
        0
    );
}

#[test]
fn wake_during_a_sealed_move_gets_the_joint_membership() {
    let mut script = Script::create_stopped();
    script.register_node("acceptor-4");
    script.set_health("acceptor-3", Health::Expired);
    let seal = script.get_entry().get_seal().unwrap();
    script.edit_database(DatabaseCommand::Wake).unwrap();
    assert_eq!(
        describe_membership(&script.get_assignment().grant),
        "123+124"
    );
    let swap = DatabaseCommand::SwapSealedAcceptors(seal);
    assert_eq!(script.edit_database(swap), Err(CatalogError::Stale));
}

#[test]
fn acceptors_new_address_reaches_the_writer_with_a_term() {
    let mut script = Script::create_running();
    script.register_node("acceptor-2");
    assert!(script.calls.is_empty());
    let mut registration = build_registration("acceptor-2", u64::MAX);
    registration.peer.address = "moved:1".into();
    script
        .apply_command(Command::Register(registration))
        .unwrap();
    assert_eq!(
        renew_on_request(&mut script).membership.members[1].address,
        "moved:1"
    );
}

fn get_generation(script: &Script) -> Revision {
    script.get_entry().uploader.as_ref().unwrap().generation
}

#[test]
fn each_uploading_process_gets_its_own_generation() {
    let mut script = Script::create_running();
    let first_generation = get_generation(&script);
    script.register_node("pages-1");
    assert!(script.has_call("pages-1 Attach"));
    let second_generation = get_generation(&script);
    script.acknowledge_all();
    script.set_health("pages-1", Health::Down);
    assert_eq!(script.list_calls(), ["pages-2 Attach", "small-1 Configure"]);
    let is_current = |generation| script.catalog.is_generation_current(script.id, generation);
    let generations = [first_generation, second_generation, get_generation(&script)];
    assert_eq!(generations.map(is_current), [false, false, true]);
}

#[test]
fn page_server_is_replaced_when_it_expires_or_none_is_left() {
    let mut script = Script::create_running();
    script.register_node("pages-3");
    script.set_health("pages-1", Health::Expired);
    assert_eq!(
        list_names(&script.get_entry().page_servers),
        ["pages-2", "pages-3"]
    );

    script.register_node("pages-4");
    script.set_health("pages-2", Health::Down);
    script.set_health("pages-3", Health::Down);
    assert!(script.has_call("pages-4 Attach"));
}

#[test]
fn drain_empties_a_page_server_but_never_the_last() {
    let mut script = Script::create_running();
    script.set_draining("pages-1", true);
    assert!(script.has_call("pages-1 Detach") && script.has_call("pages-2 Attach"));
    script.set_draining("pages-2", true);
    assert_eq!(list_names(&script.get_entry().page_servers), ["pages-2"]);
    script.set_draining("pages-2", false);
    script.set_draining("pages-1", false);
    assert_eq!(script.get_entry().page_servers.len(), 2);
}

#[test]
fn change_that_is_undone_before_its_term_releases_the_joining_acceptor() {
    let mut script = Script::create_running();
    script.register_node("acceptor-4");
    script.set_draining("acceptor-3", true);
    assert!(has_log(&script, "acceptor-4"));
    script.set_draining("acceptor-4", true);
    assert!(!has_log(&script, "acceptor-4"));
    assert!(script.has_call("acceptor-4 Remove"));
}

#[test]
fn stopping_writer_is_asked_to_leave_an_abandoned_joint_membership() {
    let mut script = create_joint_script();
    script
        .send_writer_request(script.get_writer(), WriterRequest::ReportIdle)
        .unwrap();
    script.set_health("acceptor-4", Health::Expired);
    assert!(script.get_assignment().stop.is_some());
    assert_eq!(describe_membership(&renew_on_request(&mut script)), "123");
}

#[test]
fn draining_page_server_serves_a_wake_if_no_other_is_up() {
    let mut script = Script::create_stopped();
    script.set_draining("pages-1", true);
    script.acknowledge_all();
    script.set_health("pages-2", Health::Expired);
    script.edit_database(DatabaseCommand::Wake).unwrap();
    let names = list_names(&script.get_entry().page_servers);
    assert!(names.contains(&"pages-1"), "the page servers are {names:?}");
    script.acknowledge_all();
    assert!(list_names(&script.get_entry().page_servers).contains(&"pages-1"));
    script.register_node("pages-2");
    assert_eq!(list_names(&script.get_entry().page_servers), ["pages-2"]);
}
