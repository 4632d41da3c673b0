package io.tidemark.runtime.message;

/** How the values of one type are written. */
interface Format {
  void write(Sink out, Object value);

  Object read(Source in);
}
