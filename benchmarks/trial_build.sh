(python3 -m venv /tmp/v; /tmp/v/bin/pip -q install numpy pytest) &
for d in ../start .; do (cd $d; cargo build --release -p reshuffle -p reshuffle-roofline -p reshuffle-python 2>&1 | tail -1
cp target/release/libreshuffle_native.so python/reshuffle/_native.abi3.so) & done; wait
