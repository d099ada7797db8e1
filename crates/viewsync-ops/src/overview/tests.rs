use serde_json::{Value, json};

use viewsync::{AppState, Configuration, GroupStatus, Need, Phase, ViewChange, Wait, Why};

use super::*;

fn name(text: impl ToString) -> Name {
    text.to_string().parse().unwrap()
}

fn id(number: u64) -> Value {
    json!({ "epoch": { "round": 1, "nonce": 7 }, "number": number })
}

/// What a server of the roster a to e might say. Servers have one-letter names.
fn status(phase: Phase, number: u64, members: &str, waits: &[(char, Why)]) -> GroupStatus {
    let members: Vec<_> =
        members.chars().map(|c| json!({ "server": c, "process": 1, "stay": 1 })).collect();
    let configuration = Configuration::new("abcde".chars().map(name));
    let view = json!({
        "id": id(number), "members": members, "origin": "first_start", "window_bytes": 1,
        "identity": 1, "configuration": configuration,
        "app_settings_in_doubt": false,
    });
    GroupStatus {
        group: name("g"),
        identity: serde_json::from_value(json!(1)).unwrap(),
        configuration: Some(configuration.into()),
        wanted: None,
        needs: None,
        is_missed: false,
        saved_at_ms: None,
        move_waits_for: Vec::new(),
        phase,
        me: None,
        view: Some(serde_json::from_value(view).unwrap()),
        state_as_of: serde_json::from_value(id(number)).unwrap(),
        waiting_for: waits.iter().map(|&(at, why)| Wait { server: name(at), why }).collect(),
        lag_ms: 0,
        oldest_unstable_ms: 0,
        memory_bytes: 0,
        counters: Default::default(),
        recent_views: Vec::new(),
    }
}

/// Each of the servers on the left gives the answer on the right.
fn survey(said: &[(&str, GroupStatus)]) -> Survey {
    let answer = |at: char, status: &GroupStatus| {
        let json = json!({ "cluster": "c", "server": at, "groups": [status], "peers": [] });
        (name(at), serde_json::from_value(json).unwrap())
    };
    let answers = said.iter().flat_map(|(servers, it)| servers.chars().map(|at| answer(at, it)));
    Survey { answers: answers.collect(), ..Survey::default() }
}

/// By a file that has lost two of the agreed roster's servers.
fn merge_survey(survey: &Survey) -> GroupOverview {
    let servers = ["a", "b", "c"];
    let fleet = servers.iter().fold(Fleet::builder("c"), |it, at| it.server(at, format!("{at}:1")));
    GroupOverview::merge(&name("g"), &fleet.group("g", servers).build().unwrap(), survey)
}

fn merge(said: &[(&str, GroupStatus)]) -> GroupOverview {
    merge_survey(&survey(said))
}

#[test]
fn a_relayed_path_is_named_though_its_peer_is_connected() {
    let mut survey = survey(&[("abc", status(Phase::Primary, 2, "abc", &[]))]);
    let peers = json!([
        { "server": "b", "connected": true, "via": "c", "problem": null },
        { "server": "c", "connected": true, "problem": null },
    ]);
    survey.answers.get_mut("a").unwrap().peers = serde_json::from_value(peers).unwrap();
    let fleet = Fleet::builder("c").server("a", "a:1").group("g", ["a"]).build().unwrap();
    let problems = serde_json::to_value(Overview::of(&fleet, &survey).peer_problems).unwrap();
    assert_eq!(problems, json!({ "a": { "b": "dead or slow, relayed by c" } }));
}

#[test]
fn a_failing_path_to_a_server_that_is_up_is_trouble() {
    let fleet = Fleet::builder("c").server("a", "a:1").group("g", ["a"]).build().unwrap();
    for (peer, is_up) in [("b", true), ("z", false)] {
        let mut survey = survey(&[("abc", status(Phase::Primary, 2, "abc", &[]))]);
        let peers = json!([{ "server": peer, "connected": false, "undeliverable": true }]);
        survey.answers.get_mut("a").unwrap().peers = serde_json::from_value(peers).unwrap();
        let overview = Overview::of(&fleet, &survey);
        assert_eq!((overview.failing_paths.contains_key("a"), overview.is_well()), (is_up, !is_up));
    }
}

