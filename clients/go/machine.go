package viewsync

// The replicated state: the application's, and the ledger. It does no I/O.

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
)

// A snapshot has the first format, which a client of 0.2.0 reads, unless its JSON alone would mislead that client.
const (
	format       = 1
	secondFormat = 2
)

const uncarried = "the command was applied, but JSON cannot carry its result: "

// A source is what a copy was made from. With no snapshot, that is the initial state.
type source struct {
	Snapshot []byte `json:"snapshot,omitempty"`
	Steps    []step `json:"steps,omitempty"`
}

// A step is a message, or else a view.
type step struct {
	Message []byte `json:"message,omitempty"`
	Epoch   string `json:"epoch,omitempty"`
	Origin  string `json:"origin,omitempty"`
}

type snapshot struct {
	Ledger *ledger         `json:"ledger"`
	State  json.RawMessage `json:"state"`
	Patch  *patch          `json:"patch,omitempty"`
	// The fields that Go leaves out when they are zero. Only Go writes this, even if there are none.
	Omits []string `json:"omits,omitzero"`
	// The fields that Python has left out, since they had a default that is not zero.
	Defaults []string `json:"defaults,omitempty"`
	// It stands for all the rest, so that its reader runs the commands itself.
	Source *source `json:"source,omitempty"`
}

type machine[State, Command, Result any] struct {
	Ledger  *ledger
	State   State
	initial snapshot
	apply   func(*State, Command) (Result, error)
	// The ledger's Repair, which this remembers for it through a loss.
	repairSeen               string
	isInView                 bool
	initialDigest            string
	stateNames, commandNames fieldNames
	// It is kept until the group goes on.
	source *source
}

// The initial state is what its JSON says, so a row that it has in three places is three rows.
func (m *machine[State, Command, Result]) start(initial State) (err error) {
	m.stateNames, m.commandNames = fieldNamesOf[State](), fieldNamesOf[Command]()
	if m.initial, err = plainCopy(&initial); err != nil {
		return err
	} else if err = m.reset(); err != nil {
		return err
	}
	_, err = m.captureState()()
	return err
}

// plainCopy keeps what JSON can say of a value, and the numbers that it cannot.
func plainCopy(root any) (plain snapshot, err error) {
	err = guarded(func() (err error) {
		plain.Patch = outlineOf(root).numbers
		plain.State, err = plain.Patch.encode(root)
		return err
	})
	return plain, err
}

func (m *machine[State, Command, Result]) reset() (err error) {
	m.Ledger, m.isInView, m.source = newLedger(format), false, &source{}
	m.State, err = decode[State](m.initial.State, m.initial.Patch)
	if m.initialDigest == "" {
		m.initialDigest = m.fingerprint()
	}
	m.Ledger.Initial = m.initialDigest
	return err
}

func newLedger(format int) *ledger {
	return &ledger{Format: format, Sessions: map[string]*session{}, Doubts: map[uint64]string{}, Failures: map[uint64]string{}}
}

// capture takes a snapshot. The function checks and returns it, and may run while the machine goes on.
//
// A copy that is in doubt, or that JSON would change, gives its source while it has that. Without one, the caller holds
// the snapshot back until its doubts are settled, unless it is in no view, where nobody can be asked.
func (m *machine[State, Command, Result]) capture() func() ([]byte, error) {
	checked := m.captureState()
	if m.source != nil {
		from, isTrusted := *m.source, len(m.Ledger.Doubts) == 0
		return func() ([]byte, error) {
			if data, err := checked(); err == nil && isTrusted {
				return data, nil
			}
			return encode(snapshot{Ledger: newLedger(secondFormat), Source: &from})
		}
	} else if m.isInView {
		return checked
	}
	data, err := checked()
	if err != nil && m.Ledger.Differs == "" {
		data, err = m.lastResort(err)
	}
	return func() ([]byte, error) { return data, err }
}

