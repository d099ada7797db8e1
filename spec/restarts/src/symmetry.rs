//! Hashes a state so that it makes no difference which server has which name.
//!
//! The search knows a state by its 64-bit hash, so it visits only one of up to 120 that are alike.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;

use crate::set::{MAX_SERVERS, Set};
use crate::state::{Ballot, Replica, Send, State, View, ViewId};

impl Hash for State {
    // Every struct is taken apart in full, so that a new field cannot be left out unnoticed.
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let State { servers, views, ballots, epoch, send, told, faults_left, violation } = self;
        // For each server, one bit for each set in the state.
        let mut roles = [0u128; MAX_SERVERS];
        let mut add = |sets: &[Set]| {
            for (server, role) in roles.iter_mut().enumerate() {
                let bits = sets.iter().fold(0, |bits, set| bits << 1 | u8::from(set.has(server)));
                *role = *role << sets.len() | u128::from(bits);
            }
        };

        let Send { view, sender, acknowledged, early, is_freed } = *send;
        (epoch, faults_left, violation, byte(view), byte(*told), is_freed, views.len())
            .hash(hasher);
        add(&[sender, acknowledged, early]);
        for &view in views {
            let View {
                epoch,
                number,
                roster,
                members,
                joiners,
                unresumed,
                is_durable,
                has_sole_survivor,
                has_send,
                admits_loss,
                successor,
            } = view;
            let [a, b, c, d] = [is_durable, has_sole_survivor, has_send, admits_loss].map(u8::from);
            hasher.write_u64(u64::from_le_bytes([epoch, number, byte(successor), a, b, c, d, 0]));
            add(&[roster, members, joiners, unresumed]);
        }
        for &Ballot { view, round, value, acceptors, unresumed, reusers } in ballots {
            hasher.write_u32(u32::from_le_bytes([view.0.get(), round, value.0.get(), 0]));
            add(&[acceptors, unresumed, reusers]);
        }
        let each = servers.iter().zip(roles).map(|it| FixedState::default().hash_one(it));
        hasher.write_u64(each.fold(0, u64::wrapping_add));
    }
}

/// As one word, since hashing is most of the search's work.
impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Replica {
            view,
            in_place,
            holding,
            promised,
            has_unsynced_promise,
            accepted,
            ready_for,
            entered_resumed,
            confirmed,
            is_spent,
        } = *self;
        let (round, value) = accepted.unzip();
        let flags = u8::from(in_place)
            | u8::from(entered_resumed) << 1
            | u8::from(is_spent) << 2
            | u8::from(has_unsynced_promise) << 3;
        let [view, value, ready_for, confirmed] = [view, value, ready_for, confirmed].map(byte);
        let round = round.unwrap_or(0);
        hasher.write_u64(u64::from_le_bytes([
            view,
            value,
            ready_for,
            confirmed,
            round,
            promised,
            holding as u8,
            flags,
        ]));
    }
}

fn byte(id: Option<ViewId>) -> u8 {
    id.map_or(0, |it| it.0.get())
}
