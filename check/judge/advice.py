"""What `status` tells an operator about a group that is waiting."""

import re

from .servers import Servers
from .verdict import Verdict

# These lines name a server whether or not anybody is waiting for it.
ROLL_CALL = re.compile(r"^(s\d\d |no status from ).*$", re.MULTILINE)


def waits_are_named(servers: Servers, verdict: Verdict):
    """A lasting wait names the servers that the bout knows to be its cause, or else any, or an order."""
    for line in servers.timeline.lines["waiting"]:
        reasons = ROLL_CALL.sub("", line["said"])
        named = set(re.findall(r"\bs\d\d\b", reasons))
        explained = named or f"viewsync force {line['group']}" in reasons
        verdict.expect(line["status"] == 3 and explained and named >= set(line["names"]), "%s", line)


def force_comes_first(servers: Servers, verdict: Verdict):
    """No server can know that a group is new, so `init` is offered only after `force`."""
    asked = [line for line in servers.timeline.lines["command"] if line["arguments"][0] == "status"]
    for line in asked + servers.timeline.lines["waiting"]:
        offers = re.finditer(r"viewsync init( [\w-]+)?", line["said"])
        early = [o for o in offers if f"viewsync force{o[1] or ''}" not in line["said"][: o.start()]]
        verdict.expect(not early, "%s", line)


JUDGES = [waits_are_named, force_comes_first]
