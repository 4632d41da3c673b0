package io.tidemark.consensus.restart;

import io.tidemark.consensus.log.DiskCondition;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.consensus.log.LogFile;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Loop;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter out of Raft after each start, because its disk may be an old copy and nothing on it
 * would show that. It gathers the newest log and the highest term, and is let in on any of three
 * proofs that these cover every vote and acknowledgement that it gave before:
 *
 * <ul>
 *   <li>The record that began the era names this run, so there was no earlier one in the era.
 *   <li>A leader has committed a record that names this run. The voter is silent, so the quorum did
 *       not include it, and every member of that quorum now refuses any candidate from before.
 *   <li>Every other voter has reported. A committed record was on a majority of the disks, so one
 *       report holds it unless a majority of them is wrong.
 * </ul>
 */
public final class RestartGuard {
  /** Takes the term and the log that the voter is to start from. */
  public interface Listener {
    void admitted(int term, LogContents history);
  }

  private static final Logger LOG = LoggerFactory.getLogger(RestartGuard.class);
  private static final Duration TICK = Duration.ofMillis(50);

  /** Reports expire with their round, so that together they describe about one moment. */
  private static final int TICKS_PER_ROUND = 40;

  /** A survey usually succeeds by then, and costs the log no record. */
  private static final int TICKS_BETWEEN_REQUESTS = 4;

  private final Voters voters;
  private final Loop loop;
  private final DiskCondition condition;
  private final Listener listener;
  private final SortedMap<NodeId, DiskCondition> reports = new TreeMap<>();
  private final Incidents incidents;
  private final List<NodeId> named;
  private int term;
  private LogContents best;
  private int ticks;
  private boolean done;
  private String disagreement = "";
  private String lastLogged = "";

  /** Takes the voters that this node's options name. */
  public RestartGuard(
      Voters voters,
      Loop loop,
      LogFile.Contents found,
      List<NodeId> named,
      Incidents incidents,
      Listener listener) {
    this.named = named;
    this.incidents = incidents;
    this.voters = voters;
    this.loop = loop;
    this.listener = listener;
    condition = found.condition();
    term = found.term();
    best = found.history();
    reports.put(voters.self(), condition);
  }

  public void start() {
    if (voters.era().isFounder(voters.self(), voters.run())) {
      finish("it was running before these coordinators took over");
    }
    tick();
  }

  public void receive(NodeId from, VoterMessage message) {
    switch (message) {
      case VoterMessage.Survey survey -> voters.answer(from, survey, condition, term, best);
      case VoterMessage.Report report when report.run() == voters.run() -> take(from, report);
      case VoterMessage.Admitted(long run, LogSnapshot snapshot) when run == voters.run() -> {
        adopt(snapshot.position().term(), new LogContents(snapshot, List.of()));
        finish("a quorum has committed its request");
      }
      default -> {}
    }
  }

  public String waitingFor() {
    return obstacle().orElse("its next survey of the other coordinators");
  }

  private void tick() {
    finishIfAllReported();
    if (done || voters.hasLeft()) {
      return;
    }
    if (++ticks % TICKS_PER_ROUND == 0) {
      logWait();
      reports.keySet().retainAll(List.of(voters.self()));
    }
    for (NodeId other : voters.others()) {
      if (!reports.containsKey(other)) {
        voters.send(other, new VoterMessage.Survey(voters.run(), round(), best.end()));
      }
      if (ticks % TICKS_BETWEEN_REQUESTS == 0) {
        voters.send(other, new VoterMessage.AskAdmission(voters.run()));
      }
    }
    loop.schedule(TICK, this::tick);
  }

  private int round() {
    return ticks / TICKS_PER_ROUND;
  }

  private void take(NodeId from, VoterMessage.Report report) {
    incidents.learn(report.incidentsOver());
    if (!report.voters().equals(voters.all())) {
      disagreement =
          "; "
              + from
              + " has the coordinators "
              + report.voters()
              + ", and this node has "
              + voters.all();
      return;
    }
    adopt(report.term(), Objects.requireNonNullElse(report.newer(), best));
    if (report.round() == round()) {
      reports.put(from, report.condition());
      finishIfAllReported();
    }
  }

  private void adopt(int otherTerm, LogContents other) {
    term = Math.max(term, otherTerm);
    if (other.end().isAfter(best.end())) {
      best = other;
    }
  }

  private void finishIfAllReported() {
    if (obstacle().isEmpty()) {
      finish(
          "it has heard from "
              + reports.keySet()
              + (givenUp().isEmpty()
                  ? ""
                  : ", and on the operator's word gives up on " + givenUp()));
    }
  }

  private List<NodeId> givenUp() {
    return voters.all().stream().filter(incidents.givenUp()::contains).toList();
  }

  private String remedy() {
    List<NodeId> strangers =
        incidents.givenUp().stream().filter(node -> !voters.all().contains(node)).sorted().toList();
    return "name them in this node's --lost-coordinators"
        + (incidents.over() == 0 ? "" : ", with --incident " + (incidents.over() + 1))
        + (strangers.isEmpty()
            ? ""
            : "; %s are not among the coordinators %s".formatted(strangers, voters.all()));
  }

  private Optional<String> obstacle() {
    if (voters.era().number() == 1 && !voters.all().equals(named)) {
      // Either the voters have changed since this disk was written, or the options are wrong.
      return Optional.of(
          "the coordinators %s to say that they have taken over: its log is that of the coordinators %s. If those have never changed, name them in --coordinators"
              .formatted(named, voters.all()));
    }
    List<NodeId> givenUp = givenUp();
    List<NodeId> needed = voters.all().stream().filter(voter -> !givenUp.contains(voter)).toList();
    List<NodeId> silent = needed.stream().filter(voter -> !reports.containsKey(voter)).toList();
    if (!silent.isEmpty()) {
      return Optional.of(
          "the coordinators "
              + silent
              + ": this one has restarted and cannot tell whether its disk is"
              + " current, and no quorum of the others has vouched for it. Start them, or if they are gone"
              + " for good, "
              + remedy()
              + disagreement);
    }
    if (reports.size() < voters.majority()) {
      // An old disk has forgotten that the loss is over, and only another voter can say so.
      // Waiting costs nothing, since no record commits without a majority.
      return Optional.of(
          "a majority of the coordinators %s to run. In place of one that is gone for good, start a node with its name on an empty folder"
                  .formatted(voters.all())
              + disagreement);
    }
    List<NodeId> lost =
        needed.stream().filter(voter -> reports.get(voter) != DiskCondition.INTACT).toList();
    if (!lost.isEmpty() && lost.size() + givenUp.size() >= voters.majority()) {
      return Optional.of(
          "an operator: the coordinators "
              + lost
              + " have an empty or damaged log, so committed"
              + " records may be lost, or the cluster was never created. Restore their disks, or "
              + remedy());
    }
    return Optional.empty();
  }

  private void finish(String proof) {
    if (!done && !voters.hasLeft()) {
      done = true;
      LOG.info(
          "{} (log {}) joins the coordinators at {}: {}",
          voters.self(),
          condition,
          best.end(),
          proof);
      listener.admitted(term, best);
    }
  }

  private void logWait() {
    String reason = waitingFor();
    if (!reason.equals(lastLogged)) {
      lastLogged = reason;
      LOG.warn("{} waits for {}", voters.self(), reason);
    }
  }
}
