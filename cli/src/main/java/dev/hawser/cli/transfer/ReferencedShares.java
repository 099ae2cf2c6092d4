package dev.hawser.cli.transfer;

import dev.hawser.AccessDeniedException;
import dev.hawser.Hawser;
import dev.hawser.cli.backup.Copies;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.json.TypedJson;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Knows which of the shares that an export refers to existed at its moment. A share was created before any reference to it. So one outside
 * the pattern existed then if it still does, or if the history has a later record of it, such as its deletion.
 *
 * <p>A share that was never written leaves no record. So if the history does not tell when one went, the export moves on to a later moment.
 */
public final class ReferencedShares {
    private static final int MOST_MOMENTS = 20;

    private final Feeds feeds;
    private final Set<ShareIdentity> existing = new HashSet<>();
    private final Set<ShareIdentity> missing = new HashSet<>();
    private final Set<String> forbidden = new HashSet<>();

    /** Every share that it has found missing was deleted by this time. */
    private long latest;

    private ReferencedShares(Hawser hawser, Spool spool, String pattern, long moment) {
        feeds = ((HawserClient) hawser).feeds();
        spool.shares().forEach(share -> existing.add(identityOf(share)));
        for (ShareIdentity share : pattern.equals("*") ? Set.<ShareIdentity>of() : referencedIn(spool)) {
            if (!NamePatterns.matches(pattern, share.name())) {
                askAbout(share);
            }
        }
        existing.addAll(missingButSeenAfter(moment));
        missing.removeAll(existing);
    }

    /** Takes a finished copy, which it may move on. It asks all that it needs now, as the history may not outlast a slow reader of the export. */
    static ReferencedShares settle(Hawser hawser, Spool spool, String pattern, RollingCopy copy, Duration patience) {
        var shares = new ReferencedShares(hawser, spool, pattern, copy.moment().latest());
        Set<ShareIdentity> goneEarlier = new HashSet<>();
        for (int moments = 1; !goneEarlier.containsAll(shares.missing); moments++) {
            if (moments == MOST_MOMENTS) {
                throw new IllegalStateException(
                        "Nothing was exported, as shares that it refers to are deleted without a pause. Give a pattern that has them too.");
            }
            goneEarlier.addAll(shares.missing);
            long earlier = copy.moment().latest();
            copy.moveOn();
            Copies.finish(copy, patience);
            shares = new ReferencedShares(hawser, spool, pattern, copy.moment().latest());
            goneEarlier.addAll(shares.missingButSeenAfter(earlier));
        }
        return shares;
    }

    /** Says how an export shows a reference. One to a share that the token may not read keeps its generation. Any thread may call it. */
    long toShow(Reference reference) {
        if (forbidden.contains(reference.share())) {
            return reference.generation();
        }
        return existing.contains(new ShareIdentity(reference.share(), reference.generation()))
                ? TypedJson.CURRENT_GENERATION
                : TypedJson.DELETED_GENERATION;
    }

    /** Returns a new set of the shares that the objects refer to. */
    public static Set<ShareIdentity> referencedIn(Spool spool) {
        Set<ShareIdentity> referenced = new HashSet<>();
        for (ListedShare share : spool.shares()) {
            spool.objectsOf(share).forEachRemaining(put -> {
                var unused = Reference.replaceAll(put.object(), reference -> {
                    referenced.add(new ShareIdentity(reference.share(), reference.generation()));
                    return reference;
                });
            });
        }
        return referenced;
    }

    private void askAbout(ShareIdentity share) {
        try {
            Shares.checkName(share.name());
            ToProcess.Present present = Futures.await(feeds.present(share.name(), 0));
            boolean isListed =
                    present.shares().stream().map(ReferencedShares::identityOf).anyMatch(share::equals);
            (isListed ? existing : missing).add(share);
            latest = Math.max(latest, present.latest());
        } catch (AccessDeniedException | Refusal unknowable) {
            forbidden.add(share.name());
        }
    }

    private Set<ShareIdentity> missingButSeenAfter(long time) {
        List<String> names =
                missing.stream().map(ShareIdentity::name).distinct().toList();
        Set<ShareIdentity> seen = new HashSet<>();
        try {
            (names.size() > 1 ? List.of("*") : names).forEach(pattern -> readHistory(pattern, time, seen));
        } catch (AccessDeniedException notAll) {
            names.forEach(name -> readHistory(name, time, seen));
        }
        seen.retainAll(missing);
        return seen;
    }

    private void readHistory(String pattern, long after, Set<ShareIdentity> seen) {
        var history = new IncrementReader(feeds, pattern, HistoryPosition.after(after));
        for (long reached = after; reached < latest; ) {
            Increment next = Futures.await(history.next());
            next.shares().forEach(share -> seen.add(identityOf(share)));
            reached = next.through().wholeTime();
        }
    }

    private static ShareIdentity identityOf(ListedShare share) {
        return new ShareIdentity(share.name(), share.generation());
    }
}
