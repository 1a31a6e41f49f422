{{- range $account, $rule := dict "node" "resources: [nodes], verbs: [get]" "emitter-watch" "resources: [pods, nodes], verbs: [list]" }}
{{- $role := printf "%s-%s-%s" $.Release.Namespace $.Release.Name $account }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $.Release.Name }}-{{ $account }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $role }}}
rules:
  - {apiGroups: [""], {{ $rule }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $role }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}-{{ $account }}, namespace: {{ $.Release.Namespace }}}
{{- end }}
