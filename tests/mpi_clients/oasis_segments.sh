#!/bin/sh
# One site of the OASIS tutorial under `farlink launch`, as two segments. The arguments are the launcher.
# A segment reads the restart files of the one before, and overwrites them, so it runs in a copy.
set -eu
for segment in $(seq $((FARLINK_CHECKPOINT + 1)) 2); do
  rm -rf work "segments/$segment"
  cp -r "segments/$((segment - 1))" work
  rm -f work/FRECV*.nc work/FSEND*.nc
  # The fault: a rank gets SIGXFSZ halfway through its output.
  file_size_limit=unlimited
  [ "$FARLINK_SITE $FARLINK_ATTEMPT $segment" != "ocean 1 2" ] || file_size_limit=20000000
  (cd work && "$@" farlink exec -- prlimit --fsize=$file_size_limit --core=0 "./$FARLINK_SITE")
  # OASIS aborts with exit status 0.
  grep -q 'SUCCESSFUL RUN' work/debug.0?.000000
  mv work "segments/$segment"
done
