package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The kinds of numbered file in a store's folder. */
public enum FileKind {
  /** Numbered by the position of its first record. */
  LOG(".log"),
  /** Numbered by an id. */
  SEGMENT(".segment");

  private static final int DIGITS = 16;

  private final String suffix;

  FileKind(String suffix) {
    this.suffix = suffix;
  }

  public String fileName(long number) {
    return HexFormat.of().toHexDigits(number) + suffix;
  }

  /** Returns the numbers of the files of this kind. */
  public NavigableSet<Long> list(Disk folder) {
    return folder.list().stream()
        .filter(name -> name.length() == DIGITS + suffix.length() && name.endsWith(suffix))
        .map(name -> name.substring(0, DIGITS))
        .filter(digits -> digits.chars().allMatch(HexFormat::isHexDigit))
        .map(HexFormat::fromHexDigitsToLong)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
