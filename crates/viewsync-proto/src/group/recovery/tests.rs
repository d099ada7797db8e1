//! The rules for a new epoch, one case at a time. Each letter is a server.

use std::sync::Arc;

use super::{Answers, Cause, Order, Plan};
use crate::configuration::{Identity, MAX_MEMBERS};
use crate::name::Name;
use crate::note::{Note, SavedNote};
use crate::view::tests::{configuration, view_of};
use crate::view::{Epoch, Member, Origin, View, ViewId};
use crate::wire::{Extent, HeldState, Place, Span, Split, Standing, StateMark, Testimony, Witness};

fn name(server: &str) -> Name {
    server.parse().unwrap()
}

fn id(round: u64, number: u64) -> ViewId {
    ViewId { epoch: Epoch { round, nonce: 0 }, number }
}

fn force(gone: &str) -> Option<Order> {
    Some(Order::Force { gone: configuration(gone).roster.iter().cloned().collect() })
}

fn init(absent: &str) -> Option<Order> {
    Some(Order::Init { absent: configuration(absent).roster.iter().cloned().collect() })
}

/// A server that has joined, and has nothing but a file with this roster.
fn blank(server: &str, file: &str) -> Standing {
    Standing {
        server: name(server),
        process: 1,
        has_joined: true,
        place: Place::default(),
        reach: None,
        backings: Default::default(),
        held: None,
        note: SavedNote::Blank,
        wanted: (!file.is_empty()).then(|| configuration(file)),
        is_moving: false,
        starts_by_itself: false,
        split: None,
        turned_away: Vec::new(),
        highest_round: 0,
        window_bytes: 0,
        missed_order: None,
        is_behind: Some(false),
        has_met_a_gap: None,
        is_outrun: None,
        has_run_for_ms: None,
        is_synced: None,
        path_to_asker: None,
    }
}

/// A server that has restarted with its disk.
fn rebooted(server: &str, roster: &str) -> Standing {
    blank(server, roster).noting(id(1, 1), roster)
}

/// A member of view 1#5, which has accepted no successor to it.
fn witness(server: &str, members: &str, roster: &str) -> Standing {
    let view = View { id: id(1, 5), ..view_of(members, roster) };
    let member = Member { server: name(server), process: 1, stay: 1 };
    let testimony = Testimony::Witness(Witness {
        member: member.clone(),
        basis: crate::wire::Basis::Memory,
        complete: true,
        backed: None,
        once_cleared: None,
    });
    let place =
        Place { view: Some(Arc::new(view)), me: Some(member), testimony, ..Place::default() };
    Standing { place, ..rebooted(server, roster).holding(id(1, 5)) }
}

impl Standing {
    fn noting(self, as_of: ViewId, roster: &str) -> Standing {
        let note = Note {
            identity: Identity(1),
            as_of,
            configuration: configuration(roster),
            is_restored: None,
            orders: None,
        };
        Standing { note: SavedNote::Legible(note), ..self }
    }

    fn of_another_identity(self) -> Standing {
        let note = Note { identity: Identity(2), ..self.note.legible().unwrap().clone() };
        Standing { note: SavedNote::Legible(note), ..self }
    }

    /// Its state is known to follow every epoch with a lower number.
    fn holding(self, view: ViewId) -> Standing {
        let earlier_epochs = (1..view.epoch.round).map(|round| id(round, 1).epoch).collect();
        let mark = StateMark { view, as_member: true };
        Standing {
            held: Some(HeldState {
                saved: None,
                mark,
                earlier_epochs,
                extent: Extent::Unstated,
                leavers: Vec::new(),
            }),
            ..self
        }
    }

    fn unjoined(self) -> Standing {
        Standing { has_joined: false, ..self }
    }

    fn eager(self) -> Standing {
        Standing { starts_by_itself: true, ..self }
    }

    fn wanting(self, file: &str) -> Standing {
        Standing { wanted: Some(configuration(file)), ..self }
    }

    fn with(mut self, change: impl FnOnce(&mut Standing)) -> Standing {
        change(&mut self);
        self
    }
}

