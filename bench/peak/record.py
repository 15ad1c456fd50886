"""What clients/night_payers.cpp has recorded, and what follows from it."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from driver.numbered_payments import payment_problems
from numpy.typing import NDArray

REQUEST = np.dtype([("number", "i8"), ("due", "f8"), ("end", "f8"), ("kind", "u4"),
                    ("outcome", "u4")])
PAY, HOLD, SETTLE = range(3)
COMMITTED, REFUSED, IN_DOUBT = range(3)
STEP_SECONDS = 0.25
STEADY_STEPS = 12  # Something is back once it has held for so many steps.


def first_steady(good: list[bool]) -> float:
    return next((step * STEP_SECONDS for step in range(len(good) - STEADY_STEPS + 1)
                 if all(good[step:step + STEADY_STEPS])), math.inf)


@dataclass
class Record:
    requests: NDArray[Any]

    def __post_init__(self) -> None:
        committed = self.requests[self.requests["outcome"] == COMMITTED]
        committed = committed[np.argsort(committed["end"])]
        self.ends = np.ascontiguousarray(committed["end"])
        self.latencies = self.ends - committed["due"]

    def __str__(self) -> str:
        seconds = np.unique(np.floor(self.ends))
        return (f"{len(self.requests):,} requests, with these p99s by the second: "
                + " ".join(f"{self.p99(at, at + 1) * 1000:.0f}" for at in seconds))

    def between(self, start: float, end: float) -> slice:
        return slice(*np.searchsorted(self.ends, [start, end]))

    def rate(self, start: float, end: float) -> float:
        return len(self.ends[self.between(start, end)]) / (end - start)

    def p99(self, start: float, end: float) -> float:
        latencies = self.latencies[self.between(start, end)]
        return float(np.quantile(latencies, 0.99)) if len(latencies) else math.inf

    def times(self, start: float, end: float) -> NDArray[Any]:
        return np.concatenate([[start], self.ends[self.between(start, end)], [end]])

    def longest_gap(self, start: float, end: float) -> float:
        return float(np.diff(self.times(start, end)).max())

    def start_of_longest_gap(self, start: float, end: float) -> float:
        times = self.times(start, end)
        return float(times[np.diff(times).argmax()])

    def seconds_until_rate(self, rate: float, start: float, end: float) -> float:
        return first_steady([self.rate(at, at + STEP_SECONDS) >= rate
                             for at in np.arange(start, end - STEP_SECONDS, STEP_SECONDS)])

    def seconds_until_p99(self, most: float, start: float, end: float) -> float:
        return first_steady([self.p99(at, at + 1) <= most
                             for at in np.arange(start, end - 1, STEP_SECONDS)])

    def payments(self, outcome: int) -> NDArray[Any]:
        requests = self.requests
        return np.array(requests["number"][(requests["kind"] == PAY)
                                           & (requests["outcome"] == outcome)])

    def problems(self, stored: NDArray[Any]) -> list[str]:
        """`stored` has the number of each payment that a node shows."""
        return payment_problems(stored, self.payments(COMMITTED), self.payments(IN_DOUBT))
