package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Notices that a gateway has fallen wholly silent, well before it can be called dead, and sends out a {@link Scout}. */
final class Lookout {
    /** A working gateway answers a probe every 250 ms. */
    private static final long SILENCE_MICROS = Micros.ofMillis(500);

    /** Scouts must not add much to an overload, nor keep interrupting a slow download. */
    private static final long REST_MICROS = Micros.ofSeconds(10);

    private final Loop loop;
    private final Probes probes;
    private final Function<Session, @Nullable Scout> sendScout;
    private final Alarm alarm;
    private @Nullable Session watched;
    private @Nullable Scout scout;
    private long heardAtMicros;
    private long probedAtMicros;
    private long restUntilMicros = Long.MIN_VALUE;

    Lookout(Loop loop, Probes probes, Function<Session, @Nullable Scout> sendScout) {
        this.loop = loop;
        this.probes = probes;
        this.sendScout = sendScout;
        alarm = new Alarm(loop, this::look);
    }

    void onHeard() {
        heardAtMicros = loop.nowMicros();
        watched = null;
        if (scout != null) {
            scout.recall();
            scout = null;
        }
    }

    void onProbed(Session session) {
        if (watched == null) {
            watched = session;
            probedAtMicros = loop.nowMicros();
            alarm.ringBy(dueMicros());
        }
    }

    void onSessionEnded() {
        onHeard();
        alarm.cancel();
    }

    /** The probe gets its time too, since a process that was itself paused has heard nothing because it asked nothing. */
    private long dueMicros() {
        return Math.max(heardAtMicros + SILENCE_MICROS, probedAtMicros + SILENCE_MICROS / 2)
                + 2 * probes.roundTripMicros();
    }

    private void look() {
        if (watched == null || loop.nowMicros() < restUntilMicros) {
            return;
        }
        if (loop.nowMicros() < dueMicros()) {
            alarm.ringBy(dueMicros());
        } else {
            restUntilMicros = loop.nowMicros() + REST_MICROS;
            scout = sendScout.apply(watched);
        }
    }
}
