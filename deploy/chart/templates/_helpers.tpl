{{- define "raceproof.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Lists the controllers as ID=HOST:PORT, or without the ids. */}}
{{- define "raceproof.controllers" -}}
{{- $addresses := list }}
{{- range until (int .root.Values.controllers.replicas) }}
{{- $id := printf "%s-controller-%d" $.root.Release.Name . }}
{{- $address := printf "%s.%s:%d" $id (include "raceproof.domain" $.root) (int $.port) }}
{{- $addresses = append $addresses (ternary (printf "%s=%s" $id $address) $address $.withIds) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{- define "raceproof.labels" -}}
app.kubernetes.io/name: raceproof
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "raceproof.podSettings" -}}
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
{{- with .root.Values.zoneLabel }}
topologySpreadConstraints:
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: {{ ternary "ScheduleAnyway" "DoNotSchedule" (eq $.component "worker") }}
    matchLabelKeys: [pod-template-hash]
    labelSelector:
      matchLabels: {{- include "raceproof.labels" $ | nindent 8 }}
{{- end }}
{{- end }}

{{- define "raceproof.restricted" -}}
securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "raceproof.nodeArguments" -}}
- --id=$(POD_NAME)
- --bind={{ .Values.bindAddress }}
- --api-port={{ .Values.apiPort }}
- --controllers={{ include "raceproof.controllers" (dict "root" . "port" .Values.apiPort "withIds" true) }}
- --credentials=/run/raceproof
- --data-dir=/var/lib/raceproof
{{- end }}

{{- define "raceproof.nodeEnvironment" -}}
- {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
- {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
- {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
- {name: RACEPROOF_JAVA_OPTS, value: {{ quote .Values.javaOptions }}}
{{- end }}

{{- define "raceproof.probes" -}}
startupProbe: {httpGet: {path: /healthz, port: api, scheme: HTTPS}, failureThreshold: 30}
livenessProbe: {httpGet: {path: /healthz, port: api, scheme: HTTPS}, timeoutSeconds: 10}
readinessProbe: {httpGet: {path: /readyz, port: api, scheme: HTTPS}, timeoutSeconds: 10}
{{- end }}

{{- define "raceproof.nodeVolumes" -}}
- {name: credentials, secret: {secretName: {{ .Values.credentialsSecret }}}}
- name: configuration
  projected:
    sources:
      {{- range prepend .Values.configurationSecrets (printf "%s-configuration" .Release.Name) }}
      - secret: {name: {{ . }}}
      {{- end }}
{{- end }}
