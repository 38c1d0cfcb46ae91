"""An elastic launch under real torchrun, whose machines fail at random. See `python -m churn --help`."""
