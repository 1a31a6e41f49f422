# Mounts the current directory as a copy-on-write root, then runs a command there without capabilities.
# Usage: STAGING USER_ID GROUP_ID TMP_DIRECTORY WORKING_DIRECTORY [volume tmpfs TARGET | file SOURCE TARGET | variable NAME VALUE]... -- COMMAND...
# The service's environment passes through, so the variables here have a prefix.
set -eu
raceproof_root=$1/root
raceproof_variables=()
raceproof_options=(--map-user="$2" --map-group="$3" --root="$raceproof_root" --wd="$5")
mount -t tmpfs tmpfs "$1"
mkdir "$1"/{root,upper,work}
mount -t overlay -o "userxattr,lowerdir=.,upperdir=$1/upper,workdir=$1/work" overlay "$raceproof_root"
mkdir -p "$raceproof_root"{/dev,/proc,"$4","$5"}
mount --rbind /dev "$raceproof_root/dev"
mount --rbind /proc "$raceproof_root/proc"
shift 5

while [ "$1" != -- ]; do
  if [ "$1" = volume ]; then
    mkdir -p "$raceproof_root$3"
    mount -t tmpfs "$2" "$raceproof_root$3"
  elif [ "$1" = file ]; then
    mkdir -p "$raceproof_root${3%/*}"
    : >>"$raceproof_root$3"
    mount --bind -o ro "$2" "$raceproof_root$3"
  else
    raceproof_variables+=("$2=$3")
  fi
  shift 3
done
exec env "${raceproof_variables[@]}" "$(command -v unshare)" "${raceproof_options[@]}" "$@"
