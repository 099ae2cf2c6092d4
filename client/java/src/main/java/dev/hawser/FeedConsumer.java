package dev.hawser;

import java.time.Duration;

/**
 * A consumer of the history, as the cluster knows it.
 *
 * @param identity the one that created it. Only that and admins may use it
 * @param position the latest that it has acknowledged
 * @param lag how far that is behind the present
 */
public record FeedConsumer(String name, String pattern, String identity, String position, Duration lag) {}
