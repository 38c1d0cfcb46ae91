# `make test` needs only Rust, Python and iproute2, and installs the rest.

PYTHON ?= python3
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))

# PyTorch is gigabytes, so all checkouts share one copy of the tools. Each has a light environment of its
# own that sees those, and adds the checkout's package and program.
TOOLS := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/reshuffle/venv
TOOLS_READY := $(TOOLS)/ready-$(firstword $(shell cksum requirements-dev.txt))
VENV := $(TARGET)/venv
COMPARE_VENV := $(TARGET)/compare-venv
SITE_PACKAGES := -c 'import sysconfig; print(sysconfig.get_path("purelib"))'

define light-venv
	$(TOOLS)/bin/python -m venv --without-pip $(1)
	{ echo $(CURDIR)/python; echo "import site; site.addsitedir('$$($(TOOLS)/bin/python $(SITE_PACKAGES))')"; } \
		> "$$($(1)/bin/python $(SITE_PACKAGES))/checkout.pth"
endef

export PATH := $(VENV)/bin:$(TOOLS)/bin:$(PATH):/usr/sbin:/sbin
# Otherwise PyO3 looks for one, and is built again whenever PATH changes.
ifneq ($(wildcard $(TOOLS)/bin/python),)
export PYO3_PYTHON := $(TOOLS)/bin/python
endif

.PHONY: bench-cold-start bench-idle bench-rows test tools build lint test-rust test-python test-root test-slow test-bugs root-tools check-promises churn manifest-lives faults sweep model planted-bugs fuzz roofline bench-worker fabric fabric-job fabric-table fabric-peers compare compare-tools loader-cpu read-rates test-nccl test-schedulers develop format wheel

SIDE_BY_SIDE := $(shell [ "$$(nproc)" -lt 16 ] || echo --jobs 3 --output-sync=target --keep-going)

# On a new machine the download and the build take minutes each, so they run side by side. So do the suites,
# unless there are too few cores to spare.
test: | $(TOOLS)/bin/pip
	$(MAKE) --no-print-directory --jobs 2 tools build
	$(MAKE) --no-print-directory develop
	$(MAKE) --no-print-directory --assume-old develop $(SIDE_BY_SIDE) lint test-rust test-python

tools: $(TOOLS_READY) $(TOOLS)/bin/prometheus $(TOOLS)/streaming

# One build serves the Rust tests, the Python tests and the wheel's, as long as no dev-dependency turns on a
# feature of a crate that the program uses. Cargo would take make's limit on jobs for its own.
build: | $(TOOLS)/bin/pip
	env -u MAKEFLAGS cargo build --workspace --all-targets