#[test]
fn two_epochs_are_two_primaries_only_if_each_has_a_majority() {
    let mut forced = status(Phase::Primary, 2, "ab", &[]);
    forced.view.as_mut().unwrap().id.epoch.round = 2;
    forced.state_as_of.as_mut().unwrap().epoch.round = 2;
    let old = status(Phase::Primary, 5, "abcde", &[]);
    assert_eq!(merge(&[("ab", forced.clone()), ("cd", old.clone())]).health, Health::Degraded);

    let group = merge(&[("ab", forced), ("cde", old)]);
    assert_eq!(group.health, Health::TwoPrimaries);
    assert!(group.remedy.unwrap().advice.contains("epoch 1-7 on c, d, e; epoch 2-7 on a, b"));
}

#[test]
fn one_server_that_has_stopped_for_two_primaries_is_believed_even_without_state() {
    let seeking = status(Phase::Seeking, 1, "abcde", &[]);
    let stopped = GroupStatus { needs: Some(Need::Choice), view: None, ..seeking };
    let stopped = GroupStatus { state_as_of: None, ..stopped };
    assert_eq!(merge(&[("a", stopped)]).health, Health::TwoPrimaries);
}

#[test]
fn an_earlier_groups_state_beside_a_primary_is_a_leftover_and_not_a_second_primary() {
    let holder = GroupStatus {
        identity: serde_json::from_value(json!(2)).unwrap(),
        needs: Some(Need::Choice),
        ..status(Phase::Seeking, 1, "f", &[('f', Why::Diverged)])
    };
    let group = merge(&[("abcde", status(Phase::Primary, 5, "abcde", &[])), ("f", holder)]);
    assert_eq!(group.health, Health::Ok);
    assert!(group.remedy.unwrap().advice.contains("The state at f is from another group"));
}

#[test]
fn a_state_that_a_force_called_gone_is_no_leftover() {
    let holder = GroupStatus {
        identity: serde_json::from_value(json!(2)).unwrap(),
        needs: Some(Need::Choice),
        ..status(Phase::Seeking, 1, "f", &[('f', Why::Diverged)])
    };
    let mut forced = status(Phase::Primary, 5, "abcde", &[]);
    let mut view = json!(forced.view);
    view["forced"] = json!({ "sole_survivor": false, "orders": [[id(5)["epoch"], ["f"]]] });
    forced.view = serde_json::from_value(view).unwrap();
    assert!(forced.view.as_ref().unwrap().called_gone().eq([&name('f')]));

    let health = merge(&[("abcde", forced), ("f", holder)]).health;
    assert_eq!(health, Health::TwoPrimaries, "a false force passes for a group that is well");
}

/// This status, in a later epoch that an order began by calling that server gone.
fn forced_without(gone: char, mut status: GroupStatus) -> GroupStatus {
    let mut view = json!(status.view);
    view["id"]["epoch"]["round"] = json!(2);
    view["forced"] = json!({ "sole_survivor": false, "orders": [[view["id"]["epoch"], [gone]]] });
    status.view = serde_json::from_value(view).unwrap();
    GroupStatus { state_as_of: status.view.as_ref().map(|it| it.id), ..status }
}

#[test]
fn a_side_with_no_majority_is_shown_before_it_has_heard_of_the_other() {
    let serving = status(Phase::Primary, 5, "abcde", &[]);
    let survivor = status(Phase::Minority, 3, "fg", &[]);
    for (serving, survivor, may_be_true) in [
        (forced_without('f', serving.clone()), survivor.clone(), true),
        (serving, forced_without('a', survivor), false),
    ] {
        let group = merge(&[("abcde", serving), ("f", survivor)]);
        assert_eq!(group.health, Health::TwoPrimaries);
        let advice = group.remedy.unwrap().advice;
        assert!(advice.contains("STILL SERVING"));
        assert_eq!(advice.contains("the sides need not meet"), may_be_true, "{advice}");
    }
}

#[test]
fn a_server_that_was_gone_and_has_loaded_its_file_may_be_a_side_whatever_its_clock() {
    let mut forced = forced_without('f', status(Phase::Primary, 5, "abcde", &[]));
    let mut view = json!(forced.view);
    view["forced"]["orders"][0][0]["round"] = json!(5000);
    forced.view = serde_json::from_value(view).unwrap();
    for saved_at_ms in [1, 4500, 9000].map(Some) {
        let loaded = GroupStatus { saved_at_ms, ..status(Phase::Minority, 3, "fg", &[]) };
        let group = merge(&[("abcde", forced.clone()), ("f", loaded)]);
        assert_eq!(group.health, Health::Contested);
        assert!(group.remedy.unwrap().advice.contains("without f, which are back"));
    }
}

