package io.tidemark.connectors.postgres;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.plan.progress.SlotReport;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.StreamProgress;
import org.jspecify.annotations.Nullable;

/** Commits the state that a slot's reader reports, and tells the reader what is committed. */
public final class SlotKeeper implements ProgressKeeper {
  private volatile SlotState committed = SlotState.FIRST;

  /** Safe from any thread. */
  SlotState committed() {
    return committed;
  }

  @Override
  public ConnectorState first(SourceMonitor.Found log) {
    return SlotState.FIRST;
  }

  @Override
  public ConnectorState planned(
      ConnectorState last, @Nullable StreamProgress progress, long nowMillis) {
    committed = SlotState.of(progress);
    return committed;
  }

  @Override
  public ReaderOrders orders(Start start, @Nullable StreamProgress progress) {
    return new SlotOrders(SlotState.of(progress), start.nowMillis());
  }

  @Override
  public ConnectorState after(Epoch epoch) {
    for (Heard heard : epoch.heard()) {
      if (heard.report() instanceof SlotReport(SlotState delivered)) {
        return delivered;
      }
    }
    return SlotState.of(epoch.before());
  }
}
