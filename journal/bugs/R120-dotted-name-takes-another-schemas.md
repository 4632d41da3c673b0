# R120: `public."shop.items"` kept `shop.items` from being created

**Found by** a tester of schemas and rights, before release 0.6.0.

**How it showed.** Whoever could create in `public` could take a name from another team's schema, which then got `42P07`.

**Cause.** Both were shown as `shop.items`. System tables, metrics, rejected events and waits know relations by that text, so the second was refused.

**Fix.** A part with a dot is shown in quotes, so no two names are shown the same, and the refusal is gone. `wait_for_offset('shop.items', …)` means the schema's source if there is one. Stored names and the replay of old logs keep the old form, `QualifiedName.joined`.

**Test.** `dotted-name-takes-no-other-schemas-name.case`.

**Cost.** System tables and metrics show a relation with a dot in its name in quotes.
