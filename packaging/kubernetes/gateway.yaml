# One standalone gateway. Each has its own key and address, so copy this file for another.
# This example is validated against the Kubernetes schema, but has not run on a real cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway-north
spec:
  replicas: 1
  serviceName: gateway-north
  selector:
    matchLabels: {app: treeplan-gateway, gateway: north}
  template:
    metadata:
      labels: {app: treeplan-gateway, gateway: north}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: registry.example/treeplan
          args: [gateway, --config, /etc/treeplan/gateway, --data-dir, /var/lib/treeplan/data]
          ports:
            - {name: transport, containerPort: 7420}
            - {name: https, containerPort: 7421}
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
            - {name: config, mountPath: /etc/treeplan/gateway, readOnly: true}
            - {name: data, mountPath: /var/lib/treeplan}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, secret: {secretName: gateway-north, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  # Holds the current list of replicas.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-north
spec:
  type: LoadBalancer
  # Keeps the homes' addresses, by which the gateway shares its connections.
  externalTrafficPolicy: Local
  selector: {app: treeplan-gateway, gateway: north}
  ports:
    - {name: transport, port: 7420}
