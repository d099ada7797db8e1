package viewsync

// What replicas keep beside the application's state: answers, halts, repairs and failures.
//
// Messages and the ledger are JSON, and the Python client's are the same. A client of 0.2.0 ignores and drops the
// fields that it lacks, so none of those may decide whether a command is applied.

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	mostSessions = 1024
	mostFailures = 1024
	unreadable   = "it cannot read a command that another replica sent"
	unlike       = "its initial state is not that of the replica which sent the first command"
	orphaned     = "the only right copy has gone"
	deliberate   = "apply itself raised"
	// Digests of its types and of its value follow.
	stateLeft = ", which left the state "
)

// With neither a command nor an epoch to resume, a message only takes a place in the order, for a read or a review.
type message struct {
	Client string `json:"client"`
	Number uint64 `json:"number"`
	// The client will never again send a number below this.
	Oldest      uint64          `json:"oldest"`
	Command     json.RawMessage `json:"command,omitempty"`
	Resume      string          `json:"resume,omitempty"`
	DespiteHalt bool            `json:"despite_halt,omitempty"`
	// If Go wrote a command with fields, those that it leaves out when they are zero, or "*" for many.
	Omits *string `json:"omits,omitempty"`
	// The fields that Python has left out of the command, since they had a default that is not zero.
	Defaults string `json:"defaults,omitempty"`
	// Its sender could read the command.
	Readable bool `json:"readable,omitempty"`
	// Its sender's, if this may be the first command.
	Initial string `json:"initial,omitempty"`
	// A Go sender's time zone, if the command has a time that is not in UTC.
	Zone string `json:"zone,omitempty"`
	// The history in which the repair began, as far as its sender knows.
	Repair string `json:"repair,omitempty"`
	// It asks whether this halt has been repaired.
	Review bool `json:"review,omitempty"`
	// Members that have yet to describe the state after this command's failure do so now.
	Compare uint64 `json:"compare,omitempty"`
	// A note for the log: these commands failed at every member, with errors of these digests.
	Failed map[uint64]string `json:"failed,omitempty"`
	// They may have been answered by a member that has gone.
	Halts bool `json:"halts,omitempty"`
	// This member is going to replace its copy, so its going hides nothing.
	Yields string `json:"yields,omitempty"`
}

// A read despite a halt shows whatever this copy holds.
func (m message) inspects() bool { return m.DespiteHalt && m.Command == nil }

type answer struct {
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"`
	Halted bool            `json:"halted,omitempty"`
}

// A session has the answers that one client may ask for again.
type session struct {
	Answers map[uint64]*answer `json:"answers"`
	Oldest  uint64             `json:"oldest"`
	UsedAt  uint64             `json:"used_at"`
}

type ledger struct {
	Format   int                 `json:"format"`
	Sessions map[string]*session `json:"sessions"`
	// A command's position is this count, once it includes that command.
	Commands uint64 `json:"commands"`
	Epoch    string `json:"epoch"`
	Halted   bool   `json:"halted"`
	// Digests of the state's types and value, until the first command.
	Initial string `json:"initial,omitempty"`
	// The latest time zone that a command has named.
	Zone string `json:"zone,omitempty"`
	// The epoch since which nothing has been lost.
	History string `json:"history"`
	// The history in which the repair of this halt began.
	Repair string `json:"repair"`
	// The epoch and position of the last note that halted the group. Each member sends a copy.
	Loss string `json:"loss,omitempty"`
	// Why commands failed here that may not have failed elsewhere, by position. It is nil only as 0.2.0 wrote it.
	Doubts map[uint64]string `json:"doubts"`
	// The doubts that await one digest of the state, which costs a pass over it.
	Undescribed []uint64 `json:"undescribed,omitempty"`
	// A digest of the results since the first of those.
	Results string `json:"results,omitempty"`
	// Digests of the latest doubts that the group turned out to share.
	Failures map[uint64]string `json:"failures"`
	// The doubts that a note has named.
	Noted []uint64 `json:"noted,omitempty"`
	// How many commands this copy had when it last came into a view, or lost a member.
	Inherited uint64 `json:"inherited"`
	// Why this copy is known to lack a command.
	Differs string `json:"differs"`
}