#[track_caller]
fn plan(answers: &[Standing], order: Option<Order>) -> Plan {
    Answers::gather(answers).judge(order.as_ref()).unwrap()
}

/// The plan of a fleet that sets `auto_init`, which needs neither a survivor nor every note.
#[track_caller]
fn auto_plan(answers: &[Standing]) -> Plan {
    plan(&Vec::from_iter(answers.iter().cloned().map(Standing::eager)), None)
}

/// The cause, and then each server that is waited for and why.
#[track_caller]
fn obstacle(answers: &[Standing], order: Option<Order>) -> (Cause, String) {
    let obstacle = Answers::gather(answers).judge(order.as_ref()).unwrap_err();
    let waits = obstacle.waiting_for.iter().map(|it| format!("{} {:?}", it.server, it.why));
    (obstacle.cause, waits.collect::<Vec<_>>().join(", "))
}

fn absent(waits: &str) -> (Cause, String) {
    (Cause::Absent, waits.into())
}

#[test]
fn a_view_with_a_live_majority_is_left_alone_and_its_lost_members_are_named() {
    let member = |server| witness(server, "abcde", "abcde");
    let answers = [member("a"), member("b"), member("c"), rebooted("d", "abcde")];
    assert_eq!(obstacle(&answers, force("e")), (Cause::Running, "d Crashed, e Silent".into()));
}

#[test]
fn only_the_newest_view_of_an_epoch_counts_as_running_unless_it_is_hearsay() {
    let newer = Arc::new(View { id: id(1, 6), ..view_of("ade", "abcde") });
    for (server, hearsay) in [("d", false), ("d", true), ("a", false)] {
        let place = Place { view: Some(newer.clone()), hearsay, ..Place::default() };
        let member = |server| witness(server, "abc", "abcde");
        let answers = [member("b"), member("c"), Standing { place, ..rebooted(server, "abcde") }];
        assert_eq!(obstacle(&answers, None).0 == Cause::Running, hearsay);
    }
}

#[test]
fn whoever_any_answer_names_is_waited_for_and_so_is_told_why() {
    let (a, b) = (rebooted("a", "ab").noting(id(2, 1), "ab"), rebooted("b", "ab"));
    assert_eq!(auto_plan(&[a.clone(), b.clone()]).origin, Origin::MayHaveLost);
    let by_file = [a.clone(), b.clone().wanting("bx")];
    assert_eq!(obstacle(&by_file, None), absent("x Silent, b FileDiffers"));
    assert_eq!(plan(&by_file, force("x")).configuration, configuration("ab"));
    let by_note = [a.clone(), b.clone().noting(id(1, 1), "abx")];
    assert_eq!(obstacle(&by_note, None), absent("x Silent, b OldNote"));
    let at_one_remove = [a.clone(), b.wanting("bx"), blank("x", "y").unjoined()];
    assert_eq!(obstacle(&at_one_remove, None), absent("y Silent, x FileDiffers"));
    assert_eq!(obstacle(&[a], None), absent("b Silent"));
}

#[test]
fn a_server_with_no_trace_of_the_group_has_no_say_unless_it_is_named() {
    let answers = [rebooted("a", "a"), blank("x", "y").unjoined()];
    assert_eq!(auto_plan(&answers).participants.len(), 1);
}

#[test]
fn an_application_that_is_expected_is_waited_for_unless_the_group_is_forced() {
    let answers = [rebooted("a", "abc"), rebooted("b", "abc"), rebooted("c", "abc").unjoined()];
    assert_eq!(obstacle(&answers, None), absent("c NotJoined"));
    assert_eq!(plan(&answers, force("")).participants.len(), 3);

    let [a, b, c] = answers;
    let unexpected = blank("c", "").unjoined();
    assert_eq!(auto_plan(&[a.clone(), b.clone(), unexpected]).founder, name("a"));
    let retired = [a.noting(id(2, 1), "ab"), b, c];
    assert_eq!(auto_plan(&retired).founder, name("a"));
}

