package dev.hawser.server.host;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.ServerSettings;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Notices a loop that has stopped. Each notes the time now and then, so the answer needs none of them. Any thread may use it. */
final class LoopPulses {
    private static final long STALL_MICROS = Silence.SHIPPED.microsOf(ServerSettings.STALL_TICKS);
    private static final long PERIOD_MICROS = STALL_MICROS / 5;

    private final LongSupplier nowMicros;
    private final List<AtomicLong> lastMicros = new CopyOnWriteArrayList<>();

    LoopPulses(LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
    }

    void watch(Loop loop) {
        var last = new AtomicLong(nowMicros.getAsLong());
        lastMicros.add(last);
        loop.execute(() -> loop.every(PERIOD_MICROS, () -> last.set(nowMicros.getAsLong())));
    }

    boolean hasAnyStopped() {
        long now = nowMicros.getAsLong();
        return lastMicros.stream().anyMatch(last -> now - last.get() > PERIOD_MICROS + STALL_MICROS);
    }
}
