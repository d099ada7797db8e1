//! One member of the directory's group. The first in its view is the controller.

mod replicated;
mod requests;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use viewsync::directory::{
    Answer, Controller, Directory, Entry, Offer, REPORT_EVERY, Record, Report, Time, Version,
    decode, encode,
};
use viewsync::{Bytes, Event, Events, Group, Name, Origin, ViewId};

use self::replicated::{Message, PART_BYTES, Replicated};
pub(crate) use self::requests::Reports;
use crate::client::Client;
use crate::client::directory::{Port, Request};

pub(super) const NOT_CONTROLLER: &str = "it is not the directory's controller";
/// Some steps follow from silence alone.
const STEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct State {
    replicated: Replicated,
    /// The view in which this member is the controller, and how its epoch began.
    owned: Option<(ViewId, Origin)>,
    is_cut_off: bool,
    controller: Option<Controller>,
}

#[derive(Debug)]
pub(super) struct Member {
    group: Group,
    has_custodian: bool,
    began: Instant,
    state: Mutex<State>,
    /// Changes when an offer may have.
    news: watch::Sender<()>,
    /// The controller may have a step to take.
    work: Notify,
    /// Held from the making of an entry until it is stable.
    editing: tokio::sync::Mutex<()>,
}

impl Member {
    pub fn new(group: Group, has_custodian: bool) -> Arc<Member> {
        let (state, news, work, editing) = Default::default();
        Arc::new(Member { group, has_custodian, began: Instant::now(), state, news, work, editing })
    }

    pub fn name(&self) -> &Name {
        self.group.name()
    }

    fn now(&self) -> Time {
        Time::default() + self.began.elapsed()
    }

