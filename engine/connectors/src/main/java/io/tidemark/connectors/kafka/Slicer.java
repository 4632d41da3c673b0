package io.tidemark.connectors.kafka;

import com.google.common.base.Suppliers;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.OpenBatch;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.RecordRun;
import io.tidemark.connectors.kafka.batch.StoredRecords;
import io.tidemark.connectors.kafka.batch.StoredRun;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.records.Decoders;
import io.tidemark.connectors.records.ErrorPolicy;
import io.tidemark.connectors.records.RecordDecoder;
import io.tidemark.connectors.records.RowPositions;
import io.tidemark.connectors.records.TailPrint;
import io.tidemark.connectors.records.TrialDecoder;
import io.tidemark.connectors.records.ValueProbe;
import io.tidemark.connectors.records.ValueRun;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.RejectedOffsets.Verdict;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One lane's window on batches. It first cuts a slice: the next records of a partition that may be
 * read now, which are unpacked into the window. Then it decodes them, which cannot fail.
 *
 * <p>A source that stops at bad events must not move past one. Its slices are therefore tentative:
 * one counts only if it is decoded without a rejection. Otherwise its records are cut once more,
 * each after a trial.
 */
public final class Slicer {
  /** Small enough to stay in a core's second-level cache. */
  private static final int WINDOW_BYTES = 128 << 10;

  /** The same on every node, so that all reject the same records. */
  private static final int LARGEST_RECORD_BYTES = 16 << 20;

  /** A record lies in its window, a column, a parcel and the exchange's buffer. */
  private static final int COPIES_OF_A_RECORD = 4;

  /** Why a slice ends. */
  enum End {
    BATCH,
    /** The batch has more records. */
    MORE,
    /** The next record lies at or after the limit. */
    LIMIT,
    /** The decoder or the budget is not ready for the next record. */
    WAIT
  }

  /**
   * What may be cut.
   *
   * @param stored null if the batch has its records itself
   * @param position records before it are passed over
   * @param trialEnd records before it were in a tentative slice that had a rejection
   * @param resting the batch as the last slice left it, if there was one
   */
  public record Order(
      PartitionBuffer partition,
      DefaultRecordBatch batch,
      @Nullable StoredRecords stored,
      @Nullable OpenBatch resting,
      long position,
      long limit,
      long trialEnd) {}

  // What the last cut gave.
  End end = End.BATCH;
  public int count;
  int bytes;
  long lastOffset;
  boolean isTentative;
  public @Nullable OpenBatch resting;

  /** The offset of the record at which a slice of no records ended. */
  long nextOffset;

  /** That of its last records. It is empty for a replay. */
  final TailPrint print = new TailPrint();

  public final RowPositions positions = new RowPositions();

  private final FetchBudget budget;
  private final RecordDecoder decoder;
  private final TrialDecoder trial;
  private final Supplier<Optional<RecordDecoder>> withoutWaivers;
  private final @Nullable ValueProbe probe;
  private final ErrorPolicy errors;
  private final byte[] window = new byte[WINDOW_BYTES];
  private final RecordCursor record = new RecordCursor();

  /** The first records of the slice, if the decoder takes them all at once. */
  private final RecordRun run = new RecordRun(record);

  private final StoredRun storedRun = new StoredRun();

  /** The one of those two that the slice has. */
  private ValueRun taken = run;

  /** Where the last records after the run begin, each at its number modulo the length. */
  private final int[] lastStarts = new int[TailPrint.LEAST_RECORDS];

  private boolean runWasCounted;
  private @Nullable BufferSupplier spareBuffers;
  private int firstByte;
  private int maxBytes;
  private int weight;
  private int oversizedBytes;
  private @Nullable RecordCursor oversizedKey;
  private long grantedBytes;

  /** The part of those that the record at the window's start has. */
  private long grantedToFirst;

  public Slicer(FetchBudget budget, Decoders decoders, ErrorPolicy errors) {
    this.budget = budget;
    this.errors = errors;
    decoder = decoders.get();
    trial = new TrialDecoder(decoders);
    withoutWaivers = Suppliers.memoize(() -> Optional.ofNullable(decoders.withoutWaivers()));
    probe = decoders.probe();
  }

  public RecordDecoder decoder() {
    return decoder;
  }