#[test]
fn a_server_that_was_gone_and_has_no_state_but_the_primarys_is_no_side() {
    let forced = forced_without('f', status(Phase::Primary, 5, "abcde", &[]));
    let learner = GroupStatus { phase: Phase::Learning, ..forced.clone() };
    let seeker = GroupStatus { phase: Phase::Seeking, view: None, ..forced.clone() };
    let rebuilt = GroupStatus { identity: None, state_as_of: None, ..seeker.clone() };
    for returned in [learner, seeker, rebuilt] {
        assert_eq!(merge(&[("abcde", forced.clone()), ("f", returned)]).health, Health::Ok);
    }
}

#[test]
fn a_server_that_names_no_member_is_said_to_need_the_new_file() {
    let sleeper = GroupStatus { needs: Some(Need::File), ..status(Phase::Seeking, 1, "e", &[]) };
    let group = merge(&[("abcd", status(Phase::Primary, 5, "abcd", &[])), ("e", sleeper)]);
    assert_eq!(group.health, Health::Degraded);
    assert!(group.remedy.unwrap().advice.contains("agreed roster (a, b, c, d, e)"));
}

#[test]
fn a_durable_founder_that_nobody_is_joining_is_failing() {
    let mut founder = status(Phase::Primary, 1, "a", &[]);
    std::sync::Arc::make_mut(&mut founder.view.as_mut().unwrap().configuration).durable = true;
    assert_eq!(merge(&[("a", founder.clone())]).health, Health::Failing);
    let learner = status(Phase::Learning, 1, "a", &[]);
    assert_eq!(merge(&[("a", founder), ("b", learner)]).health, Health::Degraded);
}

#[test]
fn a_server_with_no_room_for_a_snapshot_is_said_to_need_a_disk() {
    let full = GroupStatus { needs: Some(Need::Room), ..status(Phase::Seeking, 1, "e", &[]) };
    let group = merge(&[("abcd", status(Phase::Primary, 5, "abcd", &[])), ("e", full)]);
    assert_eq!(group.health, Health::Degraded);
    let advice = group.remedy.unwrap().advice;
    assert!(advice.contains("no room for its snapshot at e") && advice.contains("data_dir"));
}

#[test]
fn a_founder_that_a_holder_of_state_does_not_name_is_said_to_belong_in_the_files() {
    let holder = |server: char, number, roster: &str, file: &str| {
        let [roster, file] = [roster, file].map(|it| Configuration::new(it.chars().map(name)));
        let note = json!({ "identity": 1, "as_of": id(number), "configuration": roster });
        let held =
            json!({ "mark": { "view": id(number), "as_member": true }, "earlier_epochs": [] });
        let standing = json!({
            "server": server, "process": 1, "has_joined": true, "note": { "legible": note },
            "place": { "hearsay": false, "primary": false }, "wanted": file, "held": held,
            "is_moving": false, "starts_by_itself": false, "turned_away": [],
            "highest_round": 1, "window_bytes": 1,
        });
        serde_json::from_value(standing).unwrap()
    };
    let asks_for_it = |file| {
        let seeking = GroupStatus { view: None, ..status(Phase::Seeking, 1, "", &[]) };
        let mut survey = survey(&[("ab", seeking)]);
        let standings = vec![holder('a', 1, "a", file), holder('b', 2, "ab", "ab")];
        survey.standings.insert(name("g"), standings);
        let advice = merge_survey(&survey).remedy.unwrap().advice;
        advice.contains("b must found it, but the files and notes at a do not name")
    };
    assert!(asks_for_it("a") && !asks_for_it("ab"));
}

#[test]
fn force_is_offered_if_the_founder_asks_for_an_order_although_the_answers_need_none() {
    let configuration = Configuration::new("abc".chars().map(name));
    let rebooted = |server: char| {
        let note = json!({ "identity": 1, "as_of": id(1), "configuration": configuration });
        let standing = json!({
            "server": server, "process": 1, "has_joined": true, "note": { "legible": note },
            "place": { "hearsay": false, "primary": false }, "wanted": configuration,
            "is_moving": false, "starts_by_itself": true, "turned_away": [],
            "highest_round": 1, "window_bytes": 1,
        });
        serde_json::from_value(standing).unwrap()
    };
    let command = |asking: &str, waits: &[(char, Why)]| {
        let seeking = |waits| GroupStatus { view: None, ..status(Phase::Seeking, 1, "", waits) };
        let needy = GroupStatus { needs: Some(Need::Force), ..seeking(waits) };
        let mut survey = survey(&[("abc", seeking(&[])), (asking, needy)]);
        survey.standings.insert(name("g"), "abc".chars().map(rebooted).collect());
        assert_eq!(survey.participants(&name("g")).judge(None).unwrap().founder, name("a"));
        merge_survey(&survey).remedy.unwrap().command
    };
    assert_eq!(command("a", &[]).as_deref(), Some("viewsync force g"));
    assert_eq!(command("bc", &[]), None, "only the founder's word counts");
    assert_eq!(command("a", &[('b', Why::Silent)]), None, "it has yet to hear from everyone");
}

