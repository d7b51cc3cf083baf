bin/lantern --version; [ -d /tmp/ap ] || { cd /tmp; mvn -q dependency:copy -Dartifact=tools.profiler:async-profiler:4.2 -DoutputDirectory=/tmp/ap; cd /tmp/ap && unzip -qo *.jar; }; true
