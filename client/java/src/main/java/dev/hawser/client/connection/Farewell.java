package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a closed connection's session until its gateway has read all of it, since closing a link drops what is still on its way. */
public final class Farewell implements Session.Listener {
    public static final Duration LIMIT = Duration.ofSeconds(30);

    /** No other probe gets so high a number. */
    private static final long LAST_PROBE = 1L << 52;

    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    private final Session session;
    private final Timer ticker;

    Farewell(Loop loop, Session session, long tickMicros) {
        this.session = session;
        long endMicros = loop.nowMicros() + Micros.of(LIMIT);
        ticker = loop.every(tickMicros, () -> {
            if (session.tickAndIsDead() || loop.nowMicros() >= endMicros) {
                end();
            }
        });
        session.handTo(this);
        session.send(new ToGateway.Probe(LAST_PROBE).encode());
        session.flush();
    }

    CompletableFuture<@Nullable Void> ended() {
        return ended;
    }

    @Override
    public void onMessage(Session from, ToProcess message) {
        if (message instanceof ToProcess.Pulse pulse && pulse.probe() == LAST_PROBE) {
            end();
        }
    }

    @Override
    public void onLost(Session lost, String why) {
        end();
    }

    private void end() {
        ticker.cancel();
        session.close();
        ended.complete(null);
    }
}
