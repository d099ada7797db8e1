//! Broadcasts and snapshots keep to zones, and go on at their own pace beside distance and slow disks.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Micros, Path, SECOND};

use crate::detours::repairs;
use crate::stage::Stage;

const ZONES: usize = 3;
const SEGMENT_BYTES: f64 = 1448.0;

fn in_zones<const N: usize>(layout: Layout) -> (Stage, [usize; N]) {
    Stage::from(Layout { zones: ZONES, ..layout })
}

/// The packets that have been sent from one zone to another.
fn crossings(stage: &Stage, servers: &[usize]) -> u64 {
    let pairs = servers.iter().flat_map(|&from| servers.iter().map(move |&to| (from, to)));
    let far = pairs.filter(|(from, to)| from % ZONES != to % ZONES);
    far.map(|(from, to)| stage.tcp_counts(from, to).segments).sum()
}

/// Each millisecond the next server sends so much. Returns the longest that a send took to be committed.
fn load_in_turn(stage: &mut Stage, servers: &[usize], bytes: usize, span: Micros) -> Micros {
    let (mut waiting, mut slowest) = (Vec::new(), 0);
    for &server in servers.iter().cycle().take((span / MS) as usize) {
        waiting.push((stage.now(), stage.send_bytes(server, bytes, false).unwrap()));
        stage.wait(MS);
        waiting.retain(|&(_, message)| !stage.is_committed(0, message));
        slowest = slowest.max(waiting.first().map_or(0, |&(sent_at, _)| stage.now() - sent_at));
    }
    slowest
}

#[test]
fn heavy_and_light_traffic_cross_between_zones_only_a_few_times() {
    for bytes in [16_000, 2_000] {
        let (mut stage, all) = in_zones::<24>(Layout::plain(24, Delivery::OnReceipt));
        load_in_turn(&mut stage, &all, bytes, 200 * MS);
        let before = crossings(&stage, &all);
        load_in_turn(&mut stage, &all, bytes, 300 * MS);
        let payload = 300.0 * bytes as f64 / SEGMENT_BYTES;
        let copies = (crossings(&stage, &all) - before) as f64 / payload;
        assert!(copies < 7.0, "{copies:.1} copies of {bytes} bytes, where 16 members are far");
    }
}

#[test]
fn a_joiner_takes_its_snapshot_from_its_own_zone() {
    let layout = Layout { snapshot_ballast: 4 << 20, ..Layout::plain(12, Delivery::OnReceipt) };
    let (mut stage, all) = in_zones::<12>(layout);
    for joiner in 0..4 {
        let before = crossings(&stage, &all);
        stage.restart(joiner, Disk::Empty);
        stage.wait(SECOND);
        stage.until(|it| it.view().members.len() == all.len());
        let bytes = (crossings(&stage, &all) - before) as f64 * SEGMENT_BYTES;
        assert!(bytes < f64::from(4 << 20), "{bytes} bytes crossed");
    }
}

/// A donor feeds four, so the sixth server takes a second copy from afar.
#[test]
fn a_zone_that_returns_takes_two_snapshots_from_other_zones() {
    let layout = Layout { snapshot_ballast: 4 << 20, ..Layout::plain(18, Delivery::OnReceipt) };
    let (mut stage, all) = in_zones::<18>(layout);
    let zone = Vec::from_iter(all.into_iter().filter(|it| it % ZONES == 0));
    zone.iter().for_each(|&it| stage.crash(it));
    stage.until(|it| it.view().members.len() == 12);
    zone.iter().for_each(|&it| stage.start(it, Disk::Empty));
    let before = crossings(&stage, &all);
    stage.until(|it| it.view().members.len() == all.len());
    let copies = (crossings(&stage, &all) - before) as f64 * SEGMENT_BYTES / f64::from(4 << 20);
    assert!((1.0..4.0).contains(&copies), "{copies:.1} copies crossed");
}

#[test]
fn a_zone_returns_without_its_first_server_if_that_cannot_join() {
    let (mut stage, all) = in_zones::<9>(Layout::plain(9, Delivery::OnReceipt));
    [0, 3, 6].into_iter().for_each(|it| stage.crash(it));
    stage.until(|it| it.view().members.len() == 6);
    stage.set_paths(&[0], &Vec::from_iter(all.into_iter().filter(|it| it % ZONES > 0)), Path::Cut);
    [0, 3, 6].into_iter().for_each(|it| stage.start(it, Disk::Empty));
    stage.wait(6 * SECOND);
    assert!(stage.view().members.len() >= 8);
}

fn busy_and_durable<const N: usize>() -> (Stage, [usize; N]) {
    let plain = Layout::plain(N, Delivery::OnReceipt);
    let layout = Layout { durable: true, records_between_checkpoints: usize::MAX, ..plain };
    let (mut stage, all) = in_zones(layout);
    load_in_turn(&mut stage, &all, 16_000, 300 * MS);
    (stage, all)
}

