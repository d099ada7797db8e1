//! Durable groups: nothing is said before it is on disk, and a power cut needs no operator.

use viewsync_proto::{Delivery, Origin, Phase, Refusal, SendError, Why};
use viewsync_sim::{Disk, Health, Layout, MS, MessageId, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

/// Long enough for any answer, and too short for an eviction.
const A_MOMENT: u64 = 80 * MS;

fn layout(servers: usize) -> Layout {
    Layout { durable: true, starts_by_itself: false, ..Layout::plain(servers, Delivery::OnReceipt) }
}

/// Each disk has old copies, and all of them lack the sale.
pub fn after_a_sale<const N: usize>() -> (Stage, [usize; N], MessageId) {
    after_a_sale_in_a_fleet_of(N)
}

pub fn after_a_sale_in_a_fleet_of<const N: usize>(
    servers: usize,
) -> (Stage, [usize; N], MessageId) {
    let mut layout = layout(servers);
    layout.groups[0].0 = (0..N).collect();
    let (mut stage, everyone) = Stage::from(layout);
    stage.chatter(&everyone[..1], 500 * MS);
    let sale = stage.send_until_stable(everyone[0]);
    stage.wait(A_MOMENT);
    (stage, everyone, sale)
}

pub fn cut_power(stage: &mut Stage, servers: &[usize]) {
    for &server in servers {
        stage.lose_last_words(server);
        stage.vanish(server);
    }
}

fn set_durable(stage: &mut Stage, durable: bool) {
    let mut file = stage.first_file(0);
    file.durable = durable;
    stage.servers().for_each(|server| stage.set_file(server, 0, Some(file.clone())));
}

#[track_caller]
fn assert_returns_whole(stage: &mut Stage, everyone: &[usize], sale: MessageId) {
    stage.until_view_of(everyone);
    stage.send_until_stable(everyone[0]);
    assert!(everyone.iter().all(|&server| stage.has(server, sale)));
    assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost));
}

#[test]
fn a_power_cut_is_mended_by_a_flush_in_the_same_epoch() {
    for cut in [2, 3] {
        let (mut stage, everyone, sale) = after_a_sale::<3>();
        cut_power(&mut stage, &everyone[..cut]);
        stage.start_all(&everyone);
        assert_returns_whole(&mut stage, &everyone, sale);
        assert_eq!((stage.epochs(), stage.count("began to learn")), (1, 0));
    }
}

#[test]
fn a_roster_of_one_comes_back_by_itself() {
    let (mut stage, only, sale) = after_a_sale::<1>();
    stage.restart(only[0], Disk::Kept);
    assert_returns_whole(&mut stage, &only, sale);
}

#[test]
fn a_send_that_two_disks_committed_outlives_either_of_them() {
    for disk in [Disk::Empty, Disk::TornSave, Disk::OldSave(9)] {
        for victim in 0..2 {
            let (mut stage, everyone @ [a, _, c], _) = after_a_sale();
            stage.isolate(c);
            let sale = stage.send(a);
            stage.until(|stage| stage.is_committed(0, sale));
            cut_power(&mut stage, &everyone);
            stage.heal();
            stage.start(everyone[victim], disk);
            stage.start_all(&everyone);
            assert_returns_whole(&mut stage, &everyone, sale);
        }
    }
}

#[test]
fn an_old_disk_never_founds_whichever_server_has_it() {
    for victim in 0..3 {
        let (mut stage, everyone, sale) = after_a_sale::<3>();
        cut_power(&mut stage, &everyone);
        stage.start(victim, Disk::OldSave(9));
        stage.start_all(&everyone);
        assert_returns_whole(&mut stage, &everyone, sale);
        assert_eq!(stage.epochs(), 2);
    }
}

