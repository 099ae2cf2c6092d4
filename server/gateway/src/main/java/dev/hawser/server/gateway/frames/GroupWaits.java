package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.gateway.hub.Alarm;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.peers.ClosedTimes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A lane's tasks that wait for shares of one group to close a time. */
final class GroupWaits {
    private final GroupProgress group;
    private final Alarm alarm;

    /** Those that wait for the group to log their time. */
    private final TimeQueue forGroup = new TimeQueue();

    /** Those whose time is logged, but whose share is held below it. */
    private final Map<Integer, TimeQueue> forShare = new TreeMap<>();

    GroupWaits(GroupProgress group, Loop loop) {
        this.group = group;
        this.alarm = group.newAlarm(loop, this::ring);
    }

    /** Runs the task when the share may have closed the time. The task must look, as a hold may have come since. */
    Timer add(int share, long time, Runnable task) {
        ClosedTimes closed = group.closed();
        TimeQueue queue = closed.last() < time || closed.ofShare(share) >= time
                ? forGroup
                : forShare.computeIfAbsent(share, unused -> new TimeQueue());
        Timer waiter = queue.add(time, task);
        setAlarm(closed);
        return waiter;
    }

    private void ring() {
        ClosedTimes closed = group.closed();
        forGroup.runThrough(closed.last());
        for (int share : List.copyOf(forShare.keySet())) {
            Objects.requireNonNull(forShare.get(share)).runThrough(closed.ofShare(share));
        }
        forShare.values().removeIf(queue -> queue.earliest() == Alarm.NEVER);
        setAlarm(closed);
    }

    private void setAlarm(ClosedTimes seen) {
        long time = forGroup.earliest();
        boolean anyHeld = !forShare.isEmpty();
        alarm.setFor(closed -> closed.last() >= time || (anyHeld && !closed.equals(seen)));
    }
}
