package dev.hawser.client.view;

import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.ResumePoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * What has arrived of shares in frames that have not ended, so that a new session can go on from there. No view ever shows it: it only
 * saves the gateway from sending some of a later frame.
 */
final class Downloads {
    /** What nobody has gone on with for so long is not worth its memory. */
    private static final long KEPT_MICROS = Micros.ofSeconds(600);

    record Kept(ResumePoint point, KeyRanges ranges, Set<KeyForm> metForms, Pages pages, long keptAtMicros) {}

    private final Loop loop;
    private final Map<Integer, Kept> byShare = new TreeMap<>();
    private Map<Integer, Kept> offered = new TreeMap<>();

    Downloads(Loop loop) {
        this.loop = loop;
    }

    void keep(ResumePoint point, KeyRanges ranges, Set<KeyForm> metForms, Pages pages) {
        byShare.put(point.share(), new Kept(point, ranges, metForms, pages, loop.nowMicros()));
    }

    /** Returns as many points as fit in so many bytes, and first those of the largest downloads. */
    List<ResumePoint> points(int roomBytes) {
        List<Kept> largestFirst = new ArrayList<>(byShare.values());
        largestFirst.sort(Comparator.comparingLong(kept -> -kept.pages.bytes()));
        List<ResumePoint> points = new ArrayList<>();
        int leftBytes = roomBytes;
        for (Kept kept : largestFirst) {
            leftBytes -= kept.point.encodedBytes();
            if (leftBytes >= 0) {
                points.add(kept.point);
            }
        }
        return points;
    }

    /** Does the same for a session that begins while the present one still brings more. */
    List<ResumePoint> offer(int roomBytes) {
        offered = new TreeMap<>(byShare);
        return points(roomBytes);
    }

    /** Such a session goes on from its hello, and would not remove what has come since. */
    void returnToOffer() {
        byShare.clear();
        byShare.putAll(offered);
        offered.clear();
    }

    /** If it has been given up since the hello, the session ends, and the next one starts the download afresh. */
    Kept of(int share) {
        Kept kept = byShare.get(share);
        ByteReader.require(kept != null, "it resumes a download that has been given up");
        return Objects.requireNonNull(kept);
    }

    /** Forgets what has been kept of the share if that was for other ranges, and tells whether it has. */
    boolean forgetUnlessOf(int share, KeyRanges ranges) {
        Kept kept = byShare.get(share);
        return kept != null && !kept.ranges.equals(ranges) && byShare.remove(share, kept);
    }

    void forget(int share) {
        byShare.remove(share);
        offered.remove(share);
    }

    void forgetOld() {
        byShare.values().removeIf(kept -> loop.nowMicros() - kept.keptAtMicros > KEPT_MICROS);
        offered.keySet().retainAll(byShare.keySet());
    }
}
