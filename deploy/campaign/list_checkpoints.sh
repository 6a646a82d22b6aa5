#!/bin/sh
# Prints the initial state, and the step of each complete checkpoint of coupled_model.
set -eu
# Once the site has a campaign record, a missing directory is an error, as when its file system is not mounted.
ls ./*."$FARLINK_SITE".campaign > /dev/null 2>&1 || mkdir -p "checkpoints/$FARLINK_SITE"
echo 0
find "checkpoints/$FARLINK_SITE" -maxdepth 1 -type f -printf '%f\n'
