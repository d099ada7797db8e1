package libraries

import (
	"flag"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

var signal = flag.String("signal", "KILL", "what the owner gets in TestOnce")

// Set up as docs/cache.md says, go-redis counts once when the owner fails. Run it alone.
func TestOnce(t *testing.T) {
	ctx := t.Context()
	client := redis.NewFailoverClient(&redis.FailoverOptions{
		MasterName: "cache", SentinelAddrs: servers, MaxRetries: -1, ReadTimeout: 2 * time.Second, DialTimeout: 10 * time.Second,
	})
	check(client.Set(ctx, "once", 0, 0).Err())
	check(exec.Command("tests/cache-libraries/fail-owner", *signal).Run())
	doubt := client.Incr(ctx, "once").Err()
	var count string
	until(t, func() bool { count = client.Get(ctx, "once").Val(); return count != "" })
	if t.Log("counted", count, doubt); count != "1" && (count != "0" || doubt == nil) {
		t.Fail()
	}
}
