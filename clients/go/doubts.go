package viewsync

// A command failed here, perhaps for a reason of this process's own, so this copy is in doubt.
//
// It is trusted again only if the right copy failed there in the same way. The right copy is one that is not in doubt,
// or if all are, one that most share. A member that does not answer, or has forgotten, proves nothing.
// When all have failed, a note in the log says so, since after a crash nobody else could tell that from a lost command.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

type question struct {
	FailedAt []uint64 `json:"failed_at"`
	// The first command whose effect the asker may lack.
	Lacks uint64 `json:"lacks"`
}

type reply struct {
	// How its copy failed at those positions, where it did.
	Failures map[uint64]string `json:"failures"`
	Commands uint64            `json:"commands"`
	// How many of those commands come before its first doubt.
	Trusted   uint64 `json:"trusted"`
	Inherited uint64 `json:"inherited"`
	Differs   bool   `json:"differs"`
	Lacks     uint64 `json:"lacks"`

	member   string
	isSilent bool
}

// It is empty until the first doubt has been described.
func (l *ledger) question() question {
	positions := slices.Sorted(maps.Keys(l.Doubts))[:min(len(l.Doubts), mostFailures)]
	if end := slices.IndexFunc(positions, l.isUndescribed); end >= 0 {
		positions = positions[:end]
	}
	return question{positions, l.lacks()}
}

func readQuestion(request []byte) (asked question, isAReplicas bool) {
	err := json.Unmarshal(request, &asked)
	return asked, err == nil && asked.FailedAt != nil
}

func (l *ledger) reply(asked question) []byte {
	// A question can overtake messages.
	failures, described := map[uint64]string{}, slices.Min(append([]uint64{l.Commands + 1}, l.Undescribed...))-1
	for _, position := range asked.FailedAt {
		if failure := l.failure(position); failure != "" {
			failures[position] = failure
		}
	}
	data, _ := json.Marshal(reply{Failures: failures, Commands: described, Trusted: l.trusted(), Inherited: l.Inherited, Differs: l.Differs != "", Lacks: l.lacks()})
	return data
}

// replies takes what CALL gave, which has the oldest member first.
func replies(outcomes []any) []reply {
	heard := make([]reply, len(outcomes))
	for i, outcome := range outcomes {
		fields := outcome.([]any)
		heard[i].member = fields[0].(string)
		heard[i].isSilent = fields[1] != "reply" || json.Unmarshal([]byte(fields[2].(string)), &heard[i]) != nil
	}
	return heard
}

func isSilent(it reply) bool { return it.isSilent }

func those(heard []reply, are func(reply) bool) []reply {
	return slices.DeleteFunc(slices.Clone(heard), func(it reply) bool { return !are(it) })
}

type verdict struct {
	// The first doubts, which the right copy has too.
	shared    []uint64
	needsNote bool
	// If no copy is right yet, since too few are alike, this member must take another's. Then those stay in doubt.
	yielding string
}

// judge marks the copy if it is wrong. members is the size of the largest view since the doubt arose.
func (l *ledger) judge(asked question, heard []reply, members int) (found verdict) {
	alike, first := those(heard, func(it reply) bool { return !it.isSilent && !it.Differs }), asked.FailedAt[0]
	if l.Differs != "" || len(alike) == 0 {
		mayBeRight := func(it reply) bool { return !it.Differs && it.Trusted >= first || it.Inherited < first }
		isUnreadable := func(why string) bool { return strings.HasPrefix(why, unreadable) }
		if l.Differs != "" && !l.isOrphaned() && !slices.ContainsFunc(heard, mayBeRight) && !slices.ContainsFunc(slices.Collect(maps.Values(l.Doubts)), isUnreadable) {
			l.orphan(first)
		}
		return found
	}
	why, best := l.Doubts[first], slices.MaxFunc(alike, func(a, b reply) int { return cmp.Compare(a.Trusted, b.Trusted) })
	last := best.Commands
	if best.Trusted >= first {
		alike, last = []reply{best}, best.Trusted
	} else if slices.ContainsFunc(heard, isSilent) {
		if strings.HasPrefix(why, unreadable) {
			l.Differs = why // A client of 0.2.0 never replies, and may be gone before it is asked again.
		}
		return found
	}
	for _, position := range asked.FailedAt {
		if position > last || slices.ContainsFunc(alike, func(it reply) bool { return it.Commands < position || it.Trusted != best.Trusted }) {
			break
		}
		right := rightFailure(alike, position)
		others := those(alike, func(it reply) bool { return it.Failures[position] != right })
		switch isTied := right != "" && 2*len(others) >= len(alike) && members > 2; {
		case !isTied && right == l.failure(position):
			found.shared, found.needsNote = append(found.shared, position), best.Trusted < first
			alike = those(alike, func(it reply) bool { return it.Failures[position] == right })
			continue
		case found.shared != nil: // Until those are settled, this copy's word on them must count.
		case isTied:
			found = verdict{[]uint64{first}, !slices.Contains(l.Noted, first), others[len(others)-1].member}
		case strings.HasPrefix(why, unreadable):
			l.Differs = why
		default:
			l.Differs = "it failed at a command as another replica did not: " + why
		}
		break
	}
	return found
}

// rightFailure is none if any judge had none, and otherwise the first of the commonest.
func rightFailure(judges []reply, position uint64) (right string) {
	counts := map[string]int{}
	for _, it := range judges {
		counts[it.Failures[position]]++
	}
	for _, it := range judges {
		if failure := it.Failures[position]; counts[""] == 0 && counts[failure] > counts[right] {
			right = failure
		}
	}
	return right
}

// loss gives the first failure, if any, of a command whose outcome may be known only to a member that has gone.
func (l *ledger) loss(found verdict, heard []reply) string {
	for _, position := range found.shared {
		saw := func(it reply) bool { return !it.isSilent && it.Inherited < position }
		if found.needsNote && l.mayBeLost(position) && !slices.ContainsFunc(heard, saw) {
			return l.Doubts[position]
		}
	}
	return ""
}

// mayRejoin says whether this copy must be replaced, and the group can spare this member meanwhile.
// Without a majority of right copies they go one at a time, from a view that still has all its members.
func (l *ledger) mayRejoin(found verdict, me string, heard []reply, members int) bool {
	isWhole := len(heard) >= max(members, 3) && !slices.ContainsFunc(heard, isSilent)
	if found.yielding != "" {
		return found.yielding == me && isWhole && !found.needsNote
	}
	wrong := those(heard, func(it reply) bool { return it.isSilent || it.Differs || it.Trusted <= l.trusted() })
	if l.Differs == "" || len(wrong) == len(heard) {
		return false
	}
	return 2*len(wrong) < len(heard) || wrong[0].member == me && isWhole && !strings.HasPrefix(l.Differs, unreadable)
}
