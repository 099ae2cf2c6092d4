package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import org.jspecify.annotations.Nullable;

/** One timer for many deadlines: it rings at the earliest time asked for, and whoever hears it asks again. */
public final class Alarm {
    private final Loop loop;
    private final Runnable onRing;
    private @Nullable Timer timer;
    private long ringsAtMicros;

    public Alarm(Loop loop, Runnable onRing) {
        this.loop = loop;
        this.onRing = onRing;
    }

    public void ringBy(long atMicros) {
        if (timer == null || atMicros < ringsAtMicros) {
            cancel();
            ringsAtMicros = atMicros;
            timer = loop.schedule(Math.max(0, atMicros - loop.nowMicros()), () -> {
                timer = null;
                onRing.run();
            });
        }
    }

    public void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