  /** Cuts a slice of up to this many records, which ends once it has so many bytes. */
  public void cut(Order order, int maxEvents, int enoughBytes) throws UnreadableLog {
    maxBytes = enoughBytes;
    count = 0;
    run.size = 0;
    taken = run;
    bytes = 0;
    print.clear();
    oversizedBytes = 0;
    grantedToFirst = 0;
    resting = null;
    isTentative = stopsAtErrors() && order.position() >= order.trialEnd();
    OpenBatch open = budget.resume(order.resting());
    try {
      if (open == null) {
        open =
            budget.open(
                order.batch(),
                order.stored(),
                spareBuffers == null ? BufferSupplier.create() : spareBuffers);
        if (open == null) {
          end = End.WAIT;
          nextOffset = order.position();
          return;
        }
        spareBuffers = null;
      }
      if (takeStoredRun(order, open, maxEvents)) {
        record.begin(order.batch(), window, 0);
        end = open.remaining > 0 ? End.MORE : End.BATCH;
      } else {
        record.begin(order.batch(), window, open.fill(window, 0));
        end = cut(order, open, maxEvents);
      }
      if (end == End.WAIT && (oversizedBytes > 0 || record.bytes.length > WINDOW_BYTES)) {
        // The record is not kept while it waits, so its batch is unpacked again.
        record.bytes = window;
        oversizedBytes = 0;
      } else if (end != End.BATCH) {
        open.putBack(record.bytes, record.at, record.end);
        budget.rest(open);
        resting = open;
      }
    } catch (IOException | KafkaException | IllegalArgumentException | BufferUnderflowException e) {
      throw new UnreadableLog(
          "the batch at offset " + order.batch().baseOffset() + " cannot be decompressed", e);
    } finally {
      if (resting == null && open != null) {
        spareBuffers = open.recycle();
      }
    }
  }

  /** Adds the last slice's records to the decoder's rows. */
  public void decode(Order order, LogHoles holes, SourceReader.Sink sink) throws UnreadableLog {
    int partition = order.partition().index;
    if (oversizedBytes > 0) {
      sink.rejected(partition, lastOffset, whyOversized(oversizedBytes), new byte[0]);
      if (oversizedKey != null) {
        decoder.addUnread(partition, oversizedKey);
      }
    } else if (count > 0) {
      if (taken.size > 0) {
        positions.addAll(partition, taken);
        ((RecordDecoder.OfRuns) decoder).addAll(partition, window, taken, runWasCounted, sink);
      }
      record.at = firstByte;
      for (int i = taken.size; i < count && record.next(); i++) {
        positions.add(partition, record.offset, record.timeMillis);
        Verdict verdict = sink.verdictOn(partition, record.offset);
        record.wasCounted = verdict == Verdict.ACCEPTED;
        record.wholeSinceMillis = holes.wholeSinceMillis(partition, record.offset);
        if (verdict == Verdict.REJECTED) {
          sink.rejected(partition, record.offset, "the source has rejected it before", new byte[0]);
        } else if (!record.wasCounted && errors.names(partition, record.offset)) {
          rejectAsTold(partition, sink);
        } else {
          decoder.add(partition, record, sink);
        }
      }
      decoder.settle(partition, record, sink);
    }
    record.bytes = window;
  }

  /** Says that the rows have been handed on, and returns whether any was large. */
  boolean release() {
    long granted = grantedBytes;
    grantedBytes = 0;
    if (granted > 0) {
      budget.largeRecords.giveBack(granted);
    }
    return granted > 0;
  }

  /** Leaves the cursor before the first record that the slice does not have. */
  private End cut(Order order, OpenBatch open, int maxEvents) throws IOException, UnreadableLog {
    while (open.remaining > 0) {
      // The first record stands at the window's start, with as many as possible after it.
      if (record.at > 0) {
        refill(open);
      }
      int size = record.peek();
      if (record.offset < order.position()) {
        pass(open, size);
        passWholeRecordsBefore(order.position(), open);
        continue;
      }
      nextOffset = record.offset;
      if (record.offset >= order.limit()) {
        return End.LIMIT;
      }
      if (size > LARGEST_RECORD_BYTES) {
        int partition = order.partition().index;
        if (stopsAtErrors() && !errors.names(partition, record.offset)) {
          stopIfNext(order, cannotBeRead(partition, whyOversized(size)));
          return End.WAIT;
        }
        oversizedBytes = size;
        oversizedKey = OversizedRecord.pass(record, open);
        if (oversizedKey != null && !decoder.isReadyFor(oversizedKey)) {
          return End.WAIT;
        }
        note(size);
      } else if ((size > WINDOW_BYTES && !widen(open, size)) || !take(order, open, maxEvents)) {
        return End.WAIT;
      }
      return open.remaining > 0 ? End.MORE : End.BATCH;
    }
    return End.BATCH;
  }

