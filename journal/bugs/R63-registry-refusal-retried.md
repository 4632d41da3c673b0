# R63: a registry's 422 was retried for ever, without its reason

**Found by** a review of the sinks.

**How it showed.** A sink whose schema the registry calls invalid kept trying, and showed only the status.

**Cause.** Only 409 counted as lasting.

**Fix.** 422 stops the sink too, and each failure quotes the registry's message.

**Test.** `SchemaRegistryTest`.
It had not been seen to fail, and did when the fix was later taken out.
