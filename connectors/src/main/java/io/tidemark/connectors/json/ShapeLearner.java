package io.tidemark.connectors.json;

import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Shape}s that a source's events have lately had. Producers may differ in theirs.
 */
final class ShapeLearner {
  private static final int MAX_FIELDS = 256;
  private static final int MAX_SHAPES = 4;

  /** Events are judged in rounds of at least this many. */
  private static final int ROUND_EVENTS = 64;

  private static final int MAX_PAUSE_EVENTS = 1 << 16;

  private final ColumnNames names;
  private final SqlType[] types;
  private final Vector[] vectors;
  private final BitSet skipped;
  private final ValueParser values;
  private final Tokens tokens = new Tokens();
  private final StrictUtf8 utf8 = new StrictUtf8();

  /** The newest first. */
  private final Deque<Shape> shapes = new ArrayDeque<>();

  private int tried;
  private int declined;
  private int pauseEvents;
  private int pauseLeft;

  /** The longest event of this round that was declined but is right. It has the most fields. */
  private byte[] model = {};

  ShapeLearner(
      ColumnNames names, SqlType[] types, Vector[] vectors, BitSet skipped, ValueParser values) {
    this.values = values;
    this.names = names;
    this.types = types;
    this.vectors = vectors;
    this.skipped = skipped;
  }

  /** Returns the shape to try on some events, or null if none is worth trying. */
  @Nullable Shape next(Events events) {
    if (tried >= ROUND_EVENTS) {
      endRound();
    }
    if (pauseLeft > 0) {
      pauseLeft -= events.size;
      return null;
    }
    tried += events.size;
    for (Shape shape : shapes) {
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
    Shape learned = 8 * declined > tried ? shapeOf(model) : null;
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

  private @Nullable Shape shapeOf(byte[] event) {
    List<FieldReader> fields = new ArrayList<>();
    BitSet named = new BitSet();
    int signs = 0;
    for (int at = 0; at == 0 || !Tokens.closes(event, at, event.length); ) {
      Lead lead = leadAt(event, at);
      if (lead == null
          || fields.size() == MAX_FIELDS
          || (lead.column >= 0 && named.get(lead.column))) {
        return null;
      }
      if (lead.column >= 0) {
        named.set(lead.column);
      }
      fields.add(
          lead.column < 0 || skipped.get(lead.column)
              ? new FieldSkipper(lead)
              : FieldReader.of(lead, types[lead.column], vectors[lead.column], values));
      signs |= lead.signs;
      at = tokens.valueEnd(event, at + lead.length, event.length, 0);
    }
    if (Wrappers.inDoubt(signs)) {
      return null;
    }
    named.or(skipped);
    named.flip(0, vectors.length);
    return new Shape(fields, named.stream().mapToObj(column -> vectors[column]).toList());
  }

  private @Nullable Lead leadAt(byte[] event, int from) {
    int nameStart = Tokens.nameStart(event, from, event.length, from == 0 ? '{' : ',');
    int nameEnd =
        nameStart == Tokens.DECLINED
            ? nameStart
            : tokens.closingQuote(event, nameStart, event.length);
    CharSequence name = nameEnd == Tokens.DECLINED ? null : utf8.decode(event, nameStart, nameEnd);
    if (name == null) {
      return null;
    }
    int colon = Tokens.expect(event, nameEnd + 1, event.length, ':');
    return new Lead(
        Arrays.copyOfRange(event, from, Tokens.skipSpace(event, colon, event.length)),
        names.find(name.toString()));
  }
}
