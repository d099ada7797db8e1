"""What is hard to bring about with the example running: python test_tally.py SIDECAR_PORT"""

import sys
import unittest
from unittest import mock

import redis

from tally import Tally

PORT = int(sys.argv.pop())


class TallyTest(unittest.TestCase):
    def with_a_full_pool(self):
        tally = Tally(PORT)
        pool = tally.pool.connection_pool
        self.addCleanup(pool.disconnect)
        for _ in range(pool.max_connections):
            pool.get_connection()
        return tally

    def test_a_snapshot_reaches_the_sidecar_however_many_counts_are_waiting(self):
        with mock.patch("builtins.print") as printed:
            self.with_a_full_pool().give(1, ["apples 1"])
        self.assertIn("CANCELLED", str(printed.call_args.args[1]))

    def test_a_count_too_many_is_refused(self):
        self.assertEqual(self.with_a_full_pool().count("apples")[0], 503)

    def test_it_joins_again_once_it_is_back_on_the_roster(self):
        tally = Tally(PORT)
        off_roster = ["OK", [["excluded"], ["left", "off-roster"]], redis.ResponseError("NOGROUP")]
        with mock.patch.object(tally, "member") as member:
            member.execute_command.side_effect = [*off_roster, "OK", [["message", "a", "apples"], ["left"]]]
            tally.run()
        self.assertEqual(tally.lines(), ["apples 1"])


unittest.main()
