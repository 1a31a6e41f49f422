{{- $scope := dict "root" . "component" "worker" }}
{{- $scales := gt (int .Values.workers.maxReplicas) (int .Values.workers.replicas) }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-worker}
spec:
  {{- if not $scales }}
  replicas: {{ .Values.workers.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- include "raceproof.labels" $scope | nindent 6 }}
  template:
    metadata:
      labels: {{- include "raceproof.labels" $scope | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      hostUsers: false
      {{- include "raceproof.podSettings" $scope | nindent 6 }}
      containers:
        - name: worker
          image: {{ .Values.image }}
          args:
            - node
            - --roles=sandbox
            - --host=$(POD_IP)
            - --config=/run/configuration/raceproof.yaml
            - --image-cache-mib={{ int .Values.workers.imageCacheMib }}
            {{- include "raceproof.nodeArguments" . | nindent 12 }}
          env:
            {{- include "raceproof.nodeEnvironment" . | nindent 12 }}
            - {name: DOCKER_CONFIG, value: /run/registry}
          # Each sandbox creates namespaces and mounts /proc, which the default profiles forbid.
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            procMount: Unmasked
            seccompProfile: {type: Unconfined}
            appArmorProfile: {type: Unconfined}
          ports:
            - {name: api, containerPort: {{ .Values.apiPort }}}
          resources:
            limits: {cpu: {{ quote .Values.workers.cpu }}, memory: {{ .Values.workers.memory }}}
          {{- include "raceproof.probes" . | nindent 10 }}
          # Sandboxes cannot read /run.
          volumeMounts:
            - {name: data, mountPath: /var/lib/raceproof}
            - {name: configuration, mountPath: /run/configuration}
            - {name: credentials, mountPath: /run/raceproof}
            {{- if .Values.workers.registrySecret }}
            - {name: registry, mountPath: /run/registry}
            {{- end }}
            {{- if .Values.workers.buildsClaim }}
            - {name: builds, mountPath: /builds, readOnly: true}
            {{- end }}
      volumes:
        {{- include "raceproof.nodeVolumes" . | nindent 8 }}
        - {name: data, emptyDir: {}}
        {{- with .Values.workers.registrySecret }}
        - {name: registry, secret: {secretName: {{ . }}, items: [{key: .dockerconfigjson, path: config.json}]}}
        {{- end }}
        {{- with .Values.workers.buildsClaim }}
        - {name: builds, persistentVolumeClaim: {claimName: {{ . }}, readOnly: true}}
        {{- end }}
{{- if $scales }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ .Release.Name }}-worker}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-worker}
  minReplicas: {{ .Values.workers.replicas }}
  maxReplicas: {{ .Values.workers.maxReplicas }}
  metrics:
    - {type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: 40}}}
{{- end }}
