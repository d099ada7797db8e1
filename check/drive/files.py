"""The text of a fleet file."""

from collections.abc import Iterable

from ..clients.connection import PORT
from ..plans import Group, Plan, zone
from .network import address

PEER_PORT, HTTP_PORT = 7001, 9100
TINY = "tiny"  # a cache group that is only there to be filled


def first_groups(plan: Plan) -> list[Group]:
    first, roster = plan.groups[0], tuple(plan.servers[:3])
    tiny = Group(TINY, roster, carry_on=True, durable=first.durable, evict_after_ms=first.evict_after_ms)
    return [*plan.groups, *[tiny] * plan.cache]


def text(plan: Plan, groups: Iterable[Group]) -> str:
    groups = list(groups)
    lines = [
        'cluster = "check"',
        'tls.dir = "certs"',
        'auth = { client_token_file = "client.token", operator_token_file = "operator.token" }',
        f"settings.group_budget_mib = {plan.budget_mib}",
    ]
    shared = groups[0].evict_after_ms if len({group.evict_after_ms for group in groups}) == 1 else None
    if shared:
        lines.append(f"settings.evict_after_ms = {shared}")
    for server in plan.servers:
        ports = {"address": PEER_PORT, "client": PORT, "http": HTTP_PORT}
        lines += [f'servers.{server}.{key} = "{address(server)}:{port}"' for key, port in ports.items()]
        lines += [f'servers.{server}.rack = "{zone(server)}"'] * plan.zoned
    for group in groups:
        lines += [f"[groups.{group.name}]", f"roster = {list(group.roster)}"]
        lines += ['order = "total"'] if group.total else ['delivery = "safe"'] * group.safe
        if group.durable != plan.cache:  # or else it is the program's default
            lines.append(f"durable = {str(group.durable).lower()}")
        if group.evict_after_ms != shared:
            lines.append(f"evict_after_ms = {group.evict_after_ms}")
        if plan.cache:
            lines.append(f'app.prefix = "{group.prefix or group.name + ":"}"')
            lines.append(f'app.answer_at = "{group.answer_at}"')
        lines += ["app.max_memory_mib = 1"] * (group.name == TINY)
        lines += ['app.on_loss = "carry_on"'] * group.carry_on
    return "\n".join(lines) + "\n"
