use super::*;
use crate::view::tests::configuration;

fn name(text: impl ToString) -> Name {
    text.to_string().parse().unwrap()
}

#[test]
fn a_small_fleet_can_do_without_a_fifth_of_its_servers_and_no_more() {
    for size in 1..=15 {
        let fleet = Vec::from_iter((0..size).map(name));
        let quorum = Quorum::new(&name("g"), &fleet);
        assert!(quorum.is_met_by(|it| !fleet[..size / 5].contains(it)));
        assert!(!quorum.is_met_by(|it| !fleet[..=size / 5].contains(it)));
    }
}

#[test]
fn no_twentieth_of_a_large_fleet_holds_a_group_up_and_no_rack_is_a_quorum() {
    let fleet = Vec::from_iter((0..600).map(name));
    for group in 0..150 {
        let quorum = Quorum::new(&name(group), &fleet);
        let worst = Vec::from_iter(quorum.prefix(30));
        assert!(quorum.is_met_by(|it| !worst.contains(&it)));
        assert!(fleet.chunks(60).all(|rack| !quorum.is_met_by(|it| rack.contains(it))));
    }
}

fn fence(group: &str, mark: u64, silent: &str) -> Fence {
    let (configuration, silent) = (configuration("de"), silent.chars().map(name).collect());
    Fence {
        group: name(group),
        configuration,
        mark,
        silent,
        founder: Some(name("d")),
        based_on: None,
    }
}

fn told(
    fences: &Fences,
    (group, its): (&str, &Configuration),
    are_rivals: &AreRivals,
) -> Vec<RecordedOrder> {
    let asker = &its.roster[0];
    fences
        .complete(Rivals::default(), asker, (wire::digest([group]), its), are_rivals)
        .orders
        .unwrap()
}

fn all_are_rivals() -> AreRivals {
    Arc::new(|_, _| true)
}

#[test]
fn a_later_order_keeps_out_those_that_an_earlier_one_for_a_rival_did() {
    let (mut fences, are_rivals) = (Fences::default(), all_are_rivals());
    fences.add(fence("g", 1, ""), None, &are_rivals);
    assert_eq!(fences, Fences::default());
    fences.add(fence("g", 2, "a"), None, &are_rivals);
    fences.add(fence("h", 3, ""), None, &are_rivals);
    let marks = |roster| {
        let orders = told(&fences, ("g", &configuration(roster)), &are_rivals);
        Vec::from_iter(orders.into_iter().map(|it| (it.mark, it.passes)))
    };
    assert_eq!([marks("a"), marks("b")], [vec![(2, vec![3]), (3, vec![])], vec![]]);
}

#[test]
fn a_creation_passes_only_the_orders_that_are_known_to_be_earlier() {
    let (mut fences, are_rivals, its) = (Fences::default(), all_are_rivals(), configuration("a"));
    for (mark, based_on) in [(1, Some("earlier")), (2, None), (3, Some("later"))] {
        let based_on = based_on.map(String::from);
        fences.add(Fence { based_on, ..fence("g", mark, "a") }, None, &are_rivals);
    }
    fences.hear_of_creation((&name("g"), &its), 9, |it| it == "earlier", &are_rivals);
    let orders = told(&fences, ("g", &its), &are_rivals);
    assert_eq!(
        Vec::from_iter(orders.iter().map(|it| it.passes.contains(&9))),
        [true, false, false]
    );
}

#[test]
fn an_order_chooses_servers_that_an_earlier_one_passed_over() {
    let (mut fences, are_rivals) = (Fences::default(), all_are_rivals());
    fences.add(fence("g", 1, "de"), None, &are_rivals);
    fences.add(fence("g", 2, "a"), None, &are_rivals);
    let orders = told(&fences, ("g", &configuration("a")), &are_rivals);
    assert_eq!(orders[0].chosen, [name("d"), name("e")]);
}

#[test]
fn a_fence_still_guards_its_keys_once_the_groups_name_has_gone_to_others() {
    let are_rivals: AreRivals = Arc::new(|one, other| one.app == other.app);
    let with = |keys: &'static str| Configuration {
        app: keys.into(),
        ..Configuration::clone(&configuration("ab"))
    };
    let mut fences = Fences::default();
    for (mark, keys) in [(1, "seat"), (2, "hold")] {
        fences.add(
            Fence { configuration: with(keys).into(), ..fence("g", mark, "a") },
            None,
            &are_rivals,
        );
    }
    assert_eq!(told(&fences, ("h", &with("seat")), &are_rivals).len(), 1);
}

#[test]
fn a_gap_is_closed_only_by_four_fifths_that_have_none_or_by_the_whole_fleet() {
    let (whole, mut new) = <(Fences, Fences)>::default();
    new.open_gap();
    let suffice = |without, with| {
        let records = [vec![&whole; without], vec![&new; with]].concat();
        !Fences::pool(records.into_iter(), 10, &[]).has_gap()
    };
    assert_eq!([suffice(8, 1), suffice(7, 2), suffice(0, 10)], [true, false, true]);
}

#[test]
fn no_number_of_later_orders_lets_back_a_server_that_one_passed_over() {
    let (mut fences, are_rivals) = (Fences::default(), all_are_rivals());
    for mark in 1..100 {
        fences.add(fence("g", mark, if mark == 1 { "a" } else { "b" }), None, &are_rivals);
        let orders = told(&fences, ("g", &configuration("a")), &are_rivals);
        assert!((1..=MOST_ORDERS).contains(&orders.len()));
    }
}

#[test]
fn the_application_is_not_asked_about_orders_that_name_nobody_on_a_roster() {
    let mut fences = Fences::default();
    fences.add(fence("g", 1, "z"), None, &all_are_rivals());
    let is_slow: AreRivals = Arc::new(|_, _| panic!("it was asked"));
    assert!(fences.passed_over_on(&name("h"), &configuration("ab"), &is_slow).is_empty());
}

/// Or a stolen key could plant an order, and have its keeper stop the group.
#[test]
fn a_keeper_acts_only_on_an_order_that_the_operator_gave_it() {
    let [mut first_hand, mut passed_on, mut pooled] = <[Fences; 3]>::default();
    first_hand.add(fence("g", 1, "a"), Some(1), &all_are_rivals());
    passed_on.add(fence("g", 1, "a"), None, &all_are_rivals());
    pooled.catch_up(&first_hand);
    let suspects = |it: Fences| it.suspects(&name("g")).count();
    assert_eq!([first_hand, passed_on, pooled].map(suspects), [1, 0, 0]);
}

/// The later order may be overtaken, and the group then move onto a server that answered it.
#[test]
fn an_order_suspects_only_those_that_it_passed_over_itself() {
    let mut fences = Fences::default();
    fences.add(fence("g", 1, "a"), None, &all_are_rivals());
    fences.add(fence("g", 2, "b"), Some(1), &all_are_rivals());
    assert_eq!(Vec::from_iter(fences.suspects(&name("g"))), [&name("b")]);
}
