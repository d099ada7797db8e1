package viewsync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	token = "a-token-for-these-tests"
	url   = "redis://:" + token + "@127.0.0.1:7000"
)

func isAdmitted() bool {
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:7000", Password: token})
	defer client.Close()
	return client.Ping(context.Background()).Err() == nil
}

// It stands for a fault of the machine.
var isBroken atomic.Bool

func add(lines *[]string, line string) (int, error) {
	if line == "" {
		return 0, errors.New("an empty line")
	}
	if line == "panic" || line == "fragile" && isBroken.Load() {
		return len((*lines)[len(*lines)]), nil
	}
	*lines = append(*lines, line)
	return len(*lines), nil
}

// start runs the sidecar that $VIEWSYNC names, alone in its group. The function stops it by a signal, and starts it again.
// With SIGHUP, the sidecar first reloads with another token, and then stops gracefully.
func start(t *testing.T, settings string) (context.Context, *Replica[[]string, string, int], func(os.Signal)) {
	dir := t.TempDir()
	fleet := "cluster = 'test'\nauto_init = true\nauth.client_token_file = 'token'\nservers.a = { address = '127.0.0.1:7100', client = '127.0.0.1:7000' }\n"
	expect(t, os.WriteFile(filepath.Join(dir, "fleet.toml"), []byte(fleet+"[groups.g]\nroster = ['a']\n"+settings), 0o600), nil)
	setToken := func(token string) { expect(t, os.WriteFile(filepath.Join(dir, "token"), []byte(token), 0o600), nil) }
	var sidecar *exec.Cmd
	run := func() {
		setToken(token)
		sidecar = exec.Command(os.Getenv("VIEWSYNC"), "serve", "--name", "a", "--data-dir", "a")
		sidecar.Dir = dir
		expect(t, sidecar.Start(), nil)
	}
	stop := func(signal os.Signal) {
		if signal == syscall.SIGHUP {
			setToken("another-" + token)
			for sidecar.Process.Signal(signal); isAdmitted(); {
				time.Sleep(10 * time.Millisecond)
			}
			signal = syscall.SIGTERM
		}
		sidecar.Process.Signal(signal)
		sidecar.Wait()
	}
	run()
	replica, err := Join(url, "g", []string{}, add)
	expect(t, err, nil)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(func() {
		defer cancel()
		defer stop(os.Kill)
		expect(t, replica.Close(ctx), nil)
	})
	return ctx, replica, func(signal os.Signal) { stop(signal); run() }
}

