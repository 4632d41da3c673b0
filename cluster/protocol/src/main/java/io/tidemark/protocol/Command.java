package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway asks of the coordinators. Each names the result of its {@link Outcome.Done}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
  /**
   * Changes the catalog. The result is the catalog version that has the change.
   *
   * @param author who must still have the right to it when it takes effect
   * @param locks the keys of its session's advisory locks, which nobody gets while it builds
   */
  record Define(Statement.Ddl ddl, @Nullable Actor author, List<Long> locks) implements Command {
    public Define(Statement.Ddl ddl, @Nullable Actor author) {
      this(ddl, author, List.of());
    }

    public Define(Statement.Ddl ddl) {
      this(ddl, null);
    }

    /** Fails unless a catalog lets its author commit it, and has the users that it means. */
    public void requireUsers(Catalog catalog) {
      if (author != null) {
        Authorizer.of(catalog, author).require(ddl);
      }
      if (ddl instanceof Statement.Steps transaction) {
        transaction.requireUsers(catalog);
      }
    }
  }

  /**
   * Stops the same client's request with this sequence number, unless it has taken effect. That
   * request's own outcome tells which.
   */
  record Cancel(long sequence) implements Command {}

  /**
   * Pins an epoch. The result is that epoch.
   *
   * @param mostEpochs how many may be pinned afterwards. Earlier releases logged 0, for any number.
   * @param user is set unless an administrator asks. Such a user gets only half of what others
   *     leave.
   */
  record Pin(long epoch, int mostEpochs, @Nullable String user) implements Command {
    public Pin(long epoch, int mostEpochs) {
      this(epoch, mostEpochs, null);
    }

    /** Every worker keeps versions for each pinned epoch, and looks at each one as it collects. */
    public static final int MAX_EPOCHS = 128;
  }

  /** Gives a pin back. The result is the first epoch announced without it, or 0 if it had none. */
  record Release(long epoch) implements Command {}

  /** Looks a pinned epoch up. The result is a {@link ToGateway.Update} with its catalog. */
  record FindPinned(long epoch) implements Command {}

  /** Changes which nodes the cluster uses. The result comes once that has been carried out. */
  record Administer(NodeVerb verb, List<NodeId> nodes) implements Command {}

  /** Asks the leader for the {@link ClusterReport}. No request for a report is logged. */
  record Report() implements Command {}

  /** Asks the leader for the {@link CostReport}. */
  record ReportCosts() implements Command {}

  /** Asks the leader for the {@link WorkerReport}. */
  record ReportWorkers() implements Command {}

  /** Asks the leader for the {@link StepReport}. */
  record ReportSteps() implements Command {}

  /** Adds what a gateway has refused to the audit log. The result is 0. */
  record Audit(List<AuditEvent> events) implements Command {}

  /** Asks the leader for the audit log, as an {@link Audit}. */
  record ReportAudit() implements Command {}

  /** Asks the leader for the {@link LastDay}. */
  record ReportLastDay() implements Command {}
}
