# Sourced by the scripts that run a peer.

# Takes the cores of a server. Of the caller's affinity, sets `servers` to the first three such sets,
# with a slash between them, and `load` to the rest.
split_cores() {
  local each=$1 cpus=() range
  for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
    mapfile -t -O "${#cpus[@]}" cpus < <(seq "${range%-*}" "${range#*-}")
  done
  if ((${#cpus[@]} <= 3 * each)); then
    echo "{\"error\":\"needs $each cores for each of three servers, and more for the load\"}"
    exit 1
  fi
  local IFS=,
  servers="${cpus[*]:0:each}/${cpus[*]:each:each}/${cpus[*]:2*each:each}"
  load="${cpus[*]:3*each}"
}

# Takes a Maven project's folder.
build_if_stale() (
  cd "$1"
  if [[ ! -e target/built || -n $(find . -name target -prune -o -type f -newer target/built -print -quit) ]]; then
    rm -rf target/classes target/lib
    mvn -B -q compile >&2
    touch target/built
  fi
)