lint: $(TOOLS_READY)
	{ cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	env -u MAKEFLAGS cargo clippy --workspace --all-targets -- -D warnings
	$(TOOLS)/bin/ruff format --check
	$(TOOLS)/bin/ruff check
	$(TOOLS)/bin/mypy

test-rust:
	env -u MAKEFLAGS cargo test --workspace --no-fail-fast

# One file or test: make test-python PYTEST_ARGS='tests/test_client.py -k timeout'
PYTEST_ARGS ?= --numprocesses auto --maxschedchunk 1
# With the tests of `make test-root` in the same run: make test WITH_ROOT=1
test-python: develop tools $(if $(WITH_ROOT),root-tools)
	$(VENV)/bin/python -m pytest -m '$(if $(WITH_ROOT),,not root and )not slow' $(PYTEST_ARGS)
	@echo 'Not run here: $(if $(WITH_ROOT),,the tests that need root (make test-root) and )the slowest tests (make test-slow).'

# These mount file systems, act as other users and cut networks, all in namespaces of their own.
test-root: root-tools develop tools
	$(VENV)/bin/python -m pytest -m 'root and not slow' $(PYTEST_ARGS)

test-slow: root-tools develop tools
	$(VENV)/bin/python -m pytest -m slow $(PYTEST_ARGS)

# The scripts of tests/bugs, which `make test-slow` runs too. Some judge a wait, so few run at once.
test-bugs: root-tools develop tools
	$(VENV)/bin/python -m pytest -m slow tests/test_open_bugs.py --numprocesses 6

ROOT_PACKAGES := btrfs-progs e2fsprogs iproute2 nftables strace util-linux xfsprogs
root-tools:
	@[ "$$(id -u)" = 0 ] || { echo 'This needs root.' >&2; exit 1; }
	[ "$$(dpkg-query --show --showformat '$${Status}\n' $(ROOT_PACKAGES) | grep -c 'ok installed')" = $(words $(ROOT_PACKAGES)) ] || \
		{ apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends $(ROOT_PACKAGES); }

# A longer fault run: make faults ARGS='--scheme ring --seed 7 --passes 5'
faults: develop
	PYTHONPATH=tests $(VENV)/bin/python -m faults.run $(ARGS)

# Every promise, from outside. Needs root: make check-promises ARGS='--transport relay --etcd --seed 7'
check-promises: root-tools develop
	$(VENV)/bin/python tests/promise_check/run.py $(ARGS)

# An elastic torchrun whose machines fail at random: make churn ARGS='--seed 7 --minutes 60'
churn: develop
	PYTHONPATH=tests $(VENV)/bin/python -m churn $(ARGS)

# Random lives of one manifest: make manifest-lives ARGS='--seeds 1000:1300 --shrink'
# Short ones with each request failing in turn: ARGS='--faults --seeds 0:500'
# Ones that an earlier release begins: ARGS='--old-program VENV/bin'
manifest-lives: develop
	PYTHONPATH=tests $(VENV)/bin/python -m manifest_lives $(ARGS)

# DDP, an elastic resume, Lightning and Accelerate under NCCL. Needs one GPU.
test-nccl: develop
	$(VENV)/bin/python tests/nccl_check.py

# The Slurm script on a real Slurm, and the units under a real systemd. Needs root and Debian.
test-schedulers: develop
	tests/schedulers.sh
	tests/systemd.sh

# 100,000 simulated jobs under faults. Others: make sweep ARGS='--from 100000 --seeds 500000'
sweep:
	cargo run --profile sweep -p reshuffle-sim -- sweep $(ARGS)

# The exhaustive models of the ballot and the fence, and the simulation of a launch's head, further than `make test` takes them.
model:
	cargo test --profile sim -p reshuffle-agreement --test model -- --ignored --nocapture in_a_deeper_search
	cargo test --profile sim -p reshuffle-launch --lib -- --ignored --nocapture --skip a_slow_fetch

# With the fault run too: make planted-bugs ARGS='--fault-runs 3'
planted-bugs: $(TOOLS_READY)
	$(TOOLS)/bin/python tests/planted_bugs.py $(ARGS)

# Needs a nightly toolchain and cargo-fuzz. Longer: make fuzz SECONDS_EACH=3600
SECONDS_EACH ?= 180
fuzz: $(addprefix fuzz-,$(basename $(notdir $(wildcard fuzz/targets/*.rs))))

fuzz-%:
	cargo run --profile sim -p reshuffle-sim -- examples $* fuzz/corpus/$*
	cargo +nightly fuzz run --debug-assertions --sanitizer none $* -- -max_total_time=$(SECONDS_EACH) \
		-max_len=200000 -malloc_limit_mb=64 -timeout=20 -print_final_stats=1

# One real worker at full size, on 25 GB of disk: make bench-worker ARGS='--dir /mnt/nvme --json'
bench-worker:
	cargo build --release -p reshuffle -p reshuffle-roofline
	$(TARGET)/release/reshuffle-roofline full-size $(ARGS)

# Each role against its bare loop. Some of them: make roofline ARGS='--rows multicast_sender --sizes 1MB --json'
roofline:
	cargo build --release -p reshuffle -p reshuffle-roofline
	@$(TARGET)/release/reshuffle-roofline $(ARGS)

# The test of a network, on a bridge with a namespace for each worker: make fabric ARGS='--workers 240'
fabric:
	cargo build --release -p reshuffle
	PATH="$(TARGET)/release:$$PATH" $(PYTHON) benchmarks/fabric.py $(ARGS)

# A whole job there, over multicast: make fabric-job ARGS='--workers 240 --samples 57600'
# Some standard jobs: make fabric-table ARGS='scaled uncoded'
# Workers that copy from each other: make fabric-peers ARGS='--workers 60 --samples 14400 --wipe w7'
fabric-job fabric-table fabric-peers:
	cargo build --release -p reshuffle -p reshuffle-python
	install $(TARGET)/release/libreshuffle_native.so python/reshuffle/_native.abi3.so
	PATH="$(TARGET)/release:$$PATH" PYTHONPATH=python $(PYTHON) benchmarks/$(subst -,_,$@).py $(ARGS)

# Text in Parquet, and a loader's pace on rows: make bench-rows ARGS='--text /data/english'
bench-rows: develop tools
	cargo build --release -p reshuffle -p reshuffle-python
	install $(TARGET)/release/libreshuffle_native.so python/reshuffle/_native.abi3.so
	PATH="$(TARGET)/release:$$PATH" $(VENV)/bin/python benchmarks/rows.py $(ARGS)

# How long real PyTorch trainers wait, with and without restarts: make bench-idle ARGS='--rows steady'
bench-idle: $(TOOLS_READY)
	cargo build --release -p reshuffle -p reshuffle-python
	$(call light-venv,$(VENV))
	install $(TARGET)/release/libreshuffle_native.so python/reshuffle/_native.abi3.so
	PATH="$(TARGET)/release:$$PATH" $(VENV)/bin/python -m benchmarks.idle $(ARGS)

# Against other loaders, as in docs/benchmarks.md: make compare ARGS='--workers 32 --runs 1'
# Streaming wants an older numpy, so it gets an environment apart. Naming torch's version keeps pip from
# fetching a second one.
compare: compare-tools
	PATH="$(TARGET)/release:$$PATH" $(COMPARE_VENV)/bin/python -m benchmarks.compare $(ARGS)

# From a launch to the end of epoch 0, with the corpus in a store: make bench-cold-start ARGS='--machines 8'
bench-cold-start: compare-tools
	PATH="$(TARGET)/release:$$PATH" $(COMPARE_VENV)/bin/python -m benchmarks.cold_start $(ARGS)

# A loader process's CPU for a sample, against LitData's.
loader-cpu: compare-tools
	PATH="$(TARGET)/release:$$PATH" $(COMPARE_VENV)/bin/python -m benchmarks.compare.loader_cpu $(ARGS)

# One trainer's samples a second against other loaders', from a warm page cache and a cold one.
read-rates: compare-tools
	PATH="$(TARGET)/release:$$PATH" $(COMPARE_VENV)/bin/python -m benchmarks.compare.read_rates $(ARGS)

compare-tools: $(TOOLS_READY)
	cargo build --release -p reshuffle -p reshuffle-python
	install $(TARGET)/release/libreshuffle_native.so python/reshuffle/_native.abi3.so
	$(call light-venv,$(COMPARE_VENV))
	$(COMPARE_VENV)/bin/python -m pip install --quiet --no-cache-dir -r benchmarks/compare/requirements.txt \
		"$$($(TOOLS)/bin/python -m pip freeze | grep ^torch==)" litdata==0.2.78 blake3

# Afterwards target/venv/bin holds `reshuffle`, and a `python` that imports this checkout's package.
develop: $(TOOLS_READY)
	cargo build --workspace
	$(call light-venv,$(VENV))
	ln -sfn $(TOOLS)/streaming $(VENV)/streaming
	install $(TARGET)/debug/libreshuffle_native.so python/reshuffle/_native.abi3.so
	install $(addprefix $(TARGET)/debug/,reshuffle reshuffle-roofline libreshuffle_test_disk.so \
		libreshuffle_test_names.so) $(VENV)/bin

format: $(TOOLS_READY)
	cargo fmt --all
	$(TOOLS)/bin/ruff format
	$(TOOLS)/bin/ruff check --fix
	$(TOOLS)/bin/python docs/python_api.py > docs/python-api.md

# A manylinux wheel in dist/, which installs with no Rust. Maturin audits only the extension, so auditwheel
# then checks the program too.
GLIBC ?= 2.17
WHEEL_VENV := $(TARGET)/wheel-venv
wheel:
	$(PYTHON) -m venv $(WHEEL_VENV)
	$(WHEEL_VENV)/bin/pip install --quiet --no-cache-dir --requirement requirements-wheel.txt
	rm -f dist/reshuffle-*.whl
	PATH="$(WHEEL_VENV)/bin:$$PATH" pip wheel --no-deps --no-build-isolation --config-settings glibc=$(GLIBC) \
		--wheel-dir dist .
	$(WHEEL_VENV)/bin/auditwheel show dist/reshuffle-*.whl | grep '"manylinux_$(subst .,_,$(GLIBC))_'

$(TOOLS)/bin/prometheus: | $(TOOLS_READY)
	tests/install-prometheus.sh $(TOOLS)/bin

# Tests use only Streaming's writer and reader. Its dependencies would take gigabytes, and change numpy.
$(TOOLS)/streaming: | $(TOOLS_READY)
	$(TOOLS)/bin/python -m pip install --no-cache-dir --no-deps --target $@ -r benchmarks/compare/requirements.txt

$(TOOLS)/bin/pip:
	$(PYTHON) -m venv $(TOOLS)

$(TOOLS_READY): | $(TOOLS)/bin/pip
	$(TOOLS)/bin/python -m pip install --no-cache-dir --requirement requirements-dev.txt
	touch $@
