# R83: a view was served with one source minutes ahead of the other

**Found by** a tester of the core, in the fix of [B42](B42-critical-source-after-an-outage.md).

**How it showed.** After an outage, a normal view read a critical source with a backlog and a light one. It answered with the light one at the present, and the other up to 115 s back.

**Cause.** That fix took the horizon from the source that is not critical, even if the critical one was far behind it.

**Fix.** The horizon again goes by the last source. A critical source leaves another behind only if that one is not far lighter, and the views over both then refuse reads.

I first undid that part of B42's fix, and guessed that the critical source had only lacked a wide enough window. A trace showed that it has to stay released for several epochs.

**Test.** `CriticalSourcesTest.aLightSourceKeepsInStepWithACriticalOnesBacklog`, which fails without the fix.
