# shellcheck shell=bash
# Part of bin/tidemark: builds a checkout. A release does not have this file.

# Lists everything that goes into the jars.
build_inputs() (
  cd "$home"
  find pom.xml mvnw .mvn examples ./*/*/pom.xml ./*/*/src/main -type f ! -path './target/*' | LC_ALL=C sort
)

remove_unused_builds() {
  local processes old
  processes=$(ps axww -o args) || return 0
  # A young build may belong to a launcher that has not started its JVM yet.
  find "$1" -mindepth 1 -maxdepth 1 -type d -mmin +10 | while read -r old; do
    [[ $processes == *"$old"* ]] || rm -rf "$old"
  done
}

is_complete() {
  local jar
  [[ -f $1/complete ]] || return 1
  while read -r jar; do
    [[ -e $jar ]] || return 1
  done < <(class_path "$1" "$2" | tr : '\n')
}

# Prints the folder of a build of the current sources, and makes it if there is none. Each version
# of the sources is built in a copy of its own, so no jar ever changes under a running process.
current_build() (
  local module=$1 builds=$home/target/builds version build
  local modules=(-pl "cluster/server,$module")
  [[ $module != */flink ]] || modules=(-Ppeer -pl "$module")
  cd "$home"
  version=$(build_inputs | tr '\n' '\0' | xargs -0 cksum | cksum | cut -d' ' -f1)
  build=$builds/${module##*/}-$version
  mkdir -p "$builds"
  if ! is_complete "$build" "$module"; then
    exec 9>"$builds/lock"
    if command -v flock >/dev/null; then flock 9; else perl -e 'flock(STDIN, 2)' <&9; fi
    if ! is_complete "$build" "$module"; then
      echo "tidemark: building; the first time this also downloads libraries" >&2
      remove_unused_builds "$builds"
      rm -rf "$build"
      mkdir "$build"
      build_inputs | tar -cf - -T - | tar -xf - -C "$build"
      (cd "$build" && ./mvnw -B -q -T 1C -Dquick -Dmaven.test.skip "${modules[@]}" -am package) \
        </dev/null >&2 || fail "the build failed"
      touch "$build/complete"
    fi
  fi
  touch "$build"
  echo "$build"
)

# Builds the checkout in place, and hands over to testing/runner.
run_tests() {
  local argument build=true full=true installer maven=() runner=()
  for argument in "$@"; do
    case $argument in
      --no-build) build=false ;;
      -P* | -Dquick) maven+=("$argument") ;;
      --minutes=*) runner+=("$argument") ;;
      --quick | --help) full=false maven+=(-Dquick) runner+=("$argument") ;;
      *) full=false runner+=("$argument") ;;
    esac
  done
  cd "$home" || exit
  if $full; then
    install_test_tools &
    installer=$!
    # A full run has the checks in CheckedBuildTest, so that no other test waits for them.
    maven+=(-Dquick)
  fi
  if $build; then
    echo "tidemark: building" >&2
    # With -q, Maven would hide the warnings that fail the build.
    ./mvnw -B -T 1C -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -DskipTests \
      ${maven[@]+"${maven[@]}"} verify || fail "the build failed"
    echo "tidemark: built in $SECONDS s" >&2
  fi
  if $full; then
    # The cache of classes saves a third of each node's start. Without it they only start more slowly.
    TIDEMARK_BUILD=$home "$home/bin/tidemark" prepare >/dev/null 2>&1 || true
    wait "$installer" || fail "what the tests need could not be installed"
    "$TEST_TOOLS/ruff/bin/ruff" check --quiet --no-cache testing/known-bugs deploy/dbt
  fi
  exec "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx512m \
    -cp "$(class_path "$home" testing/runner)" io.tidemark.runner.Runner ${runner[@]+"${runner[@]}"}
}
