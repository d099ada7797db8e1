package viewsync

// The replicated state: the application's, and what makes each command count once. It does no I/O.
// Messages and snapshots are JSON, and the Python client's are the same.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
)

const (
	format       = 1
	mostSessions = 1024
)

// With neither a command nor an epoch to resume, a message only takes a place in the order, for a read.
type message struct {
	Client string `json:"client"`
	Number uint64 `json:"number"`
	// The client will never again send a number below this.
	Oldest      uint64          `json:"oldest"`
	Command     json.RawMessage `json:"command,omitempty"`
	Resume      string          `json:"resume,omitempty"`
	DespiteHalt bool            `json:"despite_halt,omitempty"`
}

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
	Commands uint64              `json:"commands"`
	Epoch    string              `json:"epoch"`
	Halted   bool                `json:"halted"`
}

type snapshot[State any] struct {
	Ledger ledger `json:"ledger"`
	State  State  `json:"state"`
}

type machine[State, Command, Result any] struct {
	snapshot[State]
	initial []byte
	apply   func(*State, Command) (Result, error)
}

func (m *machine[State, Command, Result]) reset() error {
	m.snapshot = snapshot[State]{Ledger: ledger{Format: format, Sessions: map[string]*session{}}}
	return json.Unmarshal(m.initial, &m.State)
}

func (m *machine[State, Command, Result]) restore(data []byte) error {
	m.snapshot = snapshot[State]{}
	if err := json.Unmarshal(data, &m.snapshot); err != nil {
		return err
	} else if m.Ledger.Format != format {
		return fmt.Errorf("a snapshot has format %d: upgrade this client", m.Ledger.Format)
	}
	return nil
}

// Only those who begin an epoch find it new. The rest have the outcome from a snapshot.
func (l *ledger) enter(epoch, origin string) {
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

// The answer is nil if nobody can be waiting for one.
func (m *machine[State, Command, Result]) deliver(payload []byte) (message, *answer) {
	var sent message
	if json.Unmarshal(payload, &sent) != nil || sent.Client == "" {
		slog.Warn("viewsync ignored a message that is not a replica's")
		return sent, nil
	}
	if sent.Resume == m.Ledger.Epoch {
		m.Ledger.Halted = false
	}
	if isRefused := m.Ledger.Halted && !sent.DespiteHalt; isRefused || sent.Command == nil {
		return sent, &answer{Halted: isRefused}
	}
	own := m.Ledger.sessionOf(sent)
	if sent.Number >= own.Oldest && own.Answers[sent.Number] == nil {
		result, err := m.execute(sent.Command)
		own.Answers[sent.Number] = &answer{Result: result}
		if err != nil {
			own.Answers[sent.Number].Error = cmp.Or(err.Error(), "an error")
		}
	}
	return sent, own.Answers[sent.Number]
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

func (m *machine[State, Command, Result]) execute(encoded []byte) ([]byte, error) {
	var command Command
	if err := json.Unmarshal(encoded, &command); err != nil {
		return nil, err
	}
	result, err := m.apply(&m.State, command)
	if err != nil {
		return nil, err
	}
	return json.Marshal(&result)
}
