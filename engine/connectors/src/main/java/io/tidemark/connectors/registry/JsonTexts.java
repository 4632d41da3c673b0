package io.tidemark.connectors.registry;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Collects binary values as JSON texts, and bounds the depth and the size of each. */
public abstract class JsonTexts {
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();
  public static final int MAX_DEPTH = 100;
  public static final int MAX_BYTES = 32 << 20;

  /** Nulls and empty records take no bytes, so a few bytes could stand for any amount of JSON. */
  private static final int MAX_GROWTH = 256;

  private static final int FREE_BYTES = 256 << 10;

  /** A value of fewer bytes is measured only if its schema lets them stand for much text. */
  protected static final int MEASURED_BYTES = 2 << 10;

  private Text text = new Text();

  /** The size that the texts must not reach while the current value is added. */
  private long limit;

  protected JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text);

  public int size() {
    return text.length();
  }

  /** Returns the texts so far, at the start of an array. */
  public byte[] bytes() {
    return text.array();
  }

  public void clear() {
    if (text.array().length > MAX_BYTES / 8) {
      text = new Text();
      json = JSON.createGenerator(ObjectWriteContext.empty(), text);
    }
    keepFirst(0);
  }

  /** Takes back all text beyond this size. */
  public void keepFirst(int size) {
    var _ = text.takeBack(size);
  }

  public void addAsItIs(byte[] bytes, int start, int length) {
    text.write(bytes, start, length);
  }

  /** Begins a value that has so many bytes in its record. */
  protected final void beginValue(int bytes) {
    limit = Math.min(MAX_BYTES, FREE_BYTES + (long) MAX_GROWTH * bytes) + text.length();
  }

  protected final void abandonValue() {
    json = JSON.createGenerator(ObjectWriteContext.empty(), text);
  }

  /** Counts memory that the value needs beside its text. */
  protected final void spend(int bytes) {
    limit -= bytes;
  }

  protected final void checkRoom(int depth) {
    if (depth >= MAX_DEPTH || text.length() >= limit) {
      throw new IllegalArgumentException("it is too deep or too large");
    }
  }

  /** Keeps no more text until {@link #takeBack}, and returns the size so far. */
  protected final int beginCounting() {
    text.countsOnly = true;
    return text.length();
  }

  /** Takes back all text beyond this size, and returns how much that was. */
  protected final int takeBack(int size) {
    return text.takeBack(size);
  }

  private static final class Text extends ByteArrayOutputStream {
    boolean countsOnly;

    @Override
    public synchronized void write(byte[] bytes, int start, int length) {
      if (countsOnly) {
        count += length;
      } else {
        super.write(bytes, start, length);
      }
    }

    /** Stops counting, and returns how many bytes there were beyond this size. */
    int takeBack(int size) {
      int counted = count - size;
      count = size;
      countsOnly = false;
      return counted;
    }

    /** Unlike {@link #size}, it takes no lock. */
    int length() {
      return count;
    }

    byte[] array() {
      return buf;
    }
  }
}
