/*
 * Raft with three voters and the restart rule (Admission), where a voter may return with an empty or
 * an old disk.
 *
 * A record is the number of the term that wrote it. Candidates and leaders act on the votes and
 * acknowledgements that they remember, however long ago those were given.
 */
#include "common.h"

#ifndef TERMS
#define TERMS 3
#endif
#ifndef RECORDS
#define RECORDS 2
#endif
/* How many of the voters ever restart. */
#ifndef RESTARTING
#define RESTARTING 1
#endif
#define VOTERS 3
#define NOBODY VOTERS

mtype = { waiting, follower, candidate, elected, leader }

typedef Voter {
  mtype role = follower;
  byte term;
  bit voted;
  byte records[RECORDS + 1];
  byte length;
  /* As a leader: the highest index that another voter has acknowledged, which makes a majority. */
  byte acknowledged;
  /* While it waits: who has reported, and which record of which term names this process. */
  byte reports;
  byte admitIndex;
  byte admitTerm;
  bit admitCommitted
}
Voter voter[VOTERS];

/* The voter that has a wrong disk and is not yet admitted. */
byte wrongDisk = NOBODY;

/* What has happened, for the assertions. */
byte committed[RECORDS + 1];
byte committedInTerm[RECORDS + 1];
bit termWasLed[TERMS + 1];
hidden byte termHasOneLeader, leaderHasEveryCommit, commitIsFinal;

/* Scratch values, which are zero between steps. */
byte other, i, n;
#define DONE other = 0; i = 0; n = 0

#define self _pid
#define me voter[self]
#define AGREES(index) (committed[index] == 0 || committed[index] == me.records[index])
#define END(v) (voter[v].records[voter[v].length] * (RECORDS + 1) + voter[v].length)

inline pickOther() {
  if
  :: other = (self + 1) % VOTERS
  :: other = (self + 2) % VOTERS
  fi
}

inline seeTerm(v, seen) {
  if
  :: seen > voter[v].term ->
    voter[v].term = seen; voter[v].voted = 0; voter[v].acknowledged = 0; voter[v].role = follower
  :: else
  fi
}

#define TAKE_LOG(source, count) \
  me.length = count; \
  for (i : 1 .. RECORDS) { me.records[i] = (i <= me.length -> source[i] : 0) }

inline vote() {
  pickOther();
  if
  :: voter[other].role == candidate ->
    seeTerm(self, voter[other].term);
    if
    :: me.term == voter[other].term && !me.voted && END(other) >= END(self) ->
      me.voted = 1; voter[other].role = elected
    :: else
    fi
  :: else
  fi
}

inline lead() {
  me.role = leader;
  d_step {
    PROMISE(termHasOneLeader, !termWasLed[me.term]);
    termWasLed[me.term] = 1;
    for (i : 1 .. RECORDS) {
      PROMISE(leaderHasEveryCommit, committedInTerm[i] > me.term || AGREES(i))
    }
    i = 0
  }
}

inline append(v) {
  voter[v].length++;
  voter[v].records[voter[v].length] = voter[v].term
}

inline replicate() {
  pickOther();
  if
  :: voter[other].role == leader && voter[other].term >= me.term && voter[other].length > 0 ->
    seeTerm(self, voter[other].term);
    me.role = follower;
    select (n : 1 .. voter[other].length);
    if
    :: me.records[n] != voter[other].records[n] -> TAKE_LOG(voter[other].records, n)
    :: else
    fi;
    voter[other].acknowledged = MAX(voter[other].acknowledged, n)
  :: else
  fi
}

inline commit() {
  d_step {
    for (i : 1 .. me.acknowledged) {
      PROMISE(commitIsFinal, AGREES(i));
      committedInTerm[i] = (committed[i] == 0 -> me.term : committedInTerm[i]);
      committed[i] = me.records[i]
    }
    for (i : 0 .. VOTERS - 1) {
      voter[i].admitCommitted = voter[i].admitCommitted ||
        voter[i].admitTerm == me.term && voter[i].admitIndex <= me.acknowledged
    }
    i = 0
  }
}

inline endWait() {
  me.reports = 0; me.admitIndex = 0; me.admitTerm = 0; me.admitCommitted = 0
}

inline restart() {
  me.role = waiting; me.voted = 0; me.acknowledged = 0;
  endWait()
}

inline loseDisk() {
  select (n : 0 .. me.length);
  TAKE_LOG(me.records, n);
  select (n : me.records[me.length] .. me.term);
  me.term = n;
  wrongDisk = self;
  restart()
}

/* Admission.take. A voter that waits reports too. */
inline takeReport() {
  pickOther();
#ifndef WITHOUT_HIGHEST_TERM
  me.term = MAX(me.term, voter[other].term);
#endif
#ifndef WITHOUT_NEWEST_LOG
  if
  :: END(other) > END(self) -> TAKE_LOG(voter[other].records, voter[other].length)
  :: else
  fi;
#endif
  me.reports = me.reports | 1 << other
}

#define TAKE_ADMISSION(state) \
  me.term = MAX(me.term, me.admitTerm); \
  if \
  :: me.admitTerm * (RECORDS + 1) + me.admitIndex > END(self) -> TAKE_LOG(state, me.admitIndex) \
  :: else \
  fi; \
  join()

inline askAdmission() {
  pickOther();
  if
  :: voter[other].role == leader && voter[other].length < RECORDS ->
    append(other);
    me.admitIndex = voter[other].length;
    me.admitTerm = voter[other].term;
#ifdef WITHOUT_COMMITTED_ADMISSION
    TAKE_ADMISSION(voter[other].records)
#endif
  :: else
  fi
}

inline join() {
  me.role = follower;
#ifndef WITHOUT_SPENT_VOTE
  me.voted = 1;
#endif
  wrongDisk = (wrongDisk == self -> NOBODY : wrongDisk);
  endWait()
}

#ifdef WITHOUT_ALL_REPORTS
#define HAS_REPORTS (me.reports != 0)
#else
#define HAS_REPORTS ((me.reports | 1 << self) == 7)
#endif

active [VOTERS] proctype Node() {
end:
  do
  :: atomic {
      me.role != waiting && me.role != leader && me.term < TERMS ->
      me.term++; me.voted = 1; me.role = candidate
    }
  :: atomic { me.role != waiting -> vote(); DONE }
  :: atomic { me.role == elected -> lead(); DONE }
  :: atomic { me.role == leader && me.length < RECORDS -> append(self) }
  :: atomic { me.role != waiting -> replicate(); DONE }
  :: atomic { me.role == leader && me.records[me.acknowledged] == me.term -> commit(); DONE }

  :: atomic { self < RESTARTING -> restart() }
  :: atomic { self < RESTARTING && (wrongDisk == NOBODY || wrongDisk == self) -> loseDisk(); DONE }
  :: atomic { me.role == waiting -> takeReport(); DONE }
  :: atomic { me.role == waiting && HAS_REPORTS -> join() }
  :: atomic { me.role == waiting && me.admitIndex == 0 -> askAdmission(); DONE }
  :: atomic { me.admitCommitted -> TAKE_ADMISSION(committed); DONE }
  od
}
