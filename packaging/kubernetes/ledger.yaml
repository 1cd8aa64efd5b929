# Three ledger replicas. docs/deployment.md has the steps.
# This example is validated against the Kubernetes schema, but has not run on a real cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ledger
spec:
  # Change the count with `treeplan replica`; each replica needs its own Secret and Service.
  replicas: 3
  # No replica is ready without a quorum.
  podManagementPolicy: Parallel
  serviceName: ledger
  selector:
    matchLabels: {app: treeplan-ledger}
  template:
    metadata:
      labels: {app: treeplan-ledger}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: treeplan-ledger}
      containers:
        - name: ledger
          image: registry.example/treeplan
          args: [ledger, --config, "/etc/treeplan/$(POD_NAME)", --data-dir, /var/lib/treeplan/data]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: TREEPLAN_JAVA_OPTS, value: "-XX:MaxRAMPercentage=50"}
          ports:
            - {name: https, containerPort: 7400}
            - {name: transport, containerPort: 7401}
            - {name: raft, containerPort: 7402}
          # /health needs a quorum, so it is no liveness probe: a restart would not restore one.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: ledger-0, mountPath: /etc/treeplan/ledger-0, readOnly: true}
            - {name: ledger-1, mountPath: /etc/treeplan/ledger-1, readOnly: true}
            - {name: ledger-2, mountPath: /etc/treeplan/ledger-2, readOnly: true}
            - {name: data, mountPath: /var/lib/treeplan}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: ledger-0, secret: {secretName: ledger-0, defaultMode: 0440}}
        - {name: ledger-1, secret: {secretName: ledger-1, defaultMode: 0440}}
        - {name: ledger-2, secret: {secretName: ledger-2, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ledger
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: treeplan-ledger}
---
apiVersion: v1
kind: Service
metadata:
  name: ledger
spec:
  clusterIP: None
  selector: {app: treeplan-ledger}
  ports:
    - {name: https, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: ledger-0
spec:
  type: LoadBalancer
  # Replicas must reach each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: ledger-0}
  ports:
    - {name: https, port: 7400}
    - {name: transport, port: 7401}
    - {name: raft, port: 7402}
---
apiVersion: v1
kind: Service
metadata:
  name: ledger-1
spec:
  type: LoadBalancer
  # Replicas must reach each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: ledger-1}
  ports:
    - {name: https, port: 7400}
    - {name: transport, port: 7401}
    - {name: raft, port: 7402}
---
apiVersion: v1
kind: Service
metadata:
  name: ledger-2
spec:
  type: LoadBalancer
  # Replicas must reach each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: ledger-2}
  ports:
    - {name: https, port: 7400}
    - {name: transport, port: 7401}
    - {name: raft, port: 7402}
