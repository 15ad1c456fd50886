#!/bin/bash
# Runs a command in a network of its own, where every round trip over 127.0.0.1 takes so long.
# Connections to the range of ports in NEAR_PORTS are spared. One thread carries all the rest.
# It needs root, and `cmake --build build --target delay_line`.
#
#   NEAR_PORTS=5500-5520 bench/with_round_trip.sh 2000 bench/run_night.py --size 10gb --port 5500
set -euo pipefail

if [ -z "${IN_OWN_NETWORK:-}" ]; then
  IN_OWN_NETWORK=yes exec unshare --net "$0" "$@"
fi
round_trip=$1
shift

ip link set lo up
ip tuntap add far mode tun
ip link set far mtu 65000 txqueuelen 30000 up
for setting in far/route_localnet=1 far/accept_local=1 far/rp_filter=0 all/rp_filter=0; do
  echo "${setting#*=}" >"/proc/sys/net/ipv4/conf/${setting%=*}"
done
nice -n -20 "$(dirname "$0")/../build/delay_line" far $((round_trip / 2)) &
trap 'kill $!' EXIT

# What this machine sends goes out through the device, and what comes back in is delivered.
ip route add 127.0.0.1 dev far src 127.0.0.1 table 100
ip rule add preference 3 lookup local
ip rule add preference 2 iif lo to 127.0.0.1 lookup 100
for end in ${NEAR_PORTS:+sport dport}; do
  ip rule add preference 1 "$end" "$NEAR_PORTS" lookup local
done
ip rule del preference 0
"$@"
