/*
 * Epochs still rise while the coordinators change, from 0, 1 and 2 to 0, 1 and 3.
 *
 * As in rising.pml, each gateway runs one query after another. Each node hears of the second era at
 * any later time, or never.
 */
#include "common.h"
#include "shortened.h"

#ifndef EPOCHS
#define EPOCHS 1
#endif
#define GATEWAYS 2
#define NODES 4
#define VOTES(era, c) ((era) == 1 && (c) != 3 || (era) == 2 && (c) != 2)
#define IS_MAJORITY(set) (SIZE(set) + HAS(set, 3) >= 2)

byte latest;
byte highestServed;
hidden byte servedEpochsRise;

/* Whether the entry that ends the first era is committed, and the latest epoch before it. */
bit ended;
byte founding;

/* The nodes whose log holds that entry, and those that have entered the second era. */
byte holdEnd;
byte moved;
byte highest[NODES];

#define ERA(c) (HAS(moved, c) + 1)

#ifdef WITHOUT_WITHDRAWAL
#define SPEAKS(c) VOTES(ERA(c), c)
#else
#define SPEAKS(c) (VOTES(ERA(c), c) && (HAS(moved, c) || !HAS(holdEnd, c)))
#endif

#ifdef WITHOUT_ERA_IN_ANSWERS
#define COUNTS(c) VOTES(roster, c)
#else
#define COUNTS(c) (ERA(c) == roster)
#endif

inline ask(c) {
  !IS_MAJORITY(answered) && !HAS(answered, c) && SPEAKS(c) && COUNTS(c) ->
  answered = answered | 1 << c;
  highest[c] = MAX(highest[c], told);
  needed = (isFirstRound -> MAX(needed, highest[c]) : needed);
  keepAnswer(c)
}

inline startRound() {
  answered = 0;
  select (told : 0 .. latest);
  forgetAnswer()
}

inline arrive() {
  owed = highestServed;
  needed = 0;
  isFirstRound = 1
}

active [GATEWAYS] proctype Gateway() {
  byte told, needed, answered, owed, namer, named;
  byte roster = 1;
  bit isFirstRound = 1;
end:
  do
  :: atomic { ask(0) }
  :: atomic { ask(1) }
  :: atomic { ask(2) }
  :: atomic { ask(3) }
#ifdef WITHOUT_NEW_ROUND
  :: atomic { ended && roster == 1 -> roster = 2 }
#else
  :: atomic { ended && roster == 1 -> roster = 2; startRound() }
#endif
  :: atomic { isFirstRound && answered == 0 -> arrive(); startRound() }
  :: atomic { IS_MAJORITY(answered) && told < needed -> isFirstRound = 0; startRound() }
  :: atomic { IS_MAJORITY(answered) && told < needed && namer -> isFirstRound = 0; shortenRound() }
  :: atomic {
      IS_MAJORITY(answered) && told >= needed ->
      PROMISE(servedEpochsRise, told >= owed);
      highestServed = MAX(highestServed, told);
      arrive();
      startRound()
    }
  od
}

active [NODES] proctype Coordinator() {
#define me (_pid - GATEWAYS)
#define mine highest[me]
#define known (ended && !HAS(moved, me) -> founding : latest)
end:
  do
  :: d_step { latest < EPOCHS && (!ended || IS_MAJORITY(moved & ~4)) -> latest++ }
  :: d_step { VOTES(ERA(me), me) && mine < known -> mine++ }
  :: d_step { VOTES(1, me) && !HAS(holdEnd, me) -> holdEnd = holdEnd | 1 << me }
  /* Another leader overwrites the entry. */
  :: d_step { !ended && HAS(holdEnd, me) -> holdEnd = holdEnd & ~(1 << me) }
  :: d_step { !ended && IS_MAJORITY(holdEnd) -> ended = 1; founding = latest }
  :: d_step {
      ended && !HAS(moved, me) ->
      moved = moved | 1 << me;
#ifndef WITHOUT_FOUNDING_STATE
      mine = MAX(mine, founding)
#endif
    }
  /* A restart, with any disk. The restart rule finds all that was committed, the end included. */
  :: d_step {
      VOTES(ERA(me), me) ->
      mine = known;
      holdEnd = (ended && VOTES(1, me) -> holdEnd | 1 << me : holdEnd)
    }
  od
}
