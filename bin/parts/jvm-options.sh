# shellcheck shell=bash
# Part of bin/tidemark: chooses a node's JVM options.

readonly MIB=$((1024 * 1024))
readonly SMALL_WORKER_MIB=512
readonly ZGC_MIB=4096
readonly LEAST_ZGC_HEAP_MIB=512
# A JVM rejects a class cache that was made with other values of these. Profiles of types do not pay.
readonly CACHED_OPTIONS=(-XX:+UseCompactObjectHeaders -XX:TypeProfileLevel=0)

# Prints the value of --memory in MiB, or nothing. The node itself reports a size that is invalid.
memory_mib() {
  local size=''
  while (($#)); do
    case $1 in
      --memory) size=${2:-} ;;
      --memory=*) size=${1#*=} ;;
    esac
    shift
  done
  shopt -s nocasematch
  [[ $size =~ ^([0-9]{1,15})(([kmgt])i?)?b?$ ]] || return 0
  local number=$((10#${BASH_REMATCH[1]}))
  case ${BASH_REMATCH[3]} in
    k) echo $((number / 1024)) ;;
    m) echo "$number" ;;
    g) echo $((number * 1024)) ;;
    t) echo $((number * MIB)) ;;
    *) echo $((number / MIB)) ;;
  esac
}

add_node_options() {
  local memory heap extra
  memory=$(memory_mib "$@")
  # State lives off the heap, which gets a quarter of the budget. The default budget is half the RAM.
  if [[ -n $memory ]]; then
    heap=$((memory / 4 < 128 ? 128 : memory / 4))
    options+=("-Xmx${heap}m" "-XX:MaxDirectMemorySize=${memory}m")
  else
    options+=(-XX:MaxRAMPercentage=12.5)
  fi
  if [[ -n $memory && " $* " == *\ --roles[=\ ]worker\ * ]] && ((memory <= SMALL_WORKER_MIB)); then
    add_small_worker_options
  else
    add_full_options "$memory" "${heap:-}"
  fi
  if [[ -n $memory ]] && ((memory >= ZGC_MIB)); then
    add_initial_heap "$heap" "$@"
  fi
  if grep -qsE '\[(always|madvise)\]' /sys/kernel/mm/transparent_hugepage/enabled; then
    options+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off)
    # The JVM seldom gets them for ZGC's heap, and would warn of that. The node asks by itself.
    [[ ${options[*]} != *UseZGC* ]] || options+=(-Dtidemark.hugeHeap=true)
  fi
  options+=("${CACHED_OPTIONS[@]}")
  # Without the shared statistics file, a busy disk cannot stall a collection.
  options+=(-XX:+PerfDisableSharedMem -XX:+ExitOnOutOfMemoryError)
  # Netty would record a stack trace for a sample of all buffers.
  options+=(-Dio.netty.leakDetection.level=disabled)
  read -ra extra <<<"${TIDEMARK_JAVA_OPTS:-}"
  options+=(${extra[@]+"${extra[@]}"})
}

# The node keeps ZGC's heap at this size until its load needs more.
add_initial_heap() {
  local heap=$1 initial=$(($1 / 8 < LEAST_ZGC_HEAP_MIB ? LEAST_ZGC_HEAP_MIB : $1 / 8))
  if [[ " $* " == *\ --roles[=\ ]gateway\ * || " $* " == *\ --roles[=\ ]serving\ * ]]; then
    # A spike's waiting queries would take the rest at once, and wait seconds for its page faults.
    options+=("-Xms${heap}m" -XX:+AlwaysPreTouch)
  else
    options+=("-Xms${initial}m")
    [[ " $* " != *\ --warm-up\ * ]] || options+=(-XX:+AlwaysPreTouch)
  fi
}

# One of many on a machine: few threads, and memory only as it is needed.
add_small_worker_options() {
  options+=(-XX:+UseSerialGC -Xms24m -Xmn12m -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1)
  options+=(-XX:ActiveProcessorCount=1 -Dtidemark.smallWorker=true)
  export MALLOC_ARENA_MAX=1
}

