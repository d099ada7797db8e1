//! For tests of one part of a group: a [`Context`] with open links, and a record of what is sent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::context::{Context, Host, Label};
use super::stream::Streams;
use crate::action::{Action, ConnectionId, GroupId};
use crate::chunk::{Chunk, OpenChunk};
use crate::link::Links;
use crate::name::Name;
use crate::ranks::Rank;
use crate::settings::{Config, Settings};
use crate::time::Time;
use crate::timing::Timing;
use crate::view::View;
use crate::view::tests::view_of;
use crate::wire::{self, Deframer, Frame, Head, Hello, InView, Message, Pieces, Proposal};

/// Every rig has these servers, and its view is the first few of them.
const ROSTER: &str = "abcdefghijkl";
pub(crate) const A: Rank = 0;
pub(crate) const B: Rank = 1;
pub(crate) const C: Rank = 2;
pub(crate) const D: Rank = 3;
pub(crate) const E: Rank = 4;

pub(crate) struct Rig {
    pub now: Time,
    pub view: Arc<View>,
    deadline: Time,
    label: Label,
    host: Host,
    links: Links,
    connections: Vec<(Rank, ConnectionId)>,
}

/// The sender and number of each chunk in a frame.
type Numbers = Vec<(Rank, u64)>;

/// One frame that has been sent.
pub(crate) struct Sent {
    pub to: Rank,
    pub body: InView,
    pub chunks: Numbers,
}

impl Rig {
    /// The member `me` of a view of this size.
    pub fn new(size: usize, me: Rank) -> Rig {
        let (now, settings) = (Time::default(), Settings::default());
        let view = View { window_bytes: settings.window_bytes(), ..view(size) };
        let config = Config {
            cluster: name(A),
            server: name(me),
            seed: 1,
            settings,
            wall_clock: Duration::ZERO,
        };
        let rng = fastrand::Rng::with_seed(1);
        let mut links = Links::new(&config, 1, rng.clone());
        let uptime = links.clock.read(now);
        links.set_peers(uptime, vec![view.configuration.roster.iter().cloned().collect()]);
        let connect = |rank| {
            let (id, mut hello) = (links.handle_accepted(uptime, None), Vec::new());
            Hello { cluster: name(A), server: name(rank), process: 1, generation: 1, via: None }
                .encode(&mut hello);
            links.handle_bytes(uptime, id, &hello, |_, _, _, _, _| Ok(()));
            links.poll_transmit(id, &mut VecDeque::new());
            (rank, id)
        };
        let connections = (0..ROSTER.len()).filter(|&rank| rank != me).map(connect).collect();
        let host = Host {
            are_rivals: std::sync::Arc::new(|_, _| false),
            fences: Some(Default::default()),
            format_of_new_groups: crate::Format::OLDEST,
            warrants: None,
            server: name(me),
            process: 1,
            settings,
            rng,
            actions: VecDeque::new(),
            last_stay: 1,
            wall_clock: Default::default(),
            peers_changed: false,
            zones: Default::default(),
            keeps_files: false,
            files: Default::default(),
            awaiting_room: Default::default(),
            without_primary: Default::default(),
        };
        let label = Label { id: GroupId(1), name: name(A), key: 1 };
        Rig { now, view: Arc::new(view), deadline: Time::NEVER, label, host, links, connections }
    }

