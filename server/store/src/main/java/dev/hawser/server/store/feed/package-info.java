/**
 * How a leader keeps gateways up to date: the feed of its log, copies of its shares, and proofs of freshness.
 *
 * <p>A lane sends its small first attempts on one group as a <b>bundle</b>. Bundles wait as bytes, behind reruns and
 * all other commands, so a backlog costs the leader nothing. It commits the attempts that plainly pass straight from
 * those bytes, and answers them together. Under load another thread reads and decrypts the bundles, and in a paced group all that lanes send. That thread also
 * writes for the leader, but only while the leader's is over half busy (journal/decisions/store/one-log-intake.md,
 * journal/decisions/store/a-busy-leaders-loop.md).
 *
 * <p>A leader's packets would be its batches times its gateways. So once 2,000 commits a second share a batch with
 * another, a sole data group spares it in two ways. If two thirds of the writers make no more than 40 commits a second,
 * it is <b>paced</b>: lanes send attempts every 4 ms, and batches are 2 ms apart, though an attempt with a turn waits
 * for neither. Grants travel with the votes. If it is paced, or six gateways send commits, or there are ten times as
 * many commits, it is <b>crowded</b>: hubs take the feed, and their lanes' votes, from followers. A follower feeds only
 * what it has applied, gives those hubs their copies, and answers no question. A hub leaves it if the feed is 20 ms late for a time that the leader
 * has named, and then prefers any other follower for ten seconds.
 * It also prefers another if its own is often 10 ms late (journal/decisions/store/one-log-feeds.md). A new leader counts as crowded for a
 * second if the last one was. Votes to commit travel with their batch (journal/decisions/replication/counting-followers.md). Crowded or not, a sole
 * group sends its feed at once only to a gateway where a vote, a turn or a view waits for it. The others get it within
 * 8 ms.
 */
@NullMarked
package dev.hawser.server.store.feed;

import org.jspecify.annotations.NullMarked;
