//! Ownership of keys. A member's application runs only while a test steps it, so any of them can be stalled.

use std::collections::HashMap;
use std::future::pending;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::time::timeout;
use viewsync::owners::{
    Decision, Heard, MAX_DECISION_BYTES, Owners, Policy, Port, Stage, Term, Update,
};
use viewsync::{
    Bytes, Event, Origin, Outcome, Phase, Refusal, SendError, SnapshotWriter, Uncommitted, View,
    ViewId,
};
use viewsync_owners::Input;

use crate::harness::*;

/// No test lasts until an eviction.
const PATIENT_MS: u64 = 600_000;

/// Its state is every decision that it has applied. There is one partition, so their order is fixed.
struct App {
    name: &'static str,
    owners: Owners,
    applied: Vec<Bytes>,
    is_in_minority: bool,
    withholds_snapshots: bool,
    snapshots: Vec<(SnapshotWriter, Vec<Bytes>)>,
}

fn committed(_: &View) -> Policy {
    Policy { settle_at: Stage::Committed, partitions: Some(1) }
}

/// That is the default.
fn stable(_: &View) -> Policy {
    Policy { partitions: Some(1), ..Policy::default() }
}

impl App {
    async fn start(cluster: &mut Cluster, name: &'static str, policy: fn(&View) -> Policy) -> App {
        let mut app = App::start_watchful(cluster, name, policy).await;
        // Or keys would move whenever a test left their owner waiting.
        app.owners.suspect_only_when_told();
        app
    }

    async fn start_watchful(
        cluster: &mut Cluster,
        name: &'static str,
        policy: fn(&View) -> Policy,
    ) -> App {
        let server = cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
        let owners = Owners::join_with(&server, GROUP, policy).unwrap();
        let (applied, is_in_minority, withholds_snapshots, snapshots) = Default::default();
        App { name, owners, applied, is_in_minority, withholds_snapshots, snapshots }
    }

    /// Takes every update that there is.
    async fn step(&mut self) {
        while let Some(update) = self.next().await {
            self.handle(update);
        }
        self.send_snapshots();
    }

    async fn next(&mut self) -> Option<Update> {
        timeout(Duration::from_millis(1), self.owners.next()).await.ok().map(Option::unwrap)
    }

    fn handle(&mut self, update: Update) {
        match update {
            Update::Apply(it) | Update::SnapshotPart(it) => self.applied.push(it),
            Update::Reset => self.applied.clear(),
            Update::SnapshotWanted(it) => self.snapshots.push((it, self.applied.clone())),
            Update::Minority => self.is_in_minority = true,
            Update::View(_) | Update::Primary | Update::Excluded => self.is_in_minority = false,
            Update::Moved(term) => assert_eq!(self.term(), Some(term)),
        }
    }

    fn send_snapshots(&mut self) {
        if !self.withholds_snapshots {
            self.snapshots.drain(..).for_each(|(writer, state)| writer.send(state));
        }
    }

    fn view(&self) -> Option<&View> {
        self.owners.assignment().map(|it| &**it.view())
    }

    fn term(&self) -> Option<Term> {
        self.owners.assignment().map(|it| it.term_of(b"seat"))
    }

    fn is_owner(&self) -> bool {
        self.term().is_some_and(|term| self.owners.owns(term))
    }

    fn decide(&mut self, decision: &str) -> Decision {
        self.owners.decide(self.term().unwrap(), decision.to_owned()).unwrap()
    }
}

#[track_caller]
fn run_until(
    apps: &mut [App],
    mut holds: impl FnMut(&mut [App]) -> bool,
) -> impl Future<Output = ()> {
    soon(async move {
        while !holds(apps) {
            for app in &mut *apps {
                app.step().await;
            }
        }
    })
}

fn share_a_view(apps: &[App]) -> bool {
    apps[0].view().is_some_and(|view| view.members.len() == apps.len())
        && apps.iter().all(|it| it.view() == apps[0].view())
}

