//! One group on an even network with a latency of a millisecond, and verbs to tell stories with.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use viewsync_proto::{Cause, Configuration, Delivery, Order, Outcome, SendError, View, Wait, Why};
use viewsync_sim::{
    Disk, Layout, MS, Mark, MessageId, Micros, Path, SECOND, Verbosity, Wiring, World,
};

/// Promise 5, which is also the longest that a story waits.
const TIMEOUT: Micros = 5 * SECOND;

pub struct Stage(World);

impl Stage {
    /// A group that has formed and come to rest, and its servers in order of rank.
    pub fn of<const N: usize>() -> (Stage, [usize; N]) {
        Stage::with(Delivery::OnReceipt)
    }

    pub fn with<const N: usize>(delivery: Delivery) -> (Stage, [usize; N]) {
        Stage::from(Layout::plain(N, delivery))
    }

    /// As it is once a machine has frozen and woken: one that stops acknowledging gets the whole timeout.
    pub fn bearing_freezes<const N: usize>() -> (Stage, [usize; N]) {
        let mut layout = Layout::plain(N, Delivery::OnReceipt);
        layout.timeouts = vec![Configuration::EVICT_AFTER.as_micros() as Micros + 1];
        Stage::from(layout)
    }

    /// Its connections are slow to notice that a cut has healed, as TCP's are.
    pub fn backing_off<const N: usize>() -> (Stage, [usize; N]) {
        Stage::backing_off_with(Configuration::EVICT_AFTER.as_micros() as Micros)
    }

    pub fn backing_off_with<const N: usize>(evict_after: Micros) -> (Stage, [usize; N]) {
        let mut layout = Layout::plain(N, Delivery::OnReceipt);
        (layout.wiring.backs_off, layout.timeouts) = (true, vec![evict_after]);
        Stage::from(layout)
    }

    pub fn with_wiring<const N: usize>(change: fn(&mut Wiring)) -> (Stage, [usize; N]) {
        let mut layout = Layout::plain(N, Delivery::OnReceipt);
        change(&mut layout.wiring);
        Stage::from(layout)
    }

