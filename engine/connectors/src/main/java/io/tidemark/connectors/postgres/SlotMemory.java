package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.ReaderMemory;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.plan.progress.SlotReport;
import io.tidemark.plan.progress.SlotState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a slot's state between one reader and the next, and reports it. */
public final class SlotMemory implements ReaderMemory {
  private SlotOrders orders = new SlotOrders(SlotState.FIRST, 0);
  private @Nullable SlotState state;
  private @Nullable SlotReader reader;

  @Override
  public void follow(ReaderOrders next, long[] starts) {
    orders = (SlotOrders) next;
    if (reader != null) {
      reader.follow(orders);
    }
  }

  @Override
  public void moved(int partition, ReaderOrders next) {
    orders = (SlotOrders) next;
    state = orders.committed();
  }

  @Override
  public boolean movesWithinOffsets() {
    return true;
  }

  @Override
  public void retain(Set<Integer> partitions) {
    state = partitions.isEmpty() ? null : state;
  }

  @Override
  public void opened(SourceReader opened) {
    reader = (SlotReader) opened;
  }

  @Override
  public void sought(int partition) {
    requireNonNull(reader).follow(orders);
    reader.startFrom(requireNonNull(state));
  }

  @Override
  public void notePositions() {
    if (reader != null && state != null) {
      state = reader.delivered();
    }
  }

  @Override
  public void closing() {
    reader = null;
  }

  @Override
  public ReaderReport report(boolean hasPositions) {
    return hasPositions && state != null ? new SlotReport(state) : ReaderReport.NONE;
  }
}
