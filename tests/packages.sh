#!/usr/bin/env bash
# Builds the wheel and the Debian package, installs each outside the checkout, and runs its demo. It needs root, and
# leaves the machine as it was: the package goes into an overlay.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
if [ -z "${IN_OWN_NAMESPACES-}" ]; then
  work=$(mktemp -d)
  trap 'rm -rf "$work"' EXIT
  cd "$work"
  "$root/scripts/package" dist
  IN_OWN_NAMESPACES=yes unshare --mount --net --pid --fork --mount-proc --kill-child "$root/tests/packages.sh"
  exit
fi
ip link set lo up

run_demo() { # BINARY
  "$1" --version | grep -F "($(git -C "$root" rev-parse --short=10 HEAD))"
  : >demo.log
  TMPDIR=$PWD "$1" demo >>demo.log &
  until grep -q 'Ctrl-C stops' demo.log; do
    kill -0 $!
    sleep 0.2
  done
  [ "$("$1" query --format csv 'SELECT * { ?s ?p ?o } LIMIT 1000' | wc -l)" -gt 1000 ]
  curl --silent --fail http://127.0.0.1:7878/ | grep -i '<title>.*hexad'
  kill $!
  wait $!
}

python3 -m venv python
python/bin/pip install --quiet --no-index --disable-pip-version-check dist/*.whl
run_demo python/bin/hexad

mkdir overlays
mount -t tmpfs overlays overlays
for folder in etc usr var; do
  mkdir overlays/{changes,scratch}-$folder
  mount -t overlay $folder -o "lowerdir=/$folder,upperdir=overlays/changes-$folder,workdir=overlays/scratch-$folder" /$folder
done
mount -t tmpfs run /run # Hides this machine's systemd.
dpkg --install dist/*.deb
run_demo /usr/bin/hexad
grep '^ExecStart=/usr/bin/hexad node' /lib/systemd/system/hexad.service
id hexad
# Not even a purge takes a node's data.
install -D /dev/null /var/lib/hexad/node/identity.json
dpkg --purge hexad
[[ ! -e /usr/bin/hexad && -e /var/lib/hexad/node/identity.json ]]
