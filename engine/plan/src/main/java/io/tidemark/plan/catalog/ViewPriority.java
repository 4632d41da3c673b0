package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Which views stay fresh when not all can. The constants are in order of rising priority. */
public enum ViewPriority {
  /** It is the first to be left behind. */
  BACKGROUND,

  /** It is left behind if it cannot keep up and would hold other views back. */
  NORMAL,

  /** It is never left behind. Its sources slow down instead. */
  CRITICAL;

  /** Returns the value of the view option. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the priority that a view's options name, if they name one. */
  public static Optional<ViewPriority> in(Map<String, String> options) {
    return Optional.ofNullable(options.get(ViewOptions.PRIORITY))
        .map(label -> valueOf(label.toUpperCase(Locale.ROOT)));
  }

  /** Returns the view with this priority. */
  public Relation.View givenTo(Relation.View view) {
    Map<String, String> options = new TreeMap<>(view.options());
    options.put(ViewOptions.PRIORITY, label());
    return view.withOptions(options);
  }

  /**
   * Returns the priority of each of the users' materialized views, which is at least that of the
   * views over it. Indexes and sinks have none.
   */
  static Map<RelationId, ViewPriority> ofViews(List<Relation> relations) {
    Map<RelationId, ViewPriority> needed = new HashMap<>();
    Map<RelationId, ViewPriority> priorities = new HashMap<>();
    for (Relation relation : relations.reversed()) {
      if (relation instanceof Relation.View view && view.isMaterialized()) {
        ViewPriority priority =
            needed.merge(view.id(), in(view.options()).orElse(NORMAL), ViewPriority::higher);
        priorities.put(view.id(), priority);
        view.reads().forEach(input -> needed.merge(input, priority, ViewPriority::higher));
      }
    }
    return priorities;
  }

  private ViewPriority higher(ViewPriority other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
