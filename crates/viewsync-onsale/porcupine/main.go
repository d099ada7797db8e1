// Checks a history from `viewsync-onsale history` for linearizability, key by key.
//
// Exits with 0 if every key is linearizable, 1 if any is not, and 2 if it cannot tell.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// patience is how long the search for one key may take.
const patience = time.Minute

type operation struct {
	Server   int        `json:"server"`
	Key      string     `json:"key"` // or the tag of a pair of keys
	Commands [][]string `json:"commands"`
	CallNs   int64      `json:"call_ns"`
	ReturnNs *int64     `json:"return_ns"` // nil if the outcome is unknown
	Replies  []string   `json:"replies"`
}

func read(path string) map[string][]porcupine.Operation {
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	byKey := map[string][]porcupine.Operation{}
	for lines := json.NewDecoder(file); ; {
		var op operation
		err := lines.Decode(&op)
		if err == io.EOF {
			return byKey
		}
		must(err)
		// An operation with an unknown outcome may take effect after all others: that is, never.
		end := int64(math.MaxInt64)
		if op.ReturnNs != nil {
			end = *op.ReturnNs
		}
		byKey[op.Key] = append(byKey[op.Key], porcupine.Operation{ClientId: op.Server, Input: op, Call: op.CallNs, Return: end})
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	path := os.Args[1]
	byKey := read(path)
	keys := slices.Sorted(maps.Keys(byKey))
	verdicts := make([]porcupine.CheckResult, len(keys))
	cores := make(chan struct{}, runtime.NumCPU())
	var checks sync.WaitGroup
	for i, key := range keys {
		cores <- struct{}{}
		checks.Add(1)
		go func() {
			defer checks.Done()
			verdicts[i] = porcupine.CheckOperationsTimeout(model, byKey[key], patience)
			<-cores
		}()
	}
	checks.Wait()

	results := map[porcupine.CheckResult]int{}
	for i, key := range keys {
		results[verdicts[i]]++
		if verdicts[i] == porcupine.Unknown {
			fmt.Printf("key %s is undecided after %v\n", key, patience)
		} else if verdicts[i] == porcupine.Illegal && results[porcupine.Illegal] == 1 {
			_, info := porcupine.CheckOperationsVerbose(model, byKey[key], patience)
			must(porcupine.VisualizePath(model, info, path+".html"))
			fmt.Printf("key %s is not linearizable: see %s.html\n", key, path)
		}
	}
	fmt.Printf("keys: %d linearizable, %d not, %d undecided\n",
		results[porcupine.Ok], results[porcupine.Illegal], results[porcupine.Unknown])
	switch {
	case results[porcupine.Illegal] > 0:
		os.Exit(1)
	case results[porcupine.Unknown] > 0 || len(byKey) == 0:
		os.Exit(2)
	}
}