func expect(t *testing.T, err, wanted error) {
	t.Helper()
	if !errors.Is(err, wanted) {
		t.Fatalf("got %v, and not %v", err, wanted)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestAStateOfManyPartsOutlivesAStopAndBadCommandsChangeNothing(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'")
	wanted := slices.Repeat([]string{strings.Repeat("x", 200_000)}, 5)
	for _, line := range wanted {
		expect(t, errorOf(replica.Execute(ctx, line)), nil)
	}
	expect(t, errorOf(replica.Execute(ctx, "")), ErrRejected)
	if _, err := replica.Execute(ctx, strings.Repeat("x", maxPayloadBytes)); !strings.Contains(fmt.Sprint(err), "must fit") {
		t.Fatal(err)
	}
	restart(syscall.SIGTERM)
	var found []string
	expect(t, replica.Read(ctx, func(lines []string) { found = slices.Clone(lines) }), nil)
	if !slices.Equal(found, wanted) {
		t.Fatal(len(found), "lines")
	}
}

func TestALossHaltsTheGroupUntilItIsResumed(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'")
	expect(t, errorOf(replica.Execute(ctx, "lost")), nil)
	restart(os.Kill)
	expect(t, replica.Read(ctx, func([]string) {}), ErrHalted)
	expect(t, errorOf(replica.Execute(ctx, "refused")), ErrHalted)
	expect(t, replica.Read(DespiteHalt(ctx), func([]string) {}), nil)
	expect(t, errorOf(replica.Execute(DespiteHalt(ctx), "put back")), nil)
	expect(t, replica.Resume(ctx), nil)
	if count, err := replica.Execute(ctx, "afresh"); count != 2 {
		t.Fatal(count, err)
	}
}

func TestASecondLossRefusesTheResumeOfAnEarlierRepair(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'")
	expect(t, errorOf(replica.Execute(ctx, "lost")), nil)
	restart(os.Kill)
	expect(t, replica.Read(ctx, func([]string) {}), ErrHalted)
	expect(t, errorOf(replica.Execute(DespiteHalt(ctx), "put back")), nil)
	restart(os.Kill)
	expect(t, replica.Read(ctx, func([]string) {}), ErrHalted)
	expect(t, replica.Resume(ctx), ErrHalted)
	expect(t, errorOf(replica.Execute(DespiteHalt(ctx), "put back again")), nil)
	expect(t, replica.Resume(ctx), nil)
}

func TestARepeatedResumeDoesNotStandForARepair(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'")
	for range 2 {
		expect(t, errorOf(replica.Execute(DespiteHalt(ctx), "lost")), nil)
		restart(os.Kill)
		expect(t, replica.Read(ctx, func([]string) {}), ErrHalted)
	}
	for range 3 {
		expect(t, replica.Resume(ctx), ErrHalted)
	}
	expect(t, replica.Read(DespiteHalt(ctx), func([]string) {}), nil)
	expect(t, replica.Resume(ctx), nil)
}

func TestAStateIsSavedAfterAChangeOfToken(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'")
	expect(t, errorOf(replica.Execute(ctx, "kept")), nil)
	restart(syscall.SIGHUP)
	if count, err := replica.Execute(ctx, strings.Repeat("<", 50_000)); count != 2 {
		t.Fatal(count, err)
	}
}

func TestAPanicIsARejectionAlsoWhenTheLogIsReplayed(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'\ndurable = true")
	expect(t, errorOf(replica.Execute(ctx, "kept")), nil)
	expect(t, errorOf(replica.Execute(ctx, "panic")), ErrRejected)
	restart(os.Kill)
	var count int
	if err := replica.Read(ctx, func(lines []string) { count = len(lines) }); count != 1 {
		t.Fatal(count, err)
	}
}

func TestAConfirmedCommandThatPanicsAtAReplayHaltsTheGroupAndStaysInItsLog(t *testing.T) {
	ctx, replica, restart := start(t, "order = 'total'\ndurable = true")
	defer isBroken.Store(false)
	for _, isCured := range []bool{true, false} {
		expect(t, errorOf(replica.Execute(ctx, "kept")), nil)
		sold, err := replica.Execute(ctx, "fragile")
		expect(t, err, nil)
		isBroken.Store(true)
		for _, signal := range []os.Signal{os.Kill, syscall.SIGTERM} {
			restart(signal)
			expect(t, replica.Read(DespiteHalt(ctx), func([]string) {}), nil)
			expect(t, replica.Read(ctx, func([]string) {}), ErrHalted)
		}
		if isBroken.Store(!isCured); isCured {
			restart(os.Kill)
			// It goes on refusing until it has noticed that its sidecar ended.
			for hasNoticed := false; !hasNoticed && ctx.Err() == nil; time.Sleep(time.Millisecond) {
				replica.lock.Lock()
				hasNoticed = replica.loss == ""
				replica.lock.Unlock()
			}
		} else {
			expect(t, replica.Resume(ctx), nil)
		}
		if count, err := replica.Execute(ctx, "next"); err != nil || (count > sold) != isCured {
			t.Fatal(isCured, count, err)
		}
	}
}

func TestNoAnswerOutlivesALoss(t *testing.T) {
	m := machine[[]string, string, int]{initial: snapshot{State: []byte("[]")}, apply: add}
	expect(t, m.reset(), nil)
	command := []byte(`{"client": "a", "number": 1, "command": "line"}`)
	m.deliver(command)
	m.Ledger.enter("2", "may-have-lost")
	m.deliver([]byte(`{"client": "b", "resume": "2"}`))
	if _, again := m.deliver(command); !again.Halted || m.Ledger.Halted || len(m.State) != 1 {
		t.Fatal(again, m.State)
	}
}

func TestAGroupWithoutTotalOrderIsSentNothing(t *testing.T) {
	ctx, replica, _ := start(t, "")
	for ctx.Err() == nil {
		brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		_, err := replica.Execute(brief, "line")
		cancel()
		if expect(t, err, ErrUnavailable); strings.Contains(err.Error(), `groups.g.order = "total"`) {
			return
		}
	}
	t.Fatal("it never said why")
}

func TestARepeatGetsTheFirstAnswerEvenAfterASnapshotAndAStaleOneNone(t *testing.T) {
	m := machine[[]string, string, int]{initial: snapshot{State: []byte("[]")}, apply: add}
	expect(t, m.reset(), nil)
	deliver := func(client string, number, oldest uint64) string {
		payload, _ := json.Marshal(message{Client: client, Number: number, Oldest: oldest, Command: []byte(`"line"`)})
		if _, answer := m.deliver(payload); answer != nil {
			return string(answer.Result)
		}
		return "-"
	}
	told := deliver("a", 2, 1) + deliver("a", 1, 1) + deliver("idle", 1, 1) + deliver("a", 2, 1)
	data, _ := m.capture()()
	expect(t, m.restore(data), nil)
	told += deliver("a", 1, 1) + deliver("a", 4, 4) + deliver("a", 3, 1)
	for client := range mostSessions - 1 {
		deliver(fmt.Sprint(client), 1, 1)
	}
	if told != "123124-" || m.Ledger.Sessions["idle"] != nil || len(m.Ledger.Sessions["a"].Answers) != 1 {
		t.Fatal(told, m.Ledger.Sessions["idle"], m.Ledger.Sessions["a"])
	}
}

func TestAStateThatASnapshotWouldChangeIsRefused(t *testing.T) {
	type row struct{ buyer string }
	_, err := Join("redis://127.0.0.1:7000", "g", map[string][]row{}, func(*map[string][]row, int) (int, error) { return 0, nil })
	if !strings.Contains(fmt.Sprint(err), "row.buyer: export it") {
		t.Fatal(err)
	}
}
