package viewsync

// Keeps a machine in its group: joins, applies and acknowledges events, gives snapshots, and joins again.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	maxPayloadBytes = 256 << 10
	mayBeLost       = "restart the replicas if that can cure this, or else repair the state with DespiteHalt and call Resume: "
	pollMillis      = 200
	noteWithin      = 500 * time.Millisecond
	rejoinAfter     = 100 * time.Millisecond
)

var (
	errLeft     = errors.New("it has left the group")
	errReplaced = errors.New("it takes another replica's state")
)

// A membership lasts from one JOIN until its connection ends.
type membership struct {
	joined *redis.Conn
	// Connections that calls cannot use up. They stay open, since the token may change.
	giving, asking, warning *redis.Client
	// Whether a message has yet to be acknowledged, and whether a warning is on its way.
	owesAcknowledgement bool
	isWarning           atomic.Bool
	// In which view it last warned, and of which command.
	warnedIn string
	warnedOf uint64
	// Why the sidecar says that it has not saved the state.
	unsaved error
	// The outcomes of the snapshots under way, by id.
	given map[int64]chan error
	// The snapshot that would be the saved one, if it left now.
	latest int64
	// Why the latest snapshot could not be made.
	refusal string
	// The replica's lock guards these two.
	isSettling  bool
	replaceable *ledger
}

func (r *Replica[State, Command, Result]) run() {
	defer close(r.left)
	logged := ""
	for r.closing.Err() == nil {
		err := r.takePart()
		r.change(func() {
			if err != errLeft && !errors.Is(err, errReplaced) && r.view != "" {
				r.unsaved = err
			}
			if (err.Error() != logged || r.view != "") && r.closing.Err() == nil {
				slog.Warn("viewsync joins again", "group", r.group, "error", err)
			}
			r.view, r.problem, logged = "", err, err.Error()
			r.loss, r.acceptsLoss = "", false
		})
		select {
		case <-r.closing.Done():
		case <-time.After(rejoinAfter):
		}
	}
}

func (r *Replica[State, Command, Result]) takePart() error {
	// A client of its own, since a connection that has joined must not go back into a pool.
	client := r.connect()
	m := &membership{joined: client.Conn(), giving: r.connect(), asking: r.connect(), warning: r.connect(), given: map[int64]chan error{}}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer client.Close()
	defer m.giving.Close()
	defer m.asking.Close()
	defer m.warning.Close()
	if err := m.giving.Ping(ctx).Err(); err != nil {
		return err
	}
	// Or a proxy would close it while apply stalls. A sidecar of 0.4.0 refuses this.
	var refusal redis.Error
	if err := m.joined.Do(ctx, "CLIENT", "HEARTBEAT", "ON").Err(); err != nil && !errors.As(err, &refusal) {
		return err
	}
	err := cmp.Or(m.asking.Ping(ctx).Err(), m.warning.Ping(ctx).Err(), m.joined.Do(ctx, "JOIN", r.group, "QUICKRETURN", "WITHORDER").Err())
	if err == nil {
		r.change(func() { r.problem = errors.New("it is in no view yet: see `viewsync status`") })
	}
	for isLeaving, reported := false, []any{"SERVING"}; err == nil; {
		switch health := r.health(m); {
		case r.closing.Err() != nil && !isLeaving:
			isLeaving, err = true, m.joined.Do(ctx, "LEAVE", r.group).Err()
		case !slices.Equal(health, reported):
			reported, err = health, m.joined.Do(ctx, append([]any{"REPORT", r.group}, health...)...).Err()
			if health[0] == "FAILING" {
				slog.Error("viewsync's replica is failing", "group", r.group, "error", health[1])
			}
		default:
			var events []any
			r.pool.closeSpare()
			if events, err = r.nextEvents(ctx, m); err == nil {
				r.change(func() { err = r.handleAll(ctx, m, events) })
				r.collectSnapshots(ctx, m, err == errLeft)
				r.unsaved = cmp.Or(r.unsaved, m.unsaved)
			}
		}
	}
	return err
}

// nextEvents acknowledges the events before, unless the others have yet to be warned that this copy is in doubt.
func (r *Replica[State, Command, Result]) nextEvents(ctx context.Context, m *membership) ([]any, error) {
	isWarning := m.isWarning.Load()
	if m.owesAcknowledgement && !isWarning {
		r.lock.Lock()
		view, lacks, isInView := r.view, r.machine.Ledger.lacks(), r.machine.isInView
		r.lock.Unlock()
		if isWarning = isInView && lacks != 0 && (m.warnedIn != view || m.warnedOf != lacks); isWarning {
			m.warnedIn, m.warnedOf = view, lacks
			m.isWarning.Store(true)
			go func() {
				defer m.isWarning.Store(false)
				warn(ctx, m.warning, r.group, lacks)
			}()
		}
	}
	if !isWarning {
		m.owesAcknowledgement = false
		return m.joined.Do(ctx, "NEXT", r.group, "TIMEOUT", pollMillis).Slice()
	}
	// It reads on, since the others may be waiting for its reply to their own warnings.
	read, err := m.joined.Do(ctx, "READ", r.group, "TIMEOUT", 1).Slice()
	if err != nil {
		return nil, err
	}
	return read[1].([]any), nil
}

