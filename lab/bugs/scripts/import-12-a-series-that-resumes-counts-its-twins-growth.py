#!/usr/bin/env python3
"""Pail has missed ten minutes of a sender without an instance id. After an import, an increase over all the time counts Pail's first part twice."""
from import_lib import *


def show(rig: Rig) -> str | None:
    move = Move(rig)
    move.to_old(STEADY)
    move.to_pail(STEADY[3:25] + STEADY[35:])
    move.run_import(left_out=4, since=START + 60 * 31)  # the twin ended over 5 minutes before that
    move.run_import(left_out=6)
    total = move.value("round(sum(increase(orders_total[39m])))", 39)
    return None if abs(total - 2340) < 200 else f"sum(increase(orders_total[39m])) is {total}, not 2340"


main(show)
