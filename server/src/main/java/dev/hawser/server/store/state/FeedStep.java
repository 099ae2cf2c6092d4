package dev.hawser.server.store.state;

/** What one batch adds to the group's feed. The fields are those of {@code ToHub.Feed}. */
public record FeedStep(long previousIndex, long index, long closed, byte[] entries) {}
