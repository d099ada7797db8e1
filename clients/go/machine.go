package viewsync

// The replicated state: the application's, and the ledger. It does no I/O.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
)

// A snapshot has the first format, which a client of 0.2.0 reads, unless it has numbers that JSON lacks.
const (
	format            = 1
	formatWithNumbers = 2
)

type snapshot[State any] struct {
	Ledger        *ledger         `json:"ledger"`
	State         State           `json:"state"`
	Patches       patches         `json:"go,omitzero"`
	PythonPatches json.RawMessage `json:"python,omitempty"`
}

type machine[State, Command, Result any] struct {
	snapshot[State]
	initial        []byte
	initialPatches patches
	apply          func(*State, Command) (Result, error)
	// The ledger's Repair, which this remembers for it through a loss.
	repairSeen string
}

func (m *machine[State, Command, Result]) start(initial State) error {
	m.Ledger, m.State = &ledger{}, initial
	data, err := m.capture()()
	if err != nil {
		return err
	}
	var first snapshot[json.RawMessage]
	err = json.Unmarshal(data, &first)
	m.initial, m.initialPatches = first.State, first.Patches
	return cmp.Or(err, m.reset())
}

func (m *machine[State, Command, Result]) reset() (err error) {
	m.Ledger = &ledger{Format: format, Sessions: map[string]*session{}, Rejected: []uint64{}, Doubts: map[uint64]string{}}
	m.State, err = decode[State](m.initial, m.initialPatches)
	return err
}

// capture takes a snapshot. The function checks and returns it, and may run while the machine goes on.
func (m *machine[State, Command, Result]) capture() func() ([]byte, error) {
	var live *outline
	var state, data []byte
	err := guarded(func() (err error) {
		if m.Ledger.Differs != "" {
			return errors.New(m.Ledger.Differs)
		}
		live = outlineOf(&m.State)
		written := *m.Ledger
		if live.Numbers != nil {
			written.Format = formatWithNumbers
			live.clearNumbers(&m.State)
			defer live.patches.apply(&m.State)
		}
		if state, err = encode(&m.State); err == nil {
			data, err = encode(snapshot[json.RawMessage]{Ledger: &written, State: state, Patches: live.patches})
		}
		return err
	})
	return func() ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return data, checkCopy[State](live, state)
	}
}

func (m *machine[State, Command, Result]) restore(data []byte) error {
	read := snapshot[json.RawMessage]{Ledger: &ledger{Doubts: map[uint64]string{}}}
	l := read.Ledger
	if err := json.Unmarshal(data, &read); err != nil {
		return err
	} else if l.Format != format && l.Format != formatWithNumbers {
		return fmt.Errorf("a snapshot has format %d: upgrade this client", l.Format)
	} else if read.PythonPatches != nil {
		return errors.New("only Python can restore a Python replica's shared objects, NaN or infinity")
	}
	state, err := decode[State](read.State, read.Patches)
	if err != nil {
		return err
	}
	if l.Format = format; l.Rejected == nil {
		l.History, l.Rejected, l.RejectedSince = l.Epoch, []uint64{}, l.Commands
	}
	m.Ledger, m.State, m.repairSeen = l, state, cmp.Or(m.repairSeen, l.Repair)
	return nil
}

func (m *machine[State, Command, Result]) enter(epoch, origin string) {
	if m.Ledger.enter(epoch, origin); !m.Ledger.Halted {
		m.repairSeen = ""
	}
}

// The answer is nil if nobody can be waiting for one.
func (m *machine[State, Command, Result]) deliver(payload []byte) (message, *answer) {
	var sent message
	if json.Unmarshal(payload, &sent) != nil || sent.Client == "" {
		slog.Warn("viewsync ignored a message that is not a replica's")
		return sent, nil
	}
	isAdmitted := m.Ledger.admits(sent)
	m.repairSeen = cmp.Or(m.repairSeen, m.Ledger.Repair)
	if isAdmitted && sent.Resume != "" || !isAdmitted && sent.Review {
		m.repairSeen = ""
	}
	if !isAdmitted || sent.Command == nil {
		return sent, &answer{Halted: !isAdmitted}
	}
	own := m.Ledger.sessionOf(sent)
	if sent.Number >= own.Oldest && own.Answers[sent.Number] == nil {
		own.Answers[sent.Number] = m.execute(sent)
	}
	return sent, own.Answers[sent.Number]
}

func (m *machine[State, Command, Result]) execute(sent message) (told *answer) {
	l := m.Ledger
	command, failure := decode[Command](sent.Command, patches{})
	if failure == nil {
		failure = guarded(func() error {
			if result, err := m.apply(&m.State, command); err != nil {
				told = l.reject(err.Error())
			} else if encoded, err := encode(&result); err != nil {
				told = l.reject("the command was applied, but JSON cannot carry its result: " + err.Error())
			} else {
				told = &answer{Result: encoded}
			}
			return nil
		})
	} else if sent.Readable {
		l.Differs = cmp.Or(l.Differs, "it cannot read a command that another replica could: "+failure.Error())
	}
	if failure != nil {
		l.Doubts[l.Commands] = failure.Error()
		return l.reject(failure.Error())
	}
	return told
}

// guarded turns a panic in the application's code into an error.
func guarded(run func() error) (err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("panic: %v", reason)
		}
	}()
	return run()
}

// encode is json.Marshal, but does not spend six bytes on each `<`.
func encode(value any) ([]byte, error) {
	var data bytes.Buffer
	encoder := json.NewEncoder(&data)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSpace(data.Bytes()), err
}

func decode[T any](data []byte, with patches) (value T, err error) {
	err = guarded(func() error {
		defer with.apply(&value)
		return json.Unmarshal(data, &value)
	})
	return value, err
}
