package viewsync

// The connections that calls use. go-redis's own pool would keep a burst's connections, and the sidecar's places, for ever.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	alwaysKept = 4
	spareAfter = time.Second
)

type pool struct {
	// Each client is one connection.
	connect func() *redis.Client
	inUse   chan struct{}

	lock     sync.Mutex
	idle     []idleClient // the longest idle first
	all      map[*redis.Client]bool
	isClosed bool
}

type idleClient struct {
	*redis.Client
	since time.Time
}

func newPool(size int, connect func() *redis.Client) *pool {
	return &pool{connect: connect, inUse: make(chan struct{}, size), all: map[*redis.Client]bool{}}
}

func (p *pool) do(ctx context.Context, command ...any) *redis.Cmd {
	select {
	case p.inUse <- struct{}{}:
		defer func() { <-p.inUse }()
	case <-ctx.Done():
		return redis.NewCmdResult(nil, ctx.Err())
	}
	client := p.take()
	if client == nil {
		return redis.NewCmdResult(nil, redis.ErrClosed)
	}
	done := client.Do(ctx, command...)
	p.lock.Lock()
	defer p.lock.Unlock()
	if client.PoolStats().IdleConns == 0 {
		client.Close()
		delete(p.all, client)
	} else {
		p.idle = append(p.idle, idleClient{client, time.Now()})
	}
	return done
}

func (p *pool) take() (client *redis.Client) {
	p.lock.Lock()
	defer p.lock.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		client, p.idle = p.idle[last].Client, p.idle[:last]
	} else if !p.isClosed {
		client = p.connect()
		p.all[client] = true
	}
	return client
}

func (p *pool) closeSpare() {
	p.lock.Lock()
	defer p.lock.Unlock()
	for len(p.idle) > alwaysKept && time.Since(p.idle[0].since) > spareAfter {
		p.idle[0].Close()
		delete(p.all, p.idle[0].Client)
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *pool) close() {
	p.lock.Lock()
	defer p.lock.Unlock()
	p.isClosed = true
	for client := range p.all {
		client.Close()
	}
}
