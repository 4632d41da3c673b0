/*
 * A serving node's replica of one shard. It takes deltas before they commit, and catches up from the
 * workers, which know nothing of the epoch that its one transaction holds.
 *
 * The workers are taken to be right, as commit.pml shows. The contents of an epoch are the
 * generation that sealed it. Any delta may be lost, late, repeated or overtaken.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 3
#endif
#define GENERATIONS 2
#define UP_TO(epoch) ((2 << (epoch)) - 2)
#define ONLY(epoch) ((1 << (epoch)) & 254)

/* The commit log. `kept` is the set of epochs that the workers keep, and any of them may be pinned. */
byte generation = 1;
byte latest, base, kept;
byte committed[EPOCHS + 1];
byte sealed[GENERATIONS + 1];

/* The first epoch whose catalog lacks the one table, or 0. */
byte droppedAt;

/* The node. `readable` and `superseded` are sets of epochs, and `notice` is what it knows of `kept`. */
byte chain[EPOCHS + 1];
byte head, entered = 1, readable, superseded;
byte notice, noticeEpoch, held;
bit hasTable = 1;

byte e, i, isRight;
hidden byte answerIsCommittedHistory, answerHasItsTable, heldEpochStays, pinIsReadable;

#ifdef WITHOUT_STAMPED_READS
#define ANSWERS(epoch) HAS(readable, epoch)
#else
#define ANSWERS(epoch) (HAS(readable, epoch) && chain[epoch] == committed[epoch])
#endif

/* ServingRetention.next */
#ifdef WITHOUT_WORKERS_EPOCHS
#define RETAINED (ONLY(held) | ONLY(noticeEpoch) | (255 - UP_TO(noticeEpoch)))
#else
#define RETAINED (ONLY(held) | notice | (255 - UP_TO(noticeEpoch)))
#endif
#define LACKS_TABLE(epochs) (droppedAt > 0 && ((epochs) & UP_TO(droppedAt - 1)) == 0)

inline check() {
  d_step {
    isRight = 1;
    for (e : 1 .. latest) {
      isRight = isRight && chain[e] == committed[e];
      PROMISE(answerIsCommittedHistory, isRight || !ANSWERS(e));
      PROMISE(pinIsReadable, !HAS(kept, e) || !ANSWERS(latest) || !isRight || ANSWERS(e))
    }
    PROMISE(heldEpochStays, held == 0 || HAS(superseded, held) || ANSWERS(held));
    PROMISE(answerHasItsTable,
      held == 0 || HAS(superseded, held) || hasTable || LACKS_TABLE(ONLY(held)));
    e = 0; i = 0; isRight = 0
  }
}

/* ServingNode.receive and ReplicaManager.applyEarly */
inline applyDelta() {
  e = head + 1;
#ifdef WITHOUT_PREDECESSOR
  select (e : head + 1 .. EPOCHS);
#endif
  if
  :: e <= sealed[entered] && (entered == 1 || e > base) ->
    chain[e] = entered; head = e; readable = readable | ONLY(e)
  :: else
  fi
}

/* ServedHistory.rollBack */
inline enter() {
  entered = generation;
#ifndef WITHOUT_ROLLBACK
  head = MIN(head, base);
  readable = readable & UP_TO(head);
  for (i : head + 1 .. EPOCHS) { chain[i] = 0 }
#endif
}

/* NodeShard.copy: each record says what the worker had collected by then. */
inline importDeltas() {
  for (i : head + 1 .. latest) { chain[i] = committed[i]; readable = readable | ONLY(i) }
  head = latest;
#ifdef WITHOUT_SPARING
  readable = readable & kept
#else
  readable = readable & (kept | RETAINED)
#endif
}

/* NodeShard.replace */
inline importSegments() {
#ifndef WITHOUT_SUPERSEDED
  superseded = superseded | (readable & ONLY(held));
#endif
  for (i : 1 .. latest) { chain[i] = committed[i] }
  head = latest;
  readable = kept;
  hasTable = !LACKS_TABLE(kept)
}

inline collect() {
  readable = readable & RETAINED;
#ifdef WITHOUT_WAITING_DROPS
  hasTable = hasTable && !(droppedAt <= noticeEpoch && LACKS_TABLE(notice))
#else
  hasTable = hasTable && !(droppedAt <= noticeEpoch && LACKS_TABLE(notice | ONLY(held)))
#endif
}

active proctype ServingNode() {
end:
  do
  :: atomic { head < EPOCHS -> applyDelta(); check() }
  :: atomic { entered < generation -> enter(); skip; check() }
  :: atomic { entered == generation && head < latest -> importDeltas(); check() }
  :: atomic { entered == generation && head < latest -> importSegments(); check() }
  :: d_step { notice = kept; noticeEpoch = latest }
  :: atomic { collect(); check() }
  :: atomic { held == 0 && latest > 0 && ANSWERS(latest) -> held = latest; check() }
  :: d_step { held > 0 -> held = 0; superseded = 0 }
  /* A restart with an empty or an old disk */
  :: atomic {
      select (e : 0 .. head);
      head = e; held = 0; superseded = 0;
      for (i : head + 1 .. EPOCHS) { chain[i] = 0 }
      readable = UP_TO(head); hasTable = 1;
      check()
    }
  od
}

/* No step of it reads anything of the serving node. */
active proctype Pipeline() {
end:
  do
  :: d_step { sealed[1] < EPOCHS -> sealed[1]++ }
  :: d_step { generation == 2 && sealed[2] < EPOCHS -> sealed[2]++ }
  :: atomic {
      latest < sealed[generation] ->
      latest++; committed[latest] = generation; kept = kept | ONLY(latest);
      if
      :: droppedAt == 0 -> droppedAt = latest
      :: skip
      fi;
      check()
    }
  :: atomic { latest > 1 -> select (e : 1 .. latest - 1); kept = kept & (255 - ONLY(e)); check() }
  :: d_step { generation == 1 -> generation = 2; base = latest; sealed[2] = latest }
  od
}
