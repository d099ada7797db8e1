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

systemd forces a reboot after 30 minutes. That is a setting of the whole machine, so the package leaves it alone, and the fault remains.
