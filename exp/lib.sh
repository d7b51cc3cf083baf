X=$(dirname $(readlink -f ${BASH_SOURCE[0]})); W=${W:-/tmp/w$$}; mkdir -p $W; export VARIANTS=$W/v; D=$W/c; AP=${AP:-/tmp/ap/linux-x64/libasyncProfiler.so}
rm -rf $VARIANTS $D; mkdir -p $VARIANTS
variant() { echo "$2" >$VARIANTS/$1; }
# start WAIT_SECONDS OPTIONS...
start() { local n=$1; shift; trap "$BASE/bin/lantern dev down --dir $D >/dev/null 2>&1; rm -rf $D" EXIT
  LANTERN_JAVA_OPTS=-Dlantern.launcher=$X/wrap $BASE/bin/lantern bench throughput --check responses --drain-timeout 3 --dir $D "$@" >$W/out 2>$W/err & LOAD=$!
  sleep 1; until [[ $(grep -c p99 $W/err) -ge $n ]] || ! kill -0 $LOAD; do sleep 1; done; kill -0 $LOAD || { tail -3 $W/err; exit 1; }; }
profile() { local s=$1 t=$2 o=$3 pids=; shift 3; for n in "$@"; do ( p=$(python3 -c "import json;m=json.load(open('$D/cluster.json'));print([p['pid'] for v in m.values() if isinstance(v,list) for p in v if isinstance(p,dict) and p['name']=='$n'][0])"); J=/usr/lib/jvm/temurin-25-jdk-amd64/bin/jcmd
 $J $p JVMTI.agent_load $AP "\"start,$o,threads\"" >/dev/null; sleep $s; $J $p JVMTI.agent_load $AP "\"stop,collapsed,total,threads,file=$W/$t-$n.txt\"" >/dev/null ) & pids="$pids $!"; done; wait $pids; }
finish() { wait $LOAD; grep -E '^(added_latency_p(50|99)_|errors |refused_req|invalid_resp)' $W/out | xargs | sed 's/added_latency_//g'; grep -v p99 $W/err | tail -1 | cut -c1-150; }