#[test]
fn a_server_that_is_cut_off_does_not_blame_a_healthy_primary() {
    let everybody = ['a', 'b', 'c', 'd'].map(|server| (server, Why::Silent));
    let group = merge(&[
        ("abcd", status(Phase::Primary, 5, "abcd", &[])),
        ("e", status(Phase::Minority, 4, "abcde", &everybody)),
    ]);
    assert_eq!((group.health, group.waiting_for), (Health::Degraded, vec![]));
    assert_eq!(group.servers[4].waiting_for.len(), 4);
}

#[test]
fn a_server_that_has_just_woken_up_is_not_a_primary() {
    let group = merge(&[
        ("a", status(Phase::Minority, 9, "abc", &[('b', Why::Crashed), ('c', Why::Crashed)])),
        ("e", status(Phase::Primary, 4, "abcde", &[])),
    ]);
    assert_eq!((group.health, group.has_primary), (Health::NoPrimary, false));
    assert_eq!(group.view.unwrap().number, 9);
}

#[test]
fn the_most_widely_blamed_comes_first_with_the_commonest_reason() {
    let group = merge(&[
        ("a", status(Phase::Primary, 1, "abcde", &[('d', Why::Silent), ('e', Why::Silent)])),
        ("bc", status(Phase::Primary, 1, "abcde", &[('e', Why::Lagging)])),
    ]);
    assert_eq!(group.health, Health::HeldUp);
    let wait = |server, why| Wait { server: name(server), why };
    assert_eq!(group.waiting_for, [wait("e", Why::Lagging), wait("d", Why::Silent)]);
}

#[test]
fn history_is_pieced_together_with_each_views_longest_flush() {
    let saw = |views: &[(u64, u64)]| {
        let change = |&(number, flush_micros): &(u64, u64)| ViewChange {
            id: serde_json::from_value(id(number)).unwrap(),
            size: 5,
            changes: Vec::new(),
            flush_micros,
            age_ms: 0,
        };
        let recent_views = views.iter().map(change).collect();
        GroupStatus { recent_views, ..status(Phase::Primary, 3, "abcde", &[]) }
    };
    let group = merge(&[("a", saw(&[(2, 10), (3, 90)])), ("b", saw(&[(1, 0), (2, 40)]))]);
    let history = group.recent_views.iter().map(|view| (view.id.number, view.flush_micros));
    assert!(history.eq([(1, 0), (2, 40), (3, 90)]));
}

#[test]
fn only_a_member_of_the_primary_can_show_a_group_as_halted() {
    let health_if_halted_at = |halted: &str| {
        let mut survey = survey(&[
            ("abcd", status(Phase::Primary, 5, "abcd", &[])),
            ("e", status(Phase::Minority, 4, "abcde", &[])),
        ]);
        let app_states = &mut survey.answers.get_mut(&name(halted)).unwrap().app_states;
        app_states.insert(name("g"), AppState::Halted("why".into()));
        merge_survey(&survey).health
    };
    assert_eq!(["d", "e"].map(health_if_halted_at), [Health::Halted, Health::Degraded]);
}

/// Group g has two primaries, and c and d, which are one of its sides, are also in h and alone in i.
fn remedy_beside_other_groups() -> Remedy {
    let mut forced = status(Phase::Primary, 2, "ab", &[]);
    forced.view.as_mut().unwrap().id.epoch.round = 2;
    forced.state_as_of.as_mut().unwrap().epoch.round = 2;
    let mut survey = survey(&[("ab", forced), ("cd", status(Phase::Primary, 5, "cd", &[]))]);
    for (server, group, members) in [("c", "h", "cd"), ("d", "h", "cd"), ("d", "i", "d")] {
        let other = GroupStatus { group: name(group), ..status(Phase::Primary, 1, members, &[]) };
        survey.answers.get_mut(server).unwrap().groups.push(other);
    }
    merge_survey(&survey).remedy.unwrap()
}