/// In order of rank, so the owner is first, its successor second and the arbiter third.
async fn form(
    cluster: &mut Cluster,
    names: &[&'static str],
    policy: fn(&View) -> Policy,
) -> Vec<App> {
    let mut apps = Vec::new();
    for name in names {
        apps.push(App::start(cluster, name, policy).await);
    }
    run_until(&mut apps, |apps| share_a_view(apps)).await;
    apps.sort_by_key(|app| {
        app.view().unwrap().members.iter().position(|it| &*it.server == app.name)
    });
    apps
}

async fn outcome(apps: &mut [App], decision: Decision) -> Result<(), Uncommitted> {
    run_until(apps, |_| decision.peek().is_some()).await;
    decision.await
}

#[tokio::test]
async fn a_stalled_owner_is_replaced_inside_the_view_and_settles_nothing_when_it_wakes() {
    let names = ["a", "b", "c"];
    let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &names, committed).await;
    let old = apps[0].term().unwrap();
    let refused = Err(Uncommitted::Refused(Refusal::ViewEnded));
    assert_eq!(apps[1].decide("not the owner").await, refused);
    let too_large = apps[0].owners.decide(old, vec![0; MAX_DECISION_BYTES + 1]);
    assert!(matches!(too_large, Err(SendError::TooLarge { .. })));

    // The successor has not run, so it has yet to hear of a decision that has been answered.
    let first = apps[0].decide("1");
    assert!(apps[0].owners.unapplied(old).eq(["1"]));
    apps.swap(1, 2);
    assert_eq!(outcome(&mut apps[..2], first).await, Ok(()));
    assert_eq!(apps[0].applied, ["1"]);
    apps.swap(1, 2);

    run_until(&mut apps[1..], |awake| {
        assert_eq!(awake[0].owners.has_outlived(old), awake[0].is_owner());
        awake[0].owners.suspect(old);
        awake[0].is_owner()
    })
    .await;
    let new = apps[1].term().unwrap();
    assert_eq!((new, &apps[1].applied[..]), (Term { number: 1, ..old }, &["1".into()][..]));
    assert!(!apps[1].owners.has_outlived(new) && !apps[1].owners.owns(old));
    let second = apps[1].decide("2");
    assert_eq!(outcome(&mut apps[1..], second).await, Ok(()));

    let [before, after] = [0, 1].map(|at| apps[at].owners.assignment().unwrap().clone());
    assert_eq!(before.successor(old), Some(after.owner(new)));
    let mut heard = before.clone();
    assert!(heard.merge(&after) && !heard.merge(&before) && !heard.merge(&after));
    assert_eq!(heard.latest(old), Some(new));

    assert!(apps[0].is_owner(), "it cannot know yet");
    for stale in [apps[0].decide(""), apps[0].decide("stale")] {
        assert_eq!(outcome(&mut apps, stale).await, Err(Uncommitted::InDoubt));
    }
    run_until(&mut apps, |apps| apps.iter().all(|it| it.applied == ["1", "2"])).await;
    assert!(apps.iter().all(|it| it.term().unwrap().view == old.view));
}

#[tokio::test]
async fn a_stalled_owner_loses_its_keys_although_nobody_calls_suspect() {
    let names = ["a", "b", "c"];
    let (mut cluster, mut apps) = (Cluster::of(&names).with_settings(PATIENT_MS, 64), Vec::new());
    for name in names {
        apps.push(App::start_watchful(&mut cluster, name, committed).await);
    }
    run_until(&mut apps, |apps| share_a_view(apps) && apps.iter().any(App::is_owner)).await;
    apps.sort_by_key(|app| !app.is_owner());
    let old = apps[0].term().unwrap();
    run_until(&mut apps[1..], |awake| awake.iter().any(App::is_owner)).await;
    let new = apps[1..].iter().find(|it| it.is_owner()).and_then(App::term).unwrap();
    assert!(new.view == old.view && new != old);
}

#[tokio::test]
async fn at_stable_a_decision_waits_for_everyone_and_a_read_only_for_a_majority() {
    let names = ["a", "b", "c"];
    let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &names, stable).await;
    let largest = apps[0].decide(&"x".repeat(MAX_DECISION_BYTES));
    assert_eq!(outcome(&mut apps, largest).await, Ok(()));
    let read = apps[0].decide("");
    assert_eq!(outcome(&mut apps[..2], read).await, Ok(()));
    let write = apps[0].decide("1");
    assert!(still_pending(outcome(&mut apps[..2], write.clone())).await);
    assert_eq!(outcome(&mut apps, write).await, Ok(()));
}

