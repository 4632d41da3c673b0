# N96: adding a pod restarted the others

**Found by** a tester of release 0.6.0's mirrors and chart.

**How it showed.** Raising `replicas` while one coordinator was lost restarted the others, and nothing was served.

**Cause.** The pods' template had `--workers`, which changed with `replicas`.

**Fix.** The chart leaves the option out. A new cluster forms once its three coordinators run, and the other pods join it.

**Test.** `ChartTest.addingPodsChangesNoTemplateAndSoRestartsNone`.

**What is left.** Kubernetes rolls the pods for any real change of the template, such as a new image, without asking whether a lower one is ready.
