# Padded text

**Problem.** Upstream tables declare codes such as `country CHAR(2)`, which got `0A000`.

| Option | Consequence |
| --- | --- |
| Treat it as `varchar(n)` | Wrong output, and `'a' = 'a '` would be false. |
| Store the padding, as PostgreSQL does | Every key codec, hash, sort, join and aggregate needs a variant that ignores it. Not built. |
| Store it trimmed, and pad on output | Those all work as they are, and so does the cast to `text`. Chosen. |

The type is a `varchar` whose scale holds the width, so no stored format changes. `PaddedText` has the binder's exceptions: what is compared
with it is trimmed unless it is `text`, and patterns and `octet_length` see the padding.

**The price.** The width belongs to the type and not to the value. PostgreSQL's `coalesce(code, '')` gives padded codes beside an empty string,
which one width cannot, so it is refused. A literal of at least the width needs no padding, so `coalesce(country, 'unknown')` works:
its type has a width and no limit. A parameter that is compared with a `char(n)` is described as `varchar`, and trimmed by a cast.
