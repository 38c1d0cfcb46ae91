"""An elastic launch under real torchrun, whose machines fail at random. `python -m churn --help` says more."""