#[tokio::test]
async fn an_owner_that_is_cut_off_leaves_its_decision_in_doubt_and_refuses_the_next() {
    let names = ["a", "b", "c"];
    let mut cluster = Cluster::of(&names).with_proxies();
    let mut apps = form(&mut cluster, &names, committed).await;
    cluster.cut_off(apps[0].name);
    let decision = apps[0].decide("1");
    run_until(&mut apps, |apps| apps[0].is_in_minority).await;
    assert!(matches!(decision.peek(), Some(Err(_))));
    assert_eq!(apps[0].decide("2").await, Err(Uncommitted::Refused(Refusal::Minority)));
    assert!(apps[0].applied.is_empty());
}

/// The owner decides the next number at every step, so that each member always has some still to apply.
fn count_on(apps: &mut [App]) {
    for app in apps.iter_mut().filter(|it| it.is_owner()) {
        let next = app.applied.len() + app.owners.unapplied(app.term().unwrap()).count();
        drop(app.decide(&next.to_string()));
    }
}

#[tokio::test]
async fn a_joiner_misses_nothing_that_its_donor_had_yet_to_apply_nor_a_view_that_passed_meanwhile()
{
    let names = ["a", "b", "c", "d", "e"];
    let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &names, committed).await;
    let (old, before) = (apps[0].term().unwrap(), apps[0].owners.assignment().unwrap().clone());
    let joiner = apps.pop().unwrap().name;
    cluster.crash(joiner);
    run_until(&mut apps, |apps| share_a_view(apps)).await;
    let mut heard = before.clone();
    assert!(heard.merge(apps[0].owners.assignment().unwrap()) && !heard.merge(&before));
    assert_eq!((heard.latest(old), apps[0].owners.owns(old)), (None, false));

    apps.iter_mut().for_each(|it| it.withholds_snapshots = true);
    apps.push(App::start(&mut cluster, joiner, committed).await);
    run_until(&mut apps, |apps| {
        count_on(apps);
        apps.iter().any(|it| !it.snapshots.is_empty())
    })
    .await;
    let victim = apps.remove((1..4).find(|&at| apps[at].snapshots.is_empty()).unwrap());
    cluster.crash(victim.name);
    let mut counted_to = None;
    run_until(&mut apps, |apps| {
        count_on(apps);
        let now = apps[0].applied.len();
        share_a_view(&apps[..3]) && now > *counted_to.get_or_insert(now) + 5
    })
    .await;

    apps.iter_mut().for_each(|it| it.withholds_snapshots = false);
    run_until(&mut apps, |apps| share_a_view(apps)).await;
    let expected = Vec::from_iter((0..apps[0].applied.len()).map(|it| it.to_string()));
    apps.iter().for_each(|it| assert_eq!(it.applied, expected, "at {}", it.name));
}

#[tokio::test]
async fn an_epoch_that_has_lost_nothing_has_a_decision_that_only_its_dead_owner_had_applied() {
    let names = ["a", "b"];
    let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &names, committed).await;
    let epoch = apps[0].view().unwrap().id.epoch;
    let decision = apps[0].decide("1");
    assert_eq!(outcome(&mut apps[..1], decision).await, Ok(()));

    let owner = apps[0].name;
    cluster.crash(owner);
    apps[0] = App::start(&mut cluster, owner, committed).await;
    run_until(&mut apps, |apps| share_a_view(apps) && apps[0].view().unwrap().id.epoch > epoch)
        .await;
    assert_eq!(apps[0].view().unwrap().origin, Origin::NothingLost);
    apps.iter().for_each(|it| assert_eq!(it.applied, ["1"]));
}

#[tokio::test]
async fn a_founder_that_is_a_view_behind_applies_the_decisions_of_both_views_once_and_in_order() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &["a", "b", "c"], committed).await;
    let (mut slow, second) = (apps.pop().unwrap(), apps[1].name);
    let first = apps[0].decide("1");
    assert_eq!(outcome(&mut apps, first).await, Ok(()));
    cluster.crash(second);
    apps.pop();
    run_until(&mut apps, |apps| apps[0].view().is_some_and(|it| it.members.len() == 2)).await;
    run_until(&mut apps, |apps| apps[0].is_owner()).await;
    let last = apps[0].decide("2");
    assert_eq!(outcome(&mut apps, last).await, Ok(()));

    let (owner, epoch) = (apps[0].name, apps[0].view().unwrap().id.epoch);
    cluster.crash(owner);
    apps.clear();
    for name in [owner, second] {
        apps.push(App::start(&mut cluster, name, committed).await);
    }
    eventually(|| cluster.status(slow.name).view.is_some_and(|it| it.id.epoch > epoch)).await;
    slow.step().await;
    apps.push(slow);
    run_until(&mut apps, |apps| share_a_view(apps)).await;
    apps.iter().for_each(|it| assert_eq!(it.applied, ["1", "2"]));
}

