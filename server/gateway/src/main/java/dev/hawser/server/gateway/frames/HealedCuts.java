package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.peers.Floor;
import dev.hawser.server.peers.SideNews;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Takes one session's view across the times of a partition in one step.
 *
 * <p>The commits on the two sides of a cut may have times against their order in real time, so a view among them could hold a later one
 * without an earlier one. Four rules prevent that.
 *
 * <ul>
 *   <li>A view stands still while one of its groups warns of a {@code Side} that leaves out another of them.
 *   <li>An answer without such a warning is <em>trusted</em> for a while from when it was asked for, and that is shorter than the time for which a
 *       lane warns before it goes on. A view holds only commits that were logged while all its groups were trusted.
 *   <li>When a warning has ended or changed, or may have come and gone unseen, the next view must pass the answers of all the session's groups to a round that began
 *       after that. It then holds all that was confirmed during the cut.
 *   <li>No view stops below the {@link Floor} of one of its groups beside another, or below the seal of a share that has moved.
 * </ul>
 */
final class HealedCuts {
    private final Routes routes;
    private final ShareSet open;
    private long passedRound;
    private long awaitedRound;

    /** The views that may come next. There are none if the lowest is {@link GroupProgress#UNKNOWN}. */
    record Range(long lowest, long highest) {
        static final Range NONE = new Range(GroupProgress.UNKNOWN, 0);
    }

    HealedCuts(Routes routes, ShareSet open) {
        this.routes = routes;
        this.open = open;
    }

    /** It must be read after the closed times. */
    Range nextViews(long view) {
        GroupProgress[] groups = open.groups();
        long highest = highestView(groups);
        if (areApart(groups)) {
            return Range.NONE;
        }
        awaitedRound = roundAtNewSide(groups);
        long floor = Math.max(floorAbove(view, groups), open.sealTime());
        return new Range(Math.max(floor, awaitedRound > passedRound ? latestAfter(open, awaitedRound) : 0), highest);
    }

    /** Returns the views at which the shares may join the open ones. It must be read after the closed times of both. */
    Range viewsWith(ShareSet joining) {
        GroupProgress[] groups = Stream.concat(Arrays.stream(open.groups()), Arrays.stream(joining.groups()))
                .distinct()
                .toArray(GroupProgress[]::new);
        long highest = highestView(groups);
        if (areApart(groups)) {
            return Range.NONE;
        }
        long round = roundAtNewSide(groups);
        long fresh = Math.max(latestAfter(joining, round), round > passedRound ? latestAfter(open, round) : 0);
        return new Range(Math.max(fresh, Math.max(floorAbove(0, groups), open.sealTime())), highest);
    }

    /** Notes a frame that has kept to the {@link #nextViews}. */
    void onFrame() {
        passedRound = Math.max(passedRound, awaitedRound);
    }

    /** Tells whether the view may have yet to be taken across a cut. */
    boolean isAnyAhead() {
        GroupProgress[] groups = open.groups();
        return highestView(groups) != Long.MAX_VALUE || areApart(groups) || roundAtNewSide(groups) > passedRound;
    }

    /** Answers that are all late let the view move on, only later. The commits of one group follow real time on any side. */
    private long highestView(GroupProgress[] groups) {
        if (groups.length < 2) {
            return Long.MAX_VALUE;
        }
        long trustEndMicros = Long.MAX_VALUE;
        for (GroupProgress group : groups) {
            trustEndMicros = Math.min(
                    trustEndMicros, group.sideAskedAtMicros() + routes.silence().trustMicros());
        }
        long highest = Long.MAX_VALUE;
        if (routes.loop().nowMicros() > trustEndMicros) {
            for (GroupProgress group : groups) {
                highest = Math.min(highest, group.latestHeardBy(trustEndMicros));
            }
        }
        return highest;
    }

    /** Returns the highest floor among the groups, or anything up to the view if that has passed them all. */
    private static long floorAbove(long view, GroupProgress[] groups) {
        long highest = 0;
        for (GroupProgress group : groups) {
            Floor floor = group.floor();
            if (floor.high() > view) {
                for (GroupProgress other : groups) {
                    highest = Math.max(highest, other.equals(group) ? 0 : floor.beside(other.group()));
                }
            }
        }
        return highest;
    }

    private static boolean areApart(GroupProgress[] groups) {
        for (GroupProgress group : groups) {
            SideNews side = group.side();
            if (!side.groups().isEmpty() && Arrays.stream(groups).anyMatch(other -> side.leavesOut(other.group()))) {
                return true;
            }
        }
        return false;
    }

    private static long roundAtNewSide(GroupProgress[] groups) {
        long round = 0;
        for (GroupProgress group : groups) {
            round = Math.max(round, group.roundAtNewSide());
        }
        return round;
    }

    private long latestAfter(ShareSet shares, long round) {
        for (GroupProgress group : shares.groups()) {
            if (!group.wasAskedAfter(round)) {
                routes.hub().askLatestSoon(group);
            }
        }
        return shares.latestAfter(round);
    }
}
