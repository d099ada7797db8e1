# The seat cache, as one durable group of three pods. See docs/servers.md.
# Clients name cache-0.cache, cache-1.cache and cache-2.cache, port 6379, as their Sentinels for `seats`, with TLS
# and client.token. Needs Kubernetes 1.29 or later. Replace the image, save the fleet file below as
# fleet/fleet.toml, and then:
#
#   viewsync certs --fleet fleet/fleet.toml
#   mv certs/ca.key SOMEWHERE_SAFE   # keep ca.crl with it, once you have revoked a key
#   kubectl create secret generic cache-certs --from-file=certs
#   kubectl create secret generic cache-token --from-file=token
#   kubectl apply -f kubernetes-cache.yaml
#
# The fleet file only starts the fleet: change servers and groups afterwards with `viewsync apply` (docs/managed.md).
# After a change to the pods, apply it again and run `./rollout cache`. To renew certificates, only update their Secret.
apiVersion: v1
kind: ConfigMap
metadata:
  name: cache-fleet
data:
  fleet.toml: |
    cluster = "tidewell"
    managed = true
    tls.dir = "../certs"
    auth.operator_token_file = "../token/operator.token"
    auth.client_token_file = "../token/client.token"

    [servers.cache-0]
    address = "cache-0.cache:7001"
    listen = "[::]:7001"
    client = "cache-0.cache:6379"
    http = "cache-0.cache:9100"

    [servers.cache-1]
    address = "cache-1.cache:7001"
    listen = "[::]:7001"
    client = "cache-1.cache:6379"
    http = "cache-1.cache:9100"

    [servers.cache-2]
    address = "cache-2.cache:7001"
    listen = "[::]:7001"
    client = "cache-2.cache:6379"
    http = "cache-2.cache:9100"

    [groups.seats]
    replicas = 3
    app.max_memory_mib = 1024
---
apiVersion: v1
kind: Service
metadata:
  name: cache
