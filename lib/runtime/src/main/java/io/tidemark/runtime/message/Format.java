package io.tidemark.runtime.message;

/** How the values of one type are written. It is public only for {@link RecordCode}'s classes. */
public interface Format {
  void write(Sink out, Object value);

  Object read(Source in);
}
