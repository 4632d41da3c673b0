# shellcheck shell=bash
# Part of bin/tidemark: installs what the tests need, where it is missing. A release does not have
# this file. Programs come from Debian's packages, or from conda-forge into ~/.cache/tidemark.

readonly TEST_TOOLS=${HOME:-}/.cache/tidemark

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

install_packages() {
  command -v apt-get >/dev/null || fail "the tests need what Debian has as: $*." \
    "Install that, or run only those that need a JDK with: bin/tidemark test --quick"
  echo "tidemark: installing $*" >&2
  [[ ${package_lists_fetched:-} ]] || as_root apt-get update -qq >&2
  package_lists_fetched=true
  as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >&2
}

# Takes the name of a folder, a program that it must have, and the packages.
install_from_conda() {
  local prefix=$TEST_TOOLS/$1 program=$2
  shift 2
  [[ ! -x $prefix/$program ]] || return 0
  command -v micromamba >/dev/null || fail "the tests need micromamba (https://mamba.readthedocs.io)" \
    "to install $*. Or run only those that need a JDK with: bin/tidemark test --quick"
  echo "tidemark: installing $* in $prefix" >&2
  micromamba create -y -q -p "$prefix" -c conda-forge "$@" >&2
}

install_jdk() {
  ! (find_jdk) >/dev/null 2>&1 || return 0
  # Debian has JDK 25 from release 13 on. Before that, conda-forge does.
  if ! command -v apt-get >/dev/null || ! install_packages "openjdk-$JAVA_RELEASE-jdk-headless"; then
    install_from_conda "jdk-$JAVA_RELEASE" lib/jvm/bin/javac "openjdk=$JAVA_RELEASE"
  fi
}

install_test_tools() {
  local postgres=/usr/lib/postgresql/15/bin
  [[ -x $postgres/postgres && -x $postgres/pgbench ]] || install_packages postgresql-15
  [[ -x $postgres/psql ]] || install_packages postgresql-client-15
  command -v spin >/dev/null || install_packages spin gcc libc6-dev
  command -v python3 >/dev/null || install_packages python3
  command -v curl >/dev/null || install_packages curl
  command -v patch >/dev/null || install_packages patch
  command -v chromedriver >/dev/null || install_packages chromium chromium-driver

  # The clients that DriversTest runs.
  install_from_conda drivers bin/python python=3.13 psycopg2=2.9 psycopg=3.2 asyncpg=0.31 sqlalchemy=2.1
  command -v npm >/dev/null || install_packages nodejs npm
  [[ -d $TEST_TOOLS/drivers/node_modules/pg ]] || npm install --silent --prefix "$TEST_TOOLS/drivers" pg@8.23.1

  # MigrationToolsTest runs TypeORM, and DbtTest dbt.
  [[ -d $TEST_TOOLS/typeorm/node_modules/typeorm ]] ||
    npm install --silent --prefix "$TEST_TOOLS/typeorm" typeorm@1.1.4 pg@8.23.1
  install_from_conda dbt bin/dbt python=3.10 dbt-core=1.11.7 psycopg2=2.9

  # The S3 server that ContinuousBackupTest runs.
  install_from_conda s3 bin/minio minio-server=2025.01.20

  # ChartTest renders the Helm chart.
  install_from_conda helm bin/helm kubernetes-helm=4.2

  # The reproductions of the known bugs are partly in Python.
  install_from_conda ruff bin/ruff ruff=0.16
}