#[test]
fn the_founder_has_the_best_state_and_else_a_note() {
    let [a, b, c] = ["a", "b", "c"].map(|server| rebooted(server, "abc"));
    assert_eq!(auto_plan(&[blank("a", "abc"), b.clone(), c.clone()]).founder, name("b"));
    let plan = plan(&[a, b.holding(id(1, 2)), c.holding(id(1, 3))], None);
    assert_eq!((plan.founder, plan.state_as_of), (name("c"), Some(id(1, 3))));
    assert_eq!(plan.identity, Some(Identity(1)));
}

#[test]
fn half_of_the_last_view_needs_only_that_view_and_loses_nothing() {
    let (a, b) = (witness("a", "ab", "abc"), rebooted("b", "abc"));
    assert_eq!(plan(&[a.clone(), b.clone()], None).origin, Origin::NothingLost);

    let behind = a.clone().holding(id(1, 4));
    let behind = behind.with(|it| sworn(it).complete = false);
    assert_eq!(plan(&[behind, b.clone()], None).origin, Origin::MayHaveLost);

    let other = Member { server: name("b"), process: 1, stay: 1 };
    let split = Split { epochs: [id(1, 1).epoch, id(9, 1).epoch], servers: ["a", "b"].map(name) };
    let learnt = StateMark { view: id(1, 4), as_member: false };
    for unproved in [
        [a.clone().holding(id(1, 3)), b.clone()],
        [a.clone().with(|it| it.held.as_mut().unwrap().mark = learnt), b.clone()],
        [a.clone().with(|it| it.place.testimony = Testimony::None), b.clone()],
        [a.clone().with(|it| sworn(it).backed = Some(other)), b.clone()],
        [a.clone(), b.clone().noting(id(1, 6), "abc")],
        [a.clone(), b.clone().noting(id(2, 1), "abc").of_another_identity()],
        [a.clone(), b.clone().with(|it| it.note = SavedNote::Illegible)],
        [a.clone(), b.clone().with(|it| it.split = Some(split))],
    ] {
        assert_eq!(obstacle(&unproved, None), absent("c Silent"), "{unproved:?}");
    }
    assert_eq!(obstacle(&[a.clone(), b.unjoined()], None), absent("c Silent, b NotJoined"));
    assert_eq!(obstacle(&[a], None), absent("b Silent, c Silent"));
}

#[test]
fn less_than_half_of_a_view_proves_nothing() {
    let member = |server| witness(server, "abcde", "abcdef");
    let [c, d, e] = ["c", "d", "e"].map(|server| rebooted(server, "abcdef"));
    assert_eq!(obstacle(&[member("a"), member("b"), c, d, e], None), absent("f Silent"));

    let [b, c] = ["b", "c"].map(|server| rebooted(server, "abcd"));
    assert_eq!(obstacle(&[witness("a", "abc", "abcd"), b, c], None), absent("d Silent"));
    let [a, b] = ["a", "b"].map(|server| witness(server, "abcd", "abcde"));
    let [c, d] = ["c", "d"].map(|server| rebooted(server, "abcde"));
    assert_eq!(plan(&[a, b, c, d], None).origin, Origin::NothingLost);
}

#[test]
fn the_later_identity_counts_unless_the_earlier_has_a_state_on_its_own_roster() {
    let later = rebooted("b", "ab").noting(id(2, 1), "ab").of_another_identity();
    let identity = |earlier| auto_plan(&[earlier, later.clone()]).identity.unwrap();
    assert_eq!(identity(rebooted("a", "ab")), Identity(2));
    assert_eq!(identity(rebooted("a", "ab").holding(id(1, 1))), Identity(1));
}

#[test]
fn no_order_chooses_between_two_histories() {
    let holder = rebooted("a", "a").holding(id(1, 1));
    let rival = rebooted("b", "b").noting(id(2, 1), "b").holding(id(2, 1));
    let choice = (Cause::TwoHistories, "a Diverged, b Diverged".into());
    let foreign = rival.clone().of_another_identity();
    assert_eq!(obstacle(&[holder.clone(), foreign.clone()], force("")), choice);

    // One that was retired from the earlier identity is no side.
    let retired = holder.clone().noting(id(1, 2), "b");
    assert_eq!(plan(&[retired, foreign], None).identity, Some(Identity(2)));

    let split = Split { epochs: [id(1, 1).epoch, id(2, 1).epoch], servers: ["a", "b"].map(name) };
    let holder = holder.with(|it| it.split = Some(split));
    assert_eq!(obstacle(&[holder.clone(), rival.clone()], force("")), choice);
    assert_eq!(
        plan(&[holder.clone().with(|it| it.held = None), rival.clone()], None).founder,
        name("b")
    );
    assert_eq!(plan(&[holder.holding(id(3, 1)), rival.holding(id(4, 1))], None).founder, name("b"));
}

