package viewsync

// What replicas keep beside the application's state: answers, halts, repairs and rejections.
//
// Messages and the ledger are JSON, and the Python client's are the same. A client of 0.2.0 ignores and drops the
// fields that it lacks, so none of those may decide whether a command is applied.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
)

const (
	mostSessions   = 1024
	mostRejections = 1024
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
	// Its sender could read the command.
	Readable bool `json:"readable,omitempty"`
	// The history in which the repair began, as far as its sender knows.
	Repair string `json:"repair,omitempty"`
	// It asks whether this halt has been repaired.
	Review bool `json:"review,omitempty"`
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
	// The epoch since which nothing has been lost.
	History string `json:"history"`
	// The history in which the repair of this halt began.
	Repair string `json:"repair"`
	// The positions of all rejections after RejectedSince. It is nil only as 0.2.0 wrote it.
	Rejected      []uint64 `json:"rejected"`
	RejectedSince uint64   `json:"rejected_since"`
	// Why commands failed here that may not have failed elsewhere, by position.
	Doubts map[uint64]string `json:"doubts"`
	// Why this copy is known to lack a command.
	Differs string `json:"differs"`
}

// Only those who begin an epoch find it new. The rest have the outcome from a snapshot.
func (l *ledger) enter(epoch, origin string) {
	if epoch != l.Epoch && origin != "nothing-lost" {
		l.History = epoch
	}
	if epoch != l.Epoch && origin == "may-have-lost" {
		l.Halted = true
		// What was lost, or its repair, may overrule any answer from before.
		for _, session := range l.Sessions {
			for number := range session.Answers {
				session.Answers[number] = &answer{Halted: true}
			}
		}
	}
	l.Epoch = epoch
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

func (l *ledger) reject(why string) *answer {
	if l.Rejected = append(l.Rejected, l.Commands); len(l.Rejected) > mostRejections {
		l.RejectedSince, l.Rejected = l.Rejected[0], l.Rejected[1:]
	}
	return &answer{Error: cmp.Or(why, "an error")}
}

func (l *ledger) hasApplied(position uint64) bool {
	return l.RejectedSince < position && position <= l.Commands && !slices.Contains(l.Rejected, position)
}
