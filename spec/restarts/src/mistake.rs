//! Planted mistakes. Each breaks one rule, and checks.txt says which violation must follow.

use clap::ValueEnum;

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// Rule 1: a member that gives up its place forgets the successor that it accepted.
    QuitForgetsVote,
    /// Rule 1: a dropped member does not store the decision that dropped it.
    ForgetsDecision,
    /// Rule 2: a saved file is never marked as spent.
    Unspent,
    /// Rule 2: a log is still a vote after `durable` has been turned off.
    LogOutlivesSwitch,
    /// Rule 3: a server resumes although it has heard of a later epoch.
    IgnoresLaterEpoch,
    /// Rule 3: a server that is turned away takes that for consent.
    RefusalIsSilence,
    /// Rule 3: a server gives up its place on finding a primary in its own view.
    YieldsToOwnView,
    /// Rule 4: any majority of promises is enough.
    BarePromise,
    /// Rule 4: any majority of acceptances is enough.
    BareAccept,
    /// Rule 4: the larger quorum is needed even if nobody has resumed.
    AlwaysLarge,
    /// Rule 4: a resumed member counts in full in the next view that it installs.
    MarkEnds,
    /// Rule 4: a resumed member sends in the next view that it installs.
    Unwedges,
    /// Rule 4: a ballot does not name its coordinator's process.
    ReusesBallot,
    /// Rule 4: a member that lacks a freed chunk is kept.
    KeepsGap,
    /// Rule 4: a view of one resumes, although the roster has more.
    LoneResumes,
    /// Rule 5: `force` takes any majority of the last view for proof.
    ForceMajority,
    /// Rule 5: `force` overlooks silent servers if resumed witnesses show that nothing is lost.
    ForceTrustsFiles,
    /// Rule 5: `force` counts a member that has resumed as if it had never stopped.
    ForceVouches,
    /// Rule 5: a bare majority of logs is proof.
    BareLogs,
    /// Rule 6: nobody waits for the fleet.
    NoFleetWait,
    /// Rule 6: any state that stayed in memory ends the wait, even at a server that has confirmed a founder.
    AnyMemoryVouches,
    /// Rule 6: a member that still waits for the fleet is a witness.
    WitnessSkipsWait,
    /// Rule 6: a saved member is a witness of a view that it entered as resumed.
    LateWitness,
    /// Rule 6: half of a view is enough, although some are saved members.
    SavedHalf,
    /// Rule 6: saved members show that a successor never ran.
    SavedStillborn,
    /// Rule 6: a witness that confirmed a founder still backs it after that founder has restarted.
    BacksResumedFounder,
    /// Rule 7 is left out.
    NoRosterProof,
    /// Rule 7: a member that lacks a freed chunk founds.
    AnyFounder,
    /// Rule 7: a durable founder sends while it is alone.
    LoneSends,
    /// Rule 7: the half rule counts a durable member that has resumed.
    DiskWitness,
    /// Rule 7: the servers of an accepted successor are not waited for.
    SkipsSuccessor,
    /// Rule 7: they are waited for, but any number of them may have no state.
    BlankSuccessor,
    /// Rule 7: only the newest note's roster is waited for, although the founder's view is older.
    OnlyNotedRoster,
    /// Rule 7: the founder must be in the view of the newest note.
    FounderInNotedView,
    /// Rule 7: the roster of an epoch that a participant has confirmed is not waited for.
    SkipsConfirmed,
    /// Rule 7 is used although a participant has confirmed a founder that may send alone.
    OverlooksLoneFounder,
    /// Rule 7: a server with only a spent file counts as having a state.
    SpentCounts,
    /// Rule 8: any majority in place keeps the group from recovering.
    MajorityBlocks,
    /// Rule 9: nobody records an order.
    NoFence,
    /// Rule 9: a plan does not say that the silent are a quorum, so they are not erased.
    HidesOpenFence,
    /// Rule 9: a founder that has only logs for proof asks nobody's consent.
    LogsFoundUnasked,
    /// Rule 9: a recovery with no witness asks only the servers that it knows of.
    GuessesUnasked,
    /// Rule 10: a member delivers a send that is neither synced there nor committed.
    DeliversUncommitted,
    /// Rule 10: a chunk is freed once it is stable, although some disks lack it.
    FreesUnsynced,
    /// Rule 11: a promise of any round goes unsynced.
    AnyPromiseUnsynced,
    /// Rule 11: a resumed member takes part in the first rounds.
    ResumedVotesFirst,
    /// Rule 12: a server deletes its log once a majority has the next view in memory.
    RetiresUnsynced,
    /// Rule 12: a founder that is still alone is enough for that.
    RetiresForLoneFounder,
    /// Rule 13: a member resumes whatever the outsider says.
    ResumesAgainstOutsider,
    /// Rule 13: so does a founder.
    FoundsAgainstOutsider,
    /// Rule 13: `force` says that nothing was lost, whatever the outsider has said.
    ForcesAgainstOutsider,
    /// Rule 13: the outsider is told of a view that only one disk has.
    TellsOfOneDisk,
}
