# K12: in a backlog, a time that was ahead kept a key from its later records

**Found by** the review of 14958fd2. [The first fix](K12-documented-misreadings.md) left this part.

**How it showed.** During a pause, a key was written in one partition with a time a day ahead, and then deleted in another. It kept its row, as it did in a new source of that topic.

**Cause.** The later time won, although it lay in the future. The delete cannot simply win instead, since a cluster whose clock is a day slow sees the same.

**Fix.** That conflict can be seen, so the row is now unknown and reads of it give `55000` (`FalseTimes`). The key's next record ends that, if the reader sees it arrive or it is dated after both.
Further records of the backlog do not. Nothing changes for a key that stays in its partition, for two deletes, or for two times that are ahead alike.

**Not chosen.** Doubting every time that is ahead would fail, in a first read, keys that moved years ago and whose producer is a minute fast. So the time must be further ahead than its rival is old.

**Test.** `UpsertSourceTest.inABacklogATimeThatIsAheadDecidesNothing`, which was seen to fail first, and `aFastClockDoesNoHarmWhereTheOrderIsPlain`.
Three older assertions expected the row that was dated ahead, and now expect the error.

**A tester of the fix** kept a deleted key with times 50 and 2 minutes ahead. Two times ahead were always excused, and the punctual delete counted with its partition's greatest time.
Now they are excused only if the later is at most twice as far ahead, and the losing record's own time is compared too. `aRivalThatIsAheadTooExcusesNoFalseTime` was seen to fail first.
Excusing none would fail every key that moves in a backlog while the cluster's clock is slow. A key stores only its greatest time, so the loser's own is not known if an earlier epoch read it.

**Cost.** Under a wrong clock, a key that moves during a backlog can be unknown although its times were in the right order.

**What is left.** Take two records of a key in two partitions, dated noon and two o'clock, and read at three. Either the second was written first by a
producer whose clock was ahead, or both times are right. The log is the same in both cases, and the right rows differ. At half past one, the clock may be half an hour fast and the order right, or three hours and the order wrong.
A reader that sees both arrive knows which was written last, but not which is newer: the second may be an old change from a slow producer, or a new one after a fast clock's.
Only the broker can record the order, with `message.timestamp.type = LogAppendTime`. `testing/known-bugs/sources/false-time-keeps-a-key-in-a-backlog.py` shows it.
