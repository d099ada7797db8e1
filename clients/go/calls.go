package viewsync

// Each call sends one message, again if need be and if that is safe, until it is stable.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

// submit runs look, if there is one, in the view in which the message was answered.
func (r *Replica[State, Command, Result]) submit(ctx context.Context, sent message, look func()) (*heard, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	defer context.AfterFunc(r.closing, cancel)()
	r.begin(&sent)
	defer r.change(func() { delete(r.open, sent.Number) })
	if payload, _ := encode(sent); len(payload) > maxPayloadBytes || sent.DespiteHalt && len(payload)+repairBytes > maxPayloadBytes {
		return nil, fmt.Errorf("viewsync: a command and its header must fit in %d bytes", maxPayloadBytes)
	}

	// The ledger's, when the first copy that may have arrived was sent.
	var history string
	var position uint64
	var problem error
	var pause time.Duration
	for failure := ErrUnavailable; ; {
		r.lock.Lock()
		l, view, obstacle, changed := r.machine.Ledger, r.view, r.obstacle(sent), r.changed
		if failure != ErrInDoubt {
			history, position = l.History, l.Commands
		}
		isForgotten := failure == ErrInDoubt && !l.remembers(history, position, r.viewSize)
		if sent.Command != nil {
			sent.Initial = l.Initial
		}
		if sent.Review {
			sent.Repair = l.earliest(r.machine.repairSeen, r.repair)
		} else if sent.DespiteHalt {
			sent.Repair = r.machine.repairSeen
		}
		loss, isRepair := r.loss, sent.DespiteHalt || sent.Review
		r.acceptsLoss = r.acceptsLoss || loss != "" && isRepair && !sent.inspects()
		objection := r.doubters.objection(l.trusted(), time.Time{})
		r.lock.Unlock()
		if loss != "" && !isRepair && failure == ErrInDoubt {
			return nil, fmt.Errorf("%w: %s", ErrInDoubt, loss)
		} else if loss != "" && !isRepair {
			return nil, fmt.Errorf("%w: %s", ErrHalted, loss)
		} else if obstacle != nil || ctx.Err() != nil {
			problem = cmp.Or(obstacle, problem, ctx.Err())
		} else if isForgotten {
			return nil, fmt.Errorf("%w: the group may have lost its record of this call", ErrInDoubt)
		} else if objection != nil && !sent.inspects() { // It could not be answered, so it is better not sent.
			problem, pause = objection, r.doubters.ask(ctx, r.pool, r.group, pause)
			continue
		} else {
			var told *heard
			sentAt := time.Now()
			if problem = r.send(ctx, sent, view); problem == nil {
				told = r.conclude(ctx, sent, sentAt, view, look)
				problem = errors.New("this replica could not confirm its answer")
			}
			isCode := func(code string) bool { return redis.HasErrorPrefix(problem, code) }
			switch {
			case told != nil && !told.answer.Halted:
				return told, nil
			case told != nil && failure == ErrInDoubt:
				return nil, fmt.Errorf("%w: %v", ErrInDoubt, ErrHalted)
			case told != nil:
				return nil, ErrHalted
			case (sent.Command != nil || sent.Resume != "") && !slices.ContainsFunc([]string{"REFUSED", "FULL", "NOGROUP"}, isCode):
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

func (r *Replica[State, Command, Result]) begin(sent *message) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.last++
	r.open[r.last] = heard{}
	for _, isOpen := r.open[r.oldest]; !isOpen; _, isOpen = r.open[r.oldest] {
		r.oldest++
	}
	sent.Client, sent.Number, sent.Oldest = r.client, r.last, r.oldest
	if sent.Command != nil {
		sent.Initial = r.machine.Ledger.Initial // so that it counts in the message's size
	}
}

func (r *Replica[State, Command, Result]) obstacle(sent message) error {
	switch l := r.machine.Ledger; {
	case r.problem != nil || sent.inspects():
		return r.problem
	case l.Differs != "":
		return errors.New(l.Differs)
	case l.hasOldDoubts():
		return errors.New("it is asking the other replicas whether its state was restored rightly")
	}
	return nil
}

// send ties the message to a view that is known to have total order, and to remember any earlier copy.
func (r *Replica[State, Command, Result]) send(ctx context.Context, sent message, view string) error {
	payload, _ := encode(sent)
	// go-redis heeds a context's deadline, but not its cancellation.
	done := make(chan error, 1)
	go func() { done <- r.pool.do(ctx, "SEND", r.group, payload, "VIEW", view).Err() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		if r.closing.Err() != nil {
			return <-done // Close lets what has been sent finish.
		}
		return ctx.Err()
	}
}

func (r *Replica[State, Command, Result]) hear(sent message, told *answer) {
	l := r.machine.Ledger
	if sent.Failed != nil {
		r.loss = ""
	}
	if sent.Yields != "" {
		r.witnesses = slices.DeleteFunc(r.witnesses, func(member any) bool { return member == sent.Yields })
	}
	isHalted := l.Halted || l.hasOldDoubts()
	if sent.Client == r.client {
		if _, isOpen := r.open[sent.Number]; isOpen {
			r.open[sent.Number] = heard{told, l, l.Commands}
		}
		if sent.DespiteHalt && isHalted {
			r.repair = cmp.Or(r.repair, l.History)
		}
	}
	if !isHalted && r.problem == nil {
		r.repair = ""
	}
}

// conclude gives the answer to a stable message, once every copy is known to be like the one that gave it, and runs
// its read. With none, it must be sent again.
func (r *Replica[State, Command, Result]) conclude(ctx context.Context, sent message, sentAt time.Time, view string, look func()) *heard {
	var since time.Time
	if time.Since(sentAt) > lateAfter {
		since = time.Now()
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	got := r.open[sent.Number]
	if got.answer == nil || !sent.inspects() && !r.awaitAgreement(ctx, got.ledger, got.position, since) {
		return nil
	} else if look == nil || got.answer.Halted {
		return &got
	}
	l := got.ledger
	// It looks at a copy in doubt only if doubts keep coming, since it cannot look twice.
	isSound := len(l.Doubts) == 0 || sent.inspects() || sent.Review || r.awaitAgreement(ctx, l, l.Commands, time.Time{}) && !l.Halted
	if !isSound || r.view != view || r.problem != nil { // The state may be half way through a rejoin.
		return nil
	}
	look()
	return &got
}

// awaitAgreement says whether all copies turn out to be like this one at that position. Later doubts may never cease.
// It lets go of the lock while it waits.
func (r *Replica[State, Command, Result]) awaitAgreement(ctx context.Context, l *ledger, position uint64, since time.Time) bool {
	for pause := time.Duration(0); ; {
		isCurrent, isTrusted, changed := l == r.machine.Ledger, l.trusted() >= position, r.changed
		if isCurrent && isTrusted && r.doubters.objection(position, since) == nil {
			return true
		} else if !isCurrent || r.obstacle(message{}) != nil || ctx.Err() != nil {
			return false
		}
		r.lock.Unlock()
		if isTrusted {
			pause = r.doubters.ask(ctx, r.pool, r.group, pause)
		} else {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		r.lock.Lock()
	}
}
