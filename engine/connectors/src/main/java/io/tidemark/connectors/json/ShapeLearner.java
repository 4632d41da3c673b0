package io.tidemark.connectors.json;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link EventShape}s that a source's events have lately had. Producers may differ in
 * theirs.
 */
final class ShapeLearner {
  private static final int MAX_SHAPES = 4;

  /** Events are judged in rounds of at least this many. */
  private static final int ROUND_EVENTS = 64;

  private static final int MAX_PAUSE_EVENTS = 1 << 16;

  private final ShapeDraft.Target target;

  /** The newest first. */
  private final Deque<EventShape> shapes = new ArrayDeque<>();

  private int tried;
  private int declined;
  private int pauseEvents;
  private int pauseLeft;

  /** The longest event of this round that was declined but is right. It has the most fields. */
  private byte[] model = {};

  ShapeLearner(ShapeDraft.Target target) {
    this.target = target;
  }

  /** Returns the shape to try on some events, or null if none is worth trying. */
  @Nullable EventShape next(Events events) {
    if (tried >= ROUND_EVENTS) {
      endRound();
    }
    if (pauseLeft > 0) {
      pauseLeft -= events.size;
      return null;
    }
    tried += events.size;
    for (EventShape shape : shapes) {
      if (shapes.size() == 1 || shape.fits(events, 0)) {
        return shape;
      }
    }
    return null;
  }

  /** Takes an event that no shape has read, but that was not rejected. */
  void missed(byte[] bytes, int from, int end) {
    if (tried > 0) {
      declined++;
      model = end - from > model.length ? Arrays.copyOfRange(bytes, from, end) : model;
    }
  }

  /** A shape that keeps failing, as when the order changes with every event, is tried ever less. */
  private void endRound() {
    boolean failed = 2 * declined > tried;
    EventShape learned = 8 * declined > tried ? ShapeDraft.of(target, model) : null;
    if (learned != null) {
      if (shapes.size() == MAX_SHAPES) {
        shapes.removeLast();
      }
      shapes.addFirst(learned);
    }
    pauseLeft = failed ? pauseEvents : 0;
    pauseEvents = failed ? Math.clamp(2L * pauseEvents, ROUND_EVENTS, MAX_PAUSE_EVENTS) : 0;
    tried = 0;
    declined = 0;
    model = new byte[0];
  }
}
