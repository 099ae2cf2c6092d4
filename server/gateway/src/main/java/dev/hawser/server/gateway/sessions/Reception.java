package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.gateway.lane.Reserve;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Decides for the whole gateway whether sessions are welcome. Any thread may use it. */
public final class Reception {
    static final Problem DRAINING = new Problem(Code.TRY_ELSEWHERE, "the gateway is shutting down");
    static final Problem CUT_OFF = new Problem(Code.TRY_ELSEWHERE, "the gateway can reach no group's leader");
    static final Problem BEHIND =
            new Problem(Code.TRY_ELSEWHERE, "the gateway has yet to learn which tokens are revoked");
    static final Problem NO_CLUSTER = new Problem(Code.TRY_ELSEWHERE, "the server has not found its cluster yet");
    static final Problem STARTING_AFRESH = new Problem(
            Code.TRY_ELSEWHERE, "the gateway drops its copies, as the cluster has lost a part of its history");
    static final Problem FULL = new Problem(Code.TRY_ELSEWHERE, "the gateway has as many sessions as it may");

    static final Problem FULL_FOR_IDENTITY =
            new Problem(Code.TRY_ELSEWHERE, "the gateway has as many sessions of this identity as it may");

    private final int maxSessions;
    private final Hub hub;
    private final Catalog catalog;
    private final AtomicInteger sessions = new AtomicInteger();
    private final Map<Long, Integer> sessionsByOwner = new HashMap<>();
    private final AtomicInteger pauses = new AtomicInteger();
    private int identified;
    private volatile boolean draining;

    public Reception(int maxSessions, Hub hub, Catalog catalog) {
        this.maxSessions = maxSessions;
        this.hub = hub;
        this.catalog = catalog;
    }

    /** Returns why no session is welcome just now, or null. */
    public @Nullable Problem whyClosed() {
        if (draining) {
            return DRAINING;
        }
        Problem fork = catalog.fork();
        if (fork != null) {
            return fork;
        }
        if (pauses.get() > 0) {
            return STARTING_AFRESH;
        }
        if (catalog.cluster() == 0) {
            return NO_CLUSTER;
        }
        if (hub.isBehind()) {
            return BEHIND;
        }
        return hub.isInTouch() ? null : CUT_OFF;
    }

    /** Lets nobody in until {@link #resume}. */
    public void pause() {
        pauses.incrementAndGet();
    }

    public void resume() {
        pauses.decrementAndGet();
    }

    public void startDraining() {
        draining = true;
    }

    boolean isDraining() {
        return draining;
    }

    /** Takes a place for a session, if there is one. */
    boolean tryEnter() {
        return sessions.getAndUpdate(count -> Math.min(count + 1, maxSessions)) < maxSessions;
    }

    /** Counts a session to its identity. The last quarter of the places is only for identities that have few. */
    synchronized boolean tryEnterAs(Identity identity) {
        int own = sessionsByOwner.getOrDefault(identity.owner(), 0);
        if (!identity.isAdmin() && Reserve.isClosedTo(own, identified, maxSessions)) {
            return false;
        }
        identified++;
        sessionsByOwner.put(identity.owner(), own + 1);
        return true;
    }

    synchronized void leaveAs(Identity identity) {
        identified--;
        sessionsByOwner.computeIfPresent(identity.owner(), (owner, own) -> own == 1 ? null : own - 1);
    }

    void leave() {
        sessions.decrementAndGet();
    }
}
