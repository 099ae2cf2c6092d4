package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Refers a lane's processes to other gateways. Each either moves or says that it stays, and is served as usual meanwhile. */
final class Referrals {
    /** A process looks for its next gateway for 10 s. */
    private static final long ANSWER_PATIENCE_MICROS = Micros.ofSeconds(12);

    /** One that has stayed is left alone for this long, or until there is another gateway to go to. */
    private static final long REST_MICROS = Micros.ofSeconds(60);

    private final Loop loop;
    private final AtomicInteger undecidedInAllLanes;
    private final List<Session> undecided = new ArrayList<>();
    private List<String> lastGateways = List.of();
    private long newGatewayAtMicros;

    Referrals(Loop loop, AtomicInteger undecidedInAllLanes) {
        this.loop = loop;
        this.undecidedInAllLanes = undecidedInAllLanes;
    }

    /** Refers those that have been left alone for longest, until so many of the whole gateway's are undecided. */
    void refer(List<Session> sessions, List<String> gateways, int atOnce) {
        long now = loop.nowMicros();
        if (!lastGateways.containsAll(gateways)) {
            newGatewayAtMicros = now;
        }
        lastGateways = gateways;
        long restedBeforeMicros = Math.max(now - REST_MICROS, newGatewayAtMicros);
        List<Session> chosen = sessions.stream()
                .filter(session -> session.mayBeReferred() && session.referredAtMicros() < restedBeforeMicros)
                .filter(session -> !undecided.contains(session))
                .sorted(Comparator.comparingLong(Session::referredAtMicros))
                .limit(Math.max(0, atOnce - undecidedInAllLanes.get()))
                .toList();
        undecidedInAllLanes.addAndGet(chosen.size());
        undecided.addAll(chosen);
        chosen.forEach(session -> session.referTo(gateways));
    }

    void tick() {
        long now = loop.nowMicros();
        int before = undecided.size();
        if (undecided.removeIf(
                session -> !session.mayYetMove() || now - session.referredAtMicros() > ANSWER_PATIENCE_MICROS)) {
            undecidedInAllLanes.addAndGet(undecided.size() - before);
        }
    }
}
