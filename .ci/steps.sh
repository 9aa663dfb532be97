# shellcheck shell=bash
# The steps of .ci/run. A function step_some_name is the step some-name, and needs no other mention. It begins with:
#
#   needs STEP...     what must have passed before it
#   all_cores         if it is a build
#   own_cores COUNT   if it starts real nodes, or has any other limit on real time
#   spare_cores       if it only computes, as a simulation does
#
# Steps run at the same time, so each needs ports and folders of its own. They get cores of their own in this file's
# order, so the long ones stand first.

# The optimised hexad that the longer suites test. A step that uses it needs quick-build.
export HEXAD_BINARY=$PWD/target/quick/hexad
# So that a new release of somebody else's package cannot fail a run. The scripts give npm a date, to the same end.
export PIP_CONSTRAINT=$PWD/.ci/constraints.txt

# Asks the network only if a package is missing.
install_packages() {
  local package missing=()
  for package; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>&1) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  local apt=(apt-get -qq -o Acquire::Retries=3 -o DPkg::Lock::Timeout=300)
  "${apt[@]}" update
  DEBIAN_FRONTEND=noninteractive "${apt[@]}" install --no-install-recommends "${missing[@]}" >/dev/null
}

# A commit never changes, so its binary is kept for later runs on this machine.
build_release() { # COMMIT NAME
  local kept=${XDG_CACHE_HOME:-$HOME/.cache}/hexad-ci/$1 binary=target/$2/debug/hexad
  needs history
  if [[ -x $kept ]]; then
    install -D "$kept" "$binary"
  else
    all_cores 10
    git archive "$1" | tests/upgrade/build.sh "$2"
    install -D "$binary" "$kept.$$"
    mv "$kept.$$" "$kept"
  fi
}

suite() { cargo test --quiet --workspace --test "$@"; }

# Part of the README's test command, with the limit on open files that many machines have.
ordinary_tests() { # FILTER [ARGUMENT...]
  ulimit -Sn 1024
  env --unset HEXAD_BINARY tests/run --filterset "$@"
}

# A test takes five minutes without a finished seed for a hang. The spare cores are shared by thread, so the steps have few
# threads, and each about as many as its work calls for (journal/quick-ci.md).
simulate() { # SEEDS FILTER...
  needs test-build
  spare_cores
  HEXAD_SEEDS=$1 HEXAD_THREADS=${HEXAD_THREADS:-4} suite simulation -- --test-threads "${TESTS_AT_ONCE:-1}" "${@:2}"
}

# The independent check, on real processes. The folder of a run that fails is kept.
checker() {
  local folder
  needs packages quick-build
  own_cores 4
  folder=$(mktemp -d)
  echo "in $folder"
  target/quick/hexad-checker run --binary "$HEXAD_BINARY" --dir "$folder" "$@"
  rm -rf "$folder"
}

# A rolling upgrade of a running cluster of that format's last build.
upgrade_from() { # FORMAT
  needs "format-$1-build"
  HEXAD_BINARY=$PWD/target/format-$1/debug/hexad checker --seed 1 --faults upgrade --next-binary target/quick/hexad \
    --triples 100000 --rate 20 --write-rate 1000 --seconds 150 --writers 1 --readers 1 --rest-ms 150
}

# Setting up and building

step_build_tools() {
  install_packages ca-certificates curl gcc git libc6-dev make patch
  cargo fetch --quiet --locked --target host-tuple
}

step_history() {
  needs build-tools
  [[ $(git rev-parse --is-shallow-repository) == false ]] || git fetch --quiet --unshallow
}

step_packages() {
  local packages=(
    chromium default-jdk-headless dpkg-dev e2fsprogs iproute2 libapache-jena-java nftables prometheus r-cran-httr
    shellcheck strace virtuoso-opensource-7-bin
  )
  needs build-tools
  # Debian's npm conflicts with a Node.js from elsewhere, which brings its own.
  command -v npm >/dev/null || packages+=(nodejs npm)
  python3 -c 'import ensurepip, pip' 2>/dev/null || packages+=(python3 python3-pip python3-venv)
  install_packages "${packages[@]}"
}

step_test_build() {
  needs build-tools
  all_cores 4
  tests/run --no-run
}

step_quick_build() {
  needs build-tools
  all_cores 5
  cargo build --quiet --profile quick --bin hexad --bin hexad-checker
  cargo run --quiet --profile quick -- --version # As the README begins.
}

# The longest chain of single threads, so the other builds give way to it.
step_release_libraries() {
  needs build-tools
  all_cores
  cargo build --quiet --release --lib
}

