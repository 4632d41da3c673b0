/*
 * Commit and recovery of one shard with three copies, whose lead may move twice in each generation.
 *
 * A message stays deliverable for ever once it is sent, so it may be lost, late, repeated or
 * overtaken. The contents of an epoch are a number that names the generation that sealed them and
 * tells a first sealing from a second.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef GENERATIONS
#define GENERATIONS 2
#endif
#ifndef MOVES
#define MOVES 0
#endif
#define WORKERS 3
#define NOBODY WORKERS
#define w _pid

#define GENERATION_OF(contents) ((contents) / 2)

/* The commit log: ClusterState and Placement. */
byte generation;
byte latest;
byte committed[EPOCHS + 1];
byte base[GENERATIONS + 2];
byte member[GENERATIONS + 1];

/* The plans: from epoch movedAt on, unless that is 0, the heir leads instead of the one before. */
#define FIRST(gen) (2 * (gen))
#define SECOND(gen) (2 * (gen) + 1)
byte movedAt[2 * GENERATIONS + 2];
byte heir[2 * GENERATIONS + 2];
byte moves;

typedef Deltas { byte contents[EPOCHS + 1] }
Deltas sent[GENERATIONS + 1];

typedef Copy {
  byte chain[EPOCHS + 1];
  byte head;
  byte entered;
  bit leading
}
Copy copy[WORKERS];

/*
 * A status says what the disk holds. One that trails the disk only makes the coordinators wait, so
 * they see the disks themselves. The exception is worker 0, which may lose its disk once: the last
 * status of its earlier process then claims too much, for any length of time.
 */
bit diskLost, isStale;
byte staleGeneration, staleEpoch;

/* Scratch values, which are zero between steps. */
byte g, e, i, n, chosen, isRight;
hidden byte answerIsCommittedHistory, countedCopyIsRight, committedEpochIsOnDisk;

/* Placement.survivingEpoch, as of generation `now`. Without the lineage only its base is known. */
#ifdef WITHOUT_LINEAGE
#define SURVIVING(now, gen, epoch) ((gen) >= (now) -> (epoch) : MIN(epoch, base[now]))
#else
#define SURVIVING(now, gen, epoch) ((gen) >= (now) -> (epoch) : MIN(epoch, base[(gen) + 1]))
#endif

#define HEAD_GENERATION(w) GENERATION_OF(copy[w].chain[copy[w].head])
#define IS_STALE(w) ((w) == 0 && isStale)
#define SHOWS(w, epoch) ((epoch) <= (IS_STALE(w) \
  -> SURVIVING(generation, staleGeneration, staleEpoch) \
  : SURVIVING(generation, HEAD_GENERATION(w), copy[w].head)))
#define SHOWING(epoch) (SHOWS(0, epoch) + SHOWS(1, epoch) + SHOWS(2, epoch))

#define IS_MOVED(move, epoch) (movedAt[move] != 0 && (epoch) >= movedAt[move])
#define NEXT (copy[w].head + 1)
#define HEAD_FITS(gen) \
  (HEAD_GENERATION(w) == (copy[w].head == base[gen] -> GENERATION_OF(committed[base[gen]]) : (gen)))

/* EpochPipeline: each epoch's plan says who leads in it, whatever the worker has heard since. */
#ifdef WITHOUT_LEAD_IN_PLAN
#define STILL_LEADS (copy[w].leading)
#else
#define STILL_LEADS (copy[w].leading && !IS_MOVED(FIRST(copy[w].entered), NEXT))
#endif
#define IS_HEIR(move) (copy[w].entered > 0 && movedAt[move] != 0 && heir[move] == w)
#define INHERITS (IS_HEIR(FIRST(copy[w].entered)) || IS_HEIR(SECOND(copy[w].entered)))

/* An heir that is left out before it has inherited still leads in its epochs, and in no others. */
#ifdef WITHOUT_HEIRS_END
#define FIRST_HEIR_LEADS(gen) (IS_HEIR(FIRST(gen)) && IS_MOVED(FIRST(gen), NEXT))
#else
#define FIRST_HEIR_LEADS(gen) \
  (IS_HEIR(FIRST(gen)) && IS_MOVED(FIRST(gen), NEXT) && !IS_MOVED(SECOND(gen), NEXT))
