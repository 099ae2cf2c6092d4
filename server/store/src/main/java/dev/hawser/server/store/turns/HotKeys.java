package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the keys on which different processes ask for turns many times a second. Turns on such a key are worth a shortcut to this
 * server. Turns that are as many but scattered are not, as nobody waits long behind them.
 *
 * <p>A share has only a few hot keys. When requests have been held up and come in a burst, hundreds look hot, and their turns would all take
 * the way that is meant for one. The busiest key gets hot first, and keeps its place.
 *
 * <p>It counts requests and not grants. A key whose turns have become slow would else lose its shortcuts just when it needs them most.
 */
public final class HotKeys {
    private static final int MAX_TRACKED = 1024;
    private static final int MAX_CLAIMS_COUNTED = 8;

    /** Each request adds some heat, which is counted as the time that it takes to drain away. */
    private static final int HOT_TICKS = 5;

    private static final int MAX_HEAT_TICKS = 30;
    private static final int MAX_HOT_IN_A_SHARE = 8;

    private record Heat(long lastOrigin, long coldAtMicros) {}

    private final Silence silence;
    private final long gapMicros;

    /** The claim that was asked for longest ago comes first. */
    private final Map<Claim, Heat> heats = new LinkedHashMap<>();

    /** By share, until when each of its hot keys is so. Every turn looks here several times, mostly in vain. */
    private final Map<Integer, Map<Key, Long>> hotUntilByShare = new TreeMap<>();

    /** A key gets hot while the requests for it are less than the gap apart. */
    public HotKeys(long gapMicros, Silence silence) {
        this.silence = silence;
        this.gapMicros = gapMicros;
    }

    /** Counts a request, and returns the turn's claims on the hot keys that it writes. */
    public List<Claim> onRequest(ToGroup.QueueForTurn turn, long nowMicros) {
        List<Claim> hot = new ArrayList<>(0);
        int counted = 0;
        for (Claim claim : turn.claims()) {
            if (claim.mode() == Claim.Mode.WRITE
                    && claim.span() instanceof Key key
                    && counted++ < MAX_CLAIMS_COUNTED
                    && keepIfHot(claim.share(), key, warm(claim, turn.id().origin(), nowMicros), nowMicros)) {
                hot.add(claim);
            }
        }
        return hot;
    }

    /** Returns the shares that have a hot key, or have just had one. */
    public List<Integer> shares(long nowMicros) {
        long sinceMicros = nowMicros - silence.microsOf(HOT_TICKS);
        hotUntilByShare.values().removeIf(hot -> Collections.max(hot.values()) <= sinceMicros);
        return List.copyOf(hotUntilByShare.keySet());
    }

    /** Tells whether one of a turn's first writes is to a hot key. */
    public boolean areWrittenBy(ToGroup.QueueForTurn turn, long nowMicros) {
        int counted = 0;
        for (Claim claim : turn.claims()) {
            if (claim.mode() == Claim.Mode.WRITE
                    && counted++ < MAX_CLAIMS_COUNTED
                    && claim.span() instanceof Key key
                    && isHot(claim.share(), key, nowMicros)) {
                return true;
            }
        }
        return false;
    }

    /** Tells whether one of an attempt's first writes is to a hot key. */
    public boolean areWrittenBy(Attempt attempt, long nowMicros) {
        int counted = 0;
        for (Part part : attempt.parts()) {
            for (Write write : part.writes()) {
                if (counted++ == MAX_CLAIMS_COUNTED) {
                    return false;
                } else if (isHot(part.share(), write.key(), nowMicros)) {
                    return true;
                }
            }
        }
        return false;
    }

    public boolean isHot(int share, Key key, long nowMicros) {
        Map<Key, Long> hot = hotUntilByShare.get(share);
        return hot != null && hot.getOrDefault(key, nowMicros) > nowMicros;
    }

    /** Notes a key that has so much heat, and tells whether it is hot. One that is so for much longer than another takes its place. */
    private boolean keepIfHot(int share, Key key, long heatMicros, long nowMicros) {
        long hotMicros = silence.microsOf(HOT_TICKS);
        if (heatMicros <= hotMicros) {
            return false;
        }
        long untilMicros = nowMicros + heatMicros - hotMicros;
        Map<Key, Long> hot = hotUntilByShare.computeIfAbsent(share, unused -> new LinkedHashMap<>());
        if (hot.size() == MAX_HOT_IN_A_SHARE && !hot.containsKey(key)) {
            var coolest = Collections.min(hot.entrySet(), Map.Entry.comparingByValue());
            if (coolest.getValue() > Math.max(nowMicros, untilMicros - hotMicros)) {
                return false;
            }
            hot.remove(coolest.getKey());
        }
        hot.put(key, untilMicros);
        return true;
    }

    private long warm(Claim claim, long origin, long nowMicros) {
        Heat before = heats.remove(claim);
        long heatMicros = 0;
        if (before != null) {
            heatMicros = Math.max(0, before.coldAtMicros - nowMicros) + (before.lastOrigin == origin ? 0 : gapMicros);
        } else if (heats.size() == MAX_TRACKED) {
            heats.remove(heats.keySet().iterator().next());
        }
        heatMicros = Math.min(heatMicros, silence.microsOf(MAX_HEAT_TICKS));
        heats.put(claim, new Heat(origin, nowMicros + heatMicros));
        return heatMicros;
    }
}
