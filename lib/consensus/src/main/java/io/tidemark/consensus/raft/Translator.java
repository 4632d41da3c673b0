package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Models.FACTORY;
import static java.util.Objects.requireNonNull;

import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.Position;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts messages to and from MicroRaft's objects. */
final class Translator {
  static final String GROUP = "coordinators";

  private final Models models;
  private final long run;

  /**
   * A vote names the run that asked for it, so that a candidate cannot count one from its last
   * life.
   */
  private final Map<NodeId, Long> candidateRuns = new HashMap<>();

  Translator(Models models, long run) {
    this.models = models;
    this.run = run;
  }

  VoterMessage.Raft toWire(NodeId to, RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest request ->
          new VoterMessage.AskPreVote(
              term, new Position(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> new VoterMessage.PreVote(term, response.isGranted());
      case VoteRequest request ->
          new VoterMessage.AskVote(
              term,
              new Position(request.getLastLogTerm(), request.getLastLogIndex()),
              run,
              !request.isSticky());
      case VoteResponse response ->
          new VoterMessage.Vote(term, response.isGranted(), requireNonNull(candidateRuns.get(to)));
      case AppendEntriesRequest request ->
          new VoterMessage.Append(
              term,
              request.getFlowControlSequenceNumber(),
              new Position(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
              Models.fromLibrary(request.getLogEntries()),
              request.getCommitIndex());
      case AppendEntriesSuccessResponse response ->
          new VoterMessage.Appended(
              term, response.getFlowControlSequenceNumber(), response.getLastLogIndex());
      case AppendEntriesFailureResponse response ->
          new VoterMessage.NotAppended(
              term, response.getFlowControlSequenceNumber(), response.getExpectedNextIndex());
      case InstallSnapshotRequest request -> toWire(request);
      case InstallSnapshotResponse response ->
          new VoterMessage.AskSnapshot(
              term, response.getFlowControlSequenceNumber(), response.getSnapshotIndex());
      default -> throw new InvariantViolation("MicroRaft sent " + message);
    };
  }

  RaftMessage fromWire(NodeId from, VoterMessage.Raft message) {
    var sender = new Member(from);
    return switch (message) {
      case VoterMessage.AskPreVote(int term, Position end) ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(end.term())
              .setLastLogIndex(end.index())
              .build();
      case VoterMessage.PreVote(int term, boolean granted) ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(granted)
              .build();
      case VoterMessage.AskVote(int term, Position end, long candidateRun, boolean invited) -> {
        candidateRuns.put(from, candidateRun);
        yield FACTORY
            .createVoteRequestBuilder()
            .setGroupId(GROUP)
            .setSender(sender)
            .setTerm(term)
            .setLastLogTerm(end.term())
            .setLastLogIndex(end.index())
            .setSticky(!invited)
            .build();
      }
      case VoterMessage.Vote(int term, boolean granted, long candidateRun) ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(granted && candidateRun == run)
              .build();
      case VoterMessage.TakeOver(int term, Position end) ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(end.term())
              .setLastLogIndex(end.index())
              .build();
      case VoterMessage.Append append -> fromWire(sender, append);
      case VoterMessage.Appended(int term, long sequence, long lastIndex) ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setFlowControlSequenceNumber(sequence)
              .setLastLogIndex(lastIndex)
              .build();
      case VoterMessage.NotAppended(int term, long sequence, long expectedIndex) ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setFlowControlSequenceNumber(sequence)
              .setExpectedNextIndex(expectedIndex)
              .build();
      case VoterMessage.Install install -> fromWire(sender, install);
      case VoterMessage.AskSnapshot(int term, long sequence, long index) ->
          FACTORY
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setFlowControlSequenceNumber(sequence)
              .setSnapshotIndex(index)
              .build();
    };
  }

  private static VoterMessage.Install toWire(InstallSnapshotRequest request) {
    SnapshotChunk chunk = request.getSnapshotChunk();
    return new VoterMessage.Install(
        request.getTerm(),
        request.getFlowControlSequenceNumber(),
        new Position(request.getSnapshotTerm(), request.getSnapshotIndex()),
        chunk == null ? null : (byte[]) chunk.getOperation());
  }

  private static RaftMessage fromWire(Member sender, VoterMessage.Append append) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(append.term())
        .setFlowControlSequenceNumber(append.sequence())
        .setPreviousLogTerm(append.previous().term())
        .setPreviousLogIndex(append.previous().index())
        .setLogEntries(Models.toLibrary(append.entries()))
        .setCommitIndex(append.commitIndex())
        .build();
  }

  private RaftMessage fromWire(Member sender, VoterMessage.Install install) {
    byte[] state = install.state();
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(install.term())
        .setFlowControlSequenceNumber(install.sequence())
        .setSenderLeader(true)
        .setSnapshotTerm(install.position().term())
        .setSnapshotIndex(install.position().index())
        .setTotalSnapshotChunkCount(1)
        .setSnapshotChunk(
            state == null ? null : models.chunkOf(new LogSnapshot(install.position(), state)))
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(models.members())
        .build();
  }
}
