package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.Snapshot;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.host.imports.LoadNote;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every share of a cluster at one time, held in memory. It has every commit that was confirmed before it was asked for. This is the only way
 * to back up a cluster that keeps too little history for a rolling copy.
 */
public final class Cut {
    private static final int SHARES_PER_OPEN = 1_024;
    private static final String NO_NAME = "*";
    private static final Duration DOUBT_POLL = Duration.ofMillis(100);
    private static final Duration DYING_POLL = Duration.ofMillis(20);
    private static final Duration PROBE_POLL = Duration.ofMillis(5);
    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);

    /** After so long without a cut, it has new creations and deletions wait. */
    private static final Duration HOLD_AFTER = Duration.ofSeconds(1);

    private final Manifest manifest;
    private final List<Pages> shares;

    private Cut(
            long history,
            long time,
            List<ShareCopy> copies,
            List<IndexDefinition> indexes,
            Revocations revocations,
            List<ConsumerEntry> consumers,
            Colocations colocations,
            Quotas quotas,
            Predicate<ShareCopy> isClosed,
            Set<String> unchecked) {
        shares = copies.stream().map(ShareCopy::pages).toList();
        manifest = new Manifest(
                new SecureRandom().nextLong() | 1,
                time,
                Instant.now(),
                copies.stream().map(ShareCopy::name).toList(),
                shares.stream().mapToLong(Pages::size).sum(),
                copies.stream().map(ShareCopy::generation).toList(),
                history,
                indexes,
                revocations,
                consumers,
                colocations,
                quotas,
                Copies.positionsOf(copies, isClosed),
                Copies.positionsOf(copies, copy -> unchecked.contains(copy.name())));
    }

    /**
     * Opens every share of a cluster that has no closed ones, and takes a snapshot. The client must have the admin right, or it would not see them all.
     *
     * @throws IllegalStateException if there was no whole cut within the patience
     */
    public static Cut take(Hawser hawser, Duration patience) {
        return takeThrough(0, 0, List.of(), List::of, Set.of(), hawser, patience);
    }

    /** Takes a cut that also has every commit up to a time of that history, whether or not that was confirmed. It is given the names of the shares that a recovery has closed. */
    static Cut takeThrough(
            long history,
            long time,
            List<ConsumerEntry> consumers,
            Supplier<List<ClosedShare>> closedShares,
            Set<String> unchecked,
            Hawser hawser,
            Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        var indexes = new IndexWatch(hawser);
        ShareListing listing = list(hawser);
        long listedAtNanos = System.nanoTime();
        long holdAtNanos = listedAtNanos + HOLD_AFTER.toNanos();
        int timesOvertaken = 0;
        Set<String> foundClosed = new HashSet<>();
        while (true) {
            // This comes before the opening, so the copy of a share that is no longer closed has its note.
            closedShares
                    .get()
                    .forEach(closed -> foundClosed.add(ListedShare.qualifiedName(
                            closed.share().name(), closed.share().generation())));
            openMissing(hawser, listing);
            // Objects may have been moved out of a share just before it was deleted, so a cut without it must be later
            // than that.
            RawSnapshot snapshot = awaitSnapshotAfter(hawser, listing, listedAtNanos);
            boolean isFresh = isAfter(snapshot, listing, listedAtNanos);
            // The snapshot may hold half of a commit whose other half is in a share created meanwhile. Such a share
            // existed before the snapshot was taken, so a list asked for afterwards has it, or counts its deletion.
            ShareListing before = listing;
            listing = list(hawser);
            // A share whose deletion has only begun may still take commits, until its group has heard.
            Optional<ShareListing.Item> dying =
                    before.shares().stream().filter(ShareListing.Item::deleting).findFirst();
            // A deletion that has begun since then does no harm if the snapshot still has the share. It is then part of
            // the cut.
            Set<String> staying = live(listing).map(ShareListing.Item::name).collect(Collectors.toSet());
            List<ShareListing.Item> leaving = live(before)
                    .filter(share -> !staying.contains(share.name()))
                    .toList();
            boolean metDeletion = dying.isPresent() || listing.deletions() - before.deletions() != leaving.size();
            // A list of several pages may have counted a deletion that it does not show, which would make up for one of
            // an unlisted share.
            metDeletion |= before.shares().size() >= ShareListing.PAGE && !leaving.isEmpty();
            if (dying.isPresent() || listing.deletions() != before.deletions()) {
                listedAtNanos = System.nanoTime();
            }
            metDeletion |= !leaving.stream().allMatch(share -> holds(snapshot, share));
            List<ShareCopy> copies = Stream.concat(live(listing), leaving.stream())
                    .filter(share -> holds(snapshot, share))
                    .map(share -> snapshot.reader(share.name()).base())
                    .toList();
            Optional<ShareCopy> doubtful =
                    copies.stream().filter(copy -> !copy.doubts().isEmpty()).findFirst();
            String obstacle;
            boolean isOvertaken = false;
            if (!snapshot.unavailableShares().isEmpty()) {
                obstacle = "the share " + snapshot.unavailableShares().get(0) + " is unavailable";
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            } else if (!live(listing).allMatch(share -> holds(snapshot, share))) {
                obstacle = "new shares are created faster than they can be opened";
                isOvertaken = true;
            } else if (!isFresh || metDeletion) {
                obstacle = dying.map(share -> "the deletion of the share " + share.name() + " has not finished")
                        .orElse("shares are deleted without a pause");
                // A deletion that is stuck is no reason to keep others waiting.
                isOvertaken = dying.isEmpty() || listing.deletions() != before.deletions();
                if (dying.isPresent()) {
                    LockSupport.parkNanos(DYING_POLL.toNanos());
                }
            } else if (doubtful.isPresent()) {
                obstacle = "a commit to the share " + doubtful.get().name() + " is in doubt";
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            } else if (snapshot.time() < time && !copies.isEmpty()) {
                obstacle = "the gateway has not reached the time of the last commit";
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            } else if (indexes.findsChange() || indexes.hasFoundChangeWithin(snapshot.age())) {
                obstacle = IndexWatch.OBSTACLE;
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            } else {
                Predicate<ShareCopy> wasClosed =
                        copy -> foundClosed.contains(ListedShare.qualifiedName(copy.name(), copy.generation()));
                // Only its first commit notes a closed share's filler, so until then it is left out.
                List<ShareCopy> kept = copies.stream()
                        .filter(copy -> copy.pages().size() > 0 || !wasClosed.test(copy))
                        .toList();
                return new Cut(
                        history,
                        snapshot.time(),
                        kept,
                        indexes.indexes(),
                        Copies.revocationsIn(hawser),
                        consumers,
                        Copies.colocationsIn(hawser),
                        Copies.quotasIn(hawser),
                        copy -> wasClosed.test(copy)
                                && Closures.isStillClosed(
                                        LoadNote.allIn(copy.pages()).values()),
                        unchecked);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("No backup was taken, because " + obstacle + ". See 'hawser status'.");
            }
            if (isOvertaken && ++timesOvertaken > 1 && System.nanoTime() - holdAtNanos > 0) {
                hawser.admin("hold-shares", "{}");
            }
        }
    }

    /** Waits a little for a snapshot that is later than the list's deletions. The next deletion ends the wait, as it needs a new list. */
    private static RawSnapshot awaitSnapshotAfter(Hawser hawser, ShareListing listing, long listedAtNanos) {
        long endNanos = System.nanoTime() + PROBE_PATIENCE.toNanos();
        while (true) {
            var snapshot = (RawSnapshot) hawser.snapshot();
            if (isAfter(snapshot, listing, listedAtNanos)
                    || System.nanoTime() - endNanos > 0
                    || !live(listing).allMatch(share -> holds(snapshot, share))) {
                return snapshot;
            }
            LockSupport.parkNanos(PROBE_POLL.toNanos());
        }
    }

    private static boolean isAfter(Snapshot snapshot, ShareListing listing, long listedAtNanos) {
        return listing.deletions() == 0
                || System.nanoTime() - listedAtNanos > snapshot.age().toNanos();
    }

    private static ShareListing list(Hawser hawser) {
        // Unlike an operator's command, this waits out a directory that is without a leader, and fails during a
        // restore.
        hawser.list(NO_NAME);
        return ShareListing.fetch("", arguments -> hawser.admin("shares", arguments));
    }

    private static Stream<ShareListing.Item> live(ShareListing listing) {
        return listing.shares().stream().filter(share -> !share.deleting());
    }

    private static boolean holds(RawSnapshot snapshot, ShareListing.Item share) {
        return snapshot.holds(share.name())
                && snapshot.reader(share.name()).base().generation() == share.generation();
    }

    public Manifest writeTo(Path path) throws IOException {
        return BackupFile.write(path, manifest, share -> {
            PageCursor cursor = shares.get(share).scan(KeyRange.ORDINARY);
            return Stream.iterate(cursor, PageCursor::next, same -> same)
                    .map(at -> new Change.Put(at.key(), at.value()))
                    .iterator();
        });
    }

    private static void openMissing(Hawser hawser, ShareListing listing) {
        Snapshot snapshot = hawser.snapshot();
        Set<String> unavailable = Set.copyOf(snapshot.unavailableShares());
        List<String> missing = live(listing)
                .map(ShareListing.Item::name)
                .filter(name -> !snapshot.holds(name) && !unavailable.contains(name))
                .toList();
        for (int from = 0; from < missing.size(); from += SHARES_PER_OPEN) {
            try {
                hawser.open(missing.subList(from, Math.min(missing.size(), from + SHARES_PER_OPEN)));
            } catch (NoSuchShareException deleted) {
                // The next list will not have it, and the others are opened then.
            }
        }
    }
}
