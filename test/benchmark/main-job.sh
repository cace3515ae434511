#!/usr/bin/env bash
# Runs the main job through the commands that every release has, and prints one line of JSON. Needs jq.
# Usage: main-job.sh COSET_BINARY. BASE_PORT and OBJECT_COUNT override the defaults.
set -euo pipefail

coset=$(realpath "$1")
directory=$(mktemp -d)
export COSET_CONFIG=$directory/client.toml
lostServers=(g01 g02s03 g04s00)
largeFiles=(--objects "${OBJECT_COUNT:-32}" --size 50MB-200MB --concurrency 16 --zipf 0)
smallFiles=(--objects 2000 --size 4KB --concurrency 256 --duration 6s)

runDevCommand() { "$coset" dev "$@" --dir "$directory" >/dev/null; }
runBench() { "$coset" bench --timeout 5m "$@" | tail -n 1; }
trap 'runDevCommand stop; rm -rf "$directory"' EXIT

runDevCommand start --base-port "${BASE_PORT:-20000}"
reads=$(runBench "${largeFiles[@]}" --read-share 1 --duration 8s)

runDevCommand kill "${lostServers[@]}"
runDevCommand wipe "${lostServers[@]}"
lossTime=$EPOCHREALTIME
runDevCommand start
"$coset" admin wait-healthy --timeout 5m >/dev/null
healthyTime=$EPOCHREALTIME

mix=$(runBench "${largeFiles[@]}" --duration 8s)
smallReads=$(runBench "${smallFiles[@]}" --read-share 1)
smallWrites=$(runBench "${smallFiles[@]}" --read-share 0 --zipf 0)
writes=$(runBench "${largeFiles[@]}" --read-share 0 --duration 8s)

jq --null-input --compact-output "{
	large_read_megabytes_per_second: $reads.reads.megabytes_per_second,
	large_write_megabytes_per_second: $writes.writes.megabytes_per_second,
	mix_megabytes_per_second: ($mix | .reads.megabytes_per_second + .writes.megabytes_per_second),
	rebuild_seconds: ($healthyTime - $lossTime),
	small_reads_per_second: $smallReads.reads.per_second,
	small_writes_per_second: $smallWrites.writes.per_second
}"
