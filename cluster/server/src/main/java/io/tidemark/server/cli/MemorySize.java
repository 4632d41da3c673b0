package io.tidemark.server.cli;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a node's memory budget, such as {@code 512m} or {@code 4GiB}. Units are powers of 1024. */
final class MemorySize implements ITypeConverter<Long> {
  static final long LEAST_BYTES = 256L << 20;
  private static final Pattern SIZE = Pattern.compile("([0-9]{1,15})(?:([kmgt])i?)?b?");

  /** Returns what all nodes on this machine may use unless they are told otherwise. */
  static long halfOfThisMachine() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getTotalMemorySize()
        / 2;
  }

  @Override
  public Long convert(String text) {
    Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 4g");
    }
    int power = size.group(2) == null ? 0 : "kmgt".indexOf(size.group(2)) + 1;
    long bytes = Math.multiplyExact(Long.parseLong(size.group(1)), 1L << (10 * power));
    if (bytes < LEAST_BYTES) {
      throw new TypeConversionException("a node needs at least " + (LEAST_BYTES >> 20) + "m");
    }
    return bytes;
  }
}
