package dev.hawser.server.gateway.lane;

import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.List;

/**
 * The groups that a lane reaches while it lacks a majority of the stores. They take the place of that majority in its {@link TimeRounds}.
 *
 * <p>Each of them must give its latest time for a round, and must have passed the time that the round tells. So the lane's commits follow
 * real time against all others in those groups, whichever gateways those go through.
 *
 * <p>Against the groups that are left out they may not, so no view may go on with groups of both kinds. The lane warns the leaders of its
 * side, and they pass that on to every hub. It goes on only once they have done so for longer than a view trusts an answer
 * without a warning. A change of the side, or of one of its leaders, starts that wait afresh.
 */
final class Side {
    private final Routes routes;
    private final Catalog catalog;
    private List<Member> warned = List.of();
    /** For how long their answers have passed the warning on, without a break. It is counted in ticks, so that a leap of the clock does not shorten the wait. */
    private long warnedMicros;

    private long warnedAtMicros;

    private record Member(int group, int leader, int term, List<Integer> voters) {
        boolean hasMajorityWithout(List<Integer> stores) {
            return 2 * voters.stream().filter(stores::contains).count() < voters.size();
        }
    }

    Side(Routes routes, Catalog catalog) {
        this.routes = routes;
        this.catalog = catalog;
    }

    /** Must be called in each tick in which these stores are missed, if the lane may go on without them. */
    void warn(List<Integer> missing, long tickMicros) {
        List<Member> members = members();
        if (!isNeeded(members, missing)) {
            stopWarning();
            return;
        }
        warnedMicros = areWarned(members) && allPassItOn() ? warnedMicros + tickMicros : 0;
        warnedAtMicros = routes.loop().nowMicros();
        warned = members;
        sendToWarned(groups());
        if (warnedMicros == 0) {
            havePassed(routes.hub().round(), 0);
        }
    }

    void stopWarning() {
        sendToWarned(List.of());
        warned = List.of();
    }

    private void sendToWarned(List<Integer> groups) {
        warned.forEach(member -> routes.send(member.group, new ToGroup.OnSide(routes.lane(), groups)));
    }

    /** Tells whether the lane may now go on with the {@link #groups}. */
    boolean isReady() {
        return areWarned(members())
                && (warned.size() >= catalog.groupCount()
                        || (warnedMicros >= routes.silence().redialMicros() && allPassItOn()));
    }

    List<Integer> groups() {
        return warned.stream().map(Member::group).toList();
    }

    /** Tells whether every group has answered a later round of the hub's, with this time or a later one. It asks those that have not. */
    boolean havePassed(long hubRound, long time) {
        boolean all = true;
        for (Member member : warned) {
            GroupProgress progress = routes.hub().progress(member.group);
            if (!progress.hasAnsweredAfter(hubRound, time)) {
                all = false;
                if (!progress.owesAnAnswer()) {
                    routes.hub().askLatestSoon(progress);
                }
            }
        }
        return all;
    }

    /**
     * Returns how long a call must wait before it is confirmed, once the groups {@link #havePassed} its time. It may have read a commit that
     * one of them shares with a group that is left out, and only that group's own leader can name it as a floor for the views.
     */
    int holdTicks() {
        List<Integer> groups = groups();
        return groups.stream()
                .mapToInt(group -> routes.hub().progress(group).holdTicksOn(groups))
                .reduce(0, Math::max);
    }

    /**
     * A group may be left out only for the sake of one that can live without the missing stores. Any other that is still heard shows that
     * there is a way to those, and the lane waits for that. So no group is ever left out where each has a replica on every store.
     */
    private boolean isNeeded(List<Member> members, List<Integer> missing) {
        return members.size() >= catalog.groupCount()
                || members.stream().anyMatch(member -> member.hasMajorityWithout(missing));
    }

    /** The leaders forget a warning that is not repeated, as when this server pauses. */
    private boolean areWarned(List<Member> members) {
        return !members.isEmpty()
                && members.equals(warned)
                && routes.loop().nowMicros() - warnedAtMicros < routes.silence().trustMicros();
    }

    private boolean allPassItOn() {
        List<Integer> groups = groups();
        return groups.stream()
                .map(group -> routes.hub().progress(group).side().groups())
                .allMatch(named -> !named.isEmpty() && groups.containsAll(named));
    }

    private List<Member> members() {
        List<Member> members = new ArrayList<>();
        for (int group = 1; group <= catalog.groupCount(); group++) {
            Paths.Leader leader = routes.announcedLeaderOf(group);
            if (leader != null && !routes.seemsLeaderless(group)) {
                members.add(new Member(group, leader.server(), leader.term(), leader.voters()));
            }
        }
        return members;
    }
}
