# Faults in `deploy/` that were found by reading

**Found by** a model tester, on 0.2.0. None was seen under a real systemd, Docker or Kubernetes, and no fix has been.

| fault and cause | fix | test |
| --- | --- | --- |
| `needrestart` restarts every server after `apt`, with no wait | The package exempts both units | `tests/packages.sh` |
| Removing the package leaves the server running | A `prerm` stops and disables it | `tests/packages.sh` |
| `rollout` evicts every pod if there is no budget | It refuses | `tests/deploy.sh` |
| `rollout` takes a second pod while a dead node's counts as ready | It first runs `true` in each other pod, so it needs the right to `exec` | `tests/deploy.sh` |
| `%l` is the host's name when the unit is loaded | A shell reads the name at each start | `tests/deploy.sh` |
| The cluster autoscaler kills a server ten minutes into its stop | Pods are marked as not safe to evict, so their nodes are not scaled down | `tests/deploy-rules.py` |
| The alert of a loss needs a sample that is 15 minutes old | With no such sample, the loss counts as new | `deploy/alerts.test.yaml` |
| A new Docker volume is root's | The image has `/var/lib/viewsync`, owned by its user | none: the image has not been built |
| systemd forces a reboot after 30 minutes, though a server is saving | The package lifts that limit. It is the whole machine's, so any unit that never stops now holds a reboot up | `tests/packages.sh` |
| `rollout` waited for ever if it might not `exec`, or if two pods could not start | It fails at a refusal, evicts a pod that has not started without asking the others, and gives up after ten minutes with no progress unless a pod is stopping | `tests/deploy.sh` |