/// What each member held as each view began.
type Replicas = HashMap<ViewId, Vec<Bytes>>;

/// The owner decides in bursts, and every member takes only a few of the updates that wait for it.
async fn limp(apps: &mut [App], dice: &mut fastrand::Rng, replicas: &mut Replicas) {
    for app in apps {
        if app.is_owner() && app.owners.unapplied(app.term().unwrap()).next().is_none() {
            let burst = if dice.bool() { 1 } else { dice.usize(..60) };
            (0..burst).for_each(|_| drop(app.decide(&dice.u64(..).to_string())));
        }
        // A joiner that was as slow as the owner would never catch up.
        let most = if app.view().is_some() { dice.usize(..4) } else { usize::MAX };
        for _ in 0..most {
            let Some(update) = app.next().await else { break };
            if let Update::View(view) = &update {
                let others = replicas.entry(view.id).or_insert_with(|| app.applied.clone());
                assert!(app.applied == *others, "{} differs from the others in {view:?}", app.name);
            }
            app.handle(update);
        }
        app.send_snapshots();
    }
}

/// The others hold a burst of decisions, and the one message that settles them all is on its way.
async fn leave_a_burst_unapplied(apps: &mut [App]) {
    run_until(apps, |apps| apps.iter().any(App::is_owner)).await;
    let owner = apps.iter().position(App::is_owner).unwrap();
    (0..20).for_each(|number| drop(apps[owner].decide(&number.to_string())));
    let last = apps[owner].decide("last");
    assert_eq!(outcome(apps, last).await, Ok(()));
    drop(apps[owner].decide(""));
}

#[tokio::test]
async fn slow_members_and_their_joiners_begin_every_view_with_the_same_replica() {
    let names = ["a", "b", "c"];
    for (seed, policy) in [(1, committed as fn(&View) -> Policy), (2, stable)] {
        let (dice, replicas) = (&mut fastrand::Rng::with_seed(seed), &mut Replicas::new());
        let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
        let mut apps = form(&mut cluster, &names, policy).await;
        for victim in names {
            apps.retain(|app| app.name != victim);
            cluster.crash(victim);
            for is_back in [false, true] {
                if is_back {
                    leave_a_burst_unapplied(&mut apps).await;
                    apps.push(App::start(&mut cluster, victim, policy).await);
                    // Its request for a snapshot arrives while the others are not running.
                    for _ in 0..dice.usize(50..150) {
                        apps[2].step().await;
                    }
                }
                let enough = apps[0].applied.len() + 10;
                soon(async {
                    while !share_a_view(&apps) || apps[0].applied.len() < enough {
                        limp(&mut apps, dice, replicas).await;
                    }
                })
                .await;
            }
        }
    }
}

fn entry_that_never_settles(view: ViewId) -> Vec<u8> {
    // An entry of a term that never opens: the format, its kind, its term, and its place in the log.
    let head = (1, (0, (Term { view, partition: 0, number: 9 }, (1, 0, 0, 1))));
    let mut entry = minicbor::to_vec(head).unwrap();
    entry.resize(250_000, 0);
    entry
}

#[tokio::test]
async fn a_member_whose_logs_outgrow_the_budget_gives_up_its_place() {
    let mut cluster = Cluster::of(&["a", "b"]).with_settings(EVICT_AFTER_MS, 8);
    let honest = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let mut owners = Owners::join(&honest, GROUP).unwrap();
    let faulty = cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
    let (group, mut events) = faulty.join(GROUP).unwrap();
    let view = soon(async {
        loop {
            tokio::select! {
                event = events.next() => if let Some(Event::View { view, .. }) = event { break view.id },
                _ = owners.next() => {}
            }
        }
    })
    .await;
    tokio::spawn(async move { while events.next().await.is_some() {} });

    let entry = entry_that_never_settles(view);
    let flood = async {
        for _ in 0..400 {
            let Ok(receipt) = group.send(&entry).await else { return pending().await };
            if receipt.await != Outcome::Stable {
                return pending().await;
            }
        }
    };
    let excluded = async { while !matches!(owners.next().await, Some(Update::Excluded)) {} };
    soon(async {
        tokio::select! {
            biased;
            () = excluded => {}
            () = flood => panic!("it has kept 100 MB, with a budget of 8 MiB"),
        }
    })
    .await;
}

