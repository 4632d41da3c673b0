package io.tidemark.connectors.records;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.protobuf.Message;
import io.tidemark.connectors.protobuf.MessageJudge;
import io.tidemark.connectors.protobuf.MessageRows;
import io.tidemark.connectors.protobuf.ProtoSchema;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Batch;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a row of each record's Protobuf value, without rewriting it as JSON. */
final class ProtobufAppender implements RecordDecoder.OfRuns {
  private final Schemas<ProtoSchema> schemas;
  private final MessageRows rows;
  private final MessageJudge judge;
  private final @Nullable String messageName;

  /**
   * The last message of a type of plain rows that was named before its bytes, and the bytes that
   * did so.
   */
  private @Nullable Message last;

  private byte[] lastPrefix = {};

  /** Tells whether its schema may still be used. */
  private BooleanSupplier lastHolds = () -> false;

  private Runnable notingLast = () -> {};

  // The same for the run that was counted last.
  private @Nullable Message ofRun;
  private int runPrefixBytes;
  private Runnable notingRun = notingLast;

  ProtobufAppender(
      Schemas<ProtoSchema> schemas,
      MessageRows rows,
      MessageJudge judge,
      @Nullable String messageName) {
    this.judge = judge;
    this.schemas = schemas;
    this.rows = rows;
    this.messageName = messageName;
  }

  @Override
  public boolean isReadyFor(RawRecord record) {
    forgetOutdatedType();
    Framed value = isLikeLast(record) ? null : RewritingDecoder.valueOf(record);
    return value == null || schemas.isSettled(value);
  }

  private void forgetOutdatedType() {
    if (last != null && !lastHolds.getAsBoolean()) {
      last = null;
    }
  }

  @Override
  public @Nullable String reasonToStopReplay(RawRecord record) {
    return reasonToStop(record);
  }

  @Override
  public @Nullable String reasonToStop(RawRecord record) {
    if (isLikeLast(record)) {
      return null;
    }
    try {
      Message message = messageOf(record);
      String doubt = judge.reasonToStop(message);
      return doubt != null
          ? doubt
          : schemas
              .lossesIn(requireNonNull(RewritingDecoder.valueOf(record)))
              .get(message.typeName());
    } catch (UnreadableRecord _) {
      // It is rejected when it is added.
      return null;
    }
  }

  @Override
  public boolean hasDoubtedStrings(RawRecord record) {
    try {
      return !isLikeLast(record) && judge.hasDoubtedStrings(messageOf(record));
    } catch (UnreadableRecord _) {
      return false;
    }
  }

  @Override
  public Optional<String> obstacle() {
    return schemas.obstacle();
  }

  @Override
  public int spelledBytes(RawRecord record) {
    try {
      return rows.weigh(messageOf(record), record.bytes);
    } catch (UnreadableRecord _) {
      return 0;
    }
  }

  @Override
  public void add(int partition, RawRecord record, SourceReader.Sink sink) {
    try {
      Message message = messageOf(record);
      rows.add(message, record.bytes, record.wasCounted);
      if (isLikeLast(record)) {
        notingLast.run();
      } else {
        schemas.noteRead(requireNonNull(RewritingDecoder.valueOf(record)), message.typeName());
      }
    } catch (UnreadableRecord e) {
      byte[] payload =
          record.valueLength < 0 ? new byte[0] : RewritingDecoder.payloadOf(record.copyOfValue());
      sink.rejected(partition, record.offset, requireNonNull(e.getMessage()), payload);
    }
  }

  @Override
  public int countPlain(byte[] bytes, ValueRun run) {
    forgetOutdatedType();
    ofRun = last;
    notingRun = notingLast;
    runPrefixBytes = lastPrefix.length;
    int most = last != null && last.suitsRuns() ? run.size : 0;
    int count = 0;
    while (count < most
        && beginsLikeLast(bytes, run.valueStarts[count], run.valueEnds[count])
        && !run.mayHaveHeader(bytes, count, RewritingDecoder.VALUE_HEADER)) {
      count++;
    }
    return count;
  }

  @Override
  public void addAll(
      int partition, byte[] bytes, ValueRun run, boolean wereCounted, SourceReader.Sink sink) {
    notingRun.run();
    for (int from = 0; from < run.size; from += MessageRows.RUN_SIZE) {
      Message like = requireNonNull(ofRun);
      int size = Math.min(MessageRows.RUN_SIZE, run.size - from);
      if (rows.addedAll(like, bytes, run.valueStarts, run.valueEnds, from, size, runPrefixBytes)) {
        continue;
      }
      for (int i = from; i < from + size; i++) {
        try {
          rows.add(
              like.at(run.valueStarts[i] + runPrefixBytes, run.valueEnds[i]), bytes, wereCounted);
        } catch (UnreadableRecord e) {
          byte[] value = Arrays.copyOfRange(bytes, run.valueStarts[i], run.valueEnds[i]);
          sink.rejected(
              partition,
              run.firstOffset + i,
              requireNonNull(e.getMessage()),
              RewritingDecoder.payloadOf(value));
        }
      }
    }
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    if (schemas.forgetProblems()) {
      last = null;
    }
    rows.flush(receiver);
  }

  private boolean isLikeLast(RawRecord record) {
    return beginsLikeLast(record.bytes, record.valueStart, record.valueStart + record.valueLength)
        && !record.mayHaveHeader(RewritingDecoder.VALUE_HEADER);
  }

  private boolean beginsLikeLast(byte[] bytes, int start, int end) {
    int length = lastPrefix.length;
    return last != null
        && end - start >= length
        && Arrays.equals(lastPrefix, 0, length, bytes, start, start + length);
  }

  private Message messageOf(RawRecord record) throws UnreadableRecord {
    if (isLikeLast(record)) {
      return requireNonNull(last)
          .at(record.valueStart + lastPrefix.length, record.valueStart + record.valueLength);
    }
    Framed value = RewritingDecoder.valueOf(record);
    if (value == null) {
      throw new UnreadableRecord("the record has no value");
    }
    Message message = Message.of(schemas.of(value), record.bytes, value, messageName);
    if (value.restOfHeader == null
        && judge.passesAllLike(message)
        && !schemas.lossesIn(value).containsKey(message.typeName())) {
      lastHolds = schemas.holding(value);
      notingLast = schemas.noting(value, message.typeName());
      last = message;
      lastPrefix = Arrays.copyOfRange(record.bytes, record.valueStart, message.from);
    }
    return message;
  }
}
