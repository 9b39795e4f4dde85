#!/usr/bin/env bash
# Usage: testing/benchmarks/spark.sh STEP ARGUMENT...
# TPC-H on several machines, through the endpoint and on native Spark over Parquet. Take the steps in this order:
#   describe HEAD WORKER...   once; then copy $WORK to every machine
#   master                    on the head: starts a Spark master for each of the two sides
#   turntable HOST            on every machine at once: starts its nodes
#   load HOST SCALE           on every machine at once: a worker loads its share, and writes all the data as Parquet
#   worker HOST               on some workers: adds that machine to both Spark clusters
#   endpoint, native          on the head: times the queries, and compares the answers with those of the first run.
#                             Then add workers, and repeat. QUERIES="1 6" picks some.
#   stop HOST                 on every machine
# The heaps are shares of MEMORY, each machine's memory in MB. TURNTABLE must be a build with Spark. JAVA_HOME or the
# PATH must give Java 25. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"

java=${JAVA_HOME:+$JAVA_HOME/bin/}java
memory=${MEMORY:-$(awk '$1 == "MemTotal:" { print int($2 / 1024) }' /proc/meminfo)}
deployment=$WORK/deployment
export SPARK_HOME=$WORK/spark SPARK_SCALA_VERSION=2.13
[ ! -f "$WORK/hosts" ] || read -ra hosts <"$WORK/hosts"

# port SIDE OFFSET
port() { if [ "$1" = endpoint ]; then echo $((PORT + 30 + $2)); else echo $((PORT + 60 + $2)); fi; }

# share PERCENT
share() { echo $((memory * $1 > 102400 ? memory * $1 / 100 : 1024)); }

# node ROLE NUMBER HOST PORT_OFFSET PERCENT [MORE]
node() {
  echo "{\"name\": \"$1-$2\", \"role\": \"$1\", \"host\": \"$3\", \"port\": $((PORT + $4)), \"memory_mb\": $(share "$5")${6:-}}"
}

nodes() {
  local i
  node catalog 1 "${hosts[0]}" 2 3
  node controller 1 "${hosts[0]}" 3 3
  node engine-a 1 "${hosts[0]}" 4 3
  node engine-b 1 "${hosts[0]}" 5 30
  node batch 1 "${hosts[0]}" 10 15
  for i in "${!hosts[@]}"; do
    node proxy $((i + 1)) "${hosts[i]}" 6 4 ", \"sql_port\": $PORT, \"http_port\": $((PORT + 7))"
    ((i == 0)) || node blob "$i" "${hosts[i]}" 8 4
  done
}

# Both sides have the same settings, but for their ports.
settings() {
  cat <<END
spark.master spark://${hosts[0]}:$(port "$1" 0)
spark.authenticate true
spark.authenticate.secret $(cat "$deployment/spark-secret")
spark.network.crypto.enabled true
spark.master.rest.enabled false
spark.ui.killEnabled false
spark.cleaner.periodicGC.interval 30s
spark.executor.memory $(share 33)m
spark.executor.extraJavaOptions -XX:+UseParallelGC
spark.blockManager.port $(port "$1" 10)
END
}

describe() {
  hosts=("$@")
  echo "$@" >"$WORK/hosts"
  [ -d "$SPARK_HOME/jars" ] || "$benchmarks/../../mvnw" -B -q -f "$benchmarks/native-spark/pom.xml" \
    dependency:copy-dependencies -DoutputDirectory="$SPARK_HOME/jars"
  cat >"$WORK/cluster.json" <<END
{"format": 1, "database": "tpch", "administrator": "admin", "endpoint_host": "$1", "endpoint_port": $PORT,
 "console_port": $((PORT + 1)), "nodes": [$(nodes | paste -sd ,)]}
END
  "$TURNTABLE" deploy "$WORK/cluster.json" --out "$deployment" >/dev/null
  [ -f "$deployment/spark-secret" ] || (umask 077 && od -An -N16 -tx8 /dev/urandom | tr -d ' ' >"$deployment/spark-secret")
  (umask 077 && settings endpoint >"$deployment/endpoint.conf" && settings native >"$deployment/native.conf")
  cp "$deployment/endpoint.conf" "$deployment/machines/$1/spark.conf"
}

# daemon SIDE HOST CLASS PORT_OFFSET ARGUMENT...
daemon() {
  local name=$WORK/$2.$1.$3
  SPARK_LOCAL_IP=$2 SPARK_LOCAL_HOSTNAME=$2 SPARK_LOCAL_DIRS=$name.local SPARK_WORKER_DIR=$name.work \
    setsid "$java" -Xmx512m -cp "$SPARK_HOME/jars/*" "org.apache.spark.deploy.$3" --host "$2" --port "$(port "$1" "$4")" \
    --webui-port "$(port "$1" $(($4 + 1)))" --properties-file "$deployment/$1.conf" "${@:5}" >"$name.log" 2>&1 </dev/null &
  echo $! >"$name.pid"
}

# program HOST NAME ARGUMENT...: runs one of native-spark/, as a client of that machine's proxy.
program() {
  # shellcheck source=/dev/null
  . "$deployment/env"
  PGHOST=$1 SPARK_LOCAL_IP=$1 SPARK_LOCAL_HOSTNAME=$1 "$java" -XX:+UseParallelGC "-Xmx$(share 15)m" \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    --add-opens=java.base/{java.lang.invoke,java.nio,sun.nio.ch,sun.util.calendar}=ALL-UNNAMED \
    -Dspark.driver.port="$(port native 4)" -Dlog4j2.configurationFile="$benchmarks/native-spark/log4j2.properties" \
    -cp "$SPARK_HOME/jars/*" "$benchmarks/native-spark/$2.java" "${@:3}"
}

load() {
  local i
  for i in "${!hosts[@]}"; do
    [ "${hosts[i]}" != "$1" ] || program "$1" Load "$WORK/parquet.$1" "$2" "$i" $((${#hosts[@]} - 1)) \
      "$benchmarks/../system-tests/src/test/resources/turntable/system/tpch/schema.sql"
  done
  # Spark reads a file by one path everywhere.
  ln -sfn "parquet.$1" "$WORK/parquet"
}

case ${1:-}:$# in
  describe:[3-9] | describe:??) describe "${@:2}" ;;
  master:1) for side in endpoint native; do daemon $side "${hosts[0]}" master.Master 0; done ;;
  turntable:2)
    [ "$2" != "${hosts[0]}" ] || [ -d "$deployment/machines/$2/logs" ] || "$TURNTABLE" catalog create --dir "$deployment/machines/$2"
    "$TURNTABLE" up --dir "$deployment/machines/$2" --detach
    ;;
  load:3) load "$2" "$3" ;;
  worker:2)
    for side in endpoint native; do
      daemon $side "$2" worker.Worker 2 --cores "${CORES:-$(nproc)}" --memory "$(share 33)m" "spark://${hosts[0]}:$(port $side 0)"
    done
    ;;
  endpoint:1 | native:1) program "${hosts[0]}" Queries "$1" "$WORK" ;;
  stop:2)
    "$TURNTABLE" down --dir "$deployment/machines/$2"
    for file in "$WORK/$2".*.pid; do
      [ ! -f "$file" ] || { kill "$(cat "$file")" && rm "$file"; }
    done
    ;;
  *) usage ;;
esac
