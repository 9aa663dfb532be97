#!/usr/bin/env bash
# Both kinds of backup, on a real S3 server that checks signatures and is killed in the middle of one.
#
#   tests/s3.sh target/release/hexad
#
# It needs SeaweedFS's `weed` on the PATH. It uses twenty ports from $S3_PORT on.
set -euo pipefail
hexad=$(realpath "$1")
port=${S3_PORT:-17900}
dir=$(mktemp -d)
export AWS_ENDPOINT=http://127.0.0.1:$port AWS_ALLOW_HTTP=true AWS_REGION=us-east-1
export AWS_ACCESS_KEY_ID=operator AWS_SECRET_ACCESS_KEY=the-secret-of-the-bucket
source=(--endpoint "http://127.0.0.1:$((port + 10))")

clean_up() {
  [[ -z ${server:-} ]] || kill -KILL "$server"
  for cluster in "$dir"/cluster-*; do "$hexad" cluster down --dir "$cluster"; done
  rm -rf "$dir"
}
trap clean_up EXIT

s3() { # PATH CURL-ARGUMENT...
  curl --silent --fail --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --max-time 10 "${@:2}" "$AWS_ENDPOINT/$1" >/dev/null
}

start_server() {
  weed server -dir "$dir/s3" -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB 64 \
    -s3 -s3.config "$dir/s3.json" -s3.localSocket "$dir/s3.socket" -filer.localSocket "$dir/filer.socket" \
    -s3.port "$port" -s3.port.grpc $((port + 1)) -s3.port.iceberg 0 -master.port $((port + 2)) -master.port.grpc $((port + 3)) \
    -volume.port $((port + 4)) -volume.port.grpc $((port + 5)) -filer.port $((port + 6)) -filer.port.grpc $((port + 7)) \
    -volume.minFreeSpace 100MiB -volume.max 32 >>"$dir/s3.log" 2>&1 &
  server=$!
  disown
}

up() { "$hexad" cluster up --dir "$dir/cluster-$1" --port $((port + 10 + $1)) --nodes "$2" --memory 256MiB --owner $$; }
digest() { "$hexad" dump --quiet "$@" | sort | sha256sum; }
refused() { # TEXT ARGUMENT...
  if "$hexad" "${@:2}" 2>"$dir/said"; then return 1; fi
  grep "$1" "$dir/said"
}

# Restores into a new cluster of this many nodes, and compares.
restores_to() { # DIGEST NODES ARGUMENT...
  local target=(--endpoint "http://127.0.0.1:$((port + 11))")
  up 1 "$2"
  "$hexad" restore "${target[@]}" "${@:3}"
  [[ $(digest "${target[@]}") == "$1" ]]
  if grep -r --include '*.log' "$AWS_SECRET_ACCESS_KEY" "$dir"/cluster-*; then return 1; fi
  "$hexad" cluster down --dir "$dir/cluster-1"
  rm -r "$dir/cluster-1"
}

mkdir "$dir/s3"
cat >"$dir/s3.json" <<JSON
{"identities": [{"name": "operator", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{"accessKey": "$AWS_ACCESS_KEY_ID", "secretKey": "$AWS_SECRET_ACCESS_KEY"}]}]}
JSON
start_server
up 0 6
"$hexad" generate --triples 300000 | "$hexad" load --quiet "${source[@]}"
for _ in {1..120}; do if s3 backups --request PUT; then break; fi; sleep 0.5; done
s3 backups --head || { cat "$dir/s3.log"; exit 1; }

AWS_SECRET_ACCESS_KEY=wrong refused 403 backup "${source[@]}" --files s3://backups/files
"$hexad" backup "${source[@]}" s3://backups/quads
first_commit=$("$hexad" backup "${source[@]}" --files s3://backups/files | grep -oP 'as of commit \K[0-9]+')
first=$(digest "${source[@]}")
restores_to "$first" 1 s3://backups/quads

"$hexad" generate --triples 200000 --seed 2 | "$hexad" load --quiet --graph urn:later "${source[@]}"
"$hexad" backup "${source[@]}" --files s3://backups/files &
backup=$!
sleep 0.05
kill -KILL "$server"
sleep 1
start_server
wait "$backup"

restores_to "$(digest "${source[@]}")" 3 s3://backups/files
restores_to "$first" 6 s3://backups/files --at "$first_commit"
echo "passed"
