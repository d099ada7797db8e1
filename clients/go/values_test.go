package viewsync

// A state is refused, or comes out of a snapshot as it went in.

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func machineOf[State any](t *testing.T) *machine[State, int, int] {
	m := &machine[State, int, int]{apply: func(*State, int) (int, error) { return 0, nil }}
	expect(t, checkType[State](true), nil)
	expect(t, m.start(*new(State)), nil)
	m.isInView, m.source = true, nil
	return m
}

func copyOf[State any](t *testing.T, state State) (State, error) {
	donor, joiner := machineOf[State](t), machineOf[State](t)
	donor.State = state
	data, err := donor.capture()()
	if err == nil {
		expect(t, joiner.restore(data), nil)
	}
	return joiner.State, err
}

type Seat struct {
	Buyer string
	Price float64
}

type stamped struct {
	time.Time
	Buyer string
}

func (s stamped) MarshalJSON() ([]byte, error) { return json.Marshal([]any{s.Time, s.Buyer}) }
func (s *stamped) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &[]any{&s.Time, &s.Buyer})
}

func TestTypesThatASnapshotWouldChangeAreRefused(t *testing.T) {
	type Order struct{ Buyer int }
	type timed struct {
		time.Time
		Buyer string
	}
	type twice struct {
		Order
		*Seat
	}
	type hidden struct {
		Buyer string `json:"-"`
	}
	type omitted struct {
		Sold map[string]string `json:",omitempty"`
	}
	for advice, err := range map[string]error{
		"give that field a name": checkType[[]timed](true),
		"give it a json tag":     checkType[twice](true),
		"leave out":              checkType[hidden](true),
		"take omitempty off":     checkType[omitted](true),
		"keep a pointer": checkType[struct {
			Sum   big.Int
			Parts map[string][1]big.Int
		}](true),
		"the keys": checkType[map[Order]string](true),
	} {
		if !strings.Contains(fmt.Sprint(err), advice) {
			t.Error(advice, err)
		}
	}
}

func TestTypesWithTheirOwnJSONComeBack(t *testing.T) {
	type state struct {
		Sale    stamped
		Takings *big.Int
		Parts   map[string][]big.Int
		Sales   map[string]stamped
		From    net.IP
		Note    json.RawMessage
	}
	got, err := copyOf(t, state{stamped{time.Now(), "ann"}, big.NewInt(7), nil, nil, net.IP{127, 0, 0, 1}, nil})
	if err != nil || got.Sale.Buyer != "ann" || got.Takings.Int64() != 7 {
		t.Fatal(got, err)
	}
}

type hall struct {
	BestFirst []*Seat
	ByName    map[string]*Seat
	Extras    map[string][]string
}

func TestWhatIsSharedStaysShared(t *testing.T) {
	seat, extras := &Seat{}, []string{"parking"}
	got, err := copyOf(t, hall{[]*Seat{{}, seat}, map[string]*Seat{"A1": seat}, map[string][]string{"A1": extras, "A2": extras}})
	if err != nil || got.ByName["A1"] != got.BestFirst[1] || got.BestFirst[0] == got.BestFirst[1] || &got.Extras["A1"][0] != &got.Extras["A2"][0] {
		t.Fatal(got, err)
	}
}

// Users have such snapshots, so never make this one anew.
func TestAStoredSnapshotKeepsItsPatches(t *testing.T) {
	m := machineOf[hall](t)
	expect(t, m.restore([]byte(`{"ledger":{"format":2,"sessions":{},"commands":0,"epoch":"","halted":false,"history":"","repair":"","doubts":{},"failures":{},"inherited":0,"differs":""},"state":{"BestFirst":[{"Buyer":"","Price":0}],"ByName":{"A1":{"Buyer":"","Price":0}},"Extras":null},"patch":{"parts":{"BestFirst":{"parts":{"0":{"parts":{"Price":{"number":"+Inf"}},"links":[1]}}},"ByName":{"parts":{"A1":{"parts":{"Price":{"number":"+Inf"}},"links":[1]}}}}}}`)), nil)
	if seat := m.State.ByName["A1"]; seat != m.State.BestFirst[0] || !math.IsInf(seat.Price, 1) {
		t.Fatal(m.State)
	}
}

