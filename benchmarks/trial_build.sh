which perf || (apt-get update -qq; apt-get install -y -qq linux-perf) >/dev/null &
(python3 -m venv /tmp/v; /tmp/v/bin/pip -q install numpy pytest) &
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_OPT_LEVEL=2 cargo build --release -p reshuffle -p reshuffle-roofline -p reshuffle-python 2>&1 | tail -1
cp target/release/libreshuffle_native.so python/reshuffle/_native.abi3.so; wait
