# shellcheck shell=bash
# Set-up shared by the scripts in bin/. Progress goes to standard error.

RACEPROOF_ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
RACEPROOF_TOOLS=${RACEPROOF_TOOLS:-$RACEPROOF_ROOT/.tools}
JAVA=${JAVA_HOME:+$JAVA_HOME/bin/}java
# shellcheck disable=SC2034
PRIVATE_NAMESPACES=(unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc)
export RACEPROOF_ROOT JAVA PATH="$PATH:$RACEPROOF_TOOLS/bin"

log_progress() { printf 'raceproof: %s\n' "$*" >&2; }

exit_with_error() {
  log_progress "$*"
  exit 2
}

install_debian_package() {
  local sudo=()
  command -v apt-get >/dev/null || return 1
  [ "$(id -u)" = 0 ] || sudo=(sudo -n)
  "${sudo[@]}" apt-get update -qq &&
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get -o DPkg::Lock::Timeout=300 install -y -qq --no-install-recommends "$1"
}

install_conda_package() {
  local verb=create
  command -v micromamba >/dev/null || return 1
  [ ! -d "$RACEPROOF_TOOLS/conda-meta" ] || verb=install
  micromamba "$verb" -y -q -p "$RACEPROOF_TOOLS" -c conda-forge "$1"
}

# install_program PROGRAM DEBIAN_PACKAGE CONDA_PACKAGE: succeeds if PROGRAM is on PATH afterwards.
install_program() {
  command -v "$1" >/dev/null && return
  log_progress "installing $1"
  { install_debian_package "$2" || install_conda_package "$3"; } >&2 && command -v "$1" >/dev/null
}

# require_program PROGRAM DEBIAN_PACKAGE CONDA_PACKAGE: as install_program, but exits on failure.
require_program() {
  install_program "$@" ||
    exit_with_error "$1 is not on PATH; install the Debian package $2 or the conda-forge package $3"
}

require_redis() {
  command -v valkey-server >/dev/null || require_program redis-server redis-server redis-server
}

# Succeeds if rabbitmq-server is on PATH afterwards. Installing Debian's package would start a service.
install_rabbitmq() {
  # Debian's wrapper in /usr/sbin changes the user, which loses access to the data directory.
  PATH=/usr/lib/rabbitmq/bin:$PATH
  command -v rabbitmq-server >/dev/null || install_conda_package rabbitmq-server >&2
}

# Succeeds if mongod is on PATH afterwards. Debian has no package of it.
install_mongodb() {
  command -v mongod >/dev/null || install_conda_package mongodb >&2
}

# Installs helm, and an API server of a version that has the chart's MutatingAdmissionPolicy API.
install_kubernetes() {
  local program
  for program in helm:kubernetes-helm kubectl:kubernetes-client=1.34 kube-apiserver:kubernetes-server=1.34 etcd:etcd; do
    command -v "${program%:*}" >/dev/null || install_conda_package "${program#*:}" >&2 || return
  done
}

# require_sql_server postgresql|mariadb|mysql: puts the server and its client on PATH.
require_sql_server() {
  case ${1,,} in
    postgresql)
      if ! command -v initdb >/dev/null && ! compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null; then
        install_program initdb postgresql postgresql || true
      fi
      PATH=$PATH:$(compgen -G '/usr/lib/postgresql/*/bin' | sort -V | tail -n 1 || echo /usr/bin)
      require_program initdb postgresql postgresql
      ;;
    mariadb)
      PATH=$PATH:/usr/sbin
      { command -v mariadbd && command -v mariadb; } >/dev/null ||
        { install_debian_package mariadb-server-core && install_debian_package mariadb-client-core; } >&2 ||
        exit_with_error "MariaDB is not on PATH; install the Debian packages mariadb-server-core and mariadb-client-core"
      ;;
    mysql)
      # Debian's mysqld is MariaDB.
      PATH=$RACEPROOF_TOOLS/bin:$PATH:/usr/sbin
      [[ $(mysqld --version 2>/dev/null || echo MariaDB) != *MariaDB* ]] ||
        { install_conda_package mysql-server && install_conda_package mysql-client; } >&2 ||
        exit_with_error "MySQL is not on PATH; install the conda-forge packages mysql-server and mysql-client"
      ;;
  esac
}

# build_modules MODULE...: packages the modules unless no source file changed since their last
# build. Does nothing in a release archive, which has no pom.xml, or if RACEPROOF_SKIP_BUILD is set.
build_modules() {
  [ -f "$RACEPROOF_ROOT/pom.xml" ] && [ -z "${RACEPROOF_SKIP_BUILD:-}" ] || return 0
  mkdir -p "$RACEPROOF_ROOT/target"
  (
    cd "$RACEPROOF_ROOT" || exit 2
    flock 9
    local module stale_modules=()
    for module in "$@"; do
      if [ ! -f "$module/target/.built" ] || [ -n "$(find . \( -name target -o -name examples -o -name '.?*' \) -prune -o \
        \( -name pom.xml -o -path '*/src/main/*' \) -newer "$module/target/.built" -print -quit)" ]; then
        stale_modules+=("$module")
      fi
    done
    [ "${#stale_modules[@]}" -gt 0 ] || exit 0
    command -v mvn >/dev/null || exit_with_error "mvn is not on PATH; install Maven 3.8 or later"
    log_progress "building ${stale_modules[*]}"
    touch target/.build-start
    mvn -B -q -T 1C -Dquick -Dmaven.test.skip -am -pl "$(IFS=,; echo "${stale_modules[*]}")" package >&2 ||
      exit_with_error "the Maven build failed"
    for module in "${stale_modules[@]}"; do
      touch -r target/.build-start "$module/target/.built"
    done
  ) 9>"$RACEPROOF_ROOT/target/.build-lock"
}