func TestNaNAndInfinityComeBackAndStayAtTheDonor(t *testing.T) {
	seats := map[string]Seat{"A1": {Price: math.NaN()}, "A2": {Price: math.Inf(-1)}, "A3": {Price: 1.5}}
	got, err := copyOf(t, seats)
	if wanted := "map[A1:{ NaN} A2:{ -Inf} A3:{ 1.5}]"; fmt.Sprint(got) != wanted || fmt.Sprint(seats) != wanted {
		t.Fatal(got, seats, err)
	}
}

func london() *time.Location {
	zone, _ := time.LoadLocation("Europe/London")
	return zone
}

func TestWhatJSONLosesComesBackAndStaysAtTheDonor(t *testing.T) {
	type state struct {
		*Seat
		Same    *Seat
		ByShow  map[time.Time]string
		Digests map[string]string
		Notes   []json.RawMessage
		Free    []string `json:",omitempty"`
		From    net.IP
		Shows   []time.Time
	}
	sample := func() state {
		seat, show := &Seat{Price: math.Inf(1)}, time.Unix(1_800_000_000, 0)
		return state{
			seat, seat, map[time.Time]string{show: "ann", show.Add(time.Hour).UTC(): "bob"},
			map[string]string{"\xff": "\xfe", "\xfe": "ann", "\ufffd": "bob"}, []json.RawMessage{nil, []byte("[ 1 ]"), []byte("2")},
			[]string{}, net.IP{127, 0, 0, 1}, []time.Time{show, show.In(london()), show.In(time.FixedZone("CET", 3600))},
		}
	}
	live := sample()
	if got, err := copyOf(t, live); err != nil || !reflect.DeepEqual(got, sample()) || !reflect.DeepEqual(live, sample()) || got.Seat != got.Same {
		t.Fatal(got, live, err)
	}
}

func TestASliceHasRoomOnlyIfItIsSharedAndHadRoom(t *testing.T) {
	roomy := make([]int, 3, 9)
	got, err := copyOf(t, map[string][]int{"alone": {1, 2, 3}, "full": roomy[:3:3], "roomy": roomy})
	if err != nil || cap(got["alone"]) != 3 || cap(got["full"]) != 3 || cap(got["roomy"]) != 9 || &got["full"][0] != &got["roomy"][0] {
		t.Fatal(got, err)
	}
}

func TestAnAppendWritesOverTheNextSliceAfterASnapshotAsBefore(t *testing.T) {
	all := []int{1, 2, 3, 4, 5}
	live := map[string][]int{"empty": all[:0], "front": all[:2], "full": all[:2:2], "back": all[2:4]}
	got, err := copyOf(t, live)
	for _, rows := range []map[string][]int{live, got} {
		for n, name := range []string{"empty", "front", "full", "back"} {
			rows[name] = append(rows[name], 10+n)
		}
	}
	if err != nil || !reflect.DeepEqual(got, live) {
		t.Fatal(got, live, err)
	}
}

func TestAKeyInAnotherMachinesLocalZoneIsRefused(t *testing.T) {
	const key = `"2027-02-01T20:00:00+01:07"`
	data := `{"ledger":{"format":1},"state":{` + key + `:1},"patch":{"keys":{` + key + `:{"zone":"Local"}}}}`
	if err := machineOf[map[time.Time]int](t).restore([]byte(data)); !strings.Contains(fmt.Sprint(err), "one TZ") {
		t.Fatal(err)
	}
}

