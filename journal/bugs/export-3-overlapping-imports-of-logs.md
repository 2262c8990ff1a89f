# export-3: log lines that two exports share, or that the target has, can count twice

Status: limit

**Found by** the design of imports, and confirmed on real processes.

**How it shows.** An export of 48,080 odd lines was imported twice into an empty store, which then had 48,080. Imported into its own store, it gave 96,149.
The only lines to count once there had come in a Loki push without a key, with times finer than a millisecond, and with nothing that Pail had to rename.
Lines with whole milliseconds also count twice if they are in two different exports. Samples and spans count once in both cases.

**Cause.** Equal lines can be true repeats, so a line is known by the write that brought it. An export does not have those writes, and two exports are cut into different pushes.

**Options.** An export could carry each line's write and place, and a push could name them. That changes what identifies a row, and lines of earlier formats have neither.
To know imported lines by their content alone would lose true repeats that are in two exports, such as those of two stores, and would not help beside the target's own lines.

**Workaround.** Cut exports at one time, which `--to` leaves out and `--from` includes. Import only what the target lacks.

**Test.** None. `TestAnImportedExportGivesTheAnswersOfItsSource` shows that exports which are cut so count once.
