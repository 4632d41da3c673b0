package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Charges one lane's time and memory to the view that is at work. */
final class ViewMeter {
  /** A view whose every step is shorter holds up no epoch that is sized by time. */
  private static final long NOTICED_NANOS = 200_000;

  private final LongSupplier clockNanos;
  private final Function<RelationId, HeapGuard.Account> accounts;
  private final Map<RelationId, Long> nanosByView = new HashMap<>();
  private @Nullable RelationId current;
  private long sinceNanos;

  ViewMeter(LongSupplier clockNanos, Function<RelationId, HeapGuard.Account> accounts) {
    this.clockNanos = clockNanos;
    this.accounts = accounts;
  }

  /** Charges a view, or with null none, from now on. Returns the one that was charged. */
  @Nullable RelationId charge(@Nullable RelationId view) {
    RelationId before = current;
    if (view != null && view.equals(before)) {
      return before;
    }
    long now = clockNanos.getAsLong();
    if (before != null && now - sinceNanos > NOTICED_NANOS) {
      nanosByView.merge(before, now - sinceNanos, Long::sum);
    }
    current = view;
    sinceNanos = now;
    HeapGuard.chargeTo(view == null ? null : accounts.apply(view));
    return before;
  }

  /** Works as {@link Dataflow#takeBusiest} does. */
  Dataflow.@Nullable Busiest takeBusiest() {
    if (nanosByView.isEmpty()) {
      return null;
    }
    Dataflow.Busiest busiest =
        nanosByView.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(most -> new Dataflow.Busiest(most.getKey(), most.getValue()))
            .orElseThrow();
    nanosByView.clear();
    return busiest;
  }
}
