package io.tidemark.consensus.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.LeaderState;
import io.microraft.report.RaftNodeReport;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.LogStore;
import io.tidemark.consensus.log.Operation;
import io.tidemark.consensus.log.Position;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A running MicroRaft node. This class makes all the calls that go beyond its public interface. */
public final class RaftEngine {
  /** What Raft asks of its user. Positions are of committed entries. */
  public interface Listener {
    void apply(Position position, Operation operation);

    byte[] snapshot();

    void restore(LogSnapshot snapshot);

    /** Says that this voter does not lead, whether or not it did. */
    void notLeading();

    boolean isResting();

    Duration leastPatience();
  }

  /** How many uncommitted entries the user may have in the log. */
  public static final int WINDOW = 64;

  private static final Duration PATIENCE = Duration.ofMillis(400);
  private static final Duration FIRST_CANDIDACY = Duration.ofMillis(200);
  private static final Duration SPLIT_CANDIDACY = Duration.ofMillis(20);
  private static final int MAX_DOUBLINGS = 8;
  private static final Duration LONGEST_CANDIDACY = Duration.ofSeconds(3);

  private final Platform platform;
  private final Loop loop;
  private final LogStore store;
  private final Listener listener;
  private final RandomGenerator random;
  private final Backoff backoff;
  private final BusyVoters busy;
  private final DurabilityGate gate;
  private final RaftNodeImpl node;
  private @Nullable NodeId lastLeader;
  private int lostElections;
  private int refusals;

  /** The index of the last snapshot that came from the disk or a leader, without its entries. */
  private long loadedIndex;

  @SuppressWarnings("FutureReturnValueIgnored") // A failure to start comes as a report.
  public RaftEngine(
      Platform platform,
      Loop loop,
      Voters voters,
      LogStore store,
      int entriesPerSnapshot,
      Listener listener) {
    this.platform = platform;
    this.loop = loop;
    this.store = store;
    this.listener = listener;
    random = platform.newRandom();
    loadedIndex = store.log().history().snapshot().position().index();
    var models = new Models(voters);
    backoff = new Backoff(platform.clock(), this::leastStretch);
    busy =
        new BusyVoters(
            platform.clock(),
            voter -> platform.network().isBusy(voter, Channel.RAFT),
            platform.network()::isShortOfCpu);
    gate =
        new DurabilityGate(
            voters, store, new Translator(models, voters.run()), platform.clock(), backoff);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(Translator.GROUP)
                .setRestoredState(models.restoredState(store.term(), store.log().history()))
                .setConfig(config(entriesPerSnapshot))
                .setClock(
                    new FastTime(
                        platform.clock(),
                        backoff,
                        this::leaderSeemsDead,
                        () -> waitsForBusy(voters)))
                .setExecutor(
                    new LoopExecutor(
                        loop,
                        voters,
                        random,
                        this::limitCandidacy,
                        () -> lastLeader != null && listener.isResting()))
                .setRandom(new Random(random.nextLong()))
                .setTransport(gate)
                .setStore(new StoreAdapter(store))
                .setStateMachine(
                    new MachineAdapter(platform, store.log(), listener, this::takeSnapshot))
                .setRaftNodeReportListener(this::onReport)
                .build();
    store.onSync(this::countOwnCopy);
    node.start();
  }

  public void receive(NodeId from, VoterMessage.Raft message) {
    busy.heard(from);
    // MicroRaft ignores the term of a refusal. A voter with the best log but an old term would
    // then never be heard, and never let another win.
    if (message instanceof VoterMessage.PreVote(int term, boolean granted)
        && !granted
        && term > store.term() + 1) {
      node.toFollower(term);
    }
    // With the old leader dead, this many refusals leave no majority: the vote is likely split.
    if (message instanceof VoterMessage.Vote vote
        && !vote.granted()
        && hasRole(RaftRole.CANDIDATE, vote.term())
        && ++refusals == node.state().votingMemberCount() / 2) {
      endCandidacyAfter(SPLIT_CANDIDACY);
    }
    // MicroRaft leaves the offer of a snapshot that it has passed unanswered, so the leader would
    // repeat it until its next snapshot. A heartbeat from that position gets the commit index back.
    VoterMessage.Raft answerable =
        message instanceof VoterMessage.Install offer
                && offer.position().index() < node.state().commitIndex()
            ? new VoterMessage.Append(
                offer.term(), offer.sequence(), offer.position(), List.of(), 0)
            : message;
    gate.receive(from, answerable, node::handle);
  }

