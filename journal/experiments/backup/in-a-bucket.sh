#!/usr/bin/env bash
# in-a-bucket.sh COMMAND...: runs speed.sh or tools/measure.sh with its backup in a SeaweedFS on loopback.
set -euo pipefail
dir=$(mktemp -d -t landfall-bucket.XXXXXX)
port=$((${BASE_PORT:-7400} + 400))
"$(dirname "$0")/../../../tools/object-store" "$dir" $port &
trap 'kill -9 $!; rm -rf "$dir"' EXIT
export AWS_ACCESS_KEY_ID=test-id AWS_SECRET_ACCESS_KEY=test-secret
curl -fs --retry 60 --retry-delay 1 --retry-all-errors -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u test-id:test-secret \
  -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:$port/backups"
head -c 32 /dev/urandom | base64 >"$dir/key"
BACKUP_TO=s3://backups/prod BACKUP_OPTIONS="--endpoint http://127.0.0.1:$port --key-file $dir/key" "$@"
