"""values.py SEED: Python and Go replicas share a group and restart, with types and values that the seed chooses.

Each value must be refused by its sender, or be the same everywhere. A replica that cannot hold it must say so.
The state also has what JSON loses: one object in several places, NaN, infinity, and times in a zone with summer time.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
from datetime import datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

from fleet import Fleet, until, url

FIELDS, COMMANDS_IN_A_ROUND = 12, (2, 15, 28)
RESTARTS = [(0, "go"), (0, "python"), (1, "python"), (2, "python"), (1, "python"), (2, "go"), (0, "go"), (2, "python")]
# Python's type, Go's, and values as JSON has them.
SCALARS = [
    ("int", "int64", [0, -1, 2**53 + 1, 2**63 - 1, -(2**63)]),
    ("int", "uint64", [0, 2**64 - 1]),
    ("float", "float64", [0, 0.1, 3, 1e21, 5e-324, 1.7976931348623157e308]),
    ("str", "string", ["", "<a&b>", 'é"\\\0\u2028😀', "2027-01-01T00:00:00.123456789Z"]),
    ("bool", "bool", [True, False]),
    ("bytes", "[]byte", ["", "/wA=", None]),
    ("datetime", "time.Time", ["2027-01-09T01:02:03Z", "1969-12-31T23:59:59.123456+05:30"]),
]
# Who sends it, the field, and a value that the other language cannot hold.
ODD = [(1, "number", 2**64), (1, "moment", "2027-01-09T01:02:03"), (0, "moment", "2027-01-09T01:02:03.123456789Z")]

PYTHON = """
import math, sys, msgspec, viewsync
from dataclasses import dataclass
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo
%s
@dataclass
class Sale:
    value: Value
    visits: int
    limit: float | None
    show: datetime
@dataclass
class State:
    sales: list[Sale]
    latest: dict[int, Sale]
    values: dict[int, Value]
def apply(state: State, command: Value) -> int:
    count = len(state.sales)
    show = datetime.fromtimestamp(1800000000, ZoneInfo("Europe/London"))
    state.sales.append(Sale(command, 0, [math.inf, math.nan, 1.5][count %% 3], show))
    state.latest[count %% 7], state.values[count %% 7] = state.sales[-1], command
    for sale in state.latest.values():
        sale.visits += 1
        sale.show += timedelta(days=25)
    return count + 1
def look(state):
    return [[it.value, it.visits, math.isinf(it.limit), math.isnan(it.limit), it.show] for it in state.sales]
replica = viewsync.Replica(sys.argv[1], "seats", State([], {}, {}), apply)
for line in sys.stdin:
    seconds, command = line.strip(" \\n").partition(" ")[::2]
    try:
        found = replica.execute(msgspec.json.decode(command, type=Value), int(seconds)) if command else replica.read(look, int(seconds))
    except Exception as error:
        found = repr(error)
    print(msgspec.json.encode(found).decode(), flush=True)
"""
GO = """package main
import ("bufio"; "context"; "encoding/json"; "math"; "os"; "strings"; "time"; "viewsync")
%s
type Sale struct {
	Value Value `json:"value"`
	Visits int `json:"visits"`
	Limit *float64 `json:"limit"`
	Show time.Time `json:"show"`
}
type State struct {
	Sales []*Sale `json:"sales"`
	Latest map[int]*Sale `json:"latest"`
	Values map[int]Value `json:"values"`
}
var london, _ = time.LoadLocation("Europe/London")
func apply(state *State, command Value) (int, error) {
	count := len(state.Sales)
	state.Sales = append(state.Sales, &Sale{command, 0, new([]float64{math.Inf(1), math.NaN(), 1.5}[count%%3]), time.Unix(1800000000, 0).In(london)})
	state.Latest[count%%7], state.Values[count%%7] = state.Sales[count], command
	for _, sale := range state.Latest { sale.Visits, sale.Show = sale.Visits+1, sale.Show.AddDate(0, 0, 25) }
	return count + 1, nil
}
func look(state State) (found [][]any) {
	for _, it := range state.Sales { found = append(found, []any{it.Value, it.Visits, math.IsInf(*it.Limit, 1), math.IsNaN(*it.Limit), it.Show}) }
	return found
}
func main() {
	replica, err := viewsync.Join(os.Args[1], "seats", State{nil, map[int]*Sale{}, map[int]Value{}}, apply)
	if err != nil { panic(err) }
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		seconds, text, hasCommand := strings.Cut(strings.TrimSpace(lines.Text()), " ")
		timeout, _ := time.ParseDuration(seconds + "s")
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		var found any
		var command Value
		if !hasCommand {
			err = replica.Read(ctx, func(state State) { found = look(state) })
		} else if err = json.Unmarshal([]byte(text), &command); err == nil {
			found, err = replica.Execute(ctx, command)
		}
		if cancel(); err != nil { found = err.Error() }
		json.NewEncoder(os.Stdout).Encode(found)
	}
}
"""

dice = random.Random(int(sys.argv[1]))
python_types, go_types = [], []


def record(name, fields):
    python_types.append(f"@dataclass\nclass {name}:\n" + "".join(f"    {key}: {it[0]}\n" for key, it in fields.items()))
    go_types.append(f"type {name} struct {{\n" + "".join(f'{key.title()} {it[1]} `json:"{key}"`\n' for key, it in fields.items()) + "}")
    return name, name, lambda nils: {key: it[2](nils) for key, it in fields.items()}


def scalar(python, go, values):
    return python, go, lambda nils: dice.choice([it for it in values if nils or it is not None])


def any_type(depth):
    """Python's name for it, Go's, and a function that makes a value, with or without Go's nil slices and maps."""
    shape = dice.choice(["scalar", "list", "dict", "optional", "record"]) if depth else "scalar"
    if shape == "scalar":
        return scalar(*dice.choice(SCALARS))
    if shape in ("record", "optional"):
        fields = {f"f{n}": any_type(depth - 1) for n in range(dice.randint(1, 3))}
        python, go, make = record(f"Record{len(go_types)}", fields)
        return (python, go, make) if shape == "record" else (f"{python} | None", f"*{go}", lambda nils: dice.choice([None, make(nils)]))
    python, go, make = any_type(depth - 1)
    if shape == "list":
        return f"list[{python}]", f"[]{go}", lambda nils: [make(nils) for _ in range(dice.randrange(3))] or (None if nils else [])
    keys = dice.choice([("str", "string"), ("int", "int")])
    return (
        f"dict[{keys[0]}, {python}]",
        f"map[{keys[1]}]{go}",
        lambda nils: {str(dice.randint(-9, 99)): make(nils) for _ in range(dice.randrange(3))} or (None if nils else {}),
    )


