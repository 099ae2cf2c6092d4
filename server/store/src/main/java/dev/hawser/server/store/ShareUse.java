package dev.hawser.server.store;

import java.util.List;

/**
 * The shares of one group that a sampled transaction reads or writes.
 *
 * @param isContended whether it asked for a turn
 */
public record ShareUse(List<Integer> shares, boolean isContended) {}