#[test]
fn the_cure_for_two_primaries_spares_and_names_the_other_groups_on_their_servers() {
    let Remedy { advice, risk, .. } = remedy_beside_other_groups();
    assert!(!advice.contains("empty their data directories"), "{advice}");
    for phrase in ["one at a time", "delete only g.note", "c, d are also in h, i", "STILL SERVING"]
    {
        assert!(advice.contains(phrase), "no {phrase:?} in: {advice}");
    }
    assert!(risk.unwrap().contains("A restart of d may also lose the data of i"));
}

#[test]
fn a_caller_that_force_called_gone_is_trouble_although_no_file_has_it() {
    let mut forced = serde_json::to_value(status(Phase::Primary, 2, "abcde", &[])).unwrap();
    forced["view"]["forced"] =
        json!({ "sole_survivor": false, "orders": [[id(1)["epoch"], ["x"]]] });
    let forced: GroupStatus = serde_json::from_value(forced).unwrap();
    let fleet = Fleet::builder("c").server("a", "a:1").group("g", ["a"]).build().unwrap();
    for (caller, health) in [("x", Health::Contested), ("y", Health::Ok)] {
        let mut survey = survey(&[("abcde", forced.clone())]);
        survey.answers.get_mut("b").unwrap().turned_away = vec![name(caller)];
        let overview = Overview::of(&fleet, &survey);
        assert_eq!((overview.groups[0].health, overview.is_well()), (health, health == Health::Ok));
    }
}

#[test]
fn a_slow_disk_a_far_member_and_a_wrong_clock_are_each_named() {
    let mut survey = survey(&[("abc", status(Phase::Primary, 2, "abc", &[]))]);
    for (at, trips) in [("a", [0, 90]), ("b", [0, 90]), ("c", [90, 90])] {
        let peers =
            trips.map(|ms| json!({ "server": "x", "connected": true, "round_trip_ms": ms }));
        survey.answers.get_mut(at).unwrap().peers = serde_json::from_value(json!(peers)).unwrap();
        survey.vitals.insert(name(at), Default::default());
    }
    let disks =
        json!({ "g": { "used_bytes": 1, "free_bytes": 1 << 20, "recent_sync_micros": 80_000 } });
    survey.answers.get_mut("a").unwrap().disks = serde_json::from_value(disks).unwrap();
    let skewed = AppState::Degraded("its clock is +60 s".into());
    survey.answers.get_mut("b").unwrap().app_states.insert(name("g"), skewed);

    let fleet =
        "abc".chars().fold(Fleet::builder("c"), |it, at| it.server(name(at), format!("{at}:1")));
    let concerns = Overview::of(&fleet.build().unwrap(), &survey).concerns;
    let found =
        concerns.iter().flat_map(|it| it.cases.iter().map(|(at, _)| (&*it.kind, &**at, it.hurts)));
    let expected = [
        ("slow_disk", "a", true),
        ("distant", "c", true),
        ("degraded", "b", false),
        ("disk_nearly_full", "a", false),
    ];
    assert_eq!(Vec::from_iter(found), expected);
}

#[test]
fn a_newer_format_is_offered_only_once_every_server_is_seen_to_have_it() {
    let fleet =
        "abcde".chars().fold(Fleet::builder("c"), |it, at| it.server(name(at), format!("{at}:1")));
    let (fleet, next) = (fleet.build().unwrap(), Format(Format::NEWEST.0 + 1));
    let mut survey = survey(&[("abcde", status(Phase::Primary, 2, "abcde", &[]))]);
    for server in ["a", "b", "c", "d", "e"] {
        assert_eq!(Overview::of(&fleet, &survey).unused_format, None);
        survey.answers.get_mut(server).unwrap().newest_format = next;
    }
    assert_eq!(Overview::of(&fleet, &survey).unused_format, Some(next));
    survey.lose::<()>(name("e"), &"it is down");
    assert_eq!(Overview::of(&fleet, &survey).unused_format, None);
}

#[test]
fn a_server_whose_file_lacks_a_group_is_named() {
    let file = || Fleet::builder("c").server("a", "a:1").server("b", "b:1").group("g", ["a"]);
    let (old, new) = (file().build().unwrap(), file().group("h", ["a"]).build().unwrap());
    let mut survey = survey(&[("ab", status(Phase::Primary, 2, "ab", &[]))]);
    for (server, file) in [("a", &new), ("b", &old)] {
        survey.answers.get_mut(server).unwrap().layout_digest = file.layout_digest();
        survey.vitals.insert(name(server), Default::default());
    }
    let concerns = Overview::of(&new, &survey).concerns;
    let cases = concerns.iter().filter(|it| it.kind == "other_file").flat_map(|it| &it.cases);
    assert!(cases.map(|it| &it.0).eq([&name("b")]));
}