#endif
#define HEIR_LEADS(gen) \
  (FIRST_HEIR_LEADS(gen) || (IS_HEIR(SECOND(gen)) && IS_MOVED(SECOND(gen), NEXT)))

/* Shard.snapshot. */
#ifdef WITHOUT_STAMPED_READS
#define ANSWERS(w, epoch) (copy[w].head >= (epoch))
#else
#define ANSWERS(w, epoch) (GENERATION_OF(copy[w].chain[epoch]) == GENERATION_OF(committed[epoch]))
#endif

/* Ends every step: checks the promises, and clears the scratch values. */
inline check() {
  d_step {
    n = 0;
    for (i : 0 .. WORKERS - 1) {
      isRight = 1;
      for (e : 1 .. latest) {
        isRight = isRight && copy[i].chain[e] == committed[e];
        PROMISE(answerIsCommittedHistory, isRight || !ANSWERS(i, e))
      }
      PROMISE(countedCopyIsRight, isRight || IS_STALE(i) || !SHOWS(i, latest));
      n = n + isRight
    }
    PROMISE(committedEpochIsOnDisk, n > 0);
    g = 0; e = 0; i = 0; n = 0; chosen = 0; isRight = 0
  }
}

inline cutBackToHead() {
  for (i : copy[w].head + 1 .. EPOCHS) { copy[w].chain[i] = 0 }
}

inline leaveStaleStatus() {
  isStale = 1;
  staleGeneration = HEAD_GENERATION(w);
  staleEpoch = copy[w].head
}

/* Generation.enter, for any placement newer than the one that this process has. */
inline enter() {
  select (g : copy[w].entered + 1 .. generation);
  copy[w].entered = g;
  copy[w].head = SURVIVING(g, HEAD_GENERATION(w), copy[w].head);
  cutBackToHead();
#ifdef WITHOUT_BASE_CHECKS
  copy[w].leading = member[g] == w
#else
  copy[w].leading = member[g] == w && copy[w].head == base[g] && ANSWERS(w, base[g])
#endif
}

inline restart() {
  cutBackToHead();
  copy[w].entered = 0;
  copy[w].leading = 0;
#ifndef WITHOUT_INCARNATIONS
  for (i : 1 .. generation) {
    member[i] = (member[i] == w -> NOBODY : member[i])
  }
  for (i : FIRST(1) .. SECOND(generation)) {
    heir[i] = (movedAt[i] != 0 && heir[i] == w -> NOBODY : heir[i])
  }
#endif
}

/* Puts a delta on disk, unless the node crashes before its fsync. */
inline persist() {
  n = copy[w].head;
  copy[w].head = e;
  copy[w].chain[e] = sent[g].contents[e];
  if
  :: skip
  :: copy[w].leading || INHERITS -> copy[w].head = n; restart()
  fi
}

inline seal() {
  g = copy[w].entered;
  sent[g].contents[e] = 2 * g + (sent[g].contents[e] != 0);
  persist()
}

/* Generation.receive and Copies.applyEarly. Each checks the generation, and either would do. */
inline applyDelta() {
  g = copy[w].entered;
  e = copy[w].head + 1;
  n = HEAD_FITS(g);
#ifdef WITHOUT_FENCE
  select (g : 1 .. generation);
  n = 1;
#endif
#ifdef WITHOUT_PREDECESSOR
  select (e : copy[w].head + 1 .. EPOCHS);
  n = 1;
#endif
  if
  :: n && sent[g].contents[e] != 0 -> persist()
  :: else
  fi
}

/* Transfers: all that another copy has up to an epoch that this one has heard is committed. */
inline fetch() {
  select (chosen : 0 .. WORKERS - 1);
  select (e : copy[w].head + 1 .. latest);
  if
  :: ANSWERS(chosen, e) && GENERATION_OF(committed[e]) <= copy[w].entered ->
    for (i : 1 .. e) { copy[w].chain[i] = copy[chosen].chain[i] }
    copy[w].head = e
  :: else
  fi
}

