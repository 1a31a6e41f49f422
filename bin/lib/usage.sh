# shellcheck shell=bash
# CPU and memory by role, for hosts that run nothing but the test.

# sample_usage ROLES: every 5 s, prints one line for each program: the Unix time, ROLES/PROGRAM,
# cumulative CPU seconds and resident MiB. The program `host` is the whole machine.
sample_usage() {
  local ticks_per_second page_bytes
  ticks_per_second=$(getconf CLK_TCK)
  page_bytes=$(getconf PAGESIZE)
  while true; do
    ps -ww -e -o pid=,comm=,args= | awk -v time="$(date +%s.%2N)" -v roles="$1" \
      -v ticks_per_second="$ticks_per_second" -v page_bytes="$page_bytes" '
      $2 ~ /^(java|redis-server|valkey-server)$/ {
        program = $2 != "java" ? "redis" : /\.Main node / ? "node" : /GatewayMain/ ? "gateway" : \
          /FleetCommand load|BenchCommand/ ? "load" : /raceproof\.service=/ ? "services" : ""
        file = "/proc/" $1 "/stat"
        # Sandboxed processes are too short-lived to sample; the host total includes them.
        if (program == "" || (roles ~ /sandbox/ && program != "node") || (getline <file) <= 0) next
        ticks[program] += $14 + $15
        mib[program] += $24 * page_bytes / 1048576
      }
      END {
        getline <"/proc/stat"
        ticks["host"] = $2 + $3 + $4 + $7 + $8
        while ((getline <"/proc/meminfo") > 0) if ($1 == "AnonPages:") mib["host"] = $2 / 1024
        for (program in ticks)
          printf "%s\t%s/%s\t%.2f\t%d\n", time, roles, program, ticks[program] / ticks_per_second, mib[program]
      }'
    sleep 5
  done
}

# sample_counters ROLES: every 5 s, prints the Unix time, ROLES, a counter's name and its cumulative
# value. The unit is seconds, except for the `bytes` counters.
sample_counters() {
  local node_pid
  while true; do
    node_pid=$(pgrep -o -f '\.Main node ') || node_pid=none
    grep -sH '' /proc/{stat,diskstats,net/dev,pressure/{cpu,io}} /proc/"$node_pid"/task/*/{comm,schedstat} /proc/[0-9]*/stat |
      awk -v time="$(date +%s.%2N)" -v roles="$1" -v ticks_per_second="$(getconf CLK_TCK)" '
      { file = substr($0, 1, index($0, ":") - 1); $0 = substr($0, length(file) + 2); split(file, path, "/") }
      file == "/proc/stat" && $1 == "cpu" {
        split("user nice system idle iowait irq softirq steal", state)
        for (column = 1; column <= 8; column++) value["cpu/" state[column]] = $(column + 1) / ticks_per_second
      }
      file == "/proc/diskstats" && $3 ~ /^([sv]d[a-z]|nvme[0-9]+n[0-9]+)$/ {
        value["disk/" $3] = $13 / 1000
        value["bytes/written"] += $10 * 512
      }
      file == "/proc/net/dev" && /:/ && $1 != "lo:" && $10 > 0 { value["bytes/sent/" substr($1, 1, length($1) - 1)] = $10 }
      path[3] == "pressure" && $1 == "some" { value["pressure/" path[4]] = substr($5, 7) / 1e6 }
      path[6] == "comm" { sub(/[-#@ 0-9]+$/, ""); thread[path[5]] = $0 }
      path[6] == "schedstat" && $1 > 1e8 {
        value["running/" thread[path[5]]] += $1 / 1e9
        value["runnable/" thread[path[5]]] += $2 / 1e9
      }
      path[4] == "stat" && $2 ~ /\)$/ && $2 != "(java)" && $14 + $15 > ticks_per_second {
        value["program/" substr($2, 2, length($2) - 2)] += ($14 + $15) / ticks_per_second
      }
      END { for (name in value) printf "%s\t%s\t%s\t%.2f\n", time, roles, name, value[name] }' || true
    sleep 5
  done
}

# summarize_usage FROM TO FILE...: prints the mean cores and the peak memory in the interval.
summarize_usage() {
  printf '%-32s %6s %9s %14s %12s\n' role/program hosts cores max_host_cores max_host_mib
  awk -v from="$1" -v to="$2" '
    $1 >= from && $1 <= to {
      key = FILENAME SUBSEP $2
      if (!(key in first_time)) { first_time[key] = $1; name[key] = $2 }
      else {
        # The sum falls when a process exits.
        if ($3 > last_cpu[key]) cpu_seconds[key] += $3 - last_cpu[key]
        cores[key] = cpu_seconds[key] / ($1 - first_time[key])
      }
      last_cpu[key] = $3
      if ($4 > max_mib[$2]) max_mib[$2] = $4
    }
    END {
      for (key in cores) {
        host_count[name[key]]++
        total[name[key]] += cores[key]
        if (cores[key] > max_cores[name[key]]) max_cores[name[key]] = cores[key]
      }
      for (role in total)
        printf "%-32s %6d %9.2f %14.2f %12d\n", role, host_count[role], total[role], max_cores[role], max_mib[role]
    }' "${@:3}" | sort
}

# summarize_checkouts FROM TO FILE...: prints the fleet's checkouts per second in the interval.
summarize_checkouts() {
  awk -v from="$1" -v to="$2" '
    $1 >= from && $1 <= to {
      if (!(FILENAME in first_time)) first_time[FILENAME] = $1
      # The counts restart with each load step.
      else for (column = 2; column <= 5; column++)
        if ($column > previous[column]) count[FILENAME, column] += $column - previous[column]
      last_time[FILENAME] = $1
      for (column = 2; column <= 5; column++) previous[column] = $column
    }
    END {
      for (file in first_time) if (last_time[file] > first_time[file]) {
        host_count++
        for (column = 2; column <= 5; column++) rate[column] += count[file, column] / (last_time[file] - first_time[file])
      }
      printf "%d hosts; per second: %.1f completed, %.1f failed, %.1f shed, %.1f harms\n", host_count, rate[2], rate[3], rate[4], rate[5]
    }' "${@:3}"
}
