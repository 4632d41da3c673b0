package io.tidemark.plan.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Formerly;
import io.tidemark.types.RelationId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Relation.View} keeps its rows for. All are built, replaced and recovered alike. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ViewPurpose {
  ViewPurpose MATERIALIZED = new Materialized();

  /** Queries and other views read them. */
  record Materialized() implements ViewPurpose {}

  /** They are all the rows of one relation, kept in an order. */
  record Index(List<SortKey> key) implements ViewPurpose {}

  /**
   * A {@link Sink} sends their changes.
   *
   * @param resumes how often it has been resumed, by which a stopped sink knows when to try again
   * @param firstForbidden its first version, since it last ran, whose owner lost the right to its
   *     rows. The backlog may have some of those, whatever a later version reads.
   */
  record Sending(Pause pause, long resumes, @Nullable RelationId firstForbidden)
      implements ViewPurpose {
    public static final Sending NEW = new Sending(Pause.NONE, 0);

    public Sending(Pause pause, long resumes) {
      this(pause, resumes, null);
    }

    public Sending pausing() {
      return pause == Pause.NONE ? new Sending(Pause.AFTER_RUNNING, resumes) : this;
    }

    /** Pauses it, since its owner may not read what one of its versions sends. */
    public Sending forbidding(RelationId version) {
      return firstForbidden == null ? new Sending(pausing().pause, resumes, version) : this;
    }

    public Sending resuming() {
      return new Sending(Pause.NONE, resumes + 1);
    }

    /** Returns it as a restored cluster starts with it. */
    public Sending restored() {
      return new Sending(Pause.MAYBE_SINCE_RESTORE, resumes, firstForbidden);
    }
  }

  /** Whether a sink is paused. */
  enum Pause {
    NONE,
    /** It has run in this cluster. */
    AFTER_RUNNING,
    /** A restore has paused it, or release 0.4.0, which did not tell the two apart. */
    MAYBE_SINCE_RESTORE
  }

  /**
   * Releases up to 0.5.0 stored an index's key, and marked sinks {@linkplain OldSinks by options}.
   */
  @Formerly
  static ViewPurpose ofIndexKey(List<SortKey> key) {
    return key.isEmpty() ? MATERIALIZED : new Index(key);
  }
}