#[test]
fn no_order_chooses_between_states_that_only_the_clocks_have_put_in_order() {
    let lower = rebooted("a", "abc").holding(id(1, 3));
    let higher = |server| rebooted(server, "abc").noting(id(2, 1), "abc").holding(id(2, 1));
    let unaware =
        |server| higher(server).with(|it| it.held.as_mut().unwrap().earlier_epochs.clear());
    let choice = (Cause::TwoHistories, "a Diverged, b Diverged, c Diverged".into());
    for order in [None, force("")] {
        assert_eq!(obstacle(&[lower.clone(), unaware("b"), unaware("c")], order.clone()), choice);
        assert_eq!(plan(&[lower.clone(), unaware("b"), higher("c")], order).founder, name("b"));
    }
}

#[test]
fn a_better_state_off_the_roster_takes_a_force() {
    let a = rebooted("a", "a").noting(id(2, 1), "a");
    let x = rebooted("x", "ax").holding(id(1, 3));
    let answers = [a.clone().holding(id(1, 2)), x.clone()];
    assert_eq!(obstacle(&answers, None), (Cause::StateOffRoster, "x HoldsState".into()));
    assert_eq!(plan(&answers, force("")).founder, name("x"));
    assert_eq!(plan(&[a.holding(id(1, 3)), x], None).founder, name("a"));
}

#[test]
fn force_puts_the_holder_of_the_best_state_back_on_the_roster_or_is_refused() {
    let [a, b] = ["a", "b"].map(|server| blank(server, "ab").noting(id(1, 4), "ab"));
    let x = blank("x", "ax").noting(id(1, 4), "ab").holding(id(1, 3));
    let kept = plan(&[a.clone(), b.clone(), x.clone()], force(""));
    assert_eq!((kept.founder, kept.configuration), (name("x"), configuration("abx")));
    assert_eq!((kept.state_as_of, kept.origin), (Some(id(1, 3)), Origin::MayHaveLost));

    let refusal = (Cause::StateOffRoster, "x HoldsState".into());
    assert_eq!(obstacle(&[a.clone(), b, x.clone().unjoined()], force("")), refusal);

    let others: Vec<_> = (1..MAX_MEMBERS).map(|it| name(&format!("s{it}"))).collect();
    let full = configuration("a").with_roster(others.iter().cloned().chain([name("a")]));
    let note = Note {
        identity: Identity(1),
        as_of: id(1, 5),
        configuration: Arc::new(full),
        is_restored: None,
        orders: None,
    };
    let a = a.with(|it| it.note = SavedNote::Legible(note));
    let gone = others.into_iter().chain([name("b")]).collect();
    assert_eq!(obstacle(&[a, x], Some(Order::Force { gone })), refusal);
}

#[test]
fn force_keeps_a_better_state_off_the_roster_if_every_file_lists_its_server() {
    let a = blank("a", "ax").noting(id(2, 1), "a");
    let x = blank("x", "ax").noting(id(2, 1), "a").holding(id(2, 3));
    assert_eq!(obstacle(&[a.clone(), x.clone()], None).0, Cause::StateOffRoster);
    let moved = plan(&[a.clone(), x.clone()], force(""));
    assert_eq!((moved.founder, moved.configuration), (name("x"), configuration("ax")));
    assert_eq!((moved.identity, moved.origin), (Some(Identity(1)), Origin::MayHaveLost));

    for stays in [
        [a.clone().holding(id(2, 3)), x.clone()],
        [a, x.noting(id(1, 1), "a").of_another_identity()],
    ] {
        let plan = plan(&stays, force(""));
        assert_eq!((plan.founder, plan.configuration), (name("a"), configuration("a")));
    }
}

