# R50: an error quoted an invalid `sasl_extensions`

**Found by** a tester of the guards.

**Cause.** Errors leave out a value that looks like a login, by its `=` or `@`. Extensions that are invalid often lack just that `=`.

**Fix.** No error quotes the value of any `sasl_` option.

**Test.** `TokenEndpointTest.invalidExtensionsAreNotQuoted`.
It had not been seen to fail, and did when the fix was later taken out.

**Cost.** None.
