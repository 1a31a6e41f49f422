{{- $stateful := printf "{app.kubernetes.io/instance: %s, raceproof.io/stateful: \"true\"}" .Release.Name }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-nodes}
spec:
  clusterIP: None
  # Controllers must find each other before they are ready, and ingestion continues without a leader.
  publishNotReadyAddresses: true
  selector: {{ $stateful }}
  ports:
    - {name: api, port: {{ .Values.apiPort }}}
    - {name: data, port: {{ .Values.dataPort }}}
---
# Any two collectors may hold the two copies of a batch.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-nodes}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $stateful }}
{{- range $component, $size := dict "controller" .Values.controllers "collector" .Values.collectors }}
{{- $scope := dict "root" $ "component" $component }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $.Release.Name }}-{{ $component }}}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $size.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "raceproof.labels" $scope | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "raceproof.labels" $scope | nindent 8 }}
        raceproof.io/stateful: "true"
    spec:
      serviceAccountName: {{ $.Release.Name }}-node
      automountServiceAccountToken: false
      {{- include "raceproof.podSettings" $scope | nindent 6 }}
      affinity:
        podAntiAffinity:
          {{- if eq $component "controller" }}
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "raceproof.labels" $scope | nindent 18 }}
          {{- else }}
          # A collector uses about two cores, so a larger machine runs several, in one failure domain.
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "raceproof.labels" $scope | nindent 20 }}
          {{- end }}
      # The downward API does not expose a machine's labels. Only this container gets a token.
      initContainers:
        - name: read-zone
          image: {{ $.Values.image }}
          {{- include "raceproof.restricted" $ | nindent 10 }}
          command: [bash, -euo, pipefail, -c]
          args:
            - |
              curl --fail --silent --show-error --max-time 30 --cacert /run/kubernetes/ca.crt \
                --header "Authorization: Bearer $(< /run/kubernetes/token)" \
                "{{ $.Values.kubernetesUrl }}/api/v1/nodes/$MACHINE_NAME" |
                jq -r '.metadata.labels["{{ $.Values.zoneLabel }}"] // "{{ if not $.Values.zoneLabel }}none{{ end }}"' >/run/zone/name
          env: {{- include "raceproof.nodeEnvironment" $ | nindent 12 }}
          volumeMounts:
            - {name: kubernetes, mountPath: /run/kubernetes}
            - {name: zone, mountPath: /run/zone}
      containers:
        - name: node
          image: {{ $.Values.image }}
          {{- include "raceproof.restricted" $ | nindent 10 }}
          command: [bash, -c, 'exec tini -- raceproof "$@" --zone="$(< /run/zone/name)"', raceproof]
          args:
            - node
            {{- if eq $component "controller" }}
            - --roles=collector,controller
            - --config=/run/configuration/raceproof.yaml
            {{- else }}
            - --roles=collector
            {{- end }}
            - --host=$(POD_NAME).{{ include "raceproof.domain" $ }}
            - --data-port={{ $.Values.dataPort }}
            - --failure-domain=$(MACHINE_NAME)
            {{- include "raceproof.nodeArguments" $ | nindent 12 }}
          env: {{- include "raceproof.nodeEnvironment" $ | nindent 12 }}
          ports:
            - {name: api, containerPort: {{ $.Values.apiPort }}}
            - {name: data, containerPort: {{ $.Values.dataPort }}}
          resources:
            requests: {cpu: {{ quote $size.cpu }}}
            limits: {memory: {{ $size.memory }}}
          {{- include "raceproof.probes" $ | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/raceproof}
            - {name: configuration, mountPath: /run/configuration}
            - {name: credentials, mountPath: /run/raceproof}
            - {name: zone, mountPath: /run/zone}
      volumes:
        {{- include "raceproof.nodeVolumes" $ | nindent 8 }}
        - {name: zone, emptyDir: {}}
        - name: kubernetes
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $size.storage }}}
{{- end }}
