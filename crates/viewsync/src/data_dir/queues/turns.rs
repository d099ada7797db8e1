//! Whether a group's slow line next tends its log, or carries out a request.

use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

pub(super) const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(500);
/// So that an idle group's figures are fresh.
const TEND_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq)]
pub(super) enum Turn<R> {
    Tend,
    Request(R),
}

pub(super) struct Turns<R> {
    requests: mpsc::UnboundedReceiver<R>,
    has_just_tended: bool,
}

impl<R> Turns<R> {
    pub fn new(requests: mpsc::UnboundedReceiver<R>) -> Turns<R> {
        Turns { requests, has_just_tended: false }
    }

    /// `None` once there will be no more requests.
    pub async fn next(&mut self, needs_tending: &Notify, has_room: bool) -> Option<Turn<R>> {
        let rest = if has_room { TEND_EVERY } else { LOOK_FOR_ROOM_EVERY };
        // On a slow disk a growing log always needs tending, and only a checkpoint ends its growth.
        let may_tend = has_room && (!self.has_just_tended || self.requests.is_empty());
        let turn = tokio::select! {
            biased;
            () = needs_tending.notified(), if may_tend => Turn::Tend,
            next = self.requests.recv() => Turn::Request(next?),
            () = sleep(rest) => Turn::Tend,
        };
        self.has_just_tended = matches!(turn, Turn::Tend);
        Some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::Turn::{Request, Tend};
    use super::*;

    #[tokio::test]
    async fn a_log_that_always_needs_tending_takes_turns_with_the_writes_of_its_checkpoint() {
        let ((writes, requests), needs_tending) = (mpsc::unbounded_channel(), Notify::new());
        let (mut turns, mut taken) = (Turns::new(requests), Vec::new());
        (1..=2).for_each(|it| writes.send(it).unwrap());
        for _ in 0..6 {
            needs_tending.notify_one();
            taken.push(turns.next(&needs_tending, true).await.unwrap());
        }
        assert_eq!(taken, [Tend, Request(1), Tend, Request(2), Tend, Tend]);
    }
}
