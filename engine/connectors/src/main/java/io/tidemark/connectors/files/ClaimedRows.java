package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.plan.source.RejectedOffsets.Verdict;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's way of making a batch of the rows that a poll has claimed. */
final class ClaimedRows {
  private final FilesSource source;
  private final BitSet columns;
  private final int[] wanted;
  private final Vector[] vectors;
  private final List<Run> runs = new ArrayList<>();
  private int size;

  /**
   * Offsets that one poll has taken.
   *
   * @param slice has their rows from {@code firstRow} on, or is null if they hold nothing
   */
  record Claim(
      int partition,
      long from,
      int count,
      FileLog.Piece piece,
      FoundFile file,
      @Nullable DecodedRows slice,
      int firstRow) {}

  /** The batch's rows from one on have a partition's offsets from one on. */
  private record Run(int row, int partition, long offset) {}

  ClaimedRows(FilesSource source, BitSet columns) {
    this.source = source;
    this.columns = columns;
    wanted = columns.stream().toArray();
    vectors = Batch.vectorsOf(source.source().types());
  }

  void deliver(List<Claim> claims, SourceReader.Sink sink) {
    size = 0;
    runs.clear();
    Arrays.stream(vectors).forEach(Vector::clear);
    for (Claim claim : claims) {
      DecodedRows slice = claim.slice;
      if (slice == null) {
        // The leader's audit allows for what the source has rejected there.
        continue;
      }
      boolean mayBeRejected =
          sink.isReplay()
              && !sink.hasAccepted(claim.partition, claim.from, claim.from + claim.count);
      if (mayBeRejected || !slice.misfits().isEmpty()) {
        judge(claim, sink);
      } else {
        add(claim, 0, claim.count);
      }
    }
    if (size > 0) {
      Arrays.stream(vectors).filter(each -> each.size == 0).forEach(each -> each.reset(size));
      sink.events(source.lengths().cut(new Batch(vectors, size), columns), this::positionOf);
    }
  }

  private void judge(Claim claim, SourceReader.Sink sink) {
    DecodedRows slice = requireNonNull(claim.slice);
    int plainFrom = 0;
    for (int i = 0; i < claim.count; i++) {
      long offset = claim.from + i;
      Verdict verdict = sink.verdictOn(claim.partition, offset);
      List<DecodedRows.Misfit> misfits = slice.misfits().get(claim.firstRow + i);
      if (verdict != Verdict.REJECTED && misfits == null) {
        continue;
      }
      add(claim, plainFrom, i);
      plainFrom = i + 1;
      if (misfits == null) {
        sink.rejected(claim.partition, offset, "the source has rejected it before", new byte[0]);
      } else if (verdict == Verdict.ACCEPTED
          && misfits.stream().allMatch(misfit -> source.isAdded(misfit.column()))) {
        addWithDefaults(claim, i, misfits);
      } else {
        sink.rejected(
            claim.partition,
            offset,
            "%s (%s, row %d)"
                .formatted(
                    misfits.getFirst().reason(),
                    source.place().urlOf(claim.file.name()),
                    claim.piece.firstRow() + offset - claim.piece.from() + 1),
            misfits.getFirst().text());
      }
    }
    add(claim, plainFrom, claim.count);
  }

  private void add(Claim claim, int from, int to) {
    DecodedRows slice = requireNonNull(claim.slice);
    if (from < to) {
      for (int column : wanted) {
        vectors[column].addRange(
            requireNonNull(slice.columns()[column]), claim.firstRow + from, claim.firstRow + to);
      }
      runs.add(new Run(size, claim.partition, claim.from + from));
      size += to - from;
    }
  }

  /** A row that the source has counted stays counted, whatever a later column makes of it. */
  private void addWithDefaults(Claim claim, int index, List<DecodedRows.Misfit> misfits) {
    add(claim, index, index + 1);
    for (DecodedRows.Misfit misfit : misfits) {
      Vector values = vectors[misfit.column()];
      if (values.size > 0) {
        values.nulls[size - 1] = false;
        values.setFrom(size - 1, source.shape().defaults().get(misfit.column()), 0);
      }
    }
  }

  private SourceReader.Position positionOf(int row) {
    int found =
        Collections.binarySearch(runs, new Run(row, 0, 0), Comparator.comparingInt(Run::row));
    Run run = runs.get(found >= 0 ? found : -found - 2);
    return new SourceReader.Position(run.partition, run.offset + row - run.row);
  }
}
