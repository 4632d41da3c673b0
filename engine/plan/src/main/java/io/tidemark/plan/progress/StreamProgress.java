package io.tidemark.plan.progress;

/** The part of a stream's progress that its connector sees. The commit record explains each. */
public interface StreamProgress {
  String identity();

  long[] origins();

  long[] offsets();

  long completeMillis();

  long beganMillis();

  long sightedMillis();

  ConnectorState connector();
}
