package io.tidemark.gateway.wire;

/** The further threads that make short reads for each loop that needs over so much of a CPU. */
public record Readers(int count, double fromLoad) {
  public static final Readers NONE = new Readers(0, 1);
}
