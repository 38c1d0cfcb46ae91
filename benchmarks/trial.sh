#!/bin/bash
# Runs the worker's row with each of the settings of an experiment: trial.sh ROW SIZE CORES 'X_A=1 X_B=2' ...
row=$1 size=$2 cores=$3; shift 3
for settings; do
  echo -n "$cores $settings: " | sed s/X_//g
  env X_QUICK=1 $settings reshuffle-roofline --rows $row --sizes $size --seconds ${T:-2} --corpus 1GB --cores $cores | tail -1 | sed 's| CPU s/GB,||' &
  if [ -n "$PERF" ]; then
    sleep $PERF; perf record -q -g -o /tmp/p -F 1500 -p $(pgrep -f "^[^ ]*reshuffle worker.*--name w0" | head -1) -- sleep 2; wait
    perf script -i /tmp/p -F comm,ip,sym 2>/dev/null | awk 'BEGIN{RS="";FS="\n"}{split($1,c," ");split($2,l," ");s="";for(i=2;i<=NF;i++){split($i,f," ");if(f[2]~/^(__x64_sys|asm_exc_page|asm_sysvec)/)s=f[2]};n++;A[c[1]" "s]++;B[c[1]" "s" "substr(l[2],1,30)]++}END{for(k in A)printf "A %.1f %s\n",100*A[k]/n,k;for(k in B)printf "B %.1f %s\n",100*B[k]/n,k}' | sed s/__x64_sys_// | sort -k1,1 -k2,2rn | awk '$2>=0.6'
  fi
  wait
done
