# shellcheck shell=bash disable=SC2154,SC2034
# The steps of `verify --chart`. A real API server accepts the chart. This script then does a kubelet's
# job: it runs each pod's commands from Raceproof's image, on a loopback address of their own.

start_api_server() {
  local port=$((base_port + 2)) etcd_url=http://127.0.0.1:$((base_port + 3))
  kubernetes_url=https://127.0.0.1:$port
  export KUBECONFIG=$PWD/kubeconfig
  openssl req -x509 -newkey rsa:2048 -nodes -keyout server.key -out ca.crt -subj /CN=verify -addext subjectAltName=IP:127.0.0.1 2>/dev/null
  echo "$(openssl rand -hex 16),admin,1,system:masters" >tokens.csv
  start_process etcd etcd --data-dir "$data_directory/etcd" --unsafe-no-fsync --listen-client-urls "$etcd_url" \
    --advertise-client-urls "$etcd_url" --listen-peer-urls "http://127.0.0.1:$((base_port + 4))"
  start_process kube-apiserver kube-apiserver --etcd-servers "$etcd_url" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 \
    --endpoint-reconciler-type none --secure-port "$port" --tls-cert-file ca.crt --tls-private-key-file server.key \
    --token-auth-file tokens.csv --authorization-mode RBAC --service-account-key-file server.key \
    --service-account-signing-key-file server.key --service-account-issuer "$kubernetes_url" --service-cluster-ip-range 10.96.0.0/24 \
    --feature-gates MutatingAdmissionPolicy=true --runtime-config admissionregistration.k8s.io/v1beta1=true
  kubectl config set-cluster verify --server "$kubernetes_url" --certificate-authority ca.crt
  kubectl config set-credentials admin --token "$(cut -d, -f1 tokens.csv)"
  kubectl config set-context verify --cluster verify --user admin --namespace raceproof
  kubectl config use-context verify
  wait_until kubectl get --raw /readyz
}

wait_until() {
  local deadline=$((SECONDS + timeout_seconds))
  until "$@" >/dev/null 2>&1; do
    [ $SECONDS -lt $deadline ] || exit_with_error "'$*' did not succeed; see $PWD/*.log"
    sleep 1
  done
}

install_chart() {
  "$raceproof" credentials create --output credentials --hosts '*.raceproof-nodes.raceproof.svc'
  kubectl create namespace raceproof
  kubectl create serviceaccount default
  kubectl create configmap kube-root-ca.crt --from-file ca.crt
  kubectl create secret generic raceproof-node --from-file=credentials/{ca.pem,node.p12,{emitter,reader,admin,peer}.token}
  kubectl create secret docker-registry registry --from-file=.dockerconfigjson=docker/config.json
  kubectl create secret generic catalog --from-file=catalog.yaml
  helm install raceproof "$RACEPROOF_ROOT/deploy/chart" --set-file configuration=raceproof.yaml \
    --set "configurationSecrets={catalog},collectors.replicas=3,workers.replicas=1,workers.maxReplicas=2,workers.registrySecret=registry" \
    --set "agent.injection=true,apiPort=$base_port,dataPort=$((base_port + 1)),kubernetesUrl=$kubernetes_url" \
    --set "bindAddress=\$(POD_IP),javaOptions=-Xmx512m -XX:TieredStopAtLevel=1"
  wait_until check_agent_injection
}

check_agent_injection() {
  kubectl run orders --image "$registry/shop/orders:stable" --labels raceproof.io/service=orders --env JAVA_TOOL_OPTIONS=-Xmx1g \
    --dry-run=server --output json | jq --exit-status '.spec | .initContainers[0].name == "raceproof-agent" and
      (.containers[0].env | from_entries | (.JAVA_TOOL_OPTIONS | test("^-javaagent:.* -Xmx1g$")) and (.RACEPROOF_IMAGE | endswith(":stable")))'
}

