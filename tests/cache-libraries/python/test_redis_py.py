"""redis-py's lock, pipelines and subscriptions, and the rate limiters of `limits`."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import limits
import redis
from servers import PORTS, until


def through_each_server(work):
    with ThreadPoolExecutor(6) as pool:
        return list(pool.map(work, PORTS * 2))


class RedisPy(unittest.TestCase):
    protocol = 3

    def connect(self, port):
        return self.enterContext(redis.Redis(port=port, protocol=self.protocol))

    def setUp(self):
        self.a, self.b, self.c = map(self.connect, PORTS)
        self.a.flushdb()

    def test_a_lock_keeps_others_out(self):
        def count(port):
            client = self.connect(port)
            for _ in range(20):
                with client.lock("lock", sleep=0.002):
                    client.set("count", int(client.get("count") or 0) + 1)

        through_each_server(count)
        self.assertEqual(self.a.mget("count", "lock"), [b"120", None])

    def test_only_its_holder_extends_or_releases_a_lock(self):
        lapsing, next_one = self.a.lock("lock", timeout=0.2), self.b.lock("lock", timeout=60)
        self.assertTrue(lapsing.acquire() and next_one.acquire(blocking_timeout=20))
        self.assertRaises(redis.exceptions.LockNotOwnedError, lapsing.extend, 10)
        self.assertRaises(redis.exceptions.LockNotOwnedError, lapsing.release)
        next_one.extend(600)
        self.assertGreater(self.c.ttl("lock"), 600)

    def test_the_default_pipeline_is_a_transaction(self):
        def count(port):
            client = self.connect(port)
            return [client.pipeline().incr("one").hincrby("other", "n").execute() for _ in range(20)]

        self.assertEqual(sorted(sum(through_each_server(count), [])), [[n, n] for n in range(1, 121)])

    def test_a_watched_key_makes_a_transaction_start_again(self):
        def add(pipeline):
            count = int(pipeline.get("count") or 0)
            pipeline.multi()
            pipeline.set("count", count + 1)

        def count(port):
            client = self.connect(port)
            for _ in range(20):
                client.transaction(add, "count")

        through_each_server(count)
        self.assertEqual(self.a.get("count"), b"120")

    def test_a_scan_finds_every_key(self):
        seats = {b"seat:%d" % n for n in range(3000)}
        self.a.mset(dict.fromkeys([*seats, "other"], 1))
        self.assertEqual(set(self.b.scan_iter("seat:*", count=100)), seats)

    def test_a_transaction_writes_eight_values_of_a_mebibyte(self):
        pages = {f"page:{n}": bytes([n]) * 2**20 for n in range(8)}
        for client in (self.a, self.b, self.c):
            pipeline = client.pipeline()
            for key, page in pages.items():
                pipeline.set(key, page)
            self.assertEqual(pipeline.execute(), [True] * 8)
            self.assertTrue(self.a.mget(pages) == list(pages.values()))
            self.assertEqual(self.a.unlink(*pages), 8)

    def test_subscribers_hear_of_messages_and_of_a_hold_that_lapses(self):
        self.a.config_set("notify-keyspace-events", "Ex")
        subscribers = [self.enterContext(client.pubsub()) for client in (self.a, self.b, self.c)]
        for subscriber in subscribers:
            subscriber.subscribe("news")
            subscriber.psubscribe("__keyevent@*__:expired")
            self.assertEqual([until(subscriber.get_message)["data"] for _ in range(2)], [1, 2])
        self.b.publish("news", "on sale")
        self.c.set("hold", "ann", px=100)
        for subscriber in subscribers:
            self.assertEqual([until(subscriber.get_message)["data"] for _ in range(2)], [b"on sale", b"hold"])


class RedisPyWithResp2(RedisPy):
    protocol = 2


class RateLimits(unittest.TestCase):
    def test_each_strategy_admits_its_limit_and_no_more(self):
        limit = limits.parse("25/year")
        for name, strategy in limits.strategies.STRATEGIES.items():

            def admitted(port, name=name, strategy=strategy):
                limiter = strategy(limits.storage.storage_from_string(f"redis://127.0.0.1:{port}"))
                return sum(limiter.hit(limit, name) for _ in range(10))

            self.assertEqual(sum(through_each_server(admitted)), 25, name)
