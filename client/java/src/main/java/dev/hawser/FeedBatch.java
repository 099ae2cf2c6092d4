package dev.hawser;

import java.util.List;

/**
 * Some consecutive commits of a {@link Feed}.
 *
 * @param position lies after all of them
 * @param isCaughtUp whether the feed has now given every commit that was confirmed before it was opened
 */
public record FeedBatch(List<FeedCommit> commits, String position, boolean isCaughtUp) {}