/* An empty disk, or any state that a copy can once have had. */
inline loseDisk() {
  select (g : 1 .. generation);
  select (e : 0 .. EPOCHS);
  if
  :: e <= base[g] || sent[g].contents[e] != 0 ->
    diskLost = 1;
    leaveStaleStatus();
    for (i : 1 .. e) { copy[w].chain[i] = (i <= base[g] -> committed[i] : sent[g].contents[i]) }
    copy[w].head = e;
    restart()
  :: else
  fi
}

active [WORKERS] proctype Worker() {
end:
  do
  :: atomic { copy[w].entered < generation -> enter(); check() }
  :: atomic { STILL_LEADS && copy[w].head < EPOCHS -> e = NEXT; seal(); check() }
#ifdef WITHOUT_TAKEOVER_WAIT
  :: atomic {
      IS_HEIR(FIRST(copy[w].entered)) && copy[w].head < EPOCHS ->
      e = MAX(NEXT, movedAt[FIRST(copy[w].entered)]); seal(); check()
    }
#else
  :: atomic {
      HEIR_LEADS(copy[w].entered) && copy[w].head < EPOCHS &&
      HEAD_FITS(copy[w].entered) -> e = NEXT; seal(); check()
    }
#endif
  :: atomic { copy[w].entered > 0 && copy[w].head < EPOCHS -> applyDelta(); check() }
  :: atomic { copy[w].entered > 0 && copy[w].head < latest -> fetch(); check() }
  :: d_step { IS_STALE(w) -> isStale = 0; staleGeneration = 0; staleEpoch = 0 }
#ifdef WITHOUT_FSYNC
  :: atomic { copy[w].head > 0 -> copy[w].head--; restart(); check() }
#endif
  :: atomic { copy[w].entered > 0 -> restart(); check() }
  :: atomic { w == 0 && !diskLost && generation > 0 -> loseDisk(); check() }
  od
}

#ifdef WITHOUT_TWO_COPIES
#define MIN_COPIES 1
#else
#define MIN_COPIES 2
#endif

/* EpochDriver.tryCommit, and the log's applying its record. Any copies may be the in-sync set. */
inline commit() {
  latest++;
  committed[latest] = sent[generation].contents[latest]
}

/* Supervisor.recover. Any worker may seem to have failed, and a new leader recovers at once. */
inline recover() {
  select (chosen : 0 .. WORKERS - 1);
  if
#ifdef WITHOUT_BASE_CHECKS
  :: true ->
#else
  :: SHOWS(chosen, latest) ->
#endif
    generation++;
    base[generation] = latest;
    member[generation] = (IS_STALE(chosen) -> NOBODY : chosen)
  :: else
  fi
}

/* EpochDriver.sendBarrier: names another leader, whatever it holds, for an epoch without a plan. */
inline move() {
  select (chosen : 0 .. WORKERS - 1);
  select (e : base[generation] + 1 .. EPOCHS);
  n = FIRST(generation);
  if
  :: sent[generation].contents[e] == 0 && e > movedAt[n] &&
     chosen != (movedAt[n] == 0 -> member[generation] : heir[n]) ->
    moves++;
    n = n + (movedAt[n] != 0);
    movedAt[n] = e;
    heir[n] = (IS_STALE(chosen) -> NOBODY : chosen)
  :: else
  fi
}

active proctype Coordinator() {
  /* Workers 1 and 2 are alike. */
  atomic { select (chosen : 0 .. 1); member[1] = chosen; generation = 1; chosen = 0 }
end:
  do
  :: atomic {
      latest < EPOCHS && sent[generation].contents[latest + 1] != 0 &&
      SHOWING(latest + 1) >= MIN_COPIES -> commit(); check()
    }
  :: atomic {
      moves < MOVES && movedAt[SECOND(generation)] == 0 && latest < EPOCHS -> move(); check()
    }
  :: atomic { generation < GENERATIONS -> recover(); check() }
  od
}