# What is left is one long thread for each binary, which the tests need not wait for.
step_release_build() {
  needs release-libraries
  take_cores 2
  cargo build --quiet --release
}

# The last commit of each format that runs beside these sources in some test.
step_format_12_build() { build_release bca937f0 format-12; }
step_format_15_build() { build_release 1e4bca27 format-15; }
step_format_16_build() { build_release 7c73128f format-16; }
step_format_17_build() { build_release 14e1b461 format-17; }

# These sources, with a later format.
step_next_format_build() {
  needs build-tools
  all_cores 10
  git ls-files -z | tar -c --null -T - | tests/upgrade/build.sh next-format tests/upgrade/next-format.patch
}

# Lint

step_lint_rust() {
  needs build-tools
  all_cores 10
  cargo fmt --all --check
  # In a folder of its own, or it would take turns with the build of the tests.
  cargo clippy --quiet --workspace --all-targets --target-dir target/clippy -- -D warnings
}

step_lint_scripts() {
  needs packages
  spare_cores
  .ci/lint/run
}

step_alerts() {
  needs packages
  spare_cores
  promtool test rules tests/alerts.yml
}

step_planted_bugs() {
  needs build-tools
  spare_cores
  tests/tests/simulation/plant-bugs.sh --patterns
}

step_tests() {
  needs test-build
  own_cores 16
  ordinary_tests 'not group(simulated)'
}

# Simulations, and other suites that only compute

# The log, the store and the node. The binary `simulation` is left to the next steps, whose seeds include its default 0..24.
step_simulated_layers() {
  needs test-build
  spare_cores
  ordinary_tests 'group(simulated) and not binary(simulation)' --test-threads 16
}

# Every test that the five steps below leave. Two run at once, so that no core waits for the last seeds of one.
step_simulated_faults() {
  TESTS_AT_ONCE=2 HEXAD_THREADS=$((($(nproc) + 1) / 2)) simulate 0..300 --skip an_operator --skip a_graph_is_replaced \
    --skip copies --skip retiring_down --skip commit_as_loads --skip a_backup_by_files --skip default_history
}
step_simulated_bulk() { simulate 0..60 commit_as_loads a_backup_by_files default_history; }
step_simulated_releases() { simulate 0..80 a_graph_is_replaced; }
step_simulated_copies() { simulate 0..60 copies; }
step_simulated_operator() { simulate 0..150 an_operator; }
step_simulated_retiring() { simulate 0..24 retiring_down; }

step_examples_in_comments() {
  needs test-build
  spare_cores
  cargo test --quiet --workspace --doc
}

# Ten minutes of idempotency keys.
step_simulated_keys() {
  needs test-build
  spare_cores
  suite simulated keys -- --ignored
}

# The oracle of the benchmark's varied mix, against spareval.
step_oracle() {
  needs test-build
  spare_cores
  suite varied several_seeds -- --ignored
}

# The benchmark's oracles, at the size of a large run.
step_oracles_at_size() {
  needs test-build
  spare_cores
  suite oracle --test varied two_billion -- --ignored
}

# Random JSON-LD, against jsonld.js and PyLD.
step_json_ld() {
  needs packages test-build
  spare_cores
  tests/json_ld/run.sh 15000
}

# The W3C's suites for the readers. HEXAD_JSON_LD_TESTS is the folder `tests` of w3c/json-ld-api.
step_w3c_syntaxes() {
  needs test-build
  spare_cores
  HEXAD_RDF_TESTS=$(realpath "${HEXAD_RDF_TESTS:-../shared/w3c}") \
    HEXAD_JSON_LD_TESTS=$(realpath "${HEXAD_JSON_LD_TESTS:-../shared/w3c/json-ld}") suite syntaxes w3c -- --ignored --nocapture
}

# Suites on real processes

# The open bugs, which are expected to fail, and those fixed ones that need namespaces.
step_known_bugs() {
  needs packages quick-build
  own_cores 4
  tests/known_bugs/run "$HEXAD_BINARY"
}

# Random queries, against our reference, spareval and Jena.
step_random_queries() {
  needs packages test-build quick-build
  own_cores 8
  HEXAD_FUZZ_QUERIES=2000 HEXAD_JENA='/usr/share/java/*' suite differential
}

# Random joins with a SERVICE, at other real stores.
step_endpoints() {
  needs packages quick-build
  own_cores 3
  tests/endpoints/run.sh "$HEXAD_BINARY"
}

# Real clients, and the workbench in a browser.
step_clients() {
  needs packages quick-build
  own_cores 4
  tests/clients/run.sh "$HEXAD_BINARY"
}

