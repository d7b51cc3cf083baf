#!/bin/bash
cd $(dirname $0)/..
n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
D=/tmp/c$n
case $n in
 0) O="--gateway-workers 2 --store-workers 1"; V=("E=0 G=0 S=0 L=0 R=0" "E=0 G=0 S=0 R=4" "E=2 G=2 S=1 R=4" "E=2 G=2 S=1 R=4 skip=0" "E=2 G=2 S=2 R=4" "E=4 G=4 S=2 R=4" "E=4 G=4 S=2 R=8" "E=4 G=4 S=4 R=8" "E=4 G=4 S=4 R=8 skip=0" "E=2 G=2 S=1 R=4");;
 1) O=""; V=("E=2 G=2 S=1 R=4" "E=4 G=4 S=2 R=8");;
 *) cat /tmp/more$((n-2)) 2>/dev/null; exit 0;;
esac
echo "E=2 G=2 S=1 R=4" >/tmp/lantern-tuning
bin/lantern bench throughput --client pooled --ingress edges --check responses --rate 24000 --warm-up 60 --duration $((${#V[@]}*10+5)) --drain-timeout 3 --dir $D $O >/tmp/out$n 2>/tmp/err$n &
until [[ $(grep -c p99 /tmp/err$n) -ge 61 ]] || ! kill -0 $! ; do sleep 1; done
for v in "${V[@]}"; do echo "$v" >/tmp/lantern-tuning; sleep 2; python3 exp/threads.py $D 7.9 24000 >/tmp/t
 echo "$v | $(grep -v NODES /tmp/t | cut -d: -f1 | sed 's/ateway\|tore\|-replica\|cquirers\|itness\|etwork//' | xargs) $(tail -1 /tmp/t | cut -d' ' -f1-2) | $(tail -5 /tmp/err$n | grep -oE 'p(50|99)[ =]+[0-9.]+' | grep -oE '[0-9.]+$' | xargs)"
done
wait; cp /tmp/t /tmp/more$((n*2)); (tail -4 /tmp/err$n | cut -c1-200; grep -iE 'p99|error|refus|cpu|pending' /tmp/out$n | tr -s ' ') >/tmp/more$((n*2+1))
