#!/bin/bash
cd $(dirname $0)/..
n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
D=/tmp/c; J=/usr/lib/jvm/temurin-25-jdk-amd64/bin/jcmd; A=/tmp/ap/linux-x64/libasyncProfiler.so
short() { grep -E '^(store|log|gateway-a)' | cut -d: -f1 | sed 's/ateway\|tore\|og-replica//' | xargs; }
prof() { for x in "$@"; do ( p=$(python3 -c "import json;m=json.load(open('$D/cluster.json'));print([p['pid'] for v in m.values() if isinstance(v,list) for p in v if isinstance(p,dict) and p['name']=='$x'][0])")
 $J $p JVMTI.agent_load $A '"start,event=cpu,interval=500us,threads"' >/dev/null; sleep 12; $J $p JVMTI.agent_load $A "\"stop,collapsed,total,threads,file=/tmp/p$RATE-$x.txt\"" >/dev/null ) & done; sleep 15; }
load() {
 : >/tmp/lantern-tuning; : >/tmp/err
 bin/lantern bench throughput --check responses --rate $RATE --warm-up $WARM --duration $((${#V[@]}*10+SKIP+28)) --drain-timeout 3 --dir $D "$@" >/tmp/out 2>/tmp/err & b=$!
 until [[ $(grep -c p99 /tmp/err) -ge $((WARM+SKIP)) ]] || ! kill -0 $b ; do sleep 1; done
 for v in "${V[@]}"; do echo "$v" >/tmp/lantern-tuning; sleep 1.5; python3 exp/threads.py $D 8.3 $RATE >/tmp/t
  echo "$v | $(short </tmp/t) | $(tail -5 /tmp/err | grep -oE 'p(50|99)[ =]+[0-9.]+' | grep -oE '[0-9.]+$' | cut -d. -f1 | xargs)"
 done
 EACH=1 python3 exp/threads.py $D 9.9 $RATE | grep -E 'store|log-'
 prof a-store-2 b-store-2 log-replica-2
 wait; grep -E '^(added_latency_p(50|99)_|errors |refused|pending|.*st[eo]+a?l)' /tmp/out | xargs; rm -rf $D
}
top() { python3 exp/top.py "$@" | sed 's/lambda\$//g'; }
if [[ $n == 0 ]]; then {
 mkdir -p /tmp/ap; (cd /tmp/ap; mvn -q dependency:copy -Dartifact=tools.profiler:async-profiler:4.2 -DoutputDirectory=. 2>&1 | tail -3; python3 -m zipfile -e async-profiler-4.2.jar .)
 O="C=0 B=0 L=0"
 RATE=24000 WARM=50 SKIP=25; V=("" "$O S=0 E=0 F=0" "$O E=0 F=0" "$O F=0" "$O" "B=0 L=0" "C=20 B=20 L=20" "C=22 B=0 L=0" "B=22 L=22" "A=5" "$O S=0 E=0 F=0" ""); load --client pooled --ingress edges
 top /tmp/p24000-a-store-2.txt worker inclown 110;  top /tmp/p24000-a-store-2.txt worker own 50; top /tmp/p24000-b-store-2.txt worker own 30;  top /tmp/p24000-log-replica-2.txt . own 15
 RATE=120000 WARM=50 SKIP=10; V=("" "$O S=0 E=0 F=0" "A=5" ""); load
 top /tmp/p120000-a-store-2.txt worker inclown 70; top /tmp/p120000-a-store-2.txt worker ownleaf 50; top /tmp/p120000-b-store-2.txt worker inclown 40;  top /tmp/p120000-b-store-2.txt . own 50
 } >/tmp/report 2>&1; fi
tail -c +$((n*1950+1)) /tmp/report | head -c 1950
