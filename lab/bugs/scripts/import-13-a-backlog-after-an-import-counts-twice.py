#!/usr/bin/env python3
"""A sender without an instance id is over five minutes behind in its queue for Pail while an import runs. What it then sends counts twice."""
from import_lib import *


def show(rig: Rig) -> str | None:
    move = Move(rig)
    move.to_old(STEADY)
    move.to_pail(STEADY[10:30])
    move.run_import(left_out=6)
    move.to_pail(STEADY[30:])
    total = move.value("sum(orders_total)", 39)
    return None if total == 2340 else f"sum(orders_total) is {total}, not 2340"


main(show)
