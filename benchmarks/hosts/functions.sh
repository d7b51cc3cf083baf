# shellcheck shell=bash
# The hosts file and its ports. Requires $build, the directory that 'prepare' fills.

# The simulators use the first ports. Each line of the hosts file then has these.
# shellcheck disable=SC2034
readonly PEER_PORT=0 ADMIN_PORT=1 MERCHANT_PORT=2 RECORDS_PORT=3 PORTS_PER_HOST=4 SIMULATOR_PORT_COUNT=8 CONTROL_PORT=6

# Usage: get_role NAME
get_role() { sed -E 's/^[ab]-//; s/-[0-9]+$//' <<<"$1"; }

# Usage: list_names NAME_PATTERN
list_names() { awk -v pattern="$1" '$1 ~ pattern {print $1}' "${build:?}/cluster/hosts"; }

# Usage: list_addresses NAME_PATTERN PORT_OFFSET. Prints HOST:PORT for each matching line.
list_addresses() {
  awk -v pattern="$1" -v first=$(($(<"$build/cluster/base-port") + SIMULATOR_PORT_COUNT + $2)) -v step=$PORTS_PER_HOST \
    '$1 ~ pattern {print $2 ":" first + step * (NR - 1)}' "$build/cluster/hosts"
}
