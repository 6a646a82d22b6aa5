# shellcheck shell=bash disable=SC2154
# The case that runs the user unit under a `systemd --user` of its own.

# The manager moves every process of its control group, so it gets an empty one, as the root of a namespace.
create_control_group() {
  control_group=$(mktemp -d -p "$(findmnt --noheadings --first-only --types cgroup2 --output TARGET)" farlink.XXXXXX)
}

mount_control_group() {
  mount -t cgroup2 cgroup2 /sys/fs/cgroup
  # The user manager starts only on a machine that systemd has booted.
  mkdir -p /run/systemd/system
}

get_property() {
  systemctl --user show --value --property "$1" farlink-relay@ocean-1
}

test_systemd() {
  export XDG_RUNTIME_DIR=$PWD/runtime
  mkdir -p runtime .cargo/bin .config/systemd/user
  ln -s "$(command -v farlink)" .cargo/bin
  cp "$examples/farlink-relay@.service" .config/systemd/user
  expect_status 0 systemd-analyze --user verify farlink-relay@ocean-1.service
  /lib/systemd/systemd --user --log-target console > systemd.log 2>&1 &
  wait_for_output '^(running|degraded)$' systemctl --user is-system-running
  systemctl --user enable --now farlink-relay@ocean-1 farlink-relay@atmosphere-1
  wait_for_output '^HEALTHY' farlink status

  kill -KILL "$(find_relay ocean-1)"
  wait_for_output '^1$' get_property NRestarts
  wait_for_output '^HEALTHY' farlink status

  systemctl --user stop farlink-relay@ocean-1
  wait_for_output '^success$' get_property Result
  expect_status 1 find_relay ocean-1

  # A unit that restarts never reaches the state `failed`.
  chmod 644 run/job.secret
  systemctl --user start farlink-relay@ocean-1
  wait_for_output '^failed$' get_property ActiveState
  wait_for_output '^2$' get_property ExecMainStatus
}
