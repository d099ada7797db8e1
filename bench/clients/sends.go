// Three members, of which one sends. Each argument is BYTESxCALLERS. Sends.java is its twin.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"viewsync"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	var members []*viewsync.Replica[int, string, int]
	for port := 7000; port < 7003; port++ {
		apply := func(*int, string) (int, error) { return 0, nil }
		members = append(members, must(viewsync.Join(fmt.Sprint("redis://127.0.0.1:", port), "g", 0, apply)))
	}
	for _, member := range members {
		must(member.Execute(context.Background(), ""))
	}
	for _, name := range os.Args[1:] {
		var bytes, callers int
		must(fmt.Sscanf(name, "%dx%d", &bytes, &callers))
		payload, began, each := strings.Repeat("a", bytes), time.Now(), make([][]time.Duration, callers)
		var running sync.WaitGroup
		for caller := range each {
			running.Go(func() {
				for at := time.Now(); at.Sub(began) < 3*time.Second; at = time.Now() {
					must(members[0].Execute(context.Background(), payload))
					each[caller] = append(each[caller], time.Since(at))
				}
			})
		}
		running.Wait()
		times := slices.Concat(each...)
		rate := float64(len(times)) / time.Since(began).Seconds()
		slices.Sort(times)
		fmt.Printf("go %s: %.0f a second, median %.2f ms\n", name, rate, times[len(times)/2].Seconds()*1000)
	}
}
