# A service of three pods, each with viewsync as a sidecar. See docs/servers.md.
# Needs Kubernetes 1.29 or later. Replace the two images, save the fleet file below as
# fleet/fleet.toml, and then:
#
#   viewsync certs --fleet fleet/fleet.toml
#   mv certs/ca.key SOMEWHERE_SAFE   # keep ca.crl with it, once you have revoked a key
#   kubectl create secret generic seats-certs --from-file=certs
#   kubectl create secret generic seats-token --from-file=token
#   kubectl apply -f kubernetes.yaml
#
# After a change to the pods, apply it again and run `./rollout seats`. To renew certificates, only update their Secret.
apiVersion: v1
kind: ConfigMap
metadata:
  name: seats-fleet
data:
  fleet.toml: |
    cluster = "tidewell"
    tls.dir = "../certs"
    auth.operator_token_file = "../token/operator.token"

    [servers.seats-0]
    address = "seats-0.seats:7001"
    listen = "[::]:7001"
    client = "127.0.0.1:7000"
    http = "seats-0.seats:9100"

    [servers.seats-1]
    address = "seats-1.seats:7001"
    listen = "[::]:7001"
    client = "127.0.0.1:7000"
    http = "seats-1.seats:9100"

    [servers.seats-2]
    address = "seats-2.seats:7001"
    listen = "[::]:7001"
    client = "127.0.0.1:7000"
    http = "seats-2.seats:9100"

    [groups.seats]
    roster = ["seats-0", "seats-1", "seats-2"]
---
apiVersion: v1
kind: Service
metadata:
  name: seats
spec:
  clusterIP: None
  # No pod is ready before `init`, so its peers and the Job below must be able to find it until then.
  # It is also how an operator reaches a pod that is not ready because its group is halted.
  publishNotReadyAddresses: true
  selector: { app: seats }
  ports:
    - { name: peer, port: 7001 }
    - { name: operator, port: 9100 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seats
spec:
  maxUnavailable: 1
  # Never AlwaysAllow. A group with no primary is ready nowhere, and its pods hold its last copies.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: { app: seats }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seats
spec:
  serviceName: seats
  replicas: 3
  # A pod is ready only once its group has formed. Started in order, the first pod would wait for ever.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget. It takes a second pod while one is down or, from
  # Kubernetes 1.37, every pod that is not ready. So pods are replaced by ./rollout, which evicts them.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: { app: seats }
  template:
    metadata:
      labels: { app: seats }
      # The cluster autoscaler would kill a server ten minutes into its stop, whatever the grace period below.
      annotations: { cluster-autoscaler.kubernetes.io/safe-to-evict: "false" }
    spec:
      # A server exits as soon as it has saved its state. One that cannot may hold the last copy, so it is never
      # killed: make room on its disk. Your application must exit on SIGTERM, or the pod stays until you
      # delete it again with --grace-period=1.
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
                matchLabels: { app: seats }
      # The server needs the application's snapshot as it stops, so the application must stop last. Kubernetes
      # does that for an init container that restarts. It also starts it first, so it must keep trying to
      # connect, and can have no startup probe that waits for its group.
      initContainers:
        - name: app
          image: your-service:1.0 # connects to 127.0.0.1:7000 and joins `seats`
          restartPolicy: Always
          # Request all that it uses. A node that is short of memory evicts pods that use more, despite the budget.
          resources:
            requests: { memory: 512Mi }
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
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/viewsync
            - --http-listen=[::]:9100
            - --log-format=json
          env:
            - { name: VIEWSYNC_FLEET, value: /etc/viewsync/fleet/fleet.toml }
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: peer, containerPort: 7001 }
            - { name: operator, containerPort: 9100 }
          # There is no liveness or startup probe. It would kill every copy when all stall for one reason, or
          # a server that is slow to read its saved state. A group drops a hung member, and a panic exits.
          readinessProbe:
            httpGet: { path: /readyz, port: operator }
            # The budget counts a pod that has dropped out as ready until this notices.
            periodSeconds: 1
            failureThreshold: 2
          lifecycle:
            preStop:
              # Time for the application's own Service to stop sending it requests, which need this server.
              exec: { command: [sleep, "5"] }
          # No CPU limit: to its group, a throttled member is a paused one.
          resources:
            requests: { cpu: 500m, memory: 1Gi }
            limits: { memory: 1Gi }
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
          configMap: { name: seats-fleet }
        - name: token
          secret: { secretName: seats-token }
        - name: certs
          emptyDir: { medium: Memory }
        - name: all-certs
          secret:
            secretName: seats-certs
            items:
              - { key: ca.pem, path: seats-0/ca.pem }
              - { key: seats-0.pem, path: seats-0/seats-0.pem }
              - { key: seats-0.key, path: seats-0/seats-0.key }
              - { key: ca.pem, path: seats-1/ca.pem }
              - { key: seats-1.pem, path: seats-1/seats-1.pem }
              - { key: seats-1.key, path: seats-1/seats-1.key }
              - { key: ca.pem, path: seats-2/ca.pem }
              - { key: seats-2.pem, path: seats-2/seats-2.pem }
              - { key: seats-2.key, path: seats-2/seats-2.key }
  # Holds each group's roster, and its state while the pod is stopped. Allow twice the state, and 1 GiB more.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 2Gi }
---
# Starts the groups, once. Applying this file again does nothing while the finished Job is there, so
# keep it: give it no ttlSecondsAfterFinished, do not make it a hook that runs at each release, and
# leave its image alone, since a Job's template cannot be changed. If it is made again, it starts
# nothing once any pod remembers a group. But if every volume has been lost too, it starts the groups
# empty, as if they were new. For a group that is added later, or that the Job's log says was not started:
#
#   kubectl exec seats-0 -c viewsync -- viewsync init GROUP
apiVersion: batch/v1
kind: Job
metadata:
  name: seats-init
spec:
  # It must not linger, and start a group at some later time when nobody is watching.
  backoffLimit: 2
  activeDeadlineSeconds: 900
  template:
    metadata:
      # Not `app: seats`, which would put it in the Service and the disruption budget.
      labels: { app: seats-init }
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
          configMap: { name: seats-fleet }
        - name: token
          secret: { secretName: seats-token }
        - name: authority
          secret:
            secretName: seats-certs
            items: [{ key: ca.pem, path: ca.pem }]
