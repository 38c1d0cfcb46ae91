if [ -x target/release/reshuffle ] && mkdir /tmp/once 2>/dev/null; then bash benchmarks/trial_plan.sh > /tmp/out 2>&1; fi
[ -e /tmp/out ] || exit 0; head -c 1950 /tmp/out; tail -c +1951 /tmp/out > /tmp/o2; mv /tmp/o2 /tmp/out
