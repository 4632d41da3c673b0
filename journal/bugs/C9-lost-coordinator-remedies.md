# C9: the remedies for lost coordinators failed

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A node with `--lost-coordinators c` exited with 70 once c had been replaced. After a replacement, the names that the log
advised were refused.

**Cause.** The names were checked once, against the first coordinators.

**Fix.** The names are compared with the coordinators of whichever era the node reaches. Those that are none are named in the message of a
node that waits, and never end the process.

**Test.** `RestartRuleTest.lostVotersOfALaterEraCanBeGivenUpByOneThatHasForgottenThatEra`.

**Two of three.** For two coordinators that are gone with their addresses, the manual had no steps. The existing options suffice, in the first
era and in a later one: new nodes take the lost names, and all nodes get the new addresses. `LostCoordinatorsTest` follows those steps. It
needed no change of the code, and so never failed.
