/*
 * One partition that moves between two readers while several epochs wait for their commit.
 *
 * A reader works through the plans in order and at its own pace. In each epoch that is its own it
 * reads no event or one. A recovery can drop all uncommitted epochs at any moment.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 5
#endif
#define READERS 2
#define NOBODY READERS
#define UNKNOWN 255
#define r _pid

/* The commit log: the latest epoch, and the offset before which its tables hold all events. */
byte latest, offset;

/* The leader: the newest plan, each plan's reader and start, and the last plan that had a reader. */
byte planned, lastRead;
byte reader[EPOCHS + 1];
byte start[EPOCHS + 1];
byte owner = NOBODY;

/* The readers: the last plan that each has finished, where it stands, and what each epoch took in. */
byte finished[READERS];
byte position[READERS] = UNKNOWN;
byte from[EPOCHS + 1];
byte to[EPOCHS + 1];

byte e;
hidden byte eventsCountOnce;

/* Cursor.assign, and an epoch's polls. */
inline read() {
  finished[r]++;
  e = finished[r];
  if
  :: reader[e] == r ->
    position[r] = (position[r] == UNKNOWN -> start[e] : MAX(position[r], start[e]));
    from[e] = position[r];
    if
    :: position[r]++
    :: skip
    fi;
    to[e] = position[r]
  :: else -> position[r] = UNKNOWN
  fi;
  e = 0
}

active [READERS] proctype Reader() {
end:
  do
  :: atomic { finished[r] < planned -> read() }
  od
}

/* Readers.deal: a partition gets another reader only once all that the last one read is committed. */
#ifdef WITHOUT_REST
#define MAY_CHANGE true
#else
#define MAY_CHANGE (lastRead <= latest)
#endif

inline plan() {
  planned++;
  if
  :: reader[planned] = owner
  :: reader[planned] = NOBODY
  :: MAY_CHANGE -> reader[planned] = 0
  :: MAY_CHANGE -> reader[planned] = 1
  fi;
  owner = reader[planned];
  lastRead = (owner == NOBODY -> lastRead : planned);
  start[planned] = offset
}

inline forget(epoch) {
  reader[epoch] = 0; start[epoch] = 0; from[epoch] = 0; to[epoch] = 0
}

/* EpochSummary: a partition without a reader keeps the offset of the commit before. */
inline commit() {
  latest++;
  if
  :: reader[latest] != NOBODY ->
    PROMISE(eventsCountOnce, from[latest] == offset);
    offset = to[latest]
  :: else
  fi;
  forget(latest)
}

/* Intake.open: the first plan of a generation takes every reader back to the commit. */
inline recover() {
  for (e : latest + 1 .. planned) { forget(e) }
  e = 0;
  planned = latest;
  lastRead = latest;
  owner = NOBODY;
  finished[0] = latest;
  finished[1] = latest;
#ifndef WITHOUT_REWIND
  position[0] = UNKNOWN;
  position[1] = UNKNOWN
#endif
}

active proctype Leader() {
end:
  do
  :: atomic { planned < EPOCHS && planned - latest < 4 -> plan() }
  :: atomic { finished[0] > latest && finished[1] > latest -> commit() }
  :: atomic { recover() }
  od
}