  /** Takes the first record, and as many after it as may be read. */
  private boolean take(Order order, OpenBatch open, int maxEvents) throws UnreadableLog {
    int most = Math.min(maxEvents, open.remaining);
    if (decoder instanceof RecordDecoder.OfRuns && record.bytes.length == WINDOW_BYTES) {
      int partition = order.partition().index;
      boolean isRejected = positions.verdictOn(partition, record.offset) == Verdict.REJECTED;
      run.find(isRejected ? 0 : (int) Math.min(most, order.limit() - record.offset), maxBytes);
      takeRun(partition, run);
      record.at += bytes;
    }
    firstByte = record.at;
    int start = record.at;
    while (count < most && bytes < maxBytes && record.next()) {
      if (record.offset >= order.limit() || !mayTake(order, start)) {
        record.at = start;
        return finishTaking(open);
      }
      lastStarts[count % lastStarts.length] = start;
      note(weight);
      start = record.at;
    }
    if (count == 0) {
      throw record.malformed();
    }
    return finishTaking(open);
  }

  /** Returns whether the slice has any record, and leaves the cursor where it is. */
  private boolean finishTaking(OpenBatch open) throws UnreadableLog {
    open.remaining -= count;
    if (count > 0 && !positions.isReplay()) {
      int end = record.at;
      int first = Math.max(0, count - lastStarts.length);
      if (first >= run.size) {
        record.at = lastStarts[first % lastStarts.length];
      } else {
        record.at = first == 0 ? 0 : run.recordEnds[first - 1];
      }
      for (int i = first; i < count && record.next(); i++) {
        print.add(record);
      }
      record.at = end;
    }
    return count > 0;
  }

  /**
   * Makes a slice of one run of an archive's records, if it can. A live reader needs their prints.
   */
  private boolean takeStoredRun(Order order, OpenBatch open, int maxEvents) {
    StoredRun.Columns columns = open.columns();
    if (columns == null || !positions.isReplay() || !(decoder instanceof RecordDecoder.OfRuns)) {
      return false;
    }
    int most = Math.min(maxEvents, open.remaining);
    columns.peek(storedRun, window, order.position(), order.limit(), most, maxBytes);
    takeRun(order.partition().index, storedRun);
    columns.pass(count);
    open.remaining -= count;
    return count > 0;
  }

  /**
   * Takes the first records of a run at the window's start, as far as they have one verdict and
   * cannot stop the source.
   */
  private void takeRun(int partition, ValueRun found) {
    taken = found;
    long first = found.firstOffset;
    Verdict verdict = positions.verdictOn(partition, first);
    found.size = verdict == Verdict.REJECTED ? 0 : found.size;
    int plain = ((RecordDecoder.OfRuns) decoder).countPlain(window, found);
    int alike =
        errors.named().isEmpty() && positions.hasAccepted(partition, first, first + plain)
            ? plain
            : 0;
    while (alike < plain
        && positions.verdictOn(partition, first + alike) == verdict
        && !errors.names(partition, first + alike)) {
      alike++;
    }
    found.size = alike;
    if (probe != null && !probe.clears(partition, window, 0, found, verdict == Verdict.ACCEPTED)) {
      found.size = 0;
    }
    if (needsTrial()) {
      found.size = trial.countReadable(partition, window, found);
    }
    if (found.size > 0) {
      runWasCounted = verdict == Verdict.ACCEPTED;
      count = found.size;
      bytes = found.endOfHeaders(count - 1);
      lastOffset = first + count - 1;
    }
  }

  /** A record that stays rejected is not decoded, so it does not wait for its schema. */
  private boolean mayTake(Order order, int start) throws UnreadableLog {
    weight = record.at - start;
    Verdict verdict = positions.verdictOn(order.partition().index, record.offset);
    return verdict == Verdict.REJECTED
        || (decoder.isReadyFor(record)
            && hasRoom()
            && (verdict == Verdict.ACCEPTED ? mayPassAgain(order) : mayPass(order))
            && hasOneReading(order, verdict == Verdict.ACCEPTED));
  }

  /** Returns whether the record at hand, which the source has accepted, lets a replay go on. */
  private boolean mayPassAgain(Order order) throws UnreadableLog {
    String reason = positions.isReplay() ? decoder.reasonToStopReplay(record) : null;
    return goesOnUnless(order, reason);
  }

  /** Even a counted record can have a string with two readings, for a column that came later. */
  private boolean hasOneReading(Order order, boolean wasCounted) throws UnreadableLog {
    int partition = order.partition().index;
    if (probe == null
        || !probe.suspects(record, decoder, wasCounted)
        || (!wasCounted && errors.names(partition, record.offset))) {
      return true;
    } else if (!probe.isReadyFor(record)) {
      return false;
    }
    String reason = probe.reasonToStop(partition, record, wasCounted);
    return goesOnUnless(order, reason);
  }

