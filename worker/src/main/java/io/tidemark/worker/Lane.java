package io.tidemark.worker;

import io.tidemark.runtime.Loop;
import io.tidemark.worker.sources.SharedIntake;

/** One of the threads that run the dataflow, with what all of them share. */
public record Lane(Loop loop, SharedIntake intake, Overruns overruns) {}