#[test]
fn a_slow_disk_holds_up_no_commit_not_even_its_own_members() {
    let (mut stage, all) = busy_and_durable::<14>();
    let (usual, before) = (load_in_turn(&mut stage, &all, 16_000, 100 * MS), repairs(&stage));
    for slow in [all[13], all[0], all[5]] {
        stage.set_sync_time(slow, 100 * MS);
        let slowest = load_in_turn(&mut stage, &all, 16_000, 80 * MS);
        assert!(slowest <= usual + 3 * MS, "{slowest} µs, and usually {usual}");
        stage.set_sync_time(slow, 0);
        load_in_turn(&mut stage, &all, 16_000, 200 * MS);
    }
    assert_eq!(repairs(&stage), before);
}

#[test]
fn senders_stay_with_their_root_while_every_disk_stalls() {
    let (mut stage, all) = busy_and_durable::<14>();
    let before = repairs(&stage);
    all.into_iter().for_each(|it| stage.set_sync_time(it, 100 * MS));
    assert!(load_in_turn(&mut stage, &all, 16_000, 90 * MS) > 50 * MS);
    assert_eq!(repairs(&stage), before);
}

/// While anyone may be learning, members look at their logs twice in each poll.
#[test]
fn no_wave_waits_to_be_synced_while_a_member_rejoins() {
    let (mut stage, all) = busy_and_durable::<14>();
    let (stayers, usual) = (&all[..13], load_in_turn(&mut stage, &all, 16_000, 100 * MS));
    stage.restart(all[13], Disk::Empty);
    let slowest = load_in_turn(&mut stage, stayers, 16_000, SECOND);
    assert_eq!(stage.view().members.len(), all.len());
    assert!(slowest <= usual + 40 * MS, "{slowest} µs, and usually {usual}");
}

/// Some leave a send behind that was waiting to share the sync of the next wave.
#[test]
fn a_busy_durable_group_returns_after_every_application_has_dropped_out() {
    let (mut stage, all) = busy_and_durable::<14>();
    let sale = stage.send_until_stable(all[0]);
    load_in_turn(&mut stage, &all, 16_000, 100 * MS);
    for server in all {
        stage.send(server);
    }
    stage.wait(1);
    all.into_iter().for_each(|server| stage.abandon(server, 0));
    // Apart, so that none can learn from the others instead of loading its own log.
    all.into_iter().for_each(|server| stage.isolate(server));
    all.into_iter().for_each(|server| stage.join(server, 0));
    stage.wait(10 * SECOND);
    assert_eq!(stage.count("loaded its saved state") as usize, all.len());
    stage.heal();
    stage.until_view_of(&all);
    assert!(all.iter().all(|it| stage.has(*it, sale)));
}

#[test]
fn a_send_does_not_wait_for_the_round_of_the_one_before() {
    let (mut stage, [sender, ..]) = in_zones::<3>(Layout::plain(3, Delivery::OnReceipt));
    stage.chatter(&[sender], 100 * MS);
    stage.wait(100 * MS);
    let round = stage.time_to_stable(sender);
    stage.send(sender);
    stage.wait(round / 4);
    let took = stage.time_to_stable(sender);
    assert!(took <= round * 3 / 2, "{took} µs, where a round takes {round}");
}

/// Three of eighteen members send, over uplinks of so many megabits. The oldest crashes, and starts again.
/// Returns how full the busiest uplink is in per cent, before that and six seconds later.
fn uplinks_around_a_crash(megabits: u64) -> [u64; 2] {
    let mut layout = Layout::plain(18, Delivery::OnReceipt);
    layout.wiring.latency = MS / 10;
    let (mut stage, all @ [oldest, ..]) = in_zones::<18>(layout);
    let senders = [0, 1, 2].map(|zone| *all.iter().rfind(|&it| it % ZONES == zone).unwrap());
    let bytes_a_second = megabits * 125_000;
    stage.narrow_uplinks(bytes_a_second);
    let load = |stage: &mut Stage, span: Micros| {
        let (before, gap) = (stage.uplink_bytes(), SECOND / 450);
        for &sender in senders.iter().cycle().take((span / gap) as usize) {
            _ = stage.send_bytes(sender, 1_000, false);
            stage.wait(gap);
        }
        let carried = stage.uplink_bytes().into_iter().zip(before).map(|(now, then)| now - then);
        100 * carried.max().unwrap() * SECOND / span / bytes_a_second
    };
    load(&mut stage, SECOND);
    let before = load(&mut stage, SECOND);
    stage.crash(oldest);
    load(&mut stage, 100 * MS);
    stage.start(oldest, Disk::Kept);
    load(&mut stage, 5 * SECOND);
    [before, load(&mut stage, SECOND)]
}

#[test]
fn wide_uplinks_are_soon_as_empty_after_a_crash_as_before() {
    let [before, after] = uplinks_around_a_crash(200);
    assert!(before > 0 && after <= before + 1, "{before}% full before, and {after}% after");
}

#[test]
fn narrow_uplinks_are_soon_as_empty_after_a_crash_as_before() {
    let [before, after] = uplinks_around_a_crash(20);
    assert!(before < 35, "{before}% full with no fault");
    assert!(after < 50, "an uplink stays full: {after}%");
}
