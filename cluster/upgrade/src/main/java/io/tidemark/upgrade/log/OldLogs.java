package io.tidemark.upgrade.log;

import io.tidemark.coordinator.state.CatalogDraft;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.LogFormat;
import java.util.function.Consumer;

/**
 * Turns each request in an earlier release's log into the change that came of it, and applies that.
 */
public final class OldLogs {
  private OldLogs() {}

  /** Applies a record. Gateways that still want an outcome find it among the receipts. */
  public static void replay(ClusterState state, CommitLogRecord record) {
    switch (record) {
      case CommitLogRecord.Adopt(LogFormat format) -> {
        state.apply(record);
        if (format == LogFormat.REQUESTS_OF_0_3) {
          state.apply(repair(state));
        }
      }
      case CommitLogRecord.Commit commit -> {
        if (state.isNext(commit)) {
          apply(state, keeper -> keeper.commit(commit));
          state.apply(commit);
          apply(state, keeper -> keeper.discardAbandoned(commit));
        }
      }
      case CommitLogRecord.Submitted request -> {
        if (state.isNew(request)) {
          if (!request.concernsCatalog()) {
            state.apply(request);
          }
          apply(state, keeper -> keeper.run(request));
        }
      }
      case CommitLogRecord.SkipGaps skip -> {
        if (state.isNew(skip.request())) {
          apply(state, keeper -> keeper.addGaps(skip.source(), skip.gaps()));
          replay(state, skip.request());
        }
      }
      case CommitLogRecord.StartBuild start -> apply(state, keeper -> keeper.startBuild(start));
      case CommitLogRecord.FinishBuild finish -> apply(state, keeper -> keeper.finishBuild(finish));
      case CommitLogRecord.SuspendView suspend ->
          apply(
              state,
              keeper ->
                  keeper.suspend(
                      suspend.view(), suspend.reason(), suspend.operator(), suspend.holds()));
      default -> state.apply(record);
    }
  }

  /** Returns the record that mends what releases up to 0.2.0 may have broken in a catalog. */
  public static CommitLogRecord.Changed repair(ClusterState state) {
    return resultOf(state, LogFormat.REQUESTS_OF_0_3, OldCatalogKeeper::repair);
  }

  private static void apply(ClusterState state, Consumer<OldCatalogKeeper> request) {
    state.apply(resultOf(state, state.logFormat(), request));
  }

  private static CommitLogRecord.Changed resultOf(
      ClusterState state, LogFormat rules, Consumer<OldCatalogKeeper> request) {
    CatalogDraft draft = new CatalogDraft(state);
    request.accept(new OldCatalogKeeper(state, draft, rules));
    return new CommitLogRecord.Changed(draft.changeInSteps());
  }
}
