//! Sending requests on to the group that their piece has moved to.
//!
//! An owner stops a run at a request for a piece that it has given away, and says where that is. A backlog changes
//! groups only while none of it is in a batch, so a request that is in doubt stays with the group that can settle that.
//! A connection starts nothing new until all that it began before a move is answered. So all its requests for one piece
//! are always in one backlog, in order.

use std::collections::BTreeMap;

use bytes::BytesMut;
use viewsync_engine::{CROSS_SLOT, Route};
use viewsync_replica::request::{self, Destination};

use super::Connection;
use super::backlog::{Backlog, Kind, Request};
use super::renewal::{Division, divide};
use crate::net::{GroupId, Net};
use crate::{ClientId, Stats};

/// A request, or the parts of one whose keys are no longer in one group.
type Parts = Vec<(GroupId, Request, BytesMut)>;

impl Connection {
    /// Call it only while the connection has no run under way for this group.
    pub fn rehome(
        &mut self,
        net: &Net,
        stats: &mut Stats,
        from: GroupId,
        ready: &mut Vec<(GroupId, ClientId)>,
    ) {
        let (moves, client) = (net.groups.moves(), self.id());
        let Some(backlog) = self.backlogs.get_mut(&from).filter(|it| it.moves != moves) else {
            return;
        };
        backlog.moves = moves;
        let mut homes = BTreeMap::<GroupId, Vec<_>>::new();
        for (request, encoded) in backlog.take_unsent() {
            match self.place(net, from, request, encoded) {
                Ok(parts) => parts.into_iter().for_each(|(id, request, encoded)| {
                    homes.entry(id).or_default().push((request, encoded))
                }),
                Err(why) => {
                    self.finish(net, stats, from, request, format!("-{why}\r\n").as_bytes())
                }
            }
        }
        for (id, mut requests) in homes {
            for (request, _) in requests.iter().filter(|_| id != from) {
                tracing::debug!("sent a request on to its piece's new group");
                self.listening.move_reads(request.slot, from, id);
                if request.writes {
                    self.written_groups.insert(id, ());
                }
            }
            let backlog = self.backlogs.get_or_insert_with(id, || {
                ready.push((id, client));
                Backlog::placed_at(moves)
            });
            // Only the oldest request is sure to be given room for its reply.
            requests.extend(backlog.take_unsent());
            requests.sort_by_key(|it| it.0.slot);
            for (request, encoded) in requests {
                backlog.requests.push_back(request);
                backlog.encoded.extend_from_slice(&encoded);
            }
        }
    }

    fn place(
        &mut self,
        net: &Net,
        from: GroupId,
        request: Request,
        encoded: BytesMut,
    ) -> Result<Parts, String> {
        let route = match request.kind {
            // A probe stands for its command, which cannot be divided.
            Kind::Command(it) if !self.is_probe(request.slot) => it.route,
            _ => Route::OneGroup,
        };
        let to = match request::destination(&encoded) {
            Destination::Keys(keys) => {
                let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
                let place =
                    |key: &&[u8]| net.groups.place(key).ok_or_else(|| net.groups.homeless(key));
                let homes = keys.iter().map(|it| Ok(place(it)?.group));
                let homes = homes.collect::<Result<Vec<_>, &str>>()?;
                match homes.iter().all(|it| *it == homes[0]) {
                    true => homes[0],
                    false if route == Route::EachKey => {
                        return Ok(self.split_by_keys(request, &encoded, &keys, &homes));
                    }
                    false => {
                        return self
                            .split_renewal(request, &encoded, &homes)
                            .ok_or(CROSS_SLOT.text().into());
                    }
                }
            }
            Destination::Piece(piece) => match &net.groups.parts_of(&piece)[..] {
                [] => from,
                parts @ [(first, _), ..] if parts.iter().all(|it| it.0 == *first) => *first,
                // A script with no key runs with the first.
                parts => {
                    let parts = if route == Route::EveryGroup { parts } else { &parts[..1] };
                    let parts = parts.iter().map(|(id, piece)| {
                        (*id, encode(|out| request::for_piece(out, &encoded, piece)))
                    });
                    return Ok(self.split(request, parts.collect(), &[]));
                }
            },
            Destination::FirstPiece => net.groups.first_piece().map_or(from, |it| it.0),
            Destination::Fixed => heir(net, from, request, &encoded).unwrap_or(from),
        };
        Ok(vec![(to, request, encoded)])
    }

    fn split_by_keys(
        &mut self,
        request: Request,
        encoded: &[u8],
        keys: &[&[u8]],
        homes: &[GroupId],
    ) -> Parts {
        let mut groups = homes.to_vec();
        groups.sort_unstable();
        groups.dedup();
        let part = |id: &GroupId| {
            let own = keys.iter().zip(homes).filter(|it| it.1 == id).map(|it| *it.0);
            (*id, encode(|out| request::for_keys(out, encoded, &Vec::from_iter(own))))
        };
        let order = Vec::from_iter(homes.iter().map(|id| groups.partition_point(|it| it < id)));
        self.split(request, groups.iter().map(part).collect(), &order)
    }

    fn split_renewal(
        &mut self,
        request: Request,
        encoded: &[u8],
        homes: &[GroupId],
    ) -> Option<Parts> {
        let words = request::words(encoded);
        let Division { parts, order } = divide(&words, homes)?;
        let parts = parts.iter().map(|(id, words)| {
            let arguments = Vec::from_iter(words[1..].iter().map(Vec::as_slice));
            (*id, encode(|out| request::for_keys(out, encoded, &arguments)))
        });
        Some(self.split(request, parts.collect(), &order))
    }

    /// `order` has, for each of the request's keys, the part that it is now in.
    fn split(&mut self, whole: Request, parts: Vec<(GroupId, BytesMut)>, order: &[usize]) -> Parts {
        let groups = Vec::from_iter(parts.iter().map(|it| it.0));
        let numbers = match whole.kind {
            _ if let Some(numbers) = self.renewals.split(&whole, &groups, order) => numbers,
            Kind::Command(command) if parts.len() > 1 => self
                .outbox
                .gather_at(whole.slot, command, order.len())
                .split(whole.part, parts.len(), order),
            _ => vec![whole.part],
        };
        self.queued_bytes -= whole.memory_bytes();
        self.unanswered_writes += usize::from(whole.writes) * (parts.len() - 1);
        let request = |((id, encoded), part): ((GroupId, BytesMut), u16)| {
            let sent_bytes = if part == whole.part { whole.sent_bytes } else { 0 };
            let request =
                Request { part, sent_bytes, encoded_bytes: encoded.len() as u32, ..whole };
            self.queued_bytes += request.memory_bytes();
            (id, request, encoded)
        };
        parts.into_iter().zip(numbers).map(request).collect()
    }
}

/// If `from` has been removed, the group that takes its place for a command that names no key.
fn heir(net: &Net, from: GroupId, request: Request, encoded: &[u8]) -> Option<GroupId> {
    let Kind::Command(command) = request.kind else { return None };
    match command.route {
        // Another group's keys would be listed twice.
        _ if net.groups[from].may_hold_keys() || command.is_listing() => None,
        Route::Channel => net.groups.home_of_channel(request::words(encoded).get(1)?),
        _ => net.groups.holders().first().copied(),
    }
}

fn encode(write: impl FnOnce(&mut BytesMut)) -> BytesMut {
    let mut encoded = BytesMut::new();
    write(&mut encoded);
    encoded
}
