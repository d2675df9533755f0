#!/usr/bin/env python3
"""Refreshes the offsets in zone_history.txt from the system's zone database.

That must be built with `backzone`, as Debian's is. To add a zone, append its first two fields.
"""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

HISTORY_PATH = Path(__file__).parent.parent / "crates/sql-core/src/datetime/zone_history.txt"
START_SECONDS = -5_000_000_000
STEP_SECONDS = 86_400


def get_offset(zone: ZoneInfo, seconds: int) -> int:
    instant = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(seconds=seconds)
    return int((instant.astimezone(zone).utcoffset() or timedelta()).total_seconds())


def format_zone(name: str, end: str) -> str:
    zone = ZoneInfo(name)
    offset = get_offset(zone, START_SECONDS)
    fields = [name, end, str(offset)]
    seconds, step = START_SECONDS, STEP_SECONDS
    while seconds < int(end):
        next_offset = get_offset(zone, seconds + step)
        if next_offset == offset:
            seconds += step
        elif step > 1:
            step //= 2
        else:
            seconds, step, offset = seconds + 1, STEP_SECONDS, next_offset
            fields += [str(seconds), str(offset)]
    return " ".join(fields)


lines = HISTORY_PATH.read_text().splitlines()
HISTORY_PATH.write_text("".join(format_zone(*line.split()[:2]) + "\n" for line in lines))
