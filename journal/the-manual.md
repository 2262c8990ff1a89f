# A manual that can be read

## The problem

`docs/` had grown to 42,614 words, and the limit for it and the README together is 36,000. A model that reviewed it found facts said three or four times, logs of runs, commits used as versions, and words that only Pail's code uses.

## The options

| Option | Result |
|---|---|
| Tighten every sentence | Not tried. The prose was already too dense for a newcomer, and most of its riddles came from that |
| Move reference for users, such as the SQL views or the limits of each language, out of `docs/` | Not done. It would meet the number and help nobody |
| Move out what is for those who change Pail | About 5,200 words: the design's detail to [spec/design.md](../spec/design.md), the code's layers to [CONTRIBUTING.md](../CONTRIBUTING.md), the benchmark's method to [lab/bench](../lab/bench/README.md), and [the comparison's runs](comparison-runs.md) and [the extrapolation](ten-times.md) to the journal |
| Say each fact once, and link to it | The rest, about 2,700 words. Of those, 300 are the upgrade's steps, which now stand only in the changelog, and some hundreds explained a mechanism and went to `spec/design.md` |

The guess that repetition was most of the excess was wrong. Most was material for another reader.

## Where a fact goes

- What a user does or sees goes on the page of that feature.
- A case that will not be fixed goes in `docs/limits.md`, as do all notes on rows of earlier formats.
- How a mechanism works goes in `spec/design.md`. `docs/architecture.md` is only the outline and the glossary.
- `docs/rules.md` kept its name as the reference, since tests cite it. The guide is `docs/alerting.md`.

## What was checked

A script followed every link and anchor. Each flag and metric that the manual names was looked for in the program or its source, and about 30 examples and statements were tried on one node.
One was wrong: that only `pail serve` makes a store. The comparison gave a commit and so hid that its build was of format 1, which it now says.