// The group may have no other copy. Any other will replace this one, and if there is none, it is halted.
func (m *machine[State, Command, Result]) lastResort(why error) ([]byte, error) {
	plain, err := plainCopy(&m.State)
	if err != nil {
		return nil, err
	}
	state, err := decode[State](plain.State, cmp.Or(plain.Patch, &patch{}))
	if err != nil {
		return nil, err
	}
	slog.Error("viewsync: a group that starts from this snapshot will be halted", "error", why)
	m.Ledger.distrust(why)
	m.State, plain.Ledger = state, new(*m.Ledger)
	plain.Ledger.Format, plain.Omits = secondFormat, m.stateNames.omits
	return encode(plain)
}

func (m *machine[State, Command, Result]) captureState() func() ([]byte, error) {
	var live *outline
	var state, data []byte
	err := guarded(func() (err error) {
		if m.Ledger.Differs != "" {
			return errors.New(m.Ledger.Differs)
		}
		live = outlineOf(&m.State)
		written := *m.Ledger
		if live.numbers != nil || live.badText != "" || len(written.Doubts) > 0 {
			written.Format = secondFormat
		}
		if state, err = live.patch.encode(&m.State); err == nil {
			data, err = encode(snapshot{Ledger: &written, State: state, Patch: live.patch, Omits: m.stateNames.omits})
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
	read := snapshot{Ledger: &ledger{Failures: map[uint64]string{}}}
	l := read.Ledger
	if err := json.Unmarshal(data, &read); err != nil {
		return err
	} else if l.Format != format && l.Format != secondFormat {
		return fmt.Errorf("a snapshot has format %d: upgrade this client", l.Format)
	} else if read.Source != nil {
		return m.replay(read.Source)
	}
	if err := m.stateNames.checkDefaults("snapshot", read.Defaults); err != nil {
		return err
	}
	state, err := decode[State](read.State, cmp.Or(read.Patch, &patch{}))
	if err = cmp.Or(err, checkZone(&state, l.Zone)); err != nil {
		return err
	}
	if l.Format = format; l.Doubts == nil {
		l.History, l.Doubts = l.Epoch, map[uint64]string{}
	}
	m.source = &source{Snapshot: data}
	m.Ledger, m.State, m.repairSeen = l, state, cmp.Or(m.repairSeen, l.Repair)
	return nil
}

func (m *machine[State, Command, Result]) replay(from *source) error {
	err := m.reset()
	if err == nil && len(from.Snapshot) > 0 {
		err = m.restore(from.Snapshot)
	}
	if err == nil {
		for _, it := range from.Steps {
			if it.Epoch != "" {
				m.enterEpoch(it.Epoch, it.Origin)
			} else {
				m.deliver(it.Message)
			}
		}
		m.source = from
	}
	return err
}

func (m *machine[State, Command, Result]) enter(epoch, origin string, hasLostAMember bool) {
	if hasLostAMember || !m.isInView {
		m.isInView, m.Ledger.Inherited = true, m.Ledger.Commands
	}
	if m.source != nil && epoch != m.Ledger.Epoch {
		m.source.Steps = append(m.source.Steps, step{Epoch: epoch, Origin: origin})
	}
	if m.enterEpoch(epoch, origin); !m.Ledger.Halted {
		m.repairSeen = ""
	}
}

func (m *machine[State, Command, Result]) enterEpoch(epoch, origin string) {
	// A founder may be unable to send until it has given a snapshot.
	if epoch != m.Ledger.Epoch && len(m.Ledger.Undescribed) > 0 {
		m.Ledger.describe(m.fingerprint())
	}
	m.Ledger.enter(epoch, origin)
}

// The answer is nil if nobody can be waiting for one.
func (m *machine[State, Command, Result]) deliver(payload []byte) (message, *answer) {
	var sent message
	if json.Unmarshal(payload, &sent) != nil || sent.Client == "" {
		slog.Warn("viewsync ignored a message that is not a replica's")
		return sent, nil
	}
	if m.isInView && (sent.Command != nil || len(m.Ledger.Doubts) == 0) {
		m.source = nil
	}
	if m.source != nil && (sent.Command != nil || sent.Resume != "" || sent.Review || sent.Compare != 0 || sent.Failed != nil) {
		m.source.Steps = append(m.source.Steps, step{Message: payload})
	}
	if m.Ledger.isUndescribed(sent.Compare) {
		m.Ledger.describe(m.fingerprint())
	}
	m.Ledger.takeNote(sent)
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
		m.Ledger.checkInitial(sent)
		m.Ledger.Zone = cmp.Or(sent.Zone, m.Ledger.Zone)
	}
	return sent, own.Answers[sent.Number]
}

func (m *machine[State, Command, Result]) execute(sent message) (told *answer) {
	l := m.Ledger
	command, failure := decode[Command](sent.Command, nil)
	if sent.Defaults != "" {
		failure = cmp.Or(failure, m.commandNames.checkDefaults("command", strings.Split(sent.Defaults, ",")))
	}
	if failure = cmp.Or(failure, checkZone(&command, sent.Zone)); failure != nil {
		if l.Doubts[l.Commands] = unreadable + ": " + failure.Error(); sent.Readable {
			l.Differs = cmp.Or(l.Differs, l.Doubts[l.Commands])
		}
		return rejection(failure.Error())
	}
	failure = guarded(func() error {
		if result, err := m.apply(&m.State, command); err != nil {
			told = rejection(err.Error())
		} else if encoded, err := encodeText(&result); err != nil {
			told = rejection(uncarried + err.Error())
		} else {
			told = &answer{Result: encoded}
		}
		return nil
	})
	if failure != nil {
		l.Doubts[l.Commands] = strings.ToValidUTF8(failure.Error(), "?")
		l.Undescribed = append(l.Undescribed, l.Commands) // A panic can strike each member at another step.
		return rejection(failure.Error())
	}
	if len(l.Undescribed) > 0 && told.Error == "" {
		l.Results = shortHash(fmt.Appendf(nil, "%s %d %s", l.Results, l.Commands, told.Result))
	}
	return told
}

// If the state cannot be written, it is like no other.
func (m *machine[State, Command, Result]) fingerprint() string {
	plain, err := plainCopy(&m.State)
	if err != nil {
		return rand.Text()
	}
	numbers, _ := encode(plain.Patch)
	types := layout(reflect.TypeFor[State](), map[reflect.Type]bool{}) + layout(reflect.TypeFor[Result](), map[reflect.Type]bool{})
	return shortHash([]byte(types)) + " " + shortHash(append(plain.State, numbers...))
}

func layout(t reflect.Type, seen map[reflect.Type]bool) string {
	if seen[t] {
		return ""
	}
	seen[t] = true
	text := t.Kind().String()
	switch t.Kind() {
	case reflect.Pointer, reflect.Array, reflect.Slice, reflect.Map:
		text += " " + layout(t.Elem(), seen)
	case reflect.Struct:
		for _, it := range fieldsOf(t) {
			text += fmt.Sprintf(" %v(%s)", it, layout(t.Field(it.index).Type, seen))
		}
	}
	return text
}

func rejection(why string) *answer { return &answer{Error: cmp.Or(why, "an error")} }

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

// encodeText is for a command or a result, which has no patch. It refuses a string that JSON would change.
func encodeText(root any) ([]byte, error) {
	data, err := encode(root)
	if err == nil && (bytes.Contains(data, []byte(`\ufffd`)) || bytes.Contains(data, []byte("\ufffd"))) {
		if text := outlineOf(root).badText; text != "" {
			return nil, fmt.Errorf("viewsync: the string %.40q is not UTF-8: use a []byte", text)
		}
	}
	return data, cmp.Or(err, checkPortable(data))
}

func decode[T any](data []byte, lost *patch) (value T, err error) {
	err = guarded(func() error {
		if err := json.Unmarshal(data, &value); err != nil {
			return err
		}
		changeEach(reflect.ValueOf(&value).Elem(), shareZone)
		return lost.apply(&value)
	})
	return value, err
}