    /// Begins a poll, which forgets the last one's timers.
    pub fn cx(&mut self) -> Context<'_> {
        self.deadline = Time::NEVER;
        let Rig { now, label, host, links, deadline, .. } = self;
        Context::new(*now, label, Timing::default(), host, links, deadline)
    }

    pub fn wait(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
    }

    /// As [`Rig::wait`], but this server does not run meanwhile.
    pub fn stall(&mut self, millis: u64) {
        self.links.clock.sleep_until(self.now, Duration::ZERO);
        self.wait(millis);
        self.links.clock.wake(self.now);
    }

    /// How many milliseconds from now the last poll asked to be woken.
    pub fn timer(&self) -> Option<u128> {
        (self.deadline != Time::NEVER).then(|| (self.deadline - self.now).as_millis())
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        self.host.actions.drain(..).collect()
    }

    /// All that has been sent in a view since the last call, in order of recipient.
    pub fn take_sent(&mut self) -> Vec<Sent> {
        let in_view = |(to, message, chunks)| match message {
            Message::InView(_, body) => Some(Sent { to, body, chunks }),
            _ => None,
        };
        self.take_frames().into_iter().filter_map(in_view).collect()
    }

    /// The numbers of the items that have been fed to learners since the last call.
    pub fn take_fed(&mut self) -> Vec<u64> {
        let fed = self.take_frames().into_iter().filter(|it| matches!(it.1, Message::Transfer(..)));
        fed.flat_map(|(_, _, items)| items).map(|(_, number)| number).collect()
    }

    /// Each frame's recipient and message, and what it carries.
    fn take_frames(&mut self) -> Vec<(Rank, Message, Numbers)> {
        let mut sent = Vec::new();
        for &(to, id) in &self.connections {
            let mut segments = VecDeque::new();
            while self.links.poll_transmit(id, &mut segments) {}
            let (bytes, mut deframer) = (Vec::from(segments).concat(), Deframer::default());
            let mut rest = &bytes[..];
            while let Some(frame) = deframer.next(&mut rest, None).unwrap() {
                if let (Head::Group(_, message), pieces) = wire::parse(frame).unwrap() {
                    let chunks = pieces.flatten().map(|it| (it.tag.into(), it.number)).collect();
                    sent.push((to, message, chunks));
                }
            }
        }
        sent
    }

    /// Those who have been sent a message of this kind since the last call.
    pub fn take_recipients(&mut self, is_of_kind: fn(&InView) -> bool) -> Vec<Rank> {
        self.take_sent().iter().filter(|it| is_of_kind(&it.body)).map(|it| it.to).collect()
    }

    /// Streams that hold each sender's chunks up to these numbers, each with one small message.
    pub fn streams(&self, held: &[u64]) -> Streams {
        let mut streams = Streams::new(&self.view, self.view.window_bytes);
        for (sender, &last) in held.iter().enumerate() {
            (Streams::VIEW_CHUNK..last).for_each(|_| _ = streams.push(sender, chunk(8)));
        }
        streams
    }

    /// A proposal that keeps everyone, and names `holder` for all of its cut.
    pub fn proposal(&self, cut: &[u64], holder: Rank) -> Proposal {
        Proposal {
            next: Arc::new(View { id: self.view.id.next(), ..View::clone(&self.view) }),
            cut: cut.to_vec(),
            base: vec![Streams::VIEW_CHUNK; cut.len()],
            holders: vec![holder; cut.len()],
            changes: Vec::new(),
            all_have_room: true,
            delivered: None,
        }
    }
}

pub(crate) fn view(size: usize) -> View {
    view_of(&ROSTER[..size], ROSTER)
}

pub(crate) fn name(rank: Rank) -> Name {
    ROSTER[rank..=rank].parse().unwrap()
}

/// A chunk with one message of this size.
pub(crate) fn chunk(bytes: usize) -> Chunk {
    let mut open = OpenChunk::with_capacity(0);
    open.push(&vec![0; bytes]);
    open.close()
}

/// A frame's worth of chunks, as they come off the wire.
pub(crate) struct Arrival(Vec<u8>);

impl Arrival {
    /// Each is a sender and a number, and holds one message of this size.
    pub fn of(chunks: &[(Rank, u64)], bytes: usize) -> Arrival {
        let (mut frame, mut whole) = (Frame::new(&Head::Ping(Default::default())), Vec::new());
        for &(sender, number) in chunks {
            frame.push(sender as u8, number, chunk(bytes).bytes());
        }
        frame.finish(|segment| whole.extend(segment));
        Arrival(whole)
    }

    pub fn pieces(&self) -> Pieces<'_> {
        wire::parse(&self.0[size_of::<u32>()..]).unwrap().1
    }
}
