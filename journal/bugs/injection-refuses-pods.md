# The admission policy makes the API server refuse pods

- **Found by** a model tester of rollouts.
- **Shown by** a labelled pod with a `JAVA_TOOL_OPTIONS` from a ConfigMap, a repeated variable, a ResourceQuota, or the manual patch as well.
- **Cause.** Of two mutations only the failing one was skipped, so an init container lacked its volume. That container also had no `resources`, and was added even if it existed.
- **Fix.** One JSON patch, which needs no unique list keys. It skips pods that it would make invalid. The init container has the container's own resources, so quotas, limit ranges and the pod's class are unchanged.
  It also no longer demands a non-root user in a pod that runs as root, where the kubelet would not have started it.
- **Test.** `AdmissionPolicyIT`, on a real API server. No kubelet ran an injected pod.
- **Cost.** The test suite installs Kubernetes' programs. The policy cannot see a cluster's own admission rules, a service account's list of mountable secrets, or whether the image can be pulled.