add_full_options() {
  local memory=$1 heap=$2
  # On so little CPU the optimising compiler starves a new node's epochs for half a minute.
  if [[ -n $memory ]] && ((memory <= 1024 && $(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) <= 2)); then
    options+=(-XX:TieredStopAtLevel=1)
  fi
  # With the usual inlining the compiler takes far more CPU time from a node's first minute.
  options+=(-XX:MaxInlineLevel=6 -XX:InlineSmallCode=600 -XX:FreqInlineSize=150)
  # The store's innermost loops need these inlined all the same, or they lose their registers.
  options+=(-XX:CompileCommand=quiet)
  options+=(-XX:CompileCommand=inline,io.tidemark.storage.table.{Probe::{isIn,hasWord},HashIndex::seekFrom,Row::{header,has{ShortKey,KeyWord}}})
  options+=(-XX:CompileCommand=inline,io.tidemark.storage.format.{NativeWords::{read,{load,put,copy}Short},Patch::{bytesOf,difference,apply{Word,Words},write{Word,Words,Short}}})
  options+=(-XX:CompileCommand=inline,io.tidemark.storage.{shard.ShortRows::save,memory.Native::{copyQuad,{get,put}{Long,Int},getUnsignedByte,putByte}})
  options+=(-XX:CompileCommand=inline,io.tidemark.dataflow.accumulator.Packed{Sum,Extreme}::tryAdd)
  options+=('-XX:CompileCommand=inline,io.tidemark.storage.format.Bytewise::*')
  # More passes over loops do not pay, nor do guesses about them that the next view proves wrong.
  options+=(-XX:LoopOptsCount=8 -XX:-UseProfiledLoopPredicate)
  # The C library would keep the tens of megabytes that the compiler needed for a moment.
  options+=(-XX:TrimNativeHeapInterval=5000)
  # G1 would stop queries for 5 to 50 ms about once a second. ZGC needs room to keep ahead.
  if [[ -z $memory ]] || ((memory >= ZGC_MIB)); then
    options+=(-XX:+UseZGC -XX:-ZUncommit -Dtidemark.heapLimit=true)
  else
    options+=("-Xms${heap}m" -XX:+UseG1GC -XX:MaxGCPauseMillis=10)
    # Each thread that uses the network would take its buffers from a chunk of 4 MiB, not 1.
    options+=(-Dio.netty.allocator.maxOrder=7)
  fi
}

add_prepare_options() {
  local memory collector=G1
  memory=$(memory_mib "$@")
  ((${memory:-0} < ZGC_MIB)) || collector=Z
  options+=("-XX:+Use${collector}GC" "${CACHED_OPTIONS[@]}" -XX:TieredStopAtLevel=1 -Xmx1g)
}

is_newer_than_jars() {
  local jar jars
  IFS=: read -ra jars <<<"$2"
  for jar in "${jars[@]}"; do
    [[ -f $1 && ! $jar -nt $1 ]] || return 1
  done
}

# The JVM caches only classes from jars.
use_class_cache() {
  # ZGC cannot use a cache that was made for compressed pointers.
  local name=classes mib=$((ZGC_MIB - 1))
  [[ ${options[*]} != *UseZGC* ]] || name=classes-zgc mib=$ZGC_MIB
  # A checkout that was built at another version still has that version's jar.
  local server='' jar
  for jar in "$TIDEMARK_BUILD"/cluster/server/target/tidemark-server-*.jar; do
    [[ -n $server && ! $jar -nt $server ]] || server=$jar
  done
  local jars=$server:${CLASSPATH#*:} cache=$TIDEMARK_BUILD/cluster/server/target/$name.aot
  if is_newer_than_jars "$cache" "$jars"; then
    [[ $1 != prepare ]] || exit 0
    # At its own address the file needs no changes, so all processes share its pages.
    options+=("-XX:AOTCache=$cache" -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0)
    CLASSPATH=$jars
  elif [[ $1 == prepare ]]; then
    # Linked ahead of time, every class would be loaded by every node, also those of other roles.
    options+=("-XX:AOTCacheOutput=$cache.$$" -Xlog:aot=off -XX:-AOTClassLinking)
    export TIDEMARK_LOG_LEVEL=ERROR
    CLASSPATH=$jars
    new_cache=$cache
  elif [[ -w ${cache%/*} ]]; then
    # A node without --memory uses ZGC, however small its budget turns out.
    options+=("-Dtidemark.missingCache=$cache" "-Dtidemark.missingCacheFor=$((mib * MIB))")
  fi
}

# Runs the command that makes the cache. A node may start meanwhile, and must not find half of it.
make_class_cache() {
  trap 'rm -f "$new_cache.$$"*' EXIT
  "$@"
  # A power cut must not leave an empty cache under this name, at which the JVM would crash.
  sync "$new_cache.$$"
  mv "$new_cache.$$" "$new_cache"
}
