"""The Python client against real sidecars, and its ledger alone."""

import json
import math
import multiprocessing
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from signal import SIGCONT, SIGHUP, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

import msgspec
import redis
import viewsync
from fleet import SERVERS, Fleet, until, url
from viewsync import Halted, InDoubt, Rejected, Replica, Unavailable
from viewsync.machine import MOST_SESSIONS, Machine

ORDERED = 'order = "total"\nevict_after_ms = 20000'
DURABLE = ORDERED + "\ndurable = true"
EVERYONE = [f"s{n}" for n in SERVERS]
PATIENCE_S = 60


def append(lines: dict[int, str], line: str) -> int:
    if not line:
        raise ValueError("an empty line")
    lines[len(lines)] = line
    return len(lines)


def failing(error):
    def apply(lines: dict[int, str], line: str) -> int:
        if line == "fail":
            raise error
        return append(lines, line)

    return apply


def is_admitted(server):
    try:
        return redis.Redis.from_url(url(server)).ping()
    except redis.AuthenticationError:
        return False


class WithSidecars(unittest.TestCase):
    def start(self, settings, functions=(append,) * 3):
        # They close after the sidecars have gone, since the last two members of a group are slow to leave.
        self.replicas = self.enterContext(ExitStack())
        self.fleet = self.enterContext(Fleet(settings))
        replicas = [self.join(n, functions[n]) for n in SERVERS]
        for replica in replicas if settings.startswith(ORDERED) else ():
            replica.read(len, PATIENCE_S)
        return replicas

    def join(self, server, apply=append):
        return self.replicas.enter_context(Replica(url(server), "seats", {}, apply))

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

    def lose_everything(self, replicas):
        self.fleet.signal(EVERYONE, SIGSTOP)
        self.fleet.restart(EVERYONE, SIGKILL)
        for replica in replicas:
            self.assertRaises(Halted, replica.read, len, PATIENCE_S)

    def test_no_replica_resumes_a_lost_repair_however_often_it_tries(self):
        replicas = self.start(ORDERED)
        for line in "lost", "put back":
            replicas[0].execute(line, PATIENCE_S, despite_halt=True)
            self.lose_everything(replicas)
        replicas[2].close()
        replicas[2] = self.join(2)
        for replica in replicas[::-1] * 2:
            self.assertRaises(Halted, replica.resume, PATIENCE_S)
        replicas[1].read(len, PATIENCE_S, despite_halt=True)
        self.assertRaises(Halted, replicas[2].resume, PATIENCE_S)
        replicas[1].resume(PATIENCE_S)
        self.assertEqual(replicas[2].read(len, PATIENCE_S), 0)

    def test_a_repair_that_two_replicas_share_is_not_resumed_without_its_first_half(self):
        replicas = self.start(ORDERED)
        for line in "lost", "the first half":
            replicas[0].execute(line, PATIENCE_S, despite_halt=True)
            self.lose_everything(replicas)
        replicas[1].execute("the second half", PATIENCE_S, despite_halt=True)
        self.assertRaises(Halted, replicas[1].resume, PATIENCE_S)
        replicas[1].execute("both halves", PATIENCE_S, despite_halt=True)
        replicas[2].resume(PATIENCE_S)

    def test_a_resume_that_says_unavailable_has_not_ended_the_halt(self):
        replicas = self.start(ORDERED)
        replicas[0].execute("lost", PATIENCE_S)
        self.lose_everything(replicas)
        replicas[0].execute("put back", PATIENCE_S, despite_halt=True)
        # A read holds its member up, so nothing becomes stable meanwhile.
        replicas[1].read(lambda _: self.assertRaises(Unavailable, replicas[0].resume, 0.5), PATIENCE_S, despite_halt=True)
        self.assertRaises(Halted, replicas[0].read, len, PATIENCE_S)

    def test_a_resume_whose_answer_is_lost_is_in_doubt(self):
        replicas = self.start(ORDERED)
        replicas[0].execute("lost", PATIENCE_S)
        self.lose_everything(replicas)
        replicas[0].execute("put back", PATIENCE_S, despite_halt=True)
        machine, is_over = replicas[1]._machine, threading.Event()
        deliver = machine.deliver

        def stall_at_resume(payload):
            if b'"resume"' in payload:
                is_over.wait(PATIENCE_S)
            return deliver(payload)

        machine.deliver = stall_at_resume
        self.addCleanup(is_over.set)
        self.assertRaises(InDoubt, replicas[0].resume, 5)

    def test_a_call_in_doubt_is_not_sent_again_after_a_loss(self):
        replicas = self.start(ORDERED)
        pool = self.enterContext(ThreadPoolExecutor())

        def lose_a_call(_):
            call = pool.submit(replicas[0].execute, "once", PATIENCE_S, despite_halt=True)
            until(lambda: replicas[2]._machine.state)
            self.lose_everything([])
            return call

        self.assertRaises(InDoubt, replicas[1].read(lose_a_call, PATIENCE_S).result)
        self.assertEqual(replicas[0].read(len, PATIENCE_S, despite_halt=True), 0)

    def test_any_error_that_every_member_meets_is_a_rejection(self):
        replicas = self.start(ORDERED, [failing(PermissionError("\udc80")), failing(MemoryError()), failing(SystemExit())])
        for count, replica in enumerate(replicas, 1):
            self.assertEqual(replica.execute("kept", PATIENCE_S), count)
            self.assertRaises(Rejected, replica.execute, "fail", PATIENCE_S)
        replicas[2].close()
        self.assertEqual(self.join(2).read(len, PATIENCE_S), 3)

    def test_a_member_that_alone_fails_takes_the_state_of_the_others(self):
        replica, *_ = self.start(ORDERED, [failing(RecursionError()), append, append])
        self.assertEqual(replica.execute("fail", PATIENCE_S), 1)
        self.assertEqual(replica.read(dict, PATIENCE_S), {0: "fail"})

    def test_members_that_fail_at_different_steps_end_with_one_state(self):
        def failing_after(steps, error):
            def apply(lines: dict[int, str], line: str) -> int:
                for _ in range(steps):
                    append(lines, line)
                raise error

            return apply

        replicas = self.start(DURABLE, [failing_after(n, MemoryError()) for n in SERVERS])
        self.assertRaises(Rejected, replicas[0].execute, "some", PATIENCE_S)
        self.assertEqual(len({it.read(len, PATIENCE_S) for it in replicas}), 1)
        self.fleet.signal(EVERYONE, SIGSTOP)
        self.fleet.restart(EVERYONE, SIGKILL)
        self.assertEqual(len({it.read(len, PATIENCE_S) for it in replicas}), 1)

    def crash_and_return_with(self, replicas, apply):
        self.fleet.signal(EVERYONE, SIGSTOP)
        self.fleet.signal(EVERYONE, SIGKILL)
        for replica in replicas:
            with suppress(viewsync.NotSaved):
                replica.close()
        self.fleet.restart(EVERYONE, SIGKILL)
        return [self.join(n, apply) for n in SERVERS]

    def test_a_confirmed_command_that_fails_at_a_replay_halts_the_group_and_stays_in_its_log(self):
        replicas = self.start(DURABLE)
        replicas[0].execute("fail", PATIENCE_S)
        replicas = self.crash_and_return_with(replicas, failing(ImportError("no rules")))
        for replica in replicas:
            self.assertRaisesRegex(Halted, "no rules", replica.execute, "refused", PATIENCE_S)
            self.assertEqual(replica.read(len, PATIENCE_S, despite_halt=True), 0)
        self.fleet.restart(EVERYONE, SIGTERM)
        for replica in self.crash_and_return_with(replicas, append):
            self.assertEqual(replica.read(dict, PATIENCE_S), {0: "fail"})

    def test_a_rejected_command_is_rejected_at_a_replay_too(self):
        replicas = self.start(DURABLE, [failing(MemoryError())] * 3)
        replicas[0].execute("kept", PATIENCE_S)
        self.assertRaises(Rejected, replicas[0].execute, "fail", PATIENCE_S)
        for _ in range(2):
            replicas = self.crash_and_return_with(replicas, failing(MemoryError()))
            self.assertEqual([it.read(len, PATIENCE_S) for it in replicas], [1] * 3)

    def test_a_state_that_json_would_change_outlives_a_stop_but_is_halted(self):
        def keep(lines: dict[int, Any], line: str) -> int:
            return append(lines, set(line))

        replicas = self.start(ORDERED, [keep] * 3)
        replicas[0].execute("a", PATIENCE_S)
        self.fleet.restart(EVERYONE, SIGTERM)
        for replica in replicas:
            self.assertRaisesRegex(Halted, "JSON would change", replica.read, len, PATIENCE_S)
        self.assertEqual(replicas[1].read(dict, PATIENCE_S, despite_halt=True), {0: ["a"]})
        self.assertEqual(replicas[1].execute("b", PATIENCE_S, despite_halt=True), 2)
        self.assertRaises(Halted, replicas[2].read, len, PATIENCE_S)
        replicas[1].resume(PATIENCE_S)
        self.assertEqual([it.read(len, PATIENCE_S) for it in replicas], [2] * 3)

    def test_a_url_may_ask_for_decoded_responses(self):
        self.start(ORDERED)[0].close()
        replica = self.replicas.enter_context(Replica(url(0) + "?decode_responses=True", "seats", {}, append))
        self.assertEqual(replica.execute("first", PATIENCE_S), 1)

    def test_members_that_cannot_read_a_command_stop_answering_and_say_why(self):
        def append_number(lines: dict[int, str], number: int) -> int:
            return append(lines, str(number))

        newer, older, last = self.start(ORDERED, [append_number, append, append])
        self.assertEqual(newer.execute(7, PATIENCE_S), 1)
        self.assertRaisesRegex(Unavailable, "cannot read a command", older.execute, "refused", 0.2)
        self.assertRaisesRegex(Unavailable, "cannot read a command", older.read, len, 0.2)
        self.assertRaisesRegex(viewsync.NotSaved, "cannot read a command", older.close)
        self.assertEqual(self.join(1).read(dict, PATIENCE_S), {0: "7"})
        self.assertEqual(last.read(dict, PATIENCE_S), {0: "7"})

    def test_a_state_that_no_snapshot_can_carry_is_kept_until_it_is_mended(self):
        def spoil(lines: dict[int, str], line: str) -> int:
            lines[0] = object() if line == "spoil" else line
            return append(lines, line)

        replicas = self.start(ORDERED, [spoil] * 3)
        replicas[0].execute("spoil", PATIENCE_S)
        self.assertRaises(viewsync.Error, replicas[2].close)
        joiner = self.join(2, spoil)
        self.assertRaises(Unavailable, joiner.read, len, 1)
        replicas[0].execute("mend", PATIENCE_S)
        self.assertEqual(joiner.read(dict, PATIENCE_S), {0: "mend", 1: "spoil", 2: "mend"})

    def test_a_state_is_saved_after_a_change_of_token(self):
        replicas = self.start(ORDERED)
        replicas[0].execute("kept", PATIENCE_S)
        token = self.fleet.path / "token"
        first = token.read_text()
        token.write_text("another-token-for-these-tests")
        self.fleet.signal(EVERYONE, SIGHUP)
        until(lambda: not any(map(is_admitted, SERVERS)))
        for replica in replicas:
            replica._sidecar.close_idle()  # as a call that runs out of time does
        token.write_text(first)
        self.fleet.restart(EVERYONE, SIGTERM)
        self.assertEqual(replicas[0].read(dict, PATIENCE_S), {0: "kept"})

    def test_close_says_whether_a_sidecar_that_has_gone_was_given_the_state(self):
        replicas = self.start(ORDERED)
        for name, signal in ("s0", SIGTERM), ("s1", SIGKILL):
            self.fleet.signal([name], signal)
            self.fleet.processes[name].wait()
        replicas[0].close()
        self.assertRaises(viewsync.Error, replicas[1].close)

    def test_a_call_ends_in_its_time_beside_a_paused_sidecar(self):
        replica = self.start(ORDERED)[0]
        self.fleet.signal(["s0"], SIGSTOP)
        self.fleet.await_pause(["s0"])
        began = time.monotonic()
        for _ in range(3):
            self.assertRaises(viewsync.Error, replica.execute, "late", 0.2)
        self.assertLess(time.monotonic() - began, 5)

    def test_a_replica_connects_to_a_unix_socket(self):
        self.start(ORDERED)[0].close()
        replica = self.replicas.enter_context(Replica(f"unix://:a-token-for-these-tests@{self.fleet.path}/s0.sock", "seats", {}, append))
        self.assertEqual(replica.execute("first", PATIENCE_S), 1)

    def test_a_forked_worker_cannot_use_its_parents_replica(self):
        replica = self.start(ORDERED)[0]

        def work():
            self.assertRaisesRegex(Unavailable, "fork", replica.execute, "the worker's", 1)

        worker = multiprocessing.get_context("fork").Process(target=work)
        worker.start()
        worker.join()
        replica.execute("the parent's", math.inf)
        self.assertEqual((worker.exitcode, replica.read(dict, PATIENCE_S)), (0, {0: "the parent's"}))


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
