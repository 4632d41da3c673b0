# Fuzzing the parsers

**Problem.** We wrote the readers of SQL, values, JSON, Avro, COPY and the wire protocol ourselves. Their tests held only inputs that we had
thought of, or random damage to those.

**Today.** Jazzer fuzzes each reader. A finding is a crash, or a result that differs from that of a reference such as PostgreSQL. Findings
are kept as text files, which an ordinary test replays in every build.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What is a finding? | Only a crash; also a difference from a reference | Also a difference. No run found an unexpected exception, so the first would have found nothing. |
| Where is PostgreSQL? | A later pass over the corpus; a query for each accepted input | Each input. A wrong value often takes the same branches as a right one, and would not be kept in the corpus. |
| How are findings replayed? | Jazzer's JUnit extension; a plain test over text files | Text files. They can be read, need no agent, and take 4 s. |

Jazzer's detector for `Unsafe` fails inside Netty on JDK 25, and is off.

## Runs

Jazzer 0.30, inputs of up to 1 kB, about one core each of a busy AMD EPYC virtual machine. Findings were fixed between runs, and
each target's last run found nothing. A few short first runs are not counted.

| target | minutes | million inputs | found |
| --- | --- | --- | --- |
| `sql` | 19 | 2.8 | Nothing. |
| `text` | 22 | 28.0 | Arrays lost control characters. NUL passed for a space. `+015:30`, `0:0.5y` and `BC-2` had other values than in PostgreSQL. |
| `binary` | 7 | 6.2 | Nothing. |
| `json` | 19 | 3.7 | Nothing. |
| `avro` | 7 | 18.4 | Any byte but 0 was true, where Avro reads false. Ints of over 32 bits and negative block sizes passed. |
| `copy` | 16 | 1.0 | A value that began with U+FEFF did not survive `COPY TO`. `\.` within a line, or last in CSV, was read differently. |
| `login` | 4 | 16.5 | Nothing. |
| `session` | 12 | 1.7 | Nothing. |

Three differences from PostgreSQL stay, and the targets allow them. It splits an interval's fractions in doubles, it takes a
blank first line for the header, and it has descriptions of its own objects.

## What the fuzzer missed

**Long inputs.** At 1 kB, quadratic time is invisible. So a throwaway program repeated a random slice of each kept input to
100 kB, about 68,000 times. It found one hang: an interval of `@`, spaces and a wrong character backtracked in a regular expression. 8 kB took
up to 1.2 s, and 100 kB did not end within the run's 150 s. One such event would have held a lane after every recovery. No other input took a second.

**Found by reading.** Invalid UTF-8 in an array or in an Avro map's key became U+FFFD. The 8 bytes of `1e131071` take 54 kB, so a
small array could fill the heap. My first fix bounded exponents, which refused a literal that our own tests use and
still left a gigabyte for a large array. An array, or a message's parameters, now have a budget. Literals
in SQL count against the statement's length as they are written out.

**Sequences.** `session` has no reference for what a conversation means. Comparing whole exchanges with PostgreSQL
[found more](reading-the-specifications.md#the-postgresql-protocol) than its 1.7 million inputs.

I expected most findings in the JSON decoder, which reads eight bytes at a time and past the ends of events. It had none. Most were
in short, rarely used code that accepted too much.

## Files as people save them

115 variants of two CSV samples and 49 of a JSON event were loaded again after these changes, as in
[the first round](untidy-input.md). None was misread. Four CSV variants load other rows without an error, as they do in PostgreSQL:
spaces after the delimiter in a text column, and rows of only delimiters.
