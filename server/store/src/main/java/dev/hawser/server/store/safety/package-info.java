/**
 * The rules of a group on which the promises rest. Only these classes vote, fix a time or end an attempt. They have no clock and no
 * tunable, so their argument holds however slow or ill-tuned everything around them is. The rest of the store is policy. It may delay
 * an attempt, order attempts, ask for a no to be logged, or suggest a time, and nothing more.
 *
 * <p>Read them in this order:
 *
 * <ol>
 *   <li>{@link dev.hawser.server.store.safety.Validator} says whether an attempt may commit.
 *   <li>{@link dev.hawser.server.store.safety.Rules} makes a vote and a time of that, and
 *       {@link dev.hawser.server.store.safety.Commits} the entries.
 *   <li>{@link dev.hawser.server.store.safety.Decider} runs both on the leader, ahead of replication, and logs the effects.
 *   <li>{@link dev.hawser.server.store.safety.Applier} applies those on every replica, and leaves the objects to {@code LaggingShares}.
 *   <li>{@link dev.hawser.server.store.safety.Voter} is the little that a leader may say without the log.
 *   <li>{@link dev.hawser.server.store.safety.Stamps} gives batches their times, and lets a leader close time ahead of the log.
 *   <li>{@link dev.hawser.server.store.safety.Moves} says which shares the group serves, and how one leaves or arrives.
 * </ol>
 *
 * <p>The other classes hold the state that these work on, and bound what an attempt may cost. Those whose names begin with {@code Offline}
 * change that state only in a recovery. The leader's tables are in {@code store.tables}, and its checks of types in {@code store.types}.
 */
@NullMarked
package dev.hawser.server.store.safety;

import org.jspecify.annotations.NullMarked;
