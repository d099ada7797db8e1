//! A server that is listed in a decided view, and fetches the rest of the cut before it installs it.

use std::collections::BTreeSet;

use super::app::{App, order};
use super::context::Context;
use super::failure::{Lags, Progress};
use super::flush::{ClosedView, Repair};
use super::join::Donor;
use crate::name::Name;
use crate::ranks::Rank;
use crate::time::{Time, Uptime};
use crate::view::ViewId;
use crate::wire::{HealthReport, InView, Lag, Malformed, Pieces, ProbeKind};

pub(super) struct Installer {
    /// In the new view.
    me: Rank,
    as_joiner: bool,
    /// Whether it installs the view as it sends the decision to its relays.
    pub is_first: bool,
    repair: Repair,
    flush_began: Time,
    began: Time,
    hope: Hope,
    /// From the old view, for the new one.
    lags: Lags,
    /// What it tells those who ask. An application that waits for the cut may be idle only for that,
    /// so it never counts as keeping up.
    lag: Lag,
}

/// When a fetch last had a fresh chance of succeeding. Recovery waits for it meanwhile, so only
/// chunks give such chances without limit.
#[derive(Default)]
struct Hope {
    /// `None` until the next poll.
    since: Option<Uptime>,
    /// When the last chunk came.
    progressed_at: Time,
    /// The servers whose connections have given it a chance since then.
    connected: BTreeSet<Name>,
}

impl Hope {
    fn new(now: Time) -> Hope {
        Hope { progressed_at: now, ..Hope::default() }
    }
}

impl Installer {
    pub fn for_survivor(now: Time, me: Rank, repair: Repair, flush_began: Time) -> Installer {
        Installer { as_joiner: false, flush_began, ..Installer::for_joiner(now, me, repair) }
    }

    pub fn for_joiner(now: Time, me: Rank, repair: Repair) -> Installer {
        Installer {
            me,
            as_joiner: true,
            is_first: false,
            repair,
            flush_began: now,
            began: now,
            hope: Hope::new(now),
            lags: Lags::default(),
            lag: Lag::Strained,
        }
    }

    pub fn with_lags(self, lags: Lags) -> Installer {
        Installer { lags, ..self }
    }

    pub fn first_if(self, is_first: bool) -> Installer {
        Installer { is_first, ..self }
    }

    pub fn take_lags(&mut self) -> Lags {
        std::mem::take(&mut self.lags)
    }

    pub fn rank(&self) -> Rank {
        self.me
    }

    pub fn flush_began(&self) -> Time {
        self.flush_began
    }

    pub fn handle_reconnect(&mut self, now: Uptime, closed: &ClosedView, server: &Name) {
        let views = [closed.view(), &closed.decision().next];
        let may_hold_cut = views.iter().any(|view| view.rank_of_server(server).is_some());
        if may_hold_cut && self.hope.connected.insert(server.clone()) {
            self.hope.since = Some(now);
        }
    }

    /// Answers a question about the view that it is fetching the cut for. A large cut may take
    /// longer than a member may be silent, but one that has stopped arriving must not keep it in the view.
    pub fn answer(&self, cx: &mut Context, view: ViewId, from: &Name, asked_at: u64) {
        let progressed_at = self.repair.progressed_at().map_or(self.began, |at| at.max(self.began));
        if cx.now - progressed_at < cx.timing().long_wait() {
            let report = HealthReport { lag: self.lag, ..HealthReport::default() };
            cx.send_in(view, from, InView::HealthReport(report, ProbeKind::Answering(asked_at)));
        }
    }

    pub fn is_stuck(&self, cx: &Context) -> bool {
        self.repair.progressed_at().is_some_and(|at| cx.now >= at + cx.timing().fetch_timeout())
    }

    pub fn is_hopeful(&self, cx: &Context) -> bool {
        self.hope.since.is_none_or(|it| cx.uptime() - it < cx.timing().fetch_hopeless_after())
    }

    pub fn handle_repair(
        &mut self,
        cx: &Context,
        closed: &mut ClosedView,
        from: &Name,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        let Some((_, _, streams)) = closed.parts_mut() else { return Ok(()) };
        self.repair.handle_repair(cx, streams, from, pieces)
    }

