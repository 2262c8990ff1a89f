"""Runs the examples of docs/sql.md on the files.json in a directory, and prints the rows of each view, or the result of a further query."""

import json
import os
import pathlib
import re
import sys

import duckdb

page = (pathlib.Path(__file__).parents[2] / "docs" / "sql.md").read_text()
os.chdir(sys.argv[1])
for language, example in re.findall(r"```(sql|python)\n(.*?)```", page, re.DOTALL):
    if language == "sql":
        duckdb.execute(example).fetchall()
    else:
        exec(example)
if len(sys.argv) > 2:
    print(json.dumps(duckdb.execute(sys.argv[2]).fetchall()))
else:
    print(json.dumps({view: duckdb.execute(f"SELECT count(*) FROM {view}").fetchone()[0] for view in ("samples", "logs", "spans")}))
