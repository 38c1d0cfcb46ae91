#!/bin/sh
# Puts `prometheus` and `promtool` in the folder $1: this machine's own if it has them, and otherwise those
# of the distribution's package, unpacked. Needs no root, and changes nothing outside that folder.
set -eu
bin=$1

if prometheus=$(command -v prometheus) && promtool=$(command -v promtool) && [ "${prometheus%/*}" != "$bin" ]; then
    ln -sf "$promtool" "$prometheus" "$bin"
    exit
fi
if ! command -v apt-get >/dev/null; then
    echo "error: the tests need Prometheus; put prometheus and promtool on PATH" >&2
    exit 1
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
mkdir -p lists/partial cache
set -- -qq -o Dir::State::Lists="$scratch/lists" -o Dir::Cache="$scratch/cache" -o APT::Sandbox::User="$(id -un)"
apt-get "$@" update
apt-get "$@" download prometheus
# Newer releases package promtool apart.
apt-get "$@" download promtool 2>/dev/null || true
for package in *.deb; do dpkg-deb --extract "$package" unpacked; done
install unpacked/usr/bin/promtool unpacked/usr/bin/prometheus "$bin"
