package io.tidemark.worker.context;

import io.tidemark.runtime.Loop;
import io.tidemark.worker.sources.SharedSources;

/** One of the threads that run the dataflow, with what all of them share. */
public record Lane(Loop loop, SharedSources workerSources, Overruns overruns) {}
