package dev.hawser.server.host.http;

import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.PacketReader;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A turn that the gateway takes for a caller's next commit. It has a session of its own, since a proxy may close the caller's connection
 * after each answer. Leaders know a turn by its id, so the commit may come by any session. It runs on one loop.
 */
final class HeldTurn implements Link.Listener {
    /** A session that falls silent loses its turn. */
    private static final long PROBE_MICROS = Micros.ofMillis(200);

    /** Completes with whether the turn has come in time. */
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();

    final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();

    private final Loop loop;
    private final ToGateway.AskTurn ask;
    private final PacketReader reader = new PacketReader();
    private @Nullable Link link;
    private Timer limit = Timer.NONE;
    private long probes;

    HeldTurn(Loop loop, ToGateway.AskTurn ask) {
        this.loop = loop;
        this.ask = ask;
    }

    /** Any thread may call it. */
    void start(Dialer dialer, String address, String token) {
        loop.execute(() -> {
            link = dialer.dial(address, this);
            send(new ToGateway.Hello(ToGateway.VERSION, 0, token, 0, List.of()));
            limit = loop.schedule(ask.patienceMicros(), this::end);
        });
    }

    /** Any thread may call it. */
    void end() {
        loop.execute(() -> {
            if (ended.complete(null) && link != null) {
                link.close();
            }
            limit.cancel();
            granted.complete(false);
        });
    }

    @Override
    public void onMessage(byte[] packet) {
        for (ToProcess message : reader.read(packet)) {
            if (message instanceof ToProcess.Welcome) {
                send(ask);
                probe();
            } else if (message instanceof ToProcess.TurnGranted grant && granted.complete(true)) {
                limit.cancel();
                limit = loop.schedule(Math.min(ask.leaseMicros(), grant.limitMicros()), this::end);
            }
        }
    }

    private void probe() {
        if (!ended.isDone()) {
            send(new ToGateway.Probe(++probes));
            loop.schedule(PROBE_MICROS, this::probe);
        }
    }

    private void send(ToGateway message) {
        if (link != null) {
            link.send(message.encode());
        }
    }

    @Override
    public void onDrained() {}

    @Override
    public void onClosed(String reason) {
        end();
    }
}
