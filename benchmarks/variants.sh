#!/bin/bash
# Times one variant of a worker, as the environment chooses it: variants.sh job, or variants.sh ROWS
R=${R:-target/release}
if [ $1 = job ]; then
    TMPDIR=/dev/shm $R/reshuffle bench --workers 16 --samples ${N:-8000} --sample-size 1MB --epochs 6 --json ${@:2} 2>/dev/null | python3 -c '
import json, sys
it = json.load(sys.stdin)
print("job", *(round(e["period_s"], 2) for e in it["epochs"]), {k: [round(x if x < 1e5 else x / 1e6) for x in v.values()] for k, v in it["usage"].items() if k != "master"})'
else
    $R/reshuffle-roofline --rows $1 --sizes 1MB --seconds 1.5 --corpus 2GB ${@:2} 2>&1 | tail -n +2 | tr -s ' ' | sed 's/ 1000000//; s/ CPU s.GB//; s/worker_//'
fi
