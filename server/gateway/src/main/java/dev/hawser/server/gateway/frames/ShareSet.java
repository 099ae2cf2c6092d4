package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.hub.ShareTap;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.safety.Capture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Some shares that are held for a session, and their groups. */
final class ShareSet {
    private final Map<Integer, OpenShare> inOrder = new LinkedHashMap<>();

    /** The same shares, for the look-ups of every attempt. */
    private final IntMap<OpenShare> byId = new IntMap<>();

    private OpenShare @Nullable [] shares;
    private GroupProgress @Nullable [] groups;

    /** The latest seal of any share that has been here. The groups' polls say nothing of the commits up to then. */
    private long sealTime;

    /** Takes over the hold on the share. */
    void add(OpenShare share) {
        inOrder.put(share.id(), share);
        release(byId.put(share.id(), share));
        sealTime = Math.max(sealTime, share.tap().sealTime());
    }

    /** Goes over to the latest tap of a share, and tells whether that is news. */
    boolean followMove(int id) {
        OpenShare share = byId.get(id);
        if (share == null || share.tap().latest().equals(share.tap())) {
            return false;
        }
        take(id);
        add(new OpenShare(
                share.entry(), share.tap().latest(), share.writable(), share.forAnOperator(), share.needsObjects()));
        return true;
    }

    /** Returns what tells the process where those of the shares are that have ever moved. */
    List<ToProcess.Moved> moved() {
        return Arrays.stream(shares())
                .filter(share -> share.tap().move() > 0)
                .map(OpenShare::placement)
                .toList();
    }

    void remove(int id) {
        release(take(id));
    }

    /** Hands the hold on a share over to another set, if this one has it. */
    void moveTo(ShareSet other, int id) {
        OpenShare share = take(id);
        if (share != null) {
            release(null);
            other.add(share);
        }
    }

    void clear() {
        for (OpenShare share : shares()) {
            remove(share.id());
        }
    }

    /** Changes the rights, and keeps the holds. */
    void allowWriting(Predicate<String> writable) {
        inOrder.replaceAll((id, share) -> new OpenShare(
                share.entry(),
                share.tap(),
                writable.test(share.entry().name()),
                share.forAnOperator(),
                share.needsObjects()));
        inOrder.forEach(byId::put);
        shares = null;
    }

    private @Nullable OpenShare take(int id) {
        inOrder.remove(id);
        return byId.remove(id);
    }

    private void release(@Nullable OpenShare gone) {
        shares = null;
        groups = null;
        if (gone != null) {
            gone.release();
        }
    }

    @Nullable
    OpenShare get(int id) {
        return byId.get(id);
    }

    int size() {
        return byId.size();
    }

    OpenShare[] shares() {
        if (shares == null) {
            shares = inOrder.values().toArray(OpenShare[]::new);
        }
        return shares;
    }

    List<Integer> idsOf(Predicate<OpenShare> which) {
        List<Integer> ids = new ArrayList<>();
        for (OpenShare share : shares()) {
            if (which.test(share)) {
                ids.add(share.id());
            }
        }
        return ids;
    }

    int countRefused(Routes routes) {
        int count = 0;
        for (GroupProgress group : groups()) {
            if (routes.lacksKeepers(group.group()) && !group.isUnreachable()) {
                count += idsOf(share -> share.group() == group.group()).size();
            }
        }
        return count;
    }

    ToProcess.Groups placement() {
        return new ToProcess.Groups(
                idsOf(share -> true),
                Arrays.stream(shares()).map(OpenShare::group).toList());
    }

    GroupProgress[] groups() {
        if (groups == null) {
            groups = inOrder.values().stream()
                    .map(share -> share.tap().progress())
                    .distinct()
                    .toArray(GroupProgress[]::new);
        }
        return groups;
    }

    /** Returns the lowest closed time among the shares, or the highest of all times if there are none. */
    long closed() {
        return Capture.closedTimeOf(shares(), groups());
    }

    /** Returns a time that lies below no seal of these shares, or 0 if there are no shares. */
    private long sealTime() {
        return size() > 0 ? sealTime : 0;
    }

    /** Returns the share with the lowest closed time. There must be one. */
    ShareTap hindmost() {
        long lowest = closed();
        for (OpenShare share : shares()) {
            if (share.tap().closed() == lowest) {
                return share.tap();
            }
        }
        // The hub has moved on meanwhile. Whoever waits for the wrong share is woken early, and looks again.
        return shares()[0].tap();
    }

    /** Returns a poll such that the view holds every commit to these shares confirmed before the poll began. */
    long pollPassedBy(long view) {
        long poll = view < sealTime() ? 0 : Long.MAX_VALUE;
        for (GroupProgress group : groups()) {
            poll = Math.min(poll, group.pollPassedBy(view));
        }
        return poll;
    }

    /** Returns the view that has passed a poll after the given one, or {@link GroupProgress#UNKNOWN}. */
    long latestAfter(long poll) {
        long time = sealTime;
        for (GroupProgress group : groups()) {
            time = Math.max(time, group.latestAfter(poll));
        }
        return time;
    }

    void want(Routes routes, long time) {
        routes.want(groups(), time);
    }

    /** Wants a time that may be the view that the process came with. One that no clock here has reached is waited for. */
    void wantIfPast(Routes routes, long time) {
        if (time <= routes.clock().now()) {
            want(routes, time);
        }
    }

    boolean hasHotKeyAt(long nowMicros) {
        for (OpenShare share : shares()) {
            if (share.tap().hasHotKeyAt(nowMicros)) {
                return true;
            }
        }
        return false;
    }

    int countUnreachableGroups() {
        int count = 0;
        for (GroupProgress group : groups()) {
            count += group.isUnreachable() ? 1 : 0;
        }
        return count;
    }

    @Nullable
    GroupProgress unreachableGroup() {
        for (OpenShare share : shares()) {
            GroupProgress group = share.tap().unreachableGroup();
            if (group != null) {
                return group;
            }
        }
        return null;
    }
}
