# shellcheck shell=bash disable=SC2154 # .ci/run sets $logs and $current_step.
# When a step of .ci/run begins, and on which cores.
#
# Builds come first, on all cores. Tests on real processes have limits on time, so they wait until no build runs, and
# then each has cores that no other such step uses. Simulations have no such limits, so they run on any core, but only
# while its owner leaves it idle (journal/quick-ci.md).
#
# Each step is a process. They agree through files in $logs: STEP.lock is held while a step runs, STEP.outcome is its
# row of the final table, cores/N exists while core N has an owner, and queue/ has the steps that wait for cores.
# Builds share builds.lock. Descriptor 8 is the runner's own output.

# Far more than any step takes on two cores. It turns a hang into a failure whose output is shown.
STEP_TIME_MAX=75m

# needs STEP...: runs these steps unless they have run. If one fails, the calling step is skipped.
needs() {
  if ! printf '%s\n' "$@" | xargs --max-args 1 .ci/run --once; then
    touch "$logs/$current_step.skipped"
    exit 1
  fi
  restart_clock
}

# all_cores [NICENESS]: the step is a build, which no step with cores of its own runs beside.
all_cores() {
  exec 6>"$logs/builds.lock"
  flock --shared 6
  renice --priority "${1:-0}" --pid $$ >/dev/null
}

# own_cores COUNT: waits until no build runs, and then takes cores.
own_cores() {
  touch "$(place_in_queue)"
  flock "$logs/builds.lock" true
  sleep 1 # For the steps that needed the last build to join the queue.
  take_cores "$1"
}

# Steps get their cores in the order of .ci/steps.sh, so that the longest can go first.
place_in_queue() { echo "$logs/queue/$(all_steps | awk -v step="$current_step" '$0 == step { printf "%03d", NR }')"; }

# take_cores COUNT: waits until so many cores have no owner, or all if there are fewer, and keeps the step to them.
take_cores() {
  local all free=() core count place queue
  mapfile -t all < <(tr , '\n' <<<"$CI_CORES" | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
  count=$(($1 < ${#all[@]} ? $1 : ${#all[@]}))
  place=$(place_in_queue)
  touch "$place"
  until
    {
      flock 9
      queue=("$logs"/queue/*) free=()
      for core in "${all[@]}"; do [[ -e $logs/cores/$core ]] || free+=("$core"); done
      free=("${free[@]:0:count}")
      [[ ${queue[0]} == "$place" && ${#free[@]} == "$count" ]] && (cd "$logs/cores" && touch "${free[@]}") && rm "$place"
    } 9>"$logs/cores.lock"
  do sleep 0.3; done
  echo "${free[@]}" >"$logs/$current_step.cores"
  taskset --cpu-list --pid "$(IFS=, && echo "${free[*]}")" $$ >/dev/null
  restart_clock
}

# spare_cores: from now on, the step gives way at once to any ordinary process.
spare_cores() { chrt --idle --pid 0 $$; }

# A step's times leave out its waiting, and the steps that it needed.
restart_clock() {
  times >"$logs/$current_step.times"
  echo "$EPOCHSECONDS $(children_seconds "$logs/$current_step.times")" >"$logs/$current_step.began"
}

# The CPU time of a shell's children, from a file with the output of `times`.
children_seconds() { awk -F '[ms ]+' 'NR == 2 { print int(60 * ($1 + $3) + $2 + $4) }' "$1"; }

# Runs a step, or waits for whoever is running it. Fails unless it passed.
run_once() {
  local step=$1 outcome=passed began cpu_before
  exec 9>"$logs/$step.lock"
  flock 9
  if [[ ! -e $logs/$step.outcome ]]; then
    echo "$EPOCHSECONDS 0" >"$logs/$step.began"
    # The step that needs this one may have its own cores already.
    taskset --cpu-list "$CI_CORES" timeout --verbose --kill-after 10s "$STEP_TIME_MAX" \
      .ci/run --body "$step" </dev/null >"$logs/$step.log" 2>&1 9>&- &
    echo $! >"$logs/$step.pid"
    wait $! || outcome=FAILED
    rm "$logs/$step.pid"
    [[ ! -e $logs/$step.cores ]] || (cd "$logs/cores" && xargs rm <"../$step.cores")
    [[ ! -e $logs/$step.skipped ]] || outcome=skipped

    read -r began cpu_before <"$logs/$step.began"
    times >"$logs/$step.times"
    echo "$step $outcome $((began - CI_BEGAN)) $((EPOCHSECONDS - began))" \
      $(($(children_seconds "$logs/$step.times") - cpu_before)) >"$logs/$step.outcome"
    {
      flock 7
      printf '\n=== %s %s, in %d s\n' "$step" "$outcome" $((EPOCHSECONDS - began))
      [[ $outcome != passed ]] || cat "$logs/$step.log"
    } >&8 7>"$logs/output.lock"
  fi
  grep -q ' passed ' "$logs/$step.outcome"
}

# `timeout` gives each step a process group, which Ctrl-C does not reach, and passes a signal on to all of it.
stop_steps() {
  { jobs -p && cat "$logs"/*.pid; } 2>/dev/null | xargs --no-run-if-empty kill 2>/dev/null || true
}

fail() {
  echo "error: $1" >&2
  exit 2
}
