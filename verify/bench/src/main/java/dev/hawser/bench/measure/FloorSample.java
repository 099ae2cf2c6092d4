package dev.hawser.bench.measure;

/** One bare handoff: how far into the measuring it began, and how long it took. */
public record FloorSample(long atNanos, long tookNanos) {}
