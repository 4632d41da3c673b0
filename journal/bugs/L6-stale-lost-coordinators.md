# L6: `--lost-coordinators` applied at every start

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** The option was left in a command line. After the loss of one more disk, 99 of 200 confirmed rows were gone.

**Cause.** Nothing tied the option to the loss that it was given for.

**Fix.** Losses are numbered, and the option names one with `--incident`, 1 by default. Once the voters have a leader again, that number is
over. They store it and tell each other, also in the reports that a restarted voter collects, so a node that has lost its disk learns it
before it can use the option. The message of a waiting node names the next number. `--create-cluster` cannot be left in, since a folder with
data refuses it.

**Test.** `RestartRuleTest.theOperatorsWordOnALossDoesNotCoverTheNext`.

**Tried in vain.** A mark on the node's own disk does not help the node that has just lost it. Honouring the option only after a run that
had waited would have broken scripts that give it at once.

**Cost.** A second loss needs `--incident 2`.

**An old disk (O11).** A voter whose option named all others needed no report. With a disk from before the loss it joined at once, and in the
simulation served 14 of 405 records. A voter now needs reports from a majority whatever the option says, and any of them tells it that the loss is
over. That delays nothing, since no record commits without a majority. Surveying for one round first would have failed for a voter that is cut off
for longer. The test is `RestartRuleTest.anOldDiskDoesNotReviveTheOperatorsWord`.