    /// Returns true once it holds the whole cut, and has queued it for the application.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        closed: &mut ClosedView,
        app: &mut App,
        donor: &mut Donor,
    ) -> bool {
        let (view, decision, streams) =
            closed.parts_mut().expect("a cut is kept until its successor has been installed");
        if !self.repair.poll(cx, view, streams) {
            let lag = self.lags.own.review(cx, Progress::of(&app.inbox, cx.now));
            self.lag = lag.max(Lag::Strained);
            let progressed_at = self.repair.progressed_at().unwrap_or(cx.now);
            if progressed_at > self.hope.progressed_at {
                self.hope = Hope::new(progressed_at);
            }
            self.hope.since.get_or_insert(cx.uptime() - (cx.now - self.hope.progressed_at));
            cx.wake_at(progressed_at + cx.timing().fetch_timeout());
            if self.is_stuck(cx) {
                app.set_minority(cx, true);
            }
            return false;
        }
        assert!(streams.is_stable_within(&decision.cut), "a cut covers all that is stable");
        for (sender, last) in order::runs(streams, &streams.all_queued(), &decision.cut) {
            while let Some((number, chunk)) = streams.next_to_queue(sender, last) {
                if self.as_joiner {
                    app.inbox.push_replay(cx.now, view, sender, chunk);
                } else {
                    app.inbox.push_chunk(cx.now, view, sender, number, chunk);
                    donor.record_chunk(sender, chunk);
                }
            }
        }
        let mut queued = streams.all_queued().into_iter().zip(&decision.cut);
        assert!(queued.all(|(queued, &last)| queued >= last), "the application gets the whole cut");
        donor.record_decision(cx, view, decision, streams);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::rig::{A, Arrival, B, Rig, name};
    use crate::settings::Settings;

    /// A kept member that lacks two chunks of the cut.
    struct Scene {
        rig: Rig,
        closed: ClosedView,
        app: App,
        installer: Installer,
    }

    impl Scene {
        fn new() -> Scene {
            let mut rig = Rig::new(2, B);
            rig.wait(10);
            let decision = rig.proposal(&[3, 1], A);
            let installer = Installer::for_survivor(rig.now, B, Repair::new(&decision), rig.now);
            assert_eq!((installer.rank(), installer.flush_began()), (B, rig.now));
            let closed = ClosedView::new(rig.view.clone(), decision, rig.streams(&[]));
            Scene { rig, closed, app: App::new(&Settings::default()), installer }
        }

        fn poll_after(&mut self, millis: u64) -> bool {
            self.rig.wait(millis);
            let cx = &mut self.rig.cx();
            self.installer.poll(cx, &mut self.closed, &mut self.app, &mut Donor::default())
        }

        fn receive(&mut self, number: u64) {
            let (cx, arrival) = (self.rig.cx(), Arrival::of(&[(A, number)], 8));
            self.installer
                .handle_repair(&cx, &mut self.closed, &name(A), arrival.pieces())
                .unwrap();
        }

        fn is_hopeful(&mut self) -> bool {
            self.installer.is_hopeful(&self.rig.cx())
        }
    }

    #[test]
    fn nothing_is_queued_for_the_application_until_the_whole_cut_is_held() {
        let mut scene = Scene::new();
        scene.receive(2);
        assert!(!scene.poll_after(0) && scene.app.inbox.is_drained());
        scene.receive(3);
        assert!(scene.poll_after(0));
        assert_eq!(std::iter::from_fn(|| scene.app.inbox.take()).count(), 2);
    }

    #[test]
    fn it_answers_with_its_applications_pace_and_never_that_it_keeps_up() {
        let mut scene = Scene::new();
        let told_after = |scene: &mut Scene, millis| {
            scene.poll_after(millis);
            let next = scene.rig.view.id.next();
            scene.installer.answer(&mut scene.rig.cx(), next, &name(A), 0);
            scene.rig.take_sent().into_iter().find_map(|sent| match sent.body {
                InView::HealthReport(report, _) => Some(report.lag),
                _ => None,
            })
        };
        assert_eq!(told_after(&mut scene, 0), Some(Lag::Strained));
        scene.app.inbox.push_event(scene.rig.now, crate::Event::Reset);
        assert_eq!(told_after(&mut scene, 200), Some(Lag::Behind));
        scene.receive(2);
        assert_eq!(told_after(&mut scene, 400), Some(Lag::Hung));
    }

    #[test]
    fn a_fetch_that_gets_nowhere_means_a_minority_and_then_no_hope() {
        let mut scene = Scene::new();
        scene.poll_after(0);
        scene.rig.wait(900);
        scene.receive(2);
        for (wait, is_minority, is_hopeful) in
            [(999, false, true), (1, true, true), (999, true, true), (1, true, false)]
        {
            scene.poll_after(wait);
            assert_eq!((scene.app.is_minority(), scene.is_hopeful()), (is_minority, is_hopeful));
        }
        for (server, is_hopeful) in
            [("stranger".parse().unwrap(), false), (name(A), true), (name(A), false)]
        {
            scene.installer.handle_reconnect(scene.rig.cx().uptime(), &scene.closed, &server);
            assert_eq!(scene.is_hopeful(), is_hopeful);
            scene.poll_after(2000);
        }
    }

    #[test]
    fn one_stall_does_not_end_hope_however_long_it_is() {
        let mut scene = Scene::new();
        scene.poll_after(0);
        scene.rig.stall(60_000);
        for (wait, is_hopeful) in [(0, true), (1999, true), (1, false)] {
            scene.poll_after(wait);
            assert_eq!(scene.is_hopeful(), is_hopeful);
        }
    }
}
