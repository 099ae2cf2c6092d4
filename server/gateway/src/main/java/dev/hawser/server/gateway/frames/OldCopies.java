package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.Turnover;
import dev.hawser.server.memory.WorkAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Bounds the memory that a gateway's slow frames keep alive between them. Any thread may use it.
 *
 * <p>A frame has its shares as they were when it began, and on a slow link it may take minutes. Whatever is overwritten meanwhile stays in
 * the heap for that frame alone. So the frames are given room in the order in which they are expected to end, and one for which no room is
 * left loses its session. Of frames on equal links the oldest thus finishes, a quick frame is not kept out by slow ones, and one that has
 * stopped is the first to go. Frames of shares that hardly change need next to no room, however many there are.
 *
 * <p>Many folds, or copies of large objects, can fill a heap sooner than a review comes. So what they have built since their last claims has a limit of its
 * own, at which they wait until frames have ended or have been reviewed.
 */
public final class OldCopies {
    /** A fold of this size never waits. */
    private static final long SMALL_FOLD_BYTES = 16 << 10;

    private static final long LEAST_UNCLAIMED_BYTES = 1 << 20;

    private final LongSupplier room;
    private final WorkAccount.Part claimed;
    private final WorkAccount.Part unclaimed;
    private final Map<Integer, List<Claim>> claimsByLane = new TreeMap<>();

    /**
     * What one session's frame keeps alive.
     *
     * @param ownBytes what it has built for itself, apart from the versions
     * @param isYoung whether it is only counted, so that other work leaves it room. It neither loses its session nor costs another frame its own
     */
    public record Claim(
            long session, List<Turnover.Version> versions, long ownBytes, double microsLeft, boolean isYoung) {}

    public OldCopies(LongSupplier room, WorkAccount work, long leastBytes) {
        this.room = room;
        claimed = work.newPartForLasting(leastBytes);
        unclaimed = work.newPartForLasting(0);
    }

    /** Counts bytes of folds that no claim has told of, or stops counting them if the number is negative. */
    void addUnclaimed(long bytes) {
        unclaimed.add(bytes);
    }

    /** Returns how large a fold may become in its next step. Its own bytes are left out, so that one fold alone never waits. */
    long mostFoldBytes(long ownUnclaimedBytes) {
        long ofOthers = unclaimed.takenBytes() - ownUnclaimedBytes;
        return ofOthers > LEAST_UNCLAIMED_BYTES && ofOthers > Math.min(room.getAsLong() / 2, unclaimed.roomBytes())
                ? SMALL_FOLD_BYTES
                : Long.MAX_VALUE;
    }

    /** Takes all the claims that a lane has now, and returns those of them for which there is no room. */
    public synchronized List<Claim> review(int lane, List<Claim> claims) {
        List<Claim> former = claimsByLane.put(lane, claims);
        if (claims.isEmpty() && (former == null || former.isEmpty())) {
            return List.of();
        }
        var granted = new Granted();
        Map<Long, Claim> refused = new HashMap<>();
        claimsByLane.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Claim::isYoung).thenComparingDouble(Claim::microsLeft))
                .filter(claim -> !granted.tryAdd(claim))
                .forEachOrdered(claim -> refused.put(claim.session(), claim));
        claimed.add(granted.bytes - claimed.takenBytes());
        claimsByLane.put(
                lane,
                claims.stream()
                        .filter(claim -> !refused.containsKey(claim.session()))
                        .toList());
        return claims.stream()
                .filter(claim -> refused.containsKey(claim.session()))
                .toList();
    }

    /** The versions that have been given room. Each is charged for what the next later one of its share, or else the hub, no longer has. */
    private final class Granted {
        private final Map<Turnover, TreeMap<Long, Turnover.Version>> byShare = new HashMap<>();
        private final long budgetBytes = Math.min(room.getAsLong(), claimed.roomBytes());
        private long bytes;

        boolean tryAdd(Claim claim) {
            long addedBytes = claim.ownBytes();
            List<Turnover.Version> added = new ArrayList<>();
            for (Turnover.Version version : claim.versions()) {
                if (!versionsOf(version).containsKey(version.mark())) {
                    addedBytes += costOf(version);
                    added.add(version);
                }
            }
            if (bytes + addedBytes > budgetBytes && !claim.isYoung()) {
                return false;
            }
            bytes += addedBytes;
            added.forEach(version -> versionsOf(version).put(version.mark(), version));
            return true;
        }

        private long costOf(Turnover.Version version) {
            Long later = versionsOf(version).higherKey(version.mark());
            long laterMark = later != null ? later : version.turnover().mark();
            long cost = version.bytesMissingAt(laterMark);
            var earlier = versionsOf(version).lowerEntry(version.mark());
            if (earlier != null) {
                cost += earlier.getValue().bytesMissingAt(version.mark())
                        - earlier.getValue().bytesMissingAt(laterMark);
            }
            return cost;
        }

        private NavigableMap<Long, Turnover.Version> versionsOf(Turnover.Version version) {
            return byShare.computeIfAbsent(version.turnover(), unused -> new TreeMap<>());
        }
    }
}
