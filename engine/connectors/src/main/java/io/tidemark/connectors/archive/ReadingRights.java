package io.tidemark.connectors.archive;

import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.types.RelationId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's last word on how far a node may read each archive. Safe from any thread. */
public final class ReadingRights {
  private volatile List<ArchiveOrder> orders = List.of();

  /**
   * How far one partition may be read.
   *
   * @param before see {@link Agreement#before}
   * @param refusal why that will not grow, or null if a reader may wait for it
   * @param utmost how far it can grow as things stand
   */
  public record Right(long before, @Nullable String refusal, long utmost) {
    /** Returns one for which a reader may wait, whatever the leader says. */
    public Right pending() {
      return new Right(before, null, Long.MAX_VALUE);
    }

    public boolean neverReaches(long offset) {
      return offset >= before && (refusal != null || offset >= utmost);
    }
  }

  private ReadingRights() {}

  public static ReadingRights of(SourceType.Surroundings node) {
    return node.budget(ReadingRights.class, _ -> new ReadingRights());
  }

  void follow(List<ArchiveOrder> latest) {
    orders = latest;
  }

  public Right to(RelationId source, ArchiveOptions archive, int partition) {
    for (ArchiveOrder order : orders) {
      ArchiveOptions ordered = new ArchiveOptions(order.source().options());
      if (order.source().id().equals(source)
          && ordered.url().equals(archive.url())
          && Mirrors.of(ordered.options()).equals(Mirrors.of(archive.options()))
          && partition < order.agreed().length) {
        return new Right(order.agreed()[partition], order.refusal(), order.neededBefore(partition));
      }
    }
    return new Right(0, null, Long.MAX_VALUE);
  }
}
