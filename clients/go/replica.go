// Package viewsync is a replicated state machine on the viewsync sidecar. See [Join], and docs/clients.md.
package viewsync

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// Why a call has no result. Test for them with [errors.Is].
var (
	// The command has not been applied, and never will be.
	ErrUnavailable = errors.New("viewsync: unavailable")
	// The command may have been applied, or may be yet, but at most once.
	ErrInDoubt = errors.New("viewsync: in doubt")
	// The application's function returned an error or panicked, as it did at every member.
	ErrRejected = errors.New("viewsync: rejected")
	// The group applies no command until [Replica.Resume] is called.
	ErrHalted = errors.New("viewsync: commands may have been lost: repair the state with DespiteHalt, and call Resume")
	// The replica has closed without giving its state to the sidecar.
	ErrNotSaved = errors.New("viewsync: the state was not saved")
)

const (
	// For a context with no deadline.
	defaultTimeout = 10 * time.Second
	retryAfter     = 50 * time.Millisecond
	// Each call has a connection while it waits.
	defaultPoolSize = 256
	// What naming its repair can add to a message.
	repairBytes = 50
)

// A Replica is one copy of a state that every member of a group changes by the same commands, in the same order.
// Any goroutine may call it.
type Replica[State, Command, Result any] struct {
	options       redis.Options
	pool          *pool
	doubters      *doubters
	group, client string
	closing       context.Context
	close         context.CancelFunc
	left          chan struct{}
	// Why the sidecar lacks the state that this member last had. Only the member uses it, until it has left.
	unsaved error

	lock    sync.Mutex
	machine machine[State, Command, Result]
	// The snapshot so far.
	arriving []byte
	view, me string
	viewSize int
	// The members whose word on a command may be needed.
	witnesses []any
	// Why it cannot send, if it cannot.
	problem, viewProblem error
	// What no member could restore, and so halts the group; and whether the application has begun to repair that.
	loss        string
	acceptsLoss bool
	// Closed and replaced when the view changes, or whether it can send or answer.
	changed chan struct{}
	// The calls that are waiting, by number. None is below `oldest`.
	open         map[uint64]heard
	oldest, last uint64
	// The history in which this replica's own calls began to inspect or repair a halt.
	repair string
}

// An answer, with the copy that gave it and its position.
type heard struct {
	answer   *answer
	ledger   *ledger
	position uint64
}

// An Option is for [Join].
type Option func(*settings)

type settings struct{ zone string }

// InZone declares the time zone that every replica of the program runs in, such as "Europe/Berlin". Write the name
// into the program, like its initial state, and never take it from the machine.
func InZone(name string) Option { return func(it *settings) { it.zone = name } }

// Join takes part in a group through the sidecar at a URL, which is as for go-redis. It returns at once, and
// keeps connecting until it is closed. The group must have `order = "total"`.
//
// apply changes the state, and returns a command's result. It runs at every member, so it must depend on nothing
// else: no clock, randomness, I/O or order of a map. Nor may it call the replica. The three types travel as JSON.
// If the state or a command can hold a [time.Time], the process must run in UTC, or in the zone given with [InZone].
func Join[State, Command, Result any](
	url, group string, initial State, apply func(*State, Command) (Result, error), choices ...Option,
) (*Replica[State, Command, Result], error) {
	chosen := settings{zone: "UTC"}
	for _, choose := range choices {
		choose(&chosen)
	}
	options, err := redis.ParseURL(url)
	err = cmp.Or(err, checkType[State](true), checkType[Command](false), checkType[Result](false))
	if err == nil && (holdsTime[State]() || holdsTime[Command]()) {
		err = checkProcessZone(time.Local, chosen.zone)
	}
	if err != nil {
		return nil, err
	}
	// No retries, since a new connection has not joined. A call waits as long as its context allows.
	options.MaxRetries, options.DialerRetries, options.ReadTimeout, options.ContextTimeoutEnabled = -1, 1, -1, true
	options.PoolSize, options.ConnMaxIdleTime = cmp.Or(options.PoolSize, defaultPoolSize), -1
	options.Protocol = 3 // whatever the URL says, since a heartbeat is a push
	options.Dialer = probingDialer(*options)
	options.MaintNotificationsConfig = &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	r := &Replica[State, Command, Result]{
		options: *options, group: group, client: rand.Text(), left: make(chan struct{}),
		problem: errors.New("it has not joined yet"), changed: make(chan struct{}), open: map[uint64]heard{}, doubters: newDoubters(),
	}
	r.machine.apply = apply
	if err = r.machine.start(initial); err != nil {
		return nil, err
	}
	r.pool, r.options.PoolSize = newPool(options.PoolSize, r.connect), min(options.PoolSize, alwaysKept)
	r.closing, r.close = context.WithCancel(context.Background())
	go r.run()
	return r, nil
}

