#!/usr/bin/env bash
# Starts a sharded MongoDB on loopback, replays the traces, checks the counters and stops it. Each shard is a replica
# set of five, and a commit waits for the journals of three. Needs mongod and mongos 8.0 or later (conda-forge: mongodb).
#
# SHARDS (default 2) is the number of replica sets. With 1, no booking needs MongoDB's two-phase commit.
# CONNECTIONS sizes the client's pool, and CACHE_GB each server's cache.
source "$(dirname "$0")/common.sh"

port=${BASE_PORT:-23301}
router=127.0.0.1:$port
# Neither slow calls nor diagnostics are logged.
common=(--bind_ip 127.0.0.1 --nounixsocket --quiet --slowms 100000 --networkMessageCompressors disabled
  --setParameter diagnosticDataCollectionEnabled=false)
sets=()

# replica_set NAME MEMBERS ROLE
replica_set() {
  local hosts=()
  for _ in $(seq "$2"); do
    port=$((port + 1))
    mkdir "$data/$port"
    mongod "${common[@]}" "$3" --replSet "$1" --port "$port" --dbpath "$data/$port" --oplogSize 2048 \
      --wiredTigerCacheSizeGB "${CACHE_GB:-4}" >"$data/$port.log" 2>&1 &
    servers+=($!)
    hosts+=("127.0.0.1:$port")
  done
  sets+=("$1/$(commas "${hosts[@]}")")
}

# No booking calls the configuration server, so one is enough here.
replica_set config 1 --configsvr
for shard in $(seq "${SHARDS:-2}"); do replica_set "shard$shard" 5 --shardsvr; done
mongos "${common[@]}" --configdb "${sets[0]}" --port "${router#*:}" >"$data/router.log" 2>&1 &
servers+=($!)
"${java[@]}" -Dslf4j.internal.verbosity=ERROR peers.MongoCluster "$router" "${sets[@]}"

replay -Dconnections="${CONNECTIONS:-128}" peers.Main mongodb "$router" "$(commas "${servers[@]}")" "$@"
