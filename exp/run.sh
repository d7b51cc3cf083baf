#!/bin/bash
cd $(dirname $0)/..
n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
D=/tmp/c
short() { cut -d: -f1 | grep -E '^(store|log|gateway-a|edge|NODES)' | sed 's/ateway\|tore\|og-replica\| ALL.*//' | xargs; }
load() {
 : >/tmp/lantern-tuning; : >/tmp/err
 bin/lantern bench throughput --check responses --rate $RATE --warm-up $WARM --duration $((${#V[@]}*10+SKIP+24)) --drain-timeout 3 --dir $D "$@" >/tmp/out 2>/tmp/err & b=$!
 until [[ $(grep -c p99 /tmp/err) -ge $((WARM+SKIP)) ]] || ! kill -0 $b ; do sleep 1; done
 for v in "${V[@]}"; do echo "$v" >/tmp/lantern-tuning; sleep 1.5; python3 exp/threads.py $D 8.3 $RATE >/tmp/t
  echo "$v | $(short </tmp/t) | $(tail -5 /tmp/err | grep -oE 'p(50|99)[ =]+[0-9.]+' | grep -oE '[0-9.]+$' | cut -d. -f1 | xargs)"
 done
 EACH=1 python3 exp/threads.py $D 19.9 $((RATE/10)) | grep -E 'store|log-' | cut -c1-125
 wait; grep -E '^(added_latency_p(50|99)_|errors |refused|pending|host_stolen_percent )' /tmp/out | xargs; rm -rf $D
}
take() { L=$1; export JIT=$2; : >/tmp/err
 taskset -c 0-19 $L/bin/lantern bench takeover --client multiplexed --fault kill --check responses --warm-up 36 --duration 16 --storm-start 4 --storm-duration 12 --drain-timeout 2 --dir $D >/tmp/out 2>/tmp/err
 echo "$L $JIT: $(grep -E '^(failed_checkout_seconds|takeover_gap|failed_checkouts_(late|refused)|added_latency_p99_|host_stolen_percent )' /tmp/out | xargs) $(grep -ho 'Warmed.*[0-9]' $D/logs/b-store-1.log)"
 grep p99 /tmp/err | sed -n 40,52p | grep -oE 'p99[ =]+[0-9]+' | grep -oE '[0-9]+$' | xargs; rm -rf $D; }
case $n in
 0) JIT=side RATE=24000 WARM=50 SKIP=25; export JIT; V=(D=0 D=1 D=0 D=1 D=0 D=1); load --client pooled --ingress edges;;
 1|2) take ../start ""; take . ""; take . ${SPEC:-nb};;
esac