#[test]
fn without_an_order_it_takes_a_survivor_and_a_legible_note_at_every_server() {
    let [a, b, c] = ["a", "b", "c"].map(|server| rebooted(server, "abc"));
    let survivor = witness("a", "abc", "abc");
    assert_eq!(plan(&[survivor.clone(), b.clone(), c.clone()], None).founder, name("a"));

    let garbled = c.clone().with(|it| it.note = SavedNote::Illegible);
    let stateless = survivor.clone().with(|it| it.held = None);
    for (answers, cause) in [
        ([a, b.clone(), c.clone()], Cause::NoSurvivor),
        ([stateless, b.clone(), c], Cause::NoSurvivor),
        ([survivor.clone(), b.clone(), blank("c", "abc")], Cause::FewNotes),
        ([survivor, b, garbled], Cause::FewNotes),
    ] {
        assert_eq!(obstacle(&answers, None), (cause, String::new()));
        assert_eq!(plan(&answers, force("")).origin, Origin::MayHaveLost);
    }
}

#[test]
fn half_of_the_last_view_is_proof_enough_beside_an_empty_disk() {
    let answers = [witness("a", "ab", "abc"), blank("b", "abc"), blank("c", "abc")];
    assert_eq!(plan(&answers, None).origin, Origin::NothingLost);
}

#[test]
fn auto_init_stands_in_for_an_order_only_if_every_file_sets_it() {
    let b = blank("b", "ab");
    for (a, cause) in
        [(blank("a", "ab"), Cause::NotStarted), (rebooted("a", "ab"), Cause::FewNotes)]
    {
        assert_eq!(obstacle(&[a.clone().eager(), b.clone()], None).0, cause);
        assert_eq!(obstacle(&[a.clone(), b.clone().eager()], None).0, cause);
        plan(&[a.eager(), b.clone().eager()], None);
    }
}

#[test]
fn a_roster_of_two_shrinks_to_one_only_if_both_files_ask_for_the_founder() {
    let roster = |roster: &str, files: &[&str]| {
        let servers = roster.split_inclusive(|_| true).zip(files);
        let answers: Vec<_> =
            servers.map(|(it, file)| rebooted(it, roster).wanting(file)).collect();
        auto_plan(&answers).configuration
    };
    assert_eq!(roster("ab", &["a", "a"]), configuration("a"));
    assert_eq!(roster("ab", &["a", "ab"]), configuration("ab"));
    assert_eq!(roster("ab", &["b", "b"]), configuration("ab"));
    assert_eq!(roster("abc", &["a", "a", "a"]), configuration("abc"));
}

#[test]
fn only_a_force_moves_a_group_whose_roster_has_nobody_to_found_it() {
    let retired = rebooted("r", "abc").wanting("xy").unjoined();
    let (a, b) = (blank("a", "xy").unjoined(), blank("b", "b").unjoined());
    let mut answers = [retired, a, b, blank("x", "xy"), blank("y", "xy")];
    assert_eq!(obstacle(&answers, None), absent("a FileDiffers, b NotJoined, c Silent"));
    assert_eq!(obstacle(&answers, force("")).0, Cause::Absent);
    let moved = plan(&answers, force("c"));
    assert_eq!((moved.configuration, moved.identity), (configuration("xy"), Some(Identity(1))));

    answers[4] = blank("y", "y");
    assert_eq!(obstacle(&answers, force("c")), absent("y FileDiffers"));
}

#[test]
fn a_group_that_nobody_remembers_starts_as_the_order_says() {
    let answers = ["a", "b", "c"].map(|server| blank(server, "abc"));
    assert_eq!(obstacle(&answers, None), (Cause::NotStarted, String::new()));
    let first = plan(&answers, init(""));
    assert_eq!((first.origin, first.identity), (Origin::FirstStart, None));
    assert_eq!(plan(&answers, force("")).origin, Origin::MayHaveLost);

    assert_eq!(obstacle(&answers[..2], init("")), absent("c Silent"));
    plan(&answers[..2], init("c"));
    assert_eq!(obstacle(&answers[..1], init("bc")), absent("b Silent, c Silent"));
    plan(&answers[..1], force("bc"));
}

