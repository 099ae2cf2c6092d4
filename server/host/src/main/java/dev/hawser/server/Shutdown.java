package dev.hawser.server;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.gateway.Gateway;
import dev.hawser.server.placement.Control;
import dev.hawser.server.placement.LocalReplicas;
import dev.hawser.server.store.history.HistoryService;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a server ends. An orderly stop hands over the data groups, drains the gateway, waits for the witnesses' last
 * news, hands over all else, and then halts. It runs on the control loop.
 */
final class Shutdown {
    /** Leaders announce their commits at each tick, and the news takes a moment to arrive. */
    private static final int LAST_NEWS_TICKS = 2;

    private final Control control;
    private final @Nullable LocalReplicas replicas;
    private final @Nullable HistoryService history;
    private final @Nullable Gateway gateway;
    private final Runnable fallSilent;
    private final CompletableFuture<Void> halted = new CompletableFuture<>();
    private @Nullable CompletableFuture<Void> drained;
    private volatile boolean begun;
    private boolean halting;

    /** The task stops the server's timers and its own mailbox, and saves what it has witnessed. */
    Shutdown(
            Control control,
            @Nullable LocalReplicas replicas,
            @Nullable HistoryService history,
            @Nullable Gateway gateway,
            Runnable fallSilent) {
        this.history = history;
        this.control = control;
        this.replicas = replicas;
        this.gateway = gateway;
        this.fallSilent = fallSilent;
    }

    /** Any thread may ask. */
    boolean hasBegun() {
        return begun;
    }

    boolean isHalting() {
        return halting;
    }

    /** Any thread may call it. */
    CompletableFuture<Void> stop() {
        control.loop().execute(() -> {
            if (!begun) {
                begun = true;
                giveUpDataThen(
                        () -> new BoundedWait(control.loop(), control.paths().silence(), drainMicros())
                                .await(drainAndHearLastNews()::isDone, this::handOver));
            }
        });
        return halted;
    }

    /**
     * A draining gateway takes no shortcuts, so hot keys need another leader first. The next heartbeats tell whether the other stores are
     * stopping too, and then none is elected for nothing.
     */
    private void giveUpDataThen(Runnable next) {
        LocalReplicas own = replicas;
        if (own == null || !own.couldHandOverData()) {
            next.run();
            return;
        }
        Silence silence = control.paths().silence();
        control.loop().schedule(silence.heartbeatMicros() * 3 / 2, () -> {
            if (!halting) {
                own.handOverData();
                control.loop().schedule(silence.tickMicros() / 2, next);
            }
        });
    }

    /** Any thread may call it. */
    CompletableFuture<Void> halt() {
        control.loop().execute(() -> closeAll(false));
        return halted;
    }

    CompletableFuture<Void> drainGateway() {
        if (drained == null) {
            drained = gateway == null ? CompletableFuture.completedFuture(null) : gateway.drain();
        }
        return drained;
    }

    /** A server that is off while volumes are rolled back may be the only witness, and must know of all that it has confirmed. */
    private CompletableFuture<Void> drainAndHearLastNews() {
        var heard = new CompletableFuture<Void>();
        long micros = control.paths().silence().microsOf(LAST_NEWS_TICKS);
        drainGateway().thenRunAsync(() -> control.loop().schedule(micros, () -> heard.complete(null)), control.loop());
        return heard;
    }

    /** The lanes wait for their processes to move, and then for commits in flight. This is a little longer than both. */
    private long drainMicros() {
        Silence silence = control.paths().silence();
        return silence.moveMicros() + silence.unreachableMicros() + silence.redialMicros();
    }

    private void handOver() {
        if (replicas != null) {
            replicas.beginStopping();
        }
        new BoundedWait(
                        control.loop(),
                        control.paths().silence(),
                        control.paths().silence().patienceMicros())
                .await(() -> replicas == null || !replicas.isHandingOver(), () -> closeAll(true));
    }

    private void closeAll(boolean isPlanned) {
        if (halting) {
            return;
        }
        halting = true;
        begun = true;
        fallSilent.run();
        CompletableFuture<Void> logs =
                replicas == null ? CompletableFuture.completedFuture(null) : replicas.close(isPlanned);
        if (history != null) {
            logs = logs.handle((done, failure) -> history).thenCompose(HistoryService::close);
        }
        // A disk that fails to close has nothing more to lose. The copy closes behind the witness's last save.
        CompletableFuture.allOf(logs, control.copy().close()).handle((all, failure) -> halted.complete(null));
    }
}
