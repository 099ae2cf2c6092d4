package dev.hawser.server.admin;

/**
 * What a server's process has used.
 *
 * @param liveHeapBytes the heap in use after the latest collection
 */
public record Usage(long cpuMicros, long liveHeapBytes) {}
