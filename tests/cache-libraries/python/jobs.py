"""RQ runs every job once, though the owner is killed while its workers wait and work."""

import os
import signal
import subprocess
import sys

import redis
from rq import Queue
from servers import PORTS, until

infos = {port: redis.Redis(port=port).info() for port in PORTS}
(owner,) = (info["process_id"] for info in infos.values() if info["group_cache"]["owns"])
ports = [port for port, info in infos.items() if info["process_id"] != owner]
cache = redis.Redis(port=ports[0])
queues = [Queue(name, connection=cache) for name in ("high", "low")]

# A worker for one queue waits in BLMOVE, and one for several in BLPOP.
command = [sys.executable, "-m", "rq.cli", "worker", "--quiet", "--url"]
workers = [
    subprocess.Popen([*command, f"redis://127.0.0.1:{port}", *names])
    for port, names in zip(ports, (["high"], ["high", "low"]), strict=True)
]
try:
    jobs = []
    for number in range(40):
        jobs.append(queues[number % 2].enqueue("operator.mul", 2, number))
        if number == 20:
            until(lambda: jobs[10].is_finished, 60)
            os.kill(owner, signal.SIGKILL)
    until(lambda: all(job.is_finished for job in jobs), 60)
    assert [[it.return_value for it in job.results()] for job in jobs] == [[2 * number] for number in range(40)]
    assert all(worker.poll() is None for worker in workers)
finally:
    for worker in workers:
        worker.kill()
print("RQ ran 40 jobs through a failover")