#[test]
fn init_counts_only_the_servers_that_have_joined() {
    let answers = [blank("a", "abc"), blank("b", "abc").unjoined(), blank("c", "").unjoined()];
    assert_eq!(obstacle(&answers, init("")), absent("b NotJoined, c FileDiffers"));
    assert_eq!(obstacle(&answers, init("bc")), absent("b NotJoined, c FileDiffers"));
    plan(&answers, force(""));
    let [a, _, c] = answers;
    plan(&[a, blank("b", "abc"), c], init("c"));
}

#[test]
fn a_start_from_nothing_names_the_files_that_differ_from_most() {
    let answers = [blank("a", "ab"), blank("b", "abc"), blank("c", "abc")];
    assert_eq!(obstacle(&answers, init("")), absent("a FileDiffers"));
    assert_eq!(obstacle(&answers, force("")), absent("a FileDiffers"));
}

#[test]
fn an_illegible_note_says_that_the_group_has_run() {
    let garbled = blank("b", "ab").with(|it| it.note = SavedNote::Illegible);
    let answers = [blank("a", "ab"), garbled.clone()];
    assert_eq!(obstacle(&answers, None).0, Cause::FewNotes);
    assert_eq!(obstacle(&answers, init("")), (Cause::HasRun, "b Remembers".into()));
    let eager = blank("a", "ab").eager();
    assert_eq!(plan(&[eager, garbled.eager()], None).origin, Origin::MayHaveLost);
}

#[test]
fn a_caller_that_was_turned_away_holds_up_only_an_order_or_a_start_from_nothing() {
    let called = |it: Standing| [it.with(|it| it.turned_away = vec![name("x")])];
    auto_plan(&called(rebooted("a", "a")));
    assert_eq!(obstacle(&called(rebooted("a", "a")), force("")), absent("x TurnedAway"));
    plan(&called(rebooted("a", "a")), force("x"));
    let eager = blank("a", "a").eager();
    assert_eq!(obstacle(&called(eager), None), absent("x TurnedAway"));
    assert_eq!(obstacle(&called(rebooted("a", "ax")), force("")), absent("x Silent"));
}

#[test]
fn one_file_with_other_settings_for_the_application_puts_them_in_doubt() {
    let (a, b) = (rebooted("a", "ab"), rebooted("b", "ab"));
    assert!(!auto_plan(&[a.clone(), b.clone()]).app_settings_in_doubt);
    let b = b.with(|it| Arc::make_mut(it.wanted.as_mut().unwrap()).app = "halt".into());
    assert!(auto_plan(&[a, b]).app_settings_in_doubt);
}

#[test]
fn files_that_replace_the_noted_configuration_put_other_settings_for_the_application_in_doubt() {
    let carry_on = |it: &mut Standing| Arc::make_mut(it.wanted.as_mut().unwrap()).app = "on".into();
    let moved = [blank("x", "x"), rebooted("a", "a").wanting("x").unjoined()];
    let shrunk =
        [rebooted("a", "ab").wanting("a").eager(), rebooted("b", "ab").wanting("a").eager()];
    for (answers, order) in [(moved, force("")), (shrunk, None)] {
        assert!(!plan(&answers, order.clone()).app_settings_in_doubt);
        let plan = plan(&answers.map(|it| it.with(carry_on)), order);
        assert_eq!((plan.configuration.roster.len(), plan.origin), (1, Origin::MayHaveLost));
        assert!(plan.app_settings_in_doubt);
    }
}

#[test]
fn a_note_that_is_replaced_within_its_epoch_names_its_servers_only_to_an_order() {
    let survivor = witness("a", "abc", "abc");
    let with = |c| [survivor.clone(), rebooted("b", "abc"), c];
    let replaced = rebooted("c", "abc").noting(id(1, 1), "abcx");
    assert_eq!(plan(&with(replaced.clone()), None).founder, name("a"));
    assert_eq!(obstacle(&with(replaced.clone()), force("")), absent("x Silent, c OldNote"));

    // Only a clock says which of two epochs came first, and a file is never replaced.
    let earlier_epoch = replaced.clone().noting(id(0, 1), "abcx");
    assert_eq!(obstacle(&with(earlier_epoch), None), absent("x Silent, c OldNote"));
    assert_eq!(obstacle(&with(replaced.wanting("abcx")), None).0, Cause::Absent);
}