// Only those who begin an epoch find it new. The rest have the outcome from a snapshot.
func (l *ledger) enter(epoch, origin string) {
	if epoch != l.Epoch && origin != "nothing-lost" {
		l.History = epoch
	}
	if epoch != l.Epoch && origin == "may-have-lost" {
		l.halt()
	}
	l.Epoch = epoch
}

func (l *ledger) halt() {
	l.Halted = true
	// What was lost, or its repair, may overrule any answer from before.
	for _, session := range l.Sessions {
		for number := range session.Answers {
			session.Answers[number] = &answer{Halted: true}
		}
	}
}

// admits follows a halt's repair, and says whether the message gets past the halt.
func (l *ledger) admits(sent message) bool {
	if sent.Resume == l.Epoch {
		l.Halted, l.Repair = false, ""
	}
	switch {
	case !l.Halted:
		return true
	case sent.Review:
		if l.Repair = l.earliest(l.Repair, sent.Repair); l.Repair != l.History {
			l.Repair = "" // The caller is told to begin again.
		}
		return l.Repair != ""
	case sent.DespiteHalt && sent.Command != nil:
		l.Repair = l.earliest(l.Repair, sent.Repair, l.History)
	}
	return sent.DespiteHalt
}

// earliest gives a history from before the last loss if there is any, and otherwise the present one if that is among them.
func (l *ledger) earliest(histories ...string) string {
	for _, history := range histories {
		if history != "" && history != l.History {
			return history
		}
	}
	return cmp.Or(histories...)
}

func (l *ledger) sessionOf(sent message) *session {
	own := l.Sessions[sent.Client]
	if own == nil {
		own = &session{Answers: map[uint64]*answer{}}
		l.Sessions[sent.Client] = own
	}
	l.Commands++
	own.UsedAt = l.Commands
	if sent.Oldest > own.Oldest {
		own.Oldest = sent.Oldest
		maps.DeleteFunc(own.Answers, func(number uint64, _ *answer) bool { return number < sent.Oldest })
	}
	if len(l.Sessions) > mostSessions {
		delete(l.Sessions, slices.MinFunc(slices.Collect(maps.Keys(l.Sessions)), func(a, b string) int {
			return cmp.Compare(l.Sessions[a].UsedAt, l.Sessions[b].UsedAt)
		}))
	}
	return own
}

// remembers says whether every command since then has a record that will outlast this view, whose members can each add one.
func (l *ledger) remembers(history string, position uint64, members int) bool {
	newer := 0
	for _, session := range l.Sessions {
		if session.UsedAt > position {
			newer++
		}
	}
	return history == l.History && newer+members <= mostSessions
}

// trusted says how many commands come before the first doubt.
func (l *ledger) trusted() uint64 {
	count := l.Commands
	for position := range l.Doubts {
		count = min(count, position-1)
	}
	return count
}

// lacks gives the first command that the group might lose if it went on from this copy, or 0. It never does from one that cannot read.
func (l *ledger) lacks() uint64 {
	if len(l.Doubts) == 0 || strings.HasPrefix(l.Differs, unreadable) {
		return 0
	}
	return l.trusted() + 1
}

func (l *ledger) hasOldDoubts() bool { return l.trusted() < l.Inherited }

// mayBeLost says whether a command that fails at every member now may have succeeded at one that has gone.
func (l *ledger) mayBeLost(position uint64) bool {
	return position <= l.Inherited && !slices.Contains(l.Noted, position) && !strings.HasPrefix(l.Doubts[position], deliberate)
}

// failure is the same at two copies only if the command left both in the same state.
func (l *ledger) failure(position uint64) string {
	if why, isOpen := l.Doubts[position]; isOpen {
		return digest(why)
	}
	return l.Failures[position]
}

