// go-redis in cluster mode, for tests/cache-cluster/follow.py.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func round(ctx context.Context, client *redis.ClusterClient, line string) error {
	for n := range 100 {
		seat := fmt.Sprint("seat:", n)
		if err := client.Set(ctx, seat, line, 0).Err(); err != nil {
			return err
		}
		got, err := client.Get(ctx, seat).Result()
		if err != nil {
			return err
		} else if got != line {
			panic(got)
		}
	}
	return nil
}

func main() {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{"127.0.0.1:7400"}})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if err := round(context.Background(), client, lines.Text()); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("ok")
		}
	}
}
