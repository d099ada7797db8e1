package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/anishathalye/porcupine"
)

// absent stands for a nil reply and for a key that does not exist. No value is ever empty.
const absent = ""

// pair is the values of two keys that share a tag, of which the second ends in "}b". A lone key is the first.
type pair [2]string

func (p *pair) at(key string) *string {
	if strings.HasSuffix(key, "}b") {
		return &p[1]
	}
	return &p[0]
}

// run carries out a command, and returns its reply, flattened.
func (p *pair) run(command ...string) []string {
	switch command[0] {
	case "WATCH", "MULTI", "EXEC":
		// An operation is one step, so a GET after WATCH must hold when the transaction runs.
		return nil
	case "MGET":
		return []string{*p.at(command[1]), *p.at(command[2])}
	case "MSET":
		*p.at(command[1]), *p.at(command[3]) = command[2], command[4]
		return []string{"OK"}
	case "EVAL":
		name, _, _ := strings.Cut(command[1], "\n")
		return p.script(name, command[3], command[4])
	}
	reply, next := apply(*p.at(command[1]), command)
	*p.at(command[1]) = next
	return []string{reply}
}

// script does what the scripts of src/history/atomic.rs do.
func (p *pair) script(name, one, other string) []string {
	switch name {
	case "--count":
		return append(p.run("INCR", one), p.run("INCR", other)...)
	case "--shift":
		value := *p.at(one)
		if value == absent {
			return []string{absent}
		}
		p.run("DEL", one)
		return p.run("SET", other, value, "GET")
	}
	panic("unknown script " + name)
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
	Init: func() any { return pair{} },
	Step: func(state, input, _ any) (bool, any) {
		op, next := input.(operation), state.(pair)
		var replies []string
		for _, command := range op.Commands {
			replies = append(replies, next.run(command...)...)
		}
		return op.ReturnNs == nil || slices.Equal(replies, op.Replies), next
	},
	DescribeOperation: func(input, _ any) string {
		op := input.(operation)
		return fmt.Sprintf("s%d %v -> %q", op.Server, op.Commands, op.Replies)
	},
}
