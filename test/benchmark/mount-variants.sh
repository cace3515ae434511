#!/bin/bash
# Splits the time of a sequential read through the mount, for each design. Usage: mount-variants.sh [BASE_PORT]
exec 2>&1
D=$(mktemp -d -p /dev/shm); mkdir $D/m; export COSET_CONFIG=$D/c/client.toml; TIMEFORMAT=' get %R s'
bin/coset dev start --dir $D/c --spares 0 --base-port ${1:-20000} >/dev/null
head -c 500000000 /dev/urandom | bin/coset put - genomes/big >/dev/null
for _ in 1 2; do time bin/coset get genomes/big - >/dev/null; done
for v in XCOPY=1 "XCOPY=1 XEAGER=1" "XCOPY=1 XEAGER=1 XCACHE=1" "XCOPY=1 GOMAXPROCS=8"; do
	echo "$v"; env $v bin/coset mount genomes $D/m >/dev/null & P=$!
	until mountpoint -q $D/m; do sleep .1; done
	for size in 128 32 128 1024; do
		/usr/bin/python3 - $D/m/big $size <<'END'
import os,sys,time
f=os.open(sys.argv[1],0); b=bytearray(int(sys.argv[2])<<10); t=[]; n=1
while n:
    s=time.perf_counter(); n=os.readv(f,[b]); t.append(time.perf_counter()-s)
w=sum(t); t.sort(); print(f"{sys.argv[2]}K {w:.2f}s p10/50/90", *(round(t[len(t)*q//10]*1e6) for q in (1,5,9)), end='', flush=True)
END
		sleep .1
	done
	kill $P; wait $P
done 2>&1 | sed 's/ ms / /g; s/ KB / /g'
bin/coset dev stop --dir $D/c >/dev/null; rm -rf $D
