package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.affinity.Footprint;
import dev.hawser.server.gateway.affinity.Loads;
import dev.hawser.server.gateway.affinity.Ring;
import dev.hawser.server.gateway.frames.FrameStream;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Outlet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refers a lane's processes to the gateways where they belong. Each either moves or says that it stays. A process that asks for its
 * first shares is referred at once, so that this gateway does not copy them in vain. The others are reviewed twice a second, and are
 * served as usual meanwhile.
 */
final class Referrals {
    static final int REVIEW_TICKS = 5;

    /** How long a process is left alone after it has declined a referral. */
    private static final int REST_TICKS = 150;

    /** The same, while this gateway is slow. */
    private static final int URGENT_REST_TICKS = 20;

    private final Silence silence;
    private final Loop loop;
    private final Catalog catalog;
    private final Loads loads;
    private final Set<OfSession> sessions = new LinkedHashSet<>();

    Referrals(Loop loop, Catalog catalog, Loads loads, Silence silence) {
        this.silence = silence;
        this.loop = loop;
        this.catalog = catalog;
        this.loads = loads;
    }

    /** Only a process's main session counts as load, and is ever referred. */
    OfSession newSession(boolean isMain, FrameStream frames, Outlet outlet) {
        var session = new OfSession(frames, outlet);
        if (isMain) {
            sessions.add(session);
            session.onSharesChanged();
        }
        return session;
    }

    void review() {
        long now = loop.nowMicros();
        boolean isSlow = loads.isSlow();
        Map<Set<String>, Ring> rings = new HashMap<>();
        List<OfSession> movable = new ArrayList<>();
        for (OfSession session : List.copyOf(sessions)) {
            if (session.move != null
                    && now - session.referredAtMicros > silence.moveMicros() + silence.unreachableMicros()) {
                session.onStay();
            } else if (session.move == null && session.canMove()) {
                session.locate();
                session.isDearToMove =
                        loads.isDearToMove(session.frames.shares().expectedBytes());
                Ring ring = rings.computeIfAbsent(session.usable, loads::ring);
                session.misfit = ring.misfit(session.footprint);
                session.tellFallbacks(ring);
                if (now >= (isSlow ? session.urgentRestsUntilMicros : session.restsUntilMicros)) {
                    movable.add(session);
                }
            }
        }
        movable.sort(Comparator.comparingDouble(session -> -session.misfit));
        for (int i = 0; i < movable.size() && loads.hasRoomForMove(); i++) {
            OfSession session = movable.get(i);
            if (session.refer(rings.computeIfAbsent(session.usable, loads::ring), false)) {
                rings.clear();
            }
        }
    }

    private Footprint footprintOf(List<ShareEntry> shares) {
        int[] ordinals = shares.stream().mapToInt(catalog::ordinalOf).toArray();
        return Footprint.of(ordinals, catalog.shareCount());
    }

    /** What is known of one session. */
    final class OfSession {
        private final FrameStream frames;
        private final Outlet outlet;
        private final List<Runnable> heldOpens = new ArrayList<>();
        private Set<String> usable = Set.of();
        private boolean knowsAllAddresses;

        /** Whether none of the process's addresses is a gateway's own, so that any gateway may be behind them. */
        private boolean isIndirect;

        private Footprint footprint = new Footprint(0, 0, 1);
        private int shareCount;
        private final boolean leansLeft = sessions.size() % 2 == 0;
        private ToProcess.Fallbacks fallbacksTold = new ToProcess.Fallbacks(List.of());
        private boolean isDearToMove;
        private double misfit;
        private boolean isNew;
        private Loads.@Nullable Move move;
        private long referredAtMicros;
        private long restsUntilMicros = Long.MIN_VALUE;
        private long urgentRestsUntilMicros = Long.MIN_VALUE;

        private OfSession(FrameStream frames, Outlet outlet) {
            this.frames = frames;
            this.outlet = outlet;
            isNew = frames.shares().count() == 0;
        }

