"""A class that datasets which 0.4.0 has pickled name. `Departures` now does its work."""


class Skips:
    pass
