# H44: certificates could not be renewed on Kubernetes

**Found by** a model tester, on 0.2.0, with a stand-in for the kubelet.

**How it showed.** An update of the Secret emptied each running pod's folder of certificates, so `reload`, `status` and `backup` failed. Once certificates had expired, the first replaced pod could not reach the others, and the budget stopped the rollout.

**Cause.** Each pod mounted a `subPath` of the Secret, so as to see only its own key. That binds one version of the folder, which the kubelet deletes at the next update.

**Fix.** A small container mounts the whole Secret, and keeps a copy of the pod's three files in a volume in memory. The server mounts only that, and already takes up new files by itself. Mounting the whole Secret in the server's container would have been shorter, but any server could then vote as another.

**Test.** `a-secret-update-empties-each-pods-certificates` and `a-rollout-cannot-renew-expired-certificates`, in `tests/bugs/deploy`. Their rig now runs the script in the manifest. No real Kubernetes was used.

**Cost.** One more container in each pod. The cache's manifest now needs Kubernetes 1.29, like the sidecar's.
