# One site. Apply it in each cluster, with its own GRIDWISE_SITE, after:
#   kubectl create secret generic gridwise-fleet --from-file=fleet.toml
# Peers use the nodes' own addresses, since the other sites must be able to reach them.
apiVersion: v1
kind: Service
metadata:
  name: gridwise
spec:
  clusterIP: None
  # Peers find each other through these names, and none is ready before it has.
  publishNotReadyAddresses: true
  selector: {app: gridwise}
  ports:
    - {name: peers, port: 7400, protocol: UDP}
---
apiVersion: v1
kind: Service
metadata:
  name: gridwise-api
spec:
  selector: {app: gridwise}
  # A site that is cut off can still say why it refuses.
  publishNotReadyAddresses: true
  ports:
    - {name: api, port: 7401}
---
# Draining nodes waits for each peer to catch up, as an update does.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gridwise
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: gridwise}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gridwise
spec:
  serviceName: gridwise
  replicas: 3
  # No peer of a new fleet is ready until all of GRIDWISE_JOIN have started, so none may wait for another.
  # A new setting still replaces one pod at a time, each once the last is ready. Change one site after another.
  # A new release never gets ready beside the old one. Apply it in every cluster, and then in each:
  #   kubectl delete pod -l app=gridwise
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: gridwise}
  template:
    metadata:
      labels: {app: gridwise}
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: peer
          image: gridwise
          imagePullPolicy: IfNotPresent
          args: [peer, --fleet, /etc/gridwise/fleet.toml, --data, /data, --log-format, json]
          env:
            - {name: GRIDWISE_SITE, value: north}
            - name: GRIDWISE_JOIN
              value: gridwise-0.gridwise:7400,gridwise-1.gridwise:7400,s1.example.net:7400,w1.example.net:7400
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: GRIDWISE_LISTEN, value: "$(POD_IP):7400"}
            - {name: GRIDWISE_API, value: "0.0.0.0:7401"}
            # Otherwise a peer would take the whole node's cores for its own.
            - name: GRIDWISE_THREADS
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            - name: GRIDWISE_MEMORY
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
            # Half of the volume. The rest is for the jobs, so change the two together.
            - {name: GRIDWISE_PROOF_LIMIT, value: 32G}
          # Host ports also keep two peers off one node.
          ports:
            - {name: peers, containerPort: 7400, hostPort: 7400, protocol: UDP}
            - {name: api, containerPort: 7401, hostPort: 7401}
          # A start may wait for a slow disk, or convert many records.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
          resources:
            # A limit on CPU would pause the whole process, heartbeats and all.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: fleet, mountPath: /etc/gridwise, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: fleet
          secret: {secretName: gridwise-fleet, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 64Gi}
