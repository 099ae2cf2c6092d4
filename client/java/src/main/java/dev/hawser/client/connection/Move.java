package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the next gateway while the present one, which is about to stop or has too many, still serves the process.
 *
 * <p>A gateway that lacks the process's shares must copy them first, which can take seconds. So it is sent a hello that
 * names them, and the process moves only once it says that it has them all.
 */
final class Move {
    static final int UNTIL_THE_SESSION_ENDS = Integer.MAX_VALUE;

    private static final int MAX_SILENT_TICKS = 12;

    private final Dialer dialer;
    private final Deque<String> candidates;
    private final Supplier<ToGateway.Hello> hello;
    private final Consumer<String> onReady;
    private final Runnable onNowhereToGo;
    private int ticksLeft;
    private @Nullable Visit visit;

    Move(
            Dialer dialer,
            List<String> candidates,
            int patienceTicks,
            Supplier<ToGateway.Hello> hello,
            Consumer<String> onReady,
            Runnable onNowhereToGo) {
        this.dialer = dialer;
        this.candidates = new ArrayDeque<>(candidates);
        this.ticksLeft = patienceTicks;
        this.hello = hello;
        this.onReady = onReady;
        this.onNowhereToGo = onNowhereToGo;
    }

    void tryNext() {
        cancel();
        if (candidates.isEmpty()) {
            onNowhereToGo.run();
        } else {
            visit = new Visit(candidates.remove());
        }
    }

    void tick() {
        if (visit == null) {
            return;
        }
        if (--ticksLeft > 0) {
            visit.tick();
        } else {
            candidates.clear();
            tryNext();
        }
    }

    void cancel() {
        if (visit != null) {
            visit.over = true;
            visit.link.close();
            visit = null;
        }
    }

    private final class Visit implements Link.Listener {
        final String address;
        final Link link;
        boolean over;
        private boolean awaitsAnswer = true;
        private int silentTicks;
        private long probes;

        Visit(String address) {
            this.address = address;
            link = dialer.dial(address, this);
            link.send(hello.get().encode());
        }

        void tick() {
            if (!awaitsAnswer) {
                probe();
            } else if (++silentTicks >= MAX_SILENT_TICKS) {
                tryNext();
            }
        }

        private void probe() {
            awaitsAnswer = true;
            silentTicks = 0;
            link.send(new ToGateway.Probe(++probes).encode());
        }

        @Override
        public void onMessage(byte[] bytes) {
            for (var in = new ByteReader(bytes); in.hasMore() && !over; ) {
                ToProcess message = ToProcess.read(in);
                if (message instanceof ToProcess.Welcome) {
                    probe();
                } else if (message instanceof ToProcess.Pulse pulse) {
                    awaitsAnswer = false;
                    if (pulse.unavailable().isEmpty()) {
                        onReady.accept(address);
                    }
                } else if (message instanceof ToProcess.Goodbye || message instanceof ToProcess.Closing) {
                    tryNext();
                }
            }
        }

        @Override
        public void onDrained() {}

        @Override
        public void onClosed(String reason) {
            if (!over) {
                tryNext();
            }
        }
    }
}
