# shellcheck shell=bash
# What bin/test and bin/check share. The project is built once, and each group of tests then runs
# in a Maven process of its own, so that no module's tests wait for those of the module below it.

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." || exit
# shellcheck source=cli/src/dist/libexec/toolchain.sh
source cli/src/dist/libexec/toolchain.sh
find_jdk "$PWD/.tools"

# Prints the modules, each after its dependencies.
list_modules() {
  sed -n 's#.*<module>\(.*\)</module>.*#\1#p' pom.xml
}

# Usage: build_project PROFILES [MAVEN_ARGUMENT...]
build_project() {
  local start_marker=$PWD/.tools/build.started
  mkdir -p .tools
  touch "$start_marker"
  run_maven "$PWD/.tools" --quiet --threads 4 -DskipTests --activate-profiles "$@" package
  # bin/lantern would otherwise build again.
  mv "$start_marker" cli/target/lantern/.built
}

# Usage: run_test_group NAME MODULE MAVEN_ARGUMENT... Changes no built file.
run_test_group() {
  local name=$1 module=$2 log_file=target/test-logs/$1.log start_seconds=$SECONDS
  shift 2
  mkdir -p target/test-logs
  # Maven finds another module's classes only after that module's compile phase.
  if run_maven "$PWD/.tools" --projects "$module" --also-make -Dprotobuf.skip=true \
    -Dmaven.resources.skip=true -Dmaven.main.skip=true compile "$@" >"$log_file" 2>&1 </dev/null &&
    grep -E 'Tests run: [1-9][0-9]*, .*Skipped: [0-9]+$' "$log_file"; then
    echo "PASSED $name in $((SECONDS - start_seconds)) s"
  else
    grep -F '[ERROR]' "$log_file" | cut -c 1-500 | head -n 80
    echo "FAILED $name in $((SECONDS - start_seconds)) s; see $log_file"
    return 1
  fi
}

# Usage: wait_for_jobs PROCESS_ID... Waits for all, and fails if any has failed.
wait_for_jobs() {
  local process_id exit_status=0
  for process_id in "$@"; do
    wait "$process_id" || exit_status=1
  done
  return $exit_status
}

# Usage: run_unit_tests MODULE...
run_unit_tests() {
  local module process_ids=()
  for module in "$@"; do
    [[ -d $module/src/test ]] || continue
    (
      # Tests on simulated time take every core, and must not delay those on real timers.
      if grep -q '<test.parallel>true' "$module/pom.xml"; then
        renice -n 19 "$BASHPID" >/dev/null
      fi
      run_test_group "$module" "$module" surefire:test "-Dtest=dev/lantern/$module/**/*Test"
    ) &
    process_ids+=($!)
  done
  wait_for_jobs "${process_ids[@]}"
}

# Usage: run_cluster_tests NAME CLASSES MAVEN_ARGUMENT...
run_cluster_tests() {
  local name=$1 classes=$2
  shift 2
  # Failsafe adds its results to an existing summary.
  rm -f "cli/target/failsafe-reports/$name-summary.xml"
  run_test_group "$name" cli failsafe:integration-test failsafe:verify "-Dit.test=$classes" \
    "-Dlantern.testGroup=$name" "$@"
}
