"""The operator gives `force` only where the documents say that a group waits for it."""

import unittest

from .losses import Losses

KEEPS, EMPTY, WHOLE = "It keeps the state at c", "It starts empty", "Nothing is lost"


def forces(crashed: str, emptied="", *, noteless=None, advice=KEEPS, wanted="abc", late=False) -> bool:
    losses = Losses(replaced=set(emptied), mended=late)
    losses.crash(crashed)
    noteless = set(emptied if noteless is None else noteless)
    return losses.may_need_force(set("abc"), set(wanted), noteless, set("abc"), advice)


def forces_after(*faults: tuple[str, str, float], view: str) -> bool:
    """In a group of five, of which `a` comes back with no note."""
    losses = Losses(replaced={"a"})
    for kind, servers, took in faults:
        losses.crash(servers * (kind == "kill"))
        losses.note_fault(kind, list(servers), took)
    return losses.may_need_force(set("abcde"), set("abcde"), {"a"}, set(view), KEEPS)


class Forces(unittest.TestCase):
    def test_a_reboot_or_a_lost_majority_with_a_lost_note_gets_an_order(self):
        self.assertTrue(forces("abc", advice=EMPTY))
        self.assertTrue(forces("ab", "a"))

    def test_ended_applications_get_one_only_if_none_is_left(self):
        for kind, servers, due in (
            ("leave", "ab", True),
            ("kill-client", "abc", True),
            ("leave", "ac", False),
        ):
            losses = Losses()
            losses.note_fault(kind, list(servers), 0)
            self.assertEqual(losses.may_need_force({"a", "b"}, {"a", "b"}, set(), set(), EMPTY), due)

    def test_applications_that_end_in_turn_or_beside_an_earlier_roster_get_none(self):
        for faults, before in ((["a", "b"], "ab"), (["ab"], "abc")):
            losses = Losses()
            for servers in faults:
                losses.note_fault("leave", list(servers), 0)
            self.assertFalse(losses.may_need_force(set(before), {"a", "b"}, set(), set(), EMPTY))

    def test_a_majority_that_restarts_beside_a_survivor_gets_none(self):
        self.assertFalse(forces("ab"))
        self.assertFalse(forces("ab", advice=EMPTY))  # the survivor had no cause to lose its state
        self.assertFalse(forces("ab", noteless="a"))  # nor that server to lose its note
        self.assertFalse(forces("ab", "a", noteless=""))  # an old disk has a note too
        self.assertFalse(forces("ab", late=True))
        self.assertFalse(forces("ab", wanted="bcd"))

    def test_nor_does_a_group_that_has_half_of_its_last_view(self):
        self.assertFalse(forces("a", "a"))
        self.assertFalse(forces("ab", "ab", advice=WHOLE))

    def test_half_of_a_view_counts_whatever_status_says_unless_it_may_have_accepted_a_successor(self):
        first, half = ("kill", "a", 0.01), ("kill", "bc", 0.0001)
        self.assertFalse(forces_after(first, half, view="bcde"))
        self.assertFalse(forces_after(first, ("slow", "de", 0.01), half, view="bcde"))
        self.assertTrue(forces_after(first, half, view="abcde"))
        self.assertTrue(forces_after(first, half, view=""))
        self.assertTrue(forces_after(first, ("kill", "bc", 0.002), view="bcde"))
        self.assertTrue(forces_after(first, ("kill", "b", 0), ("kill", "c", 0), view="bcde"))
        self.assertTrue(forces_after(first, ("cut", "d", 0.01), half, view="bcde"))

    def test_a_crash_in_a_recovery_or_a_move_can_take_the_only_state_or_meet_a_server_with_no_note(self):
        self.assertTrue(forces("a", advice=EMPTY, late=True))
        self.assertTrue(forces("ab", noteless="d", wanted="bcd"))
        self.assertFalse(forces("", noteless="d", wanted="bcd", advice=EMPTY))
