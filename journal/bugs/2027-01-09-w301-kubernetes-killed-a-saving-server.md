# W301. Kubernetes killed a server that had not saved after an hour

**Found by** reading. A server that cannot save may hold the last copy, and waits. systemd's units never kill it, and the manifests did after 3,600 s.

**Fix.** Their grace period is ten years, since Kubernetes has no way to say never. `tests/deploy-rules.py` demands that. It has not run on a real cluster.

**Cost.** A pod that cannot save, or whose application ignores SIGTERM, holds up a rollout or a drain until an operator acts. A node's shutdown, and an eviction for lack of resources, still have their own shorter limits.
