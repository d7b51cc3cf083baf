#!/bin/bash
cd $(dirname $0)/..
n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
D=/tmp/c$n
short() { grep -v NODES | cut -d: -f1 | sed 's/ateway\|tore\|og-replica\|cquirers\|itness\|etwork//' | xargs; }
idle() { L=$1; shift; s=$SECONDS; $L dev up --dir $D "$@" >/dev/null 2>&1; echo "$L $* up $((SECONDS-s)) s, $(for p in $D/run/*.pid; do awk '{print $14+$15}' /proc/$(head -1 $p | cut -d' ' -f1)/stat; done | awk '{s+=$1} END {print s/100}') $(python3 exp/threads.py $D 0 | tail -1)"; sleep $W; python3 exp/threads.py $D 8 >/tmp/t; short </tmp/t; tail -1 /tmp/t; $L dev down --dir $D >/dev/null 2>&1; rm -rf $D; }
load() {
 : >/tmp/lantern-tuning
 bin/lantern bench throughput --check responses --rate $RATE --warm-up $WARM --duration $((${#V[@]}*10+SKIP+3)) --drain-timeout 3 --dir $D "$@" >/tmp/out 2>/tmp/err &
 until [[ $(grep -c p99 /tmp/err) -ge $((WARM+SKIP)) ]] || ! kill -0 $! ; do sleep 1; done
 for v in "${V[@]}"; do echo "$v" >/tmp/lantern-tuning; sleep 2; python3 exp/threads.py $D 7.9 $RATE >/tmp/t
  echo "$v | $(short </tmp/t) $(tail -1 /tmp/t | cut -d' ' -f1-2) | $(tail -6 /tmp/err | grep -oE 'p(50|99)[ =]+[0-9.]+' | grep -oE '[0-9.]+$' | cut -d. -f1 | xargs)"
 done
 wait; grep -E '^(added_latency_p(50|99)_|errors |refused|pending|failed_checkout_s)' /tmp/out | xargs; grep -c p99 /tmp/err; grep -v p99 /tmp/err | tail -2 | cut -c1-150; grep -ihE 'slow|takeover' $D/logs/witness* | tail -2 | cut -c1-160; rm -rf $D
}
case $n in
 0) W=60 idle bin/lantern; cut -c1-110 /tmp/t; W=0 idle bin/lantern --light-jvm=true --gateway-workers=2 --store-workers=2 --stand-in-threads=1 --shards=6;;
 1) W=60 idle ../start/bin/lantern; W=0 idle ../start/bin/lantern --light-jvm=true --gateway-workers=2 --store-workers=2 --stand-in-threads=1 --shards=6;;
 2) RATE=24000 WARM=60 SKIP=20; V=("" "S=1 L=1" "E=1 G=1" "E=3 G=3" "E=4 G=4 S=2 L=2 R=8" "R=8" "R=2" ""); load --client pooled --ingress edges; cp /tmp/t /tmp/t24;;
 3) cat /tmp/t24; RATE=120000 WARM=60 SKIP=0; V=("" ""); load;;
esac