#[tokio::test]
async fn a_server_loads_its_own_unsettled_decisions_although_its_budget_has_been_lowered() {
    let durable = Cluster::of(&["a"]).with(|fleet| fleet.durable(GROUP, true));
    let mut cluster = durable.with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &["a"], stable).await;
    let sale = apps[0].decide("sale");
    assert_eq!(outcome(&mut apps, sale).await, Ok(()));
    let entry = entry_that_never_settles(apps[0].view().unwrap().id);
    for _ in 0..160 {
        let receipt = apps[0].owners.group().try_send(&entry).unwrap();
        run_until(&mut apps, |_| receipt.peek() == Some(Outcome::Stable)).await;
    }
    cluster.crash("a");

    let mut cluster = cluster.with_settings(PATIENT_MS, 1);
    assert_eq!(form(&mut cluster, &["a"], stable).await[0].applied, ["sale"]);
}

/// A joiner asks the younger member first, which the faulty `b` becomes by a restart.
#[tokio::test]
async fn a_joiner_that_is_given_an_empty_snapshot_turns_to_another_donor() {
    let is_whole = |cluster: &Cluster| {
        let is_in = |name| cluster.status(name).phase == Phase::Primary;
        let has_all = |name| cluster.status(name).view.is_some_and(|it| it.members.len() == 3);
        ["a", "b", "c"].into_iter().all(|name| is_in(name) && has_all(name))
    };
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let honest = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let mut owners = Owners::join(&honest, GROUP).unwrap();
    tokio::spawn(async move {
        while let Some(update) = owners.next().await {
            let Update::SnapshotWanted(mut writer) = update else { continue };
            let _ = writer.write(Bytes::from_static(b"state")).await.map(|()| writer.finish());
        }
    });
    for (turn, name) in ["b", "c", "b"].into_iter().enumerate() {
        if turn == 2 {
            eventually(|| is_whole(&cluster)).await;
            cluster.crash(name);
        }
        let faulty = cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
        let (_, mut events) = faulty.join(GROUP).unwrap();
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                let Event::SnapshotWanted(writer) = event else { continue };
                writer.finish();
            }
        });
    }
    eventually(|| is_whole(&cluster)).await;

    cluster.crash("c");
    let joiner = cluster.boot("c", cluster.fleet_of("c")).await.unwrap();
    let (mut owners, mut state) = (Owners::join(&joiner, GROUP).unwrap(), Bytes::new());
    let join = async {
        loop {
            match owners.next().await.unwrap() {
                Update::Reset => state.clear(),
                Update::SnapshotPart(part) => state = part,
                Update::View(_) => break,
                _ => {}
            }
        }
    };
    soon(join).await;
    assert_eq!(state, "state");
}

/// If it claimed one, the group could be recovered from its empty state.
#[tokio::test]
async fn a_joiner_that_has_refused_a_snapshot_claims_no_state() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    for name in ["a", "b", "c"] {
        let faulty = cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
        let (_, mut events) = faulty.join(GROUP).unwrap();
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                let Event::SnapshotWanted(writer) = event else { continue };
                writer.finish();
            }
        });
    }
    let has_all = |name| cluster.status(name).view.is_some_and(|it| it.members.len() == 3);
    let is_in = |name| cluster.status(name).state_as_of.is_some() && has_all(name);
    eventually(|| ["a", "b", "c"].into_iter().all(is_in)).await;

    cluster.crash("c");
    let joiner = cluster.boot("c", cluster.fleet_of("c")).await.unwrap();
    let mut owners = Owners::join(&joiner, GROUP).unwrap();
    assert!(matches!(soon(owners.next()).await, Some(Update::Reset)));
    let refuse = poll_fn(|cx| {
        while owners.poll_next(cx).is_ready() {}
        cx.waker().wake_by_ref();
        let status = cluster.status("c");
        if status.phase == Phase::Seeking { Poll::Ready(status) } else { Poll::Pending }
    });
    assert_eq!(soon(refuse).await.state_as_of, None);
}