    fn new_controller(&self) -> Controller {
        match self.has_custodian {
            true => Controller::with_custodian(self.now()),
            false => Controller::new(self.now()),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Ends when the group has been left. The `first` version is this server's copy, since none is later until a directory runs.
    pub async fn run(&self, events: Events, first: Arc<Record>, client: impl Fn() -> Client) {
        tokio::select! {
            () = self.read(events) => {}
            () = self.control(first) => {}
            () = self.call_the_silent(client) => {}
        }
        *self.state() = State::default();
        self.news.send_replace(());
    }

    async fn read(&self, mut events: Events) {
        let mut snapshot = Vec::new();
        while let Some(event) = events.next().await {
            let State { replicated, owned, is_cut_off, controller } = &mut *self.state();
            match event {
                Event::View { view, me } => {
                    if view.origin == Origin::MayHaveLost {
                        replicated.directory.iter_mut().for_each(Directory::handle_possible_loss);
                    }
                    *owned = (view.members[0] == *me).then_some((view.id, view.origin));
                    *is_cut_off = false;
                    *controller =
                        owned.map(|_| controller.take().unwrap_or_else(|| self.new_controller()));
                }
                Event::Message { payload, .. } | Event::Replay { payload, .. } => {
                    replicated.apply(payload)
                }
                Event::Excluded => (*owned, *controller) = (None, None),
                Event::Minority => *is_cut_off = true,
                Event::Primary => *is_cut_off = false,
                Event::SnapshotWanted(writer) => {
                    writer.send(
                        encode(replicated).chunks(PART_BYTES).map(Bytes::copy_from_slice).collect(),
                    );
                }
                Event::Reset => (*replicated, snapshot, *owned, *controller) = Default::default(),
                Event::SnapshotPart(part) => snapshot.extend(part),
                Event::SnapshotEnd => match decode(&std::mem::take(&mut snapshot)) {
                    Ok(state) => *replicated = state,
                    Err(why) => {
                        return tracing::error!("cannot read the directory's snapshot: {why}");
                    }
                },
            }
            self.news.send_replace(());
            self.work.notify_one();
        }
    }

    /// Changes when the record does, or what is published.
    pub fn watch(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }

    pub fn version_to_act_on(&self) -> Option<Version> {
        self.as_controller(|it, directory| self.may_act(it, directory).map(|it| it.version()))
            .ok()?
    }

    pub fn mandate(&self) -> Option<Arc<Record>> {
        self.as_controller(|it, directory| self.may_act(it, directory)).ok()?
    }

    fn may_act(&self, controller: &mut Controller, directory: &Directory) -> Option<Arc<Record>> {
        let is_well = controller.trouble(self.now(), directory).is_none();
        (is_well && (controller.may_act_on(directory) || controller.may_settle(directory)))
            .then(|| directory.record().clone())
    }

    pub fn view(&self) -> Result<ViewId, String> {
        self.state().owned.map(|(view, _)| view).ok_or_else(|| NOT_CONTROLLER.into())
    }

    fn as_controller<T>(
        &self,
        work: impl FnOnce(&mut Controller, &Directory) -> T,
    ) -> Result<T, String> {
        match &mut *self.state() {
            State {
                replicated: Replicated { directory: Some(directory), .. },
                controller: Some(controller),
                is_cut_off: false,
                ..
            } => Ok(work(controller, directory)),
            _ => Err(NOT_CONTROLLER.into()),
        }
    }

    /// Returns once the message has been applied, or never will be, or this member has been cut off.
    async fn broadcast(&self, view: ViewId, message: &Message) -> Result<(), String> {
        let receipt =
            self.group.send_in(view, &encode(message)).await.map_err(|it| it.to_string())?;
        let _ = receipt.await;
        Ok(())
    }

    async fn broadcast_entry(&self, view: ViewId, entry: Entry) -> Result<(), String> {
        let message = self.as_controller(|_, directory| Message::of(entry, directory))?;
        self.broadcast(view, &message).await
    }

    async fn control(&self, first: Arc<Record>) {
        let mut published = None;
        loop {
            let _ = timeout(STEP_EVERY, self.work.notified()).await;
            let began = Instant::now();
            let newest = self.as_controller(|it, directory| it.published(directory));
            if std::mem::replace(&mut published, newest.ok().flatten()) != published {
                self.news.send_replace(());
            }
            // A step reads every report several times over, and reports come in bursts.
            let rest = 30 * began.elapsed();
            let editing = self.editing.lock().await;
            // Whatever fails is found again at the next step.
            let _ = (self.send_first_version(&first).await, self.step().await);
            if self.as_controller(Controller::may_settle) == Ok(true) {
                self.news.send_replace(());
            }
            drop(editing);
            sleep(rest.min(STEP_EVERY)).await;
        }
    }

    async fn send_first_version(&self, first: &Arc<Record>) -> Result<(), String> {
        let view = match &*self.state() {
            State {
                replicated: Replicated { directory: None, .. },
                owned: Some((view, origin)),
                ..
            } if *origin != Origin::MayHaveLost => *view,
            _ => return Ok(()),
        };
        for part in Message::first(&Directory::new(first.clone())) {
            self.broadcast(view, &part).await?;
        }
        Ok(())
    }

    async fn step(&self) -> Result<(), String> {
        let view = self.view()?;
        if let Some(barrier) = self.as_controller(|it, _| it.poll_barrier())? {
            self.group.barrier(view).await.map_err(|it| it.to_string())?;
            self.as_controller(|it, _| it.handle_barrier_passed(barrier))?;
            self.news.send_replace(());
        }
        match self.as_controller(|it, directory| it.poll_entry(self.now(), directory))? {
            Some(entry) => {
                for (group, roster) in entry.placings() {
                    tracing::info!(%group, roster = roster.join(","), "placing a group");
                }
                self.broadcast_entry(view, entry).await
            }
            None => Ok(()),
        }
    }

    /// A server with an empty disk or an old copy does not know where to report. Nor does one that an
    /// interrupted adoption has sent to a directory which never started.
    async fn call_the_silent(&self, client: impl Fn() -> Client) {
        loop {
            sleep(REPORT_EVERY).await;
            let found = self.as_controller(|it, directory| {
                (directory.record().clone(), it.silent(self.now(), directory))
            });
            let Ok((record, silent)) = found else { continue };
            let (client, version) = (client(), record.version());
            let looks = Vec::from_iter(
                silent.iter().filter_map(|it| Some((Port::of(&record, it)?, Request::Look(None)))),
            );
            let (mut looks, mut gifts) = (client.ask_ports::<Answer>(looks), Vec::new());
            while let Some(Ok((port, answer))) = looks.join_next().await {
                let Some((server, disk)) = port.server.clone().zip(answer.ok()) else { continue };
                if disk.promise > version.generation || disk.casts_doubt_on(&record) {
                    let report = Report { disk, ..Report::default() };
                    let _ = self.as_controller(|it, directory| {
                        it.handle_report(self.now(), directory, &server, report)
                    });
                } else if disk.version < Some(version) {
                    gifts.push((port, Request::Take(Offer::lending(record.clone()))));
                }
            }
            client.ask_ports::<()>(gifts).join_all().await;
        }
    }
}
