# One rule for names that views read

**Problem.** N23's guard held for a row's own fields, in the live reader, while the registry answered. Testers found a hole at each of those limits: N122, N152 and N150.

**Rule.** A reader stops before an event whose schema lacks a name that its views read and another version has, until an option says what is meant.

- *Its views* are all of them for the live reader, and those being built for a replay. With all of them, a column that only an older view reads would fail each later backfill.
- A *name* is a column, a constant path into one, or an enum's symbol. A view that takes a whole value reads all names in it. `ReadFields` compares them through `Contents`, which each format gives.
- A name is guarded at each use of its type and in each branch of a union. A type that holds itself is named at its outermost place only. The elements of an array or a map have the name `[]`, which goes if the type becomes another.
- *Another version* is any earlier one, and a schema that is not listed counts as the newest. A later one counts for a path that a view names, since inner renames are not followed backwards as columns' are.

| Option | Verdict |
| --- | --- |
| Follow inner renames, by writing each document under its first names or under all | It changes what stored documents hold, and what a replay gives for counted events. |
| Stop only at inner renames that an alias or a number proves | A rename without an alias is the common one, and becomes NULL all the same. |
| Wait for as long as the subject lacks the schema | Other naming strategies never list it. |
| Compare names, and stop | Chosen. |

**Wrong guesses.** At first any two versions with one type each were compared, whatever their names. That stopped a topic whose types of event take turns, so now the simple name must stay, or a field must lack a column. A view that read both names of a renamed field was refused because a third field had been dropped.

**Left.** Kafka Connect's schemas have no versions, so a sign must stand in for them. It takes a name that a view gives, which `NamedFields` follows through an upsert source's rows, subscripts and unnesting, but through no other operator. See [N23](bugs/N23-field-gone-from-kafka.md) and [N231](bugs/N231-connects-inner-rename.md). While the registry fails, a text column whose field is a scalar does not wait to hear whether that was a record.
