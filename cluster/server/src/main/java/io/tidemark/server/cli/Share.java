package io.tidemark.server.cli;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of several equal parts, counted from 1. */
record Share(int number, int of) {
  static final class Converter implements ITypeConverter<Share> {
    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5})/([1-9]\\d{0,5})");

    @Override
    public Share convert(String text) {
      Matcher parts = FORM.matcher(text);
      Share share =
          parts.matches()
              ? new Share(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)))
              : null;
      if (share == null || share.number > share.of) {
        throw new TypeConversionException("'" + text + "' is not a share such as 1/3");
      }
      return share;
    }
  }
}