fn sworn(standing: &mut Standing) -> &mut Witness {
    let Testimony::Witness(witness) = &mut standing.place.testimony else { panic!("no witness") };
    witness
}

#[test]
fn an_accepted_successor_loses_nothing_only_if_half_of_it_will_never_install_it() {
    let member = |server, stay| Member { server: name(server), process: 1, stay };
    let accepting = |next: &[&'static str]| {
        witness("a", "ab", "abc").with(|it| {
            let next = next.iter().map(|server| member(server, 1)).collect();
            it.place.testimony = Testimony::Acceptor(sworn(it).clone(), next);
        })
    };
    let learner = |stay| {
        let view = Some(Arc::new(View { id: id(1, 5), ..view_of("ab", "abc") }));
        let testimony = Testimony::Joiner(member("c", stay));
        rebooted("c", "abc").with(|it| it.place = Place { view, testimony, ..Place::default() })
    };
    let (a, b, c) = (accepting(&["a", "b", "c"]), rebooted("b", "abc"), rebooted("c", "abc"));
    let backing_b = a.clone().with(|it| {
        it.place.testimony = it.place.testimony.clone().backing(member("b", 2));
    });
    for (a, c, origin) in [
        (&a, learner(1), Origin::NothingLost),
        (&accepting(&["a", "b"]), c.clone(), Origin::NothingLost),
        (&a, c, Origin::MayHaveLost),
        (&a, learner(2), Origin::MayHaveLost),
        (&a, learner(1).noting(id(1, 6), "abc"), Origin::MayHaveLost),
        (&backing_b, learner(1), Origin::MayHaveLost),
    ] {
        assert_eq!(plan(&[a.clone(), b.clone(), c], None).origin, origin);
    }
    assert_eq!(obstacle(&[accepting(&["a", "b"]), b], None), absent("c Silent"));
}

/// A learner of view 1#5. For each sender, the last chunk that it has let go of, and the last that it has.
fn learner(server: &str, spans: [(u64, u64); 2]) -> Standing {
    rebooted(server, "abc").holding(id(1, 5)).with(|it| {
        let held = it.held.as_mut().unwrap();
        held.mark.as_member = false;
        held.extent =
            Extent::Learnt(spans.map(|(discarded, held)| Span { discarded, held }).into());
    })
}

#[test]
fn the_founder_among_learners_has_all_that_the_others_have_let_go_of() {
    let (a, b) = (learner("a", [(1, 1), (1, 9)]), learner("b", [(2, 3), (1, 1)]));
    assert_eq!(plan(&[a, b, learner("c", [(1, 2), (1, 1)])], None).founder, name("b"));
}

#[test]
fn an_extent_that_makes_no_sense_still_leaves_a_founder_with_a_state() {
    let nonsense = |spans: &[(u64, u64)]| {
        let spans = spans.iter().map(|&(discarded, held)| Span { discarded, held }).collect();
        learner("a", [(1, 1); 2])
            .with(|it| it.held.as_mut().unwrap().extent = Extent::Learnt(spans))
    };
    for spans in [&[][..], &[(u64::MAX, 0)], &[(0, u64::MAX); 3], &[(u64::MAX, u64::MAX); 64]] {
        let all = [nonsense(spans), learner("b", [(2, 3), (1, 1)]), rebooted("c", "abc")];
        assert_ne!(plan(&all, None).founder, name("c"));
        assert!(!all[0].has_moved_since(&all[0]));
    }
}

#[test]
fn force_waits_for_a_learner_that_is_loading_a_later_snapshot_of_the_same_view() {
    let (behind, ahead) = (learner("a", [(1, 2), (1, 1)]), learner("b", [(9, 9), (1, 1)]));
    let refusal = (Cause::StateOffRoster, "b HoldsState".into());
    assert_eq!(obstacle(&[behind.clone(), ahead.clone().unjoined()], force("c")), refusal);
    assert_eq!(plan(&[behind.unjoined(), ahead], force("c")).founder, name("b"));
}

