# A short manual

**Today** `docs/` follows what a user does: start, use, look up, operate, and internals. `ManualTest` keeps it under 52,000 words and the README under 900, and checks their links.

## The problem

At release 0.5.0 the manual had 89,853 words on 41 pages, and had grown by a sentence for each bug. Falling behind was told in four places, six pages were about upgrades, and the README ended in 59 ids of bugs.

## Options

| Option | Result |
| --- | --- |
| Trim each page | Not taken. The repetition lay between the pages. |
| Rewrite to a new table of contents | Chosen. The first version had 37,714 words. |
| Generate the reference from the code | Not tried. Only the list of functions is tied to the code, by a test. |

## Where the rest went

| Text | Words, about | Now in |
| --- | --- | --- |
| Notes on old releases | 11,500 | `releases/`, unchanged, and `older-sources.md` there |
| Figures of earlier builds | 6,500 | [A page of runs](runs/performance-up-to-0.5.0.md) |
| The benchmarks' options and scenarios, and the fault checker's manual | 4,500 | READMEs beside their code |
| Limits, from eleven pages | | `docs/limits.md` |
| Constants of control loops | | A few in `docs/internals/flow-control.md`, and the rest only in their classes |
| Rules for rare inputs | | Error messages and `.case` files |

So a little over two fifths of the cut was moved, and the rest was shortened.

## What went wrong

The rewrite was made in one pass, and cut some facts that still hold. [A second reading](runs/strictness-of-changed-tests.md) compared the old pages with the new, and put those back.
