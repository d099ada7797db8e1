//! Two servers' links, with a connection and datagrams between them, under weather that a seed decides.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::packet::{MOST_ORIGINALS, Shard};
use super::parity::{self, Assembly};
use super::*;
use crate::link::{Lane, Notice};
use crate::name::Name;
use crate::settings::Config;
use crate::wire::{Message, Transfer};

const STEP: Duration = Duration::from_micros(250);
const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
struct Weather {
    /// Of single datagrams, and of whole writes.
    loss: f32,
    write_loss: f32,
    /// The chance that a datagram is held up, and that it comes again later.
    disorder: f32,
    /// The chance that a write holds up the connection, for up to 30 ms.
    tcp_stalls: f32,
    is_tcp_cut: bool,
    /// A longer datagram is dropped.
    most_bytes: Option<usize>,
    /// How long a byte takes on the wire that both share, and how long a datagram may wait for that.
    thin: Option<(Duration, Duration)>,
}

struct End {
    links: Links,
    id: ConnectionId,
    peer: Name,
    /// The length of each frame that is to be sent. Its bytes are all its number.
    lengths: Vec<usize>,
    sent: usize,
    received: usize,
    tcp_free_at: Uptime,
    wire_free_at: Uptime,
    tcp_bytes: usize,
    udp_bytes: usize,
    overflowed_bytes: usize,
}

struct Pair {
    now: Uptime,
    rng: fastrand::Rng,
    weather: Weather,
    ends: [End; 2],
    /// By when it is due: for which end, whether it is a datagram, and its bytes.
    in_flight: BTreeMap<(Uptime, usize), (usize, bool, Vec<u8>)>,
    posted: usize,
    lost: u32,
}

impl Pair {
    /// The connection is open, and has lost `lost` packets.
    fn new(seed: u64, lost: u32) -> Pair {
        let now = Uptime::default();
        let mut ends = [("a", "b"), ("b", "a")].map(|(me, peer)| {
            let (config, peer) = (Config::of(me.parse().unwrap()), peer.parse::<Name>().unwrap());
            let mut links = Links::new(&config, 1, fastrand::Rng::with_seed(seed));
            links.me.cluster = "cluster".parse().unwrap();
            links.set_peers(now, vec![[peer.clone()].into()]);
            End {
                links,
                id: ConnectionId(1),
                peer,
                lengths: Vec::new(),
                sent: 0,
                received: 0,
                tcp_free_at: now,
                wire_free_at: now,
                tcp_bytes: 0,
                udp_bytes: 0,
                overflowed_bytes: 0,
            }
        });
        ends[0].links.poll(now);
        ends[0].links.handle_connected(now, ends[0].id);
        ends[1].id = ends[1].links.handle_accepted(now, None);
        let (rng, weather) = (fastrand::Rng::with_seed(seed), Weather::default());
        let mut pair =
            Pair { now, rng, weather, ends, in_flight: BTreeMap::new(), posted: 0, lost };
        pair.run(10 * MS, |_| None);
        pair.run(30 * MS, |_| Some((0, 10)));
        pair
    }