#[test]
fn force_takes_back_a_learner_that_has_more_of_the_same_view() {
    let behind = learner("a", [(1, 2), (1, 1)]).noting(id(1, 6), "a");
    let ahead = learner("b", [(9, 9), (1, 1)]);
    assert_eq!(plan(&[behind, ahead], force("c")).founder, name("b"));
}

#[test]
fn a_learner_has_moved_if_it_has_let_go_of_more_and_not_if_it_only_has_more() {
    let then = learner("a", [(1, 3), (1, 1)]);
    assert!(learner("a", [(2, 3), (1, 1)]).has_moved_since(&then));
    assert!(!learner("a", [(1, 4), (1, 2)]).has_moved_since(&then));
}

#[test]
fn a_learner_has_moved_if_it_has_begun_to_load_another_snapshot_of_the_same_view() {
    let idle = || learner("a", [(1, 3), (1, 1)]);
    assert!(idle().unjoined().has_moved_since(&idle()));
    assert!(!idle().has_moved_since(&idle().unjoined()));
}

#[test]
fn a_move_that_no_note_has_is_still_waited_for_and_its_servers_must_have_their_notes() {
    let SavedNote::Legible(note) = rebooted("b", "abc").note else { unreachable!() };
    let moving = SavedNote::Moving { note, newcomers: vec![name("x")] };
    let (a, c) = (witness("a", "abc", "abc"), rebooted("c", "abc"));
    assert_eq!(plan(&[a.clone(), rebooted("b", "abc"), c.clone()], None).founder, name("a"));

    let mut answers = vec![a, rebooted("b", "abc").with(|it| it.note = moving), c];
    for order in [None, force("")] {
        assert_eq!(obstacle(&answers, order), absent("x Silent"));
    }
    assert_eq!(plan(&answers, force("x")).founder, name("a"));

    answers.push(blank("x", "").unjoined());
    assert_eq!(obstacle(&answers, None).0, Cause::FewNotes);
    assert_eq!(plan(&answers, force("")).founder, name("a"));
}

#[test]
fn of_two_with_equal_states_the_one_whose_application_keeps_up_founds() {
    let behind = witness("a", "abcd", "abcd").with(|it| it.is_behind = Some(true));
    let answers =
        [behind, witness("b", "abcd", "abcd"), rebooted("c", "abcd"), rebooted("d", "abcd")];
    assert_eq!(plan(&answers, None).founder, name("b"));
}

/// b has a file from a view of a, b and c. The other has a state of another identity, with a higher number.
#[test]
fn a_file_is_no_second_history_only_if_a_member_of_its_view_is_known_to_have_gone_on() {
    let saved = Some(crate::wire::Saved { at_ms: 1, stage: crate::wire::Stage::Loaded });
    let founder = |other: &str, has_stopped: bool, is_a_copy: bool| {
        let old = witness("b", "abc", "abcd").with(|it| {
            (it.held.as_mut().unwrap().saved, it.place.me) = (saved, None);
            let note = it.note.legible().unwrap().clone();
            it.note = Some(Note { is_restored: is_a_copy.then_some(true), ..note }).into();
        });
        let new = blank(other, "abcd").noting(id(2, 1), "abcd").of_another_identity();
        let new = new.holding(id(2, 1)).with(|it| {
            let held = it.held.as_mut().unwrap();
            (held.saved, held.earlier_epochs) = (saved.filter(|_| has_stopped), Vec::new());
        });
        let verdict =
            Answers::gather([&old, &new]).judge(force(&"acd".replace(other, "")).as_ref());
        verdict.map(|plan| (plan.founder, plan.origin)).map_err(|it| it.cause)
    };
    assert_eq!(founder("c", false, false), Ok((name("c"), Origin::MayHaveLost)));
    assert_eq!(founder("c", true, true), Ok((name("c"), Origin::MayHaveLost)));
    assert_eq!(founder("c", true, false), Err(Cause::TwoHistories));
    assert_eq!(founder("d", false, true), Err(Cause::TwoHistories));
}
