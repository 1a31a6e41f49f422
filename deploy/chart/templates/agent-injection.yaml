{{- if .Values.agent.injection }}
{{- $name := printf "%s-%s-agent" .Release.Namespace .Release.Name }}
apiVersion: {{ .Values.agent.policyApiVersion }}
kind: MutatingAdmissionPolicy
metadata: {name: {{ $name }}}
spec:
  # A service must start even if the agent cannot be attached.
  failurePolicy: Ignore
  reinvocationPolicy: Never
  matchConstraints:
    objectSelector:
      matchExpressions: [{key: raceproof.io/service, operator: Exists}]
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  variables:
    - name: defaultName
      expression: object.metadata.?annotations[?"kubectl.kubernetes.io/default-container"].orValue(object.spec.containers[0].name)
    - name: target
      expression: object.spec.containers.filter(container, container.name == variables.defaultName)[0]
    - name: options
      expression: variables.target.?env.orValue([]).filter(variable, variable.name == "JAVA_TOOL_OPTIONS")
  mutations:
    # A JAVA_TOOL_OPTIONS with valueFrom has no value, so the policy fails and leaves that pod unchanged.
    - patchType: ApplyConfiguration
      applyConfiguration:
        expression: >-
          Object{spec: Object.spec{
            volumes: [
              Object.spec.volumes{name: "raceproof-agent", emptyDir: Object.spec.volumes.emptyDir{}},
              Object.spec.volumes{name: "raceproof-credentials",
                secret: Object.spec.volumes.secret{secretName: "{{ .Values.agent.credentialsSecret }}", optional: true}}],
            containers: [Object.spec.containers{
              name: variables.target.name,
              volumeMounts: [
                Object.spec.containers.volumeMounts{name: "raceproof-agent", mountPath: "/raceproof/agent"},
                Object.spec.containers.volumeMounts{name: "raceproof-credentials", mountPath: "/raceproof/credentials"}],
              env: [
                Object.spec.containers.env{name: "JAVA_TOOL_OPTIONS", value: "-javaagent:/raceproof/agent/raceproof-agent.jar"
                  + (size(variables.options) == 0 ? "" : " " + variables.options[0].value)},
                Object.spec.containers.env{name: "RACEPROOF_SERVICE", value: object.metadata.labels["raceproof.io/service"]},
                Object.spec.containers.env{name: "RACEPROOF_IMAGE", value: variables.target.image},
                Object.spec.containers.env{name: "RACEPROOF_CREDENTIALS", value: "/raceproof/credentials"},
                Object.spec.containers.env{name: "RACEPROOF_COLLECTORS",
                  value: "{{ include "raceproof.controllers" (dict "root" . "port" .Values.dataPort "withIds" false) }}"}]}]}}
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          (has(object.spec.initContainers) ? [] : [JSONPatch{op: "add", path: "/spec/initContainers", value: []}])
          + [JSONPatch{op: "add", path: "/spec/initContainers/-", value: Object.spec.initContainers{
              name: "raceproof-agent",
              image: "{{ .Values.image }}",
              command: ["cp", "/opt/raceproof/agent/target/raceproof-agent.jar", "/agent"],
              securityContext: Object.spec.initContainers.securityContext{runAsNonRoot: true, allowPrivilegeEscalation: false,
                capabilities: Object.spec.initContainers.securityContext.capabilities{drop: ["ALL"]},
                seccompProfile: Object.spec.initContainers.securityContext.seccompProfile{type: "RuntimeDefault"}},
              volumeMounts: [Object.spec.initContainers.volumeMounts{name: "raceproof-agent", mountPath: "/agent"}]}}]
---
apiVersion: {{ .Values.agent.policyApiVersion }}
kind: MutatingAdmissionPolicyBinding
metadata: {name: {{ $name }}}
spec:
  policyName: {{ $name }}
{{- end }}
