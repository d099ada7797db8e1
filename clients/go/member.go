package viewsync

// Keeps a machine in its group: joins, applies and acknowledges events, gives snapshots, and joins again.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
)

const (
	maxPayloadBytes = 256 << 10
	pollMillis      = 200
	rejoinAfter     = 100 * time.Millisecond
)

var errLeft = errors.New("it has left the group")

func (r *Replica[State, Command, Result]) run() {
	defer close(r.left)
	logged := ""
	for r.closing.Err() == nil {
		err := r.takePart()
		r.change(func() {
			if (err.Error() != logged || r.view != "") && r.closing.Err() == nil {
				slog.Warn("viewsync joins again", "group", r.group, "error", err)
			}
			r.view, r.problem, logged = "", err, err.Error()
		})
		select {
		case <-r.closing.Done():
		case <-time.After(rejoinAfter):
		}
	}
}

func (r *Replica[State, Command, Result]) takePart() error {
	// A client of its own, since a connection that has joined must not go back into a pool.
	ctx, client := context.Background(), r.connect()
	defer client.Close()
	joined := client.Conn()
	err := joined.Do(ctx, "JOIN", r.group, "QUICKRETURN", "WITHORDER").Err()
	if err == nil {
		r.change(func() { r.problem = errors.New("it is in no view yet: see `viewsync status`") })
	}
	for isLeaving, hasReportedHalt := false, false; err == nil; {
		switch {
		case r.closing.Err() != nil && !isLeaving:
			isLeaving, err = true, joined.Do(ctx, "LEAVE", r.group).Err()
		case r.machine.Ledger.Halted && !hasReportedHalt:
			hasReportedHalt, err = true, joined.Do(ctx, "REPORT", r.group, "HALTED", ErrHalted.Error()).Err()
		case !r.machine.Ledger.Halted && hasReportedHalt:
			hasReportedHalt, err = false, joined.Do(ctx, "REPORT", r.group, "SERVING").Err()
		default:
			// This acknowledges the events before.
			var events []any
			events, err = joined.Do(ctx, "NEXT", r.group, "TIMEOUT", pollMillis).Slice()
			r.change(func() {
				for i := 0; i < len(events) && err == nil; i++ {
					event := events[i].([]any)
					err = r.handle(event[0].(string), event[1:])
				}
			})
		}
	}
	return err
}

// change makes an edit under the lock, and wakes whoever waits for a view.
func (r *Replica[State, Command, Result]) change(edit func()) {
	r.lock.Lock()
	defer r.lock.Unlock()
	view, couldSend := r.view, r.problem == nil
	edit()
	if r.view != view || couldSend != (r.problem == nil) {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func (r *Replica[State, Command, Result]) handle(kind string, fields []any) (err error) {
	switch kind {
	case "message", "replay":
		sent, answer := r.machine.deliver([]byte(fields[1].(string)))
		if _, isOpen := r.open[sent.Number]; isOpen && sent.Client == r.client {
			r.open[sent.Number] = answer
			if sent.DespiteHalt && r.machine.Ledger.Halted && r.repaired == "" {
				r.repaired = r.machine.Ledger.Epoch
			}
		}
	case "view":
		r.view, r.viewProblem = fields[0].(string), nil
		r.machine.Ledger.enter(epochOf(r.view), fields[2].(string))
		if fields[4] != "total" {
			r.viewProblem = fmt.Errorf(`the fleet file must say groups.%s.order = "total"`, r.group)
		}
		r.problem = r.viewProblem
	case "primary":
		r.problem = r.viewProblem
	case "minority":
		r.problem = errors.New("it cannot reach a majority")
	case "excluded":
		r.problem = errors.New("it has lost its place in the group")
	case "reset":
		r.arriving, err = nil, r.machine.reset()
	case "snapshot-part":
		r.arriving = append(r.arriving, fields[0].(string)...)
	case "snapshot-end":
		r.arriving, err = nil, r.machine.restore(r.arriving)
	case "snapshot-wanted":
		var data []byte
		if data, err = json.Marshal(&r.machine.snapshot); err == nil {
			go r.give(fields[0].(int64), data)
		}
	case "left":
		err = errLeft
	}
	return err
}

func (r *Replica[State, Command, Result]) give(id int64, data []byte) {
	var steps [][2]any
	for part := range slices.Chunk(data, maxPayloadBytes) {
		steps = append(steps, [2]any{"PART", part})
	}
	// Waiting commands may have filled the other pool.
	client := r.connect()
	defer client.Close()
	for _, step := range append(steps, [2]any{"END", len(steps)}) {
		if err := client.Do(context.Background(), "SNAPSHOT", r.group, id, step[0], step[1]).Err(); err != nil {
			slog.Info("viewsync gave up a snapshot, which is asked for again if need be", "group", r.group, "error", err)
			client.Do(context.Background(), "SNAPSHOT", r.group, id, "ABORT")
			return
		}
	}
}

func epochOf(view string) string {
	epoch, _, _ := strings.Cut(view, "#")
	return epoch
}