def plain(value):
    """Nil is as good as empty."""
    if isinstance(value, list):
        return list(map(plain, value)) or None
    if isinstance(value, dict):
        return {key: plain(it) for key, it in value.items()} or None
    return None if value == "" else value


*_, make = record(
    "Value", {"number": scalar(*SCALARS[0]), "moment": scalar(*SCALARS[-1])} | {f"f{n}": any_type(3) for n in range(FIELDS)}
)
with tempfile.TemporaryDirectory() as name, Fleet('order = "total"\nevict_after_ms = 20000') as fleet:
    folder, client = Path(name), Path("clients/go").resolve()
    (folder / "app.py").write_text(PYTHON % "\n".join(python_types))
    (folder / "app.go").write_text(GO % "\n".join(go_types))
    needs = (client / "go.mod").read_text().replace("module viewsync", "module app")
    (folder / "go.mod").write_text(f"{needs}\nrequire viewsync v0.0.0\nreplace viewsync => {client}\n")
    shutil.copy(client / "go.sum", folder)
    subprocess.run(["go", "build", "-buildvcs=false", "-o", "app"], cwd=folder, check=True)

    def start(server, is_go):
        program = [folder / "app"] if is_go else [sys.executable, folder / "app.py"]
        fleet.processes[f"app{server}"] = subprocess.Popen(
            [*program, url(server)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(fleet.path / f"app{server}.log", "a"),
            env=os.environ | {"PYTHONUTF8": "1"},
        )

    def ask(server, command=None, seconds=60):
        app = fleet.processes[f"app{server}"]
        app.stdin.write(f"{seconds} {json.dumps(command) if command else ''}\n".encode())
        app.stdin.flush()
        return json.loads(app.stdout.readline())

    def check(server):
        found = ask(server)
        assert isinstance(found, list) and plain([it[0] for it in found]) == plain(sent), (server, found, sent)
        for n, (_, *rest) in enumerate(found):
            visits = min(7, len(sent) - n)
            show = datetime.fromtimestamp(1800000000, ZoneInfo("Europe/London")) + timedelta(days=25 * visits)
            assert rest == [visits, n % 3 == 0, n % 3 == 1, show.isoformat().replace("+00:00", "Z")], (server, n, rest)

    # The group turns from Go to Python and back, so that each language must load from itself and from the other.
    is_go, sent = [True] * 3, []
    for server in range(3):
        start(server, True)
    for restarted, language in RESTARTS:
        for server in dice.choices(range(3), k=dice.choice(COMMANDS_IN_A_ROUND)):
            sent.append(make(nils=is_go[server]))
            assert (told := ask(server, sent[-1])) == len(sent), (told, sent[-1])
        check(restarted)
        fleet.processes[f"app{restarted}"].kill()
        is_go[restarted] = language == "go"
        start(restarted, is_go[restarted])
        for server in range(3):
            check(server)

    sender, field, value = ODD[int(sys.argv[1]) % len(ODD)]
    sent.append(make(nils=False) | {field: value})
    assert (told := ask(sender, sent[-1])) == len(sent), told
    check(sender)
    assert isinstance(told := ask(1 - sender, seconds=1), str), told
    log = fleet.path / f"app{1 - sender}.log"
    until(lambda: "cannot read a command" in log.read_text())
    print(f"seed {sys.argv[1]}: {len(sent) - 1} values are the same everywhere, and {value} stopped the replica that cannot hold it")