  /** Appends the operation if this voter still leads. */
  @SuppressWarnings("FutureReturnValueIgnored") // The listener learns the outcome.
  public void replicate(Operation operation) {
    node.replicate(operation);
  }

  public boolean leadsIn(int term) {
    return hasRole(RaftRole.LEADER, term);
  }

  public Optional<NodeId> leader() {
    return Optional.ofNullable(node.getLeaderEndpoint()).map(Member::nodeOf);
  }

  /**
   * In real time: a heartbeat every 50 ms, an election after 400 ms without one, a new try after
   * 50. {@link Backoff} stretches the 400 ms.
   */
  private static RaftConfig config(int entriesPerSnapshot) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(PATIENCE.multipliedBy(FastTime.SPEED).toSeconds())
        .setLeaderElectionTimeoutMillis(1000)
        .setCommitCountToTakeSnapshot(entriesPerSnapshot)
        .setAppendEntriesRequestBatchSize(WINDOW)
        // Leaves room for the first entries of many leaders that commit nothing.
        .setMaxPendingLogEntryCount(64 * WINDOW)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  private void takeSnapshot() {
    var _ = node.takeSnapshot();
  }

  private int leastStretch() {
    return leaderSeemsDead() ? 1 : (int) listener.leastPatience().dividedBy(PATIENCE);
  }

  private boolean leaderSeemsDead() {
    // A follower only answers on its own channel, so it is the other that finds the port closed.
    return lastLeader != null && platform.network().isUnreachable(lastLeader, Channel.COORDINATOR);
  }

  private boolean waitsForBusy(Voters voters) {
    return lastLeader != null
        && busy.includeAnyOf(
            lastLeader.equals(voters.self()) ? voters.others() : List.of(lastLeader));
  }

  private boolean hasRole(RaftRole role, int term) {
    return node.state().role() == role && node.state().term() == term;
  }

  private void countOwnCopy(Position durable) {
    LeaderState leader = node.state().leaderState();
    if (leadsIn(durable.term()) && durable.index() > leader.flushedLogIndex()) {
      leader.flushedLogIndex(durable.index());
      node.tryAdvanceCommitIndex();
    }
  }

  /**
   * Sends a candidate that does not win back to asking for pre-votes. MicroRaft would raise its
   * term again and again, and depose the leader on its return. Each try gets longer, for slow
   * disks.
   */
  private void limitCandidacy() {
    refusals = 0;
    endCandidacyAfter(FIRST_CANDIDACY.multipliedBy(backoff.stretch()));
  }

  private void endCandidacyAfter(Duration firstLimit) {
    int term = store.term();
    long nanos =
        Math.min(
            firstLimit.toNanos() << Math.min(lostElections, MAX_DOUBLINGS),
            LONGEST_CANDIDACY.toNanos());
    store.whenDurable(() ->
        loop.schedule(
            Duration.ofNanos(random.nextLong(nanos, nanos * 3 / 2)),
            () -> {
              if (hasRole(RaftRole.CANDIDATE, term)) {
                lostElections++;
                node.toFollower(term);
              }
            }));
  }

  /**
   * MicroRaft keeps some entries before each snapshot that it takes, and counts among them those
   * that it never had. As leader it would then fail on a follower that needs one, and send nothing
   * to the others either.
   */
  private void dropMissingEntries() {
    RaftLog log = node.state().log();
    if (log.containsLogEntry(loadedIndex)) {
      try {
        Method truncate = RaftLog.class.getDeclaredMethod("truncateLogEntriesUntil", long.class);
        truncate.setAccessible(true);
        truncate.invoke(log, loadedIndex);
      } catch (ReflectiveOperationException e) {
        platform.halt(e);
      }
    }
  }

  private void onReport(RaftNodeReport report) {
    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
      platform.halt(new InvariantViolation("Raft has stopped: " + report));
    }
    if (report.getReason() == RaftNodeReportReason.INSTALL_SNAPSHOT) {
      loadedIndex = report.getLog().getLastSnapshotIndex();
    } else if (report.getReason() == RaftNodeReportReason.TAKE_SNAPSHOT) {
      dropMissingEntries();
    }
    RaftEndpoint leader = report.getTerm().getLeaderEndpoint();
    boolean knowsLeader = leader != null;
    lastLeader = leader == null ? null : Member.nodeOf(leader);
    backoff.observe(report.getTerm().getTerm(), knowsLeader);
    if (knowsLeader) {
      lostElections = 0;
    }
    if (report.getRole() != RaftRole.LEADER) {
      MachineAdapter.haltOnFailure(platform, listener::notLeading);
    }
  }
}
