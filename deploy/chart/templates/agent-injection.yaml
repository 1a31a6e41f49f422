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
    - name: index
      expression: object.spec.containers.map(container, container.name).indexOf(variables.defaultName)
    - name: target
      expression: object.spec.containers[variables.index]
    - name: path
      expression: '"/spec/containers/" + string(variables.index)'
    - name: envNames
      expression: variables.target.?env.orValue([]).map(variable, variable.name)
    # Of several variables with one name, the last counts.
    - name: options
      expression: >-
        "JAVA_TOOL_OPTIONS" in variables.envNames ? variables.target.env[variables.envNames.lastIndexOf("JAVA_TOOL_OPTIONS")] : {}
    - name: values
      expression: >-
        {"JAVA_TOOL_OPTIONS": ("-javaagent:/raceproof/agent/raceproof-agent.jar " + variables.options.?value.orValue("")).trim(),
         "RACEPROOF_SERVICE": string(object.metadata.labels["raceproof.io/service"]),
         "RACEPROOF_IMAGE": string(variables.target.image),
         "RACEPROOF_CREDENTIALS": "/raceproof/credentials",
         "RACEPROOF_COLLECTORS": "{{ include "raceproof.controllers" (dict "root" . "port" .Values.dataPort "withIds" false) }}"}
    # The pod has the agent already, or the changes would make it invalid.
    - name: skipped
      expression: >-
        has(variables.options.valueFrom)
        || variables.options.?value.orValue("").contains("raceproof-agent.jar")
        || (object.spec.containers + object.spec.?initContainers.orValue([])).exists(container, container.name == "raceproof-agent")
        || object.spec.?volumes.orValue([]).exists(volume, volume.name in ["raceproof-agent", "raceproof-credentials"])
        || (variables.target.?volumeMounts.orValue([]).map(mount, mount.mountPath)
            + variables.target.?volumeDevices.orValue([]).map(device, device.devicePath))
          .exists(path, path.matches("^/raceproof(/agent|/credentials)?/?$"))
        || object.spec.?os.name.orValue("linux") != "linux"
        || object.metadata.?annotations[?"kubernetes.io/config.mirror"].hasValue()
  # One mutation, because a failed one is skipped alone. With the container's own resources, the init container meets the
  # same quotas and limit ranges, and changes neither the pod's total nor its class.
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          variables.skipped ? [] :
          (has(object.spec.volumes) ? [] : [JSONPatch{op: "add", path: "/spec/volumes", value: []}])
          + (has(object.spec.initContainers) ? [] : [JSONPatch{op: "add", path: "/spec/initContainers", value: []}])
          + (has(variables.target.volumeMounts) ? [] : [JSONPatch{op: "add", path: variables.path + "/volumeMounts", value: []}])
          + (has(variables.target.env) ? [] : [JSONPatch{op: "add", path: variables.path + "/env", value: []}])
          + ["JAVA_TOOL_OPTIONS", "RACEPROOF_SERVICE", "RACEPROOF_IMAGE", "RACEPROOF_CREDENTIALS", "RACEPROOF_COLLECTORS"].map(name,
            JSONPatch{
              op: name in variables.envNames ? "replace" : "add",
              path: variables.path + "/env/" + (name in variables.envNames ? string(variables.envNames.lastIndexOf(name)) : "-"),
              value: Object.spec.containers.env{name: name, value: variables.values[name]}})
          + [
            JSONPatch{op: "add", path: "/spec/volumes/-",
              value: Object.spec.volumes{name: "raceproof-agent", emptyDir: Object.spec.volumes.emptyDir{}}},
            JSONPatch{op: "add", path: "/spec/volumes/-", value: Object.spec.volumes{name: "raceproof-credentials",
              secret: Object.spec.volumes.secret{secretName: "{{ .Values.agent.credentialsSecret }}", optional: true}}},
            JSONPatch{op: "add", path: variables.path + "/volumeMounts/-",
              value: Object.spec.containers.volumeMounts{name: "raceproof-agent", mountPath: "/raceproof/agent"}},
            JSONPatch{op: "add", path: variables.path + "/volumeMounts/-",
              value: Object.spec.containers.volumeMounts{name: "raceproof-credentials", mountPath: "/raceproof/credentials"}},
            JSONPatch{op: "add", path: "/spec/initContainers/-", value: Object.spec.initContainers{
              name: "raceproof-agent",
              image: "{{ .Values.image }}",
              command: ["cp", "/opt/raceproof/agent/target/raceproof-agent.jar", "/agent"],
              resources: Object.spec.initContainers.resources{
                requests: variables.target.?resources.requests.orValue({}), limits: variables.target.?resources.limits.orValue({})},
              securityContext: Object.spec.initContainers.securityContext{
                runAsNonRoot: object.spec.?securityContext.runAsUser.orValue(1) != 0,
                allowPrivilegeEscalation: false,
                readOnlyRootFilesystem: true,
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
