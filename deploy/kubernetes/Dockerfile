# From the root of a clone: docker build -f deploy/kubernetes/Dockerfile -t REGISTRY/trainer .

FROM rust:1.93-bookworm AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-pip python3-venv
WORKDIR /source
COPY . .
RUN pip3 wheel --no-deps --no-cache-dir --wheel-dir /wheels .

FROM python:3.12-slim-bookworm
COPY --from=build /wheels /wheels
RUN pip install --no-cache-dir "$(echo /wheels/reshuffle-*.whl)[torch]" && useradd --create-home --uid 1000 trainer
WORKDIR /home/trainer
# Your own training code goes here.
COPY examples examples
USER 1000
