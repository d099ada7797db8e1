//! All that an [`Ownership`](crate::Ownership) can do to the world. The library and the simulator each provide it.

use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{Name, Refusal, SendError, ViewId};

use crate::assignment::Stage;

/// One server's place in one group. No call may block.
pub trait Network {
    /// Broadcasts a message that is tied to this view. After [`SendError::Full`], the driver polls again once there is room.
    fn broadcast(&mut self, view: ViewId, message: &[u8]) -> Result<Box<dyn Receipt>, SendError>;

    /// The same, for a rare small message that must go out even if the group's disks are full.
    fn broadcast_from_reserve(
        &mut self,
        view: ViewId,
        message: &[u8],
    ) -> Result<Box<dyn Receipt>, SendError> {
        self.broadcast(view, message)
    }

    /// Begins a barrier. Once that has passed, its receipt has reached every stage.
    fn barrier(&mut self, view: ViewId) -> Box<dyn Receipt>;

    /// Sends a notice to one server, for its part in the same group. It may be lost.
    fn tell(&mut self, server: &Name, notice: Bytes);

    /// The round trip that the path to a server needs.
    fn distance(&self, server: &Name) -> Duration;

    /// How late this server and its peers have lately been, for want of CPU or network.
    fn lateness(&self) -> Duration {
        Duration::ZERO
    }

    /// How long this server's wake-ups wait for a processor, on average. It is the sign to batch more.
    fn steady_lateness(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether the snapshot that is arriving comes from this server's own disk, and not from a donor.
    fn is_loading(&self) -> bool {
        false
    }

    /// Gives up this server's place, or the snapshot that it is being given.
    fn resign(&mut self);

    /// Until the next [`Input::Reset`](crate::Input::Reset), no event counts as delivered here, not even the present
    /// one, and no snapshot is given. So nothing becomes stable while this server is a member.
    fn stop_acknowledging(&mut self);

    /// Has the driver poll again. One that polls whenever anything happens needs none.
    fn waker(&self) -> &Waker {
        Waker::noop()
    }
}

/// What has become of a broadcast or a barrier.
pub trait Receipt: Send + Sync {
    /// Whether it has come this far. If not, the waker is woken when it has, or is refused.
    fn has_reached(&mut self, stage: Stage, waker: &Waker) -> bool;

    /// Why it was refused, if it has been.
    fn refusal(&self) -> Option<Refusal>;
}
