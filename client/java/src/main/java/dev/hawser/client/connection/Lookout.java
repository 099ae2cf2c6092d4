package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Notices that a gateway has fallen wholly silent, well before it can be called dead, and sends out a {@link Scout}. */
final class Lookout {
    /** A working gateway answers a probe every 250 ms. */
    private static final long SILENCE_MICROS = Micros.ofMillis(500);

    /** Scouts must not add much to an overload, nor keep interrupting a slow download. */
    private static final long REST_MICROS = Micros.ofSeconds(10);

    /** The next gateway may be as silent. This many are asked, one after another, before commits would be refused. */
    private static final int MAX_SCOUTS = 3;

    private static final long SCOUT_GAP_MICROS = Micros.ofMillis(250);

    private final Loop loop;
    private final Probes probes;
    private final BiFunction<Session, Integer, @Nullable Scout> sendScout;
    private final Alarm alarm;
    private final List<Scout> scouts = new ArrayList<>();
    private @Nullable Session watched;
    private long heardAtMicros;
    private long probedAtMicros;
    private long restUntilMicros = Long.MIN_VALUE;

    /** The function is given the silent session, and how many scouts are out already. */
    Lookout(Loop loop, Probes probes, BiFunction<Session, Integer, @Nullable Scout> sendScout) {
        this.loop = loop;
        this.probes = probes;
        this.sendScout = sendScout;
        alarm = new Alarm(loop, this::look);
    }

    void onHeard() {
        heardAtMicros = loop.nowMicros();
        watched = null;
        if (!scouts.isEmpty()) {
            scouts.forEach(Scout::recall);
            scouts.clear();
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
        if (watched == null || (scouts.isEmpty() && loop.nowMicros() < restUntilMicros)) {
            return;
        }
        if (loop.nowMicros() < dueMicros()) {
            alarm.ringBy(dueMicros());
        } else {
            restUntilMicros = loop.nowMicros() + REST_MICROS;
            sendAnother(watched);
        }
    }

    private void sendAnother(Session silent) {
        Scout scout = sendScout.apply(silent, scouts.size());
        if (scout != null) {
            scouts.add(scout);
            if (scouts.size() < MAX_SCOUTS) {
                alarm.ringBy(loop.nowMicros() + SCOUT_GAP_MICROS);
            }
        }
    }
}
