#!/usr/bin/env bash
# Runs docs/hexad.service under systemd, installed as docs/running/deploying.md says. Each of three machines is a
# container: an overlay of this machine's files, with systemd as its first process. It needs root, overlayfs,
# and the second version of control groups. Use a machine that you can throw away.
#
#   tests/systemd.sh target/release/hexad
set -euo pipefail
[ "${IN_OWN_NAMESPACES-}" ] ||
  IN_OWN_NAMESPACES=yes exec unshare --mount --net --cgroup --pid --fork --mount-proc --kill-child bash "$0" "$@"
hexad=$(realpath "$1")
unit=$(realpath "$(dirname "$0")/../docs/hexad.service")
work=$(mktemp -d)
mount -t tmpfs work "$work"
cd "$work"
ip link set lo up
mkdir groups
mount -t cgroup2 groups groups
group=$work/groups/hexad-$RANDOM

make_machine() { # NUMBER
  mkdir "changes-$1" "scratch-$1" "root-$1"
  mount -t overlay root -o "lowerdir=/,upperdir=changes-$1,workdir=scratch-$1" "root-$1"
  # Nothing of this machine's own is to start in it.
  rm -rf "root-$1"/{etc,usr/lib}/systemd/system/*.wants "root-$1/etc/fstab"
  mkdir -p "root-$1/etc/hexad/certificates" "$group/$1"
  cp "$hexad" "root-$1/usr/local/bin/hexad"
  cp "$unit" "root-$1/etc/systemd/system"
  cp cluster.toml "root-$1/etc/hexad"
  cp certificates/ca.pem "certificates/127.0.0.$1".* "root-$1/etc/hexad/certificates"
}
boot() { # NUMBER
  local inside="mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys; mount -t sysfs -o ro sys sys
    mount -t cgroup2 groups sys/fs/cgroup; mount -t tmpfs run run; mount -t tmpfs dev dev
    for name in null zero random urandom; do cp -a /dev/\$name dev; done
    pivot_root . mnt; umount --lazy /mnt; exec env -i container=other /lib/systemd/systemd multi-user.target"
  (
    echo "$BASHPID" >"$(mktemp -d "$group/$1/boot-XXXX")/cgroup.procs"
    cd "root-$1"
    exec unshare --mount --cgroup --uts --ipc --pid --fork --kill-child sh -ec "$inside"
  ) &
  parent[$1]=$!
  eventually on "$1" systemctl start systemd-journald
}
first_process() { pgrep --parent "${parent[$1]}"; }
on() { nsenter --target "$(first_process "$1")" --mount --pid --root --wd "${@:2}"; }
eventually() { for _ in {1..600}; do "$@" &>/dev/null && return; sleep 0.1; done; "$@"; }
# A write, then a count of the writes so far at every node.
check() { # STEP
  for machine in 1 2 3; do
    eventually curl --silent --fail --cacert "$HEXAD_CA" "https://127.0.0.$machine:7878/ready" ||
      { on "$machine" journalctl --lines 20; exit 1; }
  done
  "$hexad" update "INSERT DATA { <urn:step> <urn:passed> '$1' }" >/dev/null
  passed=$((passed + 1))
  for machine in 1 2 3; do
    [ "$("$hexad" query --endpoint "https://127.0.0.$machine:7878" 'SELECT (COUNT(*) AS ?n) { ?s ?p ?o }' | tail -1)" = $passed ]
  done
  echo "ok: $1"
}
passed=0
power_off() { kill -KILL "$(first_process "$1")"; wait "${parent[$1]}" || true; }
trap 'for machine in "${!parent[@]}"; do power_off "$machine"; done; find "$group" -depth -type d -delete' EXIT

export HEXAD_CA=$work/certificates/ca.pem HEXAD_ENDPOINT=https://127.0.0.1:7878
HEXAD_TOKEN=$("$hexad" token first 2>setting)
export HEXAD_TOKEN
printf 'cluster = "genes"\nmemory = "256MiB"\ncertificates = "certificates"\n[http]\n%s\n' "$(tail -1 setting)" >cluster.toml
printf '[[machines]]\nzone = "%s"\nhost = "127.0.0.%s"\n' a 1 b 2 c 3 >>cluster.toml
"$hexad" certificates --dir certificates --config cluster.toml >/dev/null
for machine in 1 2 3; do
  make_machine $machine
  boot $machine
  on $machine useradd --system hexad
  on $machine chown -R hexad /etc/hexad/certificates
  on $machine sh -c "echo HEXAD_ID=$machine > /etc/hexad/environment"
  on $machine systemctl enable --quiet --now hexad
done
eventually "$hexad" cluster init
check deploying

on 1 systemctl restart hexad
eventually on 1 sh -c 'journalctl --unit hexad | grep drained'
check "a restart drains the node"

on 2 systemctl kill --signal KILL hexad
eventually on 2 sh -c 'systemctl show --property NRestarts hexad | grep =1'
check "a node that crashes is started again"

power_off 3
boot 3
check "a node starts with its machine"

echo "$passed passed, 0 failed"
