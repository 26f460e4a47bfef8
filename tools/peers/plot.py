#!/usr/bin/env python3
"""Draws wait against rate, as SVG, from the lines that compare.py prints.

    tools/peers/compare.py | tee runs.txt
    tools/peers/plot.py < runs.txt > docs/waits.svg

Each run is a dot, and a line joins each rate's median. A dot is hollow if the run left bookings unserved.
"""

import math
import re
import statistics
import sys
from collections.abc import Iterator
from typing import NamedTuple

LINE = re.compile(r"(\S.*?) +(\d+)/s +p50 +([\d.]+) +p99 +([\d.]+|never) +served +([\d.]+)%")
COLOURS = ["#b45309", "#15803d", "#1d4ed8", "#7e22ce", "#be123c"]
RATES = (400, 70_000)
WAITS_MS = (1, 10_000)
RATE_TICKS = (500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000)
WAIT_TICKS = (1, 10, 100, 1_000, 10_000)
PANEL, LEFT, TOP, WIDTH, HEIGHT = 460, 60, 70, 380, 280


class Run(NamedTuple):
    rate: int
    waits_ms: tuple[float, float]
    served: bool


def read(lines: list[str]) -> dict[str, list[Run]]:
    systems: dict[str, list[Run]] = {}
    for found in filter(None, map(LINE.match, lines)):
        name, rate, p50, p99, served = found.groups()
        waits = float(p50), math.inf if p99 == "never" else float(p99)
        systems.setdefault(name, []).append(Run(int(rate), waits, float(served) >= 99.99))
    return systems


def share(value: float, bounds: tuple[int, int]) -> float:
    """How far along a logarithmic axis a value lies. One beyond the axis lies at its end."""
    low, high = bounds
    return math.log(min(max(value, low), high) / low) / math.log(high / low)


def x(rate: float) -> int:
    return round(LEFT + WIDTH * share(rate, RATES))


def y(wait_ms: float) -> int:
    return round(TOP + HEIGHT * (1 - share(wait_ms, WAITS_MS)))


def text(left: int, top: int, words: str, anchor: str = "middle", style: str = "") -> str:
    return f'<text x="{left}" y="{top}" text-anchor="{anchor}" {style}>{words}</text>'


def axes(title: str) -> Iterator[str]:
    yield text(LEFT, TOP - 14, title, "start", 'font-weight="bold"')
    yield text(LEFT + WIDTH // 2, TOP + HEIGHT + 40, "Bookings offered a second")
    for rate in RATE_TICKS:
        yield f'<path d="M{x(rate)} {TOP}v{HEIGHT}" stroke="#e5e7eb"/>'
        yield text(x(rate), TOP + HEIGHT + 18, f"{rate:,}")
    for wait in WAIT_TICKS:
        yield f'<path d="M{LEFT} {y(wait)}h{WIDTH}" stroke="#e5e7eb"/>'
        yield text(LEFT - 6, y(wait) + 4, f"{wait:,}", "end")


def curve(runs: list[Run], panel: int, colour: str) -> Iterator[str]:
    points = [
        f"{x(rate)},{y(statistics.median(run.waits_ms[panel] for run in runs if run.rate == rate))}"
        for rate in sorted({run.rate for run in runs})
    ]
    yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{colour}" stroke-width="2"/>'
    for run in runs:
        fill = colour if run.served else "white"
        yield f'<circle cx="{x(run.rate)}" cy="{y(run.waits_ms[panel])}" r="3" fill="{fill}" stroke="{colour}"/>'


def draw(systems: dict[str, list[Run]]) -> Iterator[str]:
    size = f'width="{2 * PANEL}" height="{TOP + HEIGHT + 54}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield f'<rect {size} fill="white"/>'
    for nth, (name, colour) in enumerate(zip(systems, COLOURS)):
        yield text(LEFT + 200 * nth, 24, f"● {name}", "start", f'fill="{colour}" font-size="14"')
    for panel, title in enumerate(["Median wait, ms", "p99, ms"]):
        yield f'<g transform="translate({panel * PANEL})">'
        yield from axes(title)
        for runs, colour in zip(systems.values(), COLOURS):
            yield from curve(runs, panel, colour)
        yield "</g>"
    yield "</svg>"


if __name__ == "__main__":
    measured = read(sys.stdin.readlines())
    if not 0 < len(measured) <= len(COLOURS):
        sys.exit(f"Give it the output of compare.py, for one to {len(COLOURS)} systems.")
    print(*draw(measured), sep="\n")
