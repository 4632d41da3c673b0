package io.tidemark.consensus;

import io.tidemark.consensus.log.DiskCondition;
import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.consensus.log.LogFile;
import io.tidemark.consensus.log.LogStore;
import io.tidemark.consensus.log.Operation;
import io.tidemark.consensus.restart.Incidents;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.consensus.restart.RestartGuard;
import io.tidemark.consensus.wire.Envelope;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a voter. In each era that it belongs to, it waits for admission, makes what it learned
 * durable, and then is active. Outside of them it only tells others which era it knows.
 */
final class Voter implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final Duration KNOCK = Duration.ofMillis(250);

  private final Platform platform;
  private final Network network;
  private final Loop loop;
  private final Loop diskLoop;
  private final int entriesPerSnapshot;
  private final ReplicatedLog.StateMachine machine;
  private final LogFile file;
  private @Nullable Long leaderHeardNanos;
  private final long run;
  private final List<NodeId> named;
  private final Incidents incidents;
  private final Set<NodeId> reportedStrangers = new HashSet<>();
  private final Set<Long> earlierMarks = new HashSet<>();
  private DiskCondition condition;
  private Voters voters;
  private @Nullable RestartGuard admission;
  private @Nullable LogStore store;
  private @Nullable ActiveVoter active;

  Voter(
      Platform platform,
      Loop loop,
      List<NodeId> firstVoters,
      int entriesPerSnapshot,
      ReplicatedLog.StateMachine machine) {
    this.platform = platform;
    this.network = platform.network();
    this.loop = loop;
    this.entriesPerSnapshot = entriesPerSnapshot;
    this.machine = machine;
    diskLoop = platform.newLoop("log-disk");
    run = platform.newRandom().nextLong();
    named = firstVoters;
    incidents = new Incidents(platform.disk(), diskLoop);
    file = new LogFile(platform.disk(), firstVoters);
    LogFile.Contents found = file.read();
    condition = found.condition();
    boolean isGuess = condition != DiskCondition.INTACT && found.era().number() == 1;
    voters = votersOf(isGuess && !firstVoters.contains(network.self()) ? Era.NONE : found.era());
    enter(
        new LogFile.Contents(
            condition, found.era(), found.term(), found.history().map(machine::compact)));
  }

  /** Starts the voter, which from now on belongs to its loop. */
  Voter start() {
    network.listen(Channel.RAFT, Envelope.class, loop, this::receive);
    loop.repeat(
        KNOCK,
        () -> {
          knock();
          closeIncident();
        });
    return this;
  }

  @Override
  public Optional<Duration> sinceOtherLeader() {
    return Optional.ofNullable(leaderHeardNanos)
        .map(heard -> Duration.ofNanos(platform.clock().nanos() - heard));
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
      return admission == null ? "a place among the coordinators" : admission.waitingFor();
    }
    return store
        .failure()
        .map(failure -> "its disk to work again: " + failure)
        .orElseGet(() ->
            active != null ? active.waitingFor() : isVoter() ? "its disk to store the log" : "");
  }

  @Override
  public Set<NodeId> proceedWithout(Loss loss) {
    incidents.declare(loss);
    return incidents.givenUp();
  }

  @Override
  public Era era() {
    return condition == DiskCondition.INTACT || voters.era().number() > 1 ? voters.era() : Era.NONE;
  }

  @Override
  public void standBy() {
    if (store == null && era().number() == 0 && isVoter()) {
      // With no log of its own it took itself for one of the first voters, and was wrong.
      voters.leave();
      voters = votersOf(Era.NONE);
      admission = null;
    }
    if (!isVoter() && store == null) {
      keep(0, LogContents.EMPTY);
    }
  }

  @Override
  public OptionalLong readyRun() {
    boolean ready = isVoter() ? isCaughtUp() : store != null && store.isDurable();
    return ready && waitingFor().isEmpty() ? OptionalLong.of(run) : OptionalLong.empty();
  }

  @Override
  public void changeVoters(SortedMap<NodeId, Era.Seat> seats) {
    if (active != null) {
      active.append(new Operation.EndEra(seats));
    }
  }

  @Override
  public void handOverTo(NodeId voter) {
    if (active != null) {
      active.handOverTo(voter);
    }
  }

  private Voters votersOf(Era era) {
    return new Voters(era, network, run, incidents::over, this::marks);
  }

  private boolean isVoter() {
    return voters.all().contains(network.self());
  }

  private void receive(NodeId from, Envelope envelope) {
    switch (envelope) {
      case Envelope.Moved moved when !accepts(moved.marks()) -> reportStranger(from);
      case Envelope.Within within when !accepts(within.marks()) -> reportStranger(from);
      case Envelope.Moved moved -> moveTo(moved.era());
      case Envelope.Recovered(int incident) -> incidents.learn(incident);
      case Envelope.Knock(int era) -> compare(from, era);
      case Envelope.Within(int era, _, VoterMessage message) -> {
        if (era != voters.era().number()) {
          compare(from, era);
        } else if (voters.all().contains(from) && active != null) {
          if (message instanceof VoterMessage.Append) {
            leaderHeardNanos = platform.clock().nanos();
          }
          active.receive(from, message);
        } else if (voters.all().contains(from) && admission != null) {
          admission.receive(from, message);
        }
      }
    }
  }

  private void noteMarks(LogContents history) {
    earlierMarks.addAll(machine.marksOf(history.snapshot().state(), history.records()));
  }

  private Set<Long> marks() {
    Set<Long> all = new TreeSet<>(earlierMarks);
    all.addAll(machine.marks());
    return all;
  }

  /** A voter without a log sides with the first that it hears, so that it cannot join two. */
  private boolean accepts(Set<Long> others) {
    Set<Long> own = marks();
    if (own.isEmpty() && isVoter()) {
      earlierMarks.addAll(others);
    }
    // The log of one that has retired may be of any age.
    return !isVoter() || own.isEmpty() || others.isEmpty() || !Collections.disjoint(own, others);
  }

  private void reportStranger(NodeId voter) {
    if (reportedStrangers.add(voter)) {
      LOG.warn(
          "{} and {} ignore each other, since their logs have nothing in common. One is of another cluster with this id, such as a restored copy, or is long outdated. Start that node on its right folder, or on an empty one.",
          network.self(),
          voter);
    }
  }

  private void compare(NodeId other, int otherEra) {
    Era era = voters.era();
    if (otherEra > era.number()) {
      network.send(other, Channel.RAFT, new Envelope.Knock(era.number()));
    } else if (otherEra < era.number() && era.number() > 1) {
      network.send(other, Channel.RAFT, new Envelope.Moved(era, marks()));
    }
  }

  /**
   * A voter that has retired may be the only one that knows of its successors' era. One that waits
   * may have missed that era, and know its voters only from its options.
   */
  private void knock() {
    List<NodeId> doors = !isVoter() ? voters.all() : store == null ? named : List.of();
    doors.forEach(
        voter -> network.send(voter, Channel.RAFT, new Envelope.Knock(voters.era().number())));
  }

  private void closeIncident() {
    if (active != null && active.waitingFor().isEmpty()) {
      incidents.recovered();
    }
    if (incidents.over() > 0) {
      voters
          .others()
          .forEach(
              voter -> network.send(voter, Channel.RAFT, new Envelope.Recovered(incidents.over())));
    }
  }

  private void moveTo(Era era) {
    if (era.number() <= voters.era().number()) {
      return;
    }
    LOG.info("The coordinators are now {}", era.voters());
    voters.leave();
    if (store != null) {
      store.close();
    }
    ActiveVoter old = active;
    active = null;
    store = null;
    admission = null;
    voters = votersOf(era);
    if (old != null) {
      old.notLeading();
    }
    machine.eraMayEnd();
    enter(
        new LogFile.Contents(
            condition,
            era,
            era.start().position().term(),
            new LogContents(era.start(), List.of())));
    if (!isVoter() && condition == DiskCondition.INTACT) {
      standBy();
    }
    voters
        .others()
        .forEach(voter -> network.send(voter, Channel.RAFT, new Envelope.Moved(era, marks())));
  }

  private void enter(LogFile.Contents found) {
    noteMarks(found.history());
    voters.era().seats().forEach((voter, seat) -> network.introduce(voter, seat.address()));
    if (isVoter()) {
      var waiting = new RestartGuard(voters, loop, found, named, incidents, this::admitted);
      admission = waiting;

      loop.execute(waiting::start);
    }
  }

  private void admitted(int term, LogContents history) {
    noteMarks(history);
    LogStore opened = keep(term, history);
    opened.whenDurable(() ->
        active =
            new ActiveVoter(
                platform, loop, voters, opened, entriesPerSnapshot, machine, this::moveTo));
  }

  private LogStore keep(int term, LogContents history) {
    var opened = new LogStore(file, loop, diskLoop, voters.era(), term, history);
    store = opened;
    opened.whenDurable(() -> condition = DiskCondition.INTACT);
    return opened;
  }
}
