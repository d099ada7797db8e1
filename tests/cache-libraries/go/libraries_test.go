// redsync, rueidis's near cache, and go-redis's Sentinel client.
package libraries

import (
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// The three servers of the group, which are also its sentinels.
var servers = []string{"127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002"}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func until(t *testing.T, test func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !test(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it did not happen in time")
		}
	}
}

func connect(t *testing.T, server string) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: server})
	t.Cleanup(func() { client.Close() })
	return client
}

func TestAMutexKeepsOthersOut(t *testing.T) {
	ctx, first := t.Context(), connect(t, servers[0])
	check(first.Set(ctx, "count", 0, 0).Err())
	var workers sync.WaitGroup
	for _, server := range servers {
		client := connect(t, server)
		mutex := redsync.New(goredis.NewPool(client)).NewMutex("mutex",
			redsync.WithExpiry(time.Minute), redsync.WithTries(10_000), redsync.WithRetryDelay(5*time.Millisecond))
		workers.Go(func() {
			for range 20 {
				check(mutex.Lock())
				check(client.Set(ctx, "count", must(client.Get(ctx, "count").Int())+1, 0).Err())
				if !must(mutex.Extend()) || !must(mutex.Unlock()) {
					t.Error("the mutex was lost")
				}
			}
		})
	}
	workers.Wait()
	if left := must(first.MGet(ctx, "count", "mutex").Result()); left[0] != "60" || left[1] != nil {
		t.Fatal(left)
	}
}

func TestANearCacheIsToldOfAWrite(t *testing.T) {
	ctx, writer := t.Context(), connect(t, servers[0])
	for _, server := range servers {
		near := must(rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{server}}))
		for _, price := range []string{"50", "60"} {
			check(writer.Set(ctx, "price", price, 0).Err())
			until(t, func() bool {
				reply := near.DoCache(ctx, near.B().Get().Key("price").Cache(), time.Hour)
				return must(reply.ToString()) == price && reply.IsCacheHit()
			})
		}
		near.Close()
	}
}

// It is last, since it leaves a server dead.
func TestASentinelClientFollowsTheOwner(t *testing.T) {
	ctx := t.Context()
	client := redis.NewFailoverClient(&redis.FailoverOptions{MasterName: "cache", SentinelAddrs: servers})
	// The process that the client is connected to, if that is the owner.
	owner := func() int {
		info := client.Info(ctx).Val()
		if !strings.Contains(info, "owns=1") {
			return 0
		}
		_, rest, _ := strings.Cut(info, "process_id:")
		return must(strconv.Atoi(strings.Fields(rest)[0]))
	}
	first := owner()
	if first == 0 {
		t.Fatal("it did not connect to the owner")
	}
	check(client.Set(ctx, "sentinel", "ann", 0).Err())
	replica := redis.NewFailoverClient(&redis.FailoverOptions{MasterName: "cache", SentinelAddrs: servers, ReplicaOnly: true})
	if must(replica.Get(ctx, "sentinel").Result()) != "ann" || !strings.Contains(replica.Info(ctx).Val(), "owns=0") {
		t.Fatal("it did not read at a replica")
	}
	check(syscall.Kill(first, syscall.SIGKILL))
	until(t, func() bool { next := owner(); return next != 0 && next != first })
	if before := must(client.GetSet(ctx, "sentinel", "bob").Result()); before != "ann" {
		t.Fatal(before)
	}
}
