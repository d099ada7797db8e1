//! Every bound on size and number.

/// The largest command or transaction. The engine takes 12 MiB of writes.
pub(crate) const REQUEST_BYTES: usize = 16 << 20;
/// A transaction is encoded and decoded in one step each, during which its server is silent.
pub(crate) const TRANSACTION_COMMANDS: usize = 150_000;
/// The largest question or reply between routers: a largest request or reply, behind a batch of small ones.
pub const MAX_PEER_MESSAGE_BYTES: usize = 24 << 20;

/// The most that is read from a connection at once.
pub(crate) const READ_BYTES: usize = 64 << 10;
/// A full socket holds at least this much.
pub(crate) const FULL_SOCKET_BYTES: usize = 32 << 10;
/// A connection with less than this unanswered never waits for memory, and is never refused for a deadline.
pub(crate) const MODEST_BYTES: usize = viewsync_resp::MODEST_BYTES;
/// A connection with nothing unanswered can send a command of this size, whatever the others hold.
pub(crate) const SPARE_BYTES: usize = 320 << 10;
/// Beyond 2,048 connections it is less, so that it comes to this for all of them.
pub(crate) const ALL_SPARE_BYTES: usize = 2048 * SPARE_BYTES;
/// A connection with this much unanswered is not read from. It holds a full batch of small commands, and the next.
pub(crate) const WINDOW_BYTES: usize = 1 << 20;
/// The unanswered commands of all connections together.
pub(crate) const SHARED_BYTES: usize = 64 << 20;

/// The renewals of Redisson's locks that a server keeps for another try, which is about 200,000 locks.
pub(crate) const RENEWALS_BYTES: usize = 32 << 20;
/// The most watched keys of ended connections that a server remembers.
pub(crate) const LOST_WATCHES: usize = 20_000;
/// The most passes of Redisson's watchdogs that a server remembers, and the most locks.
pub(crate) const WATCHDOG_NOTES: usize = 100_000;

/// With this much unread by all clients together, only those that have read all of theirs are served.
pub(crate) const UNREAD_BYTES: usize = 256 << 20;
/// With this much, none is.
pub(crate) const MOST_UNREAD_BYTES: usize = UNREAD_BYTES + (32 << 20);
/// A subscriber or tracking client with this much unread is closed.
pub(crate) const UNREAD_PUSH_BYTES: usize = 32 << 20;

/// A batch stops growing at this size, so that it fits one message between servers.
pub(crate) const BATCH_BYTES: usize = 192 << 10;
/// The same for one that is tried at this server's own member. Its replies are then likely to fit one answer.
pub(crate) const LOCAL_BATCH_BYTES: usize = 16 << 10;
/// The least that a connection may add to a batch at its turn.
pub(crate) const TURN_BYTES: usize = 4 << 10;
/// The batches that one server has under way for one group, and how many of them may be less than half full.
pub(crate) const SESSIONS: usize = 8;
pub(crate) const SMALL_BATCHES: usize = 2;
/// While the load is light all may be small, if together they have no more connections and bytes than this.
pub(crate) const LIGHT_CLIENTS: usize = 64;
pub(crate) const LIGHT_BYTES: usize = 48 << 10;
/// The load counts as light only after so many batches in a row have been answered at once, and in full.
pub(crate) const SMOOTH_BATCHES: u8 = 16;
/// The work for one group that is taken in without turns, in batches: those under way, and some to follow them.
pub(crate) const BATCHES_ADMITTED: usize = SESSIONS + SESSIONS / 2;
/// What a connection with nothing unanswered can send without a turn, however many others there are.
pub(crate) const LEAST_SHARE_BYTES: usize = 512;
/// So many connections with a backlog are not an overload. They may be exports, which no client would retry.
pub(crate) const TOLERATED_BACKLOGS: usize = 16;
/// The same for a group that needs over a second for the work that has been taken in.
pub(crate) const TOLERATED_WHEN_SLOW: usize = 4;
/// A batch's writes are in doubt once so many confirmations of them have each waited out a pause of this server,
/// and it is as old as any request may become.
pub(crate) const STALE_CONFIRMATIONS: u8 = 4;
/// Other servers' batches that wait for one replica.
pub(crate) const IN_HAND_BYTES: usize = 64 << 20;

/// In a fleet with more servers than this, each so many in the order of names share so many relays.
pub(crate) const ROW_SERVERS: usize = 32;
pub(crate) const ROW_RELAYS: usize = 8;
/// A server that answers this many batches in a second is worth a connection of its own.
pub(crate) const BATCHES_WORTH_A_CONNECTION: u32 = 16;
/// How many other servers are asked for a group that cannot be found, in case their files are newer.
pub(crate) const NEIGHBOURS: usize = 8;
/// The groups and servers that only other servers have spoken of. They may have been made up.
pub(crate) const UNFILED_NAMES: usize = 512;
/// The servers whose passes are remembered.
pub(crate) const PASSES: usize = 1 << 14;

/// The latest scripts of one connection that stay known to it, and their size. An owner keeps as many compiled.
pub(crate) const SCRIPTS: usize = 500;
pub(crate) const SCRIPTS_BYTES: usize = 4 << 20;
/// The texts of those, for all connections, each counted once.
pub(crate) const ALL_SCRIPTS_BYTES: usize = 64 << 20;
/// How many groups are asked for a script that one lacks, and how many pairs of group and script are not checked again.
pub(crate) const SCRIPT_DONORS: usize = 16;
pub(crate) const CHECKED_SCRIPTS: usize = 1 << 16;

/// The longest channel, pattern or prefix that a client can subscribe to.
pub(crate) const TOPIC_BYTES: usize = 1 << 10;
/// All of them at one server, with 64 bytes more for each subscription.
pub(crate) const ALL_TOPICS_BYTES: usize = 8 << 20;
/// The copies of those that every group is sent. With 150 groups, that is a pattern of 40 bytes for every client.
pub(crate) const COPIED_TOPICS_BYTES: usize = 32 << 20;
/// The blocked commands at one server, and the keys that they wait for, counted likewise.
pub(crate) const WAITING_BYTES: usize = 16 << 20;
/// The keys that one server tracks, counted likewise. Beyond it some are invalidated early.
pub(crate) const TRACKED_BYTES: usize = 64 << 20;
/// The same for the keys that `BCAST` clients have read.
pub(crate) const BROADCAST_READ_BYTES: usize = 64 << 20;
/// The latest changes that every member keeps, so that followers miss nothing when it becomes the owner.
pub(crate) const KEPT_CHANGES_BYTES: usize = 512 << 10;
/// The most that an owner keeps for followers that have yet to ask for it, and the same for all of a server's groups.
pub(crate) const FOLLOWED_CHANGES_BYTES: usize = 32 << 20;
pub(crate) const ALL_FOLLOWED_CHANGES_BYTES: usize = 128 << 20;
/// The messages that have reached a server, and wait for it to come to their subscribers.
pub(crate) const WAITING_MESSAGES_BYTES: usize = 32 << 20;
