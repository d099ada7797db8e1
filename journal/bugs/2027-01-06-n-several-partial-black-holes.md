# Several members behind partial black holes hold a majority up

**This is open.** Nothing is lost, and no answer is wrong.

**How it showed.** An independent tester of the fixes to links ran twelve real servers 60 ms apart. Five each lost packets of over 1,400 bytes on eight of their eleven paths.
In two layouts of six, the seven healthy members waited 5 to 7 s for a stable send, and some of them were often dropped. With those paths dead, or with no distance, the wait was under 4 s.
The simulator does the same: of 40 random layouts, 8 waited over 5 s, for up to 8.3 s, and 5 dropped a healthy member.

**Why it takes so long.** A member goes after a second in which it acknowledges nothing and two more of unbroken blame. Here a relay gets a chunk through now and then, the senders withdraw their complaints, and the count begins again.
So the bad members go late and in stages, and they rejoin, since a learner needs only one good path. Flushes take over a second too, since bad members lead some of the ballots.

**Why healthy members go.** In the runs that were traced, a bad member that was not being blamed just then led the ballot, or rival ballots used up the stragglers' time. The leader had the promises of a bare majority, and dropped the rest.

**Why it was left.** No fix was tried. Blame that outlasts a withdrawal would evict members for stalls that all have shared, which is why [complaints are withdrawn](2027-01-05-h11-member-that-passes-no-data.md).
To carry blame into the next view would not be enough, since the first view alone came after up to 6.7 s. A cure needs a measure of how much gets through to a member, where there is now only whether anything does.

**Tests.** The stories' `black_holes.rs` has an expected failure for each of the two faults.
