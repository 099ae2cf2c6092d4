package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the keys on which different processes ask for turns many times a second. Turns on such a key are worth a shortcut to this
 * server. Turns that are as many but scattered are not, as nobody waits long behind them.
 *
 * <p>It counts requests and not grants. A key whose turns have become slow would else lose its shortcuts just when it needs them most.
 */
public final class HotKeys {
    private static final int MAX_TRACKED = 1024;
    private static final int MAX_CLAIMS_COUNTED = 8;

    /** Each request adds some heat, which is counted as the time that it takes to drain away. */
    private static final int HOT_TICKS = 5;

    private static final int MAX_HEAT_TICKS = 30;

    private record Heat(long lastOrigin, long coldAtMicros) {}

    private final Silence silence;
    private final long gapMicros;

    /** The claim that was asked for longest ago comes first. */
    private final Map<Claim, Heat> heats = new LinkedHashMap<>();

    /** For the shares that have lately had a request for a hot key, until when they count as hot. */
    private final Map<Integer, Long> hotUntilByShare = new TreeMap<>();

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
                    && claim.span() instanceof Key
                    && counted++ < MAX_CLAIMS_COUNTED
                    && warm(claim, turn.id().origin(), nowMicros) > silence.microsOf(HOT_TICKS)) {
                hot.add(claim);
                hotUntilByShare.put(claim.share(), nowMicros + silence.microsOf(HOT_TICKS));
            }
        }
        return hot;
    }

    /** Returns the shares that have a hot key. */
    public List<Integer> shares(long nowMicros) {
        hotUntilByShare.values().removeIf(untilMicros -> untilMicros <= nowMicros);
        return List.copyOf(hotUntilByShare.keySet());
    }

    /** Tells whether one of a turn's first writes is to a hot key. */
    public boolean areWrittenBy(ToGroup.QueueForTurn turn, long nowMicros) {
        int counted = 0;
        for (Claim claim : turn.claims()) {
            if (claim.mode() == Claim.Mode.WRITE && counted++ < MAX_CLAIMS_COUNTED && isHot(claim, nowMicros)) {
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
                } else if (isHot(new Claim(part.share(), write.key(), Claim.Mode.WRITE), nowMicros)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isHot(Claim claim, long nowMicros) {
        Heat heat = heats.get(claim);
        return heat != null && heat.coldAtMicros - nowMicros > silence.microsOf(HOT_TICKS);
    }

    private long warm(Claim claim, long origin, long nowMicros) {
        Heat before = heats.remove(claim);
        long heatMicros = 0;
        if (before != null) {
            heatMicros = Math.max(0, before.coldAtMicros - nowMicros) + (before.lastOrigin == origin ? 0 : gapMicros);
        } else if (heats.size() == MAX_TRACKED) {
            heats.remove(heats.keySet().iterator().next());
        }
        heats.put(claim, new Heat(origin, nowMicros + Math.min(heatMicros, silence.microsOf(MAX_HEAT_TICKS))));
        return heatMicros;
    }
}