  /** Weighs the record at hand. One that its decoder makes large needs a slice and a grant. */
  private boolean hasRoom() {
    weight = Math.max(weight, decoder.spelledBytes(record));
    return weight <= WINDOW_BYTES || (count == 0 && grant(weight));
  }

  /** Raises the first record's grant to what this size needs, or else loses it. */
  private boolean grant(int size) {
    long needed = (long) COPIES_OF_A_RECORD * size;
    if (needed <= grantedToFirst) {
      return true;
    }
    budget.largeRecords.giveBack(grantedToFirst);
    grantedBytes -= grantedToFirst;
    grantedToFirst = budget.largeRecords.tryTake(needed) ? needed : 0;
    grantedBytes += grantedToFirst;
    return grantedToFirst > 0;
  }

  /** Returns whether the record at hand, which has no verdict yet, lets the source go on. */
  private boolean mayPass(Order order) throws UnreadableLog {
    int partition = order.partition().index;
    if (errors.names(partition, record.offset)) {
      return true;
    }
    String reason = decoder.reasonToStop(record);
    if (reason == null && needsTrial()) {
      if (!trial.isReadyFor(record)) {
        return false;
      }
      TrialDecoder.Rejection rejection = trial.rejectionOf(partition, record);
      RecordDecoder unwaived = rejection == null ? null : withoutWaivers.get().orElse(null);
      if (unwaived != null && !unwaived.isReadyFor(record)) {
        return false;
      }
      boolean isWaived = unwaived != null && unwaived.reasonToStop(record) != null;
      reason = rejection == null || isWaived ? null : cannotBeRead(partition, rejection.reason());
    }
    return goesOnUnless(order, reason);
  }

  /** A replay meets only bad events that the source has passed, though it may not list them all. */
  private boolean stopsAtErrors() {
    return errors.stops() && !positions.isReplay();
  }

  private boolean needsTrial() {
    return stopsAtErrors() && !isTentative;
  }

  private boolean goesOnUnless(Order order, @Nullable String reason) throws UnreadableLog {
    if (reason != null) {
      stopIfNext(order, reason);
    }
    return reason == null;
  }

  /** Stops the source once the partition's position has come right up to the record at hand. */
  private void stopIfNext(Order order, String reason) throws UnreadableLog {
    if (record.offset == order.position()) {
      throw new UnreadableLog(new EventOffset(order.partition().index, record.offset), reason);
    }
  }

  private String cannotBeRead(int partition, String reason) {
    return "cannot be read: %s; RESUME WITH (reject = '%s') goes on without it"
        .formatted(reason, new EventOffset(partition, record.offset));
  }

  private static String whyOversized(int size) {
    return "the record has %d bytes, and the limit is 16 MiB".formatted(size);
  }

  /** It is rejected even if it could be read by now, since it may have been sent again. */
  private void rejectAsTold(int partition, SourceReader.Sink sink) {
    TrialDecoder.Rejection own =
        trial.isReadyFor(record) ? trial.rejectionOf(partition, record) : null;
    decoder.settle(partition, record, sink);
    sink.rejected(
        partition,
        record.offset,
        own == null ? "RESUME has told the source to reject it" : own.reason(),
        own == null ? record.copyOfValue() : own.payload());
    decoder.addUnread(partition, record);
  }

  private void note(int size) {
    count++;
    bytes += size;
    lastOffset = record.offset;
  }

  /** Gives one large record an array of its own, if the budget allows that now. */
  private boolean widen(OpenBatch open, int size) throws IOException {
    if (!grant(size)) {
      return false;
    }
    record.bytes = Arrays.copyOf(window, size);
    record.end = open.fill(record.bytes, record.end);
    return true;
  }

  private void refill(OpenBatch open) throws IOException {
    int kept = record.end - record.at;
    System.arraycopy(window, record.at, window, 0, kept);
    record.at = 0;
    record.end = open.fill(window, kept);
  }

  private void pass(OpenBatch open, int size) throws IOException {
    int inWindow = Math.min(size, record.end - record.at);
    record.at += inWindow;
    open.skip(size - inWindow);
    open.remaining--;
  }

  private void passWholeRecordsBefore(long position, OpenBatch open) throws UnreadableLog {
    int start = record.at;
    while (open.remaining > 0 && record.next() && record.offset < position) {
      start = record.at;
      open.remaining--;
    }
    record.at = start;
  }
}
