# shellcheck shell=bash
# Part of bin/tidemark: finds a JDK.

readonly JAVA_RELEASE=25

is_jdk() {
  [[ -x $1/bin/javac ]] && grep -qsE "^JAVA_VERSION=\"${JAVA_RELEASE}[.\"]" "$1/release"
}

find_jdk() {
  local candidate on_path=''
  if command -v javac >/dev/null; then
    on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.cache/tidemark/jdk-*/lib/jvm \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  fail "found no JDK $JAVA_RELEASE. Install one (the package openjdk-$JAVA_RELEASE-jdk, or from" \
    "https://adoptium.net), or point JAVA_HOME at one."
}
