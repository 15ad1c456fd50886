#!/usr/bin/env bash
# Installs whichever Debian 12 packages a job needs and this machine lacks.
# Usage: install-packages.sh build|night|test|lint
set -euo pipefail

build=(
  ccache cmake dpkg-dev file g++ make mold ninja-build pkg-config
  etcd-server tzdata
  libabsl-dev libaio-dev libboost-context-dev libcli11-dev libfmt-dev libgmock-dev
  libgmp-dev libgtest-dev libidn-dev liblz4-dev libmimalloc-dev libmpfr-dev libpg-query-dev libpq-dev
  libre2-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev libzstd-dev
  libxxhash-dev nlohmann-json3-dev postgresql-server-dev-15 prometheus-cpp-dev rapidjson-dev
  libcurl4-openssl-dev libpugixml-dev
)
# Debian ships pgbench with the server.
night=("${build[@]}" postgresql-15 postgresql-client-15 python3-numpy python3-psutil python3-psycopg)
test=(
  "${night[@]}" python3-pytest python3-pytest-xdist spin systemd
  default-jdk-headless libpostgresql-jdbc-java pgbouncer python3-asyncpg sysbench
  etcd-client python3-psycopg2 python3-sqlalchemy
  python3-alembic python3-django curl git
  haproxy prometheus-postgres-exporter
  e2fsprogs iproute2 nftables # For the partitions and disk faults of tests/history/run_history.py.
)
lint=("${test[@]}" clang-format-19 clang-tidy-22 flake8 mypy shellcheck)

case ${1:-} in
  build) wanted=("${build[@]}") ;;
  night) wanted=("${night[@]}") ;;
  test) wanted=("${test[@]}") ;;
  lint) wanted=("${lint[@]}") ;;
  *)
    echo "usage: $0 build|night|test|lint" >&2
    exit 2
    ;;
esac

# Debian's Node.js conflicts with one that came from elsewhere.
if [[ $1 == test || $1 == lint ]] && ! command -v npm >/dev/null; then
  wanted+=(nodejs npm)
fi

# Debian has neither an S3 server nor DuckDB.
from_conda_forge() {
  local folder program=$2 package=$3
  folder=$(dirname "$(realpath "$0")")/../build-tools/$1
  if [[ -x $folder/bin/$program ]]; then
    return
  elif command -v micromamba >/dev/null; then
    echo "Installing $package"
    micromamba create --quiet --yes --prefix "$folder" --channel conda-forge "$package"
  else
    echo "Install micromamba, or put $program on PATH, for the tests that need it." >&2
  fi
}
if [[ $1 == test || $1 == lint ]]; then
  from_conda_forge seaweedfs weed seaweedfs=4.18
  from_conda_forge duckdb duckdb duckdb-cli
fi

if ! command -v apt-get >/dev/null; then
  echo "This is not Debian. Install the equivalents of: ${wanted[*]}" >&2
  exit 0
fi

missing=()
for package in "${wanted[@]}"; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing+=("$package")
  fi
done
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}"
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -qq --yes --no-install-recommends "${missing[@]}"
