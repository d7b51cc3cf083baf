ulimit -n $(ulimit -Hn); n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
cd ..; OLD=$(echo $PWD/start/cli/target/lantern/lantern-*/); export BASE=$(echo $PWD/candidate/cli/target/lantern/lantern-*/) W=/tmp/w; source candidate/exp/lib.sh
SPEC="-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:+UseTypeSpeculation"
case $n in
0) variant edge-1 DIST=$OLD; variant edge-3 "export GLIBC_TUNABLES=glibc.malloc.hugetlb=1"; variant edge-4 "OPTS='$SPEC'"; variant edge-5 "OPTS=-Dpark=true"; variant edge-6 OPTS=-XX:CompileThresholdScaling=1
   variant edge-7 "OPTS=-Dack=true"; variant edge-8 "OPTS='-XX:InlineSmallCode=1000 -XX:LoopUnrollLimit=0 -XX:-UseSuperWord -XX:FreqInlineSize=100 -XX:-UseCountedLoopSafepoints'"; variant a-gateway-1 DIST=$OLD
   start 70 --client pooled --ingress edges --rate 24000 --warm-up 50 --duration 52
   python3 $X/cpu.py $D 8; python3 $X/cpu.py $D 8; profile 6 cpu event=cpu,interval=1ms edge-2 a-gateway-2; python3 $X/cpu.py $D 2 '[12]$'; finish;;
1) python3 $X/tree.py $W/cpu-edge-2.txt worker 1.6 | sed -E 's/[A-Za-z0-9$]+\.//g; s/ > .*> />/; s/Lambda.*//' | cut -c1-600 | head -c 1990;;
2) python3 $X/tree.py $W/cpu-a-gateway-2.txt worker 2.2 | grep -v SELF | sed -E 's/ [A-Za-z0-9$]+\./ /g; s/ > .*//'| cut -c1-200 | head -c 1990;;
3) for f in edge-2 a-gateway-2; do python3 $X/tree.py $W/cpu-$f.txt worker 100 | grep SELF | cut -c1-990; done;;
4) variant a-gateway-1 DIST=$OLD; variant a-gateway-3 "OPTS='$SPEC'"; variant a-gateway-4 "export GLIBC_TUNABLES=glibc.malloc.hugetlb=1; OPTS='-XX:InlineSmallCode=1000 -XX:LoopUnrollLimit=0 -XX:-UseSuperWord -XX:FreqInlineSize=100 -XX:-UseCountedLoopSafepoints'"; variant edge-1 DIST=$OLD
   start 55 --client pooled --ingress edges --rate 20000 --merchants 50 --edges 2 --gateways-per-site 4 --gateway-workers 1 --warm-up 40 --duration 32
   python3 $X/cpu.py $D 7; python3 $X/cpu.py $D 7; finish; tail -5 $W/err | head -1;;
esac
