package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.runtime.Loop;
import java.util.concurrent.atomic.AtomicLong;

/** Wakes one lane, once, when a group has closed a time. A lane that waits for nothing costs the hub no thread hop. */
public final class Alarm {
    /** The time of an alarm that is not set. */
    public static final long NEVER = Long.MAX_VALUE;

    private final GroupProgress progress;
    private final Loop loop;
    private final Runnable task;
    private final AtomicLong due = new AtomicLong(NEVER);

    Alarm(GroupProgress progress, Loop loop, Runnable task) {
        this.progress = progress;
        this.loop = loop;
        this.task = task;
    }

    /** Replaces the time waited for. Only the alarm's own loop may call it. */
    public void setFor(long time) {
        due.set(time);
        // The hub may have closed the time just before it could see the alarm.
        ringIfDue();
    }

    void ringIfDue() {
        long time = due.get();
        if (time <= progress.closed() && due.compareAndSet(time, NEVER)) {
            loop.execute(task);
        }
    }
}