    /// In each step, `load` may give one end a frame of some length to send.
    fn run(
        &mut self,
        span: Duration,
        mut load: impl FnMut(&mut fastrand::Rng) -> Option<(usize, usize)>,
    ) {
        let until = self.now + span;
        while self.now < until {
            self.now = self.now + STEP;
            load(&mut self.rng).into_iter().for_each(|(end, it)| self.ends[end].lengths.push(it));
            while let Some(first) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now)
            {
                let (to, is_datagram, bytes) = first.remove();
                self.receive(to, is_datagram, &bytes);
            }
            (0..2).for_each(|end| self.turn(end));
        }
    }

    fn receive(&mut self, to: usize, is_datagram: bool, bytes: &[u8]) {
        let [end, other] = self.ends.get_disjoint_mut([to, 1 - to]).unwrap();
        let End { links, id, received, .. } = end;
        let mut check = |_: &mut Links, _: &Source, _, _, mut pieces: Pieces| {
            let piece = pieces.next().unwrap().unwrap();
            assert_eq!(piece.number, *received as u64, "a frame is out of order");
            assert!(piece.bytes == vec![*received as u8; other.lengths[*received]]);
            *received += 1;
            Ok(())
        };
        match is_datagram {
            true => links.handle_datagram(self.now, *id, bytes, &mut check),
            false => links.handle_bytes(self.now, *id, bytes, check),
        }
    }

    /// It writes only when it is told to.
    fn turn(&mut self, from: usize) {
        let End { links, id, peer, lengths, sent, .. } = &mut self.ends[from];
        while *sent < lengths.len() && links.has_room(self.now, peer, Lane::Data(1)) {
            let mut frame = Frame::new(&Head::Group(1, &Message::Transfer(1, Transfer::Feed)));
            frame.push(0, *sent as u64, &vec![*sent as u8; lengths[*sent]].into());
            links.send_bulk(peer, Lane::Data(1), frame);
            *sent += 1;
        }
        links.look_for_loss(self.now, *id, || {
            Some(TcpCounts {
                sent: 1000 * self.lost.max(1),
                retransmitted: self.lost,
                ..Default::default()
            })
        });
        links.offer_datagrams(self.now, *id, [0; 2], 1448);
        links.poll(self.now);
        links.notices.retain(|it| !matches!(it, Notice::Drained));
        let (id, actions) = (*id, Vec::from_iter(links.actions.drain(..)));
        assert!(!actions.iter().any(|it| matches!(it, Action::Close(it) if *it == id)));
        if !actions.iter().any(|it| matches!(it, Action::Transmit(it) if *it == id)) {
            return;
        }
        let (mut batch, mut segments) = (Vec::new(), VecDeque::new());
        while self.ends[from].links.salt_of_peer(id).is_some()
            && let Some(length) = self.ends[from].links.poll_datagrams(self.now, id, &mut batch)
        {
            assert!(batch.len() < 64_000 && batch.len().is_multiple_of(length) && length <= 1448);
            let is_lost = self.rng.f32() < self.weather.write_loss;
            std::mem::take(&mut batch).chunks(length).for_each(|it| self.send(from, it, is_lost));
        }
        while self.ends[from].links.poll_transmit(id, &mut segments) {}
        let bytes = segments.make_contiguous().concat();
        if !bytes.is_empty() && !self.weather.is_tcp_cut {
            let is_stalled = self.rng.f32() < self.weather.tcp_stalls;
            let stall = MS * if is_stalled { self.rng.u32(..30) } else { 0 };
            let at = self.cross(from, bytes.len()) + stall;
            let end = &mut self.ends[from];
            (end.tcp_free_at, end.tcp_bytes) =
                (end.tcp_free_at.max(at), end.tcp_bytes + bytes.len());
            self.post(self.ends[from].tcp_free_at, (1 - from, false, bytes));
        }
    }

    fn send(&mut self, from: usize, datagram: &[u8], is_lost: bool) {
        let (end, Weather { loss, disorder, most_bytes, thin, .. }) =
            (&mut self.ends[from], self.weather);
        end.udp_bytes += datagram.len();
        if thin.is_some_and(|(_, queue)| end.wire_free_at > self.now + queue) {
            return end.overflowed_bytes += datagram.len();
        } else if is_lost
            || self.rng.f32() < loss
            || most_bytes.is_some_and(|it| datagram.len() > it)
        {
            return;
        }
        let at = self.cross(from, datagram.len());
        for _ in 0..1 + usize::from(self.rng.f32() < disorder) {
            let late = if self.rng.f32() < disorder { self.rng.u32(..200) } else { 0 };
            self.post(at + STEP * late, (1 - from, true, datagram.to_vec()));
        }
    }

    fn cross(&mut self, from: usize, bytes: usize) -> Uptime {
        let takes = self.weather.thin.map_or(Duration::ZERO, |(each, _)| each * bytes as u32);
        let free_at = &mut self.ends[from].wire_free_at;
        *free_at = self.now.max(*free_at) + takes;
        *free_at + MS / 2
    }

    fn post(&mut self, at: Uptime, arrival: (usize, bool, Vec<u8>)) {
        self.posted += 1;
        self.in_flight.insert((at, self.posted), arrival);
    }

    /// The first end sends 16 MB a second, in frames of 20 KB.
    fn stream(&mut self, span: Duration) {
        let mut steps = (0..5).cycle();
        self.run(span, |_| (steps.next() == Some(0)).then_some((0, 20_000)));
    }

    fn transport(&self) -> Transport {
        self.ends[0].links.status(self.now)[0].transport
    }

    fn has_all_arrived(&self) -> bool {
        (0..2).all(|it| self.ends[it].lengths.len() == self.ends[1 - it].received)
    }
}

