package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.kernel.runtime.Growth;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.WaitForecast;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides in which sweeps an overload's queues are cut short. It watches the {@link Growth} of all the process's work, which cuts every
 * queue if the process's own is among them, and that of the calls which have had to wait for each share's keys, which cuts that share's lines.
 * One line has too few calls to tell an overload from chance.
 *
 * <p>Only calls that are being served, or wait to be, are work. Those that await a change, a slow body or a lost group may grow in number for
 * ever, and hold up nobody. It belongs to the loop.
 */
final class Cuts {
    /** An overload is judged by the default deadline, so that hasty calls get no patient ones cut. */
    private static final long USUAL_DEADLINE_MICROS = Micros.ofSeconds(10);

    /** Some of the calls in progress. */
    final class Crowd {
        private final Growth growth = new Growth(tuning.slowSpellMicros(), USUAL_DEADLINE_MICROS);
        private int calls;
        private long usedAtMicros;

        /** In this sweep, the calls with a shorter deadline are cut. */
        private long cutBelowMicros;

        private boolean hasRefused;

        private void beginSweep(long nowMicros, boolean isSurge) {
            cutBelowMicros = growth.waitMicrosIfToBeCut(nowMicros, isSurge);
            hasRefused = false;
        }

        private void endSweep(long nowMicros) {
            if (cutBelowMicros > 0) {
                growth.onCut(nowMicros, hasRefused);
            }
            cutBelowMicros = 0;
        }
    }

    private final ClientTuning tuning;
    private final Crowd all;
    private final Map<String, Crowd> byShare = new HashMap<>();

    Cuts(ClientTuning tuning) {
        this.tuning = tuning;
        all = new Crowd();
    }

    void review(long nowMicros) {
        all.growth.advance(nowMicros, all.calls);
    }

    /** Hears whether the call is work from now on. */
    void count(Pass pass, boolean isWork) {
        if (isWork != pass.isCounted) {
            pass.isCounted = isWork;
            all.calls += isWork ? 1 : -1;
            if (pass.crowd != null) {
                pass.crowd.calls += isWork ? 1 : -1;
            }
        }
    }

    /** Tells whether the process starts far more calls than it has lately got through. */
    boolean isSurge(long nowMicros, WaitForecast ofProcess) {
        return all.growth.isOverloaded(nowMicros) || all.growth.outruns(ofProcess);
    }

    void beginSweep(long nowMicros, boolean isSurge, boolean hasQueue) {
        // Without a queue the growth is that of some share's lines, which must not cost another share's calls anything.
        if (hasQueue) {
            all.beginSweep(nowMicros, isSurge);
        }
        if (byShare.isEmpty()) {
            return;
        }
        for (Crowd crowd : byShare.values()) {
            crowd.usedAtMicros = crowd.calls > 0 ? nowMicros : crowd.usedAtMicros;
            crowd.growth.advance(nowMicros, crowd.calls);
            crowd.beginSweep(nowMicros, isSurge);
        }
        byShare.values()
                .removeIf(crowd -> crowd.calls == 0 && nowMicros - crowd.usedAtMicros > tuning.slowSpellMicros());
    }

    /** Tells whether this sweep cuts the process's own queue. */
    boolean cutAll() {
        return all.cutBelowMicros > 0;
    }

    /** Tells whether this sweep cuts the queue in which the call waits, for a call with its deadline. */
    boolean cut(Pass pass) {
        return pass.allowedMicros < Math.max(all.cutBelowMicros, pass.crowd == null ? 0 : pass.crowd.cutBelowMicros);
    }

    /** Counts a call among those of a share from now until it ends, unless it is counted already. */
    void onWaitIn(String share, Pass pass, long nowMicros) {
        if (pass.crowd == null) {
            pass.crowd = byShare.computeIfAbsent(share, unused -> new Crowd());
            pass.crowd.calls += pass.isCounted ? 1 : 0;
            pass.crowd.usedAtMicros = nowMicros;
        }
    }

    void onEnded(Pass pass, boolean isRefused) {
        note(all, isRefused);
        if (pass.crowd != null) {
            note(pass.crowd, isRefused);
        }
    }

    private static void note(Crowd crowd, boolean isRefused) {
        if (isRefused) {
            crowd.hasRefused = true;
        } else {
            crowd.growth.onServed();
        }
    }

    void endSweep(long nowMicros) {
        all.endSweep(nowMicros);
        byShare.values().forEach(crowd -> crowd.endSweep(nowMicros));
    }
}