/// The followers take every message and confirm none, as when only their notices are held up.
#[tokio::test]
async fn an_owner_whose_decisions_do_not_settle_is_held_back_and_keeps_its_place() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_settings(PATIENT_MS, 8);
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let policy = |_: &View| Policy { settle_at: Stage::Committed, partitions: None };
    let mut owners = Owners::join_with(&server, GROUP, policy).unwrap();
    for name in ["b", "c"] {
        let follower = cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
        let (_, mut events) = follower.join(GROUP).unwrap();
        tokio::spawn(async move { while events.next().await.is_some() {} });
    }
    while owners.assignment().is_none_or(|it| it.view().members.len() < 3) {
        soon(owners.next()).await;
    }
    let term = owners.assignment().unwrap().terms().find(|it| owners.owns(*it)).unwrap();

    let mut taken = 0;
    while taken < 200 && owners.decide(term, vec![0; 250_000]).is_ok() {
        taken += 1;
        // Once this is stable the window is empty, so it is not the window that refuses a decision.
        let mut marker = loop {
            match owners.announce(term.view, b"marker") {
                Err(SendError::Full) => tokio::task::yield_now().await,
                sent => break sent.expect("an honest owner lost its place"),
            }
        };
        let updates = async { while !matches!(owners.next().await, Some(Update::Excluded)) {} };
        soon(async {
            tokio::select! {
                outcome = &mut marker => assert_eq!(outcome, Outcome::Stable, "it lost its place"),
                () = updates => panic!("an honest owner lost its place"),
            }
        })
        .await;
    }
    assert!((16..64).contains(&taken), "it took {taken} decisions");
    assert!(owners.owns(term));
}

/// It hears pings between its updates, but a decision of its own would wait behind all the rest.
#[tokio::test]
async fn an_owner_whose_application_is_far_behind_loses_its_keys() {
    let names = ["a", "b", "c"];
    let mut cluster = Cluster::of(&names).with_settings(PATIENT_MS, 64);
    let mut apps = form(&mut cluster, &names, committed).await;
    let term = apps[0].term().unwrap();
    for _ in 0..20_000 {
        drop(apps[2].owners.announce(term.view, b"news").unwrap());
    }
    run_until(&mut apps[1..], |rest| rest.iter().all(|it| it.applied.len() == 20_000)).await;
    // A takeover needs several turns of the others, and the owner answers pings between all of them.
    for turn in 0..25 {
        if turn % 5 == 0 {
            apps[1].owners.suspect(term);
        }
        for _ in 0..400 {
            let update = soon(apps[0].owners.next()).await.unwrap();
            apps[0].handle(update);
            std::thread::sleep(Duration::from_micros(100));
        }
        for app in &mut apps[1..] {
            app.step().await;
        }
    }
    assert!(apps[1].term() != Some(term), "a slow owner keeps its keys");
}

/// It stops at its first message, and says how many views it has had since its last reset.
async fn stop_once(mut port: Port, views: tokio::sync::watch::Sender<usize>) {
    let mut has_stopped = false;
    let mut take = |heard: Heard| match heard {
        Heard::SnapshotWanted(writer) => writer.finish(),
        Heard::Input(Input::Message { .. }, network) if !has_stopped => {
            has_stopped = true;
            network.stop_acknowledging();
        }
        Heard::Input(Input::Reset, _) => _ = views.send_replace(0),
        Heard::Input(Input::View { .. }, _) => views.send_modify(|it| *it += 1),
        Heard::Input(..) => {}
    };
    while poll_fn(|cx| port.poll_event(cx).map(|it| it.map(&mut take))).await.is_some() {}
}

#[tokio::test]
async fn nothing_is_stable_in_a_view_with_a_member_that_has_stopped_acknowledging() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    let c = cluster.boot("c", cluster.fleet_of("c")).await.unwrap();
    let (views, seen) = tokio::sync::watch::channel(0);
    tokio::spawn(stop_once(Port::join(&c, GROUP).unwrap(), views));
    let first = a.view_of(&["a", "b", "c"]).await;
    eventually(|| *seen.borrow() > 0).await;
    let stopped = first.members.iter().find(|it| &*it.server == "c").unwrap();

    a.send_stable(0..1, 10).await;
    assert!(cluster.status("a").view.is_none_or(|it| !it.members.contains(stopped)));
    // With another state, it counts again.
    let is_back = |view: &View| view.members.len() == 3 && !view.members.contains(stopped);
    eventually(|| cluster.status("c").view.is_some_and(|it| is_back(&it))).await;
    a.send_stable(1..2, 10).await;
}