# The main job's rates suit the later build, which is hardly optimised.
step_rolling_upgrade() {
  needs next-format-build
  checker --seed 1 --faults upgrade --next-binary target/next-format/debug/hexad \
    --triples 100000 --rate 20 --write-rate 1000 --seconds 150 --writers 1 --readers 1 --rest-ms 150
}

step_upgrade_from_16() { upgrade_from 16; }
step_upgrade_from_17() { upgrade_from 17; }

step_checker_short() { checker --seed 1 --faults short; }

# Six nodes lose the log's quorum along with any shard. Nine can show that the other shards go on.
step_checker_lost_shard() { checker --seed 2 --nodes 9 --faults lose-shard,cold-start:leader --also rivals,history; }

step_checker_members() { checker --seed 4 --faults throttle:leader,lose-member; }

# With fewer nodes, those without a vote share their shards.
step_checker_dead_nodes() { checker --seed 4 --nodes 15 --faults dead-in-every-zone --writers 1 --readers 1; }

# Harm to several zones at once, hard requests, and documents from sources that fail.
step_checker_disasters() {
  checker --seed 3 --faults last-copy:zone,damage-every-log,damage-every-replica,recover-in-error,requests \
    --also documents --writers 1 --readers 1 --rest-ms 150
}

step_checker_slow_dials() { checker --seed 1 --nodes 9 --faults slow-dials:node,slow-dials:leader-zone; }

step_checker_late_copies() { checker --seed 1 --nodes 3 --faults late-copies --writers 1 --readers 1; }

# The quickest of crates/checker/old-seeds.sh.
step_checker_tokens() {
  HEXAD_TOKEN=hexad_checker checker --seed 5008 --faults revoke:node,revoke:leader --also tokens
}

# The upgrades that need a full stop, and the way back from them.
step_beside_old_builds() {
  needs test-build quick-build format-12-build format-15-build format-16-build
  own_cores 2
  HEXAD_OLD_BINARY=$PWD/target/format-12/debug/hexad HEXAD_FORMAT_15_BINARY=$PWD/target/format-15/debug/hexad \
    HEXAD_FORMAT_16_BINARY=$PWD/target/format-16/debug/hexad suite old_folders -- --ignored
}

# HEXAD_RDF_TESTS is a checkout of w3c/rdf-tests.
step_w3c() {
  needs test-build quick-build
  own_cores 4
  HEXAD_RDF_TESTS=$(realpath "${HEXAD_RDF_TESTS:-../shared/w3c}") \
    HEXAD_JSON_LD_TESTS=$(realpath "${HEXAD_JSON_LD_TESTS:-../shared/w3c/json-ld}") suite w3c -- --ignored --nocapture
}

# SHACL, against the W3C's core tests and against pySHACL.
step_shacl() {
  needs packages quick-build
  own_cores 2
  tests/clients/shacl.sh "$HEXAD_BINARY" "${HEXAD_RDF_TESTS:-../shared/w3c}/shacl"
}

# Awkward terms, through every way in and out.
step_round_trips() {
  needs test-build quick-build
  own_cores 2
  HEXAD_ROUND_TRIPS=300..1000 suite round_trip
}

step_large_updates() {
  needs test-build quick-build
  own_cores 4
  suite large_updates -- --ignored --test-threads 1
}

step_stalled_uploads() {
  needs test-build quick-build
  own_cores 2
  suite cut_short -- --ignored
}

# Backups on SeaweedFS, which Debian does not have. Without it and without micromamba, `clients` still tests an imitation.
step_s3() {
  needs packages quick-build
  own_cores 2
  PATH=$PATH:$PWD/target/seaweedfs/bin
  if ! command -v weed >/dev/null; then
    command -v micromamba >/dev/null || { echo "skipped: neither weed nor micromamba is installed"; return; }
    micromamba create --quiet --yes --prefix "$PWD/target/seaweedfs" --channel conda-forge seaweedfs=4.18
  fi
  tests/s3.sh "$HEXAD_BINARY"
}

# The tutorial, the recipes and the links.
step_manual() {
  needs packages quick-build
  own_cores 2
  tests/manual/run.sh "$HEXAD_BINARY"
}

# Eighty nodes with TLS on one core, whose connections are all reset.
step_cold_connections() {
  needs packages quick-build
  own_cores 4
  PYTHONPATH=tests/known_bugs python3 -B tests/known_bugs/alone/Y3-cold-connections.py "$HEXAD_BINARY"
}

# The manual's procedures, on machines that are network namespaces. This one tests the fully optimised build.
step_machines() {
  needs packages release-build
  own_cores 2
  tests/machines.sh target/release/hexad
}

# The wheel and the Debian package.
step_installing() {
  needs packages release-build
  own_cores 2
  tests/packages.sh
}
