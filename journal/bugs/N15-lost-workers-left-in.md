# N15: --lost-workers held at every start

**Found by** a tester of release 0.6.0's operations, from a lead.

**How it showed.** With the option left in a command line, two old disks served 100 of 200 confirmed rows.

**Cause.** The coordinator struck the name off its roll call at each start, although a new worker had long taken it.

**Fix.** The coordinator notes on its disk when it hears a worker of that name, and the name is spent from then on. A start without the name clears the note.

**Test.** `LostWorkersTest`.

**Not chosen.** Spending the option at its first use would stop a second restart during the same incident.

**What is left.** A disk from before the worker's return has no note, so with the option it looks just like the first use.