# write_volumes POD_DIRECTORY: writes the files of the pod's Secrets, ConfigMaps and tokens.
write_volumes() {
  local volume kind name items path content
  while read -r volume kind name items; do
    mkdir -p "$1/$volume"
    if [ "$kind" = token ]; then
      kubectl create token "$name" >"$1/$volume/token"
      continue
    fi
    kubectl get "$kind" "$name" --output json | jq -r --argjson items "$items" '.kind as $kind | .data as $data |
      ($items // [$data | keys[] | {key: ., path: .}])[] | "\(.path) \($data[.key] | if $kind == "Secret" then . else @base64 end)"' |
      while read -r path content; do base64 -d <<<"$content" >"$1/$volume/$path"; done
  done < <(jq -r '.serviceAccountName as $account | .volumes[] | .name as $volume | (.projected.sources // [.])[] | "\($volume) " +
    (if .secret then "secret \(.secret.name // .secret.secretName) \(.secret.items | tojson)"
     elif .configMap then "configmap \(.configMap.name) null" elif .serviceAccountToken then "token \($account)" else empty end)' "$1/spec.json")
}

# read_command POD_DIRECTORY CONTAINER_PATH FIELDS_JSON: sets container_command.
read_command() {
  local volume
  for volume in $(jq -r "$2.volumeMounts[].name" "$1/spec.json"); do mkdir -p "$1/$volume"; done
  mapfile -d '' container_command < <(jq -j --arg directory "$1" --argjson fields "$3" --slurpfile image image-configuration.json "$2"' |
    (.env | map({key: .name, value: (.value // $fields[.valueFrom.fieldRef.fieldPath // ""] // "")}) | from_entries) as $env |
    ((.volumeMounts[] | "--bind", "\($directory)/\(.name)", .mountPath),
     ($image[0].config.Env[] | split("=") | "--setenv", .[0], .[1]), ($env | to_entries[] | "--setenv", .key, .value), "--",
     ((.command // $image[0].config.Entrypoint) + .args | .[] | gsub("\\$\\((?<name>\\w+)\\)"; $env[.name]))) + "\u0000"' "$1/spec.json")
  # The outer bwrap ends the pod with this script. unshare mounts /proc as procMount: Unmasked does.
  container_command=(bwrap --die-with-parent --unshare-pid --dev-bind / / unshare --map-root-user --pid --fork --mount-proc
    bwrap --unshare-user --uid 10001 --gid 10001 --clearenv --bind "$data_directory/node/rootfs" /
    --bind /proc /proc --dev /dev --tmpfs /tmp --ro-bind hosts /etc/hosts "${container_command[@]}")
}

# start_pod WORKLOAD NAME INDEX: runs the pod at 127.0.0.(INDEX+1), on a machine in one of three zones.
start_pod() {
  local directory=$data_directory/$2 fields
  fields="{\"metadata.name\": \"$2\", \"status.podIP\": \"127.0.0.$(($3 + 1))\", \"spec.nodeName\": \"machine-$3\"}"
  echo "{kind: Node, apiVersion: v1, metadata: {name: machine-$3, labels: {topology.kubernetes.io/zone: zone-$(($3 % 3))}}}" |
    sed '1s/^/---\n/' | kubectl create --filename -
  mkdir "$directory"
  kubectl get "$1" --output 'jsonpath={.spec.template.spec}' >"$directory/spec.json"
  write_volumes "$directory"
  if jq --exit-status .initContainers "$directory/spec.json" >/dev/null; then
    read_command "$directory" '.initContainers[0]' "$fields"
    "${container_command[@]}"
  fi
  read_command "$directory" '.containers[0]' "$fields"
  start_process "$2" "${container_command[@]}"
}

start_chart_cluster() {
  local index layout=${RACEPROOF_IMAGE_LAYOUT:-$RACEPROOF_ROOT/target/image} pods=(raceproof-{controller,collector}-{0,1,2})
  require_program jq jq jq
  install_kubernetes || exit_with_error "helm, kubectl, kube-apiserver or etcd is not on PATH"
  "$RACEPROOF_ROOT/deploy/build-image" "$layout"
  # PostgreSQL may own this directory, and a pod has no capability to override that.
  chmod a+x "$data_directory"
  umoci unpack --rootless --image "$layout:latest" "$data_directory/node"
  skopeo inspect --config "oci:$layout:latest" >image-configuration.json
  echo '127.0.0.1 localhost' "$(hostname)" >hosts
  for index in "${!pods[@]}"; do echo "127.0.0.$((index + 1)) ${pods[index]}.raceproof-nodes.raceproof.svc" >>hosts; done
  start_api_server
  install_chart
  for index in "${!pods[@]}"; do start_pod "statefulset/${pods[index]%-*}" "${pods[index]}" "$index"; done
  start_pod deployment/raceproof-worker raceproof-worker-0 ${#pods[@]}
  export RACEPROOF_CREDENTIALS=$PWD/credentials
  for index in "${!pods[@]}"; do
    wait_until curl --fail --noproxy '*' --cacert credentials/ca.pem --connect-to "::127.0.0.$((index + 1)):" "https://localhost:$base_port/readyz"
  done
  api_url=https://127.0.0.1:$base_port
  collectors=${pods[0]}.raceproof-nodes.raceproof.svc:$((base_port + 1))
  service_options=(-Djdk.net.hosts.file=hosts)
  "$raceproof" status --api "$api_url"
}
