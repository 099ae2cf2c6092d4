package dev.hawser.server.store.state;

import dev.hawser.server.peers.ClosedTimes;

/** What one batch adds to the group's feed. The fields are those of {@code ToHub.Feed}. */
public record FeedStep(long previousIndex, long index, ClosedTimes closed, byte[] entries) {}
