//! A slice of the seeded runs, and the properties that make a failing seed worth having.
// simulated: yes

use viewsync_sim::{Campaign, Options, hunted_marks, run};

fn campaign(seeds: u64, members: Option<usize>, without_stops: bool) -> Campaign {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    let options = Options { members, without_stops, ..Options::default() };
    let campaign = Campaign::run(0..seeds, threads, 3, options);
    assert!(campaign.failures.is_empty(), "with {options:?}:\n{campaign}");
    campaign
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_branches() {
    let campaign = campaign(2_000, None, false);
    for branch in hunted_marks().chain(["took an operator's plan"]) {
        assert!(campaign.reached.contains_key(branch), "never reached {branch:?}:\n{campaign}");
    }
}

#[test]
fn large_groups_keep_every_promise() {
    let sixteen = campaign(40, Some(16), false);
    for branch in [
        "stopped waiting for a late member",
        "tried another relay to a silent member",
        "sent a member the chunks that it had missed",
        "turned to another root, since none of its chunks was committed",
        "took a short beat, since the traffic is heavy",
        "went back to the long beat",
        "asked for another share of the window",
    ] {
        assert!(sixteen.reached.contains_key(branch), "never reached {branch:?}:\n{sixteen}");
    }
    campaign(6, Some(40), false);
}

/// Stops take the place of some other faults, and change every draw that follows.
#[test]
fn the_same_seeds_keep_every_promise_without_stops() {
    for (seeds, members) in [(2_000, None), (40, Some(16)), (6, Some(40))] {
        campaign(seeds, members, true);
    }
}

#[test]
fn durable_groups_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    for (seeds, members) in [(2_000, None), (20, Some(16))] {
        let options = Options { members, durable: true, ..Options::default() };
        let campaign = Campaign::run(0..seeds, threads, 3, options);
        assert!(campaign.failures.is_empty(), "with {options:?}:\n{campaign}");
        assert!(campaign.reached.contains_key("wrote a checkpoint"), "{campaign}");
    }
}

#[test]
fn groups_keep_every_promise_on_paths_that_lose_packets() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    let options = Options { lossy: true, ..Options::default() };
    let campaign = Campaign::run(0..500, threads, 3, options);
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.reached.contains_key("found paths that lose many packets"), "{campaign}");
}

#[test]
fn the_cache_keeps_its_promises_to_buyers() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    for durable in [false, true] {
        let options = Options { cache: true, durable, ..Options::default() };
        let campaign = Campaign::run(0..200, threads, 3, options);
        assert!(campaign.failures.is_empty(), "with {options:?}:\n{campaign}");
        assert!(campaign.reached.contains_key("some keys have a new owner"), "{campaign}");
        assert!(campaign.reached.contains_key("answered requests by a mark"), "{campaign}");
        (0..5).for_each(|seed| assert_eq!(run(seed, options), run(seed, options)));
    }
}

#[test]
fn the_cache_keeps_those_promises_while_its_keys_move() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    for durable in [false, true] {
        let options = Options { cache: true, moves: true, durable, ..Options::default() };
        let campaign = Campaign::run(0..100, threads, 3, options);
        assert!(campaign.failures.is_empty(), "with {options:?}:\n{campaign}");
        let mark = "a paused piece is served again, since no receipt has come";
        assert!(campaign.reached.contains_key(mark), "{campaign}");
    }
}

#[test]
fn the_cache_keeps_them_beside_workers_in_a_full_group_and_while_keys_move() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    for (moves, durable) in [(false, false), (false, true), (true, false)] {
        let options = Options { cache: true, workers: true, moves, durable, ..Options::default() };
        let campaign = Campaign::run(0..60, threads, 3, options);
        assert!(campaign.failures.is_empty(), "with {options:?}:\n{campaign}");
        assert!(campaign.reached.contains_key("a worker has taken a job"), "{campaign}");
    }
}

/// Any change to the cache can give this seed another course, so a pass does not show a cure.
#[test]
#[should_panic(expected = "was refused, and happened")]
// known issue: A refused write takes effect beside a move
fn known_issue_a_write_that_gets_clusterdown_beside_a_move_has_no_effect() {
    let (seed, options) =
        (951_140_004_830, Options { cache: true, moves: true, ..Options::default() });
    let campaign = Campaign::run(seed..seed + 1, 1, 1, options);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..50 {
        let elsewhere = std::thread::spawn(move || run(seed, Options::default()));
        assert_eq!(run(seed, Options::default()), elsewhere.join().unwrap());
    }
}

/// A change of timing can make a seed pass by chance, so `stories/quick_views.rs` plays its cause too.
#[test]
fn a_large_group_whose_servers_all_hardly_run_recovers_in_time() {
    assert_recovers_in_time(8_300_085_109);
}

fn assert_recovers_in_time(seed: u64) {
    let options = Options { without_stops: true, ..Options::default() };
    let campaign = Campaign::run(seed..seed + 1, 1, 3, options);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

/// The leave evicts a server as silent, which keeps itself out because it had lagged shortly before.
#[test]
fn a_leaver_goes_in_time_although_the_server_that_it_awaits_has_lately_lagged() {
    [10_400_151_956, 10_400_281_826, 10_400_287_295].into_iter().for_each(assert_recovers_in_time);
}

#[test]
fn every_server_is_in_or_gone_in_time_beside_a_leaver() {
    [10_800_049_046, 10_800_051_506].into_iter().for_each(assert_recovers_in_time);
}

#[test]
fn a_starved_majority_drops_a_member_that_passes_no_data_and_outbids_it_in_time() {
    assert_recovers_in_time(10_400_240_514);
}

#[test]
fn a_founder_stays_connected_to_a_retired_server_until_that_has_confirmed() {
    for (seed, durable) in [(150_049_229, false), (150_033_707, true), (150_053_304, true)] {
        let campaign =
            Campaign::run(seed..seed + 1, 1, 3, Options { durable, ..Options::default() });
        assert!(campaign.failures.is_empty(), "{campaign}");
    }
}

#[test]
#[should_panic(expected = "the group has not restarted")]
// known issue: A forgotten order stops a restart
fn known_issue_a_restart_needs_no_force_after_an_order_that_its_founder_has_forgotten() {
    let campaign = Campaign::run(150_036_964..150_036_965, 1, 3, Options::default());
    assert!(campaign.failures.is_empty(), "the group has not restarted:\n{campaign}");
}

/// A server that a `force` called absent is started while that runs, and loads a state that the order has given up.
#[test]
fn a_file_that_is_loaded_during_an_order_is_not_owed_to_its_epoch() {
    for (seed, cache) in [(160_192_344, false), (16_912_049_558, true)] {
        let options = Options { cache, durable: true, ..Options::default() };
        let campaign = Campaign::run(seed..seed + 1, 1, 3, options);
        assert!(campaign.failures.is_empty(), "{campaign}");
    }
}
