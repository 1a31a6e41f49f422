image: raceproof:0.1.0
imagePullSecrets: []
# The Secret with ca.pem, node.p12 and the four tokens. The certificate must cover *.RELEASE-nodes.NAMESPACE.svc.
credentialsSecret: raceproof-node
# The text of raceproof.yaml, which the chart stores in a Secret. Set it with --set-file.
configuration: "{}"
# Secrets whose keys appear beside raceproof.yaml, for `include`. Keys must differ between them.
configurationSecrets: []
# The label of the machines' zones. Empty if they have none.
zoneLabel: topology.kubernetes.io/zone
kubernetesUrl: https://kubernetes.default.svc
bindAddress: 0.0.0.0
apiPort: 7400
dataPort: 7450
javaOptions: ""
storageClass: ""

# They also collect. docs/operations.md describes how to change their number after the first start.
controllers:
  replicas: 3
  cpu: "2"
  memory: 8Gi
  storage: 100Gi

# Run `raceproof nodes drain` before lowering this.
collectors:
  replicas: 0
  cpu: "2"
  memory: 8Gi
  storage: 100Gi

# A worker has one slot for every 2 cores and 6 GiB.
workers:
  replicas: 2
  # Above `replicas`, it scales the workers by their CPU use.
  maxReplicas: 0
  cpu: "8"
  memory: 24Gi
  imageCacheMib: 20480
  # A Secret of type kubernetes.io/dockerconfigjson that may pull the services' images.
  registrySecret: ""
  # A claim that is mounted at /builds, for catalog entries without an image.
  buildsClaim: ""

agent:
  # Attaches the agent to pods with the label raceproof.io/service. Needs Kubernetes' MutatingAdmissionPolicy API.
  injection: false
  policyApiVersion: admissionregistration.k8s.io/v1beta1
  # The Secret, in each service's namespace, with ca.pem, emitter.token and redaction.key.
  credentialsSecret: raceproof-agent
