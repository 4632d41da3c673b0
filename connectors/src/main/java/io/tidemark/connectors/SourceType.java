package io.tidemark.connectors;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.util.BitSet;

/** A source whose options have been checked. Each connector has one implementation. */
public interface SourceType {
  SourceMonitor monitor(Surroundings surroundings);

  SourceReader reader(Surroundings surroundings, BitSet columns);

  /** What a node's sources share. */
  interface Surroundings {
    Clock clock();

    /** Returns a loop of ordinary priority, whose tasks never block. */
    Loop monitorLoop();

    /** Returns the loop for calls that may block, such as looking up a host name. */
    Loop blockingLoop();
  }
}
