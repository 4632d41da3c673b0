package io.tidemark.runtime.message;

import org.jspecify.annotations.Nullable;

/** A record's components, in order. Their code is made at first use, since types may recur. */
final class RecordFormat implements Format {
  private final Class<?> type;
  private volatile @Nullable Format code;

  RecordFormat(Class<?> type) {
    this.type = type;
  }

  @Override
  public void write(Sink out, Object record) {
    code().write(out, record);
  }

  @Override
  public Object read(Source in) {
    return in.share(code().read(in));
  }

  private Format code() {
    Format known = code;
    if (known == null) {
      known = RecordCode.of(type);
      code = known;
    }
    return known;
  }
}
