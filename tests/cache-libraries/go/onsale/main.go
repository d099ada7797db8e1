// An on-sale through go-redis's cluster client at its defaults, for bench/moving-keys.
//
// Half of the requests are for the hot event. Half claim a seat, and half read one. Each line of input ends a phase,
// and gets a line of figures. Times are from when a request was due.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

type tally struct {
	sync.Mutex
	waits         []time.Duration
	failed, twice int
	longest       time.Duration
	longestDue    time.Time
	sold          map[string]bool
}

func (t *tally) buy(client *redis.ClusterClient, due time.Time, batch int) {
	ctx, pipeline, event := context.Background(), client.Pipeline(), "gala"
	if rand.IntN(2) == 0 {
		event = fmt.Sprint(rand.IntN(1000))
	}
	for range batch {
		if seat := fmt.Sprintf("sale:{%s}:%d", event, rand.IntN(50_000)); rand.IntN(2) == 0 {
			pipeline.SetArgs(ctx, seat, "ann", redis.SetArgs{Mode: "NX", Get: true})
		} else {
			pipeline.Get(ctx, seat)
		}
	}
	replies, _ := pipeline.Exec(ctx)
	wait := time.Since(due)
	t.Lock()
	defer t.Unlock()
	if wait > t.longest {
		t.longest, t.longestDue = wait, due
	}
	for _, reply := range replies {
		t.waits = append(t.waits, wait)
		if seat := reply.Args()[1].(string); errors.Is(reply.Err(), redis.Nil) && reply.Name() == "set" {
			if t.sold[seat] {
				t.twice++
			}
			t.sold[seat] = true
		} else if reply.Err() != nil && !errors.Is(reply.Err(), redis.Nil) {
			if t.failed++; t.failed == 1 {
				fmt.Println(reply.Err())
			}
		}
	}
}

func main() {
	rate, batch := flag.Int("rate", 80_000, "requests a second"), flag.Int("batch", 20, "requests in a pipeline")
	flag.Parse()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: flag.Args()})
	t := &tally{sold: make(map[string]bool, 1<<22)}
	go func() {
		for due := time.Now(); ; due = due.Add(time.Second * time.Duration(*batch) / time.Duration(*rate)) {
			time.Sleep(time.Until(due))
			go t.buy(client, due, *batch)
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		t.Lock()
		waits, failed, twice, longestDue := t.waits, t.failed, t.twice, t.longestDue
		t.waits, t.failed, t.twice, t.longest = nil, 0, 0, 0
		t.Unlock()
		slices.Sort(waits)
		ms := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
		fmt.Printf("%s: %d requests, %d failed, %d sold twice; p50 %.1f, p99.9 %.1f, longest %.1f ms, from %s\n",
			lines.Text(), len(waits), failed, twice, ms(0.5), ms(0.999), ms(1), longestDue.UTC().Format("15:04:05.000"))
	}
}