func (l *ledger) noteOf(positions []uint64, halts bool) message {
	note := message{Client: "note", Failed: map[uint64]string{}, Halts: halts}
	for _, position := range positions {
		note.Failed[position] = l.failure(position)
	}
	return note
}

func (l *ledger) isUndescribed(position uint64) bool { return slices.Contains(l.Undescribed, position) }

// States of other types cannot be compared.
func (l *ledger) checkInitial(first message) {
	if l.Initial != first.Initial && strings.Split(l.Initial, " ")[0] == strings.Split(first.Initial, " ")[0] {
		l.Doubts[l.Commands], l.Undescribed = unlike, []uint64{l.Commands}
	}
	l.Initial = ""
}

func (l *ledger) describe(fingerprint string) {
	for _, position := range l.Undescribed {
		l.Doubts[position] += stateLeft + fingerprint + l.Results
	}
	l.Undescribed, l.Results = nil, ""
}

func (l *ledger) takeNote(note message) {
	for position, failure := range note.Failed {
		if l.isUndescribed(position) {
			continue
		}
		if l.Doubts[position] != "" && isNotedBy(l.failure(position), failure) && !slices.Contains(l.Noted, position) {
			l.Noted = append(l.Noted, position)
		} else if l.failure(position) == "" && l.forgotten() < position && position <= l.Commands {
			l.Doubts[position] = "a command that was rejected when it was sent did not fail at its replay"
		}
	}
	if note.Halts {
		if loss := fmt.Sprint(l.Epoch, " ", slices.Max(append(slices.Collect(maps.Keys(note.Failed)), 0))); loss != l.Loss {
			if l.Loss = loss; l.Halted && (l.Repair != "" || l.History != l.Epoch) {
				l.History = loss // A repair of the earlier halt does not count for this one.
			}
		}
		l.halt()
	}
}

// Failures before this position may have been dropped.
func (l *ledger) forgotten() uint64 {
	if len(l.Failures) < mostFailures {
		return 0
	}
	return slices.Min(slices.Collect(maps.Keys(l.Failures)))
}

func (l *ledger) forgetNote(position uint64) {
	l.Noted = slices.DeleteFunc(l.Noted, func(at uint64) bool { return at == position })
}

func (l *ledger) isOrphaned() bool { return strings.HasPrefix(l.Doubts[l.trusted()+1], orphaned) }

// A wrong copy with no right one to take is in doubt again, of a kind that halts the group.
func (l *ledger) orphan(position uint64) {
	l.Doubts[position], l.Differs = orphaned+": "+l.Doubts[position], ""
	l.forgetNote(position)
}

func (l *ledger) distrust(why error) {
	l.Doubts[l.Commands] = strings.TrimSpace(fmt.Sprintf("a snapshot changed the state: %v %s", why, l.Doubts[l.Commands]))
	l.forgetNote(l.Commands)
}

func (l *ledger) settle(position uint64) {
	l.Failures[position] = l.failure(position)
	delete(l.Doubts, position)
	if l.forgetNote(position); len(l.Failures) > mostFailures {
		delete(l.Failures, l.forgotten())
	}
}

var address = regexp.MustCompile("0x[0-9a-f]{6,}")

func digest(why string) string {
	if strings.HasPrefix(why, unreadable) {
		return "unread"
	}
	why, state := strings.TrimPrefix(why, orphaned+": "), ""
	if at := strings.LastIndex(why, stateLeft); at >= 0 {
		why, state = why[:at], why[at+len(stateLeft):]
	}
	return strings.TrimSpace(shortHash(address.ReplaceAll([]byte(why), nil)) + " " + state)
}

// A later program may replay a note. If its state has other types, only the errors can be compared.
func isNotedBy(failure, note string) bool {
	own, noted := strings.Split(failure+" ", " "), strings.Split(note+" ", " ")
	return failure == note || own[0] == noted[0] && own[1] != noted[1]
}

func shortHash(data []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(data)) }