func (r *Replica[State, Command, Result]) health(m *membership) []any {
	r.lock.Lock()
	defer r.lock.Unlock()
	if failure := cmp.Or(r.machine.Ledger.Differs, m.refusal); failure != "" {
		return []any{"FAILING", fmt.Sprintf("%.400s", strings.ToValidUTF8(failure, "?"))}
	} else if r.loss != "" {
		return []any{"HALTED", fmt.Sprintf("%.400s", r.loss)}
	} else if r.machine.Ledger.Halted {
		return []any{"HALTED", ErrHalted.Error()}
	}
	return []any{"SERVING"}
}

// change makes an edit under the lock, and wakes whoever waits for a view or for doubts to be settled.
func (r *Replica[State, Command, Result]) change(edit func()) {
	r.lock.Lock()
	defer r.lock.Unlock()
	awaited := func() [6]any {
		return [6]any{r.view, r.loss, r.problem == nil, r.machine.isInView, len(r.machine.Ledger.Doubts), r.machine.Ledger.Differs}
	}
	before := awaited()
	if edit(); awaited() != before {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func (r *Replica[State, Command, Result]) handleAll(ctx context.Context, m *membership, events []any) error {
	for _, event := range events {
		fields := event.([]any)
		if err := r.handle(ctx, m, fields[0].(string), fields[1:]); err != nil {
			return err
		}
	}
	if m.replaceable == r.machine.Ledger {
		return fmt.Errorf("%w: %s", errReplaced, cmp.Or(r.machine.Ledger.Differs, "a command failed at each member in another way"))
	} else if r.view != "" && len(r.machine.Ledger.Doubts) > 0 && !m.isSettling {
		m.isSettling = true
		go r.settleDoubts(ctx, m)
	}
	return nil
}

func (r *Replica[State, Command, Result]) handle(ctx context.Context, m *membership, kind string, fields []any) (err error) {
	switch kind {
	case "message", "replay":
		m.owesAcknowledgement = true
		r.hear(r.machine.deliver([]byte(fields[1].(string))))
	case "view":
		members := fields[3].([]any)
		r.doubters.enter(members)
		isGone := func(member any) bool { return !slices.Contains(members, member) }
		r.view, r.viewProblem, r.unsaved = fields[0].(string), nil, nil
		r.me, r.loss = fields[1].(string), ""
		r.machine.enter(epochOf(r.view), fields[2].(string), slices.ContainsFunc(r.witnesses, isGone))
		r.witnesses, r.viewSize = members, len(members)
		if fields[4] != "total" {
			r.viewProblem = fmt.Errorf(`the fleet file must say groups.%s.order = "total"`, r.group)
		}
		r.problem = r.viewProblem
	case "primary":
		r.problem = r.viewProblem
	case "minority":
		r.problem = errors.New("it cannot reach a majority")
	case "excluded":
		r.problem, r.unsaved, m.latest = errors.New("it has lost its place in the group"), nil, -1
		r.machine.isInView = false
	case "reset":
		r.arriving, err = nil, r.machine.reset()
	case "snapshot-part":
		r.arriving = append(r.arriving, fields[0].(string)...)
	case "snapshot-end":
		r.arriving, err = nil, r.machine.restore(r.arriving)
	case "snapshot-wanted":
		id, checked, given := fields[0].(int64), r.capture(ctx), make(chan error, 1)
		m.latest, m.given[id] = id, given
		go func() { given <- r.give(ctx, m.giving, id, checked) }()
	case "request":
		if asked, is := readQuestion([]byte(fields[2].(string))); is {
			if asked.Lacks != 0 {
				r.doubters.hear(fields[1].(string), asked.Lacks)
			}
			m.joined.Do(ctx, "REPLY", r.group, fields[0], r.machine.Ledger.reply(asked))
		}
	case "unsaved":
		m.unsaved = errors.New(fields[0].(string))
	case "left":
		err = errLeft
	}
	return err
}

// In a view, no snapshot leaves a copy that may have failed alone: its readers would seem to have failed too.
func (r *Replica[State, Command, Result]) capture(ctx context.Context) func() ([]byte, error) {
	checked := r.machine.capture()
	l, position := r.machine.Ledger, r.machine.Ledger.Commands
	if !r.machine.isInView || len(l.Doubts) == 0 || r.machine.source != nil {
		return checked
	}
	return func() ([]byte, error) {
		for {
			r.lock.Lock()
			isTrusted, changed := l.trusted() >= position || slices.Contains(l.Noted, l.trusted()+1) || r.loss != "", r.changed
			isHopeless := l.Differs != "" || l != r.machine.Ledger || !r.machine.isInView
			r.lock.Unlock()
			if isTrusted {
				return checked()
			} else if isHopeless || ctx.Err() != nil {
				return nil, errors.New("a command failed here, and may not have elsewhere")
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}

func (r *Replica[State, Command, Result]) give(ctx context.Context, client *redis.Client, id int64, checked func() ([]byte, error)) error {
	data, err := checked()
	if err != nil {
		return err
	}
	parts := slices.Collect(slices.Chunk(data, maxPayloadBytes))
	for _, part := range parts {
		if err := client.Do(ctx, "SNAPSHOT", r.group, id, "PART", part).Err(); err != nil {
			return err
		}
	}
	return client.Do(ctx, "SNAPSHOT", r.group, id, "END", len(parts)).Err()
}

func (r *Replica[State, Command, Result]) collectSnapshots(ctx context.Context, m *membership, waits bool) {
	for id, given := range m.given {
		if len(given) == 0 && !waits {
			continue
		}
		err := <-given
		delete(m.given, id)
		if id == m.latest {
			r.unsaved = err
		}
		if err == nil {
			m.refusal = ""
		} else if !redis.HasErrorPrefix(err, "CANCELLED") {
			m.refusal = "it cannot give a snapshot: " + err.Error()
		}
		if err != nil {
			m.joined.Do(ctx, "SNAPSHOT", r.group, id, "ABORT")
		}
	}
}

func (r *Replica[State, Command, Result]) settleDoubts(ctx context.Context, m *membership) {
	var stuckAt uint64
	var stuckSince time.Time
	for members := 0; ctx.Err() == nil; {
		r.lock.Lock()
		l, view, asked := r.machine.Ledger, r.view, r.machine.Ledger.question()
		first, hasDoubts := l.trusted()+1, len(l.Doubts) > 0
		m.isSettling, members = hasDoubts, max(members, r.viewSize)
		r.lock.Unlock()
		if !hasDoubts {
			return
		}
		if first != stuckAt {
			stuckAt, stuckSince = first, time.Now()
		}
		// A leaver's sends are held, so it must ask again to profit from the others' notes. A slow send gets ever longer.
		send := func(note []byte) bool {
			ctx, cancel := context.WithTimeout(ctx, noteWithin+time.Since(stuckSince))
			defer cancel()
			return m.asking.Do(ctx, "SEND", r.group, note, "VIEW", view).Err() == nil
		}
		var wentOn bool
		if len(asked.FailedAt) == 0 {
			note, _ := encode(message{Client: "note", Compare: first})
			wentOn = send(note)
		} else {
			wentOn = r.ask(ctx, m, l, asked, view, members, send)
		}
		if !wentOn {
			time.Sleep(retryAfter)
		}
	}
}

// ask returns whether it has settled anything.
func (r *Replica[State, Command, Result]) ask(ctx context.Context, m *membership, l *ledger, asked question, view string, members int, send func(note []byte) bool) bool {
	payload, _ := json.Marshal(asked)
	outcomes, err := m.asking.Do(ctx, "CALL", r.group, payload, "VIEW", view).Slice()
	if err != nil {
		return false
	}
	var note []byte
	var rejoins bool
	judged := map[uint64]string{}
	r.change(func() {
		heard := replies(outcomes)
		found := l.judge(asked, heard, members)
		loss := l.loss(found, heard)
		rejoins = l.mayRejoin(found, r.me, heard, members)
		if loss != "" && !r.acceptsLoss {
			if r.view == view {
				r.loss = mayBeLost + loss
			}
			return
		} else if r.loss = ""; found.needsNote {
			note, _ = encode(l.noteOf(found.shared, loss != ""))
		}
		if found.yielding != "" || slices.ContainsFunc(heard, func(it reply) bool { return it.Trusted > l.trusted() }) {
			r.machine.source = nil // Its reader might fail anew, and never get a right copy.
		}
		if rejoins {
			note, _ = encode(message{Client: "note", Yields: r.me})
		}
		if found.yielding != "" {
			return
		}
		for _, position := range found.shared {
			judged[position] = l.Doubts[position]
		}
	})
	if note != nil && !send(note) {
		return false
	}
	r.change(func() {
		if rejoins {
			m.replaceable = l
		}
		for position, why := range judged {
			if why != "" && l.Doubts[position] == why {
				l.settle(position)
			}
		}
		r.acceptsLoss = r.acceptsLoss && l.hasOldDoubts()
	})
	return len(judged) > 0
}

func epochOf(view string) string {
	epoch, _, _ := strings.Cut(view, "#")
	return epoch
}
