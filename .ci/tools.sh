# Installs the tools of the checks. Concurrent stages may call these functions. Source it in the root of the checkout.

# Python environments, other programs and cross toolchains. They are kept between runs, outside the checkout.
TOOL_DIRECTORY=${CALDERA_CI_TOOLS:-${XDG_CACHE_HOME:-$HOME/.cache}/caldera-ci}
TARGET_DIRECTORY=${CARGO_TARGET_DIR:-$PWD/target}
MIN_RUST_VERSION=1.94.0
mkdir -p "$TOOL_DIRECTORY"

# acquire_lock NAME: holds the lock until the calling subshell ends.
acquire_lock() {
  exec 9>"$TOOL_DIRECTORY/$1.lock"
  flock 9
}

run_as_root() {
  if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

# install_packages PROGRAM PACKAGE...: installs the Debian packages unless the program is in PATH.
install_packages() (
  command -v "$1" >/dev/null && return
  acquire_lock apt
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${@:2}"
)

# extract_package PACKAGE: unpacks one Debian package into the directory PACKAGE, without its dependencies or scripts.
extract_package() (
  acquire_lock apt
  [ ! -d "$TOOL_DIRECTORY/$1" ] || return 0
  run_as_root apt-get update -qq
  cd "$(mktemp -d "$TOOL_DIRECTORY/$1.XXXXXX")"
  trap 'rm -rf "$PWD"' EXIT
  apt-get download -qq "$1"
  dpkg-deb --extract ./*.deb files
  mv files "$TOOL_DIRECTORY/$1"
)

# install_conda_packages NAME PACKAGE...: creates the environment NAME, unless it already has exactly these packages.
install_conda_packages() (
  local prefix=$TOOL_DIRECTORY/$1
  shift
  acquire_lock conda
  [ "$(cat "$prefix/.packages" 2>/dev/null)" != "$*" ] || return 0
  rm -rf "$prefix"
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$@"
  echo "$*" >"$prefix/.packages"
)

# activate_environment NAME REQUIREMENTS_FILE [PACKAGE...]
activate_environment() {
  PATH=$TOOL_DIRECTORY/$1/bin:$PATH
  (
    acquire_lock "$1"
    [ -x "$TOOL_DIRECTORY/$1/bin/pip" ] || python3 -m venv "$TOOL_DIRECTORY/$1"
    "$TOOL_DIRECTORY/$1/bin/pip" install --quiet --disable-pip-version-check --no-cache-dir --requirement "${@:2}"
  )
}
