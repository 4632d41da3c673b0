/*
 * Epochs rise cluster-wide: two gateways (Confirmer) and three coordinators (EpochWitness).
 *
 * Each gateway runs one query after another. Commits reach each coordinator and each gateway at any
 * later time, or never.
 */
#include "common.h"
#include "shortened.h"

#ifndef EPOCHS
#define EPOCHS 2
#endif
#define GATEWAYS 2
#define WITNESSES 3

#ifdef WITHOUT_MAJORITY
#define QUORUM 1
#else
#define QUORUM 2
#endif

byte latest;
byte highestServed;
hidden byte servedEpochsRise;

/* The highest epoch that each coordinator has applied or been told of. */
byte highest[WITNESSES];

/* A coordinator takes the request at any time during the round. */
inline ask(c) {
  SIZE(answered) < QUORUM && !HAS(answered, c) ->
  answered = answered | 1 << c;
#ifndef WITHOUT_TELLING
  highest[c] = MAX(highest[c], told);
#endif
#ifndef WITHOUT_ASKING
  needed = (isFirstRound -> MAX(needed, highest[c]) : needed);
#endif
  keepAnswer(c)
}

inline startRound() {
  answered = 0;
  select (told : 0 .. latest);
  forgetAnswer()
}

/* A query must read at least what any query has read that finished before it arrived. */
inline arrive() {
  owed = highestServed;
  needed = 0;
  isFirstRound = 1
}

active [GATEWAYS] proctype Gateway() {
  byte told, needed, answered, owed, namer, named;
  bit isFirstRound = 1;
  do
  :: atomic { ask(0) }
  :: atomic { ask(1) }
  :: atomic { ask(2) }
#ifdef WITHOUT_FRESH_ROUND
  :: owed = highestServed
#else
  :: atomic { isFirstRound && answered == 0 -> arrive(); startRound() }
#endif
  :: atomic { SIZE(answered) == QUORUM && told < needed -> isFirstRound = 0; startRound() }
  :: atomic { SIZE(answered) == QUORUM && told < needed && namer -> isFirstRound = 0; shortenRound() }
#ifdef WITHOUT_SAME_QUERIES
  :: atomic { SIZE(answered) == QUORUM && told < needed && namer -> arrive(); shortenRound() }
#endif
  :: atomic {
      SIZE(answered) == QUORUM && told >= needed ->
      PROMISE(servedEpochsRise, told >= owed);
      highestServed = MAX(highestServed, told);
      arrive();
      startRound()
    }
  od
}

active [WITNESSES] proctype Coordinator() {
#define mine highest[_pid - GATEWAYS]
end:
  do
  :: d_step { latest < EPOCHS -> latest++ }
  :: d_step { mine < latest -> mine++ }
  /* A restart forgets what it was told. It stays silent until it has applied every earlier commit. */
#ifdef WITHOUT_CATCHING_UP
  :: mine = 0
#else
  :: mine = latest
#endif
  od
}
