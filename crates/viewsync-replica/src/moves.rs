//! What groups are told of moves, what they remember, and what they report. [`handover`](crate::handover) has the rules.

use std::time::Duration;

use bytes::Bytes;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync_directory::Generation;
/// The version of the fleet's record that began a move or assigned pieces. None is used twice.
pub use viewsync_directory::Version as Serial;
use viewsync_engine::Piece;
use viewsync_proto::{Epoch, Name};

/// What a group is asked to do. It ignores one that is late, or that it cannot obey yet.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum Instruction {
    /// From the directory, at this version: nothing but to report. Epochs have no order, so this is how the directory
    /// tells a new loss from late word of one before its last [`Assignment`]. From then on, no earlier directory can
    /// have pieces copied or assigned.
    #[n(0)]
    Report(#[n(0)] Serial),
    /// From the directory, to a group that is new or may have lost data: what it holds.
    #[n(1)]
    Assign(#[n(0)] Assignment),
    /// From the directory: cut this piece out if need be, copy it to that group, and then give it.
    #[n(2)]
    Send(#[n(0)] Serial, #[n(1)] Piece, #[n(2)] Name),
    /// From the directory, to the source: close the move, unless the piece has been given.
    #[n(3)]
    Keep(#[n(0)] Serial),
    /// From the directory: close the move, and erase its hidden keys. The source is told once the piece is recorded as
    /// the target's. The target is told once it is not, or if the source may have lost data.
    #[n(4)]
    Close(#[n(0)] Serial),
    /// From the source: edits to the piece's hidden keys.
    #[n(5)]
    Part(
        #[n(0)] Progress,
        #[n(1)] Piece,
        #[cbor(n(2), with = "viewsync_proto::tagged::bytes")] Bytes,
    ),
    /// From the source: it has given the piece, having sent exactly this much. The flag is set if the source has ever
    /// had a possible loss, or has [inherited one](MoveRecord::inherited_loss). The piece's
    /// [loans](viewsync_engine::Engine::loans_of) come last, and release 0.4.0 skips them.
    #[n(6)]
    Open(#[n(0)] Progress, #[n(1)] bool, #[n(2)] Option<ByteVec>),
}

/// The directory's answer to a group that [awaits one](Report::awaits_pieces), or its word to any other that must
/// [halt](Assignment::halts). No move of that group may be open.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Assignment {
    /// The epoch that it answers. A group that awaits nothing goes by the serial alone.
    #[n(0)]
    pub epoch: Epoch,
    /// It closes every earlier move.
    #[n(1)]
    pub serial: Serial,
    /// All that the group serves from now on. It erases any other.
    #[n(2)]
    pub pieces: Vec<Piece>,
    /// A move that has left its piece with this group. The hidden keys of any other are out of date.
    #[n(3)]
    pub last_move: Option<Serial>,
    /// Some of the pieces may lack sales, so the group halts as it takes them, whatever its settings say.
    #[n(4)]
    pub halts: Option<bool>,
}

/// Word that a group has had these pieces since a move or an assignment. Of two that differ, the later serial counts.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub struct Claim {
    /// The group.
    #[n(0)]
    pub group: Name,
    /// That move or assignment.
    #[n(1)]
    pub serial: Serial,
    /// It may have others too, and may since have given these away.
    #[n(2)]
    pub pieces: Vec<Piece>,
}

/// How far a copy has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Progress {
    /// The move.
    #[n(0)]
    pub serial: Serial,
    /// The source numbers each by a settled decision, from 1.
    #[n(1)]
    pub attempt: u64,
    /// How many parts of that attempt come before.
    #[n(2)]
    pub parts: u64,
}

/// What a group remembers of moves. It is the engine's [note](viewsync_engine::Engine::note).
#[derive(Debug, Clone, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct MoveRecord {
    /// The epoch of the last [`Assignment`] that it took.
    #[n(0)]
    pub assigned_in: Option<Epoch>,
    /// It takes no further part in any move up to this one.
    #[n(1)]
    pub closed: Serial,
    /// The last move or assignment that gave it pieces.
    #[n(2)]
    pub gained: Serial,
    /// It takes part in one at a time.
    #[n(3)]
    pub under_way: Option<Move>,
    /// The latest directory that has asked it to report.
    #[n(4)]
    pub heeds: Generation,
    /// The last move or assignment that gave it a piece which may have lost keys in another group. It is for backups.
    #[n(5)]
    pub inherited_loss: Option<Serial>,
}

/// One group's part in a move.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Move {
    /// What moves.
    #[n(0)]
    pub piece: Piece,
    /// What this group does.
    #[n(1)]
    pub role: Role,
    /// The source counts parts only as it gives.
    #[n(2)]
    pub progress: Progress,
}

