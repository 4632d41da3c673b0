package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.types.SqlException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the leader and a connector's code for one source. Whatever that throws would end
 * the leader, and then each coordinator that takes over. Here it is only noted, and from then on
 * stand-ins answer, which leave the source as it was committed.
 */
final class SourceGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SourceGuard.class);

  private static final ProgressKeeper UNCHANGING =
      new ProgressKeeper() {
        @Override
        public ConnectorState planned(
            ConnectorState last, @Nullable StreamProgress committed, long nowMillis) {
          return last;
        }

        @Override
        public ReaderOrders orders(Start start, @Nullable StreamProgress committed) {
          return start.progress().connector().ordersToGoOn();
        }

        @Override
        public ConnectorState after(Epoch epoch) {
          return epoch.before() == null ? epoch.planned() : epoch.before().connector();
        }
      };

  private final String name;
  private final StandIn standIn = new StandIn();
  private SourceMonitor ownMonitor = standIn;
  private ProgressKeeper ownKeeper = UNCHANGING;
  private @Nullable String fault;
  private boolean isReported;

  final SourceMonitor monitor;
  final ProgressKeeper keeper;

  SourceGuard(Relation.Source source, Supplier<SourceMonitor> opener) {
    name = source.name();
    try {
      ownMonitor = opener.get();
      ownKeeper = ownMonitor.keeper();
    } catch (RuntimeException | StackOverflowError e) {
      fail(e);
    }
    monitor = guarding(SourceMonitor.class, ownMonitor, standIn);
    keeper = guarding(ProgressKeeper.class, ownKeeper, UNCHANGING);
  }

  SourceMonitor.@Nullable Listing listing() {
    SourceMonitor.Listing own = monitor.listing();
    return own == null ? null : guarding(SourceMonitor.Listing.class, own, standIn);
  }

  /** Makes any other call of the connector, and returns null if that throws. */
  <T> @Nullable T attempt(Supplier<@Nullable T> call) {
    try {
      return call.get();
    } catch (RuntimeException | StackOverflowError e) {
      if (fault == null) {
        fail(e);
      }
      return null;
    }
  }

  /** Returns the keeper without its guard, for those who need its class. */
  ProgressKeeper ownKeeper() {
    return fault == null ? ownKeeper : UNCHANGING;
  }

  /** Returns whether a stand-in has answered, and the leader has yet to act on that. */
  boolean hasNewFault() {
    return fault != null && !isReported;
  }

  String report() {
    isReported = true;
    return requireNonNull(fault);
  }

  boolean isReported() {
    return isReported;
  }

  /** The monitor is closed even after a fault. */
  void close() {
    try {
      ownMonitor.close();
    } catch (RuntimeException e) {
      LOG.error("The monitor of source {} has failed to close", name, e);
    }
  }

  /** A proxy also covers the default methods, which a wrapper could leave out unnoticed. */
  private <T> T guarding(Class<T> type, T own, T substitute) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (fault == null) {
            try {
              return method.invoke(own, arguments);
            } catch (InvocationTargetException e) {
              Throwable thrown = requireNonNull(e.getCause());
              if (!(thrown instanceof RuntimeException || thrown instanceof StackOverflowError)) {
                throw thrown;
              }
              fail(thrown);
            }
          }
          return method.invoke(substitute, arguments);
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void fail(Throwable thrown) {
    LOG.error("The connector of source {} has failed", name, thrown);
    fault =
        thrown instanceof SqlException ? thrown.getMessage() : "internal error (" + thrown + ")";
  }

  private final class StandIn implements SourceMonitor, SourceMonitor.Listing {
    @Override
    public Finding latest() {
      return new Unreachable(requireNonNull(fault));
    }

    @Override
    public void close() {}

    @Override
    public void follow(Relation.Source source) {}

    @Override
    public @Nullable Amendment amend(
        Relation.Source proposed, long[] committedOffsets, int countersBefore) {
      return null;
    }

    @Override
    public List<SourceGaps.Gap> goneBefore(long[] offsets) {
      return List.of();
    }

    @Override
    public boolean isWholeAsOf(long millis) {
      return false;
    }

    @Override
    public @Nullable String refusalSince(long millis) {
      return fault;
    }
  }
}
