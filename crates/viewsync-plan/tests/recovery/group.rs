//! A cache group of one real replica, whose broadcasts are stable at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use viewsync_owners::{Input, Network, Receipt};
use viewsync_plan::settings;
use viewsync_proto::{
    Configuration, Epoch, Format, Name, Origin, Refusal, SendError, Time, View, ViewId,
};
use viewsync_replica::*;

use crate::views::{template, view_like};

struct Stable;

impl Receipt for Stable {
    fn has_reached(&mut self, _: Stage, _: &Waker) -> bool {
        true
    }

    fn refusal(&self) -> Option<Refusal> {
        None
    }
}

#[derive(Default)]
struct Wire {
    broadcasts: Vec<Vec<u8>>,
    is_loading: bool,
}

impl Network for Wire {
    fn broadcast(&mut self, _: ViewId, message: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
        self.broadcasts.push(message.into());
        Ok(Box::new(Stable))
    }

    fn barrier(&mut self, _: ViewId) -> Box<dyn Receipt> {
        Box::new(Stable)
    }

    fn tell(&mut self, _: &Name, _: Bytes) {}

    fn distance(&self, _: &Name) -> Duration {
        Duration::ZERO
    }

    fn resign(&mut self) {
        panic!("a replica resigns");
    }

    fn is_loading(&self) -> bool {
        self.is_loading
    }

    fn stop_acknowledging(&mut self) {
        panic!("a replica cannot apply its own decision");
    }
}

#[derive(Default)]
pub struct Server {
    pub may_have_moved_keys: AtomicBool,
}

impl Surroundings for Server {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }

    fn has_one_group(&self) -> bool {
        false
    }

    fn may_have_moved_keys(&self) -> bool {
        self.may_have_moved_keys.load(Relaxed)
    }
}

/// How an epoch begins.
pub struct Start<'a> {
    pub round: u64,
    pub origin: Origin,
    pub app: &'a [u8],
    pub is_app_in_doubt: bool,
    pub state: &'a [Bytes],
}

pub struct Group {
    pub replica: Replica,
    pub server: Arc<Server>,
    /// For other groups.
    pub outbox: Vec<(Name, Instruction)>,
    pub view: View,
    wire: Wire,
    now: Moment,
    tokens: u64,
    answer: Option<Answer>,
}

impl Group {
    pub fn start(name: &Name, start: Start) -> Group {
        thread_local!(static TEMPLATE: Arc<View> = template());
        let (server, now) = (Arc::<Server>::default(), Moment { wall_us: 1 << 50, steady_us: 1 });
        let id =
            ViewId { epoch: Epoch { round: start.round, nonce: start.round << 32 }, number: 0 };
        let mut view = View::clone(&TEMPLATE.with(|it| view_like(it, id, 1)));
        (view.origin, view.app_settings_in_doubt) = (start.origin, start.is_app_in_doubt);
        let config = Config {
            server: view.members[0].server.clone(),
            group: name.clone(),
            seed: start.round,
            read_settings: |it| settings::agreed(it).map_err(|why| why.to_string()),
            surroundings: server.clone(),
            long_requests: Default::default(),
        };
        let (replica, wire) = (Replica::new(config, 64 << 20, now), Wire::default());
        let tokens = start.round << 32;
        let mut group =
            Group { replica, server, outbox: Vec::new(), view, wire, now, tokens, answer: None };
        if !start.state.is_empty() {
            group.wire.is_loading = true;
            group.handle(Input::Reset);
            start.state.iter().for_each(|it| group.handle(Input::SnapshotPart(it)));
            group.handle(Input::SnapshotEnd);
            group.wire.is_loading = false;
        }
        group.agree_on(start.app);
        group
    }

    fn handle(&mut self, event: Input) {
        self.replica.handle_event(&mut self.wire, self.now, event);
    }

    pub fn agree_on(&mut self, app: &[u8]) {
        let roster = Configuration::new([self.view.members[0].server.clone()]);
        self.view.configuration =
            Configuration { app: app.to_vec().into(), format: Format::V8, ..roster }.into();
        self.view.id.number += 1;
        let view = &Arc::new(self.view.clone());
        self.handle(Input::View { view, me: &view.members[0] });
        self.run(0);
    }

    pub fn snapshot(&self) -> Vec<Bytes> {
        self.replica.snapshot(self.now).collect()
    }

    /// Lets this much time pass, and does all that it can.
    pub fn run(&mut self, ms: i64) {
        self.now = Moment {
            wall_us: self.now.wall_us + 1000 * ms,
            steady_us: self.now.steady_us + 1000 * ms,
        };
        loop {
            self.replica.poll(&mut self.wire, self.now);
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Answer(_, answer) => self.answer = Some(answer),
                    Output::Instruct(to, instruction) => self.outbox.push((to, instruction)),
                    _ => {}
                }
            }
            if self.wire.broadcasts.is_empty() {
                return;
            }
            let from = &self.view.members[0].clone();
            for payload in &std::mem::take(&mut self.wire.broadcasts) {
                self.handle(Input::Message { from, payload });
            }
        }
    }

    fn ask(&mut self, caller: Caller, encode: impl FnOnce(&mut Vec<u8>)) -> (Vec<u8>, KnownEra) {
        let (mut requests, mut era) = (Vec::new(), KnownEra::default());
        encode(&mut requests);
        self.tokens += 1;
        let (term, run) = (
            Term { view: self.view.id, partition: 0, number: 0 },
            Run { caller, requests: requests.into() },
        );
        let gained = Some(self.replica.report().record.gained);
        self.replica
            .submit(self.tokens, Batch { gained, ..Batch::new(self.tokens, 1, term, vec![run]) });
        for _ in 0..10_000 {
            self.run(1);
            if let Some(answer) = self.answer.take() {
                let Answer::Replies(replies, age) = answer else { panic!("it answers {answer:?}") };
                era.hear(age, self.now.steady(), self.now.steady());
                return (replies.bytes().to_vec(), era);
            }
        }
        panic!("a group does not answer");
    }

    /// The reply, which is empty if the request is turned back.
    pub fn command(&mut self, words: &[&str]) -> String {
        let (reply, _) = self.ask(Caller::default(), |out| request::command(out, words));
        String::from_utf8_lossy(&reply).trim().into()
    }

    pub fn instruct(&mut self, instruction: &Instruction) -> Option<Report> {
        Report::from_reply(
            &self.ask(Caller::default(), |out| request::instruction(out, instruction)).0,
        )
    }

    /// Returns whether it has opened.
    pub fn resume(&mut self) -> bool {
        let Some(Trouble::Halted(epoch)) = self.replica.trouble() else { return false };
        let question = Instruction::Report(Serial::default());
        let (_, era) = self.ask(Caller::default(), |out| request::instruction(out, &question));
        let opened: Time = self.now.steady() + Duration::from_millis(1);
        let caller = Caller { operator: Some(era.operator(opened, None)), ..Caller::default() };
        self.ask(caller, |out| request::resume(out, epoch)).0 == b"+OK\r\n"
    }
}
