# Three collectors that are also the controllers. docs/operations.md lists the Secret and the
# ConfigMap that these manifests expect in the namespace raceproof.
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: raceproof}
spec:
  clusterIP: None
  # Controllers must find each other before they are ready, and ingestion continues without a leader.
  publishNotReadyAddresses: true
  selector: {app: raceproof-node}
  ports:
    - {name: api, port: 7400}
    - {name: data, port: 7450}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: nodes, namespace: raceproof}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: raceproof-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node, namespace: raceproof}
spec:
  serviceName: nodes
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: raceproof-node}
  template:
    metadata:
      labels: {app: raceproof-node}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: raceproof-node}
      containers:
        - name: node
          image: raceproof:0.1.0
          args:
            - node
            - --roles=collector,controller
            - --host=$(POD_NAME).nodes.raceproof.svc
            - --bind=0.0.0.0
            - --failure-domain=$(MACHINE_NAME)
            - --controllers-file=/etc/raceproof/config/controllers.txt
            - --config=/etc/raceproof/config/raceproof.yaml
            - --credentials=/etc/raceproof/credentials
            - --data-dir=/var/lib/raceproof
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: api, containerPort: 7400}
            - {name: data, containerPort: 7450}
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            timeoutSeconds: 10
          volumeMounts:
            - {name: data, mountPath: /var/lib/raceproof}
            - {name: config, mountPath: /etc/raceproof/config}
            - {name: credentials, mountPath: /etc/raceproof/credentials}
      volumes:
        - {name: config, configMap: {name: raceproof}}
        - {name: credentials, secret: {secretName: raceproof-node}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
