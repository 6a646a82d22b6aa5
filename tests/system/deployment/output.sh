# shellcheck shell=bash
# Assertions on the output of commands.

readonly TIMEOUT_SECONDS=60

# Repeats a command until a line of its output matches the extended regular expression $1.
wait_for_output() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until "${@:2}" > output 2>&1 || true; grep -Eq -- "$1" output; do
    ((SECONDS < deadline)) || report_mismatch "$1"
    sleep 0.2
  done
}

# Checks the output of the last command that `wait_for_output` or `expect_status` ran.
expect_output() {
  grep -Eq -- "$1" output || report_mismatch "$1"
}

reject_output() {
  ! grep -Eq -- "$1" output || report_mismatch "no match of $1"
}

expect_status() {
  local status=0
  "${@:2}" > output 2>&1 || status=$?
  ((status == $1)) || report_mismatch "exit status $1, not $status"
}

report_mismatch() {
  printf 'expected "%s" in:\n%s\n' "$1" "$(tail -n 40 output)" >&2
  return 1
}
