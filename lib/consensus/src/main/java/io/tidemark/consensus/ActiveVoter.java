package io.tidemark.consensus;

import io.tidemark.consensus.log.DiskCondition;
import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.LogStore;
import io.tidemark.consensus.log.Operation;
import io.tidemark.consensus.log.Position;
import io.tidemark.consensus.raft.RaftEngine;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** A voter that has been admitted: it takes part in Raft, and helps restarted voters in. */
final class ActiveVoter implements RaftEngine.Listener {
  private final Voters voters;
  private final LogStore store;
  private final ReplicatedLog.StateMachine machine;
  private final RaftEngine raft;
  private final Consumer<Era> onEnd;

  /** The log that it started from holds every record that was committed before. */
  private final Position startingEnd;

  private final Queue<Operation> waiting = new ArrayDeque<>();
  private final Set<Operation.Admit> admissionsUnderWay = new HashSet<>();
  private Position applied = Position.START;
  private int uncommitted;
  private boolean leading;
  private boolean ending;

  ActiveVoter(
      Platform platform,
      Loop loop,
      Voters voters,
      LogStore store,
      int entriesPerSnapshot,
      ReplicatedLog.StateMachine machine,
      Consumer<Era> onEnd) {
    this.voters = voters;
    this.store = store;
    this.machine = machine;
    this.onEnd = onEnd;
    store.onEnding(machine::eraMayEnd);
    startingEnd = store.log().end();
    raft = new RaftEngine(platform, loop, voters, store, entriesPerSnapshot, this);
  }

  void receive(NodeId from, VoterMessage message) {
    switch (message) {
      case VoterMessage.Raft raftMessage -> raft.receive(from, raftMessage);
      case VoterMessage.Survey survey ->
          voters.answer(from, survey, DiskCondition.INTACT, store.term(), store.log().history());
      case VoterMessage.AskAdmission(long run) -> {
        var admit = new Operation.Admit(from, run);
        if (leading && admissionsUnderWay.add(admit)) {
          append(admit);
        }
      }
      case VoterMessage.Report _, VoterMessage.Admitted _ -> {}
    }
  }

  void append(Operation operation) {
    if (leading && !ending) {
      ending = operation instanceof Operation.EndEra;
      waiting.add(operation);
      fillWindow();
    }
  }

  void handOverTo(NodeId voter) {
    if (leading) {
      voters.send(voter, new VoterMessage.TakeOver(store.term(), store.log().end()));
    }
  }

  Optional<NodeId> leader() {
    return raft.leader();
  }

  /** An entry of a later term shows that the rest of the starting log was never committed. */
  boolean isCaughtUp() {
    return !startingEnd.isAfter(applied) && !store.log().isEnding();
  }

  String waitingFor() {
    if (leader().isEmpty()) {
      return "a majority of the coordinators " + voters.all() + " to elect a leader";
    }
    return isCaughtUp()
        ? ""
        : "the leader to commit the log up to entry " + store.log().end().index();
  }

  @Override
  public void apply(Position position, Operation operation) {
    if (voters.hasLeft()) {
      return;
    }
    applied = position;
    if (leading) {
      uncommitted--;
      fillWindow();
    }
    switch (operation) {
      case Operation.Apply(byte[] record) -> machine.apply(record);
      case Operation.OpenTerm() -> setLeading(raft.leadsIn(position.term()));
      case Operation.EndEra(var seats) ->
          onEnd.accept(voters.era().next(seats, new LogSnapshot(position, machine.snapshot())));
      case Operation.Admit admit -> {
        if (admissionsUnderWay.remove(admit)) {
          voters.send(
              admit.voter(),
              new VoterMessage.Admitted(
                  admit.run(), new LogSnapshot(position, machine.snapshot())));
        }
      }
    }
  }

  @Override
  public byte[] snapshot() {
    return machine.snapshot();
  }

  @Override
  public void restore(LogSnapshot snapshot) {
    applied = snapshot.position();
    machine.restore(snapshot.state());
  }

  @Override
  public boolean isResting() {
    return machine.isResting();
  }

  @Override
  public Duration leastPatience() {
    return machine.leastPatience();
  }

  @Override
  public void notLeading() {
    waiting.clear();
    admissionsUnderWay.clear();
    uncommitted = 0;
    ending = false;
    setLeading(false);
  }

  private void setLeading(boolean now) {
    if (now != leading) {
      leading = now;
      machine.leadershipChanged(now);
    }
  }

  private void fillWindow() {
    for (; uncommitted < RaftEngine.WINDOW && !waiting.isEmpty(); uncommitted++) {
      raft.replicate(waiting.remove());
    }
  }
}
