#!/bin/bash
# profile the sender of a roofline run: ROW SIZE
target/release/reshuffle-roofline --rows $1 --sizes $2 --seconds ${3:-5} --corpus ${C:-4GB} & r=$!
python3 - $r <<'P'
import sys,time,subprocess,glob
def kids(p):
    o=[]
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try:o+=open(f).read().split()
        except OSError:pass
    return o+[y for x in o for y in kids(x)]
s=None
for _ in range(1000):
    time.sleep(.1)
    for k in kids(sys.argv[1]):
        try:
            if open(f'/proc/{k}/cmdline').read().split('\0')[1]=='sender': s=k
        except Exception:pass
    if s:break
def tx(): return int([l for l in open(f'/proc/{s}/net/dev') if 'eth0' in l][0].split()[9])
import os
while tx()<float(os.environ.get('AFTER',10e9)): time.sleep(.05)
p=subprocess.Popen(f'perf record -q -F 499 {os.environ.get("G","")} -o perf.data -p {s} sleep 3',shell=True)
o=[];a=tx();t=time.time()
for _ in range(150):
    time.sleep(.02);b=tx();u=time.time();o.append(int((b-a)*8e-9/(u-t)));a,t=b,u
print(*o);p.wait()
P
wait
