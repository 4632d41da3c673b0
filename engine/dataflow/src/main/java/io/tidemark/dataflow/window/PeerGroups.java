package io.tidemark.dataflow.window;

import java.util.Arrays;

/** How many groups of peers a run of rows has, with the keys of the outer ones. */
record PeerGroups(byte[] first, byte[] last, long count) implements Summary {
  static Measure of(RowColumns rows) {
    return new Measure(
        PeerGroups.class,
        row -> new PeerGroups(rows.peerKey(row), rows.peerKey(row), 1),
        in -> new PeerGroups(in.bytes(), in.bytes(), in.number()));
  }

  @Override
  public void write(NodeWriter out) {
    out.bytes(first);
    out.bytes(last);
    out.number(count);
  }

  @Override
  public PeerGroups then(Summary later) {
    PeerGroups other = (PeerGroups) later;
    return new PeerGroups(
        first, other.last, count + other.count - (Arrays.equals(last, other.first) ? 1 : 0));
  }
}
