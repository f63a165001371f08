# One parser decides where a CSV file's rows end

**Problem.** `stepwise convert` checked a file with Python's `csv`, and then read it with pyarrow. They disagreed on which line was the header, and on a line break at the end of a block, and nothing compared them.

| Option | Why not |
|---|---|
| pyarrow alone | It drops a stray quote, and takes an open one to the end of the file |
| Give pyarrow a stream whose reads never end in `\r` | It mends one disagreement, and leaves the next |
| Python's alone | Files without quotes have nothing to disagree on, and would be slower for nothing |
| **Python's for a file with quotes, and pyarrow for the others** | Chosen |

Python's `escapechar` also removes backslashes outside quotes, as in `C:\dir` and `\N`. So `--escape` rewrites only quoted values, to doubled quotes, before they are parsed.

**Cost.** A million rows of five columns, one of them quoted, took 11.3 to 13.4 s and up to 575 MB, against 7.1 to 8.3 s and 360 MB. That was three runs each, in turn, on a busy machine.
