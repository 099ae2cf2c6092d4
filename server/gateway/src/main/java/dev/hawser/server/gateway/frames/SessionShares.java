package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers for all the shares that one session holds: those that are open, set aside or waiting to join. */
public final class SessionShares {
    private final Routes routes;
    private final ShareSet open;
    private final ShareSet aside;
    private final Joins joins;
    private final boolean watches;
    private long noRoomCount;

    SessionShares(Routes routes, ShareSet open, ShareSet aside, Joins joins, boolean watches) {
        this.routes = routes;
        this.open = open;
        this.aside = aside;
        this.joins = joins;
        this.watches = watches;
    }

    /** Tells whether any share has joined. Those that an open waits for do not count. */
    public boolean hasAnyJoined() {
        return open.size() + aside.size() > 0;
    }

    public @Nullable OpenShare get(int id) {
        OpenShare share = open.get(id);
        return share != null ? share : aside.get(id);
    }

    /** Returns the shares that are open, set aside or waiting to join. */
    public List<OpenShare> all() {
        List<OpenShare> held = new ArrayList<>(Arrays.asList(open.shares()));
        held.addAll(Arrays.asList(aside.shares()));
        joins.shareSets().forEach(set -> held.addAll(Arrays.asList(set.shares())));
        return held;
    }

    /** Returns how many shares are open, set aside or waiting to join. */
    public int count() {
        return open.size() + aside.size() + joins.shareCount();
    }

    /** Returns about how much of the heap the hub's copies of all the shares take, if those that have yet to come are like the others. */
    public long expectedBytes() {
        long bytes = 0;
        int copied = 0;
        for (OpenShare share : all()) {
            ShareWindow window = share.tap().window();
            bytes += window == null ? 0 : window.version().bytes();
            copied += window == null ? 0 : 1;
        }
        return bytes / Math.max(1, copied) * count();
    }

    public int waitingJoins() {
        return joins.count();
    }

    /** Returns how many shares would be held if these joined too. One that comes back from aside takes no more room. */
    public int countWith(List<ShareEntry> joining) {
        return count()
                + (int) joining.stream()
                        .filter(share -> aside.get(share.id()) == null)
                        .count();
    }

    public void allowWriting(Predicate<String> writable) {
        aside.allowWriting(writable);
        open.allowWriting(writable);
        joins.shareSets().forEach(set -> set.allowWriting(writable));
    }

    /** A shortcut has the main session to fall back on, so it is told of anything that could make a turn wait. */
    public List<Integer> unavailable() {
        if (!watches) {
            return open.idsOf(share ->
                    (share.needsObjects() ? share.tap().window() : share.tap().tailWindow()) == null
                            || share.tap().progress().isFeedStalled()
                            || routes.seemsLeaderless(share.group()));
        }
        if (open.unreachableGroup() == null && aside.unreachableGroup() == null) {
            return List.of();
        }
        return Stream.of(open, aside)
                .flatMap(set -> set.idsOf(share -> share.tap().unreachableGroup() != null).stream())
                .toList();
    }

    /** Returns how many of the shares in reach take no commits, as their leaders lack keepers. */
    public int countRefused() {
        return open.countRefused(routes) + aside.countRefused(routes);
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#expectCommitAt}. */
    public void want(long time) {
        open.want(routes, time);
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#isBehindOnlyOutside}. */
    public boolean isBehindOnlyOutside(int group, long time) {
        return open.groups().length > 1
                && routes.hub().progress(group).closed().last() >= time
                && Arrays.stream(open.shares())
                        .anyMatch(share -> share.group() != group && share.tap().closed() < time);
    }

    /** Returns why there will be no more frames, if the hub has no room for one of the open shares, or else null. */
    public @Nullable Problem lackOfRoom() {
        long count = routes.hub().noRoomCount();
        if (count == noRoomCount) {
            return null;
        }
        noRoomCount = count;
        return Arrays.stream(open.shares())
                .filter(share -> share.tap().lacksRoom())
                .findFirst()
                .map(OpenShare::lackOfRoom)
                .orElse(null);
    }
}
