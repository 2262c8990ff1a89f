# reference-6: more worlds in which late rows or a split paged wrongly

Status: fixed

**Found by** the comparison with a plain reference, with new seeds.

**How it showed.** Each in about one of 1,000 worlds.

| What went wrong | Why | Now |
|---|---|---|
| A late alert between two namesakes' rows was lost | A replay saw it only if it outlasted the taker's first evaluation | It is an episode by itself |
| A slow heir paged for late rows an interval too late | Its replays were taken back only after its second evaluation | They are at its first |
| A namesake paged for rows that its donor had evaluated | It had moved on, and forgotten the division | It asks those of its earlier groups |
| Rows were evaluated twice after a split | A later lowering of the offset was counted at the split | Only earlier texts count |
| A node waited for senders without an outage | Skipped rows seemed overdue | They are due at their edit |
| A late page ended, and its alert paged again | The alert was still pending, or the end came with a move | It fires, and takes the end's place |
| An ancestor and its heir both sent one late alert | The heir replayed before the ancestor's last evaluation | It leaves such a find until then |
| A late alert was dropped long after a deletion | A donor's gap bore on it, and was never surveyed | It bears only on alerts that span the edit, and a survey goes on for 20 minutes past that |
| An alert was not repeated for 5 minutes, and never ended | A namesake waited for a keeper that was its own heir | It does not wait for that one |
| An end was lost over two moves and a bridge | The heir did not ask the first group, since the bridge had | It asks until that has handed over |
| A namesake in a paused group did not repeat its alerts | It took them only at its first evaluation | It takes them at once |

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** None that was measured.