func TestTheInitialStateSharesNothing(t *testing.T) {
	m, row := machineOf[[][]string](t), []string{""}
	expect(t, m.start([][]string{row, row}), nil)
	if m.State[0][0] = "ann"; m.State[1][0] != "" {
		t.Fatal(m.State)
	}
}

func TestACommandMayHaveAnyTimeButOnlyValidText(t *testing.T) {
	show, texts := time.Unix(0, 0).In(london()), []string{"\ufffd", `\ufffd`, "\xff"}
	if errorOf(encodeText(&show)) != nil || errorOf(encodeText(new(texts[:2]))) != nil || errorOf(encodeText(&texts)) == nil {
		t.Fail()
	}
}

func TestAValueThatWouldComeBackChangedGivesNoSnapshot(t *testing.T) {
	type indexed struct {
		Seats []Seat
		Best  *Seat
	}
	type ring struct{ Next *ring }
	seats, cycle := make([]Seat, 2), &ring{}
	cycle.Next = cycle
	for advice, err := range map[string]error{
		"points into another value": errorOf(copyOf(t, indexed{seats, &seats[1]})),
		"not in UTC":                errorOf(copyOf(t, map[time.Time]bool{time.Unix(0, 0).In(london()): true})),
		"contains itself":           errorOf(copyOf(t, cycle)),
	} {
		if !strings.Contains(fmt.Sprint(err), advice) {
			t.Error(advice, err)
		}
	}
}

func TestACopyThatLacksACommandKnowsItAndGivesNoSnapshot(t *testing.T) {
	right, wrong := machineOf[int](t), machineOf[int](t)
	wrong.apply = func(*int, int) (int, error) { panic("only here") }
	var outcomes []any
	for _, m := range []*machine[int, int, int]{wrong, right, right} {
		m.deliver([]byte(`{"client": "a", "number": 1, "command": 1}`))
		m.deliver([]byte(`{"client": "note", "compare": 1}`))
		outcomes = append(outcomes, []any{"member", "reply", string(m.Ledger.reply(wrong.Ledger.question()))})
	}
	found := wrong.Ledger.judge(wrong.Ledger.question(), replies(outcomes), 3)
	if !wrong.Ledger.mayRejoin(found, "member", replies(outcomes), 3) || errorOf(wrong.capture()()) == nil {
		t.Fatal(wrong.Ledger)
	}
	right.deliver([]byte(`{"client": "a", "number": 2, "readable": true, "command": 18446744073709551616}`))
	if err := errorOf(right.capture()()); !strings.Contains(fmt.Sprint(err), "cannot read a command") {
		t.Fatal(err)
	}
}

func TestACallIsNotSentAgainOnceItsRecordCouldBeDisplacedOrLost(t *testing.T) {
	l := machineOf[int](t).Ledger
	l.sessionOf(message{Client: "first"})
	for client := range mostSessions {
		maySend := l.remembers("", 0, 1)
		if l.sessionOf(message{Client: fmt.Sprint(client)}); maySend != (l.Sessions["first"] != nil) {
			t.Fatal(client, maySend)
		}
	}
	for _, origin := range []string{"nothing-lost", "may-have-lost", "first-start"} {
		history := l.History
		if l.enter(origin, origin); l.remembers(history, l.Commands, 1) != (origin == "nothing-lost") {
			t.Fatal(origin)
		}
	}
}

func TestJSONThatPythonCannotParseIsRefused(t *testing.T) {
	nested := func(depth int) string { return strings.Repeat("[", depth) + `"[\"["` + strings.Repeat("]", depth) }
	for text, isSound := range map[string]bool{
		`"\ud83c\udf89"`: true, `"\\ud83c"`: true, nested(500): true,
		`"\ud83c"`: false, `"\udf89\ud83c"`: false, `"\ud83c\u0041"`: false, nested(501): false,
	} {
		if _, err := encodeText(new(json.RawMessage(text))); (err == nil) != isSound {
			t.Errorf("%.20s: %v", text, err)
		}
	}
}