    pub fn with_budget<const N: usize>(bytes: usize) -> (Stage, [usize; N]) {
        let mut layout = Layout::plain(N, Delivery::OnReceipt);
        layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = bytes);
        Stage::from(layout)
    }

    /// A group that waits for an operator's orders, and servers that are running but not on its roster.
    pub fn with_spares<const N: usize, const M: usize>() -> (Stage, [usize; N], [usize; M]) {
        Stage::with_spares_and(false)
    }

    pub fn with_spares_under_auto_init<const N: usize, const M: usize>()
    -> (Stage, [usize; N], [usize; M]) {
        Stage::with_spares_and(true)
    }

    fn with_spares_and<const N: usize, const M: usize>(
        starts_by_itself: bool,
    ) -> (Stage, [usize; N], [usize; M]) {
        let mut layout = Layout::plain(N + M, Delivery::OnReceipt);
        (layout.groups[0].0, layout.starts_by_itself) = ((0..N).collect(), starts_by_itself);
        let (stage, ranked) = Stage::from(layout);
        (stage, ranked, std::array::from_fn(|spare| N + spare))
    }

    /// Servers that are running, and wait to be told to start their group.
    pub fn unstarted(servers: usize) -> Stage {
        Stage::boot(Layout {
            starts_by_itself: false,
            ..Layout::plain(servers, Delivery::OnReceipt)
        })
    }

    pub fn boot(layout: Layout) -> Stage {
        let traced = std::env::var_os("STORY_TRACE").is_some();
        let verbosity = if traced { Verbosity::Story } else { Verbosity::Quiet };
        let seed = std::env::var("STORY_SEED").map_or(1, |it| it.parse().expect("a number"));
        let mut stage = Stage(World::new(layout, seed, verbosity));
        stage.servers().for_each(|server| stage.start(server, Disk::Empty));
        stage
    }

    pub fn from<const N: usize>(layout: Layout) -> (Stage, [usize; N]) {
        let mut stage = Stage::boot(layout);
        if !stage.layout().starts_by_itself {
            stage.init(0, &[]);
        }
        stage.until_view_of(&(0..N).collect::<Vec<_>>());
        // Servers are more patient while they start.
        stage.wait(5 * SECOND);
        let ranked = stage.servers_of(&stage.view());
        (stage, ranked.try_into().unwrap())
    }

    /// Sees that the group waits for a `force` that calls nobody gone, and gives it.
    #[track_caller]
    pub fn force_as_asked(&mut self) {
        self.force_as_asked_without(&[]);
    }

    /// The same, with these paused servers as `--absent`.
    #[track_caller]
    pub fn force_as_asked_without(&mut self, absent: &[usize]) {
        let epochs = self.epochs();
        self.wait(SECOND);
        assert!(matches!(self.obstacle().0, Cause::FewNotes | Cause::NoSurvivor));
        assert!(self.epochs() == epochs && self.force_without(0, &[], absent));
        self.until(|stage| stage.epochs() > epochs);
    }

    /// Runs until `status` would print a `force` that calls exactly these servers gone, and gives it.
    #[track_caller]
    pub fn force_as_printed(&mut self, gone: &[usize]) {
        let silent = Vec::from_iter(gone.iter().map(|&server| (server, Why::Silent)));
        let is_printed = (0..TIMEOUT / SECOND).any(|_| {
            self.wait(SECOND);
            let obstacle = self.judge(0, Some(&Order::Force { gone: [].into() })).err();
            self.named(&obstacle.map_or(Vec::new(), |it| it.waiting_for)) == silent
        });
        assert!(is_printed && self.force(0, gone));
    }

    /// Puts this roster in every server's file.
    pub fn edit(&mut self, roster: &[usize]) {
        self.servers().for_each(|server| self.set_roster(server, 0, roster));
    }

    pub fn named(&self, waits: &[Wait]) -> Vec<(usize, Why)> {
        waits.iter().map(|wait| (self.server_named(&wait.server), wait.why)).collect()
    }

    /// Why the group has no primary, as `viewsync status` would say.
    pub fn obstacle(&mut self) -> (Cause, Vec<(usize, Why)>) {
        let obstacle = self.judge(0, None).unwrap_err();
        (obstacle.cause, self.named(&obstacle.waiting_for))
    }

    /// How many epochs applications have been told of.
    pub fn epochs(&self) -> usize {
        self.history(0).map(|view| view.id.epoch).collect::<BTreeSet<_>>().len()
    }

    /// The newest view that any application has installed.
    pub fn view(&self) -> View {
        View::clone(self.latest_view(0).unwrap())
    }

    /// The number of the view that this server's application is in.
    pub fn number_at(&self, server: usize) -> Option<u64> {
        Some(self.app(server, 0)?.view()?.id.number)
    }

    /// The members of each view that any application has installed.
    pub fn views(&self) -> Vec<Vec<usize>> {
        self.history(0).map(|view| self.servers_of(view)).collect()
    }

    /// How often any server's protocol has logged this.
    pub fn count(&self, mark: Mark) -> u64 {
        self.reached().get(mark).copied().unwrap_or(0)
    }

    pub fn is_stable(&self, message: MessageId) -> bool {
        self.outcome(message) == Some(Outcome::Stable)
    }

    /// Has each of these servers send a small message every millisecond.
    pub fn chatter(&mut self, servers: &[usize], span: Micros) {
        for _ in 0..span / MS {
            servers.iter().for_each(|&server| _ = self.send(server));
            self.wait(MS);
        }
    }

    /// How long a send takes to become stable.
    #[track_caller]
    pub fn time_to_stable(&mut self, server: usize) -> Micros {
        let (sent_at, _) = (self.now(), self.send_until_stable(server));
        self.now() - sent_at
    }

    pub fn has(&self, server: usize, message: MessageId) -> bool {
        self.app(server, 0).unwrap().state().contains(message)
    }

    pub fn outcome(&self, message: MessageId) -> Option<Outcome> {
        self.0.outcome(0, message)
    }

    pub fn try_send(&mut self, server: usize, tied: bool) -> Result<MessageId, SendError> {
        self.send_bytes(server, 16, tied)
    }

    pub fn send_bytes(
        &mut self,
        server: usize,
        bytes: usize,
        tied: bool,
    ) -> Result<MessageId, SendError> {
        self.0.send(server, 0, bytes, tied).unwrap().expect("the server is running")
    }

    pub fn send(&mut self, server: usize) -> MessageId {
        self.try_send(server, false).unwrap()
    }

    pub fn send_until_stable(&mut self, server: usize) -> MessageId {
        let message = self.send(server);
        self.until(|stage| stage.outcome(message) == Some(Outcome::Stable));
        message
    }

    /// Holds up all that one server says to these others, including what is on its way.
    pub fn mute(&mut self, from: usize, to: &[usize]) {
        to.iter().for_each(|to| self.set_path(from, *to, Path::Cut));
    }

    pub fn unmute(&mut self, from: usize, to: &[usize]) {
        to.iter().for_each(|to| self.set_path(from, *to, Path::Open));
    }

    pub fn isolate(&mut self, server: usize) {
        let everyone: Vec<_> = self.servers().collect();
        self.set_paths(&[server], &everyone, Path::Cut);
    }

    pub fn heal(&mut self) {
        let everyone: Vec<_> = self.servers().collect();
        self.set_paths(&everyone, &everyone, Path::Open);
    }

    pub fn restart(&mut self, server: usize, disk: Disk) {
        self.crash(server);
        self.start(server, disk);
    }

    /// Stops these servers together, and runs until their processes have ended.
    #[track_caller]
    pub fn shut_down(&mut self, servers: &[usize]) {
        servers.iter().for_each(|&server| self.stop(server));
        self.until(|stage| servers.iter().all(|&server| !stage.is_alive(server)));
    }

    /// The same while no server hears any other, so that each saves its place in the view that it is in.
    /// All that was on its way is lost, and the network is whole afterwards.
    #[track_caller]
    pub fn shut_down_in_place(&mut self, servers: &[usize]) {
        self.servers().for_each(|server| self.isolate(server));
        self.shut_down(servers);
        servers.iter().for_each(|&server| self.lose_last_words(server));
        self.heal();
    }

    pub fn start_all(&mut self, servers: &[usize]) {
        servers.iter().for_each(|&server| self.start(server, Disk::Kept));
    }

    /// Restarts a server from the last backup of its disk that has this roster.
    pub fn restore_from_when(&mut self, server: usize, roster: &[usize]) {
        let mut names = self.names(roster);
        names.sort();
        self.restart(server, Disk::Kept);
        while self.note(server, 0).legible().unwrap().configuration.roster != names {
            self.restart(server, Disk::Old);
        }
    }

    #[track_caller]
    pub fn wait(&mut self, span: Micros) {
        self.run_for(span).unwrap();
    }

    /// Waits while an operator's mistake takes effect, and returns the promises that it broke.
    pub fn wait_despite_the_operator(&mut self, span: Micros) -> Vec<&'static str> {
        let (end, mut broken) = (self.now() + span, Vec::new());
        while self.now() < end {
            broken.extend(self.advance(end).err().map(|violation| violation.promise));
        }
        broken
    }

    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&Stage) -> bool) {
        let deadline = self.now() + TIMEOUT;
        while !holds(self) {
            assert!(self.now() < deadline, "it did not come true; the views: {:?}", self.views());
            self.wait(MS / 4);
        }
    }

    /// Runs until exactly these servers' applications are in the newest view.
    #[track_caller]
    pub fn until_view_of(&mut self, servers: &[usize]) {
        self.until(|stage| {
            let Some(latest) = stage.latest_view(0) else { return false };
            let is_in =
                |server: &usize| stage.app(*server, 0).and_then(|app| app.view()) == Some(latest);
            latest.members.len() == servers.len() && servers.iter().all(is_in)
        });
    }

    /// Runs until some server's protocol logs this, and returns the server. What it has just said
    /// is then on the wire, and has reached nobody.
    #[track_caller]
    pub fn until_anyone(&mut self, mark: Mark) -> usize {
        let deadline = self.now() + TIMEOUT;
        loop {
            match self.advance(deadline).unwrap() {
                Some((server, reached)) if reached == mark => return server,
                Some(_) => {}
                None => panic!("nobody reached {mark:?}"),
            }
        }
    }

    #[track_caller]
    pub fn until_it(&mut self, server: usize, mark: Mark) {
        while self.until_anyone(mark) != server {}
    }
}

impl Deref for Stage {
    type Target = World;

    fn deref(&self) -> &World {
        &self.0
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.0
    }
}
