#!/bin/bash
# all.sh PROGRAM found|run: three rigs side by side on 32 cores for 44 s, and then their figures so far.
here=$(dirname "$(realpath "$0")"); FW=$(realpath "$1"); export FW PX=$here/px LIMIT=44 START=3; what=$2
[ -x "$PX" ] || gcc -O2 "$here/px.c" -o "$PX" -lm
rig() {
  local n=$1 name=$2 words=$3; shift 3; mkdir -p "$here/$n"; cd "$here/$n" || exit
  [ "$what" = found ] && set -- found
  IP=127.0.44.$((n + 1)) python3 "$here/rig.py" "$name" "$words" "$@" > out 2>&1
}
was=keep=.8,margin=500,median=1
STORM=1 SERVER=0-3 LINE=4 REST=5-7 rig 0 r "old=1,hedge=0,$was hedge=0,$was $was median=1 -" txs_per_block=4000 &
DIRECT=1 SERVER=8-15 LINE=8 REST=8-15 rig 1 r "old=1,hedge=0,$was hedge=0,$was -" validators=150 txs_per_block=4000 &
runs=$(cat "$here/runs" 2>/dev/null || echo 0); echo $((runs + 1)) > "$here/runs"; s=$((1 + (runs % 3 == 0)))
SPELLS=$s SERVER="16-19 20-23 24-27" LINE=28 REST=29-31 rig 2 "r$s" "blind stay -" validators=24 &
wait; cat "$here"/[012]/out; echo "spells $s"
