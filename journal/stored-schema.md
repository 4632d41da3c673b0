# A schema for what the coordinators store

**Problem.** The commit log, its snapshots, the receipts of requests and backups' manifests were CBOR with whatever names the Java records
had. Renaming `Rel.Join` or one of its components would have made a released cluster unreadable, and no test said so before a cluster failed
to open.

**Today.** The bytes are still CBOR. Their names are listed in `testing/system-tests/stored-format/schema.txt`, and a renamed class, component or
constant keeps its stored name in an annotation. `StoredFormatTest` compares the code with that file by structure, and writes back the bytes
of each release.

## Options

| option | for | against |
| --- | --- | --- |
| Protocol Buffers | A well-known schema language | About 90 stored records, with all of `Rel` and `Expr`, would each need a message and two conversions. The CBOR reader would stay for ever as the migration. |
| Bind components to the schema by position | No annotations, and any rename is free | Swapping two `long` components, or inserting a constant, would change the meaning in silence. |
| Jackson's annotations, a checked-in schema and expected bytes | No migration, since no byte changes | A rename needs an annotation, and the test fails until it has one. Chosen. |

None was timed: the log takes a few records a second.

## What we learnt

- A plain record's class name is never in the bytes; only variants' names are. So the test follows both schemas from their
  roots and ignores labels, and `ProtocolVersion` numbers the types as it meets them.
- Jackson gives a missing list as null and refuses a missing `long`. `AbsentFields` gives each its default, so that adding a
  field takes no code for old data.
- A receipt's outcome is itself CBOR, and for `FindPinned` it holds a message to gateways, with a whole catalog. That message is
  therefore a stored format. So is a placement's difference, which is deflated inside a log record.
- The format's number was read after the rest of the file. A later format would have failed on its first new field, with
  Jackson's message. Now the number is read first.
