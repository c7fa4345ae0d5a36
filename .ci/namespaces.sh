# run_in_namespaces SCRIPT ARGUMENT...: runs SCRIPT with its own network, mounts and processes, which end with it.
run_in_namespaces() {
  local options=(--net --mount --pid --fork --mount-proc --kill-child)
  [ "$(id -u)" = 0 ] || options+=(--map-root-user)
  CALDERA_IN_NAMESPACE=1 unshare "${options[@]}" bash "$@"
}