#[test]
fn frames_arrive_once_and_in_order_in_any_weather() {
    let seeds = std::env::var("WEATHER_SEEDS").map_or(200, |it| it.parse().unwrap());
    let (mut tcp_bytes, mut udp_bytes) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut pair = Pair::new(seed, 1);
        for _ in 0..12 {
            let rng = &mut pair.rng;
            let mut chance = |most: f32| if rng.bool() { 0.0 } else { most * rng.f32().powi(3) };
            pair.weather = Weather {
                loss: chance(0.3),
                write_loss: chance(1.5),
                disorder: chance(0.3),
                tcp_stalls: chance(1.0),
                most_bytes: (chance(1.0) > 0.5).then_some(1000),
                ..Weather::default()
            };
            let (busy, most_log) = (rng.f32().powi(3), rng.u32(1..19));
            let span = MS * rng.u32(1..100);
            pair.run(span, |rng| {
                let longest = 1 << rng.u32(..=most_log);
                (rng.f32() < busy).then(|| (rng.usize(..2), rng.usize(..longest)))
            });
        }
        // The weather stays, and nothing more is sent that could show a gap.
        pair.run(1000 * MS, |_| None);
        assert!(pair.has_all_arrived());
        tcp_bytes += pair.ends[0].tcp_bytes;
        udp_bytes += pair.ends[0].udp_bytes;
    }
    assert!(udp_bytes > tcp_bytes / 4 && tcp_bytes > udp_bytes / 4, "{tcp_bytes} {udp_bytes}");
}

#[test]
fn parity_mends_ordinary_loss_at_a_small_cost() {
    for (loss, most_cost) in [(0.001, 1.2), (0.01, 1.3), (0.03, 1.45)] {
        let mut pair = Pair::new(1, 1);
        pair.weather.loss = loss;
        pair.stream(100 * MS);
        (pair.ends[0].tcp_bytes, pair.ends[0].udp_bytes) = (0, 0);
        pair.stream(2000 * MS);
        let End { tcp_bytes, udp_bytes, .. } = pair.ends[0];
        assert_eq!(pair.transport(), Transport::Datagrams);
        assert!(tcp_bytes < 60_000, "{tcp_bytes} bytes took TCP at {loss}");
        assert!(udp_bytes as f64 / 32e6 < most_cost, "{udp_bytes} bytes at {loss}");
    }
}

#[test]
fn a_path_that_loses_nothing_has_no_datagrams_or_gives_them_up() {
    let mut pair = Pair::new(1, 0);
    pair.stream(100 * MS);
    assert_eq!((pair.transport(), pair.ends[0].udp_bytes), (Transport::Tcp, 0));

    let mut pair = Pair::new(1, 1);
    let transports = [50, 20].map(|seconds| {
        pair.run(seconds * 1000 * MS, |rng| (rng.u8(..) == 0).then_some((0, 100)));
        pair.transport()
    });
    assert_eq!(transports, [Transport::Datagrams, Transport::Tcp]);
}

#[test]
fn a_server_of_0_3_0_and_a_relayed_one_are_offered_nothing() {
    let changes: [fn(&mut Connection); 3] =
        [|_| {}, |it| it.format = Format::V7, |it| it.via = "c".parse().ok()];
    let wanted = changes.map(|change| {
        let Pair { ends: [End { mut links, id, .. }, _], .. } = Pair::new(1, 0);
        links
            .connections
            .entry(id)
            .and_modify(change)
            .and_modify(|it| it.datagrams.has_lost = true);
        links.wants_datagrams(id)
    });
    assert_eq!(wanted, [true, false, false]);
}

#[test]
fn a_path_that_drops_all_datagrams_or_the_large_ones_uses_tcp_until_it_is_mended() {
    for most_bytes in [0, 1000] {
        let mut pair = Pair::new(1, 1);
        pair.stream(100 * MS);
        pair.weather.most_bytes = Some(most_bytes);
        pair.stream(2000 * MS);
        pair.run(2 * MS, |_| None);
        assert!(pair.has_all_arrived());
        assert_eq!(pair.transport(), Transport::UdpBlocked);
        pair.weather.most_bytes = None;
        pair.stream(3000 * MS);
        assert_eq!(pair.transport(), Transport::Datagrams);
    }
}

#[test]
fn datagrams_do_not_stand_in_for_a_connection_that_is_cut() {
    let mut pair = Pair::new(1, 1);
    pair.stream(100 * MS);
    pair.weather.is_tcp_cut = true;
    let End { links, peer, .. } = &mut pair.ends[0];
    links.watch(pair.now, peer);
    pair.stream(60 * MS);
    let received = pair.ends[1].received;
    pair.stream(100 * MS);
    assert_eq!((pair.transport(), pair.ends[1].received), (Transport::Tcp, received));
}

