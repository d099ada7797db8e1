package viewsync

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/redis/go-redis/v9"
)

// A machine that has rebooted resets a waiting connection only when it is probed. A silent one gets half a minute.
var probes = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 30}

func probingDialer(options redis.Options) func(context.Context, string, string) (net.Conn, error) {
	options.DialTimeout = cmp.Or(options.DialTimeout, 5*time.Second)
	dial := redis.NewDialer(&options)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		socket := connection
		if secured, is := connection.(*tls.Conn); is {
			socket = secured.NetConn()
		}
		if tcp, is := socket.(*net.TCPConn); is {
			_ = tcp.SetKeepAliveConfig(probes) // Some systems have only their own timing.
		}
		return connection, err
	}
}
