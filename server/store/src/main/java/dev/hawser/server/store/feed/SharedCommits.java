package dev.hawser.server.store.feed;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.Floor;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps views from stopping short of this group's commits that a lane may read in another group, while it leaves this one out.
 *
 * <p>Such a lane tells no majority the commit's time, and cannot reach this leader. So the leader acts by itself. {@link Silence#floorMicros}
 * after it has shared an attempt or a move with another group, that time is <em>due</em>. Its answers then name it as a {@link Floor}
 * beside every group that has not been heard to have logged it. A lane that leaves out a group confirms nothing until all that its side
 * has shared with that group is due, and the views' trust in the earlier answers has run out.
 */
final class SharedCommits {
    private final GroupContext context;
    private final GroupState state;
    private final Silence silence;
    /** The oldest first. One that is overdue stays until its time is known. */
    private final Deque<Debt> debts = new ArrayDeque<>();

    private final TreeMap<Integer, Integer> holdTicksByPartner = new TreeMap<>();
    /** What each group from the first on had logged before the oldest debt was due. */
    private long[] logged = new long[0];

    private Floor floor = Floor.NONE;

    /** What has been shared in one tick. */
    private final class Debt {
        final long dueAtMicros;
        final List<Prepared> awaited = new ArrayList<>();
        boolean takesMore = true;
        long time;

        Debt(long dueAtMicros) {
            this.dueAtMicros = dueAtMicros;
        }

        /** Brings the time up to date, and tells whether it is final. From its doubt on, no view takes a parked attempt for absent. */
        boolean settle() {
            if (takesMore) {
                takesMore = false;
                time = state.last();
                awaited.addAll(state.undecided().all());
            }
            awaited.removeIf(prepared -> {
                time = Math.max(time, prepared.earliestTime());
                return !prepared.holdsViewsBack() || state.undecided().get(prepared.id()) == null;
            });
            return awaited.isEmpty();
        }
    }

    SharedCommits(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
        silence = context.paths().silence();
        if (state.highestPartner() > 0) {
            // It is not known with whom the earlier leaders have shared something, or when.
            debts.add(new Debt(context.nowMicros()));
            debts.element().settle();
            IntStream.rangeClosed(1, state.highestPartner()).forEach(this::notePartner);
        }
    }

    void onShared(BitSet partners) {
        if (debts.isEmpty() || !debts.getLast().takesMore) {
            debts.add(new Debt(context.nowMicros() + silence.floorMicros()));
        }
        partners.stream().forEach(this::notePartner);
    }

    /** It is counted in ticks, so that a leap of the clock shortens no hold. One is added for those that have already begun. */
    private void notePartner(int group) {
        holdTicksByPartner.put(
                group, 1 + (int) ((silence.floorMicros() + silence.redialMicros()) / silence.tickMicros()));
    }

    void tick() {
        holdTicksByPartner.replaceAll((group, ticks) -> ticks - 1);
        holdTicksByPartner.values().removeIf(ticks -> ticks == 0);
        debts.forEach(Debt::settle);
        // The news is read before the clock, so that none counts that has come too late, as after a pause.
        long[] news = IntStream.rangeClosed(1, context.roster().groupCount())
                .mapToLong(this::lastAnnouncedBy)
                .toArray();
        if (floorAsOf(Long.MAX_VALUE) != null) {
            logged = news;
        }
    }

    private long lastAnnouncedBy(int group) {
        Paths.Leader leader = context.paths().leaderOf(group);
        return leader == null ? 0 : leader.last();
    }

    /** Returns null while an attempt that was due at the moment is undecided. This goes by the clock, so that a pause puts nothing off. */
    @Nullable
    Floor floorAsOf(long micros) {
        while (!debts.isEmpty() && debts.element().dueAtMicros <= context.nowMicros()) {
            if (!debts.element().settle()) {
                return debts.element().dueAtMicros <= micros ? null : floor;
            }
            long time = debts.remove().time;
            floor = floor.raisedTo(
                    time,
                    IntStream.rangeClosed(1, logged.length)
                            .filter(group -> logged[group - 1] >= time)
                            .boxed()
                            .toList());
        }
        return floor;
    }

    /** See {@code ToHub.Latest}. */
    List<Integer> holdTicks() {
        return IntStream.rangeClosed(1, holdTicksByPartner.isEmpty() ? 0 : holdTicksByPartner.lastKey())
                .mapToObj(group -> holdTicksByPartner.getOrDefault(group, 0))
                .toList();
    }
}