#[test]
fn two_disks_of_three_wait_for_force_which_keeps_their_sales_and_proves_nothing() {
    let (mut stage, everyone @ [a, b, gone], sale) = after_a_sale();
    let views = stage.views();
    cut_power(&mut stage, &everyone);
    stage.start_all(&[a, b]);
    stage.wait(10 * SECOND);
    assert_eq!(stage.views(), views);
    stage.force_as_printed(&[gone]);
    stage.until_view_of(&[a, b]);
    stage.send_until_stable(a);
    assert!(stage.has(a, sale) && stage.has(b, sale));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn one_disk_beside_two_empty_ones_waits_for_force() {
    let (mut stage, everyone @ [a, b, c], _) = after_a_sale();
    stage.isolate(c);
    let sale = stage.send(a);
    stage.until(|stage| stage.is_committed(0, sale));
    cut_power(&mut stage, &everyone);
    stage.heal();
    [a, b].into_iter().for_each(|server| stage.start(server, Disk::Empty));
    stage.start(c, Disk::Kept);
    stage.force_as_asked();
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_chunk_is_neither_acknowledged_nor_delivered_before_it_is_synced() {
    let (mut stage, [a, b, c], _) = after_a_sale();
    [a, b].into_iter().for_each(|server| stage.set_health(server, Health::Hung));
    let sale = stage.send(a);
    stage.wait(A_MOMENT);
    assert!(stage.has(c, sale), "the others sync while the sender does");
    assert!(!stage.is_committed(0, sale) && !stage.has(a, sale) && !stage.has(b, sale));
    stage.set_health(b, Health::Sound);
    stage.until(|stage| stage.is_committed(0, sale));
}

#[test]
fn a_barrier_waits_for_no_disk() {
    let (mut stage, everyone @ [a, ..], _) = after_a_sale::<3>();
    everyone.into_iter().for_each(|server| stage.set_health(server, Health::Hung));
    stage.chatter(&everyone, 5 * MS);
    stage.begin_barrier(a, 0).unwrap();
    stage.wait(10 * MS);
    assert_eq!(stage.app(a, 0).unwrap().open_barriers(), 0);
}

/// One of two survivors has its disk hang as it reaches `step` of the flush, and then nobody may reach `next`.
fn assert_flush_waits(step: &'static str, next: &'static str) {
    for slow in 0..2 {
        let (mut stage, everyone @ [a, b, c], _) = after_a_sale();
        stage.crash(c);
        stage.until_it(everyone[slow], step);
        stage.set_health(everyone[slow], Health::Hung);
        stage.wait(A_MOMENT);
        assert_eq!(stage.count(next), 0);
        stage.set_health(everyone[slow], Health::Sound);
        stage.until_view_of(&[a, b]);
    }
}

#[test]
fn a_promise_waits_for_the_disk() {
    assert_flush_waits("wedged", "proposed");
}

#[test]
fn an_acceptance_waits_for_the_disk() {
    assert_flush_waits("accepted a proposal", "decided");
}

#[test]
fn no_application_is_handed_a_view_that_is_on_too_few_disks() {
    let (mut stage, [a, b, c], _) = after_a_sale();
    let views = stage.views();
    stage.crash(c);
    let first = stage.until_anyone("installed a view");
    stage.set_health(first, Health::Hung);
    stage.wait(A_MOMENT);
    assert_eq!(stage.views(), views);
    stage.set_health(first, Health::Sound);
    stage.until_view_of(&[a, b]);
}

#[test]
fn a_founder_is_not_confirmed_while_a_log_could_bring_back_a_place() {
    let (mut stage, everyone @ [a, b, c], sale) = after_a_sale();
    cut_power(&mut stage, &everyone);
    stage.start_all(&[a, b]);
    stage.wait(2 * SECOND);
    stage.set_health(a.max(b), Health::Hung);
    stage.start(c, Disk::Empty);
    stage.wait(2 * SECOND);
    assert_eq!(stage.epochs(), 1);
    stage.set_health(a.max(b), Health::Sound);
    assert_returns_whole(&mut stage, &everyone, sale);
}

#[test]
fn a_founder_sends_nothing_alone_and_can_be_forced_once_it_is_deserted() {
    let (mut stage, [a, b], sale) = after_a_sale();
    // A busy sender has a larger share of the window, which must not outlast its stay.
    for _ in 0..300 {
        _ = stage.send_bytes(a, 100_000, false);
        stage.wait(MS);
    }
    stage.restart(b, Disk::Empty);
    stage.until(|stage| stage.epochs() == 2);
    stage.crash(b);
    let waiting = stage.send(a);
    stage.until(|stage| stage.outcome(waiting).is_some());
    assert!(!stage.has(a, waiting));
    stage.force_as_printed(&[b]);
    stage.until(|stage| stage.epochs() == 3);
    assert_returns_whole(&mut stage, &[a], sale);
}

#[test]
fn a_log_remembers_having_confirmed_a_founder_that_may_have_sold_alone() {
    let (mut stage, both @ [a, b], _) = after_a_sale();
    stage.abandon(b, 0);
    stage.wait(2 * SECOND);
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    cut_power(&mut stage, &both);
    stage.start(a, Disk::Empty);
    stage.start(b, Disk::Kept);
    stage.force_as_asked();
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_bad_disk_costs_only_its_members_place() {
    for health in [Health::Full, Health::Hung, Health::ReadOnly, Health::Dead] {
        let (mut stage, everyone @ [a, b, c], _) = after_a_sale();
        stage.set_health(a, health);
        let sale = stage.send(b);
        stage.until_view_of(&[b, c]);
        stage.chatter(&[b], 3 * SECOND);
        assert!(stage.is_stable(sale) && stage.view().members.len() == 2, "{health:?}");
        stage.set_health(a, Health::Sound);
        assert_returns_whole(&mut stage, &everyone, sale);
    }
}

#[test]
fn a_member_that_was_evicted_for_its_disk_returns_although_its_application_is_no_quicker() {
    let (mut stage, everyone @ [a, b, c], _) = after_a_sale();
    stage.set_pace(a, 0, 100);
    stage.chatter(&[b], SECOND);
    stage.set_health(a, Health::Hung);
    stage.chatter(&[b], 2 * SECOND);
    stage.until_view_of(&[b, c]);
    stage.set_health(a, Health::Sound);
    stage.chatter(&[b], 2 * SECOND);
    assert_eq!(stage.view().members.len(), everyone.len());
}

#[test]
fn a_member_that_hears_of_its_eviction_only_after_a_power_cut_returns_at_once() {
    let (mut stage, everyone @ [a, b, c], _) = after_a_sale_in_a_fleet_of(10);
    // The new process times its application on what the log replays.
    for _ in 0..3 {
        stage.send_until_stable(b);
    }
    stage.set_health(a, Health::Hung);
    stage.chatter(&[b], 2 * SECOND);
    stage.until_view_of(&[b, c]);
    cut_power(&mut stage, &[a]);
    stage.set_paths(&[a], &[b, c], Path::Cut);
    stage.set_health(a, Health::Sound);
    stage.start(a, Disk::Kept);
    stage.set_pace(a, 0, 100);
    stage.until_it(a, "resumed its place");
    stage.heal();
    stage.chatter(&[b], 3 * SECOND);
    assert_eq!(stage.view().members.len(), everyone.len());
}

#[test]
fn a_group_with_no_room_refuses_sends_and_goes_on_once_it_has_some() {
    let (mut stage, everyone @ [a, b, c], sale) = after_a_sale();
    [a, b].into_iter().for_each(|server| stage.set_health(server, Health::Full));
    stage.wait(2 * SECOND);
    assert_eq!(stage.status(c, 0).unwrap().phase, Phase::Primary);
    assert_eq!(stage.try_send(c, false), Err(SendError::Refused(Refusal::DiskFull)));
    [a, b].into_iter().for_each(|server| stage.set_health(server, Health::Sound));
    stage.wait(SECOND);
    assert_returns_whole(&mut stage, &everyone, sale);
}

#[test]
fn a_group_that_is_made_durable_confirms_nothing_more_until_its_state_is_on_disk() {
    let (mut stage, everyone @ [a, ..], old_sale) = after_a_sale::<3>();
    set_durable(&mut stage, false);
    stage.until(|stage| everyone.iter().all(|&server| !stage.has_log(server, 0)));
    stage.send_until_stable(a);
    set_durable(&mut stage, true);
    stage.until_it(a, "wedged");
    let sale = stage.send_until_stable(a);
    cut_power(&mut stage, &everyone);
    stage.start_all(&everyone);
    assert_returns_whole(&mut stage, &everyone, sale);
    assert!(stage.has(a, old_sale));
}

/// Each write of a checkpoint then takes this long.
fn in_memory_on_slow_disks(write_takes: Micros) -> (Stage, [usize; 3], MessageId) {
    let (mut stage, everyone @ [a, ..], _) = after_a_sale::<3>();
    set_durable(&mut stage, false);
    stage.until(|stage| everyone.iter().all(|&server| !stage.has_log(server, 0)));
    let sale = stage.send_until_stable(a);
    everyone.into_iter().for_each(|server| stage.set_write_time(server, write_takes));
    (stage, everyone, sale)
}

#[test]
fn a_group_becomes_durable_only_once_its_members_have_written_their_states() {
    let (mut stage, everyone @ [a, ..], _) = in_memory_on_slow_disks(16 * SECOND);
    set_durable(&mut stage, true);
    stage.wait(SECOND);
    // The writes that are under way stay slow.
    everyone.into_iter().for_each(|server| stage.set_write_time(server, 0));
    let mut sales = Vec::new();
    while !everyone.iter().all(|&server| stage.has_log(server, 0)) {
        sales.push(stage.send(a));
        stage.wait(500 * MS);
        assert!(stage.is_stable(sales[sales.len() - 1]) && sales.len() < 20);
    }
    assert!(sales.len() > 10);
    cut_power(&mut stage, &everyone);
    stage.start_all(&everyone);
    assert_returns_whole(&mut stage, &everyone, sales[0]);
    assert!(sales.iter().all(|&sale| stage.has(a, sale)));
}

/// That log lacks the votes and the sends of a view that never waited for it.
#[test]
fn a_log_that_is_written_ahead_is_no_log_until_it_has_the_durable_view() {
    let (mut stage, [a, b, c], _) = in_memory_on_slow_disks(0);
    stage.set_write_time(c, SECOND);
    set_durable(&mut stage, true);
    stage.wait(500 * MS);
    assert!(!stage.has_log(a, 0) && !stage.has_log(b, 0));
    stage.set_sync_time(a, 300 * MS);
    stage.until_it(a, "installed a view");
    stage.wait(200 * MS);
    assert!(!stage.has_log(a, 0) && stage.has_log(b, 0));
    stage.until(|stage| stage.has_log(a, 0));
}

#[test]
fn a_log_that_is_written_ahead_follows_the_views_before_the_durable_one() {
    let (mut stage, everyone @ [a, b, c], old_sale) = in_memory_on_slow_disks(0);
    stage.set_write_time(c, 3 * SECOND);
    set_durable(&mut stage, true);
    stage.wait(500 * MS);
    stage.set_write_time(c, 0);
    stage.send_until_stable(a);
    stage.restart(b, Disk::Kept);
    stage.until(|stage| everyone.iter().all(|&server| stage.has_log(server, 0)));
    assert_eq!(stage.count("began its log before the group is durable"), 4);
    let sale = stage.send_until_stable(a);
    cut_power(&mut stage, &everyone);
    stage.start_all(&everyone);
    assert_returns_whole(&mut stage, &everyone, sale);
    assert!(stage.has(a, old_sale));
}

#[test]
fn a_group_that_stops_being_durable_says_nothing_until_its_logs_have_gone() {
    let (mut stage, [a, b], _) = after_a_sale();
    set_durable(&mut stage, false);
    stage.until_it(b, "installed a view");
    stage.set_health(b, Health::Hung);
    let sale = stage.send(a);
    stage.wait(A_MOMENT);
    assert!(stage.has_log(b, 0) && !stage.is_committed(0, sale));
    stage.set_health(b, Health::Sound);
    stage.until(|stage| stage.is_stable(sale));
    assert!(!stage.has_log(b, 0));
}

/// No checkpoint will shorten that log, and it goes only once the server has been admitted.
#[test]
fn a_server_whose_log_is_at_its_bound_returns_to_a_group_that_is_no_longer_durable() {
    for restarts in [false, true] {
        let (mut stage, everyone @ [a, b, c], sale) = after_a_sale::<3>();
        stage.withhold_snapshots(c, 0, true);
        stage.chatter(&[a], 3 * SECOND);
        stage.until_view_of(&[a, b]);
        if restarts {
            stage.crash(c);
        }
        set_durable(&mut stage, false);
        stage.until(|stage| !stage.has_log(a, 0) && !stage.has_log(b, 0));
        assert!(stage.has_log(c, 0));
        if restarts {
            stage.start_all(&[c]);
        }
        stage.withhold_snapshots(c, 0, false);
        stage.chatter(&[a], 3 * SECOND);
        assert_returns_whole(&mut stage, &everyone, sale);
        assert!(!stage.has_log(c, 0));
    }
}

/// Its log goes as it installs that view, before it has been cleared to vote.
#[test]
fn a_member_of_two_resumes_into_a_view_that_is_no_longer_durable() {
    for later in 0..60 {
        let mut layout = layout(2);
        layout.wiring.jitter = 3 * MS;
        let (mut stage, both @ [a, b]) = Stage::from(layout);
        stage.chatter(&[a], later * MS);
        let sale = stage.send_until_stable(a);
        set_durable(&mut stage, false);
        let other = a + b - stage.until_anyone("decided");
        stage.crash(other);
        stage.start(other, Disk::Kept);
        stage.wait(later % 12 * MS);
        stage.mute(a + b - other, &[other]);
        stage.wait(500 * MS);
        stage.heal();
        assert_returns_whole(&mut stage, &both, sale);
    }
}

fn with_two_outsiders() -> (Stage, [usize; 2], MessageId) {
    let mut layout = layout(4);
    layout.groups[0].0 = vec![0, 1];
    let (mut stage, both) = Stage::from(layout);
    let sale = stage.send_until_stable(0);
    cut_power(&mut stage, &both);
    (stage, both, sale)
}

#[test]
fn a_dead_outsider_does_not_hold_up_a_restart() {
    let (mut stage, both, sale) = after_a_sale_in_a_fleet_of::<2>(5);
    cut_power(&mut stage, &both);
    stage.vanish(3);
    stage.start_all(&both);
    assert_returns_whole(&mut stage, &both, sale);
}

#[test]
fn servers_that_were_called_gone_do_not_resume_within_reach_of_the_forced_side() {
    let (mut stage, both, _) = with_two_outsiders();
    [2, 3].into_iter().for_each(|server| stage.set_roster(server, 0, &[2, 3]));
    stage.wait(SECOND);
    assert!(stage.force(0, &both));
    stage.until_view_of(&[2, 3]);
    stage.start_all(&both);
    stage.wait(10 * SECOND);
    assert!(stage.count("loaded its saved state") > 0);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
}

#[test]
fn a_disk_whose_note_is_damaged_with_its_log_counts_as_empty() {
    let (mut stage, everyone @ [.., c], sale) = after_a_sale::<3>();
    cut_power(&mut stage, &everyone);
    stage.start(c, Disk::TornSave);
    stage.restart(c, Disk::Garbled);
    stage.start_all(&everyone);
    assert_returns_whole(&mut stage, &everyone, sale);
}

#[test]
fn a_caller_off_the_roster_does_not_keep_a_deserted_founder_from_being_forced() {
    let (mut stage, [a, b], sale) = with_two_outsiders();
    stage.set_roster(2, 0, &[a, b, 2]);
    stage.start(a, Disk::Kept);
    stage.start(b, Disk::Empty);
    stage.until(|stage| stage.epochs() == 2);
    stage.crash(b);
    stage.force_as_printed(&[b]);
    stage.until(|stage| stage.epochs() == 3);
    assert_returns_whole(&mut stage, &[a], sale);
}

/// With the one member that keeps its place, it proves that the view has ended. So the proof by two disks is not used.
#[test]
fn an_old_disk_never_founds_as_a_witness() {
    for victim in 0..3 {
        let (mut stage, everyone, sale) = after_a_sale::<3>();
        let (witness, broken) = ((victim + 1) % 3, (victim + 2) % 3);
        // So that the others let go of the sale.
        for _ in 0..40 {
            let later = stage.send_bytes(witness, 200_000, false).unwrap();
            stage.until(|stage| stage.is_stable(later));
        }
        stage.set_health(broken, Health::Dead);
        stage.crash(victim);
        stage.wait(SECOND);
        stage.set_health(broken, Health::Sound);
        stage.wait(SECOND);
        stage.start(victim, Disk::OldSave(9));
        assert_returns_whole(&mut stage, &everyone, sale);
    }
}

/// The member's log is from the start of the view, and only the joiner has the sale.
#[test]
fn a_joiners_later_state_outranks_a_members_old_disk() {
    let (mut stage, [old, gone], _) = after_a_sale_in_a_fleet_of(3);
    let (joiner, image) = (2, stage.copy_disk(old, 0));
    let sale = stage.send_until_stable(old);
    // So that the joiner has the sale only in its snapshot.
    for _ in 0..40 {
        let later = stage.send_bytes(old, 200_000, false).unwrap();
        stage.until(|stage| stage.is_stable(later));
    }
    stage.edit(&[old, gone, joiner]);
    stage.until_anyone("began to feed a learner");
    stage.mute(joiner, &[old, gone]);
    stage.until(|stage| stage.has(joiner, sale));
    assert_eq!(stage.status(joiner, 0).unwrap().phase, Phase::Learning);
    cut_power(&mut stage, &[old, gone]);
    stage.heal();
    stage.start(old, image);
    stage.wait(2 * SECOND);
    stage.force_as_printed(&[gone]);
    stage.until_view_of(&[old, joiner]);
    assert!(stage.has(old, sale) && stage.has(joiner, sale));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn an_old_disk_of_an_earlier_identity_proves_nothing() {
    let (mut stage, both @ [a, b], _) = after_a_sale_in_a_fleet_of(5);
    cut_power(&mut stage, &both);
    set_durable(&mut stage, false);
    both.into_iter().for_each(|server| stage.start(server, Disk::Empty));
    stage.wait(SECOND);
    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&both);
    stage.send_until_stable(a);
    cut_power(&mut stage, &both);
    // The image is from before its record of orders had a gap.
    stage.roll_back_orders(b);
    stage.start(b, Disk::OldSave(0));
    stage.wait(2 * SECOND);
    stage.start(a, Disk::Kept);
    stage.wait(5 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (1, 2));
}

/// The founder has a note of its epoch, and never had a log of it.
fn with_an_old_disk_beside_a_founder() -> (Stage, [usize; 2]) {
    let (mut stage, both @ [a, b], _) = after_a_sale();
    cut_power(&mut stage, &both);
    both.into_iter().for_each(|server| stage.start(server, Disk::LostSave));
    stage.wait(SECOND);
    assert!(stage.force(0, &[]));
    let founder = stage.until_anyone("installed a view");
    cut_power(&mut stage, &both);
    stage.start(founder, Disk::Kept);
    stage.start(a + b - founder, Disk::OldSave(9));
    (stage, both)
}

#[test]
fn a_disk_that_is_older_than_a_founding_which_it_confirmed_proves_nothing() {
    let (mut stage, _) = with_an_old_disk_beside_a_founder();
    stage.force_as_asked();
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_force_that_is_cut_short_still_leads_to_a_report_of_possible_loss() {
    let (mut stage, both) = with_an_old_disk_beside_a_founder();
    stage.wait(3 * SECOND);
    assert!(stage.force(0, &[]));
    stage.until_anyone("installed a view");
    cut_power(&mut stage, &both);
    stage.start_all(&both);
    stage.force_as_asked();
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

/// The command has returned, and the founder has yet to hand its state on.
#[test]
#[should_panic(expected = "it waits for another force")]
// known issue: An interrupted `force` must be repeated
fn known_issue_a_force_outlasts_a_power_cut_that_follows_at_once() {
    let (mut stage, both) = with_an_old_disk_beside_a_founder();
    stage.wait(3 * SECOND);
    let epochs = stage.epochs();
    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.epochs() > epochs);
    cut_power(&mut stage, &both);
    stage.start_all(&both);
    stage.wait(10 * SECOND);
    assert_eq!(stage.view().members.len(), 2, "it waits for another force");
}

/// Otherwise that founding would always seem the later, and its roster be needed for every recovery.
#[test]
fn an_epoch_outranks_a_founding_that_was_confirmed_and_cut_short() {
    let (mut stage, everyone @ [a, b, _], sale) = after_a_sale();
    let reboot = |stage: &mut Stage, clock_error| {
        cut_power(stage, &everyone);
        stage.heal();
        everyone.into_iter().for_each(|server| stage.set_clock_error(server, clock_error));
        stage.start(a, Disk::Empty);
        stage.start_all(&everyone);
    };
    let first = stage.view().id.epoch;
    reboot(&mut stage, 600 * SECOND as i64);
    let founder = stage.until_anyone("began the second round of forming anew");
    everyone.into_iter().for_each(|server| stage.mute(server, &[founder]));
    stage.wait(A_MOMENT);
    reboot(&mut stage, 0);
    assert_returns_whole(&mut stage, &everyone, sale);
    assert!(stage.view().id.epoch.round > first.round + 600_000);

    stage.edit(&[a, b]);
    stage.until_view_of(&[a, b]);
    stage.wait(SECOND);
    reboot(&mut stage, 0);
    assert_returns_whole(&mut stage, &[a, b], sale);
}

/// Two of five begin to force the group on, and the power fails in the founder's second round. Then all return.
fn cut_a_force_short(
    stage: &mut Stage,
    everyone @ [a, b, c, d, e]: [usize; 5],
    order: fn(&mut Stage, &[usize]) -> bool,
) -> usize {
    cut_power(stage, &[c, d, e]);
    stage.wait(3 * SECOND);
    assert!(order(stage, &[c, d, e]));
    let founder = stage.until_anyone("began the second round of forming anew");
    stage.isolate(founder);
    stage.wait(A_MOMENT);
    cut_power(stage, &[a, b]);
    stage.heal();
    stage.start_all(&everyone);
    founder
}

#[test]
fn a_force_that_was_cut_short_is_repeated_and_then_hinders_no_recovery() {
    let (mut stage, everyone @ [a, _, _, _, _], sale) = after_a_sale();
    cut_a_force_short(&mut stage, everyone, |stage, gone| stage.force(0, gone));
    stage.wait(10 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 1));
    assert!(stage.force(0, &[]));
    stage.until_view_of(&everyone);
    stage.wait(SECOND);

    cut_power(&mut stage, &everyone);
    stage.start(a, Disk::Empty);
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    stage.send_until_stable(a);
    assert_eq!(stage.epochs(), 2);
    assert!(everyone.iter().all(|&server| stage.has(server, sale)));
}

/// A log has confirmed a later epoch, and the old one went on, since nobody had recorded the order.
#[test]
fn a_recovery_that_was_overtaken_does_not_hinder_a_later_one() {
    let (mut stage, everyone @ [a, b, _, _, _], sale) = after_a_sale();
    let founder = cut_a_force_short(&mut stage, everyone, |stage, gone| {
        let order = viewsync_proto::Order::Force { gone: stage.names(gone).into_iter().collect() };
        stage.judge(0, Some(&order)).is_ok_and(|plan| stage.give(0, &plan))
    });
    assert_returns_whole(&mut stage, &everyone, sale);
    stage.edit(&[a, b]);
    stage.until_view_of(&[a, b]);
    stage.wait(SECOND);
    assert_eq!(stage.epochs(), 1);

    cut_power(&mut stage, &everyone);
    stage.start(a + b - founder, Disk::Empty);
    stage.start_all(&everyone);
    stage.wait(5 * SECOND);
    assert!(stage.epochs() > 1, "it waits for force");
}

/// The group was forced from nothing onto a server of which only the note is left.
#[test]
fn a_log_proves_nothing_beside_an_outsiders_note_of_another_identity() {
    let (mut stage, [a, b], _) = after_a_sale();
    stage.edit(&[a]);
    stage.until_view_of(&[a]);
    stage.wait(5 * SECOND);
    cut_power(&mut stage, &[a, b]);
    stage.set_roster(b, 0, &[b]);
    stage.start(b, Disk::Empty);
    stage.wait(SECOND);
    assert!(stage.force(0, &[a]));
    stage.until_view_of(&[b]);
    let sale = stage.send_until_stable(b);
    stage.wait(SECOND);
    stage.restart(b, Disk::LostSave);
    stage.edit(&[a, b]);
    stage.start(a, Disk::Kept);
    stage.wait(SECOND);
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[a, b]);
    assert!(!stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
}

/// `force` moves the group to a retired server's log, with a file that makes it durable again.
#[test]
fn logs_prove_nothing_of_a_view_that_was_not_durable() {
    let (mut stage, everyone @ [a, b, retired], _) = after_a_sale();
    cut_power(&mut stage, &everyone);
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    stage.wait(SECOND);
    let mut file = stage.first_file(0).with_roster(stage.names(&[a, b]));
    file.durable = false;
    stage.servers().for_each(|server| stage.set_file(server, 0, Some(file.clone())));
    stage.until_it(retired, "accepted a proposal");
    stage.mute(a, &[retired]);
    stage.mute(b, &[retired]);
    stage.until_view_of(&[a, b]);
    stage.crash(retired);
    stage.heal();
    stage.wait(SECOND);
    let sale = stage.send_until_stable(b);
    cut_power(&mut stage, &everyone);
    set_durable(&mut stage, true);
    stage.edit(&[b, retired]);
    stage.start(a, Disk::OldSave(9));
    stage.start_all(&everyone);
    stage.wait(2 * SECOND);
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[b, retired]);
    assert!(!stage.has(b, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_member_whose_vote_waits_for_a_hung_disk_is_named() {
    let (mut stage, both, sale) = after_a_sale::<2>();
    cut_power(&mut stage, &both);
    stage.start_all(&both);
    let hung = stage.until_anyone("began a ballot");
    stage.set_health(hung, Health::Hung);
    stage.wait(SECOND);
    for server in both {
        let waits = stage.status(server, 0).unwrap().waiting_for;
        assert_eq!(stage.named(&waits), [(hung, Why::Lagging)]);
    }
    stage.set_health(hung, Health::Sound);
    assert_returns_whole(&mut stage, &both, sale);
}

/// It learns how its view ended, and searches for chunks that the others have let go of.
#[test]
fn a_recovery_does_not_wait_for_an_old_disk_to_fetch_a_cut() {
    let (mut stage, everyone @ [a, old, leaver], sale) = after_a_sale();
    for _ in 0..40 {
        let later = stage.send_bytes(a, 200_000, false).unwrap();
        stage.until(|stage| stage.is_stable(later));
    }
    stage.leave(leaver, 0);
    stage.until_it(leaver, "left the view");
    stage.isolate(old);
    stage.wait(A_MOMENT);
    cut_power(&mut stage, &everyone);
    stage.heal();
    stage.start(old, Disk::OldSave(9));
    stage.start_all(&everyone);
    stage.join(leaver, 0);
    stage.until_it(old, "fetching chunks of a cut");
    stage.wait(SECOND);
    assert_eq!(stage.epochs(), 2);
    assert_returns_whole(&mut stage, &everyone, sale);
}

/// Nothing can be committed until a second disk has the state.
#[test]
#[should_panic(expected = "no send is stable in time")]
// known issue: A large state delays a new epoch
fn known_issue_a_new_durable_epoch_takes_sends_in_time_however_long_its_state_takes_to_copy() {
    let mut slow = Layout { snapshot_ballast: 4 << 20, ..layout(2) };
    slow.wiring.buffer_bytes = 4 << 10;
    let (mut stage, [a, b]) = Stage::from(slow);
    stage.set_paths(&[a], &[b], Path::Slow(10 * MS));
    stage.restart(b, Disk::Empty);
    stage.until(|stage| stage.epochs() == 2);
    let sale = stage.send(a);
    stage.wait(5 * SECOND);
    assert!(stage.is_stable(sale), "no send is stable in time");
}

/// It votes from an old copy, and then restarts from a later one, which has sends that its vote left out of the cut.
#[test]
fn a_disk_that_is_restored_twice_brings_nothing_into_a_view_from_outside_the_cut() {
    for copy in 1..4 {
        let patient = Layout { timeouts: vec![SECOND], ..layout(5) };
        let (mut stage, everyone @ [a, .., restored]) = Stage::from::<5>(patient);
        let sale = stage.send_until_stable(a);
        everyone.into_iter().for_each(|server| stage.isolate(server));
        stage.chatter(&[restored], 900 * MS);
        cut_power(&mut stage, &everyone);
        stage.heal();
        stage.start(restored, Disk::OldSave(copy));
        stage.start_all(&everyone);
        stage.until_anyone("installed a view");

        cut_power(&mut stage, &everyone);
        stage.start(restored, Disk::OldSave(0));
        stage.start_all(&everyone);
        assert_returns_whole(&mut stage, &everyone, sale);
    }
}

#[test]
fn a_spent_file_does_not_vote_again_beside_a_log_that_has_no_checkpoint() {
    let (mut stage, [only]) = Stage::from(Layout { durable: false, ..layout(1) });
    let sale = stage.send_until_stable(only);
    stage.shut_down(&[only]);
    set_durable(&mut stage, true);
    stage.start(only, Disk::Kept);
    stage.until_it(only, "began a checkpoint");
    stage.abandon(only, 0);
    stage.join(only, 0);
    stage.force_as_asked();
    assert!(stage.has(only, sale) && stage.count("resumed its place") == 1);
}

#[test]
#[should_panic(expected = "there is no view in time")]
// known issue: Long logs delay a restart
fn known_issue_a_group_resumes_in_time_however_long_its_logs_take_to_read() {
    let mut layout =
        Layout { disk_delay: 30 * MS, records_between_checkpoints: usize::MAX, ..layout(3) };
    layout.servers.iter_mut().for_each(|it| it.group_budget_bytes = 8 << 10);
    let (mut stage, everyone) = Stage::from::<3>(layout);
    let sales = Vec::from_iter((0..3000).map(|_| stage.send_until_stable(everyone[0])));
    let views = stage.views();
    cut_power(&mut stage, &everyone);
    stage.start_all(&everyone);
    stage.wait(5 * SECOND);
    let is_in_time = stage.views() != views;
    stage.wait(60 * SECOND);
    assert_returns_whole(&mut stage, &everyone, sales[sales.len() - 1]);
    assert!(is_in_time, "there is no view in time");
}

fn with_small_budgets() -> (Stage, [usize; 12]) {
    let mut layout = layout(12);
    layout.servers.iter_mut().for_each(|it| it.group_budget_bytes = 8 << 10);
    Stage::from(layout)
}

/// Five crash. The rest give up their places, with states that lead to none of the later views.
fn overflow_with_views(stage: &mut Stage, everyone: &[usize]) {
    everyone.iter().for_each(|server| stage.set_pace(*server, 0, NEVER));
    for &server in &everyone[..5] {
        stage.send(server);
        stage.wait(A_MOMENT);
        stage.crash(server);
        stage.wait(100 * MS);
    }
    assert!(stage.count("gave up its place: the application is too many views behind") > 0);
}

#[test]
fn a_state_in_memory_is_not_given_up_for_a_log_that_is_damaged() {
    let (mut stage, everyone) = with_small_budgets();
    let sale = stage.send_until_stable(everyone[0]);
    overflow_with_views(&mut stage, &everyone);
    let (crashed, survivors) = everyone.split_at(5);
    survivors.iter().for_each(|server| stage.damage_log(*server, 0));
    everyone.iter().for_each(|server| stage.set_pace(*server, 0, 0));
    crashed.iter().for_each(|server| stage.start(*server, Disk::Empty));
    stage.wait(20 * SECOND);
    stage.force(0, &[]);
    stage.until_view_of(&everyone);
    assert!(everyone.iter().all(|&server| stage.has(server, sale)));
}

#[test]
fn a_state_in_memory_is_kept_until_its_log_can_be_read() {
    let (mut stage, everyone) = with_small_budgets();
    let sale = stage.send_until_stable(everyone[0]);
    overflow_with_views(&mut stage, &everyone);
    stage.wait(5 * SECOND);
    everyone.iter().for_each(|server| stage.set_health(*server, Health::Dead));
    everyone.iter().for_each(|server| stage.set_pace(*server, 0, 0));
    stage.wait(5 * SECOND);
    let went_back = "goes back to its log, which has views that the application never read";
    assert_eq!(stage.count(went_back), 0);
    everyone.iter().for_each(|server| stage.set_health(*server, Health::Sound));
    stage.until_anyone(went_back);
    stage.start_all(&everyone);
    assert_returns_whole(&mut stage, &everyone, sale);
}

#[test]
fn a_lone_server_that_is_stopped_as_it_recovers_from_a_failed_write_needs_no_operator() {
    for delay in (0..1200).step_by(7) {
        let (mut stage, [a], sale) = after_a_sale_in_a_fleet_of(1);
        stage.set_health(a, Health::ReadOnly);
        stage.send(a);
        stage.wait(200 * MS);
        stage.set_health(a, Health::Sound);
        stage.wait(delay * MS);
        stage.shut_down(&[a]);
        stage.start(a, Disk::Kept);
        assert_returns_whole(&mut stage, &[a], sale);
    }
}

#[test]
fn a_lone_server_that_is_stopped_as_its_disk_fails_again_says_that_the_stop_is_a_crash() {
    let (mut stage, [a], _) = after_a_sale_in_a_fleet_of(1);
    stage.set_health(a, Health::ReadOnly);
    stage.send(a);
    stage.wait(200 * MS);
    stage.set_health(a, Health::Sound);
    stage.until(|stage| stage.epochs() == 2);
    stage.set_health(a, Health::ReadOnly);
    stage.shut_down(&[a]);
    assert_eq!(stage.count("saved nothing, so this stop is a crash"), 1);
}

#[test]
fn views_that_overflow_most_budgets_lead_to_no_report_of_a_loss() {
    let (mut stage, everyone) = with_small_budgets();
    overflow_with_views(&mut stage, &everyone);
    everyone.iter().for_each(|server| stage.set_pace(*server, 0, 0));
    stage.start(everyone[4], Disk::Empty);
    stage.start_all(&everyone);
    stage.wait(20 * SECOND);
    stage.force(0, &[]);
    stage.until_view_of(&everyone);
    assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost), "nothing was lost");
}

#[test]
fn servers_that_load_their_places_while_an_order_is_carried_out_never_vote_there() {
    let (mut stage, [a, b, survivor], _) = after_a_sale();
    let gone = [a, b];
    stage.isolate(survivor);
    stage.until_view_of(&gone);
    stage.wait(A_MOMENT);
    cut_power(&mut stage, &gone);
    stage.start_all(&gone);
    stage.wait(2 * SECOND);
    assert_eq!(stage.count("loaded its saved state"), 2);
    gone.into_iter().for_each(|server| stage.pause(server, false));
    assert!(stage.force_without(0, &gone, &gone));
    gone.into_iter().for_each(|server| stage.resume(server));
    stage.until_view_of(&[survivor]);
    stage.wait(10 * SECOND);
    stage.heal();
    stage.wait(10 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
}
