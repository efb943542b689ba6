#!/bin/bash
# all.sh PROGRAM found|run [RIG...]: four rigs side by side on 32 cores for 44 s, and then the named ones' figures so far.
here=$(dirname "$(realpath "$0")"); export FW=$(realpath "$1") PX=$here/px LIMIT=44 START=3; what=$2; shift 2
[ -x "$PX" ] || gcc -O2 "$here/px.c" -o "$PX" -lm
rig() {
  local n=$1 words=$2 c=$((8 * $1)); shift 2; mkdir -p "$here/$n"; cd "$here/$n" || exit
  [ "$what" = found ] && set -- found
  IP=127.0.44.$((n + 1)) SERVER=$c-$((c + 2)) LINE=$((c + 3)) REST=$((c + 4))-$((c + 7)) python3 "$here/rig.py" r "$words" "$@" > out 2>&1
}
late=hedge=0,keep=.8,margin=500
rig 0 "old=1,$late lag=0,$late lag=2,$late share=.9,$late share=0,$late" &
rig 1 "$late keep=.8,margin=500 hedge=0 - twin=99" &
rig 2 "old=1,$late lag=0,$late lag=2,$late -" divergent_share=0.15 diverge_at=0.1 &
runs=$(cat "$here/runs" 2>/dev/null || echo 0); echo $((runs + 1)) > "$here/runs"
s=$((1 + runs % 2))
rig3() { mkdir -p "$here/3"; cp "$here/3/rows$s" "$here/3/r.rows" 2>/dev/null || rm -f "$here/3/r.rows"; SPELLS=$s rig 3 "blind stay -"; cp r.rows "rows$s"; echo "spells $s" >> out; }
rig3 2>/dev/null & wait
for n; do cat "$here/$n/out"; done
