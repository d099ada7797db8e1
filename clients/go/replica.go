// Package viewsync is a replicated state machine on the viewsync sidecar. See [Join], and docs/clients.md.
package viewsync

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// Why a call has no result. Test for them with [errors.Is].
var (
	// The time ran out. The command has not been applied, and never will be.
	ErrUnavailable = errors.New("viewsync: unavailable")
	// The time ran out. The command may have been applied, or may be yet, but at most once.
	ErrInDoubt = errors.New("viewsync: in doubt")
	// The application's function returned an error, as it did at every member.
	ErrRejected = errors.New("viewsync: rejected")
	// The group applies no command until [Replica.Resume] is called.
	ErrHalted = errors.New("viewsync: commands may have been lost: repair the state with DespiteHalt, and call Resume")
)

const (
	// For a context with no deadline.
	defaultTimeout = 10 * time.Second
	retryAfter     = 50 * time.Millisecond
	// Each call has a connection while it waits.
	defaultPoolSize = 256
)

// A Replica is one copy of a state that every member of a group changes by the same commands, in the same order.
// Any goroutine may call it.
type Replica[State, Command, Result any] struct {
	options       redis.Options
	pool          *redis.Client
	group, client string
	closing       context.Context
	close         context.CancelFunc
	left          chan struct{}

	lock    sync.Mutex
	machine machine[State, Command, Result]
	// The snapshot so far.
	arriving []byte
	view     string
	// Why it cannot send, if it cannot.
	problem, viewProblem error
	// Closed and replaced when the view changes, or whether it can send.
	changed chan struct{}
	// The calls that are waiting, by number. None is below `oldest`.
	open         map[uint64]*answer
	oldest, last uint64
	// The halted epoch in which this client began a repair.
	repaired string
}

// Join takes part in a group through the sidecar at a URL, which is as for go-redis. It returns at once, and
// keeps connecting until it is closed. The group must have `order = "total"`.
//
// apply changes the state, and returns a command's result. It runs at every member, so it must depend on nothing
// else: no clock, randomness, I/O or order of a map. Nor may it call the replica. The three types travel as JSON.
func Join[State, Command, Result any](
	url, group string, initial State, apply func(*State, Command) (Result, error),
) (*Replica[State, Command, Result], error) {
	options, err := redis.ParseURL(url)
	for _, t := range []reflect.Type{reflect.TypeFor[State](), reflect.TypeFor[Command](), reflect.TypeFor[Result]()} {
		err = cmp.Or(err, checkType(t, map[reflect.Type]bool{}))
	}
	if err != nil {
		return nil, err
	}
	// No retries, since a new connection has not joined. A call waits as long as its context allows.
	options.MaxRetries, options.DialerRetries, options.ReadTimeout, options.ContextTimeoutEnabled = -1, 1, -1, true
	options.PoolSize = cmp.Or(options.PoolSize, defaultPoolSize)
	options.MaintNotificationsConfig = &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	r := &Replica[State, Command, Result]{
		options: *options, group: group, client: rand.Text(), left: make(chan struct{}),
		problem: errors.New("it has not joined yet"), changed: make(chan struct{}), open: map[uint64]*answer{},
	}
	r.machine.apply = apply
	if r.machine.initial, err = json.Marshal(&initial); err != nil {
		return nil, err
	} else if err = r.machine.reset(); err != nil {
		return nil, err
	}
	r.pool = r.connect()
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
	encoded, err := json.Marshal(&command)
	if err != nil {
		return result, err
	}
	answer, err := r.submit(ctx, call{command: encoded})
	if err != nil {
		return result, err
	} else if answer.Error != "" {
		return result, fmt.Errorf("%w: %s", ErrRejected, answer.Error)
	}
	err = json.Unmarshal(answer.Result, &result)
	return result, err
}

// Read looks at a state that has every command which was answered before this call, at any member.
// look holds this member up. It must not change the state, and must copy whatever it keeps.
func (r *Replica[State, Command, Result]) Read(ctx context.Context, look func(State)) error {
	_, err := r.submit(ctx, call{look: func() { look(r.machine.State) }})
	return err
}