func (r *Replica[State, Command, Result]) connect() *redis.Client {
	options := r.options
	return redis.NewClient(&options)
}

// Execute has every member apply the command once, and returns its result when they all have.
func (r *Replica[State, Command, Result]) Execute(ctx context.Context, command Command) (result Result, err error) {
	encoded, err := encodeText(&command)
	var read Command
	if err == nil {
		// Every member applies what the JSON says, as this one does, so it need only be readable.
		read, err = decode[Command](encoded, nil)
	}
	if err != nil {
		return result, err
	}
	sent := message{Command: encoded, Omits: r.machine.commandNames.omitsInMessage(), Readable: true, DespiteHalt: isDespiteHalt(ctx)}
	if dependsOnZone(&read) {
		sent.Zone = localZone()
	}
	got, err := r.submit(ctx, sent, nil)
	if err != nil {
		return result, err
	} else if got.answer.Error != "" {
		return result, fmt.Errorf("%w: %s", ErrRejected, got.answer.Error)
	}
	if result, err = decode[Result](got.answer.Result, nil); err != nil {
		err = fmt.Errorf("%w: %s%w", ErrRejected, uncarried, err)
	}
	return result, err
}

// Read looks at a state that has every command which was answered before this call, at any member.
// look holds this member up. It must not change the state, and must copy whatever it keeps.
func (r *Replica[State, Command, Result]) Read(ctx context.Context, look func(State)) error {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	var seen uint64
	first, err := r.submit(ctx, message{DespiteHalt: isDespiteHalt(ctx)}, func() {
		look(r.machine.State)
		seen = r.machine.Ledger.Commands
	})
	if err != nil || isDespiteHalt(ctx) || seen == first.position {
		return err
	}
	// It has seen later commands, which the group can still lose until a message after them is answered.
	second, err := r.submit(ctx, message{}, nil)
	r.lock.Lock()
	defer r.lock.Unlock()
	if err == nil && (second.ledger != first.ledger || first.ledger.Halted) { // A second look might add to what the first has kept.
		return fmt.Errorf("%w: this replica could not confirm what it has read", ErrUnavailable)
	}
	return err
}

type despiteHalt struct{}

// DespiteHalt gives a context whose calls work in a halted group, to inspect its state and put back what it has lost.
func DespiteHalt(ctx context.Context) context.Context {
	return context.WithValue(ctx, despiteHalt{}, true)
}

func isDespiteHalt(ctx context.Context) bool { return ctx.Value(despiteHalt{}) != nil }

// Resume ends a halt, at every member. It is your word that the group may go on without what it has lost.
// It returns [ErrHalted] unless the repair began after the latest loss. Repair it again, from the start.
// If there is nothing to put back, a read with [DespiteHalt] at this replica counts as the repair.
func (r *Replica[State, Command, Result]) Resume(ctx context.Context) error {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	var epoch string
	_, err := r.submit(ctx, message{Review: true}, func() { epoch = r.machine.Ledger.Epoch })
	if err == nil {
		_, err = r.submit(ctx, message{Resume: epoch}, nil)
	}
	if errors.Is(err, ErrHalted) {
		r.change(func() { r.repair = "" })
		return fmt.Errorf("%w: no repair has begun since the latest loss, so repair from the start", err)
	}
	return err
}

// Close leaves the group. A sidecar with a data directory saves the state. It returns [ErrNotSaved] if it was not given it.
func (r *Replica[State, Command, Result]) Close(ctx context.Context) error {
	r.close()
	defer r.pool.close()
	var err error
	select {
	case <-r.left:
		err = r.unsaved
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

func withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, has := ctx.Deadline(); has {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, defaultTimeout)
}