        /** Takes the addresses to which the process would move. Those that are no gateway's are not worth their memory. */
        void onMayMove(List<String> addresses) {
            usable = Set.copyOf(
                    catalog.gateways().stream().filter(addresses::contains).toList());
            knowsAllAddresses = !usable.isEmpty() && usable.containsAll(addresses);
            isIndirect = usable.isEmpty() && !addresses.isEmpty() && !outlet.isInner();
            usable = isIndirect ? Set.copyOf(catalog.gateways()) : usable;
            shareCount = -1;
        }

        private boolean canMove() {
            return !usable.isEmpty() && (!isIndirect || outlet.speaks(ToProcess.Referral.SOUGHT_VERSION));
        }

        /** Tells whether the process has said which addresses it was given, and they are all among these. */
        boolean hasNoGatewayBut(Set<String> gateways) {
            return knowsAllAddresses && gateways.containsAll(usable);
        }

        /** Lets shares join the session, unless they are its first and the process would be better off with them elsewhere. */
        void admit(List<ShareEntry> wanted, Runnable join) {
            if (isNew && move == null && canMove() && !isIndirect && sessions.contains(this)) {
                setFootprint(footprintOf(wanted));
                if (refer(loads.ring(usable), true)) {
                    heldOpens.add(join);
                }
            } else if (!heldOpens.isEmpty()) {
                heldOpens.add(join);
            }
            isNew = false;
            if (heldOpens.isEmpty()) {
                join.run();
                onSharesChanged();
            }
        }

        void onSharesChanged() {
            if (sessions.contains(this)) {
                setFootprint(new Footprint(
                        Footprint.loadOf(frames.shares().count()), footprint.position(), footprint.width()));
                // Locating sorts all the shares, so it is left to the next review.
                shareCount = -1;
                // More opens may follow, as when a process opens its shares one by one.
                restsUntilMicros = Math.max(restsUntilMicros, loop.nowMicros() + 2 * silence.microsOf(REVIEW_TICKS));
            }
        }

        void onStay() {
            if (move != null) {
                loads.cancel(move);
                move = null;
                restsUntilMicros = loop.nowMicros() + silence.microsOf(REST_TICKS);
                urgentRestsUntilMicros = loop.nowMicros() + silence.microsOf(URGENT_REST_TICKS);
                releaseOpens();
                onSharesChanged();
            }
        }

        /** A process that has notice finds its next gateway by itself, and one that holds an open must not wait for that. */
        void onNotice() {
            onMayMove(List.of());
            onStay();
        }

        void close() {
            if (sessions.remove(this)) {
                loads.addOwnLoad(-footprint.load());
            }
            if (move != null) {
                loads.end(move);
                move = null;
            }
            releaseOpens();
        }

        private void releaseOpens() {
            List<Runnable> joins = List.copyOf(heldOpens);
            heldOpens.clear();
            joins.forEach(Runnable::run);
        }

        private void tellFallbacks(Ring ring) {
            var fallbacks = new ToProcess.Fallbacks(ring.fallbackOrder(footprint, leansLeft), isDearToMove);
            if (!isIndirect && !fallbacks.equals(fallbacksTold)) {
                fallbacksTold = fallbacks;
                outlet.send(fallbacks);
            }
        }

        private void locate() {
            if (shareCount != catalog.shareCount()) {
                Footprint found = footprintOf(
                        frames.shares().all().stream().map(OpenShare::entry).toList());
                // To find one gateway among many behind a balancer takes many dials, which only its load is worth.
                setFootprint(isIndirect ? found.scattered() : found);
            }
        }

        private void setFootprint(Footprint next) {
            loads.addOwnLoad(next.load() - footprint.load());
            footprint = next;
            shareCount = catalog.shareCount();
        }

        private boolean refer(Ring ring, boolean beforeFirstShares) {
            Loads.Move begun = isDearToMove && !loads.isSlow() && ring.hasThisGateway()
                    ? null
                    : loads.beginMove(ring, footprint, beforeFirstShares);
            if (begun != null) {
                move = begun;
                referredAtMicros = loop.nowMicros();
                outlet.send(new ToProcess.Referral(
                        isIndirect ? loads.alike(begun) : List.of(begun.address()), loads.isSlow(), isIndirect));
            }
            return begun != null;
        }
    }
}
