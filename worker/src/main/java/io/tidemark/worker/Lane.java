package io.tidemark.worker;

import io.tidemark.runtime.Loop;
import io.tidemark.worker.sources.Intake;

/** One of the threads that run the dataflow, with the source readers that belong to it. */
public record Lane(Loop loop, Intake intake) {}
