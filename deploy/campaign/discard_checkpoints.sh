#!/bin/sh
# Removes what a failed attempt of coupled_model has left after FARLINK_CHECKPOINT. Without its .part directory, a rank
# that returns from a pause cannot complete a checkpoint either.
set -eu
cd "checkpoints/$FARLINK_SITE"
rm -rf -- *.part
for step in *; do
  if [ -f "$step" ] && [ "$step" -gt "$FARLINK_CHECKPOINT" ]; then rm "$step"; fi
done
