package viewsync

// A command failed here, perhaps for a reason of this process's own. The other members say whether they applied it.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
)

type question struct {
	FailedAt []uint64 `json:"failed_at"`
}

type reply struct {
	Applied  []uint64 `json:"applied"`
	Commands uint64   `json:"commands"`
	// It has no doubts of its own.
	Sound bool `json:"sound"`
}

func (l *ledger) question() question {
	return question{slices.Sorted(maps.Keys(l.Doubts))[:min(len(l.Doubts), mostRejections)]}
}

// The reply is nil if the request is not a replica's.
func (l *ledger) reply(request []byte) []byte {
	var asked question
	if json.Unmarshal(request, &asked) != nil || asked.FailedAt == nil {
		return nil
	}
	applied := slices.DeleteFunc(asked.FailedAt, func(at uint64) bool { return !l.hasApplied(at) })
	data, _ := json.Marshal(reply{applied, l.Commands, len(l.Doubts) == 0})
	return data
}

// settle takes what CALL gave. It returns whether this copy is wrong, and a majority has a right one to replace it.
func (l *ledger) settle(asked question, outcomes []any) bool {
	caughtUp, better := 0, 0
	for _, outcome := range outcomes {
		var got reply
		if fields := outcome.([]any); fields[1] != "reply" || json.Unmarshal([]byte(fields[2].(string)), &got) != nil {
			continue
		}
		if got.Commands >= slices.Max(asked.FailedAt) {
			caughtUp++
		}
		if len(got.Applied) > 0 {
			l.Differs = cmp.Or(l.Differs, "it failed at a command that another replica applied: "+l.Doubts[got.Applied[0]])
			if got.Sound {
				better++
			}
		}
	}
	if l.Differs == "" && caughtUp == len(outcomes) {
		for _, position := range asked.FailedAt {
			delete(l.Doubts, position)
		}
	}
	return 2*better > len(outcomes)
}
