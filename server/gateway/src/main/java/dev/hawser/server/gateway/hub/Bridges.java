package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.ToGroup.AskPast;
import dev.hawser.server.peers.ToHub;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Builds a {@link Bridge} for each of one group's shares whose copy a view waits for. A replica has to read all the group's entries for
 * that, so one series of pages serves all the shares that are due, and there is one series at a time.
 */
final class Bridges {
    private static final int FIRST_PATIENCE_TICKS = 3;
    private static final int MAX_PATIENCE_TICKS = 48;

    /** The other processes of a lost gateway come a little later, and their views may be a little older. */
    private static final int MARGIN_TICKS = 5;

    /** A copy's own tail begins at its last write. Views get so long to pass that, or they would need a net change. */
    private static final int SPARE_TICKS = 30;

    private final GatewaySettings settings;
    private final long tickMicros;
    private final Loop loop;
    private final FeedSource source;
    private final TailPolicy policy;
    private final List<Bridge> all = new ArrayList<>();

    /** By share, those that the present series is for. */
    private final Map<Integer, Bridge> unopened = new TreeMap<>();

    private Bookmark fed = Bookmark.none(0);
    private long request;
    private long throughIndex;
    private long wantedAfter;
    private long seriesBytes;
    private int replica;
    private int waitedTicks;
    private int patienceTicks;

    Bridges(GatewaySettings settings, long tickMicros, Loop loop, FeedSource source, TailPolicy policy) {
        this.settings = settings;
        this.tickMicros = tickMicros;
        this.loop = loop;
        this.source = source;
        this.policy = policy;
    }

    /** Begins a series if one is due. The shares must have been fed up to exactly the bookmark. */
    void beginFor(Collection<HeldShare> shares, Bookmark present, ClosedTimes closed) {
        if (!unopened.isEmpty()) {
            return;
        }
        List<HeldShare> due = new ArrayList<>();
        wantedAfter = Long.MAX_VALUE;
        for (HeldShare share : shares) {
            long view = share.tap().takeWaitingView();
            if (view >= closed.last() - settings.tailMicros() && share.needsBridgeFrom(view)) {
                due.add(share);
                wantedAfter = Math.min(wantedAfter, Math.max(0, view - MARGIN_TICKS * tickMicros));
            }
        }
        for (HeldShare share : due) {
            Bridge bridge = share.newBridge(wantedAfter);
            all.add(bridge);
            unopened.put(share.tap().share(), bridge);
        }
        fed = present;
        throughIndex = present.index();
        seriesBytes = 0;
        replica = source.current();
        patienceTicks = FIRST_PATIENCE_TICKS;
        askForNextPage();
    }

    private void askForNextPage() {
        if (!unopened.isEmpty()) {
            request = loop.random().nextLong();
            ask();
        }
    }

    private void ask() {
        waitedTicks = 0;
        List<Integer> moves =
                unopened.values().stream().map(bridge -> bridge.tap().move()).toList();
        source.sendTo(
                replica, new AskPast(request, List.copyOf(unopened.keySet()), moves, fed, throughIndex, wantedAfter));
    }

    void take(ToHub.Past page, ClosedTimes closed) {
        if (unopened.isEmpty() || page.request() != request) {
            return;
        }
        Set<Integer> spokenFor = new HashSet<>(page.shares());
        unopened.forEach((share, bridge) -> {
            if (!spokenFor.contains(share)) {
                bridge.end();
            }
        });
        unopened.values().removeIf(Bridge::hasEnded);
        for (ByteReader in = page.entries().reader(); in.hasMore(); ) {
            Bridge bridge = unopened.get(in.readInt());
            int start = in.position();
            LogEntry.readTime(in);
            in.skipBytes();
            if (bridge != null) {
                bridge.take(new Slice(page.entries().array(), start, in.position() - start));
            }
        }
        seriesBytes += page.entries().length();
        if (page.time() > wantedAfter
                && page.afterIndex() < throughIndex
                && seriesBytes < settings.tailBudgetBytes() / 2) {
            throughIndex = page.afterIndex();
            askForNextPage();
        } else {
            unopened.forEach((share, bridge) -> bridge.open(page.time(), closed.ofShare(share)));
            unopened.clear();
        }
    }

    void close(ClosedTimes closed) {
        for (Bridge bridge : all) {
            bridge.close(closed.ofShare(bridge.tap().share()));
        }
    }

    /** A bridge only saves time, so it goes as soon as it is in the way. */
    void tick(int limitBytes, boolean isShortOfMemory) {
        for (Bridge bridge : all) {
            bridge.shorten(policy, limitBytes);
            bridge.spareTicks += bridge.tap().window() == null ? 0 : 1;
            if (isShortOfMemory || bridge.bytes() > limitBytes || bridge.spareTicks > SPARE_TICKS) {
                bridge.end();
            }
        }
        all.removeIf(Bridge::hasEnded);
        unopened.values().removeIf(Bridge::hasEnded);
        if (!unopened.isEmpty() && ++waitedTicks >= patienceTicks) {
            patienceTicks = Math.min(2 * patienceTicks, MAX_PATIENCE_TICKS);
            replica = FeedSource.LEADER;
            ask();
        }
    }
}
