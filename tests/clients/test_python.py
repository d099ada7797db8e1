"""The Python client against real sidecars, and its ledger alone."""

import json
import unittest
from contextlib import ExitStack
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import msgspec
from fleet import SERVERS, Fleet, url
from viewsync import Halted, InDoubt, Rejected, Replica, Unavailable
from viewsync.machine import MOST_SESSIONS, Machine

ORDERED = 'order = "total"\nevict_after_ms = 20000'
EVERYONE = [f"s{n}" for n in SERVERS]
PATIENCE_S = 60


def append(lines: dict[int, str], line: str) -> int:
    if not line:
        raise ValueError("an empty line")
    lines[len(lines)] = line
    return len(lines)


class WithSidecars(unittest.TestCase):
    def start(self, settings):
        # They close after the sidecars have gone, since the last two members of a group are slow to leave.
        self.replicas = self.enterContext(ExitStack())
        self.fleet = self.enterContext(Fleet(settings))
        replicas = [self.join(n) for n in SERVERS]
        for replica in replicas if settings == ORDERED else ():
            replica.read(len, PATIENCE_S)
        return replicas

    def join(self, server):
        return self.replicas.enter_context(Replica(url(server), "seats", {}, append))

    def test_a_state_of_many_parts_outlives_a_stop_of_everything_with_its_types(self):
        replicas = self.start(ORDERED)
        lines = {n: str(n) * 200_000 for n in range(5)}
        self.assertEqual([replicas[n % 3].execute(lines[n], PATIENCE_S) for n in lines], [1, 2, 3, 4, 5])
        self.fleet.restart(EVERYONE, SIGTERM)
        for replica in replicas:
            self.assertEqual(replica.read(dict, PATIENCE_S), lines)
        replicas[0].close()
        self.assertRaisesRegex(Unavailable, "closed", replicas[0].execute, "late")
        self.assertEqual(self.join(0).read(dict, PATIENCE_S), lines)

    def test_bad_commands_change_nothing(self):
        replica = self.start(ORDERED)[0]
        self.assertRaisesRegex(Rejected, "an empty line", replica.execute, "", PATIENCE_S)
        self.assertRaises(msgspec.ValidationError, replica.execute, 7)
        self.assertRaisesRegex(ValueError, "must fit", replica.execute, "x" * (256 << 10))
        self.assertEqual(replica.execute("first", PATIENCE_S), 1)

    def test_a_group_without_total_order_is_sent_nothing(self):
        replica = self.start("")[0]
        for _ in range(10 * PATIENCE_S):
            with self.assertRaises(Unavailable) as caught:
                replica.execute("line", 0.1)
            if 'groups.seats.order = "total"' in str(caught.exception):
                return
        self.fail(caught.exception)

    def test_a_command_that_outlasts_its_time_is_in_doubt_and_applied_once(self):
        replica = self.start(ORDERED)[0]
        self.fleet.signal(["s1", "s2"], SIGSTOP)
        self.fleet.await_pause(["s1", "s2"])
        self.assertRaises(InDoubt, replica.execute, "slow", 1)
        self.fleet.signal(["s1", "s2"], SIGCONT)
        self.assertEqual(replica.execute("next", PATIENCE_S), 2)

    def test_a_loss_halts_every_member_until_one_resumes(self):
        replicas = self.start(ORDERED)
        replicas[0].execute("lost", PATIENCE_S)
        self.fleet.signal(EVERYONE, SIGSTOP)
        self.fleet.restart(EVERYONE, SIGKILL)
        for replica in replicas:
            self.assertRaises(Halted, replica.read, len, PATIENCE_S)
        replicas[0].execute("put back", PATIENCE_S, despite_halt=True)
        self.assertEqual(replicas[1].read(dict, PATIENCE_S, despite_halt=True), {0: "put back"})
        replicas[2].close()
        self.assertRaises(Halted, self.join(2).execute, "refused", PATIENCE_S)
        replicas[1].resume(PATIENCE_S)
        self.assertEqual(replicas[0].execute("afresh", PATIENCE_S), 2)

    def test_a_second_loss_refuses_the_resume_of_an_earlier_repair(self):
        replica, *_ = self.start(ORDERED)
        for line in "lost", "put back":
            replica.execute(line, PATIENCE_S, despite_halt=True)
            self.fleet.signal(EVERYONE, SIGSTOP)
            self.fleet.restart(EVERYONE, SIGKILL)
            self.assertRaises(Halted, replica.read, len, PATIENCE_S)
        self.assertRaises(Halted, replica.resume, PATIENCE_S)
        replica.execute("put back again", PATIENCE_S, despite_halt=True)
        replica.resume(PATIENCE_S)
        self.assertEqual(replica.read(dict, PATIENCE_S), {0: "put back again"})


class Ledger(unittest.TestCase):
    def deliver(self, machine, client, number, oldest=1):
        message = {"client": client, "number": number, "oldest": oldest, "command": "line"}
        answered = machine.deliver(json.dumps(message).encode())
        return answered and int(bytes(answered[1].result))

    def test_a_repeat_gets_the_first_answer_even_after_a_snapshot_and_a_stale_one_none(self):
        donor, joiner = Machine({}, append), Machine({}, append)
        self.assertEqual([self.deliver(donor, "a", number) for number in (2, 1, 2)], [1, 2, 1])
        joiner.restore(donor.snapshot())
        self.assertEqual([self.deliver(joiner, "a", 1), self.deliver(joiner, "a", 4, oldest=4)], [2, 3])
        self.assertEqual([self.deliver(joiner, "a", 3), joiner.deliver(b"\xff")], [None, None])
        self.assertEqual((len(joiner.state), list(joiner.ledger.sessions["a"].answers)), (3, [4]))

    def test_no_answer_outlives_a_loss(self):
        machine, command = Machine({}, append), b'{"client": "a", "number": 1, "oldest": 1, "command": "line"}'
        machine.deliver(command)
        machine.enter("2", "may-have-lost")
        machine.deliver(b'{"client": "b", "number": 1, "oldest": 1, "resume": "2"}')
        _, again = machine.deliver(command)
        self.assertEqual((again.halted, machine.ledger.halted, len(machine.state)), (True, False, 1))

    def test_the_session_that_was_used_longest_ago_is_forgotten(self):
        machine = Machine({}, append)
        for client in ["busy", "idle", "busy", *map(str, range(MOST_SESSIONS - 1))]:
            self.deliver(machine, client, 1)
        self.assertEqual({"busy", "idle"} & machine.ledger.sessions.keys(), {"busy"})

    def test_a_function_without_types_is_refused(self):
        self.assertRaisesRegex(TypeError, "annotate", Machine, {}, lambda state, command: None)


unittest.main()