spec:
  clusterIP: None
  # No pod is ready before `init`, so its peers and the Job below must be able to find it until then.
  # It is also how an operator reaches a pod that is not ready because its group is halted.
  publishNotReadyAddresses: true
  selector: { app: cache }
  ports:
    - { name: client, port: 6379 }
    - { name: peer, port: 7001 }
    - { name: operator, port: 9100 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cache
spec:
  maxUnavailable: 1
  # Never AlwaysAllow. A group with no primary is ready nowhere, and its pods hold its last copies.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: { app: cache }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cache
spec:
  serviceName: cache
  replicas: 3
  # A pod is ready only once its group has formed. Started in order, the first pod would wait for ever.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget. It takes a second pod while one is down or, from
  # Kubernetes 1.37, every pod that is not ready. So pods are replaced by ./rollout, which evicts them.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: { app: cache }
  template:
    metadata:
      labels: { app: cache }
      # The cluster autoscaler would kill a server ten minutes into its stop, whatever the grace period below.
      annotations: { cluster-autoscaler.kubernetes.io/safe-to-evict: "false" }
    spec:
      # A server exits as soon as it has saved its state. One that cannot may hold the last copy, so it is never
      # killed: make room on its disk, or delete the pod again with --grace-period=1 to give that state up.
      terminationGracePeriodSeconds: 315360000
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: cache }
      # Put each pod's zone in the fleet file as its `rack`, and `status` warns if one zone can stop the group.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: cache }
      initContainers:
        # Gives the server its own key alone, so that it cannot vote as another, and follows the Secret when that
        # is renewed. A subPath would not do, since Kubernetes empties it at the Secret's first change.
        - name: certs
          image: viewsync:0.4.0
          restartPolicy: Always
          workingDir: /etc/viewsync/certs
          command:
            - bash
            - -ec
            - |
              trap 'exit 0' TERM
              own=../all-certs/$POD_NAME
              # The files change together, through the link `current`. A copy that the kubelet disturbs is made again.
              ln -sf current/ca.pem "current/$POD_NAME".{pem,key} .
              while true; do
                if ! diff -r "$own" current &>/dev/null; then
                  copy=$(mktemp -d copy-XXXXXX)
                  cp -L "$own"/* "$copy" && diff -qr "$own" "$copy" && ln -sfn "$copy" next && mv -T next current
                  find . -maxdepth 1 -name 'copy-*' ! -name "$(readlink current)" -exec rm -r {} +
                fi
                sleep 1
              done
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          startupProbe:
            exec: { command: [test, -e, /etc/viewsync/certs/ca.pem] }
            periodSeconds: 1
            failureThreshold: 60
          resources:
            requests: { cpu: 10m, memory: 32Mi }
            limits: { memory: 32Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: all-certs, mountPath: /etc/viewsync/all-certs }
            - { name: certs, mountPath: /etc/viewsync/certs }
      containers:
        - name: viewsync
          image: viewsync:0.4.0 # from deploy/Dockerfile
          command: [viewsync-cache]
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/viewsync
            - --client-listen=[::]:6379
            - --http-listen=[::]:9100
            - --log-format=json
          env:
            - { name: VIEWSYNC_FLEET, value: /etc/viewsync/fleet/fleet.toml }
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: client, containerPort: 6379 }
            - { name: peer, containerPort: 7001 }
            - { name: operator, containerPort: 9100 }
          # There is no liveness or startup probe. It would kill every copy when all stall for one reason, or
          # a server that is slow to read its saved state. A group drops a hung member, and a panic exits.
          readinessProbe:
            httpGet: { path: /readyz, port: operator }
            # The budget counts a pod that has dropped out as ready until this notices.
            periodSeconds: 1
            failureThreshold: 2
          # No CPU limit: to its group, a throttled member is a paused one. Memory is for 1.5 times max_memory_mib,
          # a copy of the keys while a snapshot is held, and clients' buffers.
          resources:
            requests: { cpu: "1", memory: 3Gi }
            limits: { memory: 3Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: fleet, mountPath: /etc/viewsync/fleet }
            - { name: token, mountPath: /etc/viewsync/token }
            - { name: certs, mountPath: /etc/viewsync/certs, readOnly: true }
            - { name: data, mountPath: /var/lib/viewsync }
      volumes:
        - name: fleet
          configMap: { name: cache-fleet }
        - name: token
          secret: { secretName: cache-token }
        - name: certs
          emptyDir: { medium: Memory }
        - name: all-certs
          secret:
            secretName: cache-certs
            items:
              - { key: ca.pem, path: cache-0/ca.pem }
              - { key: cache-0.pem, path: cache-0/cache-0.pem }
              - { key: cache-0.key, path: cache-0/cache-0.key }
              - { key: ca.pem, path: cache-1/ca.pem }
              - { key: cache-1.pem, path: cache-1/cache-1.pem }
              - { key: cache-1.key, path: cache-1/cache-1.key }
              - { key: ca.pem, path: cache-2/ca.pem }
              - { key: cache-2.pem, path: cache-2/cache-2.pem }
              - { key: cache-2.key, path: cache-2/cache-2.key }
  # Every write is synced here, so choose a class that syncs quickly. Allow four times max_memory_mib, or five above 1024.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 4Gi }
---
# Starts the groups, once. Applying this file again does nothing while the finished Job is there, so
# keep it: give it no ttlSecondsAfterFinished, do not make it a hook that runs at each release, and
# leave its image alone, since a Job's template cannot be changed. If it is made again, it starts
# nothing once any pod remembers a group. But if every volume has been lost too, it starts the groups
# empty, as if they were new. For a group that the Job's log says was not started:
#
#   kubectl exec cache-0 -c viewsync -- viewsync init GROUP
apiVersion: batch/v1
kind: Job
metadata:
  name: cache-init
spec:
  # It must not linger, and start a group at some later time when nobody is watching.
  backoffLimit: 2
  activeDeadlineSeconds: 900
  template:
    metadata:
      # Not `app: cache`, which would put it in the Service and the disruption budget.
      labels: { app: cache-init }
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: viewsync:0.4.0
          # It waits for names to resolve, and for the application to join in every pod.
          args: [init, --wait=600]
          env:
            - { name: VIEWSYNC_FLEET, value: /etc/viewsync/fleet/fleet.toml }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: fleet, mountPath: /etc/viewsync/fleet }
            - { name: token, mountPath: /etc/viewsync/token }
            - { name: authority, mountPath: /etc/viewsync/certs }
      volumes:
        - name: fleet
          configMap: { name: cache-fleet }
        - name: token
          secret:
            secretName: cache-token
            items: [{ key: operator.token, path: operator.token }]
        - name: authority
          secret:
            secretName: cache-certs
            items: [{ key: ca.pem, path: ca.pem }]
