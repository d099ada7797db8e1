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
	"strconv"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// absent stands for a nil reply and for a key that does not exist. No value is ever empty.
const absent = ""

// patience is how long the search for one key may take.
const patience = time.Minute

type operation struct {
	Server   int      `json:"server"`
	Command  []string `json:"command"`
	CallNs   int64    `json:"call_ns"`
	ReturnNs *int64   `json:"return_ns"` // nil if the outcome is unknown
	Reply    string   `json:"reply"`
}

// apply is one Redis key: it returns the reply to a command, and the value afterwards.
func apply(value string, command []string) (reply, next string) {
	switch command[0] {
	case "GET":
		return value, value
	case "DEL":
		if value == absent {
			return "0", absent
		}
		return "1", absent
	case "INCR":
		number, _ := strconv.ParseInt(value, 10, 64)
		next = strconv.FormatInt(number+1, 10)
		return next, next
	case "SET":
		has := func(option string) bool { return slices.Contains(command[3:], option) }
		reply, next = "OK", command[2]
		if (has("NX") && value != absent) || (has("XX") && value == absent) {
			reply, next = absent, value
		}
		if has("GET") {
			reply = value
		}
		return reply, next
	}
	panic("unknown command " + command[0])
}

var model = porcupine.Model{
	Init: func() any { return absent },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(operation)
		reply, next := apply(state.(string), op.Command)
		return op.ReturnNs == nil || reply == op.Reply, next
	},
	DescribeOperation: func(input, _ any) string {
		op := input.(operation)
		return fmt.Sprintf("s%d %v -> %q", op.Server, op.Command, op.Reply)
	},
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
		key := op.Command[1]
		byKey[key] = append(byKey[key], porcupine.Operation{ClientId: op.Server, Input: op, Call: op.CallNs, Return: end})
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
