package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets the last words of a closed connection to a gateway. It keeps the session until its gateway has read all of it, since closing a link
 * drops what is still on its way. If there is none, or it is lost, the gateways are dialled once, all at the same time.
 */
public final class Farewell implements Session.Listener {
    public static final Duration LIMIT = Duration.ofSeconds(30);

    /** No other probe gets so high a number. */
    private static final long LAST_PROBE = 1L << 52;

    private static final int MOST_DIALS = 8;

    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    private final List<Session> sessions = new ArrayList<>();
    private final List<ToGateway> words;
    private final BiFunction<String, Session.Listener, Session> dial;
    private final Timer ticker;
    private List<String> undialled;

    Farewell(
            Loop loop,
            long tickMicros,
            List<ToGateway> words,
            List<String> addresses,
            BiFunction<String, Session.Listener, Session> dial) {
        this.words = words;
        this.dial = dial;
        undialled = addresses.stream().limit(MOST_DIALS).toList();
        long endMicros = loop.nowMicros() + Micros.of(LIMIT);
        ticker = loop.every(tickMicros, () -> {
            if (loop.nowMicros() >= endMicros) {
                end();
            }
            sessions.stream().filter(Session::tickAndIsDead).toList().forEach(this::giveUp);
        });
    }

    /** Takes the connection's session, if that has been welcomed. The result completes when all links have ended. */
    CompletableFuture<@Nullable Void> begin(@Nullable Session last) {
        if (last == null) {
            dialOrEnd();
        } else {
            sessions.add(last);
            last.handTo(this);
            tell(last);
        }
        return ended;
    }

    @Override
    public void onMessage(Session from, ToProcess message) {
        if (message instanceof ToProcess.Welcome) {
            tell(from);
        } else if (message instanceof ToProcess.Goodbye) {
            giveUp(from);
        } else if (message instanceof ToProcess.Pulse pulse && pulse.probe() == LAST_PROBE) {
            end();
        }
    }

    @Override
    public void onLost(Session lost, String why) {
        giveUp(lost);
    }

    private void tell(Session session) {
        words.forEach(word -> session.send(word.encode()));
        session.send(new ToGateway.Probe(LAST_PROBE).encode());
        session.flush();
    }

    private void giveUp(Session session) {
        session.close();
        if (sessions.remove(session) && sessions.isEmpty()) {
            dialOrEnd();
        }
    }

    private void dialOrEnd() {
        undialled.forEach(address -> sessions.add(dial.apply(address, this)));
        undialled = List.of();
        if (sessions.isEmpty()) {
            end();
        }
    }

    private void end() {
        ticker.cancel();
        sessions.forEach(Session::close);
        sessions.clear();
        ended.complete(null);
    }
}
