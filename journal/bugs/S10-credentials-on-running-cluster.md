# S10: `cluster up --credentials` left a running cluster open

**Found by.** A tester of the operator's tools.

**How it showed.** It reported success and an https console, while every node still let anybody in.

**Cause.** Only nodes that are started get the option.

**Fix.** Other credentials are refused while a node runs.

**Test.** `ClusterCommandsTest.credentialsAreRefusedWhileNodesRunWithoutThem`.
