package dev.hawser.server.shares;

/** An object, and the time of the last commit that wrote it. */
public record Stored(long time, byte[] object) {}
