#!/usr/bin/env bash
# Carries out the procedures of docs/running/, on machines that are network namespaces of this one:
# real addresses, TLS and tokens, and each machine with only its own files. It needs root, and iproute2.
#
#   tests/machines.sh target/release/hexad
set -euo pipefail
hexad=$(realpath "$1")
work=$(mktemp -d)
cd "$work"
net=hexad$$

# Machine 0 is the operator's. The bridge is in its namespace, so nothing touches this machine's own network.
on() { local machine=$1; shift; ip netns exec "$net-$machine" "$hexad" "$@"; }
clean_up() {
  for folder in machine-*/data restored; do "$hexad" cluster down --dir "$folder" 2>/dev/null || true; done
  for machine in 0 1 2 3 4 5 6 7; do ip netns delete "$net-$machine" 2>/dev/null || true; done
  rm -rf "$work"
}
trap clean_up EXIT
ip netns add "$net-0"
ip -n "$net-0" link add lan type bridge
ip -n "$net-0" address add 10.213.0.100/24 dev lan
ip -n "$net-0" link set lan up
ip -n "$net-0" link set lo up

add_machine() { # NUMBER ZONE [joins]
  ip netns add "$net-$1"
  ip -n "$net-0" link add "port$1" type veth peer name eth netns "$net-$1"
  ip -n "$net-0" link set "port$1" master lan up
  ip -n "$net-$1" address add "10.213.0.$1/24" dev eth
  ip -n "$net-$1" link set eth up
  ip -n "$net-$1" link set lo up
  printf '\n[[machines]]\nzone = "%s"\nhost = "10.213.0.%s"\nnodes = 2\n%s\n' "$2" "$1" "${3:+joins = true}" >>cluster.toml
  on 0 certificates --dir certificates --config cluster.toml >/dev/null
  mkdir -p "machine-$1/certificates"
  cp certificates/ca.pem "certificates/10.213.0.$1".* "machine-$1/certificates"
}
up() { # MACHINE…, all at once, as each waits for the others
  local waits=()
  for machine; do
    cp cluster.toml "machine-$machine"
    on "$machine" cluster up --dir "machine-$machine/data" --config "machine-$machine/cluster.toml" \
      --host "10.213.0.$machine" --owner $$ &
    waits+=($!)
  done
  for pid in "${waits[@]}"; do wait "$pid"; done
}
destroy() { on "$1" cluster down --dir "machine-$1/data"; rm -r "machine-$1/data"; }
# A write, then the whole store against what it should be.
check() { # MACHINE STEP
  local triple="<urn:step> <urn:passed> \"$2\" ."
  export HEXAD_ENDPOINT=https://10.213.0.$1:7878
  on 0 update --token "$writer" "INSERT DATA { $triple }" >/dev/null
  echo "$triple" >>expected.nt
  on 0 dump --quiet | grep -v '^# hexad dump ' | sort | cmp - <(sort -u expected.nt)
  echo "ok: $2"
  passed=$((passed + 1))
}
passed=0

export HEXAD_CA=$work/certificates/ca.pem HEXAD_ENDPOINT=https://10.213.0.1:7878
HEXAD_TOKEN=$(on 0 token first 2>setting)
export HEXAD_TOKEN
printf 'cluster = "genes"\nmemory = "256MiB"\ncertificates = "certificates"\n[http]\n%s\n' "$(tail -1 setting)" >cluster.toml
add_machine 1 a; add_machine 2 b; add_machine 3 c
up 1 2 3
on 0 cluster init
up 1 2 3
writer=$(on 0 token create curator --role write)
on 0 generate --triples 100000 >expected.nt
on 0 load --quiet expected.nt
check 2 deploying

for machine in 1 2 3; do
  for pid in $(cat "machine-$machine"/data/run/*.pid); do kill -TERM "$pid"; done
  up "$machine"
done
check 1 "a rolling restart"

add_machine 4 a joins
up 4
check 4 growing

destroy 2
up 2
check 2 "replacing a disk"

destroy 3
add_machine 5 c joins
up 5
on 1 cluster retire --dir machine-1/data 5 6
sed -i '1i retired = [5, 6]' cluster.toml
check 5 "replacing a machine"

on 0 backup --quiet backup
on 0 cluster up --dir restored --nodes 1 --owner $$ 2>/dev/null
on 0 restore --quiet --endpoint http://127.0.0.1:7878 backup
on 0 dump --quiet --endpoint http://127.0.0.1:7878 | grep -v '^# hexad dump ' | sort | cmp - <(sort -u expected.nt)
check 1 "backing up and restoring"

destroy 2; destroy 5
for machine in 1 4; do
  on "$machine" cluster down --dir "machine-$machine/data"
  on "$machine" recover --dir "machine-$machine/data" --report >"$machine.json"
done
for machine in 1 4; do on "$machine" recover --give-up-absent --single-copy --dir "machine-$machine/data" 1.json 4.json; done
up 1 4
check 4 "recovering from one zone"
up 2 5
check 5 "bringing the lost zones back"

echo "$passed passed, 0 failed"
