# run_in_namespaces SCRIPT ARGUMENT...: runs SCRIPT with its own network, mounts and processes, which end with it.
run_in_namespaces() {
  local options=(--net --mount --pid --fork --mount-proc --kill-child)
  [ "$(id -u)" = 0 ] || options+=(--map-root-user)
  CALDERA_IN_NAMESPACE=1 unshare "${options[@]}" bash "$@"
}

# enter_namespaces_with_binary SCRIPT BINARY: continues SCRIPT in namespaces, in a temporary directory with ./caldera.
enter_namespaces_with_binary() {
  if [ -n "${CALDERA_IN_NAMESPACE:-}" ]; then
    cd "$2"
    return
  fi
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  ln -s "$(realpath "$2")" "$directory/caldera"
  run_in_namespaces "$1" "$directory"
  exit
}

# This and the next function call the script's print_status.
exit_with_error() {
  echo "error: $1" >&2
  print_status >&2
  exit 1
}

wait_for_status() {
  for _ in $(seq 300); do
    [[ $(print_status) != *"$1"* ]] || return 0
    sleep 0.1
  done
  exit_with_error "the status never contained '$1'"
}
