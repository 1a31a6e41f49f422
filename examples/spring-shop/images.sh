# shellcheck shell=bash disable=SC2154
# The steps of `verify --images`: a registry on loopback, the shop's images and a catalog from manifests.

start_registry() {
  require_program docker-registry docker-registry docker-registry
  require_program umoci umoci umoci
  require_program skopeo skopeo skopeo
  registry=127.0.0.1:$REGISTRY_PORT
  export DOCKER_CONFIG=$PWD/docker
  perl -e 'print "shop:", crypt("shop", q($2b$05$) . "." x 22), "\n"' >htpasswd
  cat >registry.yaml <<YAML
version: 0.1
storage: {filesystem: {rootdirectory: $data_directory/registry}}
http: {addr: "$registry"}
auth: {htpasswd: {realm: shop, path: htpasswd}}
YAML
  start_process registry docker-registry serve registry.yaml
  wait_for_ports registry
  skopeo login --authfile docker/config.json --tls-verify=false --username shop --password shop "$registry" >&2
}

# The base image holds this machine's JRE and the libraries that it links.
build_base_image() {
  local java_home root=$data_directory/base
  java_home=$(dirname "$(dirname "$(readlink -f "$(command -v "$JAVA")")")")
  mkdir -p "$root/jre"
  tar -C "$java_home" --dereference --exclude=src.zip -c bin conf lib | tar -C "$root/jre" -x
  find "$root/jre" -name '*.so' -exec ldd "$root/jre/bin/java" {} + 2>/dev/null | grep -o '/[^ :]* (0x' | cut -d' ' -f1 |
    grep -v "^$root" | sort -u | xargs cp -L --parents -t "$root"
  umoci init --layout "$data_directory/images"
  umoci new --image "$data_directory/images:base"
  umoci insert --rootless --image "$data_directory/images:base" "$root" /
}

# push_images DIRECTORY: pushes the jars that are built in DIRECTORY under the tag `stable`.
push_images() {
  local service layout=$data_directory/images
  log_progress "pushing the images to $registry"
  for service in "${services[@]}"; do
    umoci insert --rootless --image "$layout:base" --tag "$service" "$1/$service/target/$service.jar" /app/app.jar
    umoci config --image "$layout:$service" --config.env PATH=/jre/bin --config.workingdir /app \
      --config.entrypoint java --config.entrypoint=-jar --config.entrypoint app.jar
    skopeo copy --quiet --insecure-policy --authfile docker/config.json --dest-tls-verify=false \
      "oci:$layout:$service" "docker://$registry/shop/$service:stable"
  done
}

# import_catalog PORTS: replaces the services of raceproof.yaml by those of kubernetes.yaml.
import_catalog() {
  sed "s/registry.example.com/$registry/; s/^data: .*/data: {$1}/" "$source_directory/kubernetes.yaml" |
    "$raceproof" catalog import - >catalog.yaml
  { echo 'include: [catalog.yaml]' && sed -n '/^dependencies:/,$p' "$source_directory/raceproof.yaml"; } >raceproof.yaml
}

count_findings() { "$raceproof" findings --api "$api_url" --state "$1" --json | grep -o '"first_seen_at"' | wc -l; }

# Succeeds once every report has become `fixed`, while the old builds still run.
verify_pushed_fix() {
  local report_count deadline
  report_count=$(count_findings confirmed)
  (mkdir fixed && cd fixed && fixed=true && build_shop)
  push_images fixed
  deadline=$((SECONDS + timeout_seconds))
  until [ "$(count_findings fixed)" -ge "$report_count" ] && [ "$(count_findings confirmed || true)" = 0 ]; do
    [ $SECONDS -lt $deadline ] || return 1
    sleep 5
  done
  log_progress "all $report_count reports are fixed"
}
