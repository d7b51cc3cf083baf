ulimit -n $(ulimit -Hn); n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) >/tmp/count
cd ..; OLD=$(echo $PWD/start/cli/target/lantern/lantern-*/); export BASE=$(echo $PWD/candidate/cli/target/lantern/lantern-*/) W=/tmp/w; source candidate/exp/lib.sh
SMALL="--client pooled --ingress edges --merchants 50 --edges 2 --gateway-workers 1 --warm-up 36"
variant edge-1 DIST=$OLD; variant a-gateway-1 DIST=$OLD
case $n in
0) start 54 --client pooled --ingress edges --rate 20000 --merchants 50 --edges 2 --warm-up 40 --duration 32
   python3 $X/cpu.py $D 7; python3 $X/cpu.py $D 7; python3 $X/cpu.py $D 2 .; finish
   (cd shared/peers/floors; PYTHONDONTWRITEBYTECODE=1 FLOOR_HOME=/tmp/floor JAVA_HOME=/x WORK_DIRECTORY=$W python3 -c "import run_floors as r; r.run_floors(['c epoll 2000','c epoll 0','nginx'],'12500 5 5 3000 10000')") || tail -3 /tmp/floor.log;;
1) echo sale, then webhooks; start 50 $SMALL --rate 8000 --duration 54
   python3 $X/cpu.py $D 7; python3 $X/hooks.py $D 19999 32 & sleep 19; python3 $X/cpu.py $D 6; python3 $X/cpu.py $D 6; finish;;
2) echo lifecycle; start 52 $SMALL --rate 5000 --lifecycle-share 1 --duration 30; python3 $X/cpu.py $D 6; python3 $X/cpu.py $D 6; finish;;
3) echo saved cards; start 52 $SMALL --rate 8000 --saved-card-share 1 --saved-cards 2000 --detached-share 0 --duration 30; python3 $X/cpu.py $D 6; python3 $X/cpu.py $D 6; finish;;
4) for g in X25519MLKEM768,X25519; do GROUPS_=$g A=$OLD B=$BASE CPUS=2 RATE=1200 bash $X/hb.sh 2>/dev/null | tail -5; done;;
5) rm $VARIANTS/*; start 68 --rate 120000 --warm-up 60 --duration 23; python3 $X/cpu.py $D 8; finish; grep p99 $W/err | tail -23 | sed -E 's/.*refused +([0-9]+).*p99 +([0-9]+).*/\1:\2/' | xargs;;
esac
