package io.tidemark.bench.backlog;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a count from the command line. */
public final class Positive implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    if (!text.matches("[1-9][0-9]{0,11}")) {
      throw new TypeConversionException("'" + text + "' is not a positive number");
    }
    return Long.valueOf(text);
  }
}
