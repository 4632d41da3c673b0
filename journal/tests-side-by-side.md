# Running the tests side by side

**The problem.** `.ci/run` took 43 minutes on 32 CPUs, for about 370 CPU-minutes. The modules ran one after another, each with one JVM, and
the system tests shared four.

## Options

| Option | Result |
| --- | --- |
| Maven's `-T`, and more forks | Not tried. A module's tests hold up the modules above it, and Surefire can neither order classes across modules nor keep CPUs for one. |
| CPUs of its own for every class | Not tried. With 4 CPUs each, the system tests alone would take all of the time allowed. |
| One runner over all modules, with recorded costs | Chosen. |
| Nodes with only the quick compiler | `JdbcTest` took 39 CPU-seconds instead of 77, once each on a busy machine. Left out, so that tests run the nodes as users do. It is the largest saving left. |
| The nodes' cache of classes | 44 CPU-seconds instead of those 39, which is noise. Making it takes 17 s. |
| Huge pages for the tests' JVMs | Six seeds of the simulation took 251 CPU-seconds instead of 282. Kept. |
| The parallel collector as well | 239 CPU-seconds. Left out, since no node uses it. |

A class that shares CPUs always sees 16 of them. Its nodes then have six lanes each in every run, whatever else runs. A timed class has 4 CPUs, and
so two lanes in each node where it had eleven.

## No test was lost

The sources had 1,498 test methods, and the first run reported on 1,498. A dry run of Surefire listed 1,321, since it leaves out those with
parameters, and all were among them. The runner fails a run in which a method that JUnit found has no result.

## Wrong guesses

- `time` showed 161 of the first run's 269 CPU-minutes. Nodes leave their parents, so the runner follows each job's processes itself.
- With `-q`, Maven hides the very warnings that `-Werror` fails on.
- We expected many chance failures. The first run shared its machine with eight other builds, at a load of 150, and took 21 minutes with
  `ClusterSimulationTest` stopped halfway. Only `FaultsUnderLoadTest` failed, on a cluster that fell behind. It now has 16 CPUs instead of 12.

## The second run

It also shared its machine, at a load of 130. It took 2:26 to build and 17:05 for the tests, which used 310 CPU-minutes. `costs.txt` is from this run,
except that `ClusterSimulationTest` is entered with 239 s instead of its 950. That keeps it in one JVM, which starts first.

One test failed by chance. `MembershipTest` claimed the ports of one node and then grew to more, into ports that anyone could take. A cluster now claims
room to grow. Reading `FreePorts` showed two more hazards, neither seen in a run. It tried to bind ports before it had claimed them, and short ranges
could leave no gap for a long one.

## The checks beside the tests

All tests waited for a build with Error Prone, whose modules follow one another. On 16 shared CPUs it took 140 s and kept five busy, and in CI up to 210 s. A build without checks took 30 s.
A full run now begins with that one, and `CheckedBuildTest` makes the other in a copy. That costs two CPU-minutes more. A process in the background would have done too,
but the runner could not have kept it off the timed tests' CPUs. The gain for a whole run has not been measured.