type despiteHalt struct{}

// DespiteHalt gives a context whose calls work in a halted group, to inspect its state and put back what it has lost.
func DespiteHalt(ctx context.Context) context.Context {
	return context.WithValue(ctx, despiteHalt{}, true)
}

// Resume ends a halt, at every member. It is your word that the group may go on without what it has lost.
// It returns [ErrHalted] if there was another loss since this replica began to repair. Repair it again.
func (r *Replica[State, Command, Result]) Resume(ctx context.Context) error {
	_, err := r.submit(ctx, call{resumes: true})
	if err == nil || errors.Is(err, ErrHalted) {
		r.change(func() { r.repaired = "" })
	}
	return err
}

// Close leaves the group. A sidecar with a data directory saves the state.
func (r *Replica[State, Command, Result]) Close(ctx context.Context) error {
	r.close()
	defer r.pool.Close()
	select {
	case <-r.left:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A call has one of these.
type call struct {
	command []byte
	look    func()
	resumes bool
}

// submit sends one message, again if need be, until that is stable.
func (r *Replica[State, Command, Result]) submit(ctx context.Context, what call) (*answer, error) {
	timeout := defaultTimeout
	if deadline, has := ctx.Deadline(); has {
		timeout = time.Until(deadline)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(r.closing, cancel)()
	sent := r.begin(what.command)
	sent.DespiteHalt = ctx.Value(despiteHalt{}) != nil
	defer r.change(func() { delete(r.open, sent.Number) })
	payload, _ := json.Marshal(sent)
	if len(payload) > maxPayloadBytes {
		return nil, fmt.Errorf("viewsync: a command and its header must fit in %d bytes", maxPayloadBytes)
	}

	for failure := ErrUnavailable; ; {
		r.lock.Lock()
		view, problem, changed, repaired := r.view, cmp.Or(r.problem, ctx.Err()), r.changed, r.repaired
		r.lock.Unlock()
		if problem == nil {
			if what.resumes && sent.Resume == "" {
				sent.Resume = cmp.Or(repaired, epochOf(view))
				payload, _ = json.Marshal(sent)
			}
			// Tied to a view that is known to have total order.
			problem = r.pool.Do(ctx, "SEND", r.group, payload, "VIEW", view).Err()
			if answer := r.conclude(problem, sent.Number, view, what.look); answer == nil {
				problem = cmp.Or(problem, errors.New("it has lost its place in the group"))
			} else if !answer.Halted {
				return answer, nil
			} else if failure == ErrInDoubt {
				return nil, fmt.Errorf("%w: %v", ErrInDoubt, ErrHalted)
			} else {
				return nil, ErrHalted
			}
			isCode := func(code string) bool { return redis.HasErrorPrefix(problem, code) }
			if what.command != nil && !slices.ContainsFunc([]string{"REFUSED", "FULL", "NOGROUP"}, isCode) {
				failure = ErrInDoubt
			}
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %v", failure, problem)
		case <-changed:
		case <-time.After(retryAfter):
		}
	}
}

func (r *Replica[State, Command, Result]) begin(command []byte) message {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.last++
	r.open[r.last] = nil
	for _, isOpen := r.open[r.oldest]; !isOpen; _, isOpen = r.open[r.oldest] {
		r.oldest++
	}
	return message{Client: r.client, Number: r.last, Oldest: r.oldest, Command: command}
}

// conclude gives the answer to a message that is stable, and runs its read. With none, it must be sent again.
func (r *Replica[State, Command, Result]) conclude(sendError error, number uint64, view string, look func()) *answer {
	r.lock.Lock()
	defer r.lock.Unlock()
	answer := r.open[number]
	if sendError != nil || answer == nil {
		return nil
	} else if look != nil && !answer.Halted {
		// The state may be half way through a rejoin.
		if r.view != view || r.problem != nil {
			return nil
		}
		look()
	}
	return answer
}