/// What a group does in a move.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub enum Role {
    /// It serves the piece, and copies it to this group.
    #[n(0)]
    Sending(#[n(0)] Name),
    /// It has given the piece to this group, for good, and keeps the keys hidden.
    #[n(1)]
    Given(#[n(0)] Name),
    /// It keeps hidden what it has been sent.
    #[n(2)]
    Receiving,
}

/// The reply to any [`Instruction`].
#[derive(Debug, Clone, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Report {
    /// As the instruction left it.
    #[n(0)]
    pub record: MoveRecord,
    /// The group began or may have lost data in this epoch, and serves nothing until it gets an [`Assignment`].
    /// Until then a gift in its record proves nothing, since that may never have been settled.
    #[n(1)]
    pub awaits_pieces: Option<Epoch>,
    /// Why the instruction failed, as for want of memory.
    #[n(2)]
    pub failure: Option<String>,
    /// The group's time.
    #[n(3)]
    pub now_ms: u64,
    /// How much of its owner's time the instruction took.
    #[n(4)]
    pub took: Duration,
    /// It then neither copies nor takes parts.
    #[n(5)]
    pub is_halted: bool,
    /// Otherwise it has only its share, and obeys nothing but [`Instruction::Report`].
    #[n(6)]
    pub is_movable: bool,
    /// Whether it awaits its pieces for a loss, and not because it is new.
    #[n(7)]
    pub may_have_lost: bool,
    /// What it holds. The source is not told.
    #[n(8)]
    pub pieces: Vec<ReportedPiece>,
    /// How much more memory its keys may take.
    #[n(9)]
    pub room_bytes: u64,
    /// At a source: why the target takes no more, or cannot be given the piece.
    #[n(10)]
    pub obstacle: Option<String>,
    /// The last command that this member has run with keys of several slots, and how many seconds ago. A cut could break it.
    #[n(11)]
    pub across_slots: Option<(String, u64)>,
    /// Whether its agreed settings say so. An owner that does not tell would not heed [`Assignment::halts`].
    #[n(12)]
    pub halts_on_loss: Option<bool>,
}

/// One piece in a [`Report`].
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub struct ReportedPiece {
    /// Which it is.
    #[n(0)]
    pub piece: Piece,
    /// It is arriving, or has been given.
    #[n(1)]
    pub is_hidden: bool,
    /// How many keys it has.
    #[n(2)]
    pub keys: u64,
    /// The memory that they take.
    #[n(3)]
    pub bytes: u64,
    /// While it is being cut, how many thousandths of that are done.
    #[n(4)]
    pub cut: Option<u16>,
}

impl Report {
    /// `None` for an error, which a group gives if it cannot take part in moves, or its disk is full.
    pub fn from_reply(reply: &[u8]) -> Option<Report> {
        minicbor::decode(reply).ok()
    }

    /// The pieces that are not hidden.
    pub fn served(&self) -> impl Iterator<Item = &Piece> + Clone {
        self.pieces.iter().filter(|it| !it.is_hidden).map(|it| &it.piece)
    }
}

impl MoveRecord {
    pub(crate) fn encode(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("writing to a Vec cannot fail")
    }

    /// Whether this group may still take part in that move.
    pub(crate) fn is_open_to(&self, serial: Serial) -> bool {
        serial > self.closed
            && self.under_way.as_ref().is_none_or(|it| serial >= it.progress.serial)
    }

    pub(crate) fn receiving(&self) -> Option<Progress> {
        self.under_way.as_ref().filter(|it| it.role == Role::Receiving).map(|it| it.progress)
    }
}
