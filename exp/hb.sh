#!/bin/bash
cd $(dirname $0); J=/usr/lib/jvm/temurin-25-jdk-amd64/bin; A=${A:-/tmp/fe/base}; B=${B:-/tmp/fe/base}; K=${K:-/tmp/hbdir}
O="--add-opens java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseCompactObjectHeaders -Dio.netty.leakDetection.level=disabled -Xms1g -Xmx1g -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider -Dslf4j.internal.verbosity=ERROR"
S="-XX:ActiveProcessorCount=${CPUS:-5} -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:+UnlockExperimentalVMOptions -XX:ShenandoahControlIntervalMin=20 -XX:ShenandoahControlIntervalMax=80 -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation -XX:CICompilerCount=3 -XX:CompileThresholdScaling=0.1"
[ -d hb ] || $J/javac -nowarn -cp "$A/lib/*" -d hb HB.java; [ -d $K ] || $J/java $O -cp "hb:$A/lib/*" HB init $K 0
$J/java $O $S -cp "hb:$A/lib/*" HB server $K 27611 & P1=$!
env $BENV $J/java $O $S $BOPTS -cp "hb:$B/lib/*" HB server $K 27612 & P2=$!
trap "kill $P1 $P2" EXIT; sleep 3
$J/java $O -cp "hb:$A/lib/*" HB client $K 27611 $P1 27612 $P2 ${RATE:-500}
