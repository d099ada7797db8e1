package viewsync

// Which members may lack the effect of a command that they have acknowledged. No call is answered while one does.
//
// A member in doubt warns the others before it acknowledges a command, so a stable send needs no second round.
// It waits only so long for one that is silent. A sender whose send took that long may be that one, and so asks.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// It is well within the lag that evicts a member.
	warningTime = 200 * time.Millisecond
	// It is less than that, even on a slow clock.
	lateAfter            = 150 * time.Millisecond
	doubterRepliesWithin = 2 * time.Second
)

// warn returns early only if every member has heard.
func warn(ctx context.Context, client *redis.Client, group string, lacks uint64) {
	until := time.Now().Add(warningTime)
	outcomes, err := client.Do(ctx, callOf(group, lacks, warningTime)...).Slice()
	if err != nil || slices.ContainsFunc(replies(outcomes), isSilent) {
		time.Sleep(time.Until(until))
	}
}

func callOf(group string, lacks uint64, within time.Duration) []any {
	payload, _ := json.Marshal(question{[]uint64{}, lacks})
	return []any{"CALL", group, payload, "TIMEOUT", within.Milliseconds()}
}

type doubters struct {
	lock sync.Mutex
	// The first command that each may lack, by server; and the warnings since it last began to ask.
	lacks, meanwhile map[string]uint64
	// While it is asking, this is there to be closed.
	asked   chan struct{}
	askedAt time.Time
}

func newDoubters() *doubters {
	return &doubters{lacks: map[string]uint64{}, meanwhile: map[string]uint64{}}
}

func (d *doubters) hear(server string, lacks uint64) {
	d.lock.Lock()
	defer d.lock.Unlock()
	d.lacks[server], d.meanwhile[server] = lacks, lacks
}

func serverOf(member string) string { return member[:strings.LastIndex(member, "/")] }

// enter forgets those that have left, since their successors may never reply.
func (d *doubters) enter(members []any) {
	d.lock.Lock()
	defer d.lock.Unlock()
	maps.DeleteFunc(d.lacks, func(server string, _ uint64) bool {
		return !slices.ContainsFunc(members, func(member any) bool { return serverOf(member.(string)) == server })
	})
}

// objection says why the commands up to there may not be everywhere, given that warnings before since may have been missed.
func (d *doubters) objection(position uint64, since time.Time) error {
	d.lock.Lock()
	defer d.lock.Unlock()
	for server, lacks := range d.lacks {
		if lacks <= position {
			return fmt.Errorf("the replica at %s failed at a command, and has yet to get a right state", server)
		}
	}
	if d.askedAt.Before(since) {
		return errors.New("it has not heard from the other replicas")
	}
	return nil
}

// ask asks every member after the pause, or waits for a goroutine that is doing so. It returns the next pause.
// The first ones are short, since the others mostly settle a doubt within a moment of this replica.
func (d *doubters) ask(ctx context.Context, connections *pool, group string, pause time.Duration) time.Duration {
	d.lock.Lock()
	asked, within := d.asked, warningTime
	if asked == nil {
		d.asked = make(chan struct{})
		clear(d.meanwhile)
	}
	if len(d.lacks) > 0 {
		within = doubterRepliesWithin
	}
	d.lock.Unlock()
	if asked == nil {
		asked = d.asked
		// go-redis does not heed a context's cancellation.
		go func() {
			time.Sleep(pause)
			began := time.Now()
			outcomes, err := connections.do(ctx, callOf(group, 0, within)...).Slice()
			d.lock.Lock()
			defer d.lock.Unlock()
			if err == nil {
				d.take(replies(outcomes), began)
			}
			close(d.asked)
			d.asked = nil
		}()
	}
	select {
	case <-asked:
	case <-ctx.Done():
	}
	return min(max(4*pause, time.Millisecond), retryAfter)
}

func (d *doubters) take(heard []reply, askedAt time.Time) {
	lacks := map[string]uint64{}
	for _, it := range heard {
		server := serverOf(it.member)
		if it.isSilent { // That changes nothing, since a client of 0.2.0 never replies.
			it.Lacks = d.lacks[server]
		}
		if it.Lacks != 0 {
			lacks[server] = it.Lacks
		}
	}
	maps.Copy(lacks, d.meanwhile)
	d.lacks, d.askedAt = lacks, askedAt
}
