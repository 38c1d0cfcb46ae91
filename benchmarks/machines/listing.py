"""What a `synthetic:` corpus must hold, worked out apart from the program that is being checked."""

import hashlib
import math

import numpy

PREFIX = "synthetic:"
STEP = 0x9E3779B97F4A7C15


def synthetic_settings(corpus: str) -> tuple[int, int, float, int]:
    """Its samples, mean size, sigma and seed."""
    given = {"sigma": "0", "seed": "0"} | dict(it.split("=") for it in corpus.removeprefix(PREFIX).split(","))
    return int(given["samples"]), int(given["size"]), float(given["sigma"]), int(given["seed"])


def synthetic_listing(corpus, part, parts):
    """One of so many parts of {key: [size, hash]}, as checker.py takes it. Empty for any other corpus."""
    if not corpus.startswith(PREFIX):
        return {}
    samples, mean_bytes, sigma, seed = synthetic_settings(corpus)
    listing = {}
    for number in range(part, samples, parts):
        size = log_normal_size(mean_bytes, sigma, (number + 0.5) / samples)
        (content,) = contents(seed, numpy.array([number], "<u8"), size)
        listing[str(number)] = [size, hashlib.sha256(content).hexdigest()[:32]]
    return listing


def log_normal_size(mean_bytes, sigma, quantile):
    """By Abramowitz and Stegun's formula 26.2.23."""
    t = math.sqrt(-2 * math.log(min(quantile, 1 - quantile)))
    correction = (2.515517 + t * (0.802853 + t * 0.010328)) / (
        1 + t * (1.432788 + t * (0.189269 + t * 0.001308))
    )
    deviations = math.copysign(max(t - correction, 0), quantile - 0.5)
    return math.floor(mean_bytes * math.exp(sigma * (deviations - sigma / 2)) + 0.5)


def contents(seed: int, numbers: numpy.ndarray, size: int) -> numpy.ndarray:
    """A row for each sample: the output of SplitMix64, from a state that the seed and its number fix."""
    return words(seed, numbers, numpy.arange(size // 8 + 1, dtype="<u8")).view("u1")[:, :size]


def words(seed: int, numbers: numpy.ndarray, places: numpy.ndarray) -> numpy.ndarray:
    """A row for each sample, with its words of eight bytes at these places."""
    states = mix(mix(numpy.array([seed ^ STEP], "<u8")) + numbers)
    return mix((places + numpy.uint64(1)) * numpy.uint64(STEP) + states[:, None])


def mix(words):
    for shift, factor in [(30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)]:
        words ^= words >> numpy.uint64(shift)
        words *= numpy.uint64(factor)
    return words ^ (words >> numpy.uint64(31))
