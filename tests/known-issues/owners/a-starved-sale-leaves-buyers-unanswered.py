#!/usr/bin/env python3
# known issue: Retries keep a starved cache behind
"""docs/cache.md, Overload: the cache sheds a retry storm, so that every buyer is answered in the end.

Six servers share one core with 16 busy loops. They can carry the sale's 8,000 claims a second, but not the retries
that follow a few faults as well, and a buyer gives up after a minute. Whether it shows depends on the speed of the core."""
import re
from caches import *

starve = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../crates/viewsync-onsale/starve.sh")
core, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others or [core])
said = subprocess.run([starve, ROOT, str(core), "16"], env={**os.environ, "PROGRAMS": BIN}, stdout=subprocess.PIPE, text=True).stdout
assert "seats with two or more winners: 0" in said and "confirmed sales lost: 0" in said, said
unanswered = int(re.search(r"never answered: (\d+)", said)[1])
print(f"{unanswered} buyers were never answered")
sys.exit(int(unanswered > 0))
