#!/bin/sh
# Prints the initial state, and the step of each complete checkpoint of coupled_model.
set -eu
mkdir -p "checkpoints/$FARLINK_SITE"
echo 0
find "checkpoints/$FARLINK_SITE" -maxdepth 1 -type f -printf '%f\n'
