package io.tidemark.consensus;

import io.tidemark.consensus.log.History;
import io.tidemark.consensus.log.LogFile;
import io.tidemark.consensus.log.LogStore;
import io.tidemark.consensus.log.Operation;
import io.tidemark.consensus.restart.Admission;
import io.tidemark.consensus.wire.Message;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One run of a voter: it waits for admission, makes what it learned durable, and then is active.
 */
final class Voter implements ReplicatedLog {
  private final Platform platform;
  private final Loop loop;
  private final Voters voters;
  private final int entriesPerSnapshot;
  private final StateMachine machine;
  private final LogFile file;
  private final Admission admission;
  private @Nullable LogStore store;
  private @Nullable ActiveVoter active;

  Voter(
      Platform platform,
      Loop loop,
      List<NodeId> sortedVoters,
      int entriesPerSnapshot,
      StateMachine machine) {
    this.platform = platform;
    this.loop = loop;
    this.entriesPerSnapshot = entriesPerSnapshot;
    this.machine = machine;
    voters = new Voters(sortedVoters, platform.network(), platform.newRandom().nextLong());
    file = new LogFile(platform.disk(), sortedVoters);
    admission = new Admission(voters, loop, file.read(), this::admitted);
  }

  /** Starts the voter, which from now on belongs to its loop. */
  Voter start() {
    loop.execute(admission::start);
    platform.network().listen(Channel.RAFT, Message.class, loop, this::receive);
    return this;
  }

  @Override
  public void append(byte[] record) {
    if (active != null) {
      active.append(new Operation.Apply(record));
    }
  }

  @Override
  public Optional<NodeId> leader() {
    return active == null ? Optional.empty() : active.leader();
  }

  @Override
  public boolean isCaughtUp() {
    return active != null && active.isCaughtUp();
  }

  @Override
  public String waitingFor() {
    if (store == null) {
      return admission.waitingFor();
    }
    return store
        .failure()
        .map(failure -> "its disk to work again: " + failure)
        .orElseGet(() -> active == null ? "its disk to store the log" : active.waitingFor());
  }

  @Override
  public void proceedWithout(Set<NodeId> lost) {
    if (!voters.all().containsAll(lost)) {
      throw new IllegalArgumentException(
          new TreeSet<>(lost) + " are not all among the coordinators " + voters.all());
    }
    admission.giveUpOn(lost);
  }

  private void receive(NodeId from, Message message) {
    if (!voters.all().contains(from)) {
      return;
    }
    if (active == null) {
      admission.receive(from, message);
    } else {
      active.receive(from, message);
    }
  }

  private void admitted(int term, History history) {
    var opened = new LogStore(file, loop, platform.newLoop("log-disk"), term, history);
    store = opened;
    opened.whenDurable(() ->
        active = new ActiveVoter(platform, loop, voters, opened, entriesPerSnapshot, machine));
  }
}
