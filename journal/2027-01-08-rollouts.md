# Nothing in deploy/ can stop a group's last copies

**The problem.** The StatefulSet must be `Parallel`, since no pod is ready before a majority runs. Its comment said that updates still go one pod at a time, each waiting for `/readyz`. That was a guess, and wrong.
On a real 1.34.3 control plane, with `seats-0` not ready, a change to the template deleted `seats-2`. From 1.37 the controller is reported to delete every outdated pod that is not ready, and a group with no primary is ready nowhere.

| option | outcome |
| --- | --- |
| `OrderedReady` | Not tried. The first pod would wait for ever for the others |
| A `/readyz` that passes without a primary | Not tried. Load balancers and rolling restarts need the truth, and older versions would still take a second pod |
| `OnDelete`, and a script that looks at readiness and deletes | Not tried. It races with a drain, or with a second copy of itself |
| `OnDelete`, and a script that evicts | Chosen. The disruption budget is then the one rule, and the API server applies it atomically |

**How it was tried.** etcd, the API server and the StatefulSet and disruption controllers of 1.34.3, with no nodes, and a script in the kubelet's place that set readiness. With no pod ready, `deploy/rollout` took none.
With one down it took only that one. With all ready it took one at a time. A bad image stopped it at one pod, and going back replaced that pod. No container has run, so the order of stopping rests on Kubernetes' documented behaviour.

**The rest of the kind.**

- *Probes.* A liveness probe kills every copy when all stall for one reason. A startup probe of 30 s would kill, for ever, a server that is checking a large saved state. Both are gone. The cost is that a hung server waits for an operator, while its group goes on without it.
- *The order of stopping.* A saved state is the application's snapshot, and Kubernetes stops a native sidecar after the application. So the roles are swapped: the application is the init container that restarts.
  A `preStop` hook in the application that waits for the server would do too, but needs tools in an image that is not ours.
- *Timeouts.* A server that cannot save stays, and SIGKILL after 90 s would undo that. The unit has no timeout, and a pod has an hour.
- *Memory.* A pod that uses more than it requests is evicted first under pressure, whatever the budget, so the request is now the limit.

`tests/deploy-rules.py` holds each of these.