/// So that its counts show a bad cable, and its congestion control rules a full link.
#[test]
fn heavy_loss_and_a_full_link_are_left_to_tcp() {
    let thin =
        |queue| Weather { thin: Some((Duration::from_nanos(100), queue)), ..Weather::default() };
    for weather in [Weather { loss: 0.2, ..Weather::default() }, thin(MS), thin(500 * MS)] {
        let mut pair = Pair::new(1, 1);
        pair.stream(100 * MS);
        (pair.weather, pair.ends[0].udp_bytes) = (weather, 0);
        pair.stream(1000 * MS);
        let End { tcp_bytes, udp_bytes, .. } = pair.ends[0];
        assert!(
            udp_bytes < tcp_bytes / 4,
            "{udp_bytes} bytes of datagrams, and {tcp_bytes} of TCP"
        );
    }
}

#[test]
fn datagrams_that_were_lost_heavily_are_not_tried_again_until_tcp_loses_a_packet() {
    let mut pair = Pair::new(1, 1);
    pair.stream(100 * MS);
    pair.weather.loss = 0.2;
    pair.stream(2000 * MS);
    (pair.weather, pair.ends[0].udp_bytes) = (Weather::default(), 0);
    pair.stream(3000 * MS);
    assert_eq!(pair.ends[0].udp_bytes, 0);
    pair.lost += 1;
    pair.stream(3000 * MS);
    assert_eq!(pair.transport(), Transport::Datagrams);
}

/// The transport after a loss under some `pressure`, and again once that and any queue have gone.
fn transports_after(pressure: fn(&mut Links, Uptime), queue: Duration) -> [Transport; 2] {
    let mut pair = Pair::new(1, 0);
    for millis in 0..500 {
        pair.lost = if millis > 200 { 2 } else { 0 };
        pair.ends[0].wire_free_at = pair.now + queue;
        pressure(&mut pair.ends[0].links, pair.now);
        pair.run(MS, |rng| (rng.u8(..8) == 0).then_some((0, 100)));
    }
    let under_pressure = pair.transport();
    pair.run(10_000 * MS, |rng| (rng.u8(..) == 0).then_some((0, 100)));
    [under_pressure, pair.transport()]
}

#[test]
fn under_pressure_what_a_queue_drops_brings_no_parity_and_other_loss_does() {
    let late_pongs = |links: &mut Links, now| {
        for server in ["x", "y"] {
            let peer = links.peers.entry(server.parse().unwrap()).or_default();
            (peer.pinged_at, peer.fastest) = (now, Some(MS));
            (peer.round_trip, peer.earlier_round_trip) = (30 * MS, 30 * MS);
        }
    };
    assert_eq!(transports_after(late_pongs, 10 * MS), [Transport::Tcp; 2]);
    assert_eq!(transports_after(late_pongs, Duration::ZERO), [Transport::Datagrams; 2]);
}

#[test]
fn a_late_machine_gets_parity_though_its_probes_are_late() {
    let late_timers = |links: &mut Links, now| links.slowness.record_timer(now, 20 * MS);
    assert_eq!(transports_after(late_timers, 10 * MS), [Transport::Datagrams; 2]);
}

#[test]
fn a_datagram_is_taken_once_however_late_it_comes_again() {
    let mut receiver = receiver::Receiver::new();
    let numbers = [0, 1, 1, 3, 2, 2, 3, 130, 3, 2, 4, 1000, 130, 999, u64::MAX, 1000];
    let taken = Vec::from_iter(numbers.into_iter().filter(|&it| receiver.admit(it)));
    assert_eq!(taken, [1, 3, 2, 130, 4, 1000, 999, u64::MAX]);
}

#[test]
fn any_shards_rebuild_a_block_if_they_are_as_many_as_its_own() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let longest = rng.usize(1..=MOST_ORIGINALS * 458);
        let block = Bytes::from_iter((0..rng.usize(1..=longest)).map(|_| rng.u8(..)));
        let (shape, mut shards) = (parity::shape(block.len(), 458, rng.f32() / 4.0), Vec::new());
        parity::encode(&block, shape, |bytes| {
            let padding = vec![0; shape.shard_bytes - bytes.len()];
            shards.push((shards.len(), [bytes, &padding].concat()));
        });
        rng.shuffle(&mut shards);
        let mut assembly = Assembly::new(shape);
        let add = |(index, bytes): &(_, Vec<u8>)| {
            assembly.add(Shard { block: 0, shape, index: *index, bytes })
        };
        let rebuilt = shards[..shape.originals()].iter().filter_map(add);
        assert!(rebuilt.eq([block]));
    }
}
