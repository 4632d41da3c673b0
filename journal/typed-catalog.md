# A typed catalog

In release 0.5.0 much of the catalog's meaning lay in texts and flags. Schemas, roles, owners and new connectors would each have added to that.

| Was | Is | Stored |
| --- | --- | --- |
| Names joined with dots | `QualifiedName` | The same texts |
| A name in each of six records, and no owner | `RelationHeader` | A new shape |
| A NUL before a user's name | `Grantee` | The same texts |
| "relation 7", "user ann" in a footprint | `Subject` | The same texts |
| A view with the option `connector`, or with a key | `ViewPurpose` | A new shape |
| `ViewError` with 17 kinds, whose `rows` counted five things | `RelationStatus` | A new shape |
| `key_version`, parsed in six classes | `DecodingVersion` | The same option |
| Up to nine hand-written copies of a record | RecordBuilder | Nothing |

Everything here was reasoned from the code and checked by tests. No timing was taken. Asking whether a view is a sink was a look-up in a map and is now a type check,
and a check of a grant no longer joins two texts.

## How old state is read

1. **Keep all bytes, and derive the types.** That is best where a text holds the whole value, so names, grantees and subjects do it with `@JsonValue`. For the status it would have
   kept the record of eleven fields as the thing that every new state must fit into.
2. **Raise the formats' versions, and rewrite the files.** Catalogs lie in logs, snapshots, receipts and two kinds of backup. Each would have needed a frozen copy of all the types around them.
3. **Let a type read its former shape.** A static method with `@Formerly` takes what earlier releases stored in its place. The codec tells the shapes apart by their first token, and only
   the new one is written. The schema file lists both, so a change of the former shape still fails its test. This was chosen for the other three.

`@JsonUnwrapped` would have given the header its fields without any migration. It was rejected on reading, untried: Jackson does not refuse unknown fields beside it, and that refusal is how a
release notices a later one's files.

`StoredFormatTest` wants every release's bytes written back unchanged. It now leaves out the values whose shape has changed, and `StoredCatalogTest` states the result for each of those instead.

## Sinks

A variant `Relation.Sink` was considered. But a sink is built, replaced, suspended and recovered as a view is, so most matches on `Relation.View` would have needed a second case, and a forgotten one
would have skipped sinks in silence. A sealed purpose inside the view gives the exhaustive switches without that. It also took a sink's pause and its count of resumes out of the users' options.

## What must decide on a new kind

Switches without a default cover relations and statements. They cannot cover a new component of `Catalog`, and one sealed interface cannot span the packages of users and relations.
So `CatalogRewrite` calls the catalog's full constructor, `RestorePoint` that of the commit record, and `Footprint` takes the catalog apart with a pattern. Each stops compiling when a component is added.

## Pins

A pin used to rewrite each error's code and text. With variants that would have needed a wrapper, and `instanceof` would have missed what is inside. Now the query knows that it is pinned,
and a status words its error for that.

## Two spellings

Joined names made `a.b` mean the table `"a.b"`, and `"tidemark.nodes"` the system table. A stored view's text may rely on that, so queries still try the other spelling second, in `Binding.find`.
That has to be limited to old definitions once users have schemas. `GRANT` and `REVOKE` take only the right spelling, since the wrong one could have passed the guard for `tidemark.sessions`.

## What went wrong

- `Set<String>.remove` took a `QualifiedName` without complaint, so a commit no longer waited for a renamed source's start. A simulation test found it. A build with `-Dquick` lacks
  Error Prone, which checks for this.
- With an annotation processor, Error Prone sees the names of other modules' parameters. It then warned of untouched code that swaps a join's sides on purpose.
- A constant of a variant, in a sealed interface with default methods, can deadlock the loading of classes. Those constants moved to their users.
- With a file for each status, ten classes formed a cycle. The small variants are now nested.
- The catalog's type was to be called `DecodingRules`. The connectors have a class of that name, for all of a source's options, and it now takes the version.
